package catchup

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestRevokingANameEndsALostTokenThatSharesIt(t *testing.T) {
	old := founded()
	lost := after(old, token("shift", plan.PlantOperator, "p1"))
	namesake := rollout.Trust(trust.CreateToken{Name: "shift", Role: plan.Viewer, Hash: plan.Digest{7}})
	revoke := rollout.Trust(trust.RevokeToken{Name: "shift"})
	ends := func(s *rollout.State) bool {
		return slices.Contains(s.EndedIn("p1").RevokedTokens, lost.Tokens["shift"].Hash)
	}
	if !ends(after(diverge(old, lost), revoke)) {
		t.Fatal("the lost token is not ended even while its name is free")
	}
	knownissue.Expect(t, ends(after(diverge(old, lost), namesake, revoke)), "the plant is not told to refuse the lost token")
}

func TestTheReportOfALostRollbackNamesItsAuthorAndModel(t *testing.T) {
	old := founded()
	lost := after(ship(old, "v2"), rollout.Rollback{Version: "v2"})
	diverged := rollout.Request{By: api.ByPlant("p1"), Time: time.Unix(2e9, 0), Command: rollout.Diverge{
		Divergence: rollout.Divergence{Plant: "p1", Plan: lost.Plan("p1"), Points: []plan.Point{lost.Point()}},
	}}
	s, _, err := after(old, rollout.Open{Run: 2, Foreign: lost.Epoch}).Enact(diverged)
	s = after(must(s, err), rollout.Bury{Plant: "p1", Copy: lost})
	r := must(s.Report(api.RollbackStatus{Version: "v2"}, quality.Log{}, diverged.Time))
	right := r.Decision.By == lost.Withdrawn["v2"].By && r.Model.Digest == lost.Models["v2"].Digest
	knownissue.Expect(t, right, "it was withdrawn by %s, and its digest is %v", r.Decision.By, r.Model.Digest)
}

func TestPublishingWhatADivergedPlantRepublishedLeavesItInService(t *testing.T) {
	old := founded()
	lost := after(ship(old, "v2"), rollout.Rollback{Version: "v2"}, rollout.Republish{From: "v2", Version: "v2b"}, start("v2b"))
	withdrawn := func(s *rollout.State) bool {
		ended := s.EndedIn("p1")
		return slices.Contains(ended.Withdrawn, "v2b") || ended.Withdrawals.End(lost.Files("v2b"))
	}
	s := diverge(old, lost)
	if withdrawn(s) {
		t.Fatal("the divergence alone withdraws v2b")
	}
	// To refuse the command would be right too.
	if next, _, err := s.Enact(rollout.Request{By: "ann", Command: rollout.Publish{Version: "v2b", Model: publish("v2").Model}}); err == nil {
		s = next
	}
	knownissue.Expect(t, !withdrawn(s), "the plant is told to withdraw v2b")
}
