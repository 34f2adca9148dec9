package rollout

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// storeAtLevel stands for any command that stores something of a level.
type storeAtLevel struct{ Level int }

func (c storeAtLevel) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.needLevel(c.Level, "the test's setting")
	d.say(api.ActionNote, "", "stored it")
	return nil
}

func TestOnlyTheFirstCommandOfALevelRaisesTheFleetAndNeedsTheReplicas(t *testing.T) {
	s := founded(t, grid(1, 1))
	change, _, err := s.Decide(request(storeAtLevel{1}))
	if err != nil || change.Needs != (Need{1, "the test's setting"}) {
		t.Fatalf("the change is %+v, with error %v", change, err)
	}
	raised := commit(t, s, storeAtLevel{1})
	if p := raised.Plan("p1"); raised.Level != 1 || p.Level != 1 || p.Epoch <= s.Epoch {
		t.Errorf("the fleet is at level %d, and its plan at level %d and epoch %d, after %d", raised.Level, p.Level, p.Epoch, s.Epoch)
	}
	if again, _, _ := raised.Decide(request(storeAtLevel{1})); again.Needs != (Need{}) || again.Epoch != raised.Epoch {
		t.Errorf("a second command is %+v", again)
	}
}

func TestOnlyAFoundingTakesTheReplicasLevelUnasked(t *testing.T) {
	req := request(publish("v1"))
	req.ReplicasLevel = 1
	for founds, want := range []int{0, 1} {
		req.Founds = plan.RunID(founds)
		if s, _, err := New("test", plan.Digest{1}).Enact(req); err != nil || s.Level != want {
			t.Errorf("with run %d the level is %d, want %d (%v)", founds, s.Level, want, err)
		}
	}
}

// The restore carries over tokens and settings from the state that it replaces.
func TestRestoringAnOlderBackupKeepsTheLevel(t *testing.T) {
	backup := founded(t, grid(1, 1))
	current := commit(t, backup, storeAtLevel{1})
	if s := restoreOver(t, commit(t, backup, publish("v3")), current); s.Level != 1 {
		t.Errorf("the level is %d", s.Level)
	}
	if level := HighestLevel(&State{Rescue: &Rescue{Aside: []*State{current}}}); level != 1 {
		t.Errorf("until HQ opens, its log is written for level %d", level)
	}
}
