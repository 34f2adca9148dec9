package references

import (
	"iter"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/oip"
)

func TestNoLabelBringsARemovedPartBack(t *testing.T) {
	a, b := twoAgents(t)
	twoViews, disputed := a.collected("A", "D one view", 1), a.collected("B", "D disputed", 2)
	disputed.Labels, disputed.Disputed = 2, true
	a.Labelled(lineID, disputed)
	listing, err := a.List(t.Context(), Query{Line: "l01"})
	must(t, err)
	removal := reference.Removal{Line: "l01"}
	for _, r := range listing.References {
		removal.Keys = append(removal.Keys, r.Key)
	}
	_, err = a.Remove(t.Context(), "", removal)
	must(t, err)
	b.crash()
	settle(a, b)

	twoViews.Labels, disputed.Labels, disputed.Disputed = 2, 3, false
	for _, agent := range []*agent{a, b} {
		// Each agent dates a part by the view that reached it first.
		twoViews.Judged = twoViews.Judged.Add(time.Duration(agent.Number-1) * time.Second)
		agent.Labelled(lineID, twoViews)
		agent.Labelled(lineID, disputed)
		agent.hasSet()
		if n := len(agent.wanted["l01"]); n > 0 {
			t.Errorf("agent %d would ask the nodes for other views of %d removed parts", agent.Number, n)
		}
	}
	twoViews.Judged = twoViews.Judged.Add(time.Hour)
	if a.Labelled(lineID, twoViews); len(a.wanted["l01"]) != 1 {
		t.Error("a later part with the same id is not collected")
	}
}

func TestACorrectionFindsAPartThatTheAgentDatesByAnotherView(t *testing.T) {
	a, b := twoAgents(t)
	corrected := a.collected("A", "D one view", 1)
	settle(a, b)

	corrected.Judged, corrected.Labels, corrected.Defective = corrected.Judged.Add(time.Second), 2, false
	b.Labelled(lineID, corrected)
	later := corrected
	later.Judged, later.Labels, later.Defective = later.Judged.Add(time.Hour), 3, true
	b.Labelled(lineID, later)
	settle(a, b)
	for _, agent := range []*agent{a, b} {
		listing, err := agent.List(t.Context(), Query{Line: "l01"})
		must(t, err)
		if len(listing.References) != 1 || listing.References[0].Defective {
			t.Errorf("agent %d has %+v", agent.Number, listing.References)
		}
	}
	if n := len(b.wanted["l01"]); n != 1 {
		t.Errorf("%d parts are to be collected, want only the later one with that id", n)
	}
}

func TestAFolderThatIsAddedUnderAnotherPathCountsOnce(t *testing.T) {
	a, _ := twoAgents(t)
	for _, id := range []string{"x", "masters/x"} {
		_, err := a.Add(t.Context(), Import{Line: "l01", Defective: true}, func(yield func(reference.Upload, error) bool) {
			yield(reference.Upload{ID: id, Frame: reference.Frame{oip.Bytes([]byte("D opaque"))}}, nil)
		})
		must(t, err)
	}
	a.hasSet("x")
}

func TestWhoAddedAndRemovedReferencesOutlivesADisk(t *testing.T) {
	a, b := twoAgents(t)
	_, err := a.Add(t.Context(), Import{By: "ann", Line: "l01", Defective: true}, uploads("x", "y"))
	must(t, err)
	a.add("x")
	_, err = a.Remove(t.Context(), "bob", reference.Removal{Line: "l01", IDs: []string{"x"}})
	must(t, err)
	a.Dir = t.TempDir()
	a.crash()
	b.crash()
	settle(a, b)
	got := a.Edits()["l01"]
	want := []Edit{{By: "ann", Added: 2}, {By: "bob", Removed: 1}}
	if !slices.EqualFunc(got, want, func(g, w Edit) bool { w.Time = g.Time; return g == w && !g.Time.IsZero() }) {
		t.Errorf("got %+v", got)
	}
}

func TestALineThatIsRenamedInCaseKeepsItsReferencesApartFromTheOldNames(t *testing.T) {
	a, b := twoAgents(t)
	before := testPlan()
	before.Lines[0].ID = "p01/L01"
	a.SetPlan(before)
	a.add("old")
	a.SetPlan(testPlan())
	// A job that still spells the line the old way adds to the one in service.
	_, err := a.Add(t.Context(), Import{Line: "L01", Defective: true}, uploads("new"))
	must(t, err)
	// The removal is repeated, as after exit status 3, when the old name has nothing left.
	for i, name := range []string{"L01", "L01", " P01/L01"} {
		listing, err := a.List(t.Context(), Query{Line: name})
		must(t, err)
		if got := listing.References; len(got) != max(0, 1-i) || i == 0 && got[0].ID != "old" {
			t.Errorf("round %d: %q has %+v", i, name, got)
		}
		_, err = a.Remove(t.Context(), "", reference.Removal{Line: name, IDs: []string{"old", "new"}})
		must(t, err)
		a.crash()
		settle(a, b)
		a.hasSet("new")
	}
}

