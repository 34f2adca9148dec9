package labelfile

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// maxValues is how many different values of a column are kept.
const maxValues = 32

// contents sums up one column.
type contents struct {
	filled, hashes int
	// counts has the number of rows with each of the first maxValues values.
	counts map[string]int
	// names has the number of rows with each name that the plant knows, however it is spelled.
	names map[knownName]int
	// numbered counts the cells that hold the number of their row.
	numbered int
	// results says that a cell opens with a word such as OK, marks that one is a tick, yes or no, and others that one is not.
	results, marks, others bool
}

// survey sums up the columns. It returns the line of the file that an error is about.
func (f *File) survey() (at int, _ error) {
	f.contents = make([]contents, len(f.header))
	f.hashIDs = f.hasHashIDs()
	body, names := f.body, f.options.Known.names()
	for cells, err := range f.cells(&body) {
		if err != nil {
			return body.at, err
		}
		f.rows++
		f.narrowest = min(cmp.Or(f.narrowest, len(cells)), len(cells))
		for i := range min(len(cells), len(f.header)) {
			value := cellAt(cells, i)
			f.contents[i].add(value, f.rows)
			value, _ = unwrap(value)
			f.contents[i].addNames(names[strings.ToLower(value)])
		}
	}
	return 0, nil
}

// knownName is that of the plant, or of one of its lines or models.
type knownName struct {
	field Field
	name  string
}

// names has the names that a cell in small letters may stand for.
func (k Known) names() map[string][]knownName {
	names := map[string][]knownName{}
	for field, all := range map[Field][]string{Plant: {k.Plant}, Line: k.Lines, Model: k.Models} {
		for _, name := range all {
			for _, cell := range []string{strings.ToLower(name), strings.ToLower(k.Plant + "/" + name)} {
				names[cell] = append(names[cell], knownName{field, name})
			}
		}
	}
	delete(names, "")
	return names
}

func (c *contents) addNames(names []knownName) {
	for _, name := range names {
		if c.names == nil {
			c.names = map[knownName]int{}
		}
		c.names[name]++
	}
}

// naming counts the rows that have a known name of the field.
func (c *contents) naming(field Field) (rows int) {
	for name, count := range c.names {
		if name.field == field {
			rows += count
		}
	}
	return rows
}

func (c *contents) add(value string, row int) {
	if isEmpty(value) {
		return
	}
	c.filled++
	if value[0] == '#' {
		c.hashes++
	}
	if c.numbered == row-1 && value == strconv.Itoa(row) {
		c.numbered++
	}
	if c.counts[value] > 0 {
		c.counts[value]++
		return
	}
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	if len(c.counts) < maxValues {
		c.counts[value] = 1
	}
	c.results = c.results || opensWithResult(value) || speaksOfADefect(value)
	mark := isMark(value)
	c.marks, c.others = c.marks || mark, c.others || !mark
}

func isEmpty(value string) bool { return value == "" || value == "-" }

// holdsResults reports whether the column could say good or defective, whatever its name. The same digit in every row is a
// shift or a quantity.
func (c *contents) holdsResults(rows int) bool {
	constant := c.counts["0"] == rows || c.counts["1"] == rows
	return c.results || c.filled > 0 && !c.others && !constant
}

// holdsCodes reports whether each row has other letters, and all have as many.
func (c *contents) holdsCodes() bool {
	const shortest = 3
	if len(c.counts) < max(2, min(c.filled, maxValues)) {
		return false
	}
	length := len(c.commonest()[0])
	return length >= shortest && c.all(func(value string) bool { return len(value) == length && !strings.ContainsFunc(value, separates) })
}

// all reports whether each of the values that were kept passes the test.
func (c *contents) all(test func(string) bool) bool {
	return !slices.ContainsFunc(c.commonest(), func(value string) bool { return !test(value) })
}

// commonest returns the values that were kept, the most frequent first.
func (c *contents) commonest() []string {
	return slices.SortedFunc(maps.Keys(c.counts), func(a, b string) int { return cmp.Or(c.counts[b]-c.counts[a], strings.Compare(a, b)) })
}
