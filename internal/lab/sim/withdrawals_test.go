package sim

import (
	"slices"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// confirmations has the rollbacks that a node has confirmed in one boot.
type confirmations struct {
	boot      uint64
	confirmed []plan.Version
}

// checkWord holds a node to what it says of rollbacks, since HQ takes that word whatever its age.
func (c *confirmations) checkWord(n *node, r health.Node) {
	if c.boot != r.Boot {
		*c = confirmations{boot: r.Boot}
	}
	if slices.Contains(c.confirmed, r.Serving) {
		n.w.fail("%s serves %s, whose rollback it had confirmed", n.ID, r.Serving)
	}
	for _, v := range r.Withdrawn {
		if v == r.Serving || slices.Contains(c.confirmed, v) {
			continue
		}
		if r.Unsaved == 0 && !slices.Contains(n.disk.memory.Withdrawn, v) {
			n.w.fail("%s confirms the rollback of %s, which its disk lacks", n.ID, v)
		}
		c.confirmed = append(c.confirmed, v)
	}
}
