package rollout_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/api"
	"kestrel/internal/hq/archive"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/quality"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

type fataler interface {
	Helper()
	Fatal(...any)
	Fatalf(string, ...any)
}

// twins is one history twice: in a state whose past leaves it, and in one that keeps all.
type twins struct {
	t          fataler
	archive    archive.Archive
	lean, full *rollout.State
}

func (w *twins) check(err error) {
	w.t.Helper()
	if err != nil {
		w.t.Fatal(err)
	}
}

func text(v any) string {
	data, _ := json.Marshal(v)
	return string(data)
}

// move enacts a command of the archive. The full state gets only its entry and epoch.
func (w *twins) move(c rollout.Command) {
	w.t.Helper()
	change, _, err := w.lean.Decide(rollout.NewRequest(c))
	if w.check(err); change == nil {
		return
	}
	encoded, err := change.Encode()
	w.check(err)
	change, err = rollout.DecodeChange(encoded)
	w.check(err)
	before := text(w.lean)
	lean, err := w.lean.Apply(change)
	if w.check(err); text(w.lean) != before {
		w.t.Fatalf("%T modified the state before it", c)
	}
	for i := range change.Patches {
		change.Patches[i].Past = nil
	}
	for _, plant := range lean.Fleet.Plants {
		if before, after := w.lean.Plan(plant.ID), lean.Plan(plant.ID); before.Epoch == after.Epoch && text(before) != text(after) {
			w.t.Fatalf("%T changed the plan of %s within its epoch", c, plant.ID)
		}
	}
	w.lean = lean
	w.full, err = w.full.Apply(change)
	w.check(err)
}

// do gives both states the request, and wants the same answer.
func (w *twins) do(req rollout.Request) (api.Result, error) {
	w.t.Helper()
	recall, err := w.archive.For(context.Background(), w.lean, req)
	w.check(err)
	w.move(recall)
	lean, got, gotErr := w.lean.Enact(req)
	full, want, wantErr := w.full.Enact(req)
	if text(got) != text(want) || fmt.Sprint(gotErr) != fmt.Sprint(wantErr) {
		w.t.Fatalf("%T gives %s, %v; without the archive %s, %v", req.Command, text(got), gotErr, text(want), wantErr)
	}
	w.lean, w.full = lean, full
	return got, gotErr
}

// age adds changes about no version, and then moves all that it can into the archive.
func (w *twins) age() {
	w.t.Helper()
	name := fmt.Sprint("t", w.full.Seq)
	token := rollout.CreateToken{Name: name, Role: plan.Labels, Plant: "p2", Hash: rollout.PublishOf(plan.Version(name)).Model.Digest}
	for _, s := range []**rollout.State{&w.lean, &w.full} {
		*s = rollout.Commit(w.t, *s, token)
		for range 2 * archive.Recent {
			note := &api.Entry{Seq: (*s).Seq + 1, Epoch: (*s).Epoch, Action: api.ActionNote, Summary: "time passes"}
			next, err := (*s).Apply(&rollout.Change{After: (*s).Seq, Epoch: (*s).Epoch, Entry: note})
			w.check(err)
			*s = next
		}
	}
	seal := rollout.Seal{After: w.lean.Past.Through()}
	for _, contents := range archive.Cut(w.lean, w.lean.Seq) {
		segment, err := w.archive.Write(context.Background(), w.lean, contents)
		w.check(err)
		seal.Segments = append(seal.Segments, segment)
	}
	w.move(seal)
	for _, segment := range seal.Segments {
		contents, err := w.archive.Read(context.Background(), &segment)
		w.check(err)
		w.move(rollout.Release{File: segment.File.Digest, Segment: contents})
	}
}

