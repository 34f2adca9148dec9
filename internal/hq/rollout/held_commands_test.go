package rollout

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// alarmOf returns a plant's hold of the version's latest release.
func alarmOf(s *State, v plan.Version, scope fleet.Scope) Heard {
	h := s.nextHold(plan.Hold{Version: v, Since: s.Rollouts[v].Since, Scope: scope})
	return Heard{Plant: fleet.LineID(scope).Plant(), Local: h.Local(plan.GroundSurge)}
}

func TestRollbackToSparesALineThatWaitsForItsLabelsOnThatVersion(t *testing.T) {
	s := shipWithout(t, passed(t, founded(t, grid(1, 2)), "p1/l2"), "v3")
	s = answers(t, s, Rollback{Version: "v3", To: "v2"}, "p1/l2 will serve v1, not v2: it is held there")
	if free, held := s.serves(fleet.TrackID{Line: "p1/l1"}), s.serves(fleet.TrackID{Line: "p1/l2"}); free != "v2" || held != "v1" {
		t.Errorf("the lines serve %s and %s", free, held)
	}
}

func TestRollingBackTheBaselineOfAHeldVersionDoesNotPutThatInService(t *testing.T) {
	s := commit(t, shipWithout(t, founded(t, grid(1, 1)), "v2"), publish("v3"))
	s, track := commit(t, s, alarmOf(s, "v2", "p1")), fleet.TrackID{Line: "p1/l1"}
	if _, _, err := s.Enact(request(Rollback{Version: "v1"})); !errors.Is(err, ErrRefused) {
		t.Errorf("the plain rollback gives %v", err)
	}
	bare := answers(t, s, Rollback{Version: "v1", WithoutFallback: true}, "its verdicts are marked: name one with kestrel rollback v1 --to")
	for _, s := range []*State{s, bare} {
		if got := commit(t, s, Rollback{Version: "v1", To: "v3"}).serves(track); got != "v3" {
			t.Errorf("after --to v3 the line serves %s", got)
		}
	}
	s = commit(t, s, start(t, "version: v3"), Rollback{Version: "v1", WithoutFallback: true})
	if phase := s.Rollouts["v3"].Phase; phase != api.Cancelled {
		t.Errorf("the rollout that was compared with v1 is %s", phase)
	}
}

func TestTuningOneLineBringsNoOtherWhatItsPlantHasRolledBackOrHolds(t *testing.T) {
	s := commit(t, New("test", plan.Digest{1}), tuned("v1", 1, nil), ApplyFleet{File: fleetFile(t, grid(2, 1)), Initial: "v1"},
		tuned("v2", 2, nil), tuned("v2b", 2, map[fleet.Scope]string{"p1/l1": "a"}), start(t, "{version: v2, waves: [{on: '*'}]}"))
	s = commit(t, s, judgement(s, "v2", gate.Advance))
	for why, c := range map[string]Heard{
		"was rolled back": {Plant: "p2", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}},
		"is held there":   alarmOf(s, "v2", "p2"),
	} {
		takesLines(t, answers(t, commit(t, s, c), start(t, "version: v2b"), "leaves out p2, where v2b has the threshold of v2, which "+why), "v2b", "[p1/l1]")
	}
}

func TestAWaiverNamesTheHoldsThatItCoversAndSparesThoseUnseen(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), start(t, "{version: v2, waves: [{on: p1}, {on: p2}]}"), Advance{Version: "v2"})
	looked := s.Seq
	s = commit(t, s, alarmOf(s, "v2", "p1"))
	if _, _, err := s.Enact(request(Advance{Version: "v2", Seen: looked})); !errors.Is(err, ErrRefused) || s.Waives(s.Rollouts["v2"], s.Holds[0].Hold) {
		t.Errorf("a waiver from before the hold covers it, or is not refused: %v", err)
	}
	s = answers(t, s, Advance{Version: "v2", Seen: s.Seq}, "the waiver ends it: in p1, v2")
	if !s.Waives(s.Rollouts["v2"], s.Holds[0].Hold) {
		t.Error("a second waiver does not cover the hold")
	}
}

