// Package labelfile reads a quality lab's table of results. It takes no label on a guess: a file that could mean two
// things is refused whole, with the line and the flags that would say which is meant.
package labelfile

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"iter"
	"path"
	"slices"
	"strings"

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
	// maxRepeats is the most rows that a file has for each part, on average, unless its sender has named the column of the ids.
	maxRepeats = 10
)

// Options say what the file itself does not.
type Options struct {
	// Mapping goes over the one that Known has for the file's header.
	Mapping
	Known Known
	// Line and Model are those of the rows that state none.
	Line, Model string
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
	// mapping is that of the options over the saved one, if there is one.
	mapping Mapping
	saved   *Saved
	header  []string
	body    table
	columns map[Field]int
	// contents sums up each column of the rows, and kinds has the kinds of those that are labels.
	contents []contents
	rows     int
	kinds    map[rowKind]bool
	// narrowest is the fewest cells in a row.
	narrowest int
	// traced says that the header is that of a trace or a queue, which spell some ids out.
	traced bool
	// hashIDs says that the rows begin with ids, of which some begin with #.
	hashIDs bool
	// otherPlants counts the rows that are left out as theirs.
	otherPlants int
	// first has the row that is sent for each part, and lines the production lines of all.
	first map[key]firstRow
	lines map[string]bool
}

// key is the hash of what a label is about.
type key [11]byte

type firstRow struct {
	at int32
	// class is the hash of the row's class, and zero if it has none.
	class uint32
}

func keyOf(l part.Label) key {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q %s %d %t %t", path.Base(l.Line), l.Model, l.Part, l.Judged.UnixMilli(), l.Correction, l.SecondLook))
	return key(sum[:])
}

// sentAs returns a key that the rows share of which only one is sent. Where models share a part, each may have a defect of its own class on it.
func (f *File) sentAs(l part.Label) key {
	if f.isShared(l) && !l.Correction {
		l.Part += "\n" + l.Class
	}
	return keyOf(l)
}

// isShared reports whether the label may count for several models.
func (f *File) isShared(l part.Label) bool { return len(f.options.Known.Models) > 0 && l.Model == "" }

// isTrace reports whether the header is that of kestrel's own trace.
func (f *File) isTrace() bool {
	return len(called(f.header, tracedOpinion)) > 0 && len(called(f.header, "node")) > 0
}

// timesViews reports whether the times are a trace's, which has a row for each view of a part.
func (f *File) timesViews() bool {
	column, ok := f.columns[Judged]
	return ok && f.traced && sameColumn(f.header[column], tracedTime)
}

// timesVerdicts reports whether rows with one id and near times may be of different parts. Of a trace, its sender must say so.
func (f *File) timesVerdicts() bool {
	return f.traced && (!f.timesViews() || f.mapping.Columns[Judged] != "")
}

// Read checks a whole file. An error begins with the name, and wraps a *Question if flags could settle it.
func Read(name string, r io.Reader, options Options) (*File, error) {
	text, err := readText(r)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	f, at, err := read(text, options)
	if q, asks := errors.AsType[*Question](err); asks {
		q.complete(text, options)
	}
	switch {
	case err == nil:
		return f, nil
	case at == 0:
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	return nil, fmt.Errorf("%s:%d: %w", name, at, err)
}

// read returns the line of the file that an error is about.
func read(text string, options Options) (_ *File, at int, _ error) {
	f := &File{options: options, columns: map[Field]int{}, kinds: map[rowKind]bool{}, first: map[key]firstRow{}, lines: map[string]bool{}}
	if err := f.findHeader(text); err != nil {
		return nil, f.body.at, err
	}
	if err := f.applySaved(); err != nil {
		return nil, f.body.at, err
	}
	if len(f.header) > maxColumns {
		return nil, f.body.at, fmt.Errorf("the header has more than %d columns: export fewer", maxColumns)
	}
	f.traced = f.isTrace() || len(called(f.header, "judged")) > 0 && len(called(f.header, "second_look")) > 0
	if at, err := f.survey(); err != nil {
		return nil, at, err
	}
	if err := f.chooseColumns(); err != nil {
		return nil, f.body.at, err
	}
	if at, err := f.check(); err != nil {
		return nil, at, err
	}
	at, err := f.checkTitles(newTable(text, f.body.separator))
	return f, at, err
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
	rounded := rounding{endings: map[string]int{}}
	var clash error
	clashAt, rows := 0, 0
	seen := results{}
	for row, err := range f.all() {
		if err != nil {
			return row.At, err
		}
		rows++
		f.kinds[kindOf(row.Part, row.Line)] = true
		k := f.sentAs(row.Label)
		earlier, repeated := f.first[k]
		if !row.asText {
			rounded.add(row, repeated)
		}
		// If two such rows are views of one part, the agent names the second as contradicted. A correction would replace the first unseen.
		if opposite := seen.add(row, f.timesVerdicts() && !row.Correction); opposite != 0 && clash == nil {
			clashAt, clash = row.At, f.contradiction(row, opposite)
		}
		// As at an agent, a repeat may add the class, and a later correction may change it.
		if repeated && (earlier.class != 0 && !row.Correction || row.Class == "") {
			continue
		}
		class := crc32.ChecksumIEEE([]byte(strings.ToLower(row.Class)))
		if earlier.class != 0 && earlier.class != class && f.isShared(row.Label) {
			return row.At, fmt.Errorf("part %q has another class on line %d of the file, which this correction would replace: keep one, or name each one's model", row.Part, earlier.at)
		}
		f.first[k] = firstRow{int32(row.At), class}
		f.lines[row.Line] = true
		if len(f.lines) > maxLines {
			return row.At, fmt.Errorf("the file names more than %d production lines: name the right column for the line", maxLines)
		}
	}
	f.otherPlants = f.rows - rows
	if rows == 0 && f.otherPlants > 0 {
		return f.body.at, f.askPlant("")
	}
	// Rounding makes parts clash, so it is the cause to name.
	if err := rounded.err(); err != nil {
		return rounded.first.At, err
	}
	if _, named := f.mapping.Columns[Part]; !named && rows > maxRepeats*len(f.first) {
		return f.body.at, f.askColumn(Part, append(f.unused(f.holdsIDs), f.columns[Part]),
			"the column %s has %s in %d rows, so it seems to name the type of part", f.quote(f.columns[Part]), prose.Count(len(f.first), "id"), rows)
	}
	return clashAt, clash
}

func (f *File) contradiction(row Row, opposite int) error {
	err := fmt.Errorf("part %q has the opposite result on line %d of the file: keep one", row.Part, opposite)
	if !f.timesViews() || f.timesVerdicts() || row.Correction {
		return err
	}
	return ask([]Answer{answer(Judged.Flag(), tracedTime, "the line reuses its ids, and each row is another part")}, "%v", err)
}

// Rows gives each label once, in the file's order.
func (f *File) Rows() iter.Seq[Row] {
	return func(yield func(Row) bool) {
		for row, err := range f.all() {
			if err != nil {
				return // Read has refused any such file
			}
			if int(f.first[f.sentAs(row.Label)].at) == row.At && !yield(row) {
				return
			}
		}
	}
}

// all gives the rows that are this plant's.
func (f *File) all() iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		body := f.body
		for cells, err := range f.cells(&body) {
			var row Row
			if err == nil && f.isOtherPlants(cells) {
				continue
			}
			if err == nil {
				row, err = f.readRow(cells)
			}
			row.At = body.at
			if !yield(row, err) {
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
			if err == nil && (blank(cells) || slices.EqualFunc(cells, f.header, sameName) || f.isComment(cells)) {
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
