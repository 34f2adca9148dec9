package tracker

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func (h *shop) spec(text string) rollout.Spec {
	spec, err := rollout.ParseSpec("rollout.yaml", []byte(text))
	if err != nil {
		h.Fatal(err)
	}
	return spec
}

func (h *shop) ship(v plan.Version, on string) {
	h.do(rollout.Start{Spec: h.spec("{version: " + string(v) + ", waves: [{on: " + on + "}]}")})
	h.do(rollout.Judgement{Rollout: h.s.Rollouts[v].Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}})
}

func TestNoRolloutStartsThatAnAgentOfRelease2WouldTakeForAWayBack(t *testing.T) {
	h := newShop(t)
	for _, v := range []plan.Version{"v1", "v2", "v3", "v4"} {
		h.do(rollout.Publish{Version: v, Model: plan.Model{Digest: plan.Digest{v[1]}}})
	}
	apply := func(lines string, initial plan.Version) {
		file, err := fleet.Parse("fleet.yaml", []byte("plants: [{id: p01, lines: [{id: back, nodes: 2}, {id: plain, nodes: 2}, {id: tested, nodes: 2}"+lines+"]}]"))
		if err != nil {
			t.Fatal(err)
		}
		h.do(rollout.ApplyFleet{File: file, Initial: initial})
	}
	apply("", "v1")
	h.ship("v2", "p01/back")
	h.ship("v3", "p01/back")
	apply(", {id: new, nodes: 2}", "v2")
	hear := func(exchange uint64) {
		arrival := Arrival{Plant: "p01", Agent: 1}
		arrival.Report.Agent.Boot, arrival.Report.Agent.Exchange = exchange+1, exchange
		arrival.Report.Agent.Beacon = h.tracker.Exchange(h.s, arrival, h.now).Beacon
		arrival.Report.References = []health.References{{Line: "p01/tested", Size: 100, Defects: 100}, {Line: "p01/back", Size: 100, Defects: 100}}
		h.tracker.Exchange(h.s, arrival, h.now)
	}
	files := map[string]string{
		"{version: v2, waves: [{on: p01/tested}]}":                                         "p01/tested",
		"{version: v2, waves: [{on: [p01/back, p01/plain]}]}":                              "p01/plain",
		"{version: v2, waves: [{on: p01/back}]}":                                           "",
		"{version: v2, waves: [{on: p01/plain}]}":                                          "",
		"{version: v4, waves: [{on: p01}]}":                                                "",
		"{version: v2, waves: [{on: p01}], gate: {max_recall_drop: off, min_recall: 0.5}}": "",
	}
	hear(0)
	for file, named := range files {
		err := h.tracker.Unmet(h.s, h.spec(file)).Refusal
		if named == "" && err != nil || named != "" && (!errors.Is(err, rollout.ErrRefused) || !strings.Contains(err.Error(), named)) {
			t.Errorf("%s gives %v", file, err)
		}
	}
	hear(1)
	for file := range files {
		if err := h.tracker.Unmet(h.s, h.spec(file)).Refusal; err != nil {
			t.Errorf("after the upgrade %s gives %v", file, err)
		}
	}
}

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
