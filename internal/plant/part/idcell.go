package part

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"kestrel/internal/platform/spreadsheet"
)

// escapes matches the spellings that IDCell uses. Letters such as \n are not among them, since real ids have backslashes.
var escapes = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`\\(x([01][0-9a-f]|5c|7f)|u[0-9a-f]{4}|U000[0-9a-f]{5}|U0010[0-9a-f]{4})`)
})

// IDCell returns an id in a form that neither a terminal nor a spreadsheet obeys, and that CellID reads back.
func IDCell(id string) string {
	if strings.Contains(id, `\`) {
		id = escapes().ReplaceAllString(id, `\x5c$1`)
	}
	if printable(id) < len(id) {
		id = spellOut(id)
	}
	// A label file takes an apostrophe before a number for the mark that keeps it as text.
	if len(id) > 1 && id[0] == '\'' && id[1] >= '0' && id[1] <= '9' {
		id = `\u0027` + id[1:]
	}
	return spreadsheet.Disarm(id)
}

// CellID undoes IDCell.
func CellID(cell string) string {
	id := spreadsheet.Restore(cell)
	if !strings.Contains(id, `\`) {
		return id
	}
	return escapes().ReplaceAllStringFunc(id, func(escape string) string {
		code, _ := strconv.ParseInt(escape[2:], 16, 32) // the pattern admits only digits
		return string(rune(code))
	})
}

// IDsMeant returns the ids that a person may mean by a text: the text itself, and the id that a trace spells so.
func IDsMeant(text string) []string {
	return slices.DeleteFunc(slices.Compact([]string{NormalID(text), NormalID(CellID(NormalID(text)))}), func(id string) bool { return id == "" })
}

// printable returns how many of the text's first bytes are printable ASCII.
func printable(text string) (n int) {
	for n < len(text) && text[n] >= ' ' && text[n] <= '~' {
		n++
	}
	return n
}

func spellOut(id string) string {
	out := make([]byte, 0, 128)
	for {
		n := printable(id)
		r, size := utf8.DecodeRuneInString(id[n:])
		out, id = append(out, id[:n]...), id[n+size:]
		switch {
		case size == 0:
			return string(out)
		case r < utf8.RuneSelf: // every GS1 code of a trace has one
			out = hex.AppendEncode(append(out, `\x`...), []byte{byte(r)})
		case unicode.IsGraphic(r):
			out = utf8.AppendRune(out, r)
		case r <= 0xffff:
			out = append(out, fmt.Sprintf(`\u%04x`, r)...)
		default:
			out = append(out, fmt.Sprintf(`\U%08x`, r)...)
		}
	}
}
