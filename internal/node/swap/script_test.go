package swap

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

const self, mate fleet.NodeID = "p01/l01/n1", "p01/l01/n2"

// script plays all that is around one node: a disk that holds every model, two agents, and a line mate that always serves.
// Time stands still and no load ends unless the test says so.
type script struct {
	testing.TB
	node   *Node
	orders Orders
	now    time.Duration
	plan   *plan.Plan
	disk   Memory
	// A broken disk refuses every write, and a frozen one never answers.
	broken, frozen bool
	// lacks lists the versions that are not on the disk.
	lacks []plan.Version
	// lineMate, if set, is the answer that every Ask gets at once.
	lineMate *poll.LineMate
}

// serving returns a node that serves v1, its line's only version, at epoch 1.
func serving(t testing.TB, oneSlot bool) *script {
	s := &script{TB: t, plan: &plan.Plan{
		Epoch: 1, Settings: fleet.DefaultSettings(),
		Models: map[plan.Version]plan.Model{"v1": modelOf("v1")},
		Lines: []plan.Line{{
			Line: fleet.Line{ID: self.Line(), Nodes: []fleet.Node{{ID: self, OneSlot: oneSlot}, {ID: mate}}},
			Good: []plan.Release{{Version: "v1", Since: 1}},
		}},
	}}
	if !oneSlot {
		s.lineMate = &poll.LineMate{ID: mate, Serving: true}
	}
	s.boot()
	s.loads("v1")
	s.serves("v1")
	return s
}

func modelOf(v plan.Version) plan.Model {
	var m plan.Model
	copy(m.Digest[:], v)
	return m
}

// boot starts the node anew from its disk, and lets it catch up.
func (s *script) boot() {
	s.node = New(s.now, self, 1, 2, s.disk)
	s.step()
	s.confirm()
}

func (s *script) step() {
	for {
		s.orders = s.node.Step(s.now, func(d plan.Digest) bool {
			return !slices.ContainsFunc(s.lacks, func(v plan.Version) bool { return modelOf(v).Digest == d })
		})
		switch save := s.orders.Save; {
		case s.lineMate != nil && s.orders.Ask.Nonce != 0 && !s.node.quit.granted:
			s.node.LineMatesAnswered(s.orders.Ask.Nonce, []poll.LineMate{*s.lineMate})
		case save.Seq == s.node.disk.saved.Seq || s.frozen || s.broken && s.node.disk.failed:
			return
		case s.broken:
			s.node.Saved(save, errors.New("input/output error"))
		default:
			s.disk = save.Memory
			s.node.Saved(save, nil)
		}
	}
}

func (s *script) wait(d time.Duration) {
	s.now += d
	s.step()
}

// hear has the first agent answer a poll at once.
func (s *script) hear(a poll.Answer, opened *plan.Plan) {
	s.hearAt(0, 1, a, opened)
	s.step()
}

// hearAt has the agent with that number answer at the address with that index.
func (s *script) hearAt(index, number int, a poll.Answer, opened *plan.Plan) {
	a.Sender = fmt.Sprintf("%s/site/%d", self.Plant(), number)
	s.node.Answered(s.now, s.node.Poll(s.now, index), a, opened)
}

// confirm hands the node the newest plan, with HQ's lease that it is current.
func (s *script) confirm() { s.hear(s.confirmation(), s.plan) }

func (s *script) confirmation() poll.Answer {
	a := poll.Answer{View: poll.View{Epoch: s.plan.Epoch}, Plan: &plan.Signed{}, Confirmed: s.plan.Epoch, Copied: s.plan.Epoch}
	line := s.plan.Lines[0]
	if c := line.Candidate; c != nil {
		a.Starts = []plan.Version{c.Version}
	}
	for _, r := range only(line.Good, plan.Release.Taken) {
		a.Starts = append(a.Starts, r.Version)
	}
	return a
}

// commit makes the next plan, which the node does not have yet.
func (s *script) commit(change func(p *plan.Plan, line *plan.Line)) {
	p := *s.plan
	p.Epoch, p.Lines, p.Models = p.Epoch+1, slices.Clone(p.Lines), map[plan.Version]plan.Model{}
	line := &p.Lines[0]
	change(&p, line)
	for _, r := range line.Track("").Releases() {
		p.Models[r.Version] = modelOf(r.Version)
	}
	if c := line.Candidate; c != nil {
		p.Models[c.Version] = modelOf(c.Version)
	}
	s.plan = &p
}

func (s *script) rollOut(v plan.Version) {
	s.commit(func(p *plan.Plan, line *plan.Line) {
		line.Candidate = &plan.Candidate{Release: plan.Release{Version: v, Since: p.Epoch}, Wave: 1}
	})
	s.confirm()
}

// try takes a two-slot node all the way to serving a new candidate.
func (s *script) try(v plan.Version) {
	s.Helper()
	s.rollOut(v)
	s.loads(v)
	s.confirm()
	s.serves(v)
}

func (s *script) lineMateAnswers() {
	s.node.LineMatesAnswered(s.orders.Ask.Nonce, []poll.LineMate{{ID: mate, Serving: true}})
	s.step()
}

func (s *script) loading(v plan.Version) {
	s.Helper()
	if got := s.orders.Load.Version; got != v {
		s.Fatalf("the node loads %q, want %q", got, v)
	}
}

func (s *script) loads(v plan.Version) {
	s.Helper()
	s.loading(v)
	s.node.Loaded(s.now, s.orders.Load.ID, Succeeded)
	s.step()
}

func (s *script) serves(v plan.Version) {
	s.Helper()
	if got := s.orders.Duties[""].Version; got != v {
		s.Fatalf("the node serves %q, want %q", got, v)
	}
}

func (s *script) reports(cause health.Cause) {
	s.Helper()
	if got := s.node.Poll(s.now, 0).Poll.Report.Cause; got != cause {
		s.Fatalf("the node reports %q, want %q", got, cause)
	}
}

func (s *script) crash(v plan.Version) {
	s.track().Crashed(s.now, v)
	s.step()
}

func (s *script) failsToLoad(v plan.Version) {
	s.Helper()
	s.loading(v)
	s.node.Loaded(s.now, s.orders.Load.ID, Failed)
	s.step()
}

// crashForGood crashes a taken release, and again after the load that follows a first crash, so that it rests.
func (s *script) crashForGood(v plan.Version) {
	s.track().Crashed(s.now, v)
	s.crash(v)
}

func (s *script) marks(v plan.Version, marked bool) {
	s.Helper()
	if d := s.orders.Duties[""]; d.Version != v || d.Reinspect != marked {
		s.Fatalf("the node has the duty %+v, want %s with reinspect %v", d, v, marked)
	}
}

// track returns that of the default model name.
func (s *script) track() *Track { return s.node.Track("") }
