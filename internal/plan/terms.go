package plan

import (
	"crypto/sha256"
	"encoding/json"

	"kestrel/internal/fleet"
)

// Terms identifies what the plan has from the fleet file, and its tokens. An agent takes a change of those only once HQ
// has confirmed it. It covers the run too, since a plan of another may be one that HQ has lost.
// Releases may differ in the digest of the same plan.
func (p *Plan) Terms() Digest {
	var lines []fleet.Line
	for _, line := range p.Lines {
		lines = append(lines, fleet.Line{Nodes: line.Nodes, Models: line.Models})
	}
	text, err := json.Marshal([]any{p.Run, p.Settings, p.Site, lines, p.Joins, p.Tokens})
	if err != nil {
		panic(err) // the plan travels as JSON
	}
	return sha256.Sum256(text)
}
