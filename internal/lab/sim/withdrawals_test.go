package sim

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// confirmations has the rollbacks that a node has confirmed in one boot.
type confirmations struct {
	boot      uint64
	confirmed []plan.Version
}

// checkClaims holds a node to what it says of rollbacks, since HQ takes that word whatever its age.
func (c *confirmations) checkClaims(n *node, r health.Node) {
	if c.boot != r.Boot {
		*c = confirmations{boot: r.Boot}
	}
	if i := slices.IndexFunc(c.confirmed, r.Serves); i >= 0 {
		n.w.fail("%s serves %s, whose rollback it had confirmed", n.ID, c.confirmed[i])
	}
	for _, v := range r.Withdrawn {
		if r.Serves(v) || slices.Contains(c.confirmed, v) {
			continue
		}
		if r.Unsaved == 0 && !slices.Contains(n.disk.memory.Withdrawn, v) {
			n.w.fail("%s confirms the rollback of %s, which its disk lacks", n.ID, v)
		}
		c.confirmed = append(c.confirmed, v)
	}
}

// names is one set of files under many names, HQ, and a machine of the one plant. Each hears the other late.
type names struct {
	*rand.Rand
	hq      *rollout.State
	machine fence.Memory
	// outlives has, for each name, those that HQ knew to be withdrawn when a person made it with --from.
	outlives map[plan.Version][]plan.Version
	// dead has the names that HQ should know to be withdrawn, atHQ those that it has rolled back itself, and stopped those
	// whose rollback the machine has been given.
	dead, atHQ, stopped []plan.Version
	// inPlant has the names that HQ should know the plant to have rolled back, and inPlan those that it knew of when it
	// made the machine's plan.
	inPlant, inPlan []plan.Version
	events          []string
}

func (s *names) command(c rollout.Command) bool {
	next, _, err := s.hq.Enact(rollout.Request{By: rollout.FirstAdmin, Reason: "a test", Command: c})
	s.hq = next
	return err == nil
}

// ended restates the rule without generations.
func (s *names) ended(v plan.Version, by ...plan.Version) bool {
	return slices.ContainsFunc(by, func(withdrawn plan.Version) bool { return !slices.Contains(s.outlives[v], withdrawn) })
}

func (s *names) step() {
	all := slices.Sorted(maps.Keys(s.outlives))
	v, event := all[s.IntN(len(all))], []string{"from", "from", "start", "start", "plan", "plan", "order", "hear", "rollback", "word"}[s.IntN(10)]
	s.events = append(s.events, fmt.Sprint(event, " ", v))
	switch event {
	case "from":
		if name := plan.Version(fmt.Sprint("twin", len(all))); s.command(rollout.Republish{From: v, Version: name}) {
			s.outlives[name] = slices.Clone(s.dead)
		}
	case "start":
		for _, r := range s.hq.Active() {
			s.command(rollout.Cancel{Version: r.Version})
		}
		s.command(rollout.Start{Spec: must(rollout.ParseSpec("rollout.yaml", []byte("version: "+v)))})
	case "plan":
		s.machine.Take(s.hq.Plan("p1"), nil)
		s.stopped, s.inPlan = slices.Concat(s.stopped, s.atHQ, s.inPlant), s.inPlant
	case "word": // as to a plant that HQ can give no plan, and whose names it may not know
		s.machine.Withdraw(nil, s.hq.WithdrawnFiles()...)
		s.stopped = append(s.stopped, s.atHQ...)
	case "order":
		if c, offered := s.machine.Line("p1/l1").Candidate(); offered {
			d := plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: c.Version}}
			s.machine.Obey(plan.NewOrder(d.Stopping(s.machine.Plan.Files(c.Version))))
			s.stopped = append(s.stopped, c.Version)
		}
	case "hear":
		for _, o := range s.machine.Orders {
			s.command(rollout.Heard{Plant: "p1", Local: o.Local})
			ends := slices.DeleteFunc(slices.Clone(all), func(name plan.Version) bool { return !s.ended(name, o.Version) })
			// Nobody who has made a name so far knew of this rollback, even if they knew of HQ's own.
			if !slices.Contains(s.inPlant, o.Version) && len(all) > len(s.atHQ) {
				ends = all
			}
			s.dead, s.inPlant = append(s.dead, ends...), append(s.inPlant, ends...)
		}
	case "rollback":
		if !s.hq.IsWithdrawn(v) && s.command(rollout.Rollback{Version: v}) {
			s.atHQ, s.dead = all, slices.Clone(all)
		}
	}
}

func (s *names) breach() string {
	for v := range s.outlives {
		if got := s.hq.IsWithdrawn(v) || s.hq.WithdrawnIn("p1", v); got != slices.Contains(s.dead, v) {
			return fmt.Sprintf("HQ has %s as withdrawn: %t", v, got)
		}
	}
	c := s.machine.Plan.Lines[0].Candidate
	// No name in a plan outlives an order that HQ had not heard.
	unheard := slices.ContainsFunc(s.machine.Orders, func(o plan.Order) bool { return !slices.Contains(s.inPlan, o.Version) })
	if _, offered := s.machine.Line("p1/l1").Candidate(); c != nil && offered == (unheard || s.ended(c.Version, s.stopped...)) {
		return fmt.Sprintf("the machine may take %s: %t", c.Version, offered)
	}
	return ""
}

func TestNoOrderOfEventsBringsWithdrawnFilesBack(t *testing.T) {
	first := &names{hq: rollout.New("sim", plan.Digest{})}
	for i, v := range []plan.Version{"v1", "v2"} {
		first.command(rollout.Publish{Version: v, Model: plan.Model{Digest: plan.Digest{byte(i + 1)}, Size: 1}})
	}
	first.command(rollout.ApplyFleet{File: must(fleet.Parse("fleet.yaml", []byte("plants: [{id: p1, lines: [{id: l1, nodes: 2}]}]"))), Initial: "v1"})
	for seed := range uint64(1000) {
		s := &names{
			Rand: rand.New(rand.NewPCG(seed, 0)), hq: first.hq, machine: fence.Memory{Plan: first.hq.Plan("p1")},
			outlives: map[plan.Version][]plan.Version{"v2": nil},
		}
		for range 30 {
			if s.step(); s.breach() != "" {
				t.Fatalf("breach in seed %d: %s, after %q", seed, s.breach(), s.events)
			}
		}
	}
}
