package watcher

import (
	"cmp"
	"context"
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

var lathe = fleet.TrackID{Line: "p01/lathe"}

func openIn(t *testing.T, dir string) *Watcher {
	t.Helper()
	w, err := Open(Options{Dir: dir, FetchRecords: nodesAnswer(true)})
	if err != nil {
		t.Fatal(err)
	}
	line := plan.Line{}
	line.ID = lathe.Line
	w.SetPlan(&plan.Plan{Plant: "p01", Lines: []plan.Line{line}})
	return w
}

// produce has the lathe judge a thousand parts every ten seconds, for ten minutes.
func produce(w *Watcher, rejects float64) {
	t := w.track(lathe)
	for range 60 {
		t.Add(time.Duration(1000+t.Parts)*10*time.Millisecond, time.Now(), linewatch.Counts{Verdicts: map[plan.Version]*linewatch.VerdictCounts{"v1": {Parts: 1000, Rejects: rejects}}})
	}
}

// Alarms returns those that the agent reports now.
func (w *Watcher) Alarms() []health.Alarm { return w.Report(clock.Now()).Alarms }

// KnowsAlarms reports whether the agent knows those of all its lines.
func (w *Watcher) KnowsAlarms() bool {
	r := w.Report(clock.Now())
	return r.HasPlan && len(r.Unknown) == 0
}

func hasAlarm(t *testing.T, w *Watcher, want health.Sign) {
	t.Helper()
	if got := w.Alarms(); want == "" && len(got) > 0 || want != "" && (len(got) != 1 || got[0] != health.Alarm{TrackID: lathe, Sign: want}) {
		t.Fatalf("the alarms are %v, want %q", got, want)
	}
}

func TestAnAlarmOutlivesARestartAndADamagedFileIsMendedFromTheOtherAgent(t *testing.T) {
	w := openIn(t, t.TempDir())
	produce(w, 5)
	produce(w, 900)
	if err := w.save(lathe, saveEvery); err != nil {
		t.Fatal(err)
	}
	other := openIn(t, w.Dir)
	hasAlarm(t, other, health.RejectsSurged)
	if err := os.WriteFile(w.path(lathe), []byte("torn"), 0o600); err != nil {
		t.Fatal(err)
	}
	w = openIn(t, w.Dir)
	hasAlarm(t, w, "")
	news, err := other.answerOtherAgent(t.Context(), pki.Name{}, offer{})
	if err != nil || len(news) != 1 || w.merge(news[0]) != nil {
		t.Fatalf("the other agent gives %d tracks: %v", len(news), err)
	}
	hasAlarm(t, w, health.RejectsSurged)
}

func TestAnAcceptanceEndsOnlyTheAlarmsThatThePersonSawAndOnlyOnce(t *testing.T) {
	w := openIn(t, t.TempDir())
	produce(w, 5)
	produce(w, 300)
	accept := func(seen health.Sign) error {
		a := linewatch.Acceptance{TrackID: lathe, Key: "k", Reason: "a sorting run", Seen: linewatch.Stamp([]linewatch.Alarm{{Sign: seen}})}
		_, err := w.accept(t.Context(), caller{name: "dana"}, a)
		return err
	}
	if err := accept(health.FramesDark); rpc.StatusOf(err) != http.StatusConflict {
		t.Errorf("a page that showed another alarm gets %v", err)
	}
	hasAlarm(t, w, health.RejectsSurged)
	if err := accept(health.RejectsSurged); err != nil {
		t.Fatal(err)
	}
	if got := openIn(t, w.Dir).Acceptances()[lathe]; len(got) != 1 || got[0].By != "dana" {
		t.Errorf("the disk has the acceptances %v", got)
	}
	produce(w, 300)
	hasAlarm(t, w, "")
	produce(w, 1000)
	if err := accept(health.RejectsSurged); err != nil {
		t.Errorf("a repeat gets %v", err)
	}
	hasAlarm(t, w, health.RejectsSurged)
}

func TestOnlyAPartsFirstLabelCountsAndNoReplay(t *testing.T) {
	w := openIn(t, t.TempDir())
	produce(w, 5)
	audit := func(count int, f part.Finding) {
		for i := range count {
			f.Judged = time.Unix(int64(60*i), 0)
			w.Labelled(lathe.Line, f)
		}
		w.track(lathe).WeighLabels(clock.Now()+time.Minute, time.Now())
	}
	audit(1000, part.Finding{Labels: 1, Received: time.Now()})
	audit(50, part.Finding{Defective: true, Labels: 2, Received: time.Now()})
	audit(50, part.Finding{Defective: true, Labels: 1, Received: w.started.Add(-time.Second)})
	hasAlarm(t, w, "")
	audit(50, part.Finding{Defective: true, Labels: 1, Received: time.Now()})
	hasAlarm(t, w, health.RecallFell)
}

func TestALineIsUnwatchedUnlessItsNodesHaveCalledLately(t *testing.T) {
	w := openIn(t, t.TempDir())
	if got := w.Report(clock.Now()).Unknown; len(got) != 1 {
		t.Errorf("before any call, the unwatched lines are %v", got)
	}
	before := clock.Now()
	if _, err := w.takeCounts(t.Context(), pki.Name{ID: "p01/lathe/n1"}, linewatch.Counts{}); err != nil {
		t.Fatal(err)
	}
	if idle, cut := w.Report(before+2*linewatch.CountEvery).Unknown, w.Report(clock.Now()+time.Minute).Unknown; len(idle) != 0 || len(cut) != 1 {
		t.Errorf("the unwatched lines are %v while it is idle, and %v after a cut", idle, cut)
	}
}

// twoStations returns a watcher that has learnt from good audits. Its audit gives some parts the findings in turn, and lets time pass.
func twoStations(t *testing.T) (w *Watcher, audit func(parts int, findings ...part.Finding)) {
	w = openIn(t, t.TempDir())
	w.SetPlan(&plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: lathe.Line, Models: []fleet.ModelName{"", "bore"}}}}})
	produce(w, 5)
	now := clock.Now()
	audit = func(parts int, findings ...part.Finding) {
		for i := range parts {
			for _, f := range findings {
				f.Judged, f.Labels, f.Received = time.Unix(int64(60*i), 0), 1, time.Now()
				f.Views = cmp.Or(f.Views, 1)
				w.Labelled(lathe.Line, f)
			}
		}
		for range 2 {
			now += time.Hour
			w.fetchRecords(t.Context(), now)
			w.weigh(now)
		}
	}
	audit(1000, part.Finding{Views: 2})
	return w, audit
}

