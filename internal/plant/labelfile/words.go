package labelfile

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The manual's names of columns, without case, spaces or punctuation. Any other column is asked about.
var (
	// Under defectNames "yes" means defective, under goodNames it means good, and under neutralNames it means nothing.
	defectNames  = []string{"defective", "nok"}
	goodNames    = []string{"good", "ok"}
	neutralNames = []string{"result", "status", "ergebnis"}

	columnNames = map[Field][]string{
		Part:       {"part", "serial", "serialnumber", "id", "seriennummer"},
		Line:       {"line", "linie"},
		Plant:      {"plant", "site", "werk"},
		Model:      {"model", "modell"},
		Result:     slices.Concat(neutralNames, defectNames, goodNames),
		Class:      {"class", "fehlerklasse"},
		Judged:     {"judged"},
		Inspector:  {"inspector", "prüfer"},
		Correction: {"correction"},
		SecondLook: {"secondlook"},
	}
)

// isCalled reports whether the manual gives the field's column that name.
func (f Field) isCalled(name string) bool { return slices.Contains(columnNames[f], squash(name)) }

// The values that need no mapping. Any other is asked about.
var (
	yesWords       = strings.Fields("yes y true t 1 1.0 ja j wahr oui vrai si sí")
	noWords        = strings.Fields("no n false f 0 0.0 nein falsch non faux")
	defectiveWords = strings.Fields("defective defect nok notok ng bad fail failed reject rejected scrap nio nichtinordnung defekt fehlerhaft ausschuss schlecht nichtbestanden")
	goodWords      = strings.Fields(`good ok pass passed accept accepted io inordnung gut bestanden
		falsecall falsealarm falsereject pseudofehler pseudoausschuss fehlalarm
		nodefect nodefects nodefectfound nofaultfound notroublefound ohnebefund keinfehler fehlerfrei`)
	ticks = strings.Fields("x xx ✓ ✔ ✗ ✘")
	// Programs write nullWords where they have no value.
	nullWords = strings.Fields("na nan null none")
)

// tracedOpinion is the column in which a trace gives the other version's verdict. Labs fill in their results beside it.
const tracedOpinion = "secondopinion"

// tracedTime is the column in which it gives the time of the verdict.
const tracedTime = "time"

const punctuation = " \t\r\n\u00a0_-./?#:*()"

// squash reads a byte that is not UTF-8 as the one letter beyond ASCII that the known names have. So they are known in any
// code page, and none is guessed.
func squash(s string) string {
	return strings.Map(func(r rune) rune {
		switch {
		case r == utf8.RuneError:
			return 'ü'
		case strings.ContainsRune(punctuation, r):
			return -1
		}
		return r
	}, strings.ToLower(s))
}

func separates(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }

// finding reads a word such as OK or NOK. Whoever writes "OK?" has not decided. A "?" in front is a symbol that a CSV has lost.
func finding(value string) (defective, ok bool) {
	if strings.Contains(strings.TrimLeft(value, "?"), "?") {
		return false, false
	}
	word := squash(value)
	defective = slices.Contains(defectiveWords, word)
	return defective, defective || slices.Contains(goodWords, word)
}

func yesOrNo(value string) (yes, ok bool) {
	word := strings.ToLower(value)
	yes = slices.Contains(yesWords, word)
	return yes, yes || slices.Contains(noWords, word)
}

// longestWord has room for any word for a result, with its spaces and marks.
const longestWord = 24

func opensWithResult(cell string) bool {
	_, ok := openingResult(cell)
	return ok
}

// openingResult reads a cell that is a word such as OK, or has one before any space or mark.
func openingResult(cell string) (defective, ok bool) {
	if first, _ := utf8.DecodeRuneInString(cell); unicode.IsDigit(first) {
		return false, false
	}
	for end, r := range cell[:min(len(cell), longestWord)] + " " {
		if !separates(r) {
			continue
		}
		if defective, ok := finding(cell[:min(end, len(cell))]); ok {
			return defective, true
		}
	}
	return false, false
}

func isMark(cell string) bool {
	_, ok := yesOrNo(cell)
	return ok || slices.Contains(ticks, strings.ToLower(cell))
}

// printable makes text safe to show and to type again. Names and words are compared in this form, so the copy fits.
func printable(text string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		switch {
		case unicode.IsSpace(r):
			return ' '
		case !unicode.IsGraphic(r):
			return utf8.RuneError
		}
		return r
	}, text))
}

func sameWord(a, b string) bool { return strings.EqualFold(printable(a), printable(b)) }

func sameColumn(a, b string) bool { return squash(printable(a)) == squash(printable(b)) }

// coveredByAnyOther is false for what may well say that nothing was found, or that nobody has looked.
func coveredByAnyOther(value string) bool {
	rest, marked := strings.CutPrefix(value, "#")
	if isEmpty(value) || slices.Contains(nullWords, squash(value)) || marked && spreadsheetError().MatchString(rest) || strings.HasSuffix(value, "?") {
		return false
	}
	if defective, ok := openingResult(strings.TrimLeftFunc(value, separates)); ok || strings.ContainsAny(value, "✓✔✅☑") {
		return defective
	}
	_, ok := yesOrNo(value) // under "Passed", yes means good
	return !ok || strings.EqualFold(value, "F")
}

// result reads a cell of the column of results.
func (f *File) result(value string) (defective, ok bool) {
	if defective, ok := f.listedResult(value); ok {
		return defective, true
	}
	return true, slices.Contains(f.mapping.Defective, anyOtherWord) && coveredByAnyOther(value)
}

// listedResult reads the words that the mapping spells out, and the usual ones.
func (f *File) listedResult(value string) (defective, ok bool) {
	is := func(word string) bool { return sameWord(word, value) }
	switch {
	case slices.ContainsFunc(f.mapping.Good, is):
		return false, true
	case slices.ContainsFunc(f.mapping.Defective, is):
		return true, true
	}
	return usualResult(f.header[f.columns[Result]], value)
}

// usualResult reads the words that need no mapping.
func usualResult(column, value string) (defective, ok bool) {
	if defective, ok := finding(value); ok {
		return defective, true
	}
	yes, ok := yesOrNo(value)
	switch name := squash(column); {
	case slices.Contains(goodNames, name):
		return !yes, ok
	case slices.Contains(defectNames, name):
		return yes, ok && !strings.EqualFold(value, "F") // false, or fail
	}
	return false, false
}
