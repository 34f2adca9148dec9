package check

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

const node = "p01/l01/n1"

// verdict is a defective part, which v1 always rejects and v2 never does.
func verdict(version plan.Version, epoch plan.Epoch, sent, received time.Duration) traffic.Attempt {
	return traffic.Attempt{
		Part: "A-1", Node: node, Sent: sent, Received: received, Defective: true,
		Verdict: traffic.Verdict{Version: version, Epoch: epoch, Reject: version == "v1"},
	}
}

// soundHistory has v2 come at epoch 5 and go at epoch 7. Its last two verdicts overlap, so their order proves nothing.
func soundHistory() *Verdicts {
	v := NewVerdicts()
	v.Publish("v1", runtime.Sim{Recall: 1})
	v.Publish("v2", runtime.Sim{})
	v.Publish("v3", runtime.Sim{})
	v.Allow("v1", 1)
	v.Allow("v2", 5)
	v.Withdraw("v2", 7)
	for _, a := range []traffic.Attempt{verdict("v1", 1, 1, 2), verdict("v2", 5, 3, 4), verdict("v1", 7, 11, 12), verdict("v2", 6, 10, 13)} {
		v.attempt(a)
	}
	v.attempt(traffic.Attempt{Node: node, Error: "503"})
	return v
}

func TestSoundHistoryPasses(t *testing.T) {
	v := soundHistory()
	if checked, err := v.Finish(); checked != 4 || err != nil {
		t.Errorf("checked %d: %v", checked, err)
	}
	if last := v.Last("p01", "v2"); last != 13 || v.Last("p02", "v2") != 0 {
		t.Errorf("v2 was last seen at %d", last)
	}
	if !v.Serves(node, "v1", 7) || v.Serves(node, "v1", 8) || v.Serves(node, "v2", 0) {
		t.Error("the node should serve v1 at epoch 7")
	}
}

func TestEachBreachIsFound(t *testing.T) {
	wrong := verdict("v1", 7, 20, 21)
	wrong.Reject = false
	for want, breach := range map[string]func(*Verdicts){
		"would not give":          func(v *Verdicts) { v.attempt(wrong) },
		"never published":         func(v *Verdicts) { v.attempt(verdict("v9", 7, 20, 21)) },
		"v3 at epoch 7, before":   func(v *Verdicts) { v.attempt(verdict("v3", 7, 20, 21)) },
		"v2 at epoch 1, before":   func(v *Verdicts) { v.attempt(verdict("v2", 1, 1, 2)) },
		"though epoch 7 withdrew": func(v *Verdicts) { v.attempt(verdict("v2", 7, 20, 21)) },
		"fell from epoch 7 to 6":  func(v *Verdicts) { v.attempt(verdict("v1", 6, 20, 21)) },
		"line p01/l01 stalled":    func(v *Verdicts) { v.part(traffic.Part{Line: "p01/l01", Error: "no verdict"}) },
	} {
		v := soundHistory()
		breach(v)
		if _, err := v.Finish(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
		if len(v.FirstBreach()) != 1 {
			t.Errorf("%q was not delivered", want)
		}
	}
	if _, err := NewVerdicts().Finish(); err == nil {
		t.Error("an empty history passed")
	}
}

func TestPatienceExcusesASlowMachineAndNoStall(t *testing.T) {
	late := func(at time.Duration) traffic.Part {
		return traffic.Part{Line: "p01/l01", Done: at, Error: "no verdict: context deadline exceeded"}
	}
	judged, otherLine := traffic.Part{Line: "p01/l01"}, traffic.Part{Line: "p01/l02"}
	for name, test := range map[string]struct {
		parts    []traffic.Part
		timedOut int
		stalled  bool
	}{
		"now and then":       {[]traffic.Part{late(0), late(longestLull), judged, late(time.Hour)}, 3, false},
		"one node is slow":   {[]traffic.Part{{ID: "slow", Error: "503"}}, 1, false},
		"every node refuses": {[]traffic.Part{{ID: "A-2", Error: "503"}}, 0, true},
		"a line is frozen":   {[]traffic.Part{late(0), otherLine, late(longestLull + 1)}, 1, true},
	} {
		v := soundHistory()
		v.Patient.Store(true)
		v.attempt(traffic.Attempt{Part: "slow", Error: "i/o timeout"})
		for _, p := range test.parts {
			v.part(p)
		}
		if _, err := v.Finish(); (err != nil) != test.stalled || v.TimedOut() != test.timedOut {
			t.Errorf("%s: %d parts timed out, and %v", name, v.TimedOut(), err)
		}
	}
}
