package labelfile

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"strings"
)

// maxRow is the most bytes in one row. Without it, a file of nothing but separators would take 50 times its size.
const maxRow = 64 << 10

var errLongRow = fmt.Errorf("the row is longer than the limit of %d KiB", maxRow>>10)

// table is a place in a CSV text. A copy reads the same rows again.
type table struct {
	rest      string
	separator rune
	// width is the number of cells in the header, once that is known.
	width int
	// at is the line of the file on which the last row began, and lines the number that have been read.
	at, lines int
	buffer    *bufio.Reader
}

func newTable(text string, separator rune) table {
	return table{rest: text, separator: separator, buffer: bufio.NewReaderSize(nil, 4096)}
}

func (t *table) more() bool { return t.rest != "" }

// next returns the cells of the next row.
func (t *table) next() ([]string, error) {
	line, _, _ := strings.Cut(t.rest, "\n")
	t.at = t.lines + 1
	if len(line) > maxRow {
		return nil, errLongRow
	}
	cells, length := t.split(line)
	length = min(length, len(t.rest))
	t.lines += strings.Count(t.rest[:length], "\n")
	t.rest = t.rest[length:]
	return cells, nil
}

// split also returns the row's length. People type quotes for inches, so a row that breaks CSV's rules on quotes is
// taken to end with its line: it must neither spoil the file nor swallow the rows below.
func (t *table) split(line string) (cells []string, length int) {
	plain := func() []string { return strings.Split(strings.TrimSuffix(line, "\r"), string(t.separator)) }
	if !strings.Contains(line, `"`) {
		return plain(), len(line) + 1
	}
	window := t.rest[:min(len(t.rest), maxRow+1)]
	cells, length, err := t.quoted(window, false)
	if err == nil && length <= maxRow {
		return cells, length
	}
	if cells, _, err = t.quoted(line, true); err == nil && len(cells) == t.width {
		return cells, len(line) + 1
	}
	cells = plain()
	for i, cell := range cells {
		if len(cell) > 1 && cell[0] == '"' && cell[len(cell)-1] == '"' {
			cells[i] = cell[1 : len(cell)-1]
		}
	}
	return cells, len(line) + 1
}

func (t *table) quoted(text string, lazy bool) (cells []string, length int, err error) {
	t.buffer.Reset(strings.NewReader(text))
	r := csv.NewReader(t.buffer)
	r.Comma, r.LazyQuotes, r.TrimLeadingSpace = t.separator, lazy, t.separator != '\t'
	cells, err = r.Read()
	return cells, int(r.InputOffset()), err
}