// aged has shipped v2 to v5 and a dozen later versions, and has rolled v4 back. v3 was published by the request "first".
func aged(t *testing.T) twins {
	t.Helper()
	store, err := modelstore.Open(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	s := rollout.Founded(t, rollout.Grid(3, 2))
	s.Runs.Current, s.Level = 1000, 1
	if s, _, err = s.Enact(firstRequest()); err != nil {
		t.Fatal(err)
	}
	s = rollout.Commit(t, s, rollout.Publish{Version: "v2-again", Model: rollout.PublishOf("v2").Model})
	for i := 2; i < 18; i++ {
		if s = rollout.Ship(t, s, plan.Version(fmt.Sprint("v", i)), "'*'"); i == 4 {
			s = rollout.Commit(t, s, rollout.Rollback{Version: "v4"})
		}
	}
	w := twins{t, archive.Archive{Store: store}, s, rollout.Commit(t, s, rollout.DeleteModel{Version: "v2-again"})}
	w.lean = w.full
	w.age()
	return w
}

func firstRequest() rollout.Request {
	req := rollout.NewRequest(rollout.PublishOf("v3"))
	req.ID = "first"
	return req
}

func TestVersionsThatAreOverLeaveTheStateWithTheirEntries(t *testing.T) {
	t.Parallel()
	w := aged(t)
	if got, want := fmt.Sprint(slices.Sorted(maps.Keys(w.lean.Models))), "[v10 v11 v12 v13 v14 v15 v16 v17 v4 v9]"; got != want {
		t.Errorf("the state has %s, want %s", got, want)
	}
	for _, e := range w.lean.History[1:] {
		if e.Version == "v5" || e.Evidence != nil {
			t.Errorf("the state still has %s", text(e))
		}
	}
	if good := w.lean.Plan("p1").Lines[0].Good; len(good) != 9 {
		t.Errorf("the plan lists %d good versions", len(good))
	}
}

func TestTheArchiveForgetsNoNameFilesOrRequest(t *testing.T) {
	t.Parallel()
	for name, req := range map[string]rollout.Request{
		"other files under an old name":  rollout.NewRequest(rollout.Publish{Version: "v5", Model: rollout.PublishOf("other").Model}),
		"old files under a new name":     rollout.NewRequest(rollout.Publish{Version: "new", Model: rollout.PublishOf("v5").Model}),
		"a rollback of one of two names": rollout.NewRequest(rollout.Rollback{Version: "v2-again"}),
		"a repeat":                       firstRequest(),
		"another request with an old id": {ID: "first", By: "bob", Command: rollout.Freeze{}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := aged(t)
			ignorant, _, ignorantErr := w.lean.Enact(req)
			_, err := w.do(req)
			if fmt.Sprint(err) == fmt.Sprint(ignorantErr) && text(ignorant.History.After(ignorant.Seq - 1)[0].Details) == text(w.lean.History.After(w.lean.Seq - 1)[0].Details) &&
				text(ignorant.Models["v3"]) == text(w.lean.Models["v3"]) {
				t.Error("the archive made no difference")
			}
		})
	}
}

func TestACommandThatNeedsALostSegmentIsRefusedAndNoOtherIs(t *testing.T) {
	t.Parallel()
	w := aged(t)
	w.check(w.archive.Store.Keep())
	if _, err := w.archive.For(t.Context(), w.lean, rollout.NewRequest(rollout.PublishOf("v5"))); !errors.Is(err, archive.ErrUnavailable) {
		t.Errorf("publishing an archived name gives %v", err)
	}
	for _, c := range []rollout.Command{rollout.Rollback{Version: "v17"}, rollout.PublishOf("v18"), rollout.PublishOf("v16")} {
		req := rollout.NewRequest(c)
		req.ID = fmt.Sprint(c)[:20]
		if _, err := w.do(req); err != nil {
			t.Errorf("%T: %v", c, err)
		}
	}
}

