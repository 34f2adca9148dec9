package gatebench

import (
	"fmt"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
)

// oddVariant is the variant of each line's last node, in a fleet that has two.
const usualVariant, oddVariant = "x86", "arm"

// machinesOf returns those that a line deals its parts to, or none if the case does not tell them apart.
func (s *scenario) machinesOf(line fleet.LineID) []gate.Machine {
	all := make([]gate.Machine, s.nodes)
	for i := range all {
		all[i].Node = fleet.NodeID(fmt.Sprintf("%s/n%d", line, i+1))
		if s.mixed {
			all[i].Variant = kindOf(line, i)
		} else if s.variants && i == s.nodes-1 {
			all[i].Variant = oddVariant
		} else if s.variants {
			all[i].Variant = usualVariant
		}
	}
	return all
}

// share deals a lot to its machines. The gate counts only rejects by machine, so the other parts stay together.
func (w *world) share(l lot) {
	left := l.n
	if len(l.machines) == 0 || l.part.Candidate != gate.Reject && l.part.Baseline != gate.Reject {
		w.record(l)
		return
	}
	for i := 0; left > 0; i++ {
		l.n, l.part.Machine = w.binomial(left, 1/float64(len(l.machines)-i)), l.machines[i]
		left -= l.n
		w.record(l)
	}
}
