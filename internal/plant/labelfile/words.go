package labelfile

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// The names of columns and their values, without case, spaces or punctuation.
var (
	partNames = slices.Concat(typeNames, strings.Fields(`part partid id sn snr serial teil teilid teileid
		bauteil bauteilid werkstückid dmc dmccode datamatrix datamatrixcode barcode uid
		unitid uniqueid pieceid trackingid trackingcode tracecode werkstücknr werkstücknummer`))
	partEndings = strings.Fields("serial serialno serialnr serialnum serialnumber serialid seriennr seriennummer")
	// Under typeNames, many plants write the number of the drawing.
	typeNames  = strings.Fields("partno partnr partnumber teilnr teilnummer teilenr teilenummer bauteilnr bauteilnummer")
	lineNames  = strings.Fields("line lineid lineno linename linenumber productionline linie liniennr liniennummer fertigungslinie produktionslinie")
	modelNames = strings.Fields("model modelname modell modellname")
	plantNames = strings.Fields(`plant plantid plantcode plantno plantnumber plantname factory factoryid factoryname site siteid sitecode sitename
		standort werk werknr werksnummer werksname`)
	// A column "time" or "date" is more likely about the re-inspection.
	judgedNames     = strings.Fields("judged judgedat")
	classNames      = strings.Fields("class defectclass fehlerklasse")
	inspectorNames  = strings.Fields("inspector inspectedby prüfer")
	correctionNames = strings.Fields("correction")
	secondLookNames = strings.Fields("secondlook")

	// Under defectNames "yes" means defective, under goodNames it means good, and under the others it means nothing.
	defectNames   = strings.Fields("defective isdefective defect defectfound nok ng bad faulty failed nio defekt fehlerhaft ausschuss")
	goodNames     = strings.Fields("good isgood ok isok pass passed io gut bestanden")
	resultNames   = slices.Concat(defectNames, goodNames, strings.Fields("label oknok okng passfail ionio status bewertung verdict prüfentscheid prüfstatus"))
	resultEndings = strings.Fields("result finding outcome ergebnis befund resultat")
	// A column may overrule the result if it has one of findingNames, or one of findingHints or noteHints within its name.
	findingNames = strings.Fields("notok nichtio nichtok lab labor qa qc qs actual manual visual check audit inspection prüfung kontrolle")
	findingHints = strings.Fields(`result resultat ergebnis befund finding outcome status verdict decision disposition entscheid urteil bewertung
		defect defekt fehler fault flaw damage mangel mängel anomal fail reject scrap ausschuss falsecall falsealarm
		review confirm overrid overrul overturn recheck manualcheck reinspection nachprüf nachkontroll analys teardown truth rework nacharbeit`)
	noteHints = strings.Fields("note comment remark observation reason notiz kommentar bemerkung anmerkung hinweis")
	// Under whenEndings stands the time of a finding, and not the finding.
	whenEndings = strings.Fields("date time timestamp datum zeit zeitpunkt")
	// machineWords mark the camera's own verdict, which is no label.
	machineWords = strings.Fields("camera kamera vision model modell machine maschine auto automatic ai ki aoi predicted kestrel")

	yesWords       = strings.Fields("yes y true t 1 1.0 ja j wahr oui vrai si sí")
	noWords        = strings.Fields("no n false f 0 0.0 nein falsch non faux")
	defectiveWords = strings.Fields("defective defect nok notok ng bad fail failed reject rejected scrap nio nichtinordnung defekt fehlerhaft ausschuss schlecht nichtbestanden")
	goodWords      = strings.Fields(`good ok pass passed accept accepted io inordnung gut bestanden
		falsecall falsealarm falsereject pseudofehler pseudoausschuss fehlalarm
		nodefect nodefects nodefectfound nofaultfound notroublefound ohnebefund keinfehler fehlerfrei`)
	// defectStems begin the words for a defect in languages whose results are not read.
	defectStems = strings.Fields("defect defekt défect défaut defaut difett defeit")
	ticks       = strings.Fields("x xx ✓ ✔ ✗ ✘")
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

func endsWith(name string, endings []string) bool {
	return slices.ContainsFunc(endings, func(e string) bool { return strings.HasSuffix(name, e) })
}

func namesPart(column string) bool {
	return slices.Contains(partNames, squash(column)) || endsWith(squash(column), partEndings)
}

func namesResult(column string) bool {
	return slices.Contains(resultNames, squash(column)) || endsWith(squash(column), resultEndings)
}

func separates(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsDigit(r) }

// qualifiers returns the words of a name, less those that only say "result".
func qualifiers(name string) (words []string) {
	for word := range strings.FieldsFuncSeq(strings.ToLower(name), separates) {
		for _, ending := range resultEndings {
			word = strings.TrimPrefix(strings.TrimSuffix(word, ending), ending)
		}
		if word != "" && !slices.Contains(resultNames, word) {
			words = append(words, word)
		}
	}
	return words
}

// namedAfter reports whether the column's name is the model's, apart from words that only say "result".
func namedAfter(column, model string) bool {
	own := strings.Join(qualifiers(model), "")
	return own != "" && own == strings.Join(qualifiers(column), "")
}

// mentions reports whether the column's name has every word of the model's, among others.
func mentions(column, model string) bool {
	words, own := qualifiers(column), qualifiers(model)
	return len(own) > 0 && !slices.ContainsFunc(own, func(word string) bool { return !slices.Contains(words, word) })
}

// namesFinding allows that a byte which cannot be read is a space.
func namesFinding(column string) bool {
	return slices.ContainsFunc([]string{squash(column), squash(strings.ToValidUTF8(column, ""))}, func(name string) bool {
		return slices.Contains(resultNames, name) || slices.Contains(findingNames, name) || hasHint(name, findingHints)
	})
}

func namesNote(column string) bool { return hasHint(squash(column), noteHints) }

func hasHint(name string, hints []string) bool {
	return !endsWith(name, whenEndings) && slices.ContainsFunc(hints, func(h string) bool { return strings.Contains(name, h) })
}

func namesMachine(column string) bool {
	return slices.ContainsFunc(machineWords, func(word string) bool {
		rest, begins := strings.CutPrefix(squash(column), word)
		return begins && slices.Contains(resultEndings, rest) || len(word) > len("auto") && strings.Contains(squash(column), word)
	})
}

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

func speaksOfADefect(cell string) bool {
	word := strings.ToLower(cell[:min(len(cell), longestWord)])
	return slices.ContainsFunc(defectStems, func(stem string) bool { return strings.HasPrefix(word, stem) }) && !strings.ContainsAny(cell, `/\_0123456789`) // a file's name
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
	yes, ok := yesOrNo(value)
	return yes || !ok || strings.EqualFold(value, "F")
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