func TestAnImportOverturnsNoCollectedPartUnlessItIsDisputed(t *testing.T) {
	a, _ := twoAgents(t)
	a.collected("sure", "D sure", 1)
	disputed := a.collected("unsure", "D unsure", 2)
	disputed.Labels, disputed.Disputed = 2, true
	a.Labelled(lineID, disputed)
	added, err := a.Add(t.Context(), Import{Line: "l01"}, uploads("sure", "unsure"))
	must(t, err)
	if len(added.Refused) != 1 || added.Refused[0].ID != "sure" {
		t.Errorf("got %+v", added)
	}
	for _, r := range a.hasSet("sure", "unsure").References {
		if r.Defective != (r.ID == "sure") {
			t.Errorf("the set has %+v", r)
		}
	}
	a.remove("sure")
	if added, err = a.Add(t.Context(), Import{Line: "l01"}, uploads("sure")); err != nil || added.Added != 1 {
		t.Errorf("after its removal: %+v, %v", added, err)
	}
}

func upload(id string, frame ...oip.Tensor) iter.Seq2[reference.Upload, error] {
	return func(yield func(reference.Upload, error) bool) { yield(reference.Upload{ID: id, Frame: frame}, nil) }
}

func picture(input, content string) oip.Tensor {
	return oip.Tensor{Name: input, Datatype: "BYTES", Shape: []int64{1}, Data: []byte("\x89PNG\r\n\x1a\n" + content)}
}

// caught adds a defect that v1 rejected and v2 passed, as a station sent it.
func (a *agent) caught(id string, second int64, frame ...oip.Tensor) {
	encoded := reference.Frame(frame).Encode()
	e := entry{Epoch: 1, FalseRejects: 7}.describing(id, frame, encoded)
	e.Origin, e.Defective, e.CaughtBy, e.MissedBy, e.Time = reference.Collected, true, "v1", "v2", time.Unix(second, 5e6)
	must(a.t, a.writeImage(e.Image, encoded))
	a.edit("l01", []entry{e})
}

func TestASavedPartThatIsAddedAgainStaysWhatAVersionCaught(t *testing.T) {
	tagged := func(r reference.Listed) string { return "crack/" + r.ID + r.NameTag() + ".png" }
	opaque := func(_, content string) oip.Tensor { return oip.Bytes([]byte(content)) }
	for name, tc := range map[string]struct {
		image func(input, content string) oip.Tensor
		name  func(reference.Listed) string
		lost  bool
	}{
		"the line has it":            {picture, tagged, false},
		"the line has lost it":       {picture, tagged, true},
		"opaque bytes":               {opaque, tagged, false},
		"saved by release 2":         {picture, func(r reference.Listed) string { return r.ID + ".png" }, false},
		"opaque, saved by release 2": {opaque, func(r reference.Listed) string { return r.ID + ".bin" }, false},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := twoAgents(t)
			for id, second := range map[string]int64{"A": 60, "in a run with A": 61, "B": 120} {
				a.caught(id, second, tc.image("image", id))
			}
			saved, err := a.List(t.Context(), Query{Line: "l01"})
			must(t, err)
			if tc.lost {
				a, _ = twoAgents(t)
			}
			for _, r := range slices.Concat(saved.References, saved.References) {
				_, err := a.Add(t.Context(), Import{Line: "l01", Defective: true}, upload(tc.name(r), tc.image("image", r.ID)))
				must(t, err)
			}
			a.add("master")
			a.crash()
			settle(a)
			set := a.hasSet("A", "B", "master")
			for _, r := range set.References {
				if r.Origin != reference.Imported || (r.CaughtBy == "v1" && r.MissedBy == "v2") == (r.ID == "master") {
					t.Errorf("the set has %+v", r)
				}
			}
			if set.FalseRejects != 7 {
				t.Errorf("the set allows for %d false rejects, want 7", set.FalseRejects)
			}
		})
	}
}

func TestAMasterImageStaysOneWhenItIsSavedAsAMissAndAddedAgain(t *testing.T) {
	a, _ := twoAgents(t)
	a.add("master")
	a.NoteMissed(fleet.TrackID{Line: lineID}, reference.Missed{Version: "v2", Against: "v1", Keys: []reference.Key{a.hasSet("master").References[0].Key}})
	missed, err := a.List(t.Context(), Query{MissedBy: "v2"})
	must(t, err)
	name := "master" + missed.References[0].NameTag() + ".bin"
	_, err = a.Add(t.Context(), Import{Line: "l01", Defective: true}, upload(name, oip.Bytes([]byte("D master"))))
	must(t, err)
	if r := a.hasSet("master").References[0]; r.Live() {
		t.Errorf("the set has %+v", r)
	}
}

