package fleet

import (
	"fmt"
	"strings"
	"testing"
)

func TestALineListsItsModelNames(t *testing.T) {
	for fields, want := range map[string]string{
		"nodes: 1": "[inspect] 0 2",
		"nodes: [{id: n1, slots: 4}], models: [inspect]":       "[inspect] 0 2",
		"nodes: 1, models: shaft":                              "[shaft] 1 2",
		"nodes: 1, slots: 5, models: [shaft, inspect]":         "[shaft inspect] 2 5",
		"nodes: [{id: a, slots: 1}], slots: 5, models: [a, b]": "[a b] 2 1",
		"nodes: 1, models: []":                                 "list 1 to 256 model names",
		"nodes: 1, models: [a, a]":                             "twice",
		"nodes: 1, models: [Inspect]":                          "differ only in case",
		"nodes: 1, models: [a/b]":                              "not a valid name",
	} {
		file, err := Parse("fleet.yaml", []byte("plants: [{id: p01, lines: [{id: l01, "+fields+"}]}]"))
		got := fmt.Sprint(err)
		if err == nil {
			line := file.Plants[0].Lines[0]
			got = fmt.Sprint(line.Names(), len(line.Models), line.Nodes[0].Budget())
		}
		if !strings.Contains(got, want) {
			t.Errorf("%s gives %s, want %s", fields, got, want)
		}
	}
}
