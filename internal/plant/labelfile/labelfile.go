// Package labelfile reads a quality lab's table of results. It takes no label on a guess: a file that could mean two
// things is refused whole, with the line and the remedy.
package labelfile

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"path"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
)

// The limits of a file.
const (
	MaxSize = 128 << 20
	MaxRows = 5_000_000
	// maxLines is more production lines than a plant can have.
	maxLines = 5000
	// maxClasses is more classes than a fleet file can list.
	maxClasses = 1000
	// maxRepeats is the most rows that a file has for each part, on average, unless its sender has named the column of the ids.
	maxRepeats = 10
)

// Options say what the file itself does not.
type Options struct {
	// Line is the production line of the rows that state none.
	Line string
	// Columns names the column of a field. An empty name means that the file has none.
	Columns map[Field]string
	// Correction and SecondLook mark every row.
	Correction, SecondLook bool
	// Key names the sending, as in a part.Batch. Without it, each call of Send is a new one.
	Key string
}

// Row is a label, and the line of its file.
type Row struct {
	part.Label
	At int
	// asText says that no spreadsheet can have changed the id.
	asText bool
}

// File is a table whose every row has been checked. It keeps the text and not the labels, which take ten times the room.
type File struct {
	options Options
	header  []string
	body    table
	columns map[Field]int
	// alsoResults has the columns that have a result's name, and any values.
	alsoResults []int
	// leading is what the first column holds, and kinds has the kind of each row below the header.
	leading leading
	kinds   map[rowKind]bool
	// first has the row that is sent for each part, and ahead one with each production line and each class.
	first map[key]firstRow
	ahead map[key]Row
}

// key is the hash of what a label is about.
type key [11]byte

type firstRow struct {
	at      int32
	classed bool
}

func keyOf(l part.Label) key {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %s %d %t %t", path.Base(l.Line), l.Part, l.Judged.UnixMilli(), l.Correction, l.SecondLook))
	return key(sum[:])
}

// Read checks a whole file. An error begins with the name.
func Read(name string, r io.Reader, options Options) (*File, error) {
	text, err := readText(r)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	f := &File{options: options, columns: map[Field]int{}, kinds: map[rowKind]bool{}, first: map[key]firstRow{}, ahead: map[key]Row{}}
	f.header, f.body, err = findHeader(text, options.Columns)
	at := f.body.at
	if err == nil {
		err = f.chooseColumns()
	}
	if err == nil {
		at, err = f.check()
	}
	if err == nil {
		at, err = f.checkTitles(newTable(text, f.body.separator))
	}
	switch {
	case err == nil:
		return f, nil
	case at == 0:
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return nil, fmt.Errorf("%s:%d: %w", name, at, err)
}

func readText(r io.Reader) (string, error) {
	limited := &io.LimitedReader{R: r, N: MaxSize + 1}
	raw, err := io.ReadAll(transform.NewReader(limited, unicode.BOMOverride(transform.Nop)))
	if limited.N == 0 {
		return "", fmt.Errorf("the file is larger than %d MiB: split it", MaxSize>>20)
	}
	text := string(raw)
	// The first line shows how lines end. A later CR may be a scanner's, and a later LF a note's.
	if i := strings.IndexAny(text, "\r\n"); i >= 0 && !strings.HasPrefix(strings.TrimLeft(text[i:], "\r"), "\n") {
		text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	}
	text = strings.ReplaceAll(text, "\n\ufeff", "\n") // each of several exports that were joined has a byte-order mark
	if strings.Count(text, "\n") > MaxRows {
		return "", fmt.Errorf("the file has more than %d rows: split it", MaxRows)
	}
	return text, err
}

// check returns the line of the file that an error is about.
func (f *File) check() (at int, _ error) {
	rounded, others := rounding{endings: map[string]int{}}, f.otherColumns()
	var clash error
	var header otherHeader
	clashAt, rows := 0, 0
	lines, classes, seen := map[string]bool{}, map[string]bool{}, results{}
	for row, err := range f.all() {
		if err == nil {
			err = f.checkOverruled(row, others)
		}
		if err != nil {
			return row.At, err
		}
		if err := header.check(row.Row, f.header[f.columns[Result]], f.plain(row.cells, Result)); err != nil {
			return header.at, err
		}
		rows++
		f.kinds[kindOf(row.Part, row.Line)] = true
		k := keyOf(row.Label)
		earlier, repeated := f.first[k]
		if !row.asText {
			rounded.add(row.Row, repeated)
		}
		if opposite := seen.add(row.Row); opposite != 0 && clash == nil {
			clashAt, clash = row.At, fmt.Errorf("part %q has the opposite result on line %d of the file: keep one", row.Part, opposite)
		}
		// As at an agent, a repeat may add the class, and a later correction may change it.
		if repeated && (earlier.classed && !row.Correction || row.Class == "") {
			continue
		}
		f.first[k] = firstRow{int32(row.At), row.Class != ""}
		newClass := row.Class != "" && !classes[row.Class] && len(classes) < maxClasses
		if _, replaces := f.ahead[k]; replaces || newClass || !lines[row.Line] {
			f.ahead[k], lines[row.Line], classes[row.Class] = row.Row, true, true
		}
		if len(lines) > maxLines {
			return row.At, fmt.Errorf("the file names more than %d production lines: name their column with --%s", maxLines, Line.Flag())
		}
	}
	// Rounding makes parts clash, so it is the cause to name.
	if err := rounded.err(); err != nil {
		return rounded.first.At, err
	}
	if _, chosen := f.options.Columns[Part]; !chosen && rows > maxRepeats*len(f.first) {
		return f.body.at, fmt.Errorf("the column %s has %s in %d rows, so it seems to name the type of part: name the column of the ids with --%s",
			f.quote([]int{f.columns[Part]}), prose.Count(len(f.first), "id"), rows, Part.Flag())
	}
	return clashAt, clash
}

// Rows gives each label once. One with each production line and each class comes before all others, so that an agent refuses
// a name that it does not know before it has saved anything.
func (f *File) Rows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for _, row := range slices.SortedFunc(maps.Values(f.ahead), func(a, b Row) int { return a.At - b.At }) {
			if !yield(row) {
				return
			}
		}
		for row, err := range f.all() {
			if err != nil {
				return // Read has refused any such file
			}
			if k := keyOf(row.Label); f.ahead[k].At != row.At && int(f.first[k].at) == row.At && !yield(row.Row) {
				return
			}
		}
	}
}

