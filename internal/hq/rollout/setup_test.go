package rollout

import (
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// The rules that span reports and time are tested by the scripts of package status.

type fataler interface {
	Helper()
	Fatal(args ...any)
}

func request(c Command) Request {
	return Request{By: "ann", Time: time.Unix(2e9, 0), Reason: "a reason", Command: c}
}

// commit applies each command in turn.
func commit(t fataler, s *State, commands ...Command) *State {
	t.Helper()
	for _, c := range commands {
		req := request(c)
		if _, starts := c.(Start); starts {
			req.Reason += fmt.Sprint(" of change ", s.Seq+1) // or it would be a job that runs again
		}
		next, _, err := s.Enact(req)
		if err != nil {
			t.Fatal(err)
		}
		if next.Epoch != s.Epoch && len(next.Fleet.Plants) < 10 {
			checkPlanEpochs(t, s, next)
		}
		s = next
	}
	return s
}

func publish(v plan.Version) Publish {
	return Publish{Version: v, Model: plan.Model{Digest: sha256.Sum256([]byte(v)), Size: 1}}
}

func start(t fataler, text string) Start {
	t.Helper()
	spec, err := ParseSpec("rollout.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return Start{Spec: spec}
}

func fleetFile(t fataler, text string) *fleet.File {
	t.Helper()
	file, err := fleet.Parse("fleet.yaml", []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return file
}

// founded returns the fleet on v1, with v2 published.
func founded(t fataler, text string) *State {
	t.Helper()
	return commit(t, New("test", plan.Digest{1}), publish("v1"), publish("v2"), ApplyFleet{File: fleetFile(t, text), Initial: "v1"})
}

// grid is a fleet file with five nodes a line.
func grid(plants, lines int) string {
	var b strings.Builder
	b.WriteString("plants:\n")
	for p := range plants {
		fmt.Fprintf(&b, "- id: p%d\n  lines:\n", p+1)
		for l := range lines {
			fmt.Fprintf(&b, "  - {id: l%d, nodes: 5}\n", l+1)
		}
	}
	return b.String()
}

func judgement(s *State, v plan.Version, outcome gate.Outcome) Judgement {
	r := s.Rollouts[v]
	j := Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: s.Seq, Decision: gate.Decision{Outcome: outcome}, Taken: map[fleet.LineID]plan.Epoch{}}
	for line := range s.Good[""] {
		j.Taken[line] = r.Since
	}
	return j
}

// release takes a version through the default waves, with the same evidence at each gate.
func release(t fataler, s *State, v plan.Version, evidence gate.Evidence) *State {
	t.Helper()
	s = commit(t, s, publish(v), start(t, "version: "+string(v)))
	for s.Rollouts[v].Phase.Active() {
		j := judgement(s, v, gate.Advance)
		j.Decision.Evidence = evidence
		s = commit(t, s, j)
	}
	return s
}

var everything = []fleet.Scope{fleet.Everything}
