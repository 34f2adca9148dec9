package relay

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestANodeHearsWhatItsRunningMatesHaveInMemory(t *testing.T) {
	line := fleet.Line{ID: "p01/l01", Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2"}}}
	a := New(0, 1, 2, 1, Memory{})
	a.Take(0, &plan.Plan{Epoch: 5, Settings: fleet.DefaultSettings(), Lines: []plan.Line{{Line: line}}}, &plan.Signed{})
	a.Hear(0, poll.Poll{Statement: poll.Statement{
		Epoch: 5, Report: health.Node{ID: line.Nodes[1].ID, Boot: 1, Default: health.Track{Epoch: 5}},
		Works: []plan.Version{"v1", "v3"}, Loaded: []plan.Version{"v3"},
	}})
	for now, want := range map[time.Duration][]plan.Version{0: {"v3"}, time.Minute: nil} {
		if got := a.lineNews(now, a.memory.Line(line.ID), line.Nodes[0].ID).Loaded; !slices.Equal(got, want) {
			t.Errorf("after %v the mate has %v in memory, want %v", now, got, want)
		}
	}
}
