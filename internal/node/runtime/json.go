package runtime

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

type specFile struct {
	name string
	text []byte
}

// value is a piece of well-formed JSON that knows its line. Decoding straight into a struct would name no line,
// and would let a repeated field, a null or a name in the wrong case pass.
type value struct {
	file   *specFile
	name   string
	offset int
	raw    json.RawMessage
}

func (v value) errorf(format string, args ...any) error {
	line := 1 + bytes.Count(v.file.text[:v.offset], []byte("\n"))
	return fmt.Errorf("%s:%d: %s", v.file.name, line, fmt.Sprintf(format, args...))
}

// members returns the fields of an object or the items of a list, whichever starts with open.
func (v value) members(open json.Delim, want string) ([]value, error) {
	decoder := json.NewDecoder(bytes.NewReader(v.raw))
	if token, _ := decoder.Token(); token != open {
		return nil, v.errorf("%s must be %s", v.name, want)
	}
	var members []value
	for decoder.More() {
		member := value{file: v.file, name: "each of " + v.name}
		if open == '{' {
			key, _ := decoder.Token()
			member.name, _ = key.(string)
		}
		if err := decoder.Decode(&member.raw); err != nil {
			return nil, v.errorf("%v", err)
		}
		member.offset = v.offset + int(decoder.InputOffset()) - len(member.raw)
		members = append(members, member)
	}
	return members, nil
}

// fields says how to read each field that an object may have.
type fields map[string]func(value) error

func (v value) object(known fields, required ...string) error {
	members, err := v.members('{', "an object")
	if err != nil {
		return err
	}
	seen := map[string]bool{}
	for _, member := range members {
		read, ok := known[member.name]
		switch {
		case !ok:
			return member.errorf("unknown field %.40q; the fields here are %s", member.name, strings.Join(slices.Sorted(maps.Keys(known)), ", "))
		case seen[member.name]:
			return member.errorf("%s is given twice", member.name)
		}
		seen[member.name] = true
		if err := read(member); err != nil {
			return err
		}
	}
	for _, name := range required {
		if !seen[name] {
			return v.errorf("%s needs the field %q", v.name, name)
		}
	}
	return nil
}

// into reads a field into target. want describes the values that have its type and pass valid, which may be nil.
func into[T any](target *T, want string, valid func(T) bool) func(value) error {
	return func(v value) error {
		if hasNull(v.raw) || json.Unmarshal(wholeNumbers(v.raw), target) != nil || valid != nil && !valid(*target) {
			return v.errorf("%s must be %s", v.name, want)
		}
		return nil
	}
}

// hasNull reports whether a value is null, or a list with one. The decoder would leave a zero in its place.
func hasNull(raw []byte) bool {
	return string(raw) == "null" || raw[0] == '[' && bytes.Contains(raw, []byte("null"))
}

// wholeNumbers turns 224.0, as scripts write it, into 224, alone or in a list.
func wholeNumbers(raw []byte) []byte {
	if bytes.ContainsRune(raw, '"') || !bytes.Contains(raw, []byte(".0")) {
		return raw
	}
	return regexp.MustCompile(`\.0+\b`).ReplaceAll(raw, nil)
}

func noting(at *value, read func(value) error) func(value) error {
	return func(v value) error {
		*at = v
		return read(v)
	}
}

func oneOf(target *string, choices ...string) func(value) error {
	return into(target, `one of "`+strings.Join(choices, `", "`)+`"`, func(s string) bool { return slices.Contains(choices, s) })
}
