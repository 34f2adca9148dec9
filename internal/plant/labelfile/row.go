package labelfile

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"kestrel/internal/plant/part"
)

func (f *File) cell(cells []string, field Field) string {
	if i, ok := f.columns[field]; ok {
		return cellAt(cells, i)
	}
	return ""
}

func cellAt(cells []string, column int) string {
	if column < len(cells) {
		return part.NormalID(cells[column]) // padding is no part of any cell
	}
	return ""
}

func (f *File) plain(cells []string, field Field) string {
	text, _ := unwrap(f.cell(cells, field))
	return text
}

// mayBeShifted reports whether a separator within a cell may have moved the others. Empty surplus cells are harmless if no
// free text comes before the part or result, or nothing after them, or if every row has them and a shift gives no other result.
func (f *File) mayBeShifted(cells []string) bool {
	if len(cells) <= len(f.header) {
		return false
	}
	last := max(f.columns[Part], f.columns[Result])
	inspector, named := f.columns[Inspector]
	doubtful := len(cells) > f.narrowest || f.shiftReversesResult(cells)
	return !blank(cells[len(f.header):]) || doubtful && !blank(cells[last+1:]) &&
		(named && inspector < last || len(f.unused(func(i int) bool { return i < last })) > 0)
}

// shiftReversesResult reports whether a cell to which the row's surplus could have moved the result has the opposite one.
func (f *File) shiftReversesResult(cells []string) bool {
	defective, _ := f.result(f.plain(cells, Result))
	for by := 1; by <= len(cells)-len(f.header); by++ {
		moved := f.plain(cells[by:], Result)
		if shifted, isResult := f.listedResult(moved); moved != "" && isResult && shifted != defective {
			return true
		}
	}
	return false
}

func (f *File) readRow(cells []string) (row Row, _ error) {
	if f.mayBeShifted(cells) {
		const advice = "put quotes round text that holds the separator; if none does, end the header with as many separators as the rows"
		return row, fmt.Errorf("the row has %d cells and the header %d: %s", len(cells), len(f.header), advice)
	}
	if err := cmp.Or(f.checkHash(cells), f.checkHeader(cells), f.checkPlant(cells)); err != nil {
		return row, err
	}
	plain := func(field Field) string { return f.plain(cells, field) }
	spelling := f.mapping.IDs
	if f.traced {
		spelling = cmp.Or(spelling, tracedIDs)
	}
	row.Inspector = printable(plain(Inspector))
	var faults [7]error
	row.Part, row.asText, faults[0] = readID(f.cell(cells, Part), spelling)
	if row.Judged, faults[1] = readJudged(plain(Judged)); faults[1] != nil && f.timesViews() {
		faults[1] = ask([]Answer{answer(Judged.Flag(), "", "none of the ids has been used for another part")}, "%v", faults[1])
	}
	row.Defective, row.Class, faults[2] = f.readResult(plain(Result), plain(Class))
	row.Correction, faults[3] = f.readMark(Correction, plain(Correction), f.options.Correction)
	row.SecondLook, faults[4] = f.readMark(SecondLook, plain(SecondLook), f.options.SecondLook)
	row.Model, faults[6] = f.readModel(plain(Model))
	if row.Line = cmp.Or(plain(Line), f.options.Line); row.Line == "" {
		faults[5] = f.askLine("")
	}
	return row, cmp.Or(cmp.Or(faults[:]...), readable("part id", row.Part), readable("line", row.Line), readable("class", row.Class), row.Check())
}

// readResult drops a good part's class, which may be what the camera suspected, unless the result could be the camera's too.
// That it is not if it has been named, is called "defective" as in the API, or is in a file that kestrel gave the inspector.
func (f *File) readResult(value, class string) (defective bool, _ string, _ error) {
	defective, ok := f.result(value)
	_, named := f.mapping.Columns[Result]
	switch bad, isResult := finding(class); {
	case !ok:
		return false, "", f.askWords(value)
	case isEmpty(class):
		return defective, "", nil
	case defective && (bad || !isResult):
		return true, class, nil
	case named || f.traced || squash(f.header[f.columns[Result]]) == "defective" || !defective && isResult && !bad:
		return defective, "", nil
	}
	result := f.columns[Result]
	return false, "", f.askColumn(Result, []int{result}, "the columns %s disagree, with %.40q and %.40q", f.quote(result, f.columns[Class]), value, class)
}

