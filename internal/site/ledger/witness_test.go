package ledger

import (
	"os"
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/plant/part"
)

// report has HQ remember the first agent's claim.
func (p *plant) report() {
	var claim health.Claim
	p.await("a claim", func() bool {
		claim, _ = p.agents[0].ledger.Claim()
		return claim.Start != 0
	})
	p.witness = &health.Witness{Founded: claim.Founded, Starts: map[int]int64{1: claim.Start}}
}

func TestPlantThatHasForgottenPartsSaysSo(t *testing.T) {
	t.Parallel()
	// detour runs the plant for 100 more parts from a copy of its disks, and then loses the copy.
	detour := func(p *plant, a, n *machine) {
		for _, m := range []*machine{n, a} {
			m.stop()
			p.check(os.CopyFS(m.dir+".old", os.DirFS(m.dir)))
		}
		p.start(a, n)
		p.judge(100, 200)
		p.settle(a)
		p.report()
		for _, m := range []*machine{n, a} {
			p.wipe(m)
			p.check(os.Rename(m.dir+".old", m.dir))
		}
	}
	for name, test := range map[string]struct {
		fault  func(p *plant, agent, node *machine)
		parts  int
		causes []part.GapCause
	}{
		"all restart":         {func(_ *plant, a, n *machine) { n.stop(); a.stop() }, 90, nil},
		"all disks are new":   {func(p *plant, a, n *machine) { p.wipe(n); p.wipe(a) }, 0, []part.GapCause{part.Lost}},
		"all disks are old":   {detour, 90, []part.GapCause{part.Lost}},
		"agent's disk is new": {func(p *plant, a, n *machine) { p.wipe(a); p.start(a); p.settle(a); n.stop(); a.stop() }, 90, nil},
		"new and cut off":     {func(p *plant, a, n *machine) { p.wipe(n); p.wipe(a); p.witness = nil }, 0, []part.GapCause{part.Forgotten, part.Lost}},
		"a node had left": {
			func(p *plant, a, n *machine) { n.stop(); p.wipe(a); p.witness.Retired = rollout }, 90, []part.GapCause{part.Forgotten, part.Forgotten},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a, n := p.agents[0], p.nodes[0]
			p.judge(0, 100)
			p.expectTrace(a, v2, 90)
			p.report()
			test.fault(p, a, n)
			p.start(a, n)
			p.expectTrace(a, v2, test.parts, test.causes...)
		})
	}
}
