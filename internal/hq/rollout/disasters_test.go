package rollout

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// emptyAfterCall returns an empty HQ that the plant has shown its plan at the given time.
func emptyAfterCall(t *testing.T, p *plan.Plan, at time.Time) *State {
	t.Helper()
	s, _, err := New("test", plan.Digest{1}).Enact(Request{By: string(p.Plant), Time: at, Command: Merge{Plant: p.Plant, Plan: p}})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestNoClockDecidesWhereTwoHistoriesParted(t *testing.T) {
	backup := commit(t, founded(t, grid(1, 2)), labelToken("leaver", "p1"))
	lost := commit(t, backup, RevokeToken{"leaver"}, ApplyFleet{File: fleetFile(t, grid(1, 1)), Retire: everything})
	for _, wrong := range []time.Duration{-time.Hour, 0, time.Hour} {
		empty := emptyAfterCall(t, lost.Plan("p1"), request(nil).Time.Add(wrong))
		if p := mergeFrom(t, restoreOver(t, backup, empty), empty, "p1").Plan("p1"); len(p.Lines) != 1 || len(p.Tokens) > 0 {
			t.Errorf("with a clock that is off by %s, the plan has %d lines and %d tokens", wrong, len(p.Lines), len(p.Tokens))
		}
	}
}

func TestAPlantThatWasCutOffThroughTwoDisastersKeepsWhatOnlyItKnows(t *testing.T) {
	first := founded(t, grid(2, 1))
	cutOff := ship(t, first, "v2", "p2")
	second := ways["restore"](t, first)
	empty := emptyAfterCall(t, cutOff.Plan("p2"), request(nil).Time.Add(time.Hour))
	wantServes(t, commit(t, restoreOver(t, second, empty), Merge{Plant: "p2", Plan: empty.Plan("p2")}), "v2", "p2/l1")
}

func TestWhatTwoEmptyHQsToldAPlantUndoesNothingInTheBackup(t *testing.T) {
	cutOff := founded(t, grid(2, 1))
	backup := commit(t, cutOff, labelToken("lab", "p2"))
	now := request(nil).Time
	empty := emptyAfterCall(t, emptyAfterCall(t, cutOff.Plan("p2"), now).Plan("p2"), now.Add(time.Hour))
	for name, current := range map[string]*State{"that HQ": empty, "a third": New("test", plan.Digest{1})} {
		if s := commit(t, restoreOver(t, backup, current), Merge{Plant: "p2", Plan: empty.Plan("p2")}); len(s.Plan("p2").Tokens) != 1 {
			t.Errorf("after a restore over %s, the token is revoked", name)
		}
	}
}

// inMaintenance is a fleet of one line, whose second node is in maintenance.
func inMaintenance(t *testing.T) ApplyFleet {
	return ApplyFleet{File: fleetFile(t, strings.Replace(grid(1, 1), "nodes: 5", "nodes: [n1, {id: n2, maintenance: true}, n3, n4, n5]", 1)), Retire: everything}
}

func TestAMergeTakesNoOldReportForANodeAtWork(t *testing.T) {
	const node = "p1/l1/n2"
	unenrolled := founded(t, grid(1, 1))
	for _, old := range []*State{unenrolled, commit(t, unenrolled, enrolled(node, "key"))} {
		lost := commit(t, old, inMaintenance(t))
		s := mergeFrom(t, New("test", plan.Digest{1}), lost, "p1")
		if s.ShowsAtWork(node, old.Epoch) || !s.ShowsAtWork(node, s.Epoch) || old != unenrolled && !s.ShowsAtWork(node, lost.Epoch) {
			t.Errorf("it went into maintenance at epoch %d, and HQ has %d", lost.Epoch, s.Left[node])
		}
	}
}

func TestARestoreKeepsThatANodeWasHeardInMaintenance(t *testing.T) {
	const node = "p1/l1/n2"
	before := commit(t, founded(t, grid(1, 1)), enrolled(node, "key"))
	off := commit(t, before, inMaintenance(t))
	heard := commit(t, off, AtWork{map[fleet.NodeID]plan.Epoch{node: off.Epoch}})
	for _, backup := range []*State{before, off} {
		s := commit(t, restoreOver(t, backup, heard), Merge{Plant: "p1", Plan: heard.Plan("p1")})
		if s.DeclaredOff(nodesOf(s.Fleet)[node]) {
			t.Errorf("after a restore to epoch %d, no rollback waits for the node", backup.Epoch)
		}
	}
}

func TestALineThatAMergeLeavesWithNothingTakesTheVersionThatARollbackNames(t *testing.T) {
	old := commit(t, founded(t, grid(1, 1)), publish("v3"))
	lost := commit(t, old, ApplyFleet{File: fleetFile(t, grid(1, 2)), Initial: "v2"})
	s := mergeFrom(t, commit(t, ways["restore"](t, old), Rollback{Version: "v2"}), lost, "p1")
	if remedy := s.Remedy("p1/l2"); !strings.Contains(remedy, "rollback v2 --to") {
		t.Errorf("the remedy is %q", remedy)
	}
	wantServes(t, commit(t, s, Rollback{Version: "v2", To: "v3"}), "v3", "p1/l2")
}

func TestARestoreKeepsTheVersionThatARollbackNamedForALineThatTheBackupLacks(t *testing.T) {
	backup := commit(t, founded(t, grid(1, 1)), publish("v3"))
	cutOff := commit(t, backup, ApplyFleet{File: fleetFile(t, grid(1, 2)), Initial: "v2"})
	current := commit(t, cutOff, Rollback{Version: "v2", To: "v3"})
	wantServes(t, mergeFrom(t, restoreOver(t, backup, current), cutOff, "p1"), "v3", "p1/l2")
}

func TestAPlantTellsARestoredHQThatAnAgentsJoinTokenWasRevoked(t *testing.T) {
	backup := commit(t, founded(t, grid(1, 1)), CreateToken{Name: "agents", Role: plan.JoinSite, Plant: "p1", Hash: plan.Digest{9}, Life: time.Hour})
	lost := commit(t, backup, RevokeToken{"agents"})
	if merged := mergeFrom(t, ways["restore"](t, backup), lost, "p1"); merged.Tokens["agents"].Revoked.IsZero() {
		t.Error("the token is in force again")
	}
}

func TestANewerBackupUndoesNothingThatAMergeHasBroughtBack(t *testing.T) {
	both := ApplyFleet{File: fleetFile(t, grid(2, 2))}
	monday := founded(t, grid(2, 2))
	tuesday := commit(t, monday, ApplyFleet{File: fleetFile(t, grid(2, 1)), Retire: everything}, labelToken("leaver", "p1"), labelToken("lab", "p2"))
	wednesday := commit(t, tuesday, both, RevokeToken{"leaver"})
	for _, epochs := range []int{0, 2 * plan.HistoryLength} {
		merged := mergeFrom(t, monday, wednesday, "p1")
		for name, newer := range map[string]*State{"backup": restoreOver(t, tuesday, merged), "snapshots": tuesday} {
			s := mergeFrom(t, newer, busy(t, merged, epochs), "p1")
			if p := s.Plan("p1"); len(p.Lines) != 2 || len(p.Tokens) > 0 {
				t.Errorf("after %d epochs and the newer %s, p1 has %d lines and the tokens %v", epochs, name, len(p.Lines), p.Tokens)
			}
			// p2 has been cut off since Monday, so to it Tuesday's changes are news.
			if p := mergeFrom(t, s, merged, "p2").Plan("p2"); len(p.Lines) != 1 || len(p.Tokens) != 1 {
				t.Errorf("after %d epochs and the newer %s, p2 has %d lines and the tokens %v", epochs, name, len(p.Lines), p.Tokens)
			}
		}
	}
}
