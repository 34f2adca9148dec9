package ledger

import (
	"encoding/json"
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/prose"
)

// As with a label file's columns, a field that kestrel does not read may change what a label means. So none is left out
// until the sender has named it.

// The fields that are read.
var (
	batchFields = jsonNames[part.Batch]()
	labelFields = append(jsonNames[part.Label](), "plant")
)

func jsonNames[T any]() (names []string) {
	for _, field := range reflect.VisibleFields(reflect.TypeFor[T]()) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		names = append(names, name)
	}
	return names
}

// ignoredFields are those that a sender has called harmless.
type ignoredFields []string

// ignoredIn reads them from the address, which can be changed also in a program whose messages cannot.
func ignoredIn(query url.Values) (names ignoredFields) {
	for _, list := range query[part.ParamIgnore] {
		names = append(names, strings.Split(list, ",")...)
	}
	return names
}

// anyValue decodes a JSON value without keeping it.
type anyValue struct{}

// UnmarshalJSON implements json.Unmarshaler.
func (*anyValue) UnmarshalJSON([]byte) error { return nil }

// check refuses a JSON object with a field that is neither read nor ignored.
func (ignored ignoredFields) check(object []byte, read []string) error {
	var fields map[string]anyValue
	if err := json.Unmarshal(object, &fields); err != nil {
		return plainly(err)
	}
	var unknown []string
	for name := range fields {
		same := func(other string) bool { return strings.EqualFold(name, other) } // as the decoder compares them
		if !slices.ContainsFunc(read, same) && !slices.ContainsFunc(ignored, same) {
			unknown = append(unknown, fmt.Sprintf("%.64s", name))
		}
	}
	if unknown == nil {
		return nil
	}
	const maxNamed = 40
	slices.Sort(unknown)
	unknown = unknown[:min(len(unknown), maxNamed)]
	var quoted, escaped []string
	for _, name := range slices.Concat(ignored, unknown) {
		escaped = append(escaped, url.QueryEscape(name))
	}
	for _, name := range unknown {
		quoted = append(quoted, fmt.Sprintf("%q", name))
	}
	return fmt.Errorf(`kestrel does not know %s, which could change what a label means, as "second_look", "correction" and "judged" do in each label. `+
		"To leave that out, post to %s?%s=%s", prose.List(quoted, maxNamed), part.PathLabels, part.ParamIgnore, strings.Join(escaped, ","))
}
