package labelfile

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"
)

// Titles and comments are no labels. Where a row could be either, the file's other rows show which it is like.

// rowKind tells a label from a title such as "Shift,1" or "Lot 4711,PASS".
type rowKind struct{ idHasDigit, idHasSpace, hasLine bool }

func kindOf(id, line string) rowKind {
	return rowKind{strings.ContainsFunc(id, unicode.IsDigit), strings.ContainsFunc(id, unicode.IsSpace), line != ""}
}

// checkTitles refuses a label among the rows above the header, which are ignored.
func (f *File) checkTitles(t table) (at int, _ error) {
	for t.lines+1 < f.body.at {
		cells, err := t.next()
		if err != nil {
			return t.at, err
		}
		// A sort puts ids and numbers that begin with # first, so only a space shows a comment.
		comment, id := strings.HasPrefix(cells[0], "# "), f.plain(cells, Part)
		alike := len(f.kinds) == 0 || f.kinds[kindOf(id, cmp.Or(f.plain(cells, Line), f.options.Line))]
		if !comment && id != "" && alike && isResult(f.header[f.columns[Result]], f.plain(cells, Result)) {
			return t.at, fmt.Errorf("this row has a result, and stands above the header on line %d: move the header to the top", f.body.at)
		}
	}
	return 0, nil
}

// leading sums up the first column.
type leading struct {
	rows, spaced int
	// forms has those of the values that do not begin with #.
	forms map[string]bool
}

func (l *leading) add(value string) {
	const maxForms = 1000
	l.rows++
	if strings.HasPrefix(value, "# ") {
		l.spaced++
	}
	if value != "" && value[0] != '#' && len(l.forms) < maxForms {
		l.forms[formOf(value)] = true
	}
}

// formOf keeps the number of digits and capitals in a value's start, but not the length of its words.
func formOf(value string) string {
	const longest = 32
	var form []rune
	for _, r := range value[:min(len(value), longest)] {
		switch {
		case unicode.IsDigit(r):
			r = '9'
		case unicode.IsUpper(r):
			r = 'A'
		case unicode.IsLetter(r):
			r = 'a'
		}
		if r != 'a' || len(form) == 0 || form[len(form)-1] != 'a' {
			form = append(form, r)
		}
	}
	return string(form)
}

// mayBeCommentedOut reports whether a # seems to have been put before the row. An id may begin with one, and so may a
// ticket's number or a spreadsheet's #N/A. Those are unlike the column's other values once it is taken away.
func (f *File) mayBeCommentedOut(cells []string) bool {
	rest, marked := strings.CutPrefix(strings.TrimSpace(cells[0]), "#")
	switch l := f.leading; {
	case !marked:
		return false
	case strings.HasPrefix(rest, " "):
		return f.columns[Part] == 0 || l.rows == 1 || l.spaced < l.rows
	case f.columns[Part] == 0:
		return false
	}
	return rest == "" || f.leading.forms[formOf(rest)] && !slices.Contains([]string{"N/A", "NV"}, rest)
}
