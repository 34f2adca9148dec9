package labelfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Field is something that a column can say of a part.
type Field string

// The fields.
const (
	Part       Field = "part"
	Line       Field = "line"
	Plant      Field = "plant"
	Model      Field = "model"
	Result     Field = "result"
	Class      Field = "class"
	Judged     Field = "judged"
	Inspector  Field = "inspector"
	Correction Field = "correction"
	SecondLook Field = "second-look"
)

// Fields lists them in the order in which people are told of them.
var Fields = []Field{Part, Line, Plant, Model, Result, Class, Judged, Inspector, Correction, SecondLook}

// Flag is the name of the flag that chooses the field's column.
func (f Field) Flag() string { return string(f) + "-column" }

const saveAsUTF8 = `save the file as "CSV UTF-8"`

// headerRows is how far down the header may be, below titles and notes.
const headerRows = 20

// findHeader finds the header, and the table below it. The separator is the one that yields a header. Failing one with both a
// part and a result, it takes the likeliest row, about whose columns the sender is then asked.
func (f *File) findHeader(text string) error {
	has := func(row []string, field Field, usual func(string) bool) bool {
		if name := f.options.Columns[field]; name != "" {
			return len(called(row, name)) > 0
		}
		return slices.ContainsFunc(row, usual)
	}
	hasPart := func(row []string) bool { return has(row, Part, namesPart) }
	hasResult := func(row []string) bool { return has(row, Result, namesResult) }
	onlyNames := func(row []string) bool {
		return !slices.ContainsFunc(row, func(cell string) bool { return isEmpty(cell) || isMark(cell) || opensWithResult(cell) })
	}
	for _, isHeader := range []func(row []string) bool{
		func(row []string) bool { return hasPart(row) && hasResult(row) || len(f.options.Known.For(row)) > 0 },
		func(row []string) bool { return hasPart(row) || hasResult(row) && !slices.ContainsFunc(row, hasDigit) },
		func(row []string) bool { return onlyNames(row) && !slices.ContainsFunc(row, hasDigit) },
	} {
		for _, separator := range ",;\t|" {
			t := newTable(text, separator)
			for seen := 0; seen < headerRows && t.more(); {
				row, err := t.next()
				if errors.Is(err, errLongRow) {
					f.body = t
					return err
				}
				if err == nil && len(row) > 1 && isHeader(row) {
					t.width = len(row)
					f.header, f.body = row, t
					return nil
				}
				if len(row) > 1 || !blank(row) {
					seen++
				}
			}
		}
	}
	return errors.New("found no header: save the file as CSV, with a first row such as part,line,result")
}

func hasDigit(text string) bool { return strings.ContainsFunc(text, unicode.IsDigit) }

// applySaved puts the options over the plant's mapping for the header.
func (f *File) applySaved() (err error) {
	f.mapping = f.options.Mapping
	switch saved := f.options.Known.For(f.header); {
	case len(saved) == 1:
		f.saved = &saved[0]
		f.mapping, err = f.mapping.over(f.saved.Mapping, f.header)
	case len(saved) > 1 && len(f.mapping.Flags()) == 0:
		var answers []Answer
		for _, s := range saved {
			answers = append(answers, Answer{fmt.Sprintf("the one that %s saved is right", s.By), s.Mapping.Flags()})
		}
		return ask(answers, "the site agents saved different mappings for this header while they were apart")
	}
	return err
}

// called returns the columns with the name.
func called(header []string, name string) []int {
	return where(header, func(i int) bool { return sameColumn(header[i], name) })
}

func where(header []string, test func(column int) bool) (columns []int) {
	for i := range header {
		if test(i) {
			columns = append(columns, i)
		}
	}
	return columns
}

var usualNames = map[Field][]string{
	Line: lineNames, Plant: plantNames, Model: modelNames, Class: classNames,
	Judged: judgedNames, Correction: correctionNames, SecondLook: secondLookNames,
}

