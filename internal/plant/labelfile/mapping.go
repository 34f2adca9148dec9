package labelfile

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"kestrel/internal/platform/prose"
)

// Mapping says what a file's cells mean, where the usual names and words do not. A plant can save one for each header.
type Mapping struct {
	Columns     map[Field]string `json:"columns,omitempty" doc:"The name of each field's column. An empty name means that the file has none"`
	Ignored     []string         `json:"ignored,omitempty" doc:"The names of the columns that are left out. Any other unknown column refuses the file"`
	ResultModel string           `json:"result_model,omitempty" doc:"The model whose view the column of results is about"`
	Good        []string         `json:"good,omitempty" doc:"The inspector's words for a good part"`
	Defective   []string         `json:"defective,omitempty" doc:"The inspector's words for a defective part. * is any other word"`
	IDs         string           `json:"ids,omitempty" enum:"exact,traced" doc:"Whether ids stand as the station sent them, or as a trace spells them"`
	Plant       string           `json:"plant,omitempty" doc:"What the file calls this plant. Other plants' rows are left out"`
	HeaderLine  int              `json:"header_line,omitempty" doc:"If the header is on this line, all above it are titles"`
	HashRows    string           `json:"hash_rows,omitempty" enum:"labels,comments" doc:"What the rows are that begin with #"`
}

// The values of IDs and HashRows, and the word that stands for any other.
const (
	exactIDs, tracedIDs  = "exact", "traced"
	asLabels, asComments = "labels", "comments"
	anyOtherWord         = "*"
)

// Flag is one setting, as the command and the page's form name it.
type Flag struct{ Name, Value string }

// The names of the flags, besides those of the columns.
const (
	FlagIgnore      = "ignore-column"
	FlagResultModel = "result-model"
	FlagGood        = "good"
	FlagDefective   = "defective"
	FlagIDs         = "ids"
	FlagPlant       = "plant"
	FlagHeaderLine  = "header-line"
	FlagHashRows    = "hash-rows"
	// FlagLine is no part of a mapping, since the next file with the same header may be another line's.
	FlagLine = "line"
)

// Set applies one flag. Words and ignored columns add up, and any other value replaces the one before.
func (m *Mapping) Set(flag Flag) (err error) {
	oneOf := func(a, b string) (string, error) {
		if flag.Value != a && flag.Value != b {
			return "", fmt.Errorf("--%s is %s or %s", flag.Name, a, b)
		}
		return flag.Value, nil
	}
	switch field := Field(strings.TrimSuffix(flag.Name, "-column")); {
	case flag.Name == field.Flag() && slices.Contains(Fields, field):
		m.setColumn(field, flag.Value)
	case flag.Name == FlagIgnore:
		m.Ignored = append(without(m.Ignored, flag.Value), flag.Value)
	case flag.Name == FlagGood && flag.Value == anyOtherWord:
		return errors.New("name each word for a good part: only --defective can take any other word")
	case flag.Name == FlagGood:
		m.Good, m.Defective = append(without(m.Good, flag.Value), flag.Value), without(m.Defective, flag.Value)
	case flag.Name == FlagDefective:
		m.Good, m.Defective = without(m.Good, flag.Value), append(without(m.Defective, flag.Value), flag.Value)
	case flag.Name == FlagIDs:
		m.IDs, err = oneOf(exactIDs, tracedIDs)
	case flag.Name == FlagHashRows:
		m.HashRows, err = oneOf(asLabels, asComments)
	case flag.Name == FlagResultModel:
		m.ResultModel = flag.Value
	case flag.Name == FlagPlant:
		m.Plant = flag.Value
	case flag.Name == FlagHeaderLine:
		if m.HeaderLine, err = strconv.Atoi(flag.Value); err != nil || m.HeaderLine < 1 {
			return fmt.Errorf("--%s is the number of a line of the file", flag.Name)
		}
	default:
		return fmt.Errorf("a mapping has no setting %.40q", flag.Name)
	}
	return err
}

// setColumn leaves alone the map that copies of the mapping share.
func (m *Mapping) setColumn(field Field, name string) {
	columns := map[Field]string{}
	maps.Copy(columns, m.Columns)
	columns[field] = name
	m.Columns = columns
}

func without(words []string, word string) []string {
	return slices.DeleteFunc(slices.Clone(words), func(w string) bool { return sameWord(w, word) })
}

// Flags returns the flags that make the mapping.
func (m Mapping) Flags() (flags []Flag) {
	for _, field := range Fields {
		if name, ok := m.Columns[field]; ok {
			flags = append(flags, Flag{field.Flag(), name})
		}
	}
	for _, name := range m.Ignored {
		flags = append(flags, Flag{FlagIgnore, name})
	}
	for _, word := range m.Good {
		flags = append(flags, Flag{FlagGood, word})
	}
	for _, word := range m.Defective {
		flags = append(flags, Flag{FlagDefective, word})
	}
	for _, flag := range []Flag{{FlagResultModel, m.ResultModel}, {FlagIDs, m.IDs}, {FlagPlant, m.Plant}, {FlagHashRows, m.HashRows}} {
		if flag.Value != "" {
			flags = append(flags, flag)
		}
	}
	if m.HeaderLine != 0 {
		flags = append(flags, Flag{FlagHeaderLine, strconv.Itoa(m.HeaderLine)})
	}
	return flags
}

// With returns the mapping with further flags.
func (m Mapping) With(flags ...Flag) (Mapping, error) {
	for _, flag := range flags {
		if err := m.Set(flag); err != nil {
			return m, err
		}
	}
	return m, nil
}

// over returns the mapping that is saved for the header, with what this one says instead. Words and the model are those of one column.
func (m Mapping) over(saved Mapping, header []string) (Mapping, error) {
	// A mapping that names no column was made on one that the manual names, or that an earlier release knew.
	meant := slices.DeleteFunc(slices.Clone(header), func(name string) bool { return !Result.isCalled(name) })
	if name, ok := saved.Columns[Result]; ok {
		meant = []string{name}
	}
	name, named := m.Columns[Result]
	switch words := (Mapping{Good: saved.Good, Defective: saved.Defective}); {
	case !named:
	case len(meant) > 0 && len(called(meant, name)) == 0:
		saved.Good, saved.Defective, saved.ResultModel = nil, nil, ""
	case len(meant) == 1:
	case len(m.Good)+len(m.Defective) > 0:
		saved.Good, saved.Defective = nil, nil
	case len(words.Flags()) > 0:
		same := Answer{fmt.Sprintf("the saved words are those of %.40q", name), words.Flags()}
		return m, ask([]Answer{same}, "the saved mapping (%s) does not say whether its words are those of the column %.40q: give --good and --defective too", saved, name)
	}
	if _, ok := m.Columns[Model]; ok {
		saved.ResultModel = ""
	}
	return saved.With(m.Flags()...)
}

func (m Mapping) String() string { return prose.ShellLine(Args(m.Flags())...) }

// Args returns the flags as a command's arguments.
func Args(flags []Flag) (args []string) {
	for _, flag := range flags {
		args = append(args, "--"+flag.Name, flag.Value)
	}
	return args
}
