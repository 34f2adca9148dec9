package relay

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/site/scoring"
)

func TestANodeHearsWhatItsRunningMatesHaveInMemory(t *testing.T) {
	line := fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}
	a := New(0, 1, 2, 1, Memory{})
	a.Take(0, &plan.Plan{Epoch: 5, Settings: fleet.DefaultSettings(), Lines: []plan.Line{{Line: line}}}, &plan.Signed{})
	a.Hear(0, poll.Poll{Statement: poll.Statement{
		Epoch: 5, Report: health.Node{ID: line.Nodes[1].ID, Boot: 1, Epoch: 5},
		Works: []plan.Version{"v1", "v3"}, Loaded: []plan.Version{"v3"},
	}})
	for now, want := range map[time.Duration][]plan.Version{0: {"v3"}, time.Minute: nil} {
		if got := a.lineNews(now, a.memory.Line(line.ID), line.Nodes[0].ID).Loaded; !slices.Equal(got, want) {
			t.Errorf("after %v the mate has %v in memory, want %v", now, got, want)
		}
	}
}

func TestAnAgentRemembersWhatALineRanWhileOnlyNewDisksAnswer(t *testing.T) {
	v1, v2 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}
	line := fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}
	a := New(0, 1, 2, 1, Memory{})
	a.Take(0, &plan.Plan{Epoch: 5, Settings: fleet.DefaultSettings(), Lines: []plan.Line{{Line: line, Good: []plan.Release{v2, v1}}}}, &plan.Signed{})
	hear := func(node int, boot uint64, served plan.Release) {
		a.Hear(0, poll.Poll{Statement: poll.Statement{Epoch: 5, Served: served, Report: health.Node{ID: line.Nodes[node].ID, Boot: boot, Epoch: 5}}})
	}
	triesV2 := func(want bool, when string) {
		t.Helper()
		trial := scoring.Trials(new(a.Memory()), line.ID, a.Statements(0, line.ID))[0]
		if trial.Promoted != want || slices.Contains(trial.Boots, 0) {
			t.Errorf("%s, the first trial is %+v", when, trial)
		}
	}
	hear(0, 1, plan.Release{})
	triesV2(false, "on a new line")
	before := a.Unsaved().Seq
	hear(0, 2, v1)
	if a.Unsaved().Seq == before {
		t.Error("what the line runs is not to be saved")
	}
	hear(0, 3, plan.Release{})
	triesV2(true, "after the node has lost its disk")
	a = New(0, 1, 2, 2, a.Unsaved().Memory)
	hear(1, 4, plan.Release{})
	triesV2(true, "after a restart of the agent")
	hear(0, 5, v2)
	hear(0, 6, plan.Release{})
	triesV2(false, "once the line has taken v2")
}