// readModel returns the plant's spelling. A column of that name may well have the product's model.
func (f *File) readModel(cell string) (string, error) {
	if isEmpty(cell) {
		cell = ""
	}
	name := cmp.Or(cell, f.options.Model)
	if listed := f.options.Known.model(name); listed != "" || name == "" {
		return listed, nil
	}
	const unknown = "no line of the plant lists a model %.40q"
	if cell == "" {
		return "", fmt.Errorf(unknown, name)
	}
	if _, named := f.mapping.Columns[Model]; named || f.traced { // the agent knows whether such a model judged the part
		return name, nil
	}
	column := f.columns[Model]
	return "", ask([]Answer{
		answer(Model.Flag(), "", "the column %s names no inspection models", f.quote(column)),
		answer(Model.Flag(), f.name(column), "%.40q has left the fleet file since", name),
	}, unknown, name)
}

// model returns the plant's spelling of a name that one of its lines lists, or "".
func (k Known) model(name string) string {
	if slices.Contains(k.Models, name) {
		return name
	}
	if i := slices.IndexFunc(k.Models, func(model string) bool { return strings.EqualFold(model, name) }); i >= 0 {
		return k.Models[i]
	}
	return ""
}

func (f *File) isThisPlant(name string) bool {
	return name != "" && (sameWord(name, f.options.Known.Plant) || sameWord(name, f.mapping.Plant))
}

// isOtherPlants is true only once the sender has said what the file calls this plant, or a second name for it would lose rows.
func (f *File) isOtherPlants(cells []string) bool {
	name := f.plain(cells, Plant)
	return f.mapping.Plant != "" && name != "" && !f.isThisPlant(name)
}

func (f *File) checkPlant(cells []string) error {
	column, ok := f.columns[Plant]
	name := f.plain(cells, Plant)
	switch {
	case !ok || f.isThisPlant(name):
		return nil
	case name != "":
		return f.askPlant(name)
	}
	for other := range f.contents[column].counts {
		if other, _ = unwrap(other); !f.isThisPlant(other) {
			return fmt.Errorf("the column %s is empty, and other rows are of %.40q: fill it in", f.quote(column), other)
		}
	}
	return nil
}

// askPlant asks which of the file's plants this is. other is one that it does not seem to be, or empty if no row is left.
func (f *File) askPlant(other string) error {
	column, own := f.columns[Plant], f.options.Known.Plant
	var answers []Answer
	names := f.contents[column].commonest()
	if i := slices.IndexFunc(names, func(name string) bool { return sameWord(name, own) }); i >= 0 {
		names = names[i : i+1]
	} else {
		answers = append(answers, answer(Plant.Flag(), "", "the column %s names no plants", f.quote(column)))
	}
	for _, name := range names[:min(len(names), maxAnswers-1)] {
		name, _ = unwrap(name)
		answers = append(answers, answer(FlagPlant, printable(name), "%.40q is this plant, and any other rows are to be left out", name))
	}
	if other == "" {
		return ask(answers, "no row has %.40q under %s", f.mapping.Plant, f.quote(column))
	}
	if own != "" {
		own = ", and this is " + own
	}
	return ask(answers, "the row is of the plant %.40q%s", other, own)
}

func readable(what, text string) error {
	if !strings.ContainsRune(text, utf8.RuneError) { // which an invalid byte reads as
		return nil
	}
	return fmt.Errorf("the %s %.40q is not UTF-8 text: %s", what, text, saveAsUTF8)
}

func (f *File) readMark(field Field, value string, all bool) (bool, error) {
	yes, ok := yesOrNo(value)
	if !ok && value != "" {
		other := answer(field.Flag(), "", "the column %s means something else", f.quote(f.columns[field]))
		return false, ask([]Answer{other}, "write yes or no for a %s, not %.40q", field, value)
	}
	return yes || all, nil
}

func readJudged(text string) (time.Time, error) {
	// A German spreadsheet writes the day first. With slashes there is no telling, so those are refused.
	date, clock, _ := strings.Cut(text, " ")
	iso := text
	if strings.Count(date, ".") == 2 {
		if day, err := time.Parse("2.1.2006", date); err == nil {
			iso = day.Format(time.DateOnly) + " " + clock
		}
	}
	first, last, err := part.ParseRange("judged", iso, "judged", iso)
	if errors.Is(err, part.ErrUnknownZone) {
		return first, part.ErrUnknownZone
	}
	if err != nil || last.Sub(first) > time.Minute {
		return first, fmt.Errorf("%.60q is not the time of a verdict, or is one that came twice: write 2026-03-02 06:00:30, or with its zone 2026-03-02T06:00:30+01:00", text)
	}
	return first.UTC(), nil
}
