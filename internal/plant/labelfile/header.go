package labelfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// headerRows is how far down the header may be, below titles and notes.
const headerRows = 20

// findHeader finds the header, and the table below it. The separator is the one that yields a header. Failing one with both a
// part and a result, it takes the row with the most names, about whose columns the sender is then asked.
func (f *File) findHeader(text string) error {
	has := func(row []string, field Field) bool {
		if name := f.options.Columns[field]; name != "" {
			return len(called(row, name)) > 0
		}
		return slices.ContainsFunc(row, field.isCalled)
	}
	most := 0
	for _, separator := range ",;\t|" {
		t := newTable(text, separator)
		for seen := 0; seen < headerRows && t.more(); {
			row, err := t.next()
			if errors.Is(err, errLongRow) {
				f.body = t
				return err
			}
			if len(row) > 1 || !blank(row) {
				seen++
			}
			if err != nil || len(row) < 2 {
				continue
			}
			sure := has(row, Part) && has(row, Result) || len(f.options.Known.For(row)) > 0
			names := len(slices.DeleteFunc(slices.Clone(row), isNameless))
			if sure || names > most && (has(row, Part) || hasOnlyNames(row)) {
				f.header, f.body, most = row, t, names
				f.body.width = len(row)
			}
			if sure {
				return nil
			}
		}
	}
	if most < 2 {
		return errors.New("found no header: save the file as CSV, with a first row such as part,line,result")
	}
	return nil
}

// hasOnlyNames is false for a row of ids, lines or dates.
func hasOnlyNames(row []string) bool {
	return 2*len(where(row, func(i int) bool { return hasDigit(row[i]) })) < len(row)
}

func hasDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

func isNameless(cell string) bool { return squash(printable(cell)) == "" }

func (f *File) name(column int) string { return nameIn(f.header, column) }

// nameIn returns what flags and messages call a column. One without a name goes by its place.
func nameIn(header []string, column int) string {
	if isNameless(header[column]) {
		return fmt.Sprintf("column %d", column+1)
	}
	return printable(header[column])
}

// called returns the columns with the name.
func called(header []string, name string) []int {
	return where(header, func(i int) bool { return sameColumn(nameIn(header, i), name) })
}

func where(header []string, test func(column int) bool) (columns []int) {
	for i := range header {
		if test(i) {
			columns = append(columns, i)
		}
	}
	return columns
}

func (f *File) quote(columns ...int) string {
	var names []string
	for _, i := range columns {
		names = append(names, fmt.Sprintf("%.40q", f.name(i)))
	}
	return strings.Join(names, " and ")
}
