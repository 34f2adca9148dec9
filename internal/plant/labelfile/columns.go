package labelfile

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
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

// chooseColumns takes a column only if the mapping or the manual names it, and leaves none out unasked.
func (f *File) chooseColumns() error {
	var open []Field
	for _, field := range Fields {
		name, named := f.mapping.Columns[field]
		switch found := called(f.header, name); {
		case !named && field == Model && len(f.options.Known.Models) == 0 && !f.traced: // such a column is about something else
		case !named:
			open = append(open, field)
		case name == "" && (field == Part || field == Result):
			return errors.New("a label needs a " + string(field))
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
		if err := f.chooseByName(field); err != nil {
			return err
		}
	}
	if err := f.checkNeeded(); err != nil {
		return err
	}
	if err := f.checkUnknown(); err != nil {
		return err
	}
	if err := f.checkInspector(); err != nil {
		return err
	}
	return f.chooseModel()
}

// chooseByName gives a field the column that has one of the manual's names for it.
func (f *File) chooseByName(field Field) error {
	found := f.unused(func(i int) bool { return field.isCalled(f.header[i]) && !f.isIgnored(i) })
	if len(found) == 0 && field == Judged && f.isTrace() {
		found = f.unused(func(i int) bool { return sameColumn(f.header[i], tracedTime) && !f.isIgnored(i) })
	}
	if len(found) > 1 {
		return f.askColumn(field, found, "the columns %s could each be the %s", f.quote(found...), field)
	}
	if len(found) == 1 {
		f.columns[field] = found[0]
	}
	return nil
}

// checkNeeded asks for the columns that no label can do without.
func (f *File) checkNeeded() error {
	unknown := f.unknownColumns()
	among := func(fits func(int) bool) []int {
		if likely := slices.DeleteFunc(slices.Clone(unknown), func(i int) bool { return !fits(i) }); len(likely) > 0 {
			return likely
		}
		return unknown
	}
	lacks := func(field Field) bool { _, ok := f.columns[field]; return !ok }
	var others string
	if len(unknown) > 0 {
		others = fmt.Sprintf(", and kestrel does not know %s%s%s", f.quote(unknown...), f.encodingNote(unknown), f.mappingsNote())
	}
	_, plantNamed := f.mapping.Columns[Plant]
	switch {
	case lacks(Line) && f.options.Line == "":
		return f.askLine(others)
	case lacks(Part):
		likely := among(f.holdsIDs)
		slices.SortStableFunc(likely, func(a, b int) int { return len(f.contents[b].counts) - len(f.contents[a].counts) })
		return f.askColumn(Part, likely, `no column is called "part"%s`, others)
	case lacks(Result):
		return f.askColumn(Result, among(f.holdsWords), `no column is called "result"%s`, others)
	case lacks(Plant) && f.mapping.Plant != "" && !plantNamed:
		found := f.unused(func(i int) bool { return f.holdsAny(i, f.mapping.Plant) })
		answers := append(f.columnAnswers(Plant, found), answer(Plant.Flag(), "", "all rows are this plant's"))
		return ask(answers, `only the rows of the plant %.40q are wanted, but no column is called "plant"`, f.mapping.Plant)
	}
	return nil
}

// checkInspector asks about a column "inspector" that seems to say what they found, and not who they are.
func (f *File) checkInspector() error {
	column, found := f.columns[Inspector]
	_, named := f.mapping.Columns[Inspector]
	if !found || named || !f.contents[column].holdsResults(f.rows) && !f.holdsAny(column, f.options.Known.Classes...) {
		return nil
	}
	if _, named := f.mapping.Columns[Result]; named {
		delete(f.columns, Inspector)
		return nil
	}
	both := []int{f.columns[Result], column}
	return f.askColumn(Result, both, "the columns %s could each be the result", f.quote(both...))
}

// unused returns the columns that pass the test, and that no field has.
func (f *File) unused(test func(column int) bool) []int {
	used := slices.Collect(maps.Values(f.columns))
	return where(f.header, func(i int) bool { return !slices.Contains(used, i) && test(i) })
}

// Columns returns the name of the column that gives each field.
func (f *File) Columns() map[Field]string {
	names := map[Field]string{}
	for field, i := range f.columns {
		names[field] = f.name(i)
	}
	return names
}

func describeColumns(columns map[Field]string, fields ...Field) string {
	var described []string
	for _, field := range fields {
		if name, ok := columns[field]; ok {
			described = append(described, fmt.Sprintf("%s from %q", field, name))
		}
	}
	return strings.Join(described, ", ")
}
