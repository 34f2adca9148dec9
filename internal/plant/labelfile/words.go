package labelfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// The names of columns and their values, without case, spaces or punctuation.
var (
	partNames = strings.Fields(`part partid partno partnr partnumber id sn snr serial teil teilid teilnr teilnummer teileid teilenr teilenummer
		bauteil bauteilid bauteilnr bauteilnummer werkstückid dmc dmccode datamatrix datamatrixcode barcode uid
		unitid uniqueid pieceid trackingid trackingcode tracecode werkstücknr werkstücknummer`)
	partEndings = strings.Fields("serial serialno serialnr serialnum serialnumber serialid seriennr seriennummer")
	lineNames   = strings.Fields("line lineid lineno linename linenumber productionline linie liniennr liniennummer fertigungslinie produktionslinie")
	// A column "time" or "date" is more likely about the re-inspection.
	judgedNames     = strings.Fields("judged judgedat")
	classNames      = strings.Fields("class defectclass fehlerklasse")
	correctionNames = strings.Fields("correction")
	secondLookNames = strings.Fields("secondlook")

	// Under defectNames "yes" means defective, under goodNames it means good, and under the others it means nothing.
	defectNames   = strings.Fields("defective isdefective defect defectfound nok ng bad faulty failed nio defekt fehlerhaft ausschuss")
	goodNames     = strings.Fields("good isgood ok isok pass passed io gut bestanden")
	resultNames   = slices.Concat(defectNames, goodNames, strings.Fields("label oknok okng passfail ionio status bewertung verdict prüfentscheid prüfstatus"))
	resultEndings = strings.Fields("result finding outcome ergebnis befund resultat")
	// Under someDefectsNames a defective part may have nothing: its kind of defect is not known, or it is reworked.
	someDefectsNames = strings.Fields("defect defekt ausschuss")
	noteHints        = strings.Fields("note comment remark inspector analys teardown notiz kommentar bemerkung anmerkung prüfer")
	// Under inspectorEndings stands either who looked or what they found. surnames could be both.
	inspectorEndings = strings.Fields("inspector prüfer")
	surnames         = strings.Fields("Ng Good Gut Bad Schlecht Ok Nok")
	// resultHints mark a column of yes and no that could be a result under any longer name.
	resultHints = strings.Fields("result defect defekt fehler reject scrap confirm review overrid overturn ergebnis nok")
	// reviewEndings mark a column in which a person may have overruled the camera, in whatever words.
	reviewEndings = strings.Fields(`result resultat ergebnis review verdict decision disposition recheck manualcheck reinspection falsecall falsealarm
		entscheid entscheidung urteil nachprüfung nachkontrolle pseudofehler`)
	// machineWords mark the camera's own verdict, which is no label.
	machineWords = strings.Fields("camera kamera vision model modell machine maschine auto automatic ai ki aoi predicted")

	yesWords       = strings.Fields("yes y true t 1 1.0 ja j wahr oui vrai si sí")
	noWords        = strings.Fields("no n false f 0 0.0 nein falsch non faux")
	defectiveWords = strings.Fields("defective defect nok notok ng bad fail failed reject rejected scrap nio nichtinordnung defekt fehlerhaft ausschuss schlecht nichtbestanden")
	// falseCallWords say that a reject was a good part, in whatever column. noDefectWords may also be a camera's or another test's.
	falseCallWords = strings.Fields("falsecall falsealarm falsereject falsepositive pseudofehler pseudoausschuss fehlalarm")
	noDefectWords  = strings.Fields("nodefect nodefects nodefectfound nofaultfound notroublefound ohnebefund keinfehler fehlerfrei")
	// mendedWords say that an answer before them is out of date.
	mendedWords = strings.Fields("reworked repaired retested done nachgearbeitet repariert")
	// soundWords are for a good part under a name such as "defect". A byte that cannot be read is ü.
	soundWords = strings.Fields("clean clear conform conforms conforming conforme defectfree ob unauffällig unauffüllig ras")
	goodWords  = strings.Fields("good ok pass passed accept accepted io inordnung gut bestanden")
)

// nothing matches a word for none, which only general words may follow. "No issues" is nothing, and "no thread" is a defect.
var nothing = sync.OnceValue(func() *regexp.Regexp {
	anyOf := func(words string) string { return "(" + strings.Join(strings.Fields(words), "|") + ")" }
	none := anyOf(`n no none not nothing null nil nan na
		ka nv keine?[rs]? ohne nichts entf.llt aucune? sans pasde rien n.ant ning.n[oa]? sin nada
		nenhum sem nessun[oa]? senza geen brak bez nincs yok нет 无 無 なし 없음`)
	general := anyOf(`visible visual apparent defe[ck]t[eos]* faults? flaws? issues? problems? errors? failures? findings? remarks? damage
		found detected seen observed noted applicable sichtbare[nr]? fehler befund m.ngel beanstandung(en)? auff.lligkeit(en)?
		gefunden festgestellt erkannt d.fauts? defeitos? difett[oi] wady?`)
	return regexp.MustCompile("^" + none + general + "*$")
})

// emptyCell matches what a pivot table or an export writes for one. Without the brackets, these words name defects.
var emptyCell = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`(?i)^[(<\[](blank|empty|leer)[)>\]]$`) })

// tracedOpinion is the column in which a trace gives the other version's verdict. Labs fill in their results beside it.
const tracedOpinion = "secondopinion"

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

// namesReview allows that a byte which cannot be read is a space.
func namesReview(column string) bool {
	return endsWith(squash(column), reviewEndings) || endsWith(squash(strings.ToValidUTF8(column, "")), reviewEndings)
}

func hintsAtResult(column string) bool {
	return namesResult(column) || slices.ContainsFunc(resultHints, func(h string) bool { return strings.Contains(squash(column), h) })
}

func namesNote(column string) bool {
	return slices.ContainsFunc(noteHints, func(h string) bool { return strings.Contains(squash(column), h) })
}

func namesMachine(column string) bool {
	return slices.ContainsFunc(machineWords, func(word string) bool {
		rest, ok := strings.CutPrefix(squash(column), word)
		return ok && (slices.Contains(resultEndings, rest) || len(word) > len("auto"))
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

func readResult(column, value string) (defective bool, err error) {
	if defective, ok := finding(value); ok {
		return defective, nil
	}
	yes, ok := yesOrNo(value)
	switch name := squash(column); {
	case value == "":
		return false, fmt.Errorf("the column %.40q is empty: fill it in, or remove the row", column)
	case !ok:
		return false, fmt.Errorf("cannot tell whether %.40q in the column %.40q means defective: write OK or NOK", value, column)
	case slices.Contains(defectNames, name):
		return yes, nil
	case slices.Contains(goodNames, name):
		return !yes, nil
	}
	return false, fmt.Errorf(`%q in the column %.40q could mean good or defective: name the column "defective" or "good"`, value, column)
}