// chooseColumns takes a column only if the mapping names it, or no other could be meant.
func (f *File) chooseColumns() error {
	if name, ok := f.mapping.Columns[Part]; ok && name == "" {
		return errors.New("a label needs a part")
	}
	if name, ok := f.mapping.Columns[Result]; ok && name == "" {
		return errors.New("a label needs a result")
	}
	var open []Field
	for _, field := range Fields {
		name, named := f.mapping.Columns[field]
		switch found := called(f.header, name); {
		case !named && field == Model && len(f.options.Known.Models) == 0 && !f.traced: // such a column is about something else
		case !named:
			open = append(open, field)
		case name == "":
		case len(found) == 0:
			return fmt.Errorf("the header has no column %.40q, which was named for the %s", name, field)
		case len(found) > 1:
			return fmt.Errorf("the header has %d columns %.40q: rename one", len(found), name)
		default:
			f.columns[field] = found[0]
		}
	}
	for _, field := range open {
		found := f.unused(func(i int) bool { return slices.Contains(usualNames[field], squash(f.header[i])) })
		if len(found) > 1 {
			return f.askColumn(field, found, "the columns %s could each be the %s", f.quote(found...), field)
		}
		if len(found) == 1 {
			f.columns[field] = found[0]
		}
	}
	if _, ok := f.columns[Judged]; !ok && f.traced && slices.Contains(open, Judged) && len(called(f.header, tracedTime)) == 1 {
		f.columns[Judged] = called(f.header, tracedTime)[0]
	}
	if _, ok := f.columns[Line]; !ok && f.options.Line == "" {
		return f.askLine()
	}
	if slices.Contains(open, Part) {
		if err := f.choosePart(); err != nil {
			return err
		}
	}
	if slices.Contains(open, Result) {
		if err := f.chooseResult(); err != nil {
			return err
		}
	}
	return f.checkLeftOut(open)
}

// checkLeftOut asks about the other columns, if one may be for a field that the mapping leaves open.
func (f *File) checkLeftOut(open []Field) error {
	missing := func(field Field) bool { _, has := f.columns[field]; return !has && slices.Contains(open, field) }
	doubts := [4]error{2: f.checkNoTrace()}
	if missing(Line) {
		doubts[3] = f.checkNoLines()
	}
	if missing(Plant) {
		doubts[0] = f.checkNoPlants()
	}
	if err := f.checkModelOfResult(); err != nil {
		return err
	}
	f.options.Model = cmp.Or(f.options.Model, f.mapping.ResultModel)
	if missing(Model) {
		// A file may have a column of results for each model.
		f.options.Model = cmp.Or(f.options.Model, f.options.Known.model(f.name(f.columns[Result])))
		doubts[1] = cmp.Or(f.checkNoModels(), f.checkResultIsOfParts())
	}
	// Under such a name stands either who looked, or what they found. No label needs it, so it is never asked for.
	names := f.unused(func(i int) bool { return slices.Contains(inspectorNames, squash(f.header[i])) && !f.mayHoldResults(i) })
	if slices.Contains(open, Inspector) && len(names) == 1 {
		f.columns[Inspector] = names[0]
	}
	return cmp.Or(doubts[:]...)
}

// unused returns the columns that pass the test, and that no field has.
func (f *File) unused(test func(column int) bool) []int {
	used := slices.Collect(maps.Values(f.columns))
	return where(f.header, func(i int) bool { return !slices.Contains(used, i) && test(i) })
}

// checkNoTrace asks about a header with a trace's very names. A lab may delete the verdicts, so that they do not sway it.
func (f *File) checkNoTrace() error {
	_, found := f.columns[Judged]
	_, named := f.mapping.Columns[Judged]
	has := func(name string) bool { return slices.Contains(f.header, name) }
	if found || named || !has("part") || !has(tracedTime) || !slices.ContainsFunc([]string{"node", "second_opinion", "score"}, has) {
		return nil
	}
	return ask([]Answer{
		answer(Judged.Flag(), tracedTime, "it is the time of the verdict"),
		answer(Judged.Flag(), "", "it is another, such as the inspection's"),
	}, "the file may be a trace, whose column %q says which part had the id", tracedTime)
}

// checkNoPlants asks about a column of any name that has this plant's id in only some rows.
func (f *File) checkNoPlants() error {
	own := f.options.Known.Plant
	found := f.unused(func(i int) bool { rows := f.contents[i].naming(Plant); return rows > 0 && rows < f.contents[i].filled })
	if len(found) == 0 {
		return nil
	}
	return ask([]Answer{
		answer(Plant.Flag(), f.name(found[0]), "%s has the plant", f.quote(found[0])),
		answer(Plant.Flag(), "", "all rows are this plant's"),
	}, "the column %s has %s in only some rows, so the others may be of other plants", f.quote(found[0]), own)
}

