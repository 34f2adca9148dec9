package catchup

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// after applies the commands. The clock stands still, as one that has gone back with the disks would seem to.
func after(s *rollout.State, commands ...rollout.Command) *rollout.State {
	for _, c := range commands {
		req := rollout.Request{By: "ann", Time: time.Unix(2e9, 0), Reason: "a reason", Command: c}
		if s.Blank() {
			req.Founds = 1
		}
		next, _, err := s.Enact(req)
		s = must(next, err)
	}
	return s
}

func publish(v plan.Version) rollout.Publish {
	return rollout.Publish{Version: v, Model: plan.Model{Digest: sha256.Sum256([]byte(v)), Size: 1}}
}

func fleetOf(settings string, lines int) rollout.ApplyFleet {
	text := settings + "plants:\n"
	for _, plant := range plants {
		text += fmt.Sprintf("- id: %s\n  lines:\n", plant)
		for line := range lines {
			text += fmt.Sprintf("  - {id: l%d, nodes: 2}\n", line+1)
		}
	}
	return rollout.ApplyFleet{File: must(fleet.Parse("fleet.yaml", []byte(text))), Retire: []fleet.Scope{fleet.Everything}}
}

func start(v plan.Version) rollout.Start {
	return rollout.Start{Spec: must(rollout.ParseSpec("rollout.yaml", []byte("waves: [{on: '*'}]\nversion: "+v)))}
}

func ship(s *rollout.State, v plan.Version) *rollout.State {
	s = after(s, publish(v), start(v))
	passed := rollout.Judgement{Rollout: s.Rollouts[v].Release, Wave: 1, Seq: s.Seq, Decision: gate.Decision{Outcome: gate.Advance}}
	passed.Taken = map[fleet.LineID]plan.Epoch{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		passed.Taken[line.ID] = s.Epoch
	}
	return after(s, passed)
}

func token(name string, role plan.Role, plant fleet.PlantID) rollout.Command {
	return rollout.Trust(trust.CreateToken{Name: name, Role: role, Plant: plant, Hash: sha256.Sum256([]byte(name))})
}

func enrol(name string, key plan.KeyID) rollout.Command {
	return rollout.Trust(trust.Enrol{Applicants: []trust.Applicant{{Name: name, Key: key, Certified: true}}})
}

const node = "p1/l1/n1"

var plants = []fleet.PlantID{"p1", "p2", "p3"}

func blank() *rollout.State { return rollout.New("test", plan.Digest{1}) }

func founded() *rollout.State {
	file := fleetOf("", 2)
	file.Initial = "v1"
	s := after(blank(), publish("v1"), file, enrol(node, "first"))
	for _, plant := range plants {
		s = after(s, enrol(string(plant)+"/site/1", plan.KeyID(plant)))
	}
	return s
}

// closedHQ is the leader of an HQ that has just started.
type closedHQ struct {
	*rollout.State
	*Roll
}

// hear takes a call from a plant whose copy and plan are those of a state.
func (h *closedHQ) hear(plant fleet.PlantID, has *rollout.State) {
	from, at := Agent{plant, 1}, has.Point()
	h.Hear(from, health.Agent{Epoch: at.Epoch, Mark: at.Mark, Run: at.Run, Copy: &plan.LogPosition{Head: has.Head()}})
	if h.Wants(h.State, 0, true, from) && h.Show(h.State, has) {
		h.State = h.CatchUp(has)
	}
}

func (h *closedHQ) waiting(now time.Duration) string {
	_, waiting := h.Roll.Decide(h.State, 0, nil, now)
	return waiting
}

func (h *closedHQ) open(t *testing.T) *rollout.State {
	t.Helper()
	h.waiting(0)
	open, waiting := h.Roll.Decide(h.State, 0, nil, Grace)
	if waiting != "" {
		t.Fatal(waiting)
	}
	open.Run = 2
	return after(h.State, open)
}

