package labelfile

import (
	"cmp"
	"errors"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
)

// Titles, comments and further headers are no labels. Where a row could be either, the file is refused.

// rowKind tells a label from a title such as "Shift,1" or "Lot 4711,PASS".
type rowKind struct{ idHasDigit, idHasSpace, hasLine bool }

func kindOf(id, line string) rowKind {
	return rowKind{hasDigit(id), strings.ContainsFunc(id, unicode.IsSpace), line != ""}
}

// checkTitles refuses a label among the rows above the header, which are ignored.
func (f *File) checkTitles(t table) (at int, _ error) {
	for t.lines+1 < f.body.at && f.body.at != f.mapping.HeaderLine {
		cells, _ := t.next() // the header was found below it
		// A sort puts ids and numbers that begin with # first, so only a space shows a comment.
		comment, id := len(cells) == 0 || strings.HasPrefix(cells[0], "# "), f.plain(cells, Part)
		alike := len(f.kinds) == 0 || f.kinds[kindOf(id, cmp.Or(f.plain(cells, Line), f.options.Line))]
		if _, hasResult := f.result(f.plain(cells, Result)); !comment && id != "" && alike && hasResult {
			titles := answer(FlagHeaderLine, strconv.Itoa(f.body.at), "no row above the header is a label")
			return t.at, ask([]Answer{titles}, "this row has a result, and stands above the header on line %d: move the header to the top", f.body.at)
		}
	}
	return 0, nil
}

// hashID reports whether the row begins with the column of the ids, and there with a # and no space.
func (f *File) hashID(cells []string) bool {
	name, named := f.mapping.Columns[Part]
	first := strings.TrimSpace(cells[0])
	return len(first) > 1 && first[0] == '#' && !strings.ContainsFunc(first, unicode.IsSpace) && (named && sameColumn(name, f.header[0]) || !named && Part.isCalled(f.header[0]))
}

func (f *File) hasHashIDs() bool {
	body := f.body
	for hashes := strings.Contains(body.rest, "#"); hashes && body.more(); {
		cells, err := body.next()
		if err != nil {
			return false // the survey names it
		}
		if f.hashID(cells) && !blank(cells[1:]) {
			return true
		}
	}
	return false
}

// isComment is false for what may be an id beside an empty result.
func (f *File) isComment(cells []string) bool {
	if !strings.HasPrefix(strings.TrimSpace(cells[0]), "#") {
		return false
	}
	likeTheIDs := f.hashIDs && len(cells) > 1 && squash(cells[0]) != ""
	mayBeLabel := likeTheIDs || f.mapping.HashRows == asLabels || slices.Contains(f.mapping.Good, "") || slices.Contains(f.mapping.Defective, "")
	return f.mapping.HashRows == asComments || blank(cells[1:]) && (!mayBeLabel || !f.hashID(cells))
}

// checkHash refuses a row before which a # may have been put. Only these begin with one by themselves: an id, a spreadsheet's
// error, and the values of a column in which all do.
func (f *File) checkHash(cells []string) error {
	rest, marked := strings.CutPrefix(strings.TrimSpace(cells[0]), "#")
	switch {
	case !marked || f.mapping.HashRows == asLabels:
		return nil
	case f.columns[Part] == 0 && !strings.HasPrefix(rest, " ") && (f.hashIDs || !blank(cells[1:])):
		return nil
	case f.columns[Part] != 0 && f.columns[Result] != 0 && (spreadsheetError().MatchString(rest) || f.rows > 1 && f.contents[0].hashes == f.rows):
		return nil
	}
	return ask([]Answer{
		answer(FlagHashRows, asComments, "the rows that begin with # are to be left out"),
		answer(FlagHashRows, asLabels, "the rows that begin with # are labels"),
	}, "the row begins with #, and may be a comment or a label")
}

// spreadsheetError matches what follows the # in #N/A, #REF! or the #### of a narrow column, also in other languages.
var spreadsheetError = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(N/[A-Z]|NV|[^a-z ]+[!?]|#+)$`) })

// checkHeader refuses a second header. One that reads as a label, such as "Workpiece,OK" under "part,NOK", would turn round
// each yes and no below it.
func (f *File) checkHeader(cells []string) error {
	const cause = "the row seems to be another header: send each table in a file of its own"
	column, id, value := f.columns[Result], f.cell(cells, Part), f.cell(cells, Result)
	kind, repeats := kindOf(id, ""), sameName(id, f.header[f.columns[Part]])
	_, usual := usualResult(f.header[column], value)
	reordered := !usual && slices.ContainsFunc(cells, func(cell string) bool { return sameName(cell, f.header[f.columns[Part]]) })
	defective, isWord := finding(value)
	declared := slices.ContainsFunc(slices.Concat(f.mapping.Good, f.mapping.Defective), func(word string) bool { return sameWord(word, value) })
	good := isWord && !defective
	switch {
	case kind.idHasDigit && !kind.idHasSpace && !repeats:
		return nil
	case reordered, (repeats || Part.isCalled(id)) && (Result.isCalled(value) || !usual):
		return errors.New(cause)
	case declared:
		return nil
	case isWord:
		if !f.contents[column].marks || good == slices.Contains(goodNames, squash(f.header[column])) {
			return nil
		}
	default: // only "any other word" could make a label of it
		_, covered := f.result(value)
		if usual || !covered || kind.idHasDigit || !slices.ContainsFunc(f.contents[f.columns[Part]].commonest(), hasDigit) {
			return nil
		}
	}
	flag := FlagDefective
	if good {
		flag = FlagGood
	}
	return ask([]Answer{answer(flag, printable(value), "%.40q is a part, and %s", id, flag)}, cause)
}
