package labelfile

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// Field is something that a column can say of a part.
type Field string

// The fields.
const (
	Part       Field = "part"
	Line       Field = "line"
	Result     Field = "result"
	Class      Field = "class"
	Judged     Field = "judged"
	Correction Field = "correction"
	SecondLook Field = "second-look"
)

// Fields lists them in the order in which people are told of them.
var Fields = []Field{Part, Line, Result, Class, Judged, Correction, SecondLook}

// Flag is the name of the flag that chooses the field's column.
func (f Field) Flag() string { return string(f) + "-column" }

const saveAsUTF8 = `save the file as "CSV UTF-8"`

// headerRows is how far down the header may be, below titles and notes.
const headerRows = 20

// findHeader returns the header, and the table below it. The separator is the one that yields a header.
func findHeader(text string, chosen map[Field]string) (header []string, body table, _ error) {
	has := func(row []string, f Field, usual func(string) bool) bool {
		if name := chosen[f]; name != "" {
			return len(called(row, name)) > 0
		}
		return slices.ContainsFunc(row, usual)
	}
	for _, separator := range ",;\t|" {
		t := newTable(text, separator)
		for seen := 0; seen < headerRows && t.more(); {
			row, err := t.next()
			if err != nil {
				return nil, t, err
			}
			if len(row) > 1 && has(row, Part, namesPart) && has(row, Result, namesResult) {
				t.width = len(row)
				return row, t, nil
			}
			if len(row) > 1 || !blank(row) {
				seen++
			}
		}
	}
	if chosen[Part] != "" || chosen[Result] != "" {
		return nil, table{}, fmt.Errorf("found no header with the columns that --%s and --%s name", Part.Flag(), Result.Flag())
	}
	return nil, table{}, fmt.Errorf("found no header that names a part and a result: save the file as CSV with a row such as part,line,defective, or give --%s and --%s",
		Part.Flag(), Result.Flag())
}

// called returns the columns with the name.
func called(header []string, name string) []int {
	return where(header, func(i int) bool { return squash(header[i]) == squash(name) })
}

func where(header []string, test func(column int) bool) (columns []int) {
	for i := range header {
		if test(i) {
			columns = append(columns, i)
		}
	}
	return columns
}

// contents counts the kinds of value in one column.
type contents struct {
	filled, findings, yesOrNo int
	// measured counts the cells that begin as a number or a date does, and are no yes or no.
	measured int
	// numbered counts the cells that hold the number of their row.
	numbered int
}

// survey stops at a faulty row, which is reported when the labels are read.
func (f *File) survey() (columns []contents, rows int) {
	columns, f.leading = make([]contents, len(f.header)), leading{}
	for cells, err := range f.cells(new(f.body)) {
		if err != nil {
			break
		}
		rows++
		f.leading.add(strings.TrimSpace(cells[0]))
		for i, cell := range cells[:min(len(cells), len(columns))] {
			columns[i].add(strings.TrimSpace(cell), rows)
		}
	}
	return columns, rows
}

func (c *contents) add(value string, row int) {
	// A column with this many other values holds no results, and the rest of it need not be looked up.
	const hopeless = 1000
	if value == "" || value == "-" {
		return
	}
	c.filled++
	if c.numbered == row-1 && value == strconv.Itoa(row) {
		c.numbered++
	}
	if len(value) > 1 && value != "1.0" && value != "0.0" && strings.ContainsRune("+-0123456789", rune(value[0])) {
		c.measured++
	}
	if c.filled > hopeless && c.findings+c.yesOrNo == 0 {
		return
	}
	if _, ok := finding(value); ok {
		c.findings++
	} else if _, ok := yesOrNo(value); ok {
		c.yesOrNo++
	}
}

// candidates returns the columns that could hold each field.
func (f *File) candidates() map[Field][]int {
	header := f.header
	values, rows := f.survey()
	f.alsoResults = where(header, func(i int) bool { return namesResult(header[i]) && values[i].filled > 0 })
	named := func(names []string) []int {
		return where(header, func(i int) bool { return slices.Contains(names, squash(header[i])) })
	}
	parts := where(header, func(i int) bool { return namesPart(header[i]) })
	if others := slices.DeleteFunc(slices.Clone(parts), func(i int) bool {
		return squash(header[i]) == "id" && rows > 1 && values[i].numbered == rows
	}); len(others) > 0 {
		parts = others // the ID only numbers the rows
	}
	// A camera's verdict and an inspector's can stand under any names, so the values count as well.
	results := where(header, func(i int) bool {
		name, v := header[i], values[i]
		switch {
		case squash(name) == tracedOpinion:
			return false
		case v.filled == 0:
			return endsWith(squash(name), resultEndings)
		case namesReview(name): // its words may be unknown ones, such as "false call"
			return 2*v.measured < v.filled
		case hintsAtResult(name):
			return 2*(v.findings+v.yesOrNo) > v.filled
		}
		return 2*v.findings > v.filled
	})
	if usual := where(header, func(i int) bool { return namesResult(header[i]) }); rows == 0 ||
		!slices.ContainsFunc(results, func(i int) bool { return slices.Contains(usual, i) }) {
		results = usual // reading them names the value that is wrong
	}
	return map[Field][]int{
		Part: parts, Result: results, Line: named(lineNames), Class: named(classNames), Judged: named(judgedNames),
		Correction: named(correctionNames), SecondLook: named(secondLookNames),
	}
}

// chooseColumns takes a column only if the options name it, or no other could be meant.
func (f *File) chooseColumns() error {
	candidates := f.candidates()
	for _, field := range Fields {
		found := candidates[field]
		name, chosen := f.options.Columns[field]
		if chosen && name == "" {
			continue
		}
		if chosen {
			found = called(f.header, name)
		}
		switch {
		case chosen && len(found) == 0:
			return fmt.Errorf("the header has no column %.40q, which --%s names", name, field.Flag())
		case chosen && len(found) > 1:
			return fmt.Errorf("the header has %d columns %.40q: rename one", len(found), name)
		case len(found) > 1:
			err := fmt.Errorf("the columns %s could each be the %s: name the right one with --%s", f.quote(found), field, field.Flag())
			if slices.ContainsFunc(found, func(i int) bool { return !utf8.ValidString(f.header[i]) }) {
				err = fmt.Errorf("%w, and %s", err, saveAsUTF8)
			}
			return err
		case len(found) == 0:
			continue
		case !chosen && field == Result && namesMachine(f.header[found[0]]):
			return fmt.Errorf("the column %s seems to hold the camera's verdict, and a label is what an inspector found: name the right one with --%s", f.quote(found), field.Flag())
		}
		f.columns[field] = found[0]
	}
	switch {
	case !f.has(Part) || !f.has(Result):
		return errors.New("a label needs a part and a result")
	case !f.has(Line) && f.options.Line == "":
		return errors.New(`the header has no column "line": add one, or give --line`)
	}
	return nil
}

func (f *File) has(field Field) bool {
	_, ok := f.columns[field]
	return ok
}

func (f *File) quote(columns []int) string {
	const most = 8
	var names []string
	for _, i := range columns[:min(len(columns), most)] {
		names = append(names, fmt.Sprintf("%.40q", strings.TrimSpace(f.header[i])))
	}
	return strings.Join(names, " and ")
}

// Columns returns the name of the column that gives each field.
func (f *File) Columns() map[Field]string {
	names := map[Field]string{}
	for field, i := range f.columns {
		names[field] = strings.TrimSpace(f.header[i])
	}
	return names
}
