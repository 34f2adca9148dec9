package labelfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"
)

// A column that is not read may overrule the result, or say that a row is about another part, in any language. Neither its
// name nor its values can rule that out. So none is left out until a person has said so.

// maxColumns keeps the command that names them all within what a shell takes.
const maxColumns = 1000

// traceColumns are those of kestrel's own trace, beside which labs fill in their results.
var traceColumns = []string{tracedTime, "node", tracedOpinion, "score"}

func (f *File) isIgnored(column int) bool {
	return slices.ContainsFunc(f.mapping.Ignored, func(name string) bool { return sameColumn(name, f.name(column)) })
}

// leftOut returns the columns that are not read, but for those with neither a name nor a value.
func (f *File) leftOut() []int {
	return f.unused(func(i int) bool { return !isNameless(f.header[i]) || f.contents[i].filled > 0 })
}

// isSettled reports whether it is known what a column is that no field has. One with a name from the manual is left over
// only if the mapping says that its field is elsewhere, or if it names models in a plant that lists none.
func (f *File) isSettled(column int) bool {
	name := f.header[column]
	return f.isIgnored(column) || f.isTrace() && slices.Contains(traceColumns, squash(name)) ||
		slices.ContainsFunc(Fields, func(field Field) bool { return field.isCalled(name) })
}

func (f *File) unknownColumns() []int { return slices.DeleteFunc(f.leftOut(), f.isSettled) }

// checkUnknown asks about all unknown columns at once.
func (f *File) checkUnknown() error {
	unknown := f.unknownColumns()
	if len(unknown) == 0 {
		return nil
	}
	harmless := Answer{If: "no column that is left out says what the inspector found, or which part, line, plant or model a row is about"}
	subject := "the columns"
	if len(unknown) == 1 {
		subject, harmless.If = "the column", f.quote(unknown...)+" says neither what the inspector found, nor which part, line, plant or model a row is about"
	}
	var names []string
	for _, i := range unknown {
		names = append(names, f.describe(i))
		if flag := (Flag{FlagIgnore, f.name(i)}); !slices.Contains(harmless.Flags, flag) {
			harmless.Flags = append(harmless.Flags, flag)
		}
	}
	answers := append([]Answer{harmless}, f.likelyFields(unknown)...)
	return ask(answers[:min(len(answers), maxOffers)], "kestrel does not know %s %s%s, which could change what a row means. It would read %s%s",
		subject, strings.Join(names, ", "), f.encodingNote(unknown), describeColumns(f.Columns(), Part, Result), f.mappingsNote())
}

// maxOffers leaves each answer room for the answers to the next question.
const maxOffers = 4

// describe returns a column's name, with its commonest value.
func (f *File) describe(column int) string {
	if values := f.contents[column].commonest(); len(values) > 0 {
		return fmt.Sprintf("%s (with %.24q)", f.quote(column), printable(values[0]))
	}
	return f.quote(column)
}

// likelyFields offers the columns for the fields that their values would fit. That saves typing, and decides nothing.
func (f *File) likelyFields(columns []int) (answers []Answer) {
	known := f.options.Known
	for _, field := range []Field{Judged, Plant, Line, Model, Part, Result} {
		_, named := f.mapping.Columns[field]
		_, found := f.columns[field]
		if named || found && field != Result && field != Part {
			continue
		}
		fits := map[Field]func(int) bool{
			Judged: func(i int) bool { return sameColumn(f.header[i], tracedTime) },
			Plant:  func(i int) bool { return f.holdsAny(i, known.Plant) },
			Line:   func(i int) bool { return f.holdsAny(i, known.Lines...) },
			Model:  func(i int) bool { return f.holdsAny(i, known.Models...) },
			Result: f.holdsWords,
			Part: func(i int) bool {
				return f.holdsIDs(i) && (f.isNumbered(f.columns[Part]) || !f.holdsIDs(f.columns[Part]))
			},
		}[field]
		likely := slices.DeleteFunc(slices.Clone(columns), func(i int) bool { return !fits(i) })
		if field != Part { // ids may look like words
			columns = slices.DeleteFunc(slices.Clone(columns), fits)
		}
		answers = append(answers, f.columnAnswers(field, likely)...)
	}
	return answers
}

// holdsAny reports whether the column has one of the names, also in the form p01/l01.
func (f *File) holdsAny(column int, names ...string) bool {
	return slices.ContainsFunc(f.contents[column].commonest(), func(value string) bool {
		value, _ = unwrap(value)
		return slices.ContainsFunc(names, func(name string) bool {
			return sameWord(value, name) || sameWord(value, f.options.Known.Plant+"/"+name)
		})
	})
}

// holdsWords is false for a column of dates, measurements or ids.
func (f *File) holdsWords(column int) bool {
	values := f.contents[column].commonest()
	words := where(values, func(i int) bool { return !hasDigit(values[i]) || len(values[i]) == 1 })
	return 2*len(words) > len(values)
}

// holdsIDs is false for a column of times or measurements, and for one whose values mostly repeat.
func (f *File) holdsIDs(column int) bool {
	c := f.contents[column]
	return 2*c.filled > f.rows && 2*len(c.counts) >= min(f.rows, maxValues) && !c.results && !slices.ContainsFunc(c.commonest(), timeOrMeasure().MatchString)
}

var timeOrMeasure = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`^(-?\d+[.,]\d+$|\d{4}-\d\d-\d\d|\d\d?[./]\d\d?[./]\d{4}|\d\d?:\d\d)`)
})

func (f *File) isNumbered(column int) bool {
	return !slices.ContainsFunc(f.contents[column].commonest(), func(value string) bool { return !allDigits(value) })
}

// encodingNote explains the marks that stand for letters in a question about these columns.
func (f *File) encodingNote(columns []int) string {
	for _, i := range columns {
		if !utf8.ValidString(f.header[i] + strings.Join(f.contents[i].commonest(), " ")) {
			return ` (some of their letters cannot be read, unless you ` + saveAsUTF8 + ")"
		}
	}
	return ""
}

// mappingsNote explains why a plant that has saved a mapping may be asked again.
func (f *File) mappingsNote() string {
	if err := f.options.Known.Err(); err != nil {
		return ". Note that " + err.Error()
	}
	return ""
}
