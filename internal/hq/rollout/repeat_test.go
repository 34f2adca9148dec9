package rollout

import (
	"errors"
	"testing"

	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

func TestAFinishedFileReachesTheLinesThatItsLaterWavesLeftOut(t *testing.T) {
	file := start(t, "version: v2\nwaves: [{on: p1/l1}, {on: p1}, {on: p2/l1}, {on: '*'}]")
	s := commit(t, founded(t, grid(2, 2)), file, Skip{Version: "v2", Scope: "p2/l2"})
	for s.Rollouts["v2"].Phase.Active() {
		s = commit(t, s, judgement(s, "v2", gate.Advance))
	}
	says(t, s, start(t, "version: v2\nwaves: [{on: p1}, {on: '*'}]"), ErrBadInput, "wave 1 adds no line")
	for _, s := range []*State{s, commit(t, s, file, Cancel{Version: "v2"})} {
		s = commit(t, s, file)
		if waves := s.Rollouts["v2"].Spec.Waves; len(waves) != 1 || candidate(s, "p2/l2") == nil || candidate(s, "p1/l1") != nil {
			t.Errorf("the second run has the waves %v, and the lines %v", waves, s.Targets["v2"].Lines)
		}
	}
}

func TestAFinishedWavesApprovalPassesToTheNextInASecondRun(t *testing.T) {
	file := start(t, "version: v2\nwaves: [{on: p1, approve: true}, {on: p2}]")
	s := commit(t, founded(t, grid(2, 2)), file, Approve{Version: "v2"}, Skip{Version: "v2", Scope: "p2/l2"})
	for s.Rollouts["v2"].Phase.Active() {
		s = commit(t, s, judgement(s, "v2", gate.Advance))
	}
	if r := commit(t, s, file).Rollouts["v2"]; !r.NeedsApproval() {
		t.Errorf("the second run is in wave %d of %v", r.Wave(), r.Spec.Waves)
	}
}

func TestTheJobOfACancelledRolloutReplacesNoLaterVersionWithoutAReason(t *testing.T) {
	job := Request{By: "job", Command: startOn(t, "v2", "'*'")}
	cancelled := commit(t, founded(t, grid(1, 1)), job.Command, Cancel{Version: "v2"})
	overtaken := ship(t, cancelled, "v3", "'*'")
	if _, _, err := overtaken.Decide(job); !errors.Is(err, ErrRefused) {
		t.Errorf("after v3 the start gives %v", err)
	}
	if c := candidate(commit(t, overtaken, job.Command), "p1/l1"); c.Back || c.SentBack {
		t.Errorf("with a reason the version is spared its tests: %+v", c)
	}
	for name, s := range map[string]*State{
		"the cancel":                  cancelled,
		"v3's rollback":               commit(t, overtaken, Rollback{Version: "v3"}),
		"a stand-in for its fallback": commit(t, cancelled, publish("v3"), Rollback{Version: "v1", To: "v3"}),
	} {
		if _, _, err := s.Decide(job); err != nil {
			t.Errorf("after %s the start gives %v", name, err)
		}
	}
}

func TestAResumeUndoesNoLaterPauseOfARolloutThatWasPausedAlready(t *testing.T) {
	paused := commit(t, founded(t, grid(2, 1)), startOn(t, "v2", "'*'"), Pause{"v2"})
	resume := Resume{Version: "v2", Seen: paused.Seq}
	commit(t, paused, Pause{"v2"}, resume) // a repeat is no later pause

	held := commit(t, paused, Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}})
	says(t, held, resume, ErrRefused, "since you looked")

	withoutReason, _, _ := paused.Enact(Request{By: "ann", Command: Pause{"v2"}}) // colleagues may share a token
	says(t, withoutReason, resume, ErrRefused, "ann has paused")

	colleague := Request{By: "bob", Command: Pause{"v2"}}
	s, _, _ := paused.Enact(colleague)
	says(t, s, resume, ErrRefused, "bob has paused")
	if change, _, err := s.Decide(colleague); change != nil || err != nil {
		t.Errorf("a repeat gives %v, %v", change, err)
	}
}

func TestAFinishedFileStartsNoRunForAPlantThatHasRolledTheVersionBack(t *testing.T) {
	own := Heard{Plant: "p2", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v2"}}
	s := commit(t, ship(t, founded(t, grid(2, 1)), "v2", "'*'"), own)
	if change, _, err := s.Decide(request(startOn(t, "v2", "'*'"))); change != nil || err != nil {
		t.Errorf("the repeat gives %v, %v", change, err)
	}
}
