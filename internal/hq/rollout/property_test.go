package rollout

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/quality"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// TestRandomCommands checks what must hold after any sequence of commands. A follower that knows the state and the
// changes only by their encodings must keep up.
func TestRandomCommands(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := commit(t, founded(t, grid(3, 2)), tuned("v3", 1, nil), tuned("v4", 1, map[fleet.Scope]string{"p1/l1": "a"}))
		s.Runs.Current = 1000
		if rapid.IntRange(0, 3).Draw(t, "promotion needs a window") == 0 {
			s = commit(t, s, start(t, "{version: v2, waves: [{on: '*'}]}"), ApplyFleet{File: fleetFile(t, withShutWindow(grid(3, 3)))})
		} else if rapid.Bool().Draw(t, "variants") {
			s = commit(t, s, withVariants("v5", "orin", "xeon", "any"), ApplyFleet{File: fleetFile(t, withNode(grid(3, 2), orin)), Retire: everything})
		}
		past, spare := []*State{s}, map[versionOn]bool{}
		for range 40 {
			c := drawCommand(t, s, past)
			if _, restore := c.(Open); restore || rapid.IntRange(0, 19).Draw(t, "snapshots") == 0 {
				s = rapid.SampledFrom(past).Draw(t, "backup")
			}
			snapshot := marshal(t, s)
			change, _, err := s.Decide(request(c))
			if err != nil && !errors.Is(err, ErrBadInput) && !errors.Is(err, ErrRefused) {
				t.Fatalf("%T gives an error of no known kind: %v", c, err)
			}
			if change == nil {
				continue
			}
			next, _ := s.Apply(change)
			if !bytes.Equal(snapshot, marshal(t, s)) {
				t.Fatalf("%T modified the state before it", c)
			}
			if !bytes.Equal(marshal(t, follow(t, s, change)), marshal(t, next)) {
				t.Fatalf("a follower disagrees after %T", c)
			}
			checkChange(t, s, next)
			checkDeleted(t, next, spare)
			checkHolds(t, s, c, next)
			checkRepeat(t, c, next)
			checkSet(t, s, c, next)
			checkEvidence(t, next)
			checkVariants(t, s, c, next)
			s, past = next, append(past, next)
		}
	})
}

