package part

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxLabelFile is the most bytes in a file of labels.
const MaxLabelFile = 128 << 20

// headerRows is how far down the header may be, below titles and notes.
const headerRows = 20

// Row is a label, and the line of its file.
type Row struct {
	Label
	At int
}

// ReadLabelCSV reads a quality lab's table of results: all of it, or nothing and an error that begins with the name.
// line is the production line of the rows that state none, or "".
func ReadLabelCSV(name string, r io.Reader, line string) ([]Row, error) {
	text, err := io.ReadAll(transform.NewReader(io.LimitReader(r, MaxLabelFile+1), unicode.BOMOverride(transform.Nop)))
	if extra, _ := r.Read(make([]byte, 1)); err == nil && (extra > 0 || len(text) > MaxLabelFile) {
		err = fmt.Errorf("the file is larger than %d MiB: split it", MaxLabelFile>>20)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	if !bytes.Contains(text, []byte("\n")) {
		text = bytes.ReplaceAll(text, []byte("\r"), []byte("\n"))
	}
	table, header := findHeader(text)
	if table == nil {
		return nil, fmt.Errorf("%s: found no header that names a part and a result: save the file as CSV, with a row such as part,line,defective", name)
	}
	at, _ := table.FieldPos(0)
	columns, err := readColumns(header, line)
	if err != nil {
		return nil, fmt.Errorf("%s:%d: %w", name, at, err)
	}
	rows, at, err := columns.readRows(table)
	if err != nil {
		return nil, fmt.Errorf("%s:%d: %w", name, at, err)
	}
	return rows, nil
}

// findHeader returns the header, and a reader of the rows below it. The separator is the one that yields a header.
func findHeader(text []byte) (*csv.Reader, []string) {
	for _, separator := range ",;\t|" {
		table := csv.NewReader(bytes.NewReader(text))
		table.Comma, table.FieldsPerRecord, table.TrimLeadingSpace = separator, -1, separator != '\t'
		for range headerRows {
			row, err := table.Read()
			if err == nil && len(named(row, partNames)) > 0 && len(named(row, resultNames)) > 0 {
				return table, row
			}
		}
	}
	return nil, nil
}

// The names of columns and their values, without case, spaces or punctuation. Where a file has several columns of one
// kind, a name before a bar beats those after it.
const (
	partNames = "part partid | serial serialno serialnumber partserial sn | partno partnr partnumber | id"
	lineNames = "line lineid lineno linename linenumber productionline"
	// A column "time" or "date" is more likely about the re-inspection.
	judgedNames = "judged judgedat"
	// Under defectNames "yes" means defective, under goodNames it means good, and under the others it means nothing.
	defectNames = "defective isdefective defect defectfound nok ng bad faulty failed"
	goodNames   = "good isgood ok isok pass passed"
	resultNames = "defective isdefective | " + defectNames + " " + goodNames + " result label finding outcome oknok passfail inspectionresult | status"

	yesWords       = "yes y true t 1 1.0 ja wahr oui vrai si sí"
	noWords        = "no n false f 0 0.0 nein falsch non faux"
	defectiveWords = "defective defect nok notok ng bad fail failed reject rejected scrap nio"
	goodWords      = "good ok pass passed accept accepted io"
)

func squash(s string) string {
	return strings.Map(func(r rune) rune {
		if strings.ContainsRune(" \t\n\u00a0_-./?#:*", r) {
			return -1
		}
		return r
	}, strings.ToLower(s))
}

func among(word, list string) bool {
	return word != "|" && !strings.Contains(word, " ") && strings.Contains(" "+list+" ", " "+word+" ")
}

// named returns the columns that have the best of the names.
func named(header []string, names string) (columns []int) {
	for rank := range strings.SplitSeq(names, " | ") {
		for i, cell := range header {
			if among(squash(cell), rank) {
				columns = append(columns, i)
			}
		}
		if len(columns) > 0 {
			break
		}
	}
	return columns
}

// columns says where a table has what. line and judged are -1 if it has none.
type columns struct {
	header                     []string
	part, line, result, judged int
	defaultLine                string
}

func readColumns(header []string, defaultLine string) (columns, error) {
	at := [4]int{-1, -1, -1, -1}
	for i, names := range [...]string{partNames, lineNames, resultNames, judgedNames} {
		found := named(header, names)
		if len(found) > 1 {
			return columns{}, fmt.Errorf("the columns %.40q and %.40q seem to say the same: rename or remove one", header[found[0]], header[found[1]])
		} else if len(found) == 1 {
			at[i] = found[0]
		}
	}
	if at[1] < 0 && defaultLine == "" {
		return columns{}, errors.New(`the header has no column "line": add one, or give --line`)
	}
	return columns{header: header, part: at[0], line: at[1], result: at[2], judged: at[3], defaultLine: defaultLine}, nil
}

// readRows also returns the line of the file at which it stopped.
func (c columns) readRows(table *csv.Reader) (rows []Row, at int, err error) {
	first := map[Label]Row{}
	for {
		cells, err := table.Read()
		if malformed, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, malformed.StartLine, malformed.Err
		} else if err != nil {
			return rows, at, nil //nolint:nilerr // the text is in memory, so this is its end
		}
		at, _ = table.FieldPos(0)
		if c.holdsNoLabel(cells) {
			continue
		}
		label, err := c.read(cells)
		if err != nil {
			return nil, at, err
		}
		key := Label{Part: label.Part, Line: label.Line, Judged: label.Judged}
		if earlier, ok := first[key]; !ok {
			first[key] = Row{label, at}
			rows = append(rows, first[key])
		} else if earlier.Defective != label.Defective {
			return nil, at, fmt.Errorf("part %q has the opposite result on line %d of the file: keep one", label.Part, earlier.At)
		}
	}
}

