package ledger

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

func TestAThresholdsTrialSaysThatANewAgentMayLackLabels(t *testing.T) {
	t.Parallel()
	p := twoStations(t)
	a := p.agents[0]
	p.label(a, allGood(10))
	p.crash(p.agents[1])
	p.wipe(a)
	p.start(a)
	var tuned part.Tuned
	p.await("an answer", func() bool {
		resp := p.post(a, part.PathTune, plan.PlantViewer, must(json.Marshal(part.Tuning{Version: "v2", RejectAbove: new(float32(0.45))})))
		defer resp.Body.Close()
		return resp.StatusCode == http.StatusOK && json.NewDecoder(resp.Body).Decode(&tuned) == nil
	})
	if !slices.Contains(tuned.Gaps, part.Gap{Cause: part.Uncopied}) {
		t.Errorf("got %+v", tuned)
	}
}

func TestALabelKeepsItsModelAfterTheLineHasCeasedToListAny(t *testing.T) {
	t.Parallel()
	p := twoStations(t)
	p.setPlan(func(next *plan.Plan) { next.Lines[0].Models = nil })
	p.label(p.agents[0], []part.Label{{Part: id(1), Line: "l01", Model: "top"}, {Part: id(2), Line: "l01", Model: "Axle 300"}})
	for n, want := range map[int]string{1: "top", 2: ""} {
		if got := must(p.agents[0].ledger.LabelsOf(t.Context(), id(n))).Labels; len(got) != 1 || got[0].Model != want {
			t.Errorf("got %+v", got)
		}
	}
}

func TestATuningThatIsTheFirstToMeetDamageNamesIt(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100)
	p.settle(a)
	p.nodes[0].stop() // or it would mend the damage
	p.flipIn(a, recordsName+"/[0-9a-f]*")
	var tuned part.Tuned
	p.await("an answer", func() bool {
		resp := p.post(a, part.PathTune, plan.PlantViewer, must(json.Marshal(part.Tuning{Version: "v2", RejectAbove: new(float32(0.45))})))
		defer resp.Body.Close()
		return resp.StatusCode == http.StatusOK && json.NewDecoder(resp.Body).Decode(&tuned) == nil
	})
	if !slices.ContainsFunc(tuned.Gaps, func(g part.Gap) bool { return g.Cause == part.Damaged || g.Cause == part.Lost }) {
		t.Errorf("the gaps are %v", tuned.Gaps)
	}
}
