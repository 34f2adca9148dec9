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
	if defective && len(cell) <= longestWord {
		word := squash(cell)
		if slices.Contains(falseCallWords, word) || (c.isResult || c.isNote) && slices.Contains(noDefectWords, word) {
			return true
		}
	}
	if !c.isResult {
		return false
	}
	if says, ok := opensWith(name, cell); ok && says != defective {
		return true
	}
	says, ok := suggests(name, cell)
	return ok && says != defective
}

// opensWith reads an answer that a reason or a doubt follows, as in "no - crack" or "NOK?". Only under a name such as
// "passed" does a space end it, since "no thread" is a defect.
func opensWith(column, value string) (defective, ok bool) {
	rest := strings.TrimLeftFunc(value, unicode.IsLetter)
	word := strings.TrimSuffix(value, rest)
	switch {
	case word == "" || abbreviation().MatchString(value):
	case strings.HasPrefix(rest, " ") && slices.Contains(goodNames, squash(column)) && saysNothing(word):
		return true, true
	case endOfAnswer().MatchString(rest):
		defective, err := readResult(column, word)
		return defective, err == nil
	}
	return false, false
}

// abbreviation matches the start of "n. a." or "No. 3", neither of which says no.
var abbreviation = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(?i:n\. \pL\.|no\. \d)`) })

// endOfAnswer matches a mark that sets a reason off. The hyphen in "no-fill" does not.
var endOfAnswer = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^( *[,;:(?]| +\pP|\pP )`) })

// suggests is readResult for a column that has other values too. Under a name such as "defective" or "OK", any of those is a tick.
func suggests(column, value string) (defective, ok bool) {
	if defective, err := readResult(column, value); err == nil {
		return defective, true
	}
	namesDefect := func() bool { return !saysNothing(value) && !slices.Contains(soundWords, squash(value)) }
	switch name := squash(column); {
	case slices.Contains(someDefectsNames, name):
		return true, namesDefect()
	case slices.Contains(defectNames, name):
		return namesDefect(), true
	case slices.Contains(goodNames, name):
		return saysNothing(value), true
	}
	return false, false
}

// saysNothing knows the usual ways to leave a cell empty: a dash, zeros, NULL or "no issues".
func saysNothing(value string) bool {
	word := strings.TrimFunc(squash(value), func(r rune) bool { return strings.ContainsRune(`0,<>[]\`, r) || unicode.Is(unicode.Dash, r) })
	return word == "" || emptyCell().MatchString(value) ||
		nothing().MatchString(word) || slices.Contains(noDefectWords, word) || slices.Contains(falseCallWords, word)
}
