package yamlfile

import (
	"strconv"
	"strings"
	"testing"
)

// BenchmarkLargestFiles parses files of the greatest size, in the shapes that can cost a parser more than linear time.
func BenchmarkLargestFiles(b *testing.B) {
	fill := func(before, item, after string) []byte {
		text := []byte(before)
		for i := 0; len(text) < MaxSize-100; i++ {
			text = append(text, strings.ReplaceAll(item, "N", strconv.Itoa(i))...)
		}
		return append(text, after...)
	}
	for _, shape := range []struct{ name, before, item, after string }{
		{"roster", "nodes:\n", "- {id: nN, slots: 1, maintenance: no}\n", ""},
		{"list", "[", "a,", "]"},
		{"fields", "", "aN: 1\n", ""},
		{"bare keys", "{", "a,", "}"},
		{"empty items", "", "-\n", ""},
		{"brackets", "", "[", ""},
		{"dashes", "", "- ", ""},
		{"nests", "[", strings.Repeat("[", 30) + strings.Repeat("]", 30) + ",", "]"},
		{"anchors", "", "- &aN [*aN]\n", ""},
		{"comments", "a: 1\n", "#\n\n", ""},
		{"documents", "", "---\n", ""},
	} {
		text := fill(shape.before, shape.item, shape.after)
		b.Run(shape.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				_, _ = Parse("f.yaml", text) // some are refused
			}
		})
	}
}
