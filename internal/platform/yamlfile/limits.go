package yamlfile

import "github.com/goccy/go-yaml/token"

// maxTokens bounds the parser's memory, which is about 300 bytes a token. The largest fleet needs 14 for each of its nodes.
const maxTokens = 1_500_000

// countTokens returns about the most tokens that the text can hold. It takes no memory, so it can run before the parser.
func countTokens(text string) int {
	count, quotes, inWord := 0, 0, false
	for i := range len(text) {
		switch c := text[i]; c {
		case ' ', '\t', '\n', '\r':
			inWord = false
		case ',', ':', '[', ']', '{', '}':
			count++
			inWord = false
		case '"', '\'':
			quotes++
		default:
			if !inWord {
				count++
			}
			inWord = true
		}
	}
	return count + quotes/2
}

// The parser spends quadratic time on each of these.
const (
	maxDepth = 32
	// maxFields bounds the size of one mapping.
	maxFields = 1000
	// maxEmpty bounds the values that are left out, as in "{a, b}" or a bare "a:".
	maxEmpty = 1000
)

func checkLimits(name string, tokens token.Tokens) error {
	if line := tooDeep(tokens); line > 0 {
		return Position{name, line}.Errorf("values are nested more than %d deep", maxDepth)
	}
	if line := tooWide(tokens); line > 0 {
		return Position{name, line}.Errorf("more than the limit of %d fields stand side by side", maxFields)
	}
	if line := tooEmpty(tokens); line > 0 {
		return Position{name, line}.Errorf("more than the limit of %d values are left empty", maxEmpty)
	}
	return nil
}

// tooDeep returns the line on which nesting passes the limit, or zero.
func tooDeep(tokens token.Tokens) int {
	brackets, prefixes := 0, 0
	for _, t := range tokens {
		switch t.Type {
		case token.SequenceStartType, token.MappingStartType:
			brackets++
		case token.SequenceEndType, token.MappingEndType:
			brackets = max(0, brackets-1)
		case token.SequenceEntryType, token.MappingKeyType, token.TagType:
			prefixes++
		default:
			prefixes = 0
		}
		if brackets+prefixes > maxDepth {
			return t.Position.Line
		}
	}
	return 0
}

// tooWide returns the line on which an indented mapping passes the limit, or zero.
func tooWide(tokens token.Tokens) int {
	type mapping struct{ column, fields int }
	open := []mapping{{}}
	line, column := 0, 0
	for _, t := range tokens {
		if t.Position.Line != line {
			line, column = t.Position.Line, max(1, t.Position.Column)
			for open[len(open)-1].column > column {
				open = open[:len(open)-1]
			}
			if t.Type == token.SequenceEntryType {
				column = 0 // an item's first field belongs to a new mapping, so it is not counted
			}
		}
		if t.Type != token.MappingValueType && t.Type != token.MappingKeyType || column == 0 {
			continue
		}
		if open[len(open)-1].column < column {
			open = append(open, mapping{column: column})
		}
		top := &open[len(open)-1]
		if top.fields++; top.fields > maxFields {
			return line
		}
		column = 0 // further fields on this line are inside brackets
	}
	return 0
}

// tooEmpty returns the line on which the values left out pass the limit, or zero.
func tooEmpty(tokens token.Tokens) int {
	var open brackets
	// waiting is the last ":" or "-" if its value has yet to begin, and column that of its key or its own.
	var waiting, previous *token.Token
	empty, column := 0, 0
	for _, t := range tokens {
		switch {
		case t.Type == token.CommentType, t.Type == token.AnchorType, previous != nil && previous.Type == token.AnchorType:
			previous = t
			continue
		case t.Type == token.TagType, t.Type == token.MappingKeyType:
			empty++ // either may stand alone, and no file needs many
		case open.endsBareKey(t), waiting != nil && endsValue(waiting, column, t):
			empty++
		}
		if empty > maxEmpty {
			return t.Position.Line
		}
		waiting = nil
		if t.Type == token.SequenceEntryType {
			waiting, column = t, t.Position.Column
		} else if t.Type == token.MappingValueType && previous != nil {
			waiting, column = t, previous.Position.Column
		}
		previous = t
	}
	return 0
}

// endsValue reports whether t, which follows the mark, cannot be the start of its value.
func endsValue(mark *token.Token, column int, t *token.Token) bool {
	switch {
	case t.Type == token.CollectEntryType, t.Type == token.MappingEndType, t.Type == token.SequenceEndType:
		return true
	case t.Position.Line == mark.Position.Line:
		return false
	case mark.Type == token.MappingValueType && t.Type == token.SequenceEntryType:
		return t.Position.Column < column // a list need not be indented under its key
	}
	return t.Position.Column <= column
}

// brackets holds the brackets that are open.
type brackets []bracket

type bracket struct {
	mapping bool
	// begun and valued say whether the current entry has a token yet, and a colon.
	begun, valued bool
}

// endsBareKey takes in the next token, and reports whether it ends a field in braces that has no colon.
func (b *brackets) endsBareKey(t *token.Token) (bare bool) {
	if n := len(*b); n > 0 {
		top := &(*b)[n-1]
		switch t.Type {
		case token.MappingEndType, token.SequenceEndType:
			*b = (*b)[:n-1]
			return top.mapping && top.begun && !top.valued
		case token.CollectEntryType:
			bare, *top = top.mapping && top.begun && !top.valued, bracket{mapping: top.mapping}
		default:
			top.begun, top.valued = true, top.valued || t.Type == token.MappingValueType
		}
	}
	if t.Type == token.MappingStartType || t.Type == token.SequenceStartType {
		*b = append(*b, bracket{mapping: t.Type == token.MappingStartType})
	}
	return bare
}
