package cli

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel/internal/ui/words"
)

// liveView shows something that changes: redrawn in place on a terminal, and as a log of changes elsewhere.
type liveView struct {
	out io.Writer
	// drawn is the number of lines that the last frame took on the terminal.
	drawn int
	told  map[string]toldFact
}

// fact is one thing that a log of changes follows, such as a rollout or a plant.
type fact struct{ subject, text string }

type toldFact struct {
	text string
	at   time.Time
}

// recount is how often a log repeats a fact in which only the numbers have moved.
const recount = 5 * time.Second

// update shows the present state. Only one of draw and facts is called.
func (v *liveView) update(draw func(*page), facts func() []fact) {
	if screen := screenOf(v.out); screen.terminal {
		var p page
		draw(&p)
		v.redraw(screen, p)
	} else {
		v.log(time.Now(), facts())
	}
}

// progress shows one line of progress.
func (v *liveView) progress(subject string, done, whole int64, text string) {
	v.update(
		func(p *page) {
			p.line(plain.of("%s  ", subject), active.of("%s", bar(done, whole)), plain.of("  %s", text))
		},
		func() []fact { return []fact{{subject, text}} },
	)
}

// erase removes the last frame from the terminal.
func (v *liveView) erase() {
	if v.drawn > 0 {
		v.redraw(screen{}, page{})
	}
}

// redraw overwrites the last frame in one write, so that nothing flickers. The frame must fit the window, since the
// cursor cannot reach what has scrolled away.
func (v *liveView) redraw(s screen, p page) {
	var lines [][]span
	for _, line := range p.lines {
		lines = append(lines, wrap(line, s.width-1)...)
	}
	if room := s.height - 1; room > 1 && len(lines) > room {
		lines = append(lines[:room-1:room-1], []span{faint.of("… %d more lines", len(lines)-room+1)})
	}
	var out strings.Builder
	if v.drawn > 0 {
		fmt.Fprintf(&out, "\r\x1b[%dA", v.drawn)
	}
	for _, line := range lines {
		out.WriteString(s.render(line) + "\x1b[K\n")
	}
	fmt.Fprint(v.out, out.String(), "\x1b[J")
	v.drawn = len(lines)
}

// wrap breaks a line into rows of at most width characters, between words where it can.
func wrap(line []span, width int) [][]span {
	const indent = "    "
	if width <= 2*len(indent) {
		return [][]span{line}
	}
	var rows [][]span
	var row []span
	room := width
	for _, piece := range line {
		for word := range strings.SplitAfterSeq(piece.text, " ") {
			for letters := []rune(word); len(letters) > 0; {
				n := min(len(letters), width-len(indent))
				if n > room {
					rows, row, room = append(rows, row), []span{{text: indent}}, width-len(indent)
				}
				row, room, letters = append(row, span{string(letters[:n]), piece.tone}), room-n, letters[n:]
			}
		}
	}
	return append(rows, row)
}

// log prints the facts that have changed. One whose numbers alone have moved is repeated now and then, not each time.
func (v *liveView) log(now time.Time, facts []fact) {
	say := func(f fact) {
		fmt.Fprintf(v.out, "%s  %s\n", now.Format(time.TimeOnly), oneLine(f.subject+": "+f.text))
	}
	told := make(map[string]toldFact, len(facts))
	for _, f := range facts {
		last, known := v.told[f.subject]
		if !known || words.Gist(last.text) != words.Gist(f.text) || last.text != f.text && now.Sub(last.at) >= recount {
			say(f)
			last = toldFact{f.text, now}
		}
		told[f.subject] = last
		delete(v.told, f.subject)
	}
	for _, subject := range slices.Sorted(maps.Keys(v.told)) {
		say(fact{subject, "cleared"})
	}
	v.told = told
}

// standing returns the facts told so far, but for one subject. Repeating them keeps the log from calling them cleared.
func (v *liveView) standing(except string) []fact {
	var facts []fact
	for subject, told := range v.told {
		if subject != except {
			facts = append(facts, fact{subject, told.text})
		}
	}
	return facts
}
