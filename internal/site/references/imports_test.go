package references

import (
	"slices"
	"testing"
	"time"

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
