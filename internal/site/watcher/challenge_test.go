package watcher

import (
	"context"
	"net/http"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func TestAChallengeReadsOnlyAPartsLastRun(t *testing.T) {
	now := time.Now()
	verdict := func(ago, fast time.Duration, reject bool) part.Other {
		return part.Other{Record: part.Record{ID: "RED", Time: now.Add(fast - ago), Reject: reject}, Clock: part.ClockError{Behind: -fast}}
	}
	missed := verdict(0, 0, false)
	for name, c := range map[string]struct {
		reject           part.Other
		challenged, want bool
	}{
		"another camera's view":          {verdict(time.Second, 0, true), false, true},
		"a view at a slow node":          {verdict(-time.Second, -2*time.Hour, true), false, true},
		"a run that had its challenge":   {verdict(time.Second, 0, true), true, false},
		"an earlier run on a fast node":  {verdict(time.Minute, 2*time.Hour, true), false, false},
		"a repeat of simultaneous views": {verdict(0, 0, true), true, true},
	} {
		var log []linewatch.Entry
		if c.challenged {
			log = append(log, linewatch.Entry{Checks: []linewatch.Check{{Part: part.NormalID("RED"), Judged: c.reject.Time}}})
		}
		var check linewatch.Check
		if _, err := readLastRun(&check, []part.Other{missed, c.reject}, log); err != nil || check.Rejected != c.want {
			t.Errorf("%s: got %+v, %v", name, check, err)
		}
	}
}

func TestAPassIsRepeatedOnlyUnderItsKey(t *testing.T) {
	pass := func(key string) linewatch.Entry {
		e := linewatch.Entry{Checks: []linewatch.Check{{Part: "RED", Defective: true, Rejected: true}}}
		e.ID = challengeID(e, key)
		return e
	}
	for key, repeats := range map[string]bool{"early shift": true, "late shift": false, "": false} {
		if err := unused([]linewatch.Entry{pass("early shift")}, pass(key)); (err == nil) != repeats {
			t.Errorf("the key %q gets %v", key, err)
		}
	}
}

func TestAChallengePassesOnNoVerdictThatMayBeAnEarlierRuns(t *testing.T) {
	const n1, n2, spare = "p01/lathe/n1", "p01/lathe/n2", "p01/lathe/n3"
	ago := func(seconds int) time.Time { return time.Now().Add(-time.Duration(seconds) * time.Second) }
	pass := func(id string) part.Record { return part.Record{ID: id, Time: ago(50), Version: "v1"} }
	for name, c := range map[string]struct {
		gap    part.Gap
		passes []part.Record
		want   int
	}{
		"a node is silent":          {gap: part.Gap{Node: n2, Cause: part.Unreachable}, want: http.StatusServiceUnavailable},
		"it is in maintenance":      {gap: part.Gap{Node: spare, Cause: part.Unreachable}},
		"it is on another line":     {gap: part.Gap{Node: "p01/mill/n1", Cause: part.Unreachable}},
		"a node has crashed since":  {gap: part.Gap{Node: n2, To: ago(10), Cause: part.Crashed}, want: http.StatusServiceUnavailable},
		"it crashed before":         {gap: part.Gap{Node: n2, To: ago(100), Cause: part.Crashed}},
		"a second run was missed":   {passes: []part.Record{pass("RED"), pass("A-1")}, want: http.StatusBadRequest},
		"it was on an idle line":    {passes: []part.Record{pass("RED")}, want: http.StatusBadRequest},
		"carriers come round":       {passes: []part.Record{pass("RED"), {ID: "C-1", Time: ago(150), Version: "v1"}, pass("C-1")}, want: http.StatusBadRequest},
		"they do so in seconds":     {passes: []part.Record{pass("RED"), {ID: "LAP", Time: pass("").Time.Add(-10 * time.Second), Version: "v1"}, pass("LAP")}, want: http.StatusBadRequest},
		"a second camera passed it": {passes: []part.Record{pass("RED"), pass("A-1"), pass("A-1")}},
	} {
		agent := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			out := part.TraceWriter{W: w}
			_ = out.Begin(part.Account{Gaps: []part.Gap{c.gap}})
			_ = out.Block(part.EncodeBlock(part.Header{Node: n1}, append(c.passes, pass("BLUE"), part.Record{ID: "RED", Time: ago(60), Version: "v1", Reject: true})), part.ClockError{})
			_ = out.End(nil)
		})
		search := runSearch{client: rpc.Loopback(agent, ""), track: lathe, nodes: []fleet.Node{{ID: n1}, {ID: n2}, {ID: spare, Maintenance: true}}}
		search.alone = func(_ context.Context, _ string, r *part.Record) (bool, error) { return r.ID == "LAP", nil }
		search.named = []linewatch.Check{{Part: "RED", Defective: true}, {Part: "BLUE", Defective: true}}
		if err := search.fillAll(t.Context(), slices.Clone(search.named[:1])); rpc.StatusOf(err) != c.want || c.want == 0 && err != nil {
			t.Errorf("%s: got %v", name, err)
		}
		both := linewatch.Entry{Checks: slices.Clone(search.named)}
		if err := search.fillAll(t.Context(), both.Checks); err != nil || !both.Failed() {
			t.Errorf("%s: the miss of another part gives %+v, %v", name, both.Checks, err)
		}
	}
}
