package tracker

import (
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestAVersionThatComesWithoutARolloutNamesTheNodesThatCannotRunIt(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	h.do(rollout.PublishChecked{
		Publish: rollout.Publish{Version: "v2", Model: plan.Model{Digest: plan.Digest{2}}}, Needs: api.ModelNeeds{Runner: "onnx", JPEGHelper: true},
	})
	arrival := Arrival{Plant: "p01", Agent: 1}
	arrival.Report.Nodes = []health.Node{{
		ID: "p01/l01/n1", Boot: 1, Seq: 1, Build: "3", JPEG: health.JPEGNeeded, Beacon: h.tracker.Exchange(h.s, arrival, h.now).Beacon,
	}}
	h.tracker.Exchange(h.s, arrival, h.now)
	want := func(what string, warnings []string) {
		t.Helper()
		said := strings.Join(warnings, "\n")
		for _, words := range []string{"kestrel-onnx, which is missing on p01/l01/n1", "\nv2 needs kestrel-jpeg", "no report from p01/l01/n2"} {
			if !strings.Contains(said, words) || strings.Contains(said, "except") {
				t.Errorf("%s says %q, want %q", what, said, words)
			}
		}
	}
	initial := rollout.ApplyFleet{File: h.s.Fleet, Initial: "v2"}
	if warnings := slices.Concat(h.tracker.CannotRunInitial(h.s, initial), h.tracker.CannotRunTo(h.s, "v2")); len(warnings) > 0 {
		t.Errorf("a line that stays on v1 gets the warnings %q", warnings)
	}
	preview, err := h.tracker.PreviewRollback(h.s, "v1", "v2", h.now)
	if err != nil {
		t.Fatal(err)
	}
	want("the preview", preview.Details)
	h.do(rollout.Rollback{Version: "v1", WithoutFallback: true})
	want("--initial", h.tracker.CannotRunInitial(h.s, initial))
	h.do(rollout.Rollback{Version: "v1", To: "v2"})
	want("--to", h.tracker.CannotRunTo(h.s, "v2"))
}

func TestAStartThatIsSentAgainStillNamesTheLinesThatLackItsRunner(t *testing.T) {
	h := newWorks(t)
	h.do(rollout.PublishChecked{
		Publish: rollout.Publish{Version: "a3", Model: plan.Model{Name: "a", Digest: plan.Digest{3}}}, Needs: api.ModelNeeds{Runner: "onnx/cuda"},
	})
	h.runs("p01/l01", "a1")
	spec := h.spec("version: a3\nwaves: [{on: [p01]}]")
	first := h.tracker.Unmet(h.s, spec)
	h.do(rollout.Start{Spec: spec})
	if again := h.tracker.Unmet(h.s, spec); len(first.Warnings) == 0 || !slices.Equal(first.Warnings, again.Warnings) || again.Refusal != nil {
		t.Fatalf("the start was told %+v, and its repeat %+v", first, again)
	}
}