// checkNoLines asks about a column of any name that has another line than the one given. A line may be called 2, so a
// number counts only in a column that has nothing but lines.
func (f *File) checkNoLines() error {
	found := f.unused(func(i int) bool {
		c := f.contents[i]
		return slices.ContainsFunc(f.options.Known.Lines, func(line string) bool {
			return c.names[knownName{Line, line}] > 0 && !sameWord(line, path.Base(f.options.Line)) && (!allDigits(line) || c.naming(Line) == c.filled)
		})
	})
	if len(found) == 0 {
		return nil
	}
	return ask([]Answer{
		answer(Line.Flag(), f.name(found[0]), "%s has the line that made the part", f.quote(found[0])),
		answer(Line.Flag(), "", "it is about something else"),
	}, "the column %s names other lines than %.40s", f.quote(found[0]), f.options.Line)
}

// checkNoModels asks about a column of any name that holds a model's. One model's good view must not count for the others.
func (f *File) checkNoModels() error {
	found := f.unused(func(i int) bool { return f.contents[i].naming(Model) > 0 })
	if len(found) == 0 {
		return nil
	}
	return ask([]Answer{
		answer(Model.Flag(), f.name(found[0]), "%s has the model whose view was inspected", f.quote(found[0])),
		answer(Model.Flag(), "", "it is about something else"),
	}, "the column %s names a model, so its rows may not be about whole parts", f.quote(found[0]))
}

// checkModelOfResult refuses to save one model's column of results for another.
func (f *File) checkModelOfResult() error {
	column, meant := f.columns[Result], []string{f.mapping.ResultModel}
	if f.mapping.ResultModel == "" {
		meant = slices.DeleteFunc(slices.Clone(f.options.Known.Models), func(model string) bool { return !namedAfter(f.header[column], model) })
	}
	if len(meant) == 0 {
		meant = slices.DeleteFunc(slices.Clone(f.options.Known.Models), func(model string) bool { return !mentions(f.header[column], model) })
	}
	if f.options.Model == "" || len(meant) == 0 || slices.ContainsFunc(meant, func(model string) bool { return sameWord(model, f.options.Model) }) {
		return nil
	}
	return fmt.Errorf("the column %s is about the model %.40s, not %.40s: give --%s and --%s", f.quote(column), meant[0], f.options.Model, Result.Flag(), FlagResultModel)
}

// checkResultIsOfParts asks about a column of results whose name has a model's in it, or else one word of a model's.
func (f *File) checkResultIsOfParts() error {
	column := f.columns[Result]
	words := qualifiers(f.header[column])
	var whole, partly []Answer
	for _, model := range f.options.Known.Models {
		a := answer(FlagResultModel, model, "it is about the view of %s", model)
		if namedAfter(f.header[column], model) {
			whole = append(whole, a)
		} else if slices.ContainsFunc(qualifiers(model), func(word string) bool { return slices.Contains(words, word) }) {
			partly = append(partly, a)
		}
	}
	answers := whole
	if answers == nil {
		answers = partly
	}
	if answers == nil || f.options.Model != "" {
		return nil
	}
	answers = append(answers[:min(len(answers), maxAnswers-1)], answer(Model.Flag(), "", "it is about whole parts"))
	return ask(answers, "the column %s is named like a model, so it may not be about whole parts", f.quote(column))
}

func (f *File) choosePart() error {
	found := f.unused(func(i int) bool { return namesPart(f.header[i]) })
	isID := func(i int) bool { return squash(f.header[i]) == "id" }
	numbersRows := func(i int) bool { return f.rows > 1 && f.contents[i].numbered == f.rows }
	if others := slices.DeleteFunc(slices.Clone(found), func(i int) bool { return isID(i) && numbersRows(i) }); len(others) > 0 {
		found = others
	}
	// A database exports its own numbers under that name, and a sheet may number its rows under any, such as S/N.
	if len(found) == 1 && (isID(found[0]) && f.contents[found[0]].all(allDigits) || numbersRows(found[0]) && !f.traced) {
		found = f.unused(func(i int) bool { return i == found[0] || f.looksLikeIDs(i) })
	}
	if len(found) == 1 && slices.Contains(typeNames, squash(f.header[found[0]])) {
		ids := len(f.contents[found[0]].counts)
		found = f.unused(func(i int) bool { return i == found[0] || f.looksLikeIDs(i) && len(f.contents[i].counts) > ids })
	}
	switch len(found) {
	case 0:
		return f.askColumn(Part, f.unused(f.mayHoldIDs), "no column has a usual name for the part, such as \"part\" or \"serial\"")
	case 1:
		f.columns[Part] = found[0]
		return nil
	}
	return f.askColumn(Part, found, "the columns %s could each be the part", f.quote(found...))
}

