package labelfile

import (
	"cmp"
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
	// isResult says that it has a result's name or an inspector's answers, and isNote that it has a name for a person's remarks.
	isResult, isNote bool
}

// otherColumns is empty if the sender has named the result.
func (f *File) otherColumns() (others []otherColumn) {
	_, chosen := f.options.Columns[Result]
	for i, name := range f.header {
		if !chosen && i != f.columns[Result] && i != f.columns[Part] && !namesMachine(name) {
			isResult := slices.Contains(f.alsoResults, i) || endsWith(squash(name), inspectorEndings) && f.holdsAnswers(i)
			others = append(others, otherColumn{i, isResult, namesNote(name)})
		}
	}
	return others
}

// holdsAnswers reports whether most of a column's values open with an answer, and so are not people's names.
func (f *File) holdsAnswers(column int) bool {
	answers, filled := 0, 0
	for cells, err := range f.cells(new(f.body)) {
		if err != nil {
			break // it is reported when the labels are read
		}
		cell := cellAt(cells, column)
		if saysNothing(cell) {
			continue
		}
		filled++
		answer := answerIn(cell)
		if _, ok := finding(answer); ok && !isSurname(answer, cell[len(answer):]) {
			answers++
		}
	}
	return 2*answers > filled
}

// isSurname knows one by its spelling, or by the first name or second inspector that follows it.
func isSurname(word, rest string) bool {
	alike := slices.ContainsFunc(surnames, func(name string) bool { return strings.EqualFold(name, word) })
	return slices.Contains(surnames, word) || alike && strings.IndexAny(rest, ",/") == 0 && !strings.HasSuffix(word, "OK")
}

// checkOverruled refuses a row on which another column says the opposite of the result.
func (f *File) checkOverruled(row cellRow, others []otherColumn) error {
	for _, c := range others {
		cell := cellAt(row.cells, c.index)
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
	if answer, ok := joinedAnswer(cell); ok {
		return answer
	}
	from := len(unbroken().FindString(cell))
	if mark := endOfAnswer().FindStringIndex(cell[from:]); mark != nil {
		return cell[:from+mark[0]]
	}
	return cell
}

// joinedAnswer finds the answer in "NOK-crack" or "fail/crack", unless the rest takes it back, as in "NOK/OK" or "NOK-reworked".
// It finds none for a good part, since "OK/leaks" may well describe a reject.
func joinedAnswer(cell string) (answer string, ok bool) {
	match := joined().FindStringSubmatch(cell)
	if match == nil {
		return "", false
	}
	answer = cmp.Or(match[1], match[2])
	rest := cell[len(answer):]
	for word := range strings.FieldsFuncSeq(rest, func(r rune) bool { return !unicode.IsLetter(r) && r != '.' }) {
		if slices.Contains(goodWords, squash(word)) || slices.Contains(mendedWords, squash(word)) {
			return "", false
		}
	}
	return answer, slices.Contains(defectiveWords, squash(answer)) && namesDefect(rest)
}

// joined matches any word before a slash, and before a hyphen those that begin no compound such as "defect-free" or "fail-safe".
var joined = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(?i:(n(?:ot[ _-]?)?ok|ng|n\.? ?i\.? ?o\.?|failed|rejected)[_\p{Pd}]|([\pL. ]+)/)`)
})

// unbroken matches the start of "n. a.", "No. 3" or "0,5", none of which says no.
var unbroken = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`^(?i:n\. \pL\.|no\. \d|\d *\pP *\d)`) })

// endOfAnswer matches a mark that sets a reason off. The hyphen in "no-fill" does not, nor the space in "no thread".
var endOfAnswer = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`[,;:(?]| \pP|\pP `) })

// suggests reads a cell that has no answer. Under a name such as "defective" or "OK" it is a tick, unless it denies that.
func suggests(column, value string) (defective, ok bool) {
	switch name := squash(column); {
	case slices.Contains(someDefectsNames, name):
		return true, namesDefect(value)
	case slices.Contains(defectNames, name):
		return namesDefect(value), true
	case slices.Contains(goodNames, name):
		first, _, _ := strings.Cut(value, " ")
		return saysNothing(value) || nothing().MatchString(squash(first)), true
	}
	return false, false
}

func namesDefect(value string) bool {
	return !saysNothing(value) && !slices.Contains(soundWords, squash(value))
}

// saysNothing knows the usual ways to leave a cell empty: a dash, zeros, NULL or "no issues".
func saysNothing(value string) bool {
	word := strings.TrimFunc(squash(value), func(r rune) bool { return strings.ContainsRune(`0,<>[]\`, r) || unicode.Is(unicode.Dash, r) })
	return word == "" || emptyCell().MatchString(value) ||
		nothing().MatchString(word) || slices.Contains(noDefectWords, word) || slices.Contains(falseCallWords, word)
}
