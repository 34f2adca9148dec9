package ledger

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"kestrel/internal/plant/part"
)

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

// anyValue decodes a JSON value without keeping it.
type anyValue struct{}

// UnmarshalJSON implements json.Unmarshaler.
func (*anyValue) UnmarshalJSON([]byte) error { return nil }

// maxIgnoredFields keeps an answer short, whatever the batch has.
const maxIgnoredFields = 40

// ignoredFields names the fields of a request that are not read. They refuse nothing: unlike a person with a file, a
// running program cannot be asked, and may keep no copy of what it has sent.
type ignoredFields []string

// add notes those of a JSON object.
func (ignored *ignoredFields) add(object []byte, read []string) {
	var fields map[string]anyValue
	_ = json.Unmarshal(object, &fields) // any other value has none
	for name := range fields {
		isRead := slices.ContainsFunc(read, func(other string) bool { return strings.EqualFold(name, other) }) // as the decoder compares them
		if isRead || len(*ignored) == maxIgnoredFields {
			continue
		}
		if short := fmt.Sprintf("%.64s", name); !slices.Contains(*ignored, short) {
			*ignored = append(*ignored, short)
		}
	}
}