func marshal(t *rapid.T, v any) []byte {
	data, err := json.Marshal(v)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

func follow(t *rapid.T, s *State, c *Change) *State {
	snapshot, _ := s.Encode()
	entry, _ := c.Encode()
	s, stateErr := DecodeState(snapshot)
	c, changeErr := DecodeChange(entry)
	if stateErr != nil || changeErr != nil {
		t.Fatal(stateErr, changeErr)
	}
	next, _ := s.Apply(c)
	return next
}

func drawCommand(t *rapid.T, s *State, past []*State) Command {
	version := rapid.SampledFrom([]plan.Version{"v1", "v2", "v3", "v4", "v5"})
	v, other := version.Draw(t, "version"), version.Draw(t, "other")
	plant := rapid.SampledFrom([]fleet.PlantID{"p1", "p2", "p3"}).Draw(t, "plant")
	waves := rapid.SampledFrom([]string{
		"", "waves: [{on: p1/l1}]", "waves: [{on: p2, shadow: true}, {on: p2, approve: true}]", `waves: [{on: p1/l2}, {on: "*"}]`,
	}).Draw(t, "waves")
	begin := start(t, fmt.Sprintf("version: %s\n%s", v, waves))
	begin.Spec.Emergency = rapid.IntRange(0, 4).Draw(t, "emergency") == 4
	roster := grid(rapid.IntRange(2, 3).Draw(t, "plants"), rapid.IntRange(1, 3).Draw(t, "lines"))
	if rapid.Bool().Draw(t, "shut window") {
		roster = withShutWindow(roster)
	}
	file := fleetFile(t, roster)
	scope := fleet.Scope(plant) + rapid.SampledFrom([]fleet.Scope{"", "/l1", "/l2"}).Draw(t, "line")
	kind := rapid.SampledFrom([]plan.LocalKind{plan.OperatorRollback, plan.CountsRollback, plan.DisagreementAlarm}).Draw(t, "kind")
	commands := []Command{
		begin, begin, publish(v), ApplyFleet{File: file, Initial: v, Retire: everything}, Pause{v}, Resume{Version: v}, Approve{v}, Cancel{v}, Advance{Version: v},
		Excuse{v, fleet.Scope(plant)}, Rollback{Version: v}, Rollback{Version: v, To: other, WithoutFallback: true}, DeleteModel{v},
		CreateToken{string(v), plan.Labels, plant, publish(v).Model.Digest, 0, nil}, RevokeToken{string(v)},
		Heard{Plant: plant, Local: plan.Local{Kind: kind, Version: v}},
		set(v, other), Rollback{Versions: []plan.Version{v, other, "v2"}, WithoutFallback: true},
		Skip{v, scope}, Lift{Version: v, Scope: scope}, Freeze{}, Unfreeze{},
		Open{Run: plan.RunID(len(past)), Copies: past[len(past)-1:]},
	}
	commands = append(commands, drawVariants(t, v, plant, roster)...)
	var moves []Command
	for _, r := range s.Active() {
		passes := judgement(s, r.Version, gate.Advance)
		if line := fleet.LineID(scope); s.Targets[r.Version].Lines[line] != (Place{}) {
			passes.Decision.Untried = []fleet.LineID{line}
			delete(passes.Taken, line)
		}
		moves = append(moves, passes, passes, alarmOf(s, r.Version, scope), ApplyFleet{File: file, Initial: r.Version, Retire: everything})
	}
	if p := rapid.SampledFrom(past).Draw(t, "shown").Plan(plant); p != nil && !s.Knows(plant, p.Point()) {
		d := Divergence{Plant: plant, Plan: p, Points: []plan.Point{p.Point()}}
		moves = append(moves, Diverge{d}, Rejoin{d, everything, true})
	}
	if len(moves) > 0 && rapid.Bool().Draw(t, "move") {
		commands = moves
	}
	return rapid.SampledFrom(commands).Draw(t, "command")
}

func checkChange(t *rapid.T, before, after *State) {
	if after.Epoch < before.Epoch {
		t.Fatalf("the epoch fell from %d to %d", before.Epoch, after.Epoch)
	}
	for v := range before.Withdrawn {
		if !after.IsWithdrawn(v) {
			t.Fatalf("%s is no longer withdrawn", v)
		}
	}
	checkPlanEpochs(t, before, after)
	for _, plant := range after.Fleet.Plants {
		p := after.Plan(plant.ID)
		if after.Epoch == before.Epoch && !bytes.Equal(marshal(t, p), marshal(t, before.Plan(plant.ID))) {
			t.Fatalf("the plan of %s changed within epoch %d", plant.ID, after.Epoch)
		}
		if p == nil {
			continue
		}
		for _, line := range p.Lines {
			checkLine(t, after, p, line)
			checkStanding(t, after, p, line.ID)
		}
		for v := range p.Models {
			if slices.Contains(p.Withdrawn, v) || after.Models[v].Deleted != slices.Contains(p.Deleted, v) {
				t.Fatalf("the plan of %s names %s, which is withdrawn, or errs on whether it is deleted", plant.ID, v)
			}
		}
	}
}

type versionOn struct {
	line    fleet.LineID
	version plan.Version
}

// checkDeleted checks that a line's plan names a deleted version only if the line could spare it: its plant had rolled it back,
// or it lay below all that HQ keeps. spare remembers those, since later rollbacks can uncover them.
func checkDeleted(t *rapid.T, s *State, spare map[versionOn]bool) {
	for _, plant := range s.Fleet.Plants {
		for _, line := range s.Plan(plant.ID).Lines {
			track := line.Track("")
			check := func(v plan.Version, mayGo bool) {
				if !s.Models[v].Deleted {
					return
				}
				on := versionOn{line.ID, v}
				spare[on] = spare[on] || mayGo
				if !spare[on] {
					t.Fatalf("%s may need %s, which is deleted", line.ID, v)
				}
			}
			check(track.Prefetch, false)
			if track.Candidate != nil {
				check(track.Candidate.Version, false)
			}
			taken, missed := 0, 0
			for _, r := range track.Releases() {
				below := taken >= plan.StockedTaken || !r.Taken() && missed >= plan.StockedTaken
				check(r.Version, below || s.WithdrawnIn(plant.ID, r.Version))
				if r.Taken() {
					taken++
				} else {
					missed++
				}
			}
		}
	}
}

// checkHolds checks that only a lift ends an alarm, and that no wave gives a line a version that its own labels have yet to clear.
func checkHolds(t *rapid.T, before *State, c Command, after *State) {
	lift, _ := c.(Lift)
	// Another history can bring a later round of the same alarm, which takes its place.
	merges := false
	switch c.(type) {
	case Open, Diverge, Rejoin, Heard:
		merges = true
	}
	for _, h := range before.Holds {
		meant := lift.Version == h.Version && lift.Scope.Covers(string(h.Scope))
		stands := slices.ContainsFunc(after.Holds, func(now plan.HoldRecord) bool {
			return (now.Hold == h.Hold || merges && sameHold(now.Hold, h.Hold) && now.Round > h.Round && now.Alarm() && now.Files.Same(h.Files)) && after.HeldBy(now.Hold, after.Epoch)
		})
		if h.Unanswered() && !meant && !after.IsWithdrawn(h.Version) && !stands {
			t.Fatalf("%T ends the hold %+v", c, h)
		}
	}
	j, passes := c.(Judgement)
	if !passes || j.Wave == 0 || before.Rollouts[j.Rollout.Version].Waived == j.Wave {
		return
	}
	for line, place := range before.Targets[j.Rollout.Version].Lines {
		untried := slices.Contains(j.Decision.Untried, line) || place.First == j.Wave+1 && place.Live == place.First
		own := func(h plan.HoldRecord) bool { return h.Version == j.Rollout.Version && h.Scope == fleet.Scope(line) }
		// A rollback can put the line back on the version that a rollout brings again.
		taken := before.Fallbacks(fleet.TrackID{Line: line})
		isOnIt := len(taken) > 0 && taken[0].Version == j.Rollout.Version || before.unheld(line, taken).BeforeReturn().Version == j.Rollout.Version
		if untried && !isOnIt && !after.WithdrawnIn(line.Plant(), j.Rollout.Version) && !slices.ContainsFunc(after.Holds, own) {
			t.Fatalf("%s gets %s untried, and with no hold", line, j.Rollout.Version)
		}
	}
}

func withShutWindow(roster string) string {
	return strings.Replace(roster, "- id: p2\n", "- id: p2\n  time_zone: UTC\n  windows: ['12:00-13:00']\n", 1)
}

// checkEvidence checks that a skipped plant's tallies decide nothing.
func checkEvidence(t *rapid.T, s *State) {
	for _, r := range s.Rollouts {
		for _, scope := range r.Skipped {
			plant := fleet.PlantID(scope)
			tallies := quality.Plants{plant: {{Key: health.Key{Rollout: r.Since, Wave: 1}}}}
			if scope.Kind() == "plant" && len(s.Evidence(tallies, plant, r.Release)) > 0 {
				t.Fatalf("the counts of %s can decide on %s, which has skipped it", plant, r.Version)
			}
		}
	}
}

// checkRepeat checks that a person's command acts once.
func checkRepeat(t *rapid.T, c Command, after *State) {
	switch c.(type) {
	case Open, Diverge, Judgement:
		return
	}
	if again, result, _ := after.Decide(request(c)); again != nil {
		t.Fatalf("a repeat of %+v acts again: %s", c, result.Summary)
	}
}

func checkLine(t *rapid.T, s *State, p *plan.Plan, line plan.Line) {
	rollouts := 0
	for _, targets := range s.Targets {
		if _, ok := targets.Lines[line.ID]; ok {
			rollouts++
		}
	}
	if rollouts > 1 {
		t.Fatalf("%s is in %d rollouts, with the good versions %v", line.ID, rollouts, line.Good)
	}
	releases := line.Good
	if c := line.Candidate; c != nil {
		// A plan keeps what only its plant has rolled back, so a late offer can lie below that.
		above := slices.IndexFunc(releases, func(r plan.Release) bool {
			return !c.Late || r.Since <= c.Since || !s.WithdrawnIn(p.Plant, r.Version)
		})
		releases = slices.Insert(slices.Clone(releases), max(0, above), c.Release)
	}
	for i, r := range releases {
		if p.Models[r.Version].Size == 0 {
			t.Fatalf("%s may run %s, which its plan does not describe", line.ID, r.Version)
		}
		if i > 0 && r.Since > releases[i-1].Since {
			t.Fatalf("the versions of %s are not newest first: %v", line.ID, releases)
		}
	}
}

// checkStanding wants HQ and the line's plant to agree on what it should serve.
func checkStanding(t fataler, s *State, p *plan.Plan, line fleet.LineID) {
	words := func(st fence.Standing) string {
		text := fmt.Sprint(st.LastResort, st.Offer.Shadow, st.Offer.Late)
		for _, r := range append(st.BarredReleases(), st.Serves, st.Intended, st.Fallback, st.Offer.Release) {
			text += fmt.Sprint(" ", r.Version, "@", r.Since)
		}
		return text
	}
	if atHQ, inPlant := words(s.StandingOf(fleet.TrackID{Line: line})), words((&fence.Memory{Plan: p}).Line(line).Standing()); atHQ != inPlant {
		t.Fatal(line, "has the standing", atHQ, "at HQ, and by its plan", inPlant)
	}
}