// A line's wait for its own labels belongs to one rollout, so another rollout's gate may end it. Only a lift ends an alarm.
func TestNoOtherCommandFreesAHeldLine(t *testing.T) {
	lines := []fleet.LineID{"p1/l1", "p1/l2"}
	rapid.Check(t, func(t *rapid.T) {
		s := commit(t, founded(t, grid(1, 2)), publish("v3"), publish("v4"))
		for range 40 {
			version := rapid.SampledFrom([]plan.Version{"v1", "v2", "v3", "v4"})
			v, scope := version.Draw(t, "version"), rapid.SampledFrom([]fleet.Scope{"p1", "p1/l2"}).Draw(t, "scope")
			begin := start(t, fmt.Sprintf("{version: %s, waves: [{on: '*', require: [p1/l1]}]}", v))
			commands := []Command{begin, begin, begin, Advance{Version: v}, Cancel{v}, Lift{Version: v, Scope: scope}, Rollback{Version: s.serves(fleet.TrackID{Line: "p1/l2"}), To: v}}
			if s.Rollouts[v] != nil {
				commands = append(commands, alarmOf(s, v, scope))
			}
			for _, r := range s.Active() {
				j := judgement(s, r.Version, gate.Advance)
				if rapid.Bool().Draw(t, "untried") {
					j.Decision.Untried = lines[1:]
					delete(j.Taken, lines[1])
				}
				commands = append(commands, j, j, j, j, j, j)
			}
			c := rapid.SampledFrom(commands).Draw(t, "command")
			next, result, _ := s.Enact(request(c))
			t.Log(result.Summary)
			_, lifts := c.(Lift)
			_, redirects := c.(Rollback)
			for _, line := range lines {
				track := fleet.TrackID{Line: line}
				now := next.serves(track)
				for _, h := range s.unlifted(now) {
					// An alarm spares the earlier releases of its files.
					spared := func(r plan.Release) bool { return r.Version == now && r.Since < h.Since }
					binds := h.Alarm() || redirects && !slices.ContainsFunc(s.Fallbacks(track), named(now))
					if binds && !lifts && h.Scope.Covers(string(line)) && now != s.serves(track) && !next.marks(track) && !slices.ContainsFunc(next.Fallbacks(track), spared) {
						t.Fatalf("after %+v, %s serves %s under the hold %+v", c, line, now, h)
					}
				}
			}
			s = next
		}
	})
}

func TestAPlantsHoldCoversALineThatBeganOnTheVersion(t *testing.T) {
	s := commit(t, shipWithout(t, founded(t, grid(1, 1)), "v2"), ApplyFleet{File: fleetFile(t, grid(1, 2)), Initial: "v2"})
	track, alarm := fleet.TrackID{Line: "p1/l2"}, alarmOf(s, "v2", "p1")
	cutOff := fence.Memory{Plan: s.Plan("p1"), Orders: plan.Orders{{Decision: plan.Decision{Local: alarm.Local}}}}
	s = commit(t, s, alarm)
	for name, m := range map[string]*fence.Memory{"before": &cutOff, "after": {Plan: s.Plan("p1")}} {
		if !m.Track(track).Held(s.Releases(track).Head()) {
			t.Errorf("%s HQ has heard of the hold, the new line is free", name)
		}
	}
}

func TestAnAlarmSparesAnEarlierReleaseThatIsOnlyAFallback(t *testing.T) {
	s := commit(t, shipWithout(t, founded(t, grid(1, 1)), "v2"), start(t, "version: v1"))
	s = commit(t, s, alarmOf(s, "v1", "p1"), Cancel{"v1"}, Rollback{Version: "v2"})
	if s.marks(fleet.TrackID{Line: "p1/l1"}) {
		t.Error("the line has fallen back to a held version")
	}
}

