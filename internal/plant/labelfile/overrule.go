package labelfile

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// overruling finds a row on which another column says the opposite of the one that was taken for the result. That one may
// then be the camera's, beside an inspector's that has ticks, or the names of defects.
type overruling struct {
	*File
	others   []otherColumn
	goodRows int
}

type otherColumn struct {
	index int
	// isResult says that it has a result's name, and isNote that it has a name for a person's remarks.
	isResult, isNote bool
	// at is the first line of the file on which it disagrees, and word what it has there. rows counts the good parts
	// on which it disagrees with that word, and varies says that it does in some other way too.
	at, rows int
	word     string
	varies   bool
	// onDefective has the first words that it has on defective parts.
	onDefective map[string]bool
}

func (f *File) newOverruling() *overruling {
	o := &overruling{File: f}
	_, chosen := f.options.Columns[Result]
	for i, name := range f.header {
		if !chosen && i != f.columns[Result] && i != f.columns[Part] && !namesMachine(name) {
			o.others = append(o.others, otherColumn{
				index: i, isResult: slices.Contains(f.alsoResults, i), isNote: namesNote(name), onDefective: map[string]bool{},
			})
		}
	}
	return o
}

func (o *overruling) add(row cellRow) {
	if !row.Defective {
		o.goodRows++
	}
	for i := range o.others {
		c, cell := &o.others[i], ""
		if c.index < len(row.cells) {
			cell = strings.TrimSpace(row.cells[c.index])
		}
		if row.Defective && c.isResult && cell != "" && len(c.onDefective) < maxClasses {
			c.onDefective[cell] = true
		}
		if !c.opposes(o.header[c.index], cell, row.Defective) {
			continue
		}
		if c.at == 0 {
			c.at, c.word = row.At, cell
		}
		c.rows++
		c.varies = c.varies || row.Defective || cell != c.word
	}
}

func (c *otherColumn) opposes(name, cell string, defective bool) bool {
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
	says, ok := suggests(name, cell)
	return ok && says != defective
}

func (o *overruling) err() (at int, _ error) {
	for _, c := range o.others {
		// A word that most good parts have, where defective ones have others, is the file's own word for no defect.
		placeholder := !c.varies && c.rows > 1 && 2*c.rows > o.goodRows && utf8.RuneCountInString(c.word) > 1 &&
			len(c.onDefective) > 0 && !c.onDefective[c.word]
		if c.at != 0 && !placeholder {
			return c.at, fmt.Errorf("the columns %s disagree, and could each be the result: name the right one with --%s",
				o.quote([]int{o.columns[Result], c.index}), Result.Flag())
		}
	}
	return 0, nil
}

// suggests is readResult for a column that has other values too. Under a name such as "defective" or "OK", any of those is a tick.
func suggests(column, value string) (defective, ok bool) {
	if defective, err := readResult(column, value); err == nil {
		return defective, true
	}
	switch name, ticked := squash(column), !saysNothing(value); {
	case slices.Contains(someDefectsNames, name):
		return true, ticked
	case slices.Contains(defectNames, name):
		return ticked, true
	case slices.Contains(goodNames, name):
		return !ticked, true
	}
	return false, false
}

// saysNothing knows the usual ways to leave a cell empty: a dash, zeros, NULL, or "no" and any word.
func saysNothing(value string) bool {
	word := strings.TrimFunc(squash(value), func(r rune) bool { return r == '0' || unicode.Is(unicode.Dash, r) })
	first, _, _ := strings.Cut(strings.ReplaceAll(value, "_", " "), " ")
	return word == "" || slices.Contains(noneWords, word) || slices.Contains(noneWords, strings.ToLower(first)) ||
		slices.Contains(noDefectWords, word) || slices.Contains(falseCallWords, word)
}