// cellRow is a label with the cells that it was read from.
type cellRow struct {
	Row
	cells []string
}

func (f *File) all() iter.Seq2[cellRow, error] {
	return func(yield func(cellRow, error) bool) {
		body := f.body
		for cells, err := range f.cells(&body) {
			var row Row
			if err == nil {
				row, err = f.read(cells)
			}
			row.At = body.at
			if !yield(cellRow{row, cells}, err) {
				return
			}
		}
	}
}

// cells leaves out the rows that are empty, comments, or the header again. It ends after an error.
func (f *File) cells(body *table) iter.Seq2[[]string, error] {
	return func(yield func([]string, error) bool) {
		for body.more() {
			cells, err := body.next()
			if err == nil && (blank(cells) || slices.EqualFunc(cells, f.header, sameName) || strings.HasPrefix(cells[0], "#") && blank(cells[1:])) {
				continue
			}
			if !yield(cells, err) || err != nil {
				return
			}
		}
	}
}

func sameName(a, b string) bool { return strings.EqualFold(strings.TrimSpace(a), strings.TrimSpace(b)) }

func blank(cells []string) bool {
	return !slices.ContainsFunc(cells, func(cell string) bool { return strings.TrimSpace(cell) != "" })
}

func (f *File) cell(cells []string, field Field) string {
	if i, ok := f.columns[field]; ok {
		return cellAt(cells, i)
	}
	return ""
}

func cellAt(cells []string, column int) string {
	if column < len(cells) {
		return strings.TrimSpace(cells[column])
	}
	return ""
}

func (f *File) plain(cells []string, field Field) string {
	text, _ := unwrap(f.cell(cells, field))
	return text
}