func TestAPlantsPlanKeepsItsPlaceWhenItsLastChangeLeavesTheState(t *testing.T) {
	t.Parallel()
	w := aged(t)
	w.lean = rollout.Commit(t, w.lean, rollout.DeleteModel{Version: "v9"})
	w.full = w.lean
	w.age()
	w.lean = rollout.Commit(t, w.lean, rollout.PublishOf("w0"), rollout.StartOn(t, "w0", "p1"), rollout.Cancel{Version: "w0"}, rollout.DeleteModel{Version: "w0"})
	w.full = w.lean
	before := w.lean.Plan("p1").Point()
	w.age()
	if _, kept := w.lean.Models["w0"]; kept || w.lean.Plan("p1").Point() != before || !w.lean.Knows("p1", before) {
		t.Errorf("w0 is in the state: %t; the plan was at %+v, and is at %+v", kept, before, w.lean.Plan("p1").Point())
	}
}

// checkReading compares what people and plants can ask of the two states, about some versions.
func (w *twins) checkReading(versions ...plan.Version) {
	w.t.Helper()
	ctx := context.Background()
	for _, v := range versions {
		recall, err := w.archive.Evidence(ctx, w.lean, v)
		w.check(err)
		reports := func(s *rollout.State) string {
			release, err := s.ReleaseReport(v, quality.Log{}, s.History[0].Time)
			var rollback api.Report
			if s.IsWithdrawn(v) {
				rollback, _ = s.Report(api.RollbackStatus{Version: v}, quality.Log{}, s.History[0].Time)
			}
			return text([]any{s.Models[v], s.Rollouts[v], release, fmt.Sprint(err), rollback})
		}
		if got, want := reports(recall.View(w.lean)), reports(w.full); got != want {
			w.t.Fatalf("the reports on %s are\n%s, want\n%s", v, got, want)
		}
	}
	for _, plant := range w.full.Fleet.Plants {
		for _, line := range plant.Lines {
			got, want := w.lean.StandingOf(w.lean.NameOf("v1").On(line.ID)), w.full.StandingOf(w.full.NameOf("v1").On(line.ID))
			if !w.full.Models[want.Intended.Version].Deleted && !got.Intended.Same(want.Intended) {
				w.t.Fatalf("%s should serve %s, and not %s", line.ID, want.Intended.Version, got.Intended.Version)
			}
		}
	}
}

func TestAnAgedHistoryKnowsItsOwnPastAndNoOther(t *testing.T) {
	t.Parallel()
	young := rollout.Founded(t, rollout.Grid(3, 2))
	young.Runs.Current, young.Level = 1000, 1
	fork := rollout.Ship(t, young, "v2", "p1")
	w := aged(t)
	for seq, e := range w.full.History {
		earlier := *w.full
		earlier.History, earlier.Seq, earlier.Epoch = w.full.History[:seq+1], e.Seq, e.Epoch
		if !w.lean.Continues(earlier.Head()) || w.lean.Knows("p1", earlier.Point()) != w.full.Knows("p1", earlier.Point()) {
			t.Fatalf("it does not know change %d", e.Seq)
		}
		if catchup.MayWait(w.lean, "p1", earlier.Head()) != catchup.MayWait(w.full, "p1", earlier.Head()) {
			t.Fatalf("it errs on whether a copy up to change %d may wait", e.Seq)
		}
	}
	if w.lean.Continues(fork.Head()) || w.lean.Knows("p1", fork.Point()) {
		t.Error("it takes another history for its own")
	}
	if theirs := fork.Beyond(w.lean); len(theirs) != 2 {
		t.Errorf("the other history has %d changes of its own", len(theirs))
	}
	for _, q := range []api.HistoryQuery{{Limit: 5000}, {Limit: 7, Before: 30}, {Limit: 300}, {Limit: 50, Version: "v3"}, {Limit: 50, Version: "v4"}, {Limit: 9, Search: "published"}} {
		got, err := w.archive.Search(t.Context(), w.lean, q)
		if w.check(err); text(got) != text(rollout.Search(w.full, w.full.History, q)) {
			t.Errorf("the history differs for %+v", q)
		}
	}
	w.checkReading(slices.Collect(maps.Keys(w.full.Models))...)
}