// losses are the ways in which HQ comes to be behind, given what its old disks or its backup hold.
var losses = map[string]func(old *rollout.State) *rollout.State{
	"snapshots":   func(old *rollout.State) *rollout.State { return old },
	"empty disks": func(*rollout.State) *rollout.State { return blank() },
	"a restore": func(old *rollout.State) *rollout.State {
		return must(blank().Restore(old, rollout.RescueStep{What: "restored"}, true))
	},
}

// Each of these once gave a wrong answer, when HQ acted on an old state and merged its plants' plans afterwards.
func TestACommandAfterALossActsAsIfNothingHadBeenLost(t *testing.T) {
	old := founded()
	replaced := after(old, rollout.Trust(trust.RevokeMachines{Names: []string{node}}), enrol(node, "second"))
	serves := func(line fleet.LineID, v plan.Version) func(*rollout.State) bool {
		return func(s *rollout.State) bool { return s.Releases(fleet.TrackID{Line: line}).Target().Version == v }
	}
	busy := old
	for i := range 64 {
		busy = after(busy, token(fmt.Sprint("shift", i), plan.Labels, "p2"))
	}
	for name, c := range map[string]struct {
		lost     *rollout.State
		commands []rollout.Command
		holds    func(*rollout.State) bool
	}{
		"the file of a finished rollout changes nothing": {
			ship(old, "v2"), []rollout.Command{start("v2")}, func(s *rollout.State) bool { return s.Rollouts["v2"].Phase == api.Done },
		},
		"a new token stays, however many epochs were lost": {
			busy, []rollout.Command{token("new", plan.Labels, "p1")}, func(s *rollout.State) bool { return len(s.Plan("p1").Tokens) == 1 },
		},
		"the old fleet file stands, with its lines and settings": {
			after(old, fleetOf("settings: {health_max_age: 7m}\n", 1)), []rollout.Command{fleetOf("", 2)},
			func(s *rollout.State) bool { return len(s.Fleet.Diff(old.Fleet)) == 0 },
		},
		"a line that is listed again gets the version that it left on": {
			after(ship(old, "v2"), fleetOf("", 1)), []rollout.Command{fleetOf("", 2)}, serves("p1/l2", "v2"),
		},
		"so does one that leaves afterwards": {ship(old, "v2"), []rollout.Command{fleetOf("", 1), fleetOf("", 2)}, serves("p1/l2", "v2")},
		"a rollback names the version of every line": {
			ship(ship(old, "v2"), "v3"), []rollout.Command{rollout.Rollback{Version: "v3", To: "v1"}}, serves("p3/l1", "v1"),
		},
		"a rollback awaits the lines of a lost rollout": {
			after(old, publish("v2"), start("v2")), []rollout.Command{rollout.Rollback{Version: "v2"}},
			func(s *rollout.State) bool { return len(s.Withdrawn["v2"].Exposed) > 0 },
		},
		"a rollback takes a name of the files that only the lost history had": {
			after(old, publish("v2"), rollout.Publish{Version: "twin", Model: publish("v2").Model}), []rollout.Command{rollout.Rollback{Version: "v2"}},
			func(s *rollout.State) bool { return s.IsWithdrawn("twin") },
		},
		"revoking a name ends its replacement": {
			replaced, []rollout.Command{rollout.Trust(trust.RevokeMachines{Names: []string{node}})},
			func(s *rollout.State) bool { return slices.Contains(s.Plan("p1").Revoked, "second") },
		},
		"a replacement that nobody revokes stays": {
			replaced, nil, func(s *rollout.State) bool { return slices.Equal(s.Plan("p1").Revoked, []plan.KeyID{"first"}) },
		},
		"the admin who has taken over is the only one": {
			after(old, token("dana", plan.Admin, ""), rollout.Trust(trust.RevokeToken{Name: rollout.FirstAdmin})), nil,
			func(s *rollout.State) bool {
				return s.Tokens["dana"].Revoked.IsZero() && !s.Tokens[rollout.FirstAdmin].Revoked.IsZero()
			},
		},
	} {
		for loss, goBack := range losses {
			t.Run(name+", after "+loss, func(t *testing.T) {
				h := closedHQ{goBack(old), NewRoll()}
				h.hear("p2", old)
				h.hear("p1", c.lost)
				s := after(h.open(t), c.commands...)
				// The plant that was cut off, and a newer backup, bring nothing.
				if !s.Knows("p3", c.lost.Point()) || !s.Continues(c.lost.Head()) || !c.holds(s) {
					t.Errorf("it does not hold after %s", s.Describe(old))
				}
			})
		}
	}
}

