package labelfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Question refuses a file that could mean several things. Only a person can say which.
type Question struct {
	cause   string
	Answers []Answer
}

func (q *Question) Error() string { return q.cause }

// Answer is one thing that a file could mean.
type Answer struct {
	// If completes the sentence "Choose this if".
	If string
	// Flags, after those that were given, import the file in that case.
	Flags []Flag
}

// AnyLine stands in an answer for the name of a production line, where the plant has several.
const AnyLine = "LINE"

func ask(answers []Answer, format string, args ...any) error {
	return &Question{fmt.Sprintf(format, args...), answers}
}

func answer(flag, value, format string, args ...any) Answer {
	return Answer{fmt.Sprintf(format, args...), []Flag{{flag, value}}}
}

const (
	// maxAnswers is as many as a person will read.
	maxAnswers = 8
	// Answers are tried on the first trialSize bytes of the file, and at most maxTrials times.
	trialSize = 1 << 20
	maxTrials = 40
)

// complete tries each answer, and adds to it the answers to the next question, so that one more command imports the file.
func (q *Question) complete(text string, options Options) {
	if len(text) > trialSize {
		text = text[:strings.LastIndexByte(text[:trialSize], '\n')+1]
	}
	for i, trials := 0, 0; i < len(q.Answers) && trials < maxTrials; trials++ {
		first := q.Answers[i]
		_, _, err := read(text, options.with(first.Flags))
		next, asks := errors.AsType[*Question](err)
		if !asks || len(next.Answers) == 0 || len(q.Answers)+len(next.Answers) > maxAnswers+1 {
			i++
			continue
		}
		for j, then := range next.Answers {
			next.Answers[j] = Answer{first.If + ", and " + then.If, slices.Concat(first.Flags, then.Flags)}
		}
		q.Answers = slices.Replace(q.Answers, i, i+1, next.Answers...)
	}
}

func (o Options) with(flags []Flag) Options {
	for _, flag := range flags {
		if flag.Name == FlagLine {
			o.Line = flag.Value
		} else {
			_ = o.Set(flag) // the answers have only flags that are valid
		}
	}
	return o
}

// askColumn offers each of the columns.
func (f *File) askColumn(field Field, columns []int, format string, args ...any) error {
	answers := f.columnAnswers(field, columns)
	if len(answers) == 0 {
		format += ": give the right column a name of its own"
	}
	return ask(answers, format, args...)
}

// columnAnswers has one for each of the columns that has a name of its own.
func (f *File) columnAnswers(field Field, columns []int) (answers []Answer) {
	holds := map[Field]string{
		Part: "the parts' own ids", Result: "the inspector's last word on every part",
		Judged: "the time of the verdict", Model: "the model whose view was inspected",
	}
	for _, i := range columns {
		if name := f.name(i); len(answers) < maxAnswers && len(called(f.header, name)) == 1 {
			answers = append(answers, answer(field.Flag(), name, "%.40q has %s", name, cmp.Or(holds[field], "the "+string(field))))
		}
	}
	return answers
}

// askWords asks what the words in the column of results mean, of which value is the first that is not known.
func (f *File) askWords(value string) error {
	column := f.columns[Result]
	unknown, known := []string{printable(value)}, map[bool]bool{}
	words := f.contents[column].commonest()
	if f.contents[column].filled < f.rows && !isEmpty(value) {
		words = append(words, "")
	}
	for _, word := range words {
		if defective, ok := f.result(word); ok {
			known[defective] = true
		} else if !slices.ContainsFunc(unknown, func(w string) bool { return sameWord(w, word) }) {
			unknown = append(unknown, printable(word))
		}
	}
	answers := wordAnswers(unknown, known[false])
	if value != "" {
		return ask(answers, "cannot tell whether %.40q in the column %s means good or defective", value, f.quote(column))
	}
	if known[false] && known[true] || f.contents[column].filled == 0 {
		answers = nil // the row has not been inspected
	}
	return ask(answers, "the column %s is empty: fill it in, or remove the row", f.quote(column))
}

// wordAnswers lists the likely meanings of unknown words: a column has one word for a good part, and may have many for defects.
func wordAnswers(unknown []string, hasGood bool) (answers []Answer) {
	means := func(word, flag string) Answer {
		switch word {
		case "":
			return answer(flag, word, "an empty cell means %s", flag)
		case anyOtherWord:
			return answer(flag, word, "any other word means %s", flag)
		}
		return answer(flag, word, "%.40q means %s", word, flag)
	}
	if len(unknown) == 1 || hasGood && !coveredByAnyOther(unknown[0]) {
		return []Answer{means(unknown[0], FlagGood), means(unknown[0], FlagDefective)}
	}
	if hasGood {
		return []Answer{means(unknown[0], FlagGood), means(anyOtherWord, FlagDefective)}
	}
	const offered = 3
	likely := slices.DeleteFunc(slices.Clone(unknown), coveredByAnyOther)
	if len(likely) == 0 || len(unknown) == 2 {
		likely = unknown[:min(len(unknown), offered)]
	}
	for _, good := range likely {
		first, rest := means(good, FlagGood), means(anyOtherWord, FlagDefective)
		if others := without(unknown, good); len(others) == 1 {
			rest = means(others[0], FlagDefective)
		}
		answers = append(answers, Answer{first.If + ", and " + rest.If, append(first.Flags, rest.Flags...)})
	}
	return answers
}

// askLine takes what else is to be said of the header.
func (f *File) askLine(more string) error {
	const cause = `the file does not say under "line" which production line made the part%s`
	line, lines := AnyLine, f.options.Known.Lines
	if found := f.unused(func(i int) bool { return f.holdsAny(i, lines...) }); len(found) > 0 {
		return f.askColumn(Line, found, cause, more)
	}
	if len(lines) == 1 {
		line = lines[0]
	}
	return ask([]Answer{answer(FlagLine, line, "the rows that name no line are all of %s", line)}, cause, more)
}
