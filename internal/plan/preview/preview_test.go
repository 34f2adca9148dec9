package preview

import (
	"testing"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

func TestAVersionThatALineHasPassedOverIsNoFallbackToCountOn(t *testing.T) {
	previewOf := func(v plan.Version, good ...plan.Release) api.RollbackPreview {
		memory := fence.Memory{Plan: &plan.Plan{Plant: "p01", Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}, Good: good}}}}
		p := api.RollbackPreview{Version: v}
		AddPlant(&p, "", memory, memory, func(fleet.Line) account.Line { return account.Line{} })
		return p
	}
	v1, v2, v3 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v3", Since: 3}
	if p := previewOf("v1", v3, v2, v1); len(p.LastFallback) > 0 {
		t.Errorf("with v2 left: %+v", p)
	}
	v2 = v2.At(plan.Passed)
	if p := previewOf("v1", v3, v2, v1); len(p.LastFallback) != 1 {
		t.Errorf("with only v2 left to fall back to: %+v", p)
	}
	if p := previewOf("v3", v3, v2, v1); len(p.Unfit) > 0 || len(p.Fallbacks) != 1 || p.Fallbacks[0].To != "v1" {
		t.Errorf("with v1 left: %+v", p)
	}
	if p := previewOf("v3", v3, v2); len(p.Unfit) != 1 || len(p.Fallbacks) > 0 {
		t.Errorf("with only v2 left: %+v", p)
	}
}

func TestAFormerProductsVersionIsNoFallbackToCountOn(t *testing.T) {
	line := plan.Line{Line: fleet.Line{ID: "p01/l01"}, Good: []plan.Release{{Version: "v2", Since: 2}, {Version: "v1", Since: 1}}, Former: []plan.Version{"v1"}}
	memory, p := fence.Memory{Plan: &plan.Plan{Plant: "p01", Lines: []plan.Line{line}}}, api.RollbackPreview{Version: "v2"}
	if AddPlant(&p, "", memory, memory, func(fleet.Line) account.Line { return account.Line{} }); len(p.Unfit) != 1 || len(p.Fallbacks) > 0 {
		t.Errorf("the preview is %+v", p)
	}
}

func TestASuspendedVersionIsNoFallbackToCountOn(t *testing.T) {
	models := map[plan.Version]plan.Model{"v1": {Digest: plan.Digest{1}}, "v2": {Digest: plan.Digest{2}}}
	good := []plan.Release{{Version: "v2", Since: 2}, {Version: "v1", Since: 1}}
	memory := fence.Memory{
		Plan:   &plan.Plan{Plant: "p01", Models: models, Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}, Good: good}}},
		Orders: plan.Orders{{Decision: plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v2"}}}},
	}
	p := api.RollbackPreview{Version: "v1"}
	AddPlant(&p, "", memory, memory, func(fleet.Line) account.Line { return account.Line{} })
	if len(p.Unfit) != 1 || len(p.Fallbacks) > 0 {
		t.Errorf("got %+v", p)
	}
}

func TestAHeldVersionIsNoFallbackToCountOn(t *testing.T) {
	good := []plan.Release{{Version: "v3", Since: 3}, {Version: "v2", Since: 2}, {Version: "v1", Since: 1}}
	previewOf := func(good []plan.Release) api.RollbackPreview {
		hold := plan.HoldRecord{Hold: plan.Hold{Version: "v2", Since: 2, Scope: "p01"}, Ground: plan.GroundRecall}
		lines := []plan.Line{{Line: fleet.Line{ID: "p01/l01"}, Good: good}}
		return InPlant("v3", nil, fence.Memory{Plan: &plan.Plan{Plant: "p01", Lines: lines, Holds: []plan.HoldRecord{hold}}}, nil)
	}
	if p := previewOf(good); len(p.Fallbacks) != 1 || p.Fallbacks[0].To != "v1" {
		t.Errorf("with v1 left: %+v", p)
	}
	if p := previewOf(good[:2]); len(p.Unfit) != 1 || len(p.Fallbacks) > 0 {
		t.Errorf("with only v2 left: %+v", p)
	}
}

func TestALineThatItsReferencesKeepOnTheOldVersionDoesNotFallBack(t *testing.T) {
	line := plan.Line{Line: fleet.Line{ID: "p01/l01"}, Good: []plan.Release{{Version: "v1", Since: 1}}, Candidate: &plan.Candidate{Release: plan.Release{Version: "v2", Since: 2}}}
	row := account.Line{ID: line.ID, Nodes: make([]account.Node, 3)}
	for i := range row.Nodes {
		row.Nodes[i].Contact = account.Contact{Heard: true, Limit: time.Minute}
		row.Nodes[i].Report.Default = health.Track{Serving: "v1", Cause: health.ScoringReferences, About: "v2"}
	}
	row.Nodes[0].Report.Second = "v2"
	if p := InPlant("v2", nil, fence.Memory{Plan: &plan.Plan{Plant: "p01", Lines: []plan.Line{line}}}, []account.Line{row}); p.InShadow != 1 || p.Shadowing != 3 {
		t.Errorf("got %+v", p)
	}
}

func TestALiftedVersionIsNoFallbackUntilTheLineHasReturnedToIt(t *testing.T) {
	good := []plan.Release{{Version: "v3", Since: 3, Lifted: 5}, {Version: "v2", Since: 2}, {Version: "v1", Since: 1}}
	memory := fence.Memory{Plan: &plan.Plan{Plant: "p01", Lines: []plan.Line{{Line: fleet.Line{ID: "p01/l01"}, Good: good}}}}
	// The line is on v2, and is due to return to v3, so a rollback of either concerns it.
	for from, to := range map[plan.Version]plan.Version{"v2": "v1", "v3": "v2"} {
		if p := InPlant(from, nil, memory, nil); len(p.Fallbacks) != 1 || p.Fallbacks[0].To != to {
			t.Errorf("without %s the line falls back to %+v, want %s", from, p.Fallbacks, to)
		}
	}
}