func TestTheTimeOfAnImportMakesNoRunOfItsDefects(t *testing.T) {
	a, _ := twoAgents(t)
	a.add("x", "y")
	masters := a.hasSet("x", "y").References
	a.NoteMissed(fleet.TrackID{Line: lineID}, reference.Missed{Version: "v2", Against: "v1", Keys: []reference.Key{masters[0].Key, masters[1].Key}})
	missed, err := a.List(t.Context(), Query{MissedBy: "v2"})
	must(t, err)
	elsewhere, _ := twoAgents(t)
	for _, r := range missed.References {
		_, err := elsewhere.Add(t.Context(), Import{Line: "l01", Defective: true}, upload(r.ID+r.NameTag()+".bin", oip.Bytes([]byte("D "+r.ID))))
		must(t, err)
	}
	elsewhere.hasSet("x", "y")

	// Release 2 left these of collected parts that were imported again.
	for _, r := range masters {
		r.CaughtBy = "v1"
		a.edit("l01", []entry{{Reference: r, Edits: 2}})
	}
	a.hasSet("x", "y")
}

func TestAnImportKnowsACollectedPictureHoweverItsStationSentIt(t *testing.T) {
	raw := func(input string, shape ...int64) oip.Tensor {
		return oip.Tensor{Name: input, Datatype: "UINT8", Shape: shape, Data: []byte("123456")}
	}
	for name, tc := range map[string]struct{ sent, imported reference.Frame }{
		"under another name": {reference.Frame{picture("input", "x")}, reference.Frame{picture("image", "x")}},
		"in another order":   {reference.Frame{picture("top", "x"), picture("side", "y")}, reference.Frame{picture("side", "y"), picture("top", "x")}},
		"as a batch of one":  {reference.Frame{raw("images", 1, 2, 3)}, reference.Frame{raw("image", 2, 3)}},
	} {
		t.Run(name, func(t *testing.T) {
			a, _ := twoAgents(t)
			a.caught("A", 60, tc.sent...)
			added, err := a.Add(t.Context(), Import{Line: "l01"}, upload("m", tc.imported...))
			if err != nil || len(added.Refused) != 1 {
				t.Errorf("with the other truth: %+v, %v", added, err)
			}
			for range 2 {
				added, err = a.Add(t.Context(), Import{Line: "l01", Defective: true}, upload("m", tc.imported...))
				if err != nil || added.Added != 0 {
					t.Errorf("with the same truth: %+v, %v", added, err)
				}
			}
			a.hasSet("A")
		})
	}
}

func TestAMasterImageThatAStationReplaysIsNotCollected(t *testing.T) {
	a, holder := twoAgents(t)
	_, err := a.Add(t.Context(), Import{Line: "l01", Defective: true}, upload("master", picture("image", "x")))
	must(t, err)
	sent := reference.Frame{picture("input", "x")}.Encode()
	held := reference.KeptImage{Image: reference.DigestOf(sent), CaughtBy: "v1"}
	must(t, holder.writeImage(held.Image, sent))
	labelled := part.Finding{ID: "A", Judged: time.Unix(60, 0), Defective: true, Rejected: true, Labels: 1}
	a.Labelled(lineID, labelled)
	must(t, a.take(t.Context(), testPlan(), "l01", &want{Finding: labelled}, view{held, a.otherAgents[0].addr}))
	set, err := a.Set(fleet.TrackID{Line: lineID}, 0)
	must(t, err)
	if len(set.References) != 1 {
		t.Errorf("one picture is %d references", len(set.References))
	}
}

func TestALateLabelIsOnBothDisksOnceItIsCommitted(t *testing.T) {
	a, b := twoAgents(t)
	sent := reference.Frame{picture("input", "x")}.Encode()
	held := reference.KeptImage{Image: reference.DigestOf(sent), CaughtBy: "v1"}
	must(t, b.writeImage(held.Image, sent))
	f := part.Finding{ID: "A", Judged: time.Unix(60, 0).UTC(), Defective: true, Labels: 1}
	a.Labelled(lineID, f)
	must(t, a.take(t.Context(), testPlan(), "l01", &want{Finding: f}, view{held, a.otherAgents[0].addr}))
	f.Defective, f.Labels, f.History = false, 2, "[]"
	a.LabelledLate(lineID, f)
	must(t, a.CommitLate(t.Context()))
	for _, agent := range []*agent{a, b} {
		agent.crash()
		if got := agent.Findings(fleet.TrackID{Line: lineID}, "A"); len(got) != 1 || got[0] != f {
			t.Errorf("agent %d has %+v", agent.Number, got)
		}
	}
}

func TestACollectedPartKeepsItsClassWhenItIsAddedWithNone(t *testing.T) {
	a, _ := twoAgents(t)
	finding := a.collected("A", "D cracked", 1)
	finding.Class, finding.Labels = "crack", 2
	a.Labelled(lineID, finding)
	_, err := a.Add(t.Context(), Import{Line: "l01", Defective: true}, upload("A", oip.Bytes([]byte("D cracked"))))
	must(t, err)
	if r := a.hasSet("A").References[0]; r.Class != "crack" || r.Origin != reference.Imported {
		t.Errorf("the set has %+v", r)
	}
	if edit := a.Edits()["l01"][0]; edit.Added != 0 || edit.Changed != 1 {
		t.Errorf("the audit has %+v", edit)
	}
}
