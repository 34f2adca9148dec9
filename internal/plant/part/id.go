package part

import (
	"strings"
	"time"
	"unicode"
)

// Rest is how long an id must go unused before it names a new part.
const Rest = 10 * time.Minute

// NormalID returns the form in which part ids are compared, in records, labels and queries alike. It lacks what
// controllers and scanners put at the ends of an id: padding, line ends and other control characters. Those inside it,
// such as GS1's group separator, stay. Records keep the id as the station sent it.
func NormalID(id string) string {
	return strings.TrimFunc(id, func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) || r == '\ufeff' })
}