func (f *File) mayHoldIDs(column int) bool {
	c := f.contents[column]
	return c.filled == f.rows && 2*len(c.counts) > min(f.rows, maxValues) && !f.mayHoldResults(column)
}

// looksLikeIDs is false for times, measurements, shifts and prose. It allows for a few rows to a part, and for no-reads.
func (f *File) looksLikeIDs(column int) bool {
	const rowsToAPart = 4
	name, c := squash(f.header[column]), f.contents[column]
	if endsWith(name, whenEndings) || slices.Contains(inspectorNames, name) || f.mayHoldResults(column) {
		return false
	}
	ids := len(slices.DeleteFunc(c.commonest(), func(value string) bool {
		_, err := strconv.ParseFloat(strings.Replace(value, ",", ".", 1), 64)
		return !allDigits(value) && (!hasDigit(value) || err == nil || strings.Contains(value, ":") || strings.Count(value, " ") > 1)
	}))
	return c.holdsCodes() || ids >= min(f.rows, 2) && 2*ids > len(c.counts) && rowsToAPart*ids >= min(c.filled, maxValues)
}

// mayHoldResults goes by the name and by whole words, and reads no sentence: a note may overrule the camera in any words.
func (f *File) mayHoldResults(column int) bool {
	name, c := f.header[column], f.contents[column]
	switch {
	case squash(name) == tracedOpinion:
		return false
	case c.filled == 0:
		return endsWith(squash(name), resultEndings) // a review that nobody has made yet
	}
	isClass := func(text string) bool {
		return slices.ContainsFunc(f.options.Known.Classes, func(class string) bool { return sameColumn(class, text) })
	}
	// A column "defective" is the inspector's own finding, as in the API, so a note beside it only describes that.
	mayOverrule := namesNote(name) && !slices.ContainsFunc(called(f.header, "defective"), func(i int) bool { return f.contents[i].filled > 0 })
	return namesFinding(name) || mayOverrule || c.holdsResults(f.rows) || isClass(name) || slices.ContainsFunc(c.commonest(), isClass)
}

func (f *File) chooseResult() error {
	usual := func(i int) bool { return namesResult(f.header[i]) }
	found := f.unused(f.mayHoldResults)
	if f.rows == 0 || !slices.ContainsFunc(found, usual) {
		found = f.unused(func(i int) bool { return usual(i) || f.mayHoldResults(i) })
	}
	likely := slices.DeleteFunc(slices.Clone(found), func(i int) bool { return namesNote(f.header[i]) || namesMachine(f.header[i]) })
	if len(likely) == 0 {
		likely = found
	}
	switch {
	case len(found) == 0:
		return f.askColumn(Result, f.unused(func(i int) bool { return f.contents[i].filled > 0 }), `no column has a usual name for the result, such as "result"`)
	case len(found) > 1:
		return f.askColumn(Result, likely, "the columns %s could each be the result, or overrule it%s", f.quote(found...), f.encodingNote(found))
	case namesMachine(f.header[found[0]]):
		return f.askColumn(Result, found, "the column %s seems to hold the camera's verdict, and a label is what an inspector found", f.quote(found...))
	case !usual(found[0]):
		return f.askColumn(Result, found, "the column %s has no usual name for the result", f.quote(found...))
	}
	f.columns[Result] = found[0]
	return nil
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

func (f *File) name(column int) string { return printable(f.header[column]) }

func (f *File) quote(columns ...int) string {
	var names []string
	for _, i := range columns[:min(len(columns), maxAnswers)] {
		names = append(names, fmt.Sprintf("%.40q", f.name(i)))
	}
	return strings.Join(names, " and ")
}

// Columns returns the name of the column that gives each field.
func (f *File) Columns() map[Field]string {
	names := map[Field]string{}
	for field, i := range f.columns {
		names[field] = f.name(i)
	}
	return names
}
