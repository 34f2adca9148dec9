// Package spreadsheet keeps a text in a CSV file from being taken for a formula.
package spreadsheet

import (
	"strings"
	"unicode"
)

// formulaStarts are the characters with which a formula can begin.
const formulaStarts = "=+-@"

// Disarm puts an apostrophe before a formula. A spreadsheet may also split cells at semicolons, so it does that after those too.
func Disarm(text string) string {
	return eachPiece(text, func(piece string) string {
		if isFormula(piece) {
			return "'" + piece
		}
		return piece
	})
}

// Restore undoes Disarm.
func Restore(cell string) string {
	return eachPiece(cell, func(piece string) string {
		if isFormula(piece) {
			return strings.TrimPrefix(piece, "'")
		}
		return piece
	})
}

func eachPiece(cell string, change func(string) string) string {
	if !strings.Contains(cell, ";") {
		return change(cell)
	}
	pieces := strings.Split(cell, ";")
	for i, piece := range pieces {
		pieces[i] = change(piece)
	}
	return strings.Join(pieces, ";")
}

// isFormula looks past apostrophes, so that a text which begins with one of its own gets another and keeps it.
func isFormula(piece string) bool {
	start := strings.TrimLeftFunc(piece, func(r rune) bool { return r == '"' || r == '\'' || unicode.IsSpace(r) })
	return start != "" && strings.IndexByte(formulaStarts, start[0]) >= 0
}