func TestANewLineWaitsForItsOwnLabelsOnWhatItsNeighbourHolds(t *testing.T) {
	promoted := shipWithout(t, founded(t, grid(1, 1)), "v2")
	for _, s := range []*State{passed(t, founded(t, grid(1, 1)), "p1/l1"), commit(t, promoted, alarmOf(promoted, "v2", "p1/l1"))} {
		s = answers(t, s, ApplyFleet{File: fleetFile(t, grid(1, 2))}, "p1/l2 will serve v1, as most lines of its plant do: --initial names another; it is then offered v2")
		if offer := s.Plan("p1").Line("p1/l2").Candidate; offer != nil {
			t.Errorf("the new line is offered %+v at once", offer)
		}
		s = commit(t, s, Wake{Release: s.Rollouts["v2"].Release, Lines: []fleet.LineID{"p1/l2"}})
		if offer := s.Plan("p1").Line("p1/l2").Candidate; offer == nil || !offer.Shadow {
			t.Errorf("once it runs, it is offered %+v", offer)
		}
	}
}

func TestUndoingOnePlantsRollbackEndsNoHoldOfAnother(t *testing.T) {
	s := commit(t, founded(t, grid(2, 1)), start(t, "{version: v2, waves: [{on: '*'}]}"))
	hold, again := alarmOf(s, "v2", "p1"), Republish{From: "v2", Version: "v2b"}
	s = commit(t, s, alarmOf(s, "v2", "p2"), Heard{Plant: "p2", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}, Cancel{"v2"})
	for _, s := range []*State{commit(t, s, hold, again), commit(t, s, again, hold)} {
		s = answers(t, s, start(t, "{version: v2b, waves: [{on: '*'}]}"), "v2b stays held on p1,")
		if e := s.History[len(s.History)-1]; len(e.StaysHeld) != 1 {
			t.Errorf("webhooks would hear of holds on %v", e.StaysHeld)
		}
	}
}

func TestTheVersionThatALineServesUnderThreeHoldsIsKept(t *testing.T) {
	s := founded(t, grid(1, 1))
	for _, v := range []plan.Version{"v2", "v3", "v4"} {
		s = shipWithout(t, s, v)
		s = commit(t, s, alarmOf(s, v, "p1"))
	}
	if _, _, err := s.Enact(request(DeleteModel{"v1"})); !errors.Is(err, ErrRefused) {
		t.Errorf("deleting v1 gives %v", err)
	}
}

func TestAnAlarmCoversALineThatComesBackToItsFiles(t *testing.T) {
	one, two := ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything}, ApplyFleet{File: fleetFile(t, grid(1, 2))}
	began := commit(t, founded(t, grid(1, 1)), publish("v3"), ApplyFleet{File: two.File, Initial: "v2"})
	onV3 := pass(t, commit(t, began, startOn(t, "v3", "p1/l2")), "v3")
	for how, c := range map[string]struct {
		*State
		back Command
	}{
		"listed again":  {commit(t, began, one), two},
		"rollback":      {onV3, Rollback{Version: "v3", WithoutFallback: true}},
		"rollback --to": {onV3, Rollback{Version: "v3", To: "v2"}},
	} {
		s := commit(t, c.State, startOn(t, "v2", "p1/l1"))
		alarm, first := alarmOf(s, "v2", "p1"), plan.Release{Version: "v2", Since: oldest}
		p := s.Plan("p1")
		if own := p.Reach(plan.HoldRecord{Hold: alarm.Local.Hold("p1")}); c.State == onV3 && !own.Covers("p1/l2", first, p) {
			t.Errorf("%s: the plant's own hold spares the line", how)
		}
		if s = commit(t, s, alarm, c.back); s.StandingOf(fleet.TrackID{Line: "p1/l2"}).Marked() != fence.Held {
			t.Errorf("%s: the line serves v2 unmarked", how)
		}
	}
}
