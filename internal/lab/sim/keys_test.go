package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/site/spare"
)

const seatName = "p1/l1/n1"

// seat is one node's name, the machines that hold it in turn, and what two agents and HQ know of them.
type seat struct {
	*rand.Rand
	books [2]spare.Book
	// states has every state of HQ, the present one last.
	states []*rollout.State
	// working is the key of the machine that runs, if any. Only a silent node is replaced.
	working plan.KeyID
	made    int
	// revoked has the keys that existed when a person revoked the name.
	revoked int
	events  []string
}

func (s *seat) hq() *rollout.State { return s.states[len(s.states)-1] }

func (s *seat) command(c rollout.Command) {
	if next, _, err := s.hq().Enact(rollout.Request{By: rollout.FirstAdmin, Reason: "it died", Command: c}); err == nil {
		s.states = append(s.states, next)
	}
}

func (s *seat) newKey() plan.KeyID {
	s.made++
	return plan.KeyID(fmt.Sprint("key", s.made))
}

// report tells HQ of an agent's spares. Answers get lost, so each may be reported again.
func (s *seat) report(b spare.Book) {
	for _, o := range b.Orders {
		if o.Key != "" {
			s.command(rollout.Trust(trust.Ratify{Node: seatName, Key: o.Key, Ends: o.Ends}))
		}
	}
}

func (s *seat) step() {
	i := s.IntN(2)
	book := &s.books[i]
	event := []string{"death", "admission", "admission", "poll", "share", "report", "report", "new agent", "revocation", "old HQ"}[s.IntN(10)]
	s.events = append(s.events, fmt.Sprint(event, " ", i+1))
	switch event {
	case "death":
		s.working = ""
	case "admission":
		if s.working == "" {
			s.working = s.newKey()
			order := spare.Order{Node: seatName, Time: time.Unix(s.Int64N(1e9), 0)} // the agents' clocks say nothing
			*book = book.Opening(order).Admitting(seatName, spare.Spare{Key: s.working})
		}
	case "poll":
		if s.working != "" {
			*book = book.With(spare.Book{Holders: []spare.Holder{{Node: seatName, Key: s.working}}})
		}
	case "share":
		*book = book.With(s.books[1-i])
	case "report":
		s.report(*book)
	case "new agent":
		*book = spare.Book{}
	case "revocation":
		s.revoked = s.made
		s.command(rollout.Trust(trust.RevokeMachines{Names: []string{seatName}}))
	case "old HQ":
		s.states = s.states[:1+s.IntN(len(s.states))]
	}
}

// breach says what is wrong once everybody has heard everybody, or returns "".
func (s *seat) breach() string {
	book := s.books[0].With(s.books[1])
	s.report(book)
	revoked := s.hq().Plan("p1").Revoked
	if s.working != "" && s.made > s.revoked && slices.Contains(slices.Concat(revoked, book.Ended()), s.working) {
		return "the working machine is shut out, and nobody revoked it"
	}
	m := s.hq().Machines[seatName]
	for _, o := range book.Orders {
		shown := m.Key == o.Key || slices.ContainsFunc(m.Rivals, func(r api.Rival) bool { return r.Key == o.Key })
		if !shown && !slices.Contains(revoked, o.Key) {
			return fmt.Sprintf("%s is trusted, and HQ does not show it", o.Key)
		}
		if i := slices.IndexFunc(o.Ends, func(key plan.KeyID) bool { return !slices.Contains(revoked, key) }); i >= 0 {
			return fmt.Sprintf("line mates still trust %s, which a spare has replaced", o.Ends[i])
		}
	}
	return ""
}

func TestNoOrderOfEventsShutsOutTheWorkingSpare(t *testing.T) {
	file := must(fleet.Parse("fleet.yaml", []byte("plants: [{id: p1, lines: [{id: l1, nodes: 2}]}]")))
	first := &seat{states: []*rollout.State{rollout.New("sim", plan.Digest{})}}
	first.command(rollout.Publish{Version: "v1", Model: plan.Model{Digest: plan.Digest{1}, Size: 1}})
	first.command(rollout.ApplyFleet{File: file, Initial: "v1"})
	first.command(rollout.Trust(trust.Enrol{Applicants: []trust.Applicant{{Name: seatName, Key: "key0", Certified: true}}}))
	for seed := range uint64(3000) {
		// An old HQ may be from before the first machine enrolled.
		s := &seat{Rand: rand.New(rand.NewPCG(seed, 0)), states: slices.Clone(first.states[2:]), working: "key0"}
		for range 30 {
			s.step()
		}
		if wrong := s.breach(); wrong != "" {
			t.Fatalf("breach in seed %d: %s, after %q", seed, wrong, s.events)
		}
	}
}
