package fleet

import (
	"strings"
	"testing"
)

func TestReferencesInTheFleetFile(t *testing.T) {
	for text, want := range map[string]string{
		"":                             "32 GiB an agent and 2.0 GiB a node",
		"references: None,":            "none",
		"references: {collect: no},":   "imported only, 32 GiB an agent",
		"references: {collect: true},": "32 GiB an agent and 2.0 GiB a node",
		"references: {agent_space: 1.5 TiB, node_space: 512MiB},": "1.5 TiB an agent and 512 MiB a node",
		"references: false,":                "references can be none",
		"references: {node_space: 2},":      "a size such as 2GiB",
		"references: {node_space: 0},":      "a size such as 2GiB",
		"references: {agent_spaces: 2GiB},": "agent_space",
	} {
		file, err := Parse("fleet.yaml", []byte("plants: [{id: p01, "+text+" lines: [{id: l01, nodes: 2}]}]"))
		if err != nil && !strings.Contains(err.Error(), want) || err == nil && file.Plants[0].References.String() != want {
			t.Errorf("%q: got %v, %v; want %s", text, file, err, want)
		}
	}
}
