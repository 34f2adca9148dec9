package watcher

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

func TestALineThatIsOffStaysUnknownAndHoldsUpNoOther(t *testing.T) {
	w := returned(t)
	mill := plan.Line{Line: fleet.Line{ID: "p01/mill"}}
	w.SetPlan(&plan.Plan{Lines: append(slices.Clone(w.plan.Lines), mill)})
	w.started = time.Now().Add(-time.Hour)
	now := clock.Now()
	nodeCalls(t, w, linewatch.Guidance{})
	if r := w.Report(now); !slices.Equal(r.Unknown, []fleet.LineID{mill.ID}) || !slices.Equal(r.NeverKnown, r.Unknown) {
		t.Errorf("the report is %+v", r)
	}
}

func TestALineIsKnownOnceNoRunningNodeCanHaveAnUntoldAlarm(t *testing.T) {
	line := fleet.Line{Nodes: []fleet.Node{{ID: "n1"}, {ID: "n2"}, {ID: "n3", Maintenance: true}}}
	for name, c := range map[string]struct {
		// Each call is a node, and a model name after a colon. n2 has an alarm under "bore". The last call makes the line known.
		calls  string
		lapsed bool
	}{
		"every node has told all":   {"n1 n2 n2:bore", false},
		"the other node is dead":    {"n1 n1 n1 n1", false},
		"first calls may be stale":  {"n1 n2 n2:bore n1 n2:bore n2", true},
		"they may, beside the dead": {"n1 n1 n1 n1 n1", true},
	} {
		var h hearing
		if c.lapsed {
			h.knownUntil = time.Second
		}
		now, calls := time.Hour, strings.Fields(c.calls)
		for i, call := range calls {
			node, model, _ := strings.Cut(call, ":")
			counts := linewatch.Counts{Model: fleet.ModelName(model)}
			if node == "n2" {
				counts.Alarmed = []fleet.ModelName{"bore"}
			}
			h.hear(now, line, fleet.NodeID(node), counts)
			if known := now < h.knownUntil; known != (i == len(calls)-1) {
				t.Errorf("%s: after call %d, known is %t", name, i+1, known)
			}
		}
	}
}

func TestAnAgentKnowsALineWithItsAlarmsFromAnotherThatHearsIt(t *testing.T) {
	other := challenged(t, openIn(t, t.TempDir()), "failed", false)
	nodeCalls(t, other, linewatch.Guidance{})
	mux := http.NewServeMux()
	mux.Handle(pathKnown, rpc.Handle(func(ctx context.Context, from pki.Name, in struct{}) ([]knownLine, error) {
		nodeCalls(t, other, linewatch.Guidance{})
		return other.serveKnown(ctx, from, in)
	}))
	mux.Handle(pathShare, rpc.Handle(other.answerOtherAgent))
	server := httptest.NewTLSServer(mux)
	defer server.Close()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	w, done := returned(t), make(chan struct{})
	w.Client = server.Client()
	go func() {
		defer close(done)
		w.follow(ctx, strings.TrimPrefix(server.URL, "https://"))
	}()
	r := w.Report(clock.Now())
	for len(r.Unknown) > 0 && clock.Sleep(ctx, time.Millisecond) {
		r = w.Report(clock.Now())
	}
	stop()
	<-done
	if len(r.Unknown) > 0 || len(r.Alarms) != 1 {
		t.Errorf("the report is %+v", r)
	}
}

func TestAFailedChallengeIsAnsweredOnceANodeHasItsAlarmOrSaysThatNoneHas(t *testing.T) {
	for _, nodeRuns := range []bool{true, false} {
		w := challenged(t, openIn(t, t.TempDir()), "passed", true)
		known := nodeCalls(t, w, linewatch.Guidance{})
		answered := make(chan linewatch.Receipt)
		go func() {
			failed := linewatch.Entry{ID: "failed", Checks: []linewatch.Check{{Part: "RED", Defective: true}}}
			receipt, err := w.record(t.Context(), lathe, failed, func(*track) error { return nil })
			if err != nil {
				t.Error(err)
			}
			answered <- receipt
		}()
		for nodeRuns && len(known.Failures) == 0 {
			known = nodeCalls(t, w, known)
		}
		if nodeRuns {
			nodeCalls(t, w, known)
		}
		if receipt := <-answered; receipt.OnlyHere == nodeRuns {
			t.Errorf("with a node that runs (%t), the receipt is %+v", nodeRuns, receipt)
		}
		hasAlarm(t, w, health.ChallengeFailed)
	}
}

func TestAnAgentThatWasFrozenKnowsNoLineUntilItHearsItAgain(t *testing.T) {
	w, thawed := openIn(t, t.TempDir()), clock.Now()+6*time.Second
	nodeCalls(t, w, linewatch.Guidance{})
	w.noteRunning(thawed - 6*time.Second)
	before := w.Report(thawed).Unknown
	w.noteRunning(thawed)
	if after := w.Report(thawed).Unknown; len(before) != 1 || len(after) != 1 {
		t.Errorf("the unknown lines are %v at the thaw, and %v once the agent has noticed it", before, after)
	}
}

func TestAnAgentRecallsHQsAlarmsUntilItHasHeardEveryNode(t *testing.T) {
	w, failed := openIn(t, t.TempDir()), []health.Alarm{{TrackID: lathe, Sign: health.ChallengeFailed}}
	w.SetPlan(&plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: lathe.Line, Nodes: []fleet.Node{{ID: "p01/lathe/n1"}, {ID: "p01/lathe/n2", Maintenance: true}}}}}})
	recalls := func(when string, want bool) {
		t.Helper()
		w.Recall(clock.Now(), failed)
		if r := w.Report(clock.Now()); len(r.Own) > 0 || len(r.Alarms) > 0 != want {
			t.Errorf("%s, the report is %+v", when, r)
		}
	}
	nodeCalls(t, w, linewatch.Guidance{})
	recalls("beside a node that is off for maintenance", true)
	passed := linewatch.Entry{ID: "passed", Checks: []linewatch.Check{{Part: "RED", Defective: true, Rejected: true}}}
	if _, err := w.record(t.Context(), lathe, passed, func(*track) error { return nil }); err != nil {
		t.Fatal(err)
	}
	recalls("after a challenge has passed", false)
	if w.Recall(clock.Now()+1, nil); len(w.Report(clock.Now()).Ended) > 0 {
		t.Error("the agent repeats an end that HQ has taken")
	}
	recalls("once HQ has a later alarm", true)
	nodeCalls(t, w, linewatch.Guidance{})
	if _, err := w.takeCounts(t.Context(), pki.Name{ID: "p01/lathe/n2"}, linewatch.Counts{}); err != nil {
		t.Fatal(err)
	}
	recalls("after every node's call", false)
}

func TestAnAgentReportsTheEndOfAnAlarmOnALineThatIsOff(t *testing.T) {
	w := challenged(t, openIn(t, t.TempDir()), "failed", false)
	hasAlarm(t, w, health.ChallengeFailed)
	if _, err := w.accept(t.Context(), caller{name: "dana"}, linewatch.Acceptance{TrackID: lathe, Reason: "it was a good part"}); err != nil {
		t.Fatal(err)
	}
	if r := w.Report(clock.Now()); len(r.Alarms) > 0 || len(r.Ended) != 1 || r.Ended[0].Sign != health.ChallengeFailed {
		t.Errorf("the report is %+v", r)
	}
	if r := challenged(t, w, "failed again", false).Report(clock.Now()); len(r.Ended) > 0 {
		t.Errorf("after the next failure, the report is %+v", r)
	}
}
