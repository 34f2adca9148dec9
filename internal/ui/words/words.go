// Package words phrases the views for people, so that the command line and the control room say the same things in the
// same way. It lays nothing out and escapes nothing.
package words

import (
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Tone is how much a note should alarm its reader. No meaning rests on tone alone.
type Tone string

// The tones.
const (
	Well   Tone = "well"
	Active Tone = "active"
	Wary   Tone = "wary"
	Alarm  Tone = "alarm"
)

// Note is a phrase with its tone. One without text means that there is nothing to say.
type Note struct {
	Text string
	Tone Tone
}

// Of returns a note in the tone.
func (t Tone) Of(format string, args ...any) Note { return Note{fmt.Sprintf(format, args...), t} }

// Duration writes a duration with as much precision as a person wants.
func Duration(d time.Duration) string {
	switch {
	case d < time.Second:
		return fmt.Sprintf("%dms", d.Milliseconds())
	case d < 10*time.Second:
		return fmt.Sprintf("%.1fs", d.Seconds())
	case d < time.Minute:
		return fmt.Sprintf("%ds", d/time.Second)
	case d < time.Hour:
		return fmt.Sprintf("%dm%02ds", d/time.Minute, d%time.Minute/time.Second)
	case d < 48*time.Hour:
		return fmt.Sprintf("%dh%02dm", d/time.Hour, d%time.Hour/time.Minute)
	}
	return fmt.Sprintf("%dd", d/(24*time.Hour))
}

// Seconds is Duration for the views' ages.
func Seconds(s float64) string { return Duration(time.Duration(s * float64(time.Second))) }

// Estimate writes a rough number of seconds. nil means that there is no telling.
func Estimate(seconds *float64) string {
	if seconds == nil {
		return "unknown"
	}
	return "~" + Seconds(*seconds)
}

// Size writes a number of bytes.
func Size(n int64) string { return humanize.Bytes(uint64(max(0, n))) }

// Percent writes a share.
func Percent(share float64) string { return fmt.Sprintf("%.2f%%", 100*share) }

// Latest lists the end of a list that only grows.
func Latest(versions []plan.Version, limit int) string {
	if hidden := len(versions) - limit; hidden > 0 {
		return fmt.Sprintf("%s and %d earlier", prose.List(versions[hidden:], limit), hidden)
	}
	return prose.List(versions, limit)
}

// Gist returns a text without its quantities: the words that begin with a digit, unless they number a wave or an epoch.
func Gist(text string) string {
	var kept []string
	previous := ""
	for word := range strings.FieldsSeq(text) {
		if !unicode.IsDigit(rune(word[0])) || previous == "wave" || previous == "epoch" {
			kept = append(kept, word)
		}
		previous = word
	}
	return strings.Join(kept, " ")
}
