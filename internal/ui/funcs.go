package ui

import (
	"fmt"
	"html/template"
	"math"
	"strings"

	"github.com/dustin/go-humanize"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

// How many rows or names a list shows before it folds the rest away, and how many it holds at all.
const (
	shownNames = 12
	shownRows  = 5
	maxRows    = 300
)

func (room *Room) funcs() template.FuncMap {
	return template.FuncMap{
		"count": Count, "number": Number, "heard": Heard, "size": words.Size, "percent": words.Percent,
		"seconds": words.Seconds, "estimate": words.Estimate,
		"phase": words.Phase, "wave": words.Wave, "nextWave": words.NextWave, "waveKind": words.WaveKind, "stratum": words.Stratum, "test": words.Test,
		"order": words.Order, "nodeTone": words.NodeTone, "agent": words.Agent, "some": prose.List[fleet.Scope], "someLines": prose.List[fleet.LineID],
		"defectsNeeded": words.DefectsNeeded, "minutes": words.Minutes, "parts": words.Parts, "reportLine": words.ReportLine, "evidenceTitle": words.EvidenceTitle,
		"referenceScope": words.ReferenceScope, "referenceResult": words.ReferenceResult,
		"variants":      words.Variants,
		"onlyInShadow":  onlyInShadow,
		"waveStanding":  words.WaveStanding,
		"qualityCaveat": func() string { return words.QualityCaveat },
		"whole":         func(n float64) string { return Number(int64(math.Round(n))) },
		"worse":         func(q api.Quality) bool { return q.Recall != nil && q.Recall.High < q.OldRecall.Low },
		"waysOut":       func() string { return words.WaysOut },
		"next":          func(n int) int { return n + 1 },
		"when":          When, "inZone": inZone, "zone": currentZone,
		"link":      room.link,
		"fold":      func(list []fleet.Scope) Folded[fleet.Scope] { return foldAt(list, shownNames) },
		"obstacles": func(tone words.Tone, list []api.Obstacle) Folded[Concern] { return Fold(Obstacles(tone, list)) },
	}
}

// onlyInShadow reports whether none of a preview's lines would swap, since all of them serve their fallback already.
func onlyInShadow(fallbacks []api.Fallback, inShadow int) bool {
	for _, f := range fallbacks {
		inShadow -= f.Lines
	}
	return inShadow >= 0
}

// Number writes a number with its thousands set apart.
func Number(n any) string {
	if small, ok := n.(int); ok {
		return humanize.Comma(int64(small))
	}
	return humanize.Comma(n.(int64))
}

// Heard writes the age of a report in whole seconds, so that a live page does not flicker.
func Heard(seconds float64) string {
	age := words.Seconds(seconds)
	if seconds < 10 {
		age = fmt.Sprintf("%.0fs", max(1, seconds))
	}
	return "heard\u00a0" + age + "\u00a0ago"
}

// Count writes a Number with its noun.
func Count(n int, noun string) string {
	_, noun, _ = strings.Cut(prose.Count(n, noun), " ")
	return Number(n) + " " + noun
}

// link returns the address at which a plant, line or node is shown.
func (room *Room) link(scope fleet.Scope) string {
	plant, _, inside := strings.Cut(string(scope), "/")
	switch {
	case scope == fleet.Everything:
		return "/"
	case inside:
		return room.PlantPath(fleet.PlantID(plant)) + "#at-" + string(scope)
	}
	return room.PlantPath(fleet.PlantID(plant))
}

// Folded is a list whose First rows are shown, and the Rest on request. Beyond counts those that are left out.
type Folded[T any] struct {
	First, Rest  []T
	More, Beyond int
}

// Fold folds a list.
func Fold[T any](list []T) Folded[T] { return foldAt(list, shownRows) }

func foldAt[T any](list []T, limit int) Folded[T] {
	shown, kept := min(len(list), limit), min(len(list), maxRows)
	if len(list) == limit+1 {
		shown++ // the row takes no more room than the offer of it
	}
	return Folded[T]{First: list[:shown], Rest: list[shown:kept], More: len(list) - shown, Beyond: len(list) - kept}
}
