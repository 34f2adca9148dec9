package labelfile

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// maxValues is how many different values of a column are kept.
const maxValues = 32

// contents sums up one column.
type contents struct {
	filled, hashes int
	// counts has the number of rows with each of the first maxValues values.
	counts map[string]int
	// results says that a cell opens with a word such as OK, marks that one is a tick, yes or no, and others that one is not.
	results, marks, others bool
}

// survey sums up the columns. It returns the line of the file that an error is about.
func (f *File) survey() (at int, _ error) {
	f.contents = make([]contents, len(f.header))
	f.hashIDs = f.hasHashIDs()
	body := f.body
	for cells, err := range f.cells(&body) {
		if err != nil {
			return body.at, err
		}
		f.rows++
		f.narrowest = min(cmp.Or(f.narrowest, len(cells)), len(cells))
		for i := range min(len(cells), len(f.header)) {
			f.contents[i].add(cellAt(cells, i))
		}
	}
	return 0, nil
}

func (c *contents) add(value string) {
	if isEmpty(value) {
		return
	}
	c.filled++
	if value[0] == '#' {
		c.hashes++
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
	c.results = c.results || opensWithResult(value)
	mark := isMark(value)
	c.marks, c.others = c.marks || mark, c.others || !mark
}

func isEmpty(value string) bool { return value == "" || value == "-" }

// holdsResults reports whether the column could say good or defective. The same digit in every row is somebody's number.
func (c *contents) holdsResults(rows int) bool {
	constant := c.counts["0"] == rows || c.counts["1"] == rows
	return c.results || c.filled > 0 && !c.others && !constant
}

// commonest returns the values that were kept, the most frequent first.
func (c *contents) commonest() []string {
	return slices.SortedFunc(maps.Keys(c.counts), func(a, b string) int { return cmp.Or(c.counts[b]-c.counts[a], strings.Compare(a, b)) })
}
