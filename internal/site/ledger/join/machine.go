package join

import (
	"cmp"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// machine returns where the part was rejected: by the old version if that did, since the gate looks for the machine that missed it.
// Among several such views the first counts, whatever the new version made of it.
func (p *Part) machine() (m gate.Machine) {
	var chosen *verdict
	for i := range p.verdicts {
		v := &p.verdicts[i]
		if !v.hasMachine() || !v.sameTrial(p.judgement) {
			continue
		}
		if chosen == nil || cmp.Or(cmp.Compare(chosen.baseline, v.baseline), cmp.Compare(v.judged, chosen.judged), cmp.Compare(v.machine.Node, chosen.machine.Node)) < 0 {
			chosen, m = v, v.machine
		}
	}
	return m
}

// hasMachine reports whether the gate counts such a verdict by its machine. Only those take room for one in the index.
func (j judgement) hasMachine() bool {
	return j.rejected() && j.candidate != gate.NoOpinion && j.baseline != gate.NoOpinion
}

// appendMachines ends a slot. Release 5 reads no further than what comes before, and a slot that it has written has none.
func (s *slot) appendMachines(buf []byte) []byte {
	s.eachMachine(func(m *gate.Machine) {
		buf = appendText(appendText(buf, string(m.Node[strings.LastIndexByte(string(m.Node), '/')+1:])), string(m.Variant))
	})
	return buf
}

func (r *reader) machines(s *slot, line fleet.LineID) {
	if len(r.buf) == 0 {
		return
	}
	s.eachMachine(func(m *gate.Machine) {
		if name := r.text(); name != "" {
			m.Node = fleet.NodeID(string(line) + "/" + name)
		}
		m.Variant = plan.VariantName(r.text())
	})
}

func (s *slot) eachMachine(do func(*gate.Machine)) {
	for _, p := range s.parts {
		for i := range p.verdicts {
			if v := &p.verdicts[i]; v.hasMachine() && !p.overrun {
				do(&v.machine)
			}
		}
	}
}