func TestADefectThatAnotherModelRejectedIsNoEscapeAlthoughItsLabelComesFirst(t *testing.T) {
	w, audit := twoStations(t)
	audit(50, part.Finding{Defective: true}, part.Finding{Defective: true, Unattributed: true, RejectedElsewhere: true})
	hasAlarm(t, w, "")
	audit(50, part.Finding{Defective: true}, part.Finding{Defective: true, Unattributed: true})
	hasAlarm(t, w, health.RecallFell)
}

func nodesAnswer(all bool) func(context.Context, fleet.LineID) bool {
	return func(context.Context, fleet.LineID) bool { return all }
}

func TestADefectThatACutOffNodeRejectedIsNoOtherModelsEscape(t *testing.T) {
	w, audit := twoStations(t)
	w.FetchRecords = nodesAnswer(false)
	audit(50, part.Finding{Defective: true})
	hasAlarm(t, w, "")
	w.FetchRecords, w.started = nodesAnswer(true), time.Now().Add(time.Hour) // the labels are fresh no longer
	audit(50, part.Finding{Defective: true, Unattributed: true, RejectedElsewhere: true, Views: 2})
	hasAlarm(t, w, "")
}

func TestADefectThatACutOffNodeRejectedIsNoOtherCamerasEscape(t *testing.T) {
	w, audit := twoStations(t)
	w.SetPlan(&plan.Plan{Lines: []plan.Line{{Line: fleet.Line{ID: lathe.Line}}}})
	w.FetchRecords = nodesAnswer(false)
	audit(50, part.Finding{Defective: true})
	audit(50, part.Finding{Defective: true, Rejected: true, Views: 2})
	hasAlarm(t, w, "")
}

func TestEscapesThatWaitedForASilentNodeCountOnceItIsHeard(t *testing.T) {
	w, audit := twoStations(t)
	w.FetchRecords = nodesAnswer(false)
	audit(50, part.Finding{Defective: true})
	w.FetchRecords = nodesAnswer(true)
	audit(0)
	hasAlarm(t, w, health.RecallFell)
}

// This has a stated limit: the silent node may be alive, and have a third station's views, which no part has had before.
func TestEscapesWithTheirUsualViewsCountWhileANodeIsSilent(t *testing.T) {
	w, audit := twoStations(t)
	w.FetchRecords = nodesAnswer(false)
	audit(50, part.Finding{Defective: true, Unattributed: true, Views: 2})
	hasAlarm(t, w, health.RecallFell)
}

func TestAFailedChallengeIsShownAsTheLastWhileItsAlarmStands(t *testing.T) {
	challenge := func(id string, at int64, rejected bool) linewatch.Entry {
		return linewatch.Entry{ID: id, Time: time.Unix(at, 0), Checks: []linewatch.Check{{Defective: true, Rejected: rejected}}}
	}
	w := openIn(t, t.TempDir())
	shows := func(id string, alarms int) {
		t.Helper()
		if v := w.track(lathe).view(lathe, false); len(v.Log) != 1 || v.Log[0].ID != id || len(v.Alarms) != alarms {
			t.Errorf("the view is %+v, want the %s and %d alarms", v, id, alarms)
		}
	}
	var fast linewatch.Track
	fast.Record(challenge("earlier pass", 5000, true))
	w.track(lathe).Record(challenge("failure", 1000, false))
	w.track(lathe).Merge(&fast)
	shows("failure", 1)
	w.track(lathe).Record(challenge("later pass", 1100, true))
	shows("later pass", 0)
}

func TestANewAgentTakesTheStandingAlarmsFromTheNodes(t *testing.T) {
	old := openIn(t, t.TempDir())
	produce(old, 5)
	produce(old, 900)
	old.track(lathe).Record(linewatch.Entry{ID: "failed", Time: time.Now(), Checks: []linewatch.Check{{Part: "GREEN"}, {Part: "RED", Defective: true}}})
	var known linewatch.Guidance
	call := func(w *Watcher) {
		answer, err := w.takeCounts(t.Context(), pki.Name{ID: "p01/lathe/n1"}, linewatch.Counts{Known: known})
		if err != nil {
			t.Fatal(err)
		}
		known = known.Follow([]linewatch.Guidance{answer})
	}
	call(old)
	var w *Watcher
	for range 2 {
		w = openIn(t, t.TempDir())
		call(w)
		produce(w, 900)
		call(w)
		if got := w.Alarms(); len(got) != 2 || !slices.Equal(got, old.Alarms()) {
			t.Fatalf("the new agent has the alarms %v", got)
		}
	}
	if _, err := w.accept(t.Context(), caller{name: "dana"}, linewatch.Acceptance{TrackID: lathe, Reason: "repaired"}); err != nil {
		t.Fatal(err)
	}
	call(w)
	hasAlarm(t, w, "")
}
