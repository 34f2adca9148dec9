package fleet

import (
	"cmp"
	"fmt"

	"github.com/dustin/go-humanize"

	"kestrel/internal/platform/yamlfile"
)

// The disk space that references may take unless a plant's entry says otherwise.
const (
	DefaultAgentSpace = 32 << 30
	DefaultNodeSpace  = 2 << 30
)

// References says how a plant keeps the images on which new versions are scored. The zero value is the default.
type References struct {
	// Off is for a plant that stores no images, and ImportedOnly for one that stores none of live parts.
	// Either saves disk space, and about 9 ms of a node's CPU for each megabyte that it would collect. Both are off because
	// references stop a bad version before its first verdict. Set one where images may not be stored. See journal/keeping-references.md.
	Off          bool `json:"off,omitempty"`
	ImportedOnly bool `json:"imported_only,omitempty"`
	// AgentSpace bounds the bytes of all lines' references on each agent, and NodeSpace those of the images that wait
	// for their labels on each node. Zero is the default.
	AgentSpace int64 `json:"agent_space,omitempty"`
	NodeSpace  int64 `json:"node_space,omitempty"`
}

// Collects reports whether the images of live parts are kept.
func (r References) Collects() bool { return !r.Off && !r.ImportedOnly }

// OnAgent returns AgentSpace, or its default.
func (r References) OnAgent() int64 { return cmp.Or(r.AgentSpace, DefaultAgentSpace) }

// OnNode returns NodeSpace, or its default.
func (r References) OnNode() int64 { return cmp.Or(r.NodeSpace, DefaultNodeSpace) }

func (r References) String() string {
	onAgent := humanize.IBytes(uint64(r.OnAgent())) + " an agent"
	switch {
	case r.Off:
		return "none"
	case r.ImportedOnly:
		return "imported only, " + onAgent
	}
	return fmt.Sprintf("%s and %s a node", onAgent, humanize.IBytes(uint64(r.OnNode())))
}

func readReferences(v yamlfile.Value) References {
	if v.Present() && v.IsScalar() {
		if !v.Is("none") {
			v.Failf("references can be none, or have the fields collect, agent_space and node_space: leave it out for the defaults")
		}
		return References{Off: true}
	}
	f := v.Fields("collect", "agent_space", "node_space")
	return References{
		ImportedOnly: f["collect"].Present() && !f["collect"].Bool(),
		AgentSpace:   f["agent_space"].Bytes(0),
		NodeSpace:    f["node_space"].Bytes(0),
	}
}