func blank(cells []string) bool { return strings.TrimSpace(strings.Join(cells, "")) == "" }

// holdsNoLabel reports whether the row is empty, a comment, or the header again.
func (c columns) holdsNoLabel(cells []string) bool {
	return blank(cells) || slices.Equal(cells, c.header) || strings.HasPrefix(cells[0], "#") && blank(cells[1:])
}

// reformatted matches what a spreadsheet makes of an id that it takes for a number: 1.2E+11, 1041.0 or 1,041.
// Such a label would match no part. Groups between points are left alone, since real ids have that form.
var reformatted = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(\d([.,]\d+)?[eE]\+\d+|\d+[.,]00?|[1-9]\d{0,2}([,\x{a0}\x{202f}]\d{3})+)$`)
})

func (c columns) read(cells []string) (Label, error) {
	if len(cells) > len(c.header) && !blank(cells[len(c.header):]) {
		return Label{}, fmt.Errorf("the row has %d cells and the header %d: put quotes round text that holds the separator", len(cells), len(c.header))
	}
	cell := func(i int) string {
		if i < 0 || i >= len(cells) {
			return ""
		}
		return plainCell(cells[i])
	}
	judged, end, err := parseSpan("judged", cell(c.judged))
	if err != nil || end.Sub(judged) > time.Minute {
		return Label{}, fmt.Errorf("%.60q is not the time of a verdict: write 2026-03-02 06:00:30 or 2026-03-02T05:00:30Z", cell(c.judged))
	}
	label := Label{Part: cell(c.part), Line: cmp.Or(cell(c.line), c.defaultLine), Judged: judged.UTC()}
	if err := label.Check(); err != nil {
		return label, err
	}
	if reformatted().MatchString(strings.TrimSpace(cells[c.part])) {
		return label, fmt.Errorf("a spreadsheet seems to have turned the part id into the number %s: format that column as text and fill it in again, or put an apostrophe before an id that is right", label.Part)
	}
	label.Defective, err = readResult(c.header[c.result], cell(c.result))
	return label, err
}

// plainCell undoes the two ways in which a cell is kept as text: ="00123", and an apostrophe before a formula or a number.
func plainCell(cell string) string {
	cell = strings.TrimSpace(cell)
	if inner, ok := strings.CutPrefix(cell, `="`); ok && strings.HasSuffix(inner, `"`) {
		return strings.TrimSuffix(inner, `"`)
	}
	if inner, ok := strings.CutPrefix(cell, "'"); ok && (disarm(inner) == cell || reformatted().MatchString(inner)) {
		return inner
	}
	return cell
}

func readResult(column, value string) (defective bool, err error) {
	name, word, lower := squash(column), squash(value), strings.ToLower(value)
	yes := among(lower, yesWords)
	switch {
	case among(word, defectiveWords) || among(word, goodWords):
		return among(word, defectiveWords), nil
	case value == "":
		return false, fmt.Errorf("the column %.40q is empty: fill it in, or remove the row", column)
	case !yes && !among(lower, noWords):
		return false, fmt.Errorf("cannot tell whether %.40q in the column %.40q means defective: write OK or NOK", value, column)
	case among(name, defectNames) || among(name, goodNames):
		return yes == among(name, defectNames), nil
	}
	return false, fmt.Errorf(`%q in the column %.40q could mean good or defective: name the column "defective" or "good"`, value, column)
}
