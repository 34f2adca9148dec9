package references

import (
	"slices"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

func TestEachModelOfALineHasItsOwnReferences(t *testing.T) {
	a, _ := twoAgents(t)
	p := testPlan()
	p.Lines[0].Models = []fleet.ModelName{"top", "bore", "idle"}
	a.SetPlan(p)
	if _, err := a.Add(t.Context(), Import{Line: "l01", Defective: true}, uploads("a")); err == nil || !strings.Contains(err.Error(), "l01@bore") {
		t.Errorf("an import that names no model gives %v", err)
	}
	_, err := a.Add(t.Context(), Import{Line: "p01/L01@Bore", Defective: true}, uploads("a", "b"))
	must(t, err)
	for model, want := range map[fleet.ModelName]int{"top": 0, "bore": 2} {
		if set, err := a.Set(fleet.TrackID{Line: lineID, Model: model}, 0); err != nil || len(set.References) != want {
			t.Errorf("%s has %d references: %v", model, len(set.References), err)
		}
	}
	if got := a.lineNames(p); !slices.Equal(got, []string{"l01@top", "l01@bore"}) {
		t.Errorf("%v share the space", got)
	}
	a.Labelled(lineID, part.Finding{ID: "A", Model: "top", Defective: true, Rejected: true, Labels: 1})
	a.Labelled(lineID, part.Finding{ID: "A", Model: "bore", Defective: true, Rejected: true, Unattributed: true, Labels: 1})
	if len(a.wanted["l01@top"]) != 1 || len(a.wanted["l01@bore"]) != 0 {
		t.Errorf("the agent wants %v", a.wanted)
	}
}

// A rebuild has the label first, and then each model's verdict.
func TestARebuildCollectsNoDefectThatMayBeAnotherModels(t *testing.T) {
	a, _ := twoAgents(t)
	p := testPlan()
	p.Lines[0].Models = []fleet.ModelName{"top", "bore"}
	a.SetPlan(p)
	f := part.Finding{ID: "A", Model: "top", Defective: true, Rejected: true, Labels: 1}
	before := clock.Now()
	a.Labelled(lineID, f)
	for _, w := range a.wanted["l01@top"] {
		if w.due < before+part.MaxRecordDelay {
			t.Error("the part is due before the other verdict can have come")
		}
	}
	f.Unattributed = true
	a.Labelled(lineID, f)
	if due := a.dueParts(p); len(due)+len(a.wanted["l01@top"]) > 0 {
		t.Errorf("the agent wants %v", a.wanted)
	}
}

func TestALinesNameAloneMeansNoneOfItsSeveralModels(t *testing.T) {
	a, _ := twoAgents(t)
	_, err := a.Add(t.Context(), Import{Line: "l01", Defective: true}, uploads("a"))
	must(t, err)
	p := testPlan()
	p.Lines[0].Models = []fleet.ModelName{"", "top"}
	a.SetPlan(p)
	_, listing := a.List(t.Context(), Query{Line: "l01"})
	_, adding := a.Add(t.Context(), Import{Line: "L01", Defective: true}, uploads("b"))
	for _, err := range []error{listing, adding} {
		if err == nil || !strings.Contains(err.Error(), "l01@inspect, l01@top") {
			t.Errorf("got %v", err)
		}
	}
	got, err := a.List(t.Context(), Query{Line: "l01@inspect"})
	if err != nil || len(got.References) != 1 || got.Lines[0].Line != "l01@inspect" {
		t.Fatalf("got %+v, %v", got, err)
	}
	_, err = a.Frame(t.Context(), got.References[0].Line, got.References[0].Key)
	must(t, err)

	p = testPlan()
	p.Lines[0].Models = []fleet.ModelName{"top"}
	a.SetPlan(p)
	if got, err := a.List(t.Context(), Query{Line: "l01"}); err != nil || got.Lines[0].Line != "l01@top" {
		t.Errorf("once the default model has left, the line gives %+v, %v", got, err)
	}
}
