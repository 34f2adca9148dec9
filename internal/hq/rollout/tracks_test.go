package rollout

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// commandOn draws a command about the versions of one model name.
func commandOn(t *rapid.T, s *State, name string) Command {
	version := rapid.SampledFrom([]plan.Version{plan.Version(name + "1"), plan.Version(name + "2"), plan.Version(name + "3")})
	v, other := version.Draw(t, "version"), version.Draw(t, "other")
	line := rapid.SampledFrom([]fleet.LineID{"p1/l1", "p1/l2"}).Draw(t, "line")
	begin := startOn(t, v, "'*'")
	begin.Spec.Running = map[fleet.LineID]bool{line: true}
	commands := []Command{
		begin, begin, begin, startOn(t, v, "'*'"), Rollback{Version: v}, Rollback{Version: v, To: other}, Lift{Version: v, Scope: fleet.Everything},
		Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: v}}, ApplyFleet{File: s.Fleet, Initial: v},
	}
	if r := s.Rollouts[v]; r != nil {
		advance := Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: s.Seq, Decision: gate.Decision{Outcome: gate.Advance}}
		commands = append(commands, advance, advance, advance, Cancel{v}, Skip{v, fleet.Scope(line)},
			PlanWaves{r.Release, begin.Spec.Running}, ParkLine{r.Release, r.Wave(), line}, Wake{r.Release, []fleet.LineID{line}},
			Take{s.NameOf(v), map[fleet.LineID]plan.Epoch{line: r.Since}}, HoldFleet{Release: r.Release, Ground: plan.GroundSurge, Seq: s.Seq})
	}
	return rapid.SampledFrom(commands).Draw(t, "command")
}

// allOf describes all that HQ and the plant's plan have of one model name.
func allOf(t *rapid.T, s *State, model fleet.ModelName) string {
	p := s.Plan("p1")
	all := []any{p.Lines[0].Track(model), p.Lines[1].Track(model)}
	for _, line := range p.Lines {
		for _, r := range line.Track(model).Releases() {
			if p.Models[r.Version].Name != model {
				t.Fatalf("%s has %s under the name %s", line.ID, r.Version, model)
			}
		}
	}
	for _, v := range slices.Sorted(maps.Keys(s.Models)) {
		if s.NameOf(v) == model {
			holds := without(p.Holds, func(h plan.HoldRecord) bool { return h.Version != v })
			all = append(all, s.Models[v], s.Rollouts[v], s.Targets[v], s.IsWithdrawn(v), s.WithdrawnIn("p1", v), len(holds))
		}
	}
	text, err := json.Marshal(all)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// The names have the same files, which is where they are most easily mixed up.
func TestNoCommandOnOneModelNameChangesAnother(t *testing.T) {
	names := []string{"inspect", "shaft"}
	first := New("test", plan.Digest{1})
	first.Runs.Current = 1
	for _, name := range names {
		model, _ := fleet.ParseModelName(name)
		for number := range byte(3) {
			first = commit(t, first, Publish{Version: plan.Version(fmt.Sprint(name, number+1)), Model: plan.Model{Name: model, Digest: plan.Digest{number + 1}}})
		}
	}
	file := fleetFile(t, "plants: [{id: p1, lines: [{id: l1, nodes: 2, models: &all [inspect, shaft]}, {id: l2, nodes: 2, models: *all}]}]")
	first = commit(t, first, ApplyFleet{File: file, Initials: []plan.Version{"inspect1", "shaft1"}})
	rapid.Check(t, func(t *rapid.T) {
		s := first
		for range 40 {
			i := rapid.IntRange(0, 1).Draw(t, "name")
			other, _ := fleet.ParseModelName(names[1-i])
			command, before := commandOn(t, s, names[i]), allOf(t, s, other)
			s, _, _ = s.Enact(Request{By: FirstAdmin, Reason: "test", Command: command})
			if after := allOf(t, s, other); after != before {
				t.Fatalf("%+v has changed %s from\n%s\nto\n%s", command, other, before, after)
			}
		}
	})
}

func TestAPlanHasANamedTracksOlderReleasesOnceRollbacksLeadToThem(t *testing.T) {
	s := New("test", plan.Digest{1})
	s.Runs.Current = 1
	for number := range byte(7) {
		v := plan.Version(fmt.Sprint("s", number))
		s = commit(t, s, Publish{Version: v, Model: plan.Model{Name: "shaft", Digest: plan.Digest{number + 1}}})
		if number == 0 {
			s = commit(t, s, ApplyFleet{File: fleetFile(t, "plants: [{id: p1, lines: [{id: l1, nodes: 2, models: [shaft]}]}]"), Initial: v})
		} else {
			s = ship(t, s, v, "p1")
			s = commit(t, s, Take{"shaft", map[fleet.LineID]plan.Epoch{"p1/l1": s.Rollouts[v].Since}})
		}
	}
	for want, s := range map[string]*State{"[s3 s4 s5 s6]": s, "[s2 s3 s4 s5]": commit(t, s, Rollback{Version: "s6"})} {
		if got := fmt.Sprint(slices.Sorted(maps.Keys(s.Plan("p1").Models))); got != want {
			t.Errorf("the plan has %s, want %s", got, want)
		}
	}
}
