// Package yamlfile reads the YAML files that people write, strictly, and with the file and line in every error.
//
// A caller walks the document and says what it expects at each place, so a scalar's meaning never depends on what YAML
// would guess: the id 01 stays "01", and 5.9 is no whole number. The first fault is kept and later calls return their
// defaults, so a caller checks Value.Err once, at the end.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/goccy/go-yaml"
	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/parser"
	"github.com/goccy/go-yaml/token"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxSize is the most bytes that a file may have.
const MaxSize = 4 << 20

// maxValues bounds the values read, aliases expanded, so that a small file cannot stand for a huge one.
const maxValues = 1_000_000

// Position is a place in a file. Line is zero for the file as a whole.
type Position struct {
	File string
	Line int
}

// Errorf returns an *Error at this place.
func (p Position) Errorf(format string, args ...any) error {
	return &Error{p, fmt.Sprintf(format, args...)}
}

// Error is a fault in a file.
type Error struct {
	Position
	Message string
}

func (e *Error) Error() string {
	switch {
	case e.File == "":
		return e.Message
	case e.Line == 0:
		return e.File + ": " + e.Message
	}
	return fmt.Sprintf("%s:%d: %s", e.File, e.Line, e.Message)
}

// Read returns a file's text as UTF-8, however an editor saved it. It refuses a file larger than MaxSize.
func Read(path string) ([]byte, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	data, err := io.ReadAll(io.LimitReader(f, MaxSize+1))
	if err != nil {
		return nil, err
	}
	return decode(path, data)
}

func decode(name string, data []byte) ([]byte, error) {
	if len(data) > MaxSize {
		return nil, Position{File: name}.Errorf("the file is larger than the limit of %d MiB", MaxSize>>20)
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(unicode.UTF8.NewDecoder()), data)
	return bytes.ReplaceAll(text, []byte("\r\n"), []byte("\n")), err
}

// Parse checks the syntax of a file that holds one document, and returns its top value.
func Parse(name string, data []byte) (Value, error) {
	text, err := decode(name, data)
	if err != nil {
		return Value{}, err
	}
	body, err := parseDocument(name, spaced(string(text)))
	if err != nil {
		return Value{}, err
	}
	doc := &document{name: name, anchors: map[string]ast.Node{}}
	ast.Walk(doc, body)
	return doc.value("the file", 1, body), doc.err
}

// spaced turns each tab that follows a line's indentation into a space. The parser would drop one within a value, and
// read the two spreadsheet cells 1 and 2 as 12.
func spaced(text string) string {
	var out strings.Builder
	for line := range strings.Lines(text) {
		rest := strings.TrimLeft(line, " \t")
		out.WriteString(line[:len(line)-len(rest)] + strings.ReplaceAll(rest, "\t", " "))
	}
	return out.String()
}

func parseDocument(name, text string) (body ast.Node, err error) {
	whole := Position{File: name}
	defer func() {
		// The parser panics on some malformed input, and input must never end a process.
		if recover() != nil {
			err = whole.Errorf("this is not valid YAML")
		}
	}()
	if countTokens(text) > maxTokens {
		return nil, whole.Errorf("the file holds more than the limit of %d words and marks", maxTokens)
	}
	tokens := lexer.Tokenize(text)
	if err := checkLimits(name, tokens); err != nil {
		return nil, err
	}
	if tokens, err = onlyDocument(name, tokens); err != nil {
		return nil, err
	}
	file, err := parser.Parse(tokens, 0)
	if err != nil {
		return nil, syntaxError(name, text, err)
	}
	if len(file.Docs) == 0 || file.Docs[0].Body == nil {
		return nil, whole.Errorf("the file is empty")
	}
	return file.Docs[0].Body, nil
}

// onlyDocument returns the tokens of the one document that is not empty. The parser cannot be left to find it, since it
// drops whatever follows an empty one.
func onlyDocument(name string, tokens token.Tokens) (body token.Tokens, _ error) {
	ended, directive := false, 0
	for _, t := range tokens {
		switch {
		case t.Type == token.DocumentHeaderType || t.Type == token.DocumentEndType:
			ended = len(body) > 0
		case t.Type == token.DirectiveType:
			directive = t.Position.Line
		case t.Type == token.CommentType || t.Position.Line == directive:
		case ended:
			return nil, Position{name, t.Position.Line}.Errorf("a second document starts here, but the file may hold only one")
		default:
			body = append(body, t)
		}
	}
	return body, nil
}

func syntaxError(name, text string, err error) error {
	fault, ok := errors.AsType[yaml.Error](err)
	if !ok || fault.GetToken() == nil {
		return Position{File: name}.Errorf("this is not valid YAML")
	}
	at := Position{name, fault.GetToken().Position.Line}
	hint := ""
	if lines := strings.Split(text, "\n"); at.Line >= 1 && at.Line <= len(lines) {
		switch line := lines[at.Line-1]; {
		case strings.HasPrefix(strings.TrimLeft(line, " "), "\t"):
			hint = "; indent with spaces, not tabs"
		case strings.HasPrefix(line, "```"):
			hint = "; remove the lines of backticks that came with the copied text"
		case strings.ContainsRune(line, '\u00a0'):
			hint = "; the line has a no-break space, as text from a web page may: type its spaces again"
		case strings.Contains(line, "*"):
			hint = quoteStar
		}
	}
	return at.Errorf("this is not valid YAML (%.120q)%s", fault.GetMessage(), hint)
}

const quoteStar = `; for the whole fleet write "*", with the quotes`

func lineOf(n ast.Node) int {
	if t := n.GetToken(); t != nil && t.Position != nil {
		return t.Position.Line
	}
	return 0
}
