package labelfile

import (
	"bufio"
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// maxRow is the most bytes in one row. Without it, a file of nothing but separators would take 50 times its size.
const maxRow = 64 << 10

var (
	errLongRow   = fmt.Errorf("the row is longer than the limit of %d KiB", maxRow>>10)
	errOpenQuote = errors.New(`a " opens a cell that does not end on this line, and could take in the rows below: remove the quote, or the cell's line breaks`)
)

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
	cells, length, err := t.split(line)
	length = min(length, len(t.rest))
	t.lines += strings.Count(t.rest[:length], "\n")
	t.rest = t.rest[length:]
	return cells, err
}

// split also returns the row's length. A row is one line, since two stray quotes would make one cell of the end of a row and
// the start of another. Only a cell without a separator, which cannot be that, may have a line break.
func (t *table) split(line string) (cells []string, length int, err error) {
	separator := string(t.separator)
	plain := strings.Split(strings.TrimSuffix(line, "\r"), separator)
	if !strings.Contains(line, `"`) {
		return plain, len(line) + 1, nil
	}
	joins := func(cell string) bool { return strings.Contains(cell, "\n") && strings.Contains(cell, separator) }
	cells, length, err = t.quoted(t.rest[:min(len(t.rest), maxRow+1)], false)
	if err == nil && length <= maxRow && !slices.ContainsFunc(cells, joins) {
		return cells, length, nil
	}
	// People type quotes for inches, and those must not spoil the file.
	if cells, _, err = t.quoted(line+"\n", true); err == nil && len(cells) == t.width && !strings.HasSuffix(cells[t.width-1], "\n") {
		return cells, len(line) + 1, nil
	}
	for i, cell := range plain {
		switch cell = strings.TrimSpace(cell); {
		case len(cell) > 1 && cell[0] == '"' && cell[len(cell)-1] == '"':
			plain[i] = cell[1 : len(cell)-1]
		case strings.HasPrefix(cell, `"`) && strings.Count(cell, `"`)%2 == 1:
			return plain, len(line) + 1, errOpenQuote
		}
	}
	return plain, len(line) + 1, nil
}

func (t *table) quoted(text string, lazy bool) (cells []string, length int, err error) {
	t.buffer.Reset(strings.NewReader(text))
	r := csv.NewReader(t.buffer)
	r.Comma, r.LazyQuotes, r.TrimLeadingSpace = t.separator, lazy, t.separator != '\t'
	cells, err = r.Read()
	return cells, int(r.InputOffset()), err
}