func TestALateCopyEndsNoSessionThatBeganAfterItsRevocation(t *testing.T) {
	const ann = "ann@example.com"
	old := founded()
	lost := after(old, rollout.Trust(trust.RevokeToken{Name: ann}))
	h := closedHQ{old, NewRoll()}
	h.hear("p1", lost)
	h.hear("p2", old)
	s := h.open(t)
	session := s.SignedOut[ann]
	if s = after(s, rollout.Bury{Plant: "p3", Copy: lost}); s.SessionEnded(ann, session) || !s.SessionEnded(ann, old.SignedOut[ann]) {
		t.Errorf("her sessions count from %d, and she has signed on at %d", s.SignedOut[ann], session)
	}
}

func TestHQOpensOnceAllPlantsHaveCalledOrHalfAndTheGraceIsOver(t *testing.T) {
	s := founded()
	h := closedHQ{s, NewRoll()}
	h.hear("p1", s)
	if waiting := h.waiting(time.Hour); !strings.Contains(waiting, "half of its 3 plants. It waits for p2, p3") {
		t.Errorf("with one plant: %q", waiting)
	}
	h.Hear(Agent{"p2", 1}, health.Agent{Booting: true})
	if h.waiting(time.Hour) == "" || h.waiting(2*time.Hour) == "" {
		t.Error("an agent counts that has yet to hear its plant")
	}
	h.hear("p2", s)
	if h.waiting(3*time.Hour) == "" || h.waiting(3*time.Hour+Grace) != "" {
		t.Error("with two plants, it does not wait for just the grace")
	}
	without, _ := h.Roll.Decide(s, 0, nil, 4*time.Hour)
	h.hear("p3", s)
	with, waiting := h.Roll.Decide(s, 0, nil, 3*time.Hour)
	with.Run, without.Run = 2, 2
	if waiting != "" || after(s, with).Epoch != s.Epoch || after(s, without).Epoch < 1e12 {
		t.Errorf("with all plants it waits (%q) or leaps, or without one it does not leap", waiting)
	}
}

func TestAnOldLogWaitsForThePlantsThatTheIdentityFolderRemembers(t *testing.T) {
	if _, waiting := NewRoll().Decide(after(blank(), publish("v1")), 0, plants, time.Hour); waiting == "" {
		t.Error("it opens")
	}
}

func TestHQWaitsForACopyOnItsWayButNotForEver(t *testing.T) {
	s := founded()
	h := closedHQ{s, NewRoll()}
	h.hear("p1", s)
	h.hear("p2", s)
	h.Hear(Agent{"p3", 1}, health.Agent{Copy: &plan.LogPosition{Head: after(s, publish("v2")).Head()}})
	if h.waiting(0) == "" || h.waiting(showPatience) == "" || h.waiting(Grace+showPatience) != "" {
		t.Errorf("in the end it says %q", h.waiting(Grace+showPatience))
	}
}

