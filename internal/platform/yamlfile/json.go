package yamlfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strings"

	"github.com/goccy/go-yaml/ast"
	"github.com/goccy/go-yaml/token"
)

// ParseJSON is Parse for a file that other programs read as JSON too, so that it may use nothing of YAML.
// It also returns the text as UTF-8.
func ParseJSON(name string, data []byte) (Value, []byte, error) {
	text, err := decode(name, data)
	if err != nil {
		return Value{}, nil, err
	}
	if syntax, ok := errors.AsType[*json.SyntaxError](json.Unmarshal(text, new(json.RawMessage))); ok {
		before, from := text[:max(0, syntax.Offset-1)], text[max(0, syntax.Offset-1):]
		return Value{}, nil, Position{name, 1 + bytes.Count(before, []byte("\n"))}.Errorf("%v%s", syntax, jsonHint(before, from))
	}
	r := jsonReader{text: text, decoder: json.NewDecoder(bytes.NewReader(text)), line: 1}
	r.decoder.UseNumber()
	doc := &document{name: name}
	return doc.value("the file", 1, r.node()), text, nil
}

// jsonHint names the habits from other formats that JSON forbids.
func jsonHint(before, from []byte) string {
	switch {
	case len(from) == 0:
	case from[0] == '/' || from[0] == '#':
		return "; JSON has no comments"
	case (from[0] == '}' || from[0] == ']') && bytes.HasSuffix(bytes.TrimSpace(before), []byte(",")):
		return "; remove the comma before it"
	}
	return ""
}

// jsonReader makes the tree of valid JSON. The YAML parser would refuse or misread some of it, such as a key named "<<".
type jsonReader struct {
	text    []byte
	decoder *json.Decoder
	// line is the number of the line at the offset counted.
	line    int
	counted int64
}

func (r *jsonReader) next() (json.Token, *token.Token) {
	t, _ := r.decoder.Token() // the text is valid
	r.line += bytes.Count(r.text[r.counted:r.decoder.InputOffset()], []byte("\n"))
	r.counted = r.decoder.InputOffset()
	text := fmt.Sprint(t)
	// Scripts write the whole number 224 as 224.0.
	if _, number := t.(json.Number); number {
		if whole, fraction, _ := strings.Cut(text, "."); strings.Trim(fraction, "0") == "" {
			text = whole
		}
	}
	return t, &token.Token{Value: text, Position: &token.Position{Line: r.line}}
}

func (r *jsonReader) node() ast.Node {
	switch t, start := r.next(); t {
	case nil:
		return ast.Null(start)
	case json.Delim('{'):
		mapping := ast.Mapping(start, true)
		for r.decoder.More() {
			_, key := r.next()
			mapping.Values = append(mapping.Values, ast.MappingValue(key, ast.String(key), r.node()))
		}
		r.next()
		return mapping
	case json.Delim('['):
		list := ast.Sequence(start, true)
		for r.decoder.More() {
			list.Values = append(list.Values, r.node())
		}
		r.next()
		return list
	default:
		return ast.String(start)
	}
}
