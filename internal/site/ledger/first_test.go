package ledger

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	hq "kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/site/ledger/coverage"
)

// story is HQ's state, with v1 good in two plants and v2 published.
type story struct{ *hq.State }

func newStory() *story {
	s := &story{hq.New("test", plan.Digest{1})}
	file := must(fleet.Parse("fleet.yaml", []byte("plants: [{id: p1, lines: [{id: l1, nodes: 5}]}, {id: p2, lines: [{id: l1, nodes: 5}]}]")))
	s.do(publish("v1", 1), publish("v2", 2), publish("v3", 3), hq.ApplyFleet{File: file, Initial: "v1"}, start("v3"), hq.Cancel{Version: "v3"})
	return s
}

func publish(v plan.Version, content byte) hq.Command {
	return hq.Publish{Version: v, Model: plan.Model{Digest: plan.Digest{content}, Size: 1}}
}

func start(v string) hq.Command {
	return hq.Start{Spec: must(hq.ParseSpec("rollout.yaml", []byte("version: "+v+"\nwaves: [{on: [p1]}, {on: [p2]}]")))}
}

// do returns the epoch after the first command.
func (s *story) do(commands ...hq.Command) (first plan.Epoch) {
	for _, c := range commands {
		next, _, err := s.Enact(hq.Request{By: "ann", Time: time.Unix(2e9, 0), Reason: "a reason", Command: c})
		s.State = must(next, err)
		first = coverage.Earlier(first, s.Epoch)
	}
	return first
}

func (s *story) promote(v plan.Version) {
	for r := s.Rollouts[v]; r.Phase.Active(); r = s.Rollouts[v] {
		s.do(hq.Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: s.Seq, Decision: gate.Decision{Outcome: gate.Advance}})
	}
}

// learned returns the history of an agent that has seen only this plan.
func learned(p *plan.Plan) *history {
	l := &Ledger{history: newHistory()}
	l.learn(p)
	return l.history
}

// Each story returns the epoch at which v2 could first have served. The agent has a new disk, and sees only the last plan.
func TestGapsAreNamedFromAVersionsFirstRolloutOn(t *testing.T) {
	cancel, rollback := hq.Cancel{Version: "v2"}, hq.Rollback{Version: "v2"}
	restored := func(s *story) plan.Epoch {
		backup := s.State
		first := s.do(start("v2"), cancel)
		lost := s.State
		s.State = backup
		s.do(hq.Open{Run: 1, Copies: []*hq.State{lost}}, start("v2"))
		return first
	}
	for name, tell := range map[string]func(*story) plan.Epoch{
		"still to come here":      func(s *story) plan.Epoch { return s.do(start("v2")) },
		"withdrawn before here":   func(s *story) plan.Epoch { return s.do(start("v2"), rollback) },
		"withdrawn and never run": func(s *story) plan.Epoch { return s.do(rollback) },
		"withdrawn once good":     func(s *story) plan.Epoch { defer s.do(rollback); defer s.promote("v2"); return s.do(start("v2")) },
		"good at the second try":  func(s *story) plan.Epoch { defer s.promote("v2"); return s.do(start("v2"), cancel, start("v2")) },
		"named by a rollback":     func(s *story) plan.Epoch { return s.do(start("v2"), cancel, hq.Rollback{Version: "v1", To: "v2"}) },
		"good without a rollout":  func(s *story) plan.Epoch { return s.do(hq.Rollback{Version: "v1", To: "v2"}) },
		"forgotten in a restore":  restored,
		"known only to a plant": func(s *story) plan.Epoch {
			backup := *s.State
			backup.Models = map[plan.Version]api.ModelRecord{"v1": s.Models["v1"]}
			first := s.do(start("v2"), rollback)
			p2 := s.Plan("p2")
			s.State = &backup
			s.do(hq.Open{Run: 1, Foreign: p2.Epoch}, hq.Diverge{Divergence: hq.Divergence{Plant: "p2", Plan: p2, Points: []plan.Point{p2.Point()}}})
			return first
		},
	} {
		s := newStory()
		first := tell(s)
		if r := learned(s.Plan("p2")).Versions["v2"]; !r.meets(coverage.Hole{Before: first}) || r.meets(coverage.Hole{Before: first - 1}) {
			t.Errorf("%s: v2 is first at epoch %d, and the agent has %+v", name, first, r)
		}
	}
}

func TestEveryGapIsNamedIfThePlanDoesNotSayOrTheRecordsKnowBetter(t *testing.T) {
	s := newStory()
	first := s.do(start("v2"))
	stored := *s.Plan("p1")
	stored.First = nil
	older, stamped := learned(&stored), learned(s.Plan("p1"))
	stamped.noteVersion("v2", lifetime{Stamped: first - 1})
	for _, h := range []*history{older, stamped} {
		if r := h.Versions["v2"]; !r.meets(coverage.Hole{Before: 1}) {
			t.Errorf("got %+v", r)
		}
	}
}
