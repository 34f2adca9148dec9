package tracker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plan/preview"
)

func TestRollbackPreviewSortsLinesByWhatBecomesOfThem(t *testing.T) {
	line := func(id fleet.LineID, oneSlot bool, good ...plan.Version) plan.Line {
		l := plan.Line{Line: fleet.Line{ID: id, Nodes: []fleet.Node{{ID: fleet.NodeID(id + "/n1"), OneSlot: oneSlot}}}}
		for _, v := range good {
			l.Good = append(l.Good, plan.Release{Version: v})
		}
		return l
	}
	plant := func(id fleet.PlantID, locals plan.Locals, lines ...plan.Line) fence.Memory {
		return fence.Memory{Plan: &plan.Plan{Plant: id, Settings: fleet.DefaultSettings(), Lines: lines}, Locals: locals}
	}
	shadow := line("a/shadow", true, "v1")
	shadow.Candidate = &plan.Candidate{Release: plan.Release{Version: "v3"}, Shadow: true}
	elsewhere := []fleet.NodeID{"a/shadow/n1", "a/later/n1", "c/l/n1"}
	rowOf := func(line fleet.Line) account.Line {
		heard := account.Evidence{Contact: account.Contact{Heard: true, Limit: time.Minute}, Report: health.Node{ID: line.Nodes[0].ID, Default: health.Track{State: health.Current}}}
		if !slices.Contains(elsewhere, line.Nodes[0].ID) {
			heard.Report.Serving = "v3"
		}
		return account.Line{Nodes: []account.Node{{Node: line.Nodes[0], Evidence: heard}}}
	}

	p := api.RollbackPreview{Version: "v3"}
	for _, memory := range []fence.Memory{
		plant("a", nil,
			line("a/plain", false, "v3", "v2"), line("a/lone", true, "v3", "v2"),
			line("a/held", false, "v3"), line("a/later", false, "v4", "v3"), shadow),
		plant("b", plan.Locals{{Kind: plan.OperatorRollback, Version: "v2"}}, line("b/l", false, "v3", "v2", "v1")),
		plant("c", nil, line("c/l", false, "v2")),
	} {
		preview.AddPlant(&p, "", memory, memory, rowOf)
	}
	got := fmt.Sprint(p.Serving, p.Fallbacks, p.NoGoodVersion, p.Refused)
	want := "4 [{v1 2 [a/shadow b]} {v2 1 [a/plain]}] [a/held] " +
		"[{a/lone a/lone/n1 cannot swap without taking its line below min_serving_per_line}]"
	if got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}
