package labelfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode"
)

// The column that was taken for the result may be the camera's, beside an inspector's that has ticks or the names of
// defects. Each row is judged alone, and only by known words: how often a word comes says nothing of what it means.

// otherColumn is one that could overrule the result.
type otherColumn struct {
	index int
	// isResult says that it has a result's name, and isNote that it has a name for a person's remarks.
	isResult, isNote bool
}

// otherColumns is empty if the sender has named the result.
func (f *File) otherColumns() (others []otherColumn) {
	_, chosen := f.options.Columns[Result]
	for i, name := range f.header {
		if !chosen && i != f.columns[Result] && i != f.columns[Part] && !namesMachine(name) {
			others = append(others, otherColumn{i, slices.Contains(f.alsoResults, i), namesNote(name)})
		}
	}
	return others
}

// checkOverruled refuses a row on which another column says the opposite of the result.
func (f *File) checkOverruled(row cellRow, others []otherColumn) error {
	for _, c := range others {
		var cell string
		if c.index < len(row.cells) {
			cell = strings.TrimSpace(row.cells[c.index])
		}
		if c.opposes(f.header[c.index], cell, row.Defective) {
			return fmt.Errorf("the columns %s disagree, with %.40q and %.40q: correct the row, or name the column that counts with --%s",
				f.quote([]int{f.columns[Result], c.index}), f.cell(row.cells, Result), cell, Result.Flag())
		}
	}
	return nil
}

func (c otherColumn) opposes(name, cell string, defective bool) bool {
	const longestWord = 32
	answer := cell
	if c.isResult && !isResult(name, cell) {
		answer = answerIn(cell)
	}
	if defective && len(answer) <= longestWord {
		word := squash(answer)
		if slices.Contains(falseCallWords, word) || (c.isResult || c.isNote) && slices.Contains(noDefectWords, word) {
			return true
		}
	}
	if !c.isResult {
		return false
	}
	// An answer that agrees, but with a doubt, does not excuse the rest of the cell.
	if says, err := readResult(name, answer); err == nil && (says != defective || !strings.HasPrefix(cell[len(answer):], "?")) {
		return says != defective
	}
	says, ok := suggests(name, cell)
	return ok && says != defective
}

// answerIn returns what comes before a reason or a doubt, as in "not OK - crack" or "n.i.O.?".
func answerIn(cell string) string {
	from := len(unbroken().FindString(cell))
	if mark := endOfAnswer().FindStringIndex(cell[from:]); mark != nil {
		return cell[:from+mark[0]]
	}
	return cell
}

// unbroken matches the start of "n. a.", "No. 3" or "0,5", none of which says no.
var unbroken = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(?i:n\. \pL\.|no\. \d|\d *\pP *\d)`) })

// endOfAnswer matches a mark that sets a reason off. The hyphen in "no-fill" does not, nor the space in "no thread".
var endOfAnswer = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`[,;:(?]| \pP|\pP `) })

// suggests reads a cell that has no answer. Under a name such as "defective" or "OK" it is a tick, unless it denies that.
func suggests(column, value string) (defective, ok bool) {
	namesDefect := func() bool { return !saysNothing(value) && !slices.Contains(soundWords, squash(value)) }
	switch name := squash(column); {
	case slices.Contains(someDefectsNames, name):
		return true, namesDefect()
	case slices.Contains(defectNames, name):
		return namesDefect(), true
	case slices.Contains(goodNames, name):
		first, _, _ := strings.Cut(value, " ")
		return saysNothing(value) || nothing().MatchString(squash(first)), true
	}
	return false, false
}

// saysNothing knows the usual ways to leave a cell empty: a dash, zeros, NULL or "no issues".
func saysNothing(value string) bool {
	word := strings.TrimFunc(squash(value), func(r rune) bool { return strings.ContainsRune(`0,<>[]\`, r) || unicode.Is(unicode.Dash, r) })
	return word == "" || emptyCell().MatchString(value) ||
		nothing().MatchString(word) || slices.Contains(noDefectWords, word) || slices.Contains(falseCallWords, word)
}
