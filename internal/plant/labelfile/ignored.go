package labelfile

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// Titles, comments and further headers are no labels. Where a row could be either, the file is refused.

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
	// unmarked says that one of its values does not begin with #, and sparse that a row has none.
	unmarked, sparse bool
}

func (l *leading) add(value string) {
	l.rows++
	if strings.HasPrefix(value, "# ") {
		l.spaced++
	}
	l.unmarked = l.unmarked || value != "" && value[0] != '#'
	l.sparse = l.sparse || value == ""
}

// mayBeCommentedOut reports whether a # may have been put before the row. Only these begin with one by themselves: an id,
// a spreadsheet's error, and the values of a column in which all do. If some rows have none, those must be numbers.
func (f *File) mayBeCommentedOut(cells []string) bool {
	rest, marked := strings.CutPrefix(strings.TrimSpace(cells[0]), "#")
	switch l := f.leading; {
	case !marked:
		return false
	case strings.HasPrefix(rest, " "):
		return f.columns[Part] == 0 || l.rows == 1 || l.spaced < l.rows
	case f.columns[Part] == 0 || f.columns[Result] != 0 && spreadsheetError().MatchString(rest):
		return false
	}
	return rest == "" || f.leading.unmarked || f.leading.sparse && !strings.ContainsFunc(rest, unicode.IsDigit)
}

// spreadsheetError matches what follows the # in #N/A, #REF! or the #### of a narrow column, also in other languages.
var spreadsheetError = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(N/[A-Z]|NV|[^a-z ]+[!?]|#+)$`) })

// otherHeader finds a second header that reads as a label, such as "Workpiece,OK". It would turn round each yes and no below it.
type otherHeader struct{ at int }

// check takes a row, and its cell in the named column of results. It returns an error about the line h.at.
func (h *otherHeader) check(row Row, column, result string) error {
	kind := kindOf(row.Part, "")
	if _, ok := yesOrNo(result); ok && kind.idHasDigit && h.at != 0 {
		return errOtherHeader
	}
	if (!kind.idHasDigit || kind.idHasSpace) && namesResult(result) && slices.Contains(goodNames, squash(result)) != slices.Contains(goodNames, squash(column)) {
		h.at = row.At
	}
	return nil
}

var errOtherHeader = errors.New("the row seems to be another header: send each table in a file of its own")
