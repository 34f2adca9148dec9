// Package prose writes numbers and lists of names into sentences.
package prose

import (
	"fmt"
	"strings"
)

// Count writes a number with its noun, as in "1 node" and "2 nodes".
func Count(n int, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// List gives at most limit names, and counts the rest.
func List[T ~string](names []T, limit int) string {
	var shown []string
	for _, name := range names[:min(limit, len(names))] {
		shown = append(shown, string(name))
	}
	if len(names) > limit {
		return fmt.Sprintf("%s and %d more", strings.Join(shown, ", "), len(names)-limit)
	}
	return strings.Join(shown, ", ")
}

// Some is List with as many names as fit in a sentence.
func Some[T ~string](names []T) string { return List(names, 3) }