func (f *File) read(cells []string) (row Row, err error) {
	if err := f.checkShape(cells); err != nil {
		return row, err
	}
	plain := func(field Field) string { return f.plain(cells, field) }
	var faults [5]error
	row.Part, row.asText, faults[0] = readID(f.cell(cells, Part))
	row.Line = cmp.Or(plain(Line), f.options.Line)
	row.Judged, faults[1] = readJudged(plain(Judged))
	row.Defective, faults[2] = readResult(f.header[f.columns[Result]], plain(Result))
	row.Correction, faults[3] = readMark(Correction, plain(Correction), f.options.Correction)
	row.SecondLook, faults[4] = readMark(SecondLook, plain(SecondLook), f.options.SecondLook)
	if row.Defective && plain(Class) != "-" {
		row.Class = plain(Class)
	}
	return row, cmp.Or(cmp.Or(faults[:]...), readable("part id", row.Part), readable("line", row.Line), readable("class", row.Class), row.Check())
}

func readable(what, text string) error {
	if !strings.ContainsRune(text, utf8.RuneError) { // which an invalid byte reads as
		return nil
	}
	return fmt.Errorf("the %s %.40q is not UTF-8 text: %s", what, text, saveAsUTF8)
}

// checkShape refuses a row whose cells may have slipped, or that has swallowed others.
func (f *File) checkShape(cells []string) error {
	if len(cells) > len(f.header) && !blank(cells[len(f.header):]) {
		return fmt.Errorf("the row has %d cells and the header %d: put quotes round text that holds the separator", len(cells), len(f.header))
	}
	if i := f.columns[Part]; i < len(cells) && strings.HasPrefix(cells[i], `"`) && strings.Count(cells[i], `"`)%2 == 1 {
		return errors.New(`extraneous or missing " around the part id`)
	}
	if f.mayBeCommentedOut(cells) {
		return errors.New("the row begins with #, and may be a comment or a label: delete the row, or the #")
	}
	if id := f.cell(cells, Part); (sameName(id, f.header[f.columns[Part]]) || namesPart(id)) && namesResult(f.cell(cells, Result)) {
		return errOtherHeader
	}
	for column := range cells {
		if f.swallowsRows(cells, column) {
			return errors.New(`a " opens a cell that seems to take in the rows below: remove it, or close it on this line`)
		}
	}
	return nil
}

// swallowsRows finds the cell that two stray quotes make of the end of one row, the start of another, and all between.
func (f *File) swallowsRows(cells []string, column int) bool {
	first, below, broken := strings.Cut(cells[column], "\n")
	if !broken {
		return false
	}
	separator, result := string(f.body.separator), f.columns[Result]
	var inner []string
	for line := range strings.Lines(below) {
		inner = strings.Split(line, separator)
		if len(inner) > 1 && result < len(inner) && isResult(f.header[result], inner[result]) || len(inner) >= max(3, len(f.header)) {
			return true
		}
	}
	// Left of the result, the cell has its own row's result, and the next row's cells as far as the quote. So it has an id,
	// which a note of two lines lacks. A separator in the first row's note moves the cells after it.
	end, id, own := strings.Split(first, separator), f.columns[Part], f.cell(cells, Part)
	// A row that ends at its quote has no result to go by. The cell must then be just the next row's start, with a twin id.
	if blank(end) && id < column && len(inner) == column+1 && blank(inner[column:]) && twins(cellAt(inner, id), own) {
		return true
	}
	for at := result - column; at > 0 && at < len(end) && max(1, len(inner)) > column; at++ {
		var swallowed string
		if id < column {
			swallowed = cellAt(inner, id)
		} else {
			swallowed = cellAt(end, at+id-result)
		}
		hasID := id == column || len(swallowed) == len(own) || kindOf(swallowed, "") == kindOf(own, "")
		if hasID && (isResult(f.header[result], end[at]) || blank(end)) {
			return true
		}
	}
	return false
}

// twins reports whether two ids are the same but for a running number, or have digits and the same length.
func twins(a, b string) bool {
	const digits = "0123456789"
	return kindOf(a, "").idHasDigit && kindOf(a, "") == kindOf(b, "") && (len(a) == len(b) || strings.TrimRight(a, digits) == strings.TrimRight(b, digits))
}

func isResult(column, value string) bool {
	_, err := readResult(column, strings.TrimSpace(value))
	return err == nil
}

func readMark(field Field, value string, all bool) (bool, error) {
	yes, ok := yesOrNo(value)
	if !ok && value != "" {
		return false, fmt.Errorf(`write yes or no for a %s, not %.40q; if the column means something else, give --%s ""`, field, value, field.Flag())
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