func TestCopiesThatConflictWaitForAnAdminAndNoRollbackIsLost(t *testing.T) {
	old := after(founded(), publish("bad"), publish("worse"))
	one, other := after(ship(old, "v2"), rollout.Rollback{Version: "bad"}), after(ship(old, "v3"), rollout.Rollback{Version: "worse"})
	for want, choose := range map[plan.Version]func(*rollout.State) *rollout.State{
		"v2": func(s *rollout.State) *rollout.State {
			return s.Rescued(rollout.RescueStep{What: "forced", Opens: true})
		},
		"v3": func(s *rollout.State) *rollout.State {
			return must(s.Restore(other, rollout.RescueStep{What: "restored"}, true))
		},
	} {
		h := closedHQ{old, NewRoll()}
		call := func() {
			h.hear("p1", one)
			h.hear("p2", other)
			h.hear("p3", old)
		}
		call()
		if waiting := h.waiting(time.Hour); !strings.Contains(waiting, "two histories") || !strings.Contains(waiting, "The copy in p2") {
			t.Fatalf("HQ says %q", waiting)
		}
		if ended := h.Answer(h.State, "p3").Withdrawn; !slices.Contains(ended, "bad") || !slices.Contains(ended, "worse") {
			t.Errorf("meanwhile a plant hears only of %v", ended)
		}
		if _, err := h.Restore(other, rollout.RescueStep{}, false); !errors.Is(err, rollout.ErrRefused) || !strings.Contains(err.Error(), "rolled back bad") {
			t.Errorf("a restore without --replace gives %v", err)
		}
		h = closedHQ{choose(h.State), NewRoll()}
		call()
		s := h.open(t)
		if got := s.Releases(fleet.TrackID{Line: "p3/l1"}).Target().Version; got != want || !s.IsWithdrawn("bad") || !s.IsWithdrawn("worse") || !s.Supersedes(one.Head()) || !s.Supersedes(other.Head()) {
			t.Errorf("the fleet is on %s, not %s, or something is not buried: %s", got, want, s.Describe(old))
		}
	}
}

func TestBuryingTwiceMakesNoSecondNote(t *testing.T) {
	old := founded()
	lost := after(old, publish("v2"))
	s := after(old, rollout.Open{Run: 2}, rollout.Bury{Copy: lost}, rollout.Bury{Copy: lost}, rollout.Bury{Copy: after(lost, publish("v3"))})
	if notes := rollout.Search(s, s.History, api.HistoryQuery{Search: "in another history: published", Limit: 9}); len(notes) != 2 {
		t.Errorf("the history has %s", s.Describe(old))
	}
}

func TestARejoinNeedsLeaveToDeleteRecordsAndGivesNoNameTwoMeanings(t *testing.T) {
	old := founded()
	longer := fleetOf("", 2)
	longer.File.Plants[0].Retention = 365 * 24 * time.Hour
	rejoin := func(s, lost *rollout.State, shorten bool) error {
		d := rollout.Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}
		_, _, err := s.Enact(rollout.Request{Reason: "a reason", Command: rollout.Rejoin{Divergence: d, ShortenRetention: shorten}})
		return err
	}
	s := after(old, rollout.Open{Run: 2})
	if err := rejoin(s, after(old, longer), false); err == nil || !strings.Contains(err.Error(), "--shorten-retention") || rejoin(s, after(old, longer), true) != nil {
		t.Errorf("a shorter retention gives %v", err)
	}
	s = after(s, rollout.Publish{Version: "v2", Model: publish("other").Model}, start("v2"))
	lost := ship(old, "v2")
	s = after(s, rollout.Rejoin{Divergence: rollout.Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}}})
	if _, listed := s.Plan("p1").Models["v2"]; listed {
		t.Error("the plant gets other files as v2")
	}
}

func TestHQWaitsAFewSecondsForTheListsOfEitherAgent(t *testing.T) {
	s, second := after(founded(), enrol("p1/site/2", "mate")), Agent{"p1", 2}
	h := &closedHQ{s, NewRoll()}
	for _, plant := range plants {
		h.hear(plant, s)
	}
	h.Hear(second, health.Agent{})
	h.AwaitLists(second)
	if first, last := h.waiting(0), h.waiting(Grace); first == "" || last != "" {
		t.Errorf("it says %q, and in the end %q", first, last)
	}
}
