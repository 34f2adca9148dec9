package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode/utf8"

	"golang.org/x/term"

	"kestrel/internal/ui/words"
)

// tone is a terminal's code for how text looks. No meaning rests on tone alone.
type tone string

const (
	plain  tone = ""
	strong tone = "1"
	faint  tone = "2"
	alarm  tone = "1;31"
	well   tone = "32"
	wary   tone = "33"
	active tone = "36"
)

// span is a piece of one line. Making one renders its text harmless, so a page can hold anything that a user typed.
type span struct {
	text string
	tone tone
}

func (t tone) of(format string, args ...any) span {
	return span{inert(strings.NewReplacer("\n", " ", "\t", " ").Replace(fmt.Sprintf(format, args...))), t}
}

func toneOf(t words.Tone) tone {
	return map[words.Tone]tone{words.Well: well, words.Active: active, words.Wary: wary, words.Alarm: alarm}[t]
}

func noted(n words.Note) span { return toneOf(n.Tone).of("%s", n.Text) }

func (s span) width() int { return utf8.RuneCountInString(s.text) }

// page is output for people.
type page struct {
	lines [][]span
	// sectionRows, unless zero, is the most rows that any list of troubles may have.
	sectionRows int
}

func (p *page) line(spans ...span) { p.lines = append(p.lines, spans) }

// gap starts a new section.
func (p *page) gap() {
	if len(p.lines) > 0 {
		p.line()
	}
}

func header(names ...string) []span {
	row := make([]span, len(names))
	for i, name := range names {
		row[i] = faint.of("%s", name)
	}
	return row
}

// cells returns a row of plain values.
func cells(values ...any) []span {
	row := make([]span, len(values))
	for i, value := range values {
		row[i] = plain.of("%v", value)
	}
	return row
}

// table adds rows with aligned columns. text/tabwriter would count the colour codes as text.
func (p *page) table(indent string, rows [][]span) {
	widths := map[int]int{}
	for _, row := range rows {
		for i, cell := range row {
			widths[i] = max(widths[i], cell.width())
		}
	}
	for _, row := range rows {
		var line []span
		pad := indent
		for i, cell := range row {
			if cell.text != "" {
				line, pad = append(line, span{text: pad}, cell), ""
			}
			if widths[i] > 0 {
				pad += strings.Repeat(" ", widths[i]-cell.width()+2)
			}
		}
		p.line(line...)
	}
}

// section adds a table under a title of its own.
func (p *page) section(rows [][]span, title ...span) {
	p.gap()
	p.line(title...)
	p.table("  ", rows)
}

// screen describes where a page goes. The zero value is a file or a pipe.
type screen struct {
	terminal, colour bool
	width, height    int
}

func screenOf(w io.Writer) screen {
	file, ok := w.(*os.File)
	if !ok || os.Getenv("TERM") == "dumb" {
		return screen{}
	}
	width, height, err := term.GetSize(int(file.Fd()))
	if err != nil {
		return screen{}
	}
	return screen{terminal: true, colour: os.Getenv("NO_COLOR") == "", width: width, height: height}
}

func (s screen) render(line []span) string {
	var out strings.Builder
	for _, piece := range line {
		if s.colour && piece.tone != plain {
			fmt.Fprintf(&out, "\x1b[%sm%s\x1b[0m", piece.tone, piece.text)
		} else {
			out.WriteString(piece.text)
		}
	}
	return out.String()
}

// show prints a command's result: v under -o json, and otherwise the page that draw fills.
func (a *app) show(v any, draw func(*page)) error {
	if a.wantsJSON() {
		return a.print(v, nil)
	}
	var p page
	draw(&p)
	var out strings.Builder
	screen := screenOf(a.stdout)
	for _, line := range p.lines {
		out.WriteString(screen.render(line) + "\n")
	}
	return a.write(out.String())
}

// showing is show for the outcome of a call.
func showing[T any](a *app, draw func(*page, T)) func(T, error) error {
	return func(v T, err error) error {
		if err != nil {
			return err
		}
		return a.show(v, func(p *page) { draw(p, v) })
	}
}

// showLine is show for a result that people get as one line.
func (a *app) showLine(v any, format string, args ...any) error {
	return a.show(v, func(p *page) { p.line(plain.of(format, args...)) })
}

// bar draws how much of a whole is done. It is full only when all is.
func bar(done, whole int64) string {
	const width = 20
	filled := int(min(width, width*done/max(1, whole)))
	return strings.Repeat("█", filled) + strings.Repeat("░", width-filled)
}

// rows returns how many rows a list of troubles may have, if that is usually most.
func (p *page) rows(most int) int { return min(most, cmp.Or(p.sectionRows, most)) }
