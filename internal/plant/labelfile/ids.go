package labelfile

import (
	"math"
	"regexp"
	"strings"
	"sync"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/spreadsheet"
)

const keepAsText = "format that column as text and fill it in again, or put an apostrophe before an id that is right"

// reformatted matches what a spreadsheet makes of an id that it takes for a number: 1.2E+11, 1041.0 or 1,041.
// Such a label would match no part. Groups between points are left alone, since real ids have that form.
var reformatted = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(\d([.,]\d+)?[eE]\+\d+|\d+[.,]00?|[1-9]\d{0,2}([,\x{a0}\x{202f}]\d{3})+)$`)
})

// readID undoes the ways in which a cell is kept as text: ="00123", and an apostrophe before a number or a formula.
// asText says that a spreadsheet cannot have taken the id for a number.
func readID(cell, spelling string) (id string, asText bool, _ error) {
	if inner, ok := unwrap(cell); ok {
		return part.NormalID(inner), true, nil
	}
	// No station sends 1.2E+11.
	exponent := strings.Contains(cell, "+") && reformatted().MatchString(cell)
	if spelling == exactIDs && !exponent {
		return part.NormalID(cell), true, nil
	}
	if inner, ok := strings.CutPrefix(cell, "'"); ok && (allDigits(inner) || reformatted().MatchString(inner)) {
		return inner, true, nil
	}
	if reformatted().MatchString(cell) {
		answers := []Answer{exactAnswer}
		if exponent {
			answers = nil
		}
		return "", false, ask(answers, "a spreadsheet seems to have turned the part id into the number %.40s: %s", cell, keepAsText)
	}
	id = part.CellID(cell)
	if spelling != tracedIDs && id != spreadsheet.Restore(cell) {
		answers := []Answer{exactAnswer, answer(FlagIDs, tracedIDs, "the ids were copied from a trace or a queue")}
		return "", false, ask(answers, "the backslash in the part id %.80s may be its own, or spell out another character", printable(cell))
	}
	return part.NormalID(id), false, nil
}

var exactAnswer = answer(FlagIDs, exactIDs, "every id is just as the station sent it")

func unwrap(cell string) (string, bool) {
	if inner, ok := strings.CutPrefix(cell, `="`); ok && strings.HasSuffix(inner, `"`) {
		return strings.TrimSuffix(inner, `"`), true
	}
	return cell, false
}

func allDigits(s string) bool { return s != "" && strings.Trim(s, "0123456789") == "" }

// keptDigits is how many digits of a number a spreadsheet keeps. It writes zeros for the rest.
const keptDigits = 15

// maxEndings bounds the memory for counting the digits after those. A common ending comes early.
const maxEndings = 10_000

// rounding finds out whether a spreadsheet has rounded a file's long ids, each of which would then name a neighbour.
// A true id may end in zeros too, but rounding makes far more of them do so than end in any other way, or makes several
// of them the same. The last digits need not be random: they may be a cavity's number, or a coarse clock's.
type rounding struct {
	long, zeros int
	// expected is how many would end in zeros by chance. endings counts the others, and commonest is its highest count.
	expected  float64
	endings   map[string]int
	commonest int
	repeats   bool
	first     Row
}

func (r *rounding) add(row Row, repeated bool) {
	// A spreadsheet drops leading zeros, so an id that still has one was never a number.
	if len(row.Part) <= keptDigits || !allDigits(row.Part) || row.Part[0] == '0' {
		return
	}
	r.long++
	r.expected += math.Pow10(keptDigits - len(row.Part))
	if ending := row.Part[keptDigits:]; strings.Trim(ending, "0") != "" {
		if len(r.endings) < maxEndings || r.endings[ending] > 0 {
			r.endings[ending]++
			r.commonest = max(r.commonest, r.endings[ending])
		}
		return
	}
	if r.zeros == 0 {
		r.first = row
	}
	r.zeros++
	r.repeats = r.repeats || repeated
}

func (r *rounding) err() error {
	// Chance exceeds this in under one file in 10,000.
	usual := max(r.expected, float64(r.commonest))
	likely := float64(r.zeros) <= usual+5*math.Sqrt(usual)+2
	if r.zeros == 0 || likely && 2*r.zeros < r.long && !r.repeats {
		return nil
	}
	return ask([]Answer{exactAnswer}, "a spreadsheet seems to have rounded the part id %s to %d digits: %s", r.first.Part, keptDigits, keepAsText)
}