// TestRandomCommandsGetTheSameAnswersWithAnArchive draws commands on v1 to v5, most of which are in the archive.
func TestRandomCommandsGetTheSameAnswersWithAnArchive(t *testing.T) {
	t.Parallel()
	start := aged(t)
	rapid.Check(t, func(t *rapid.T) {
		w := start
		w.t = t
		for range 15 {
			if rapid.IntRange(0, 199).Draw(t, "ages") == 100 {
				w.age()
			}
			_, _ = w.do(rollout.NewRequest(rollout.DrawCommand(t, w.full, []*rollout.State{w.full})))
		}
		w.checkReading(rapid.SampledFrom([]plan.Version{"v1", "v2", "v3", "v4", "v5", "v6"}).Draw(t, "read"))
	})
}

// restoredOver returns the state once HQ has replaced its history by a backup's, and the answer.
func restoredOver(t *testing.T, current, backup *rollout.State) (*rollout.State, api.Result) {
	t.Helper()
	s, err := current.Restore(backup, rollout.RescueStep{By: "ann", What: "restored"}, true)
	if err != nil {
		t.Fatal(err)
	}
	s, result, err := s.Enact(rollout.NewRequest(rollout.Open{Run: 2000}))
	if err != nil {
		t.Fatal(err)
	}
	return s, result
}

// otherHistory has parted from that of aged before v2.
func otherHistory(t *testing.T, commands ...rollout.Command) *rollout.State {
	t.Helper()
	s := rollout.Founded(t, rollout.Grid(3, 2))
	s.Runs.Current, s.Level = 1500, 1
	return rollout.Commit(t, s, commands...)
}

func TestARestoreGivesNoArchivedVersionOtherFilesOrAnotherRecord(t *testing.T) {
	t.Parallel()
	w, others := aged(t), rollout.PublishOf("other").Model
	s, _ := restoredOver(t, otherHistory(t, rollout.Publish{Version: "v5", Model: others}, rollout.PublishOf("v6")), w.lean)
	for _, v := range []plan.Version{"v5", "v6"} {
		recall, err := w.archive.Version(t.Context(), s, v)
		if w.check(err); text(recall.View(s).Models[v]) != text(w.full.Models[v]) {
			t.Errorf("%s is now %s, and was %s", v, text(recall.View(s).Models[v]), text(w.full.Models[v]))
		}
	}
	if renamed := plan.Version(fmt.Sprintf("v5.%.12s", others.Digest)); s.Models[renamed].Digest != others.Digest {
		t.Errorf("HQ's own v5 is not kept as %s", renamed)
	}
}

func TestARestoreKeepsTheVersionsOfTheReplacedArchive(t *testing.T) {
	t.Parallel()
	s, result := restoredOver(t, aged(t).lean, otherHistory(t, rollout.PublishOf("w1")))
	if !strings.Contains(text(result.Details), "archive is dropped") {
		t.Errorf("the answer does not say what is lost: %q", result.Details)
	}
	_, kept := s.Models["v5"]
	knownissue.Expect(t, kept, "HQ has forgotten v5, and would give its name to other files")
}

func TestASetThatNamesAnArchivedVersionSuspendsTheOthers(t *testing.T) {
	t.Parallel()
	s, orders := aged(t).lean, rollout.NewReplicaOrders(nil)
	sign := func(d plan.Decision) (plan.Order, error) { return plan.Order{Decision: d}, nil }
	if o, _ := orders.Issue(s, rollout.NewRequest(rollout.Rollback{Versions: []plan.Version{"v17", "typo"}}), false, sign); o != nil {
		t.Errorf("a set with an unknown name suspends %s", o.Version)
	}
	o, _ := orders.Issue(s, rollout.NewRequest(rollout.Rollback{Versions: []plan.Version{"v5", "v17"}}), false, sign)
	if o == nil || o.Version != "v17" || o.Set.Size != 1 {
		t.Fatalf("the order is %+v", o)
	}
	req, due := s.Settle(o.Decision, "", *o)
	if next, _, err := s.Enact(req); !due || err != nil || !next.IsWithdrawn("v17") {
		t.Errorf("HQ decides it as %+v: %v", req, err)
	}
}
