package account

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestSilenceLimit(t *testing.T) {
	for _, c := range []struct{ maxAge, roundTrip, want time.Duration }{
		{5 * time.Minute, 0, 20 * time.Second},
		{5 * time.Minute, 2 * time.Second, 26 * time.Second},
		{8 * time.Second, time.Second, 8 * time.Second},
		{5 * time.Minute, -time.Hour, 20 * time.Second},
		{5 * time.Minute, 1 << 62, 5 * time.Minute},
	} {
		if got := SilenceLimit(fleet.Settings{HealthMaxAge: c.maxAge}, c.roundTrip); got != c.want {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}

// node returns a fresh and current node, after a change.
func node(change func(*Node)) Node {
	n := Node{Node: fleet.Node{ID: "p/l/n"}, Intent: Intent{Epoch: 7, Version: "v1"}}
	n.Contact = Contact{Heard: true, Age: time.Second, Limit: 20 * time.Second}
	n.Report = health.Node{ID: n.ID, Withdrawn: []plan.Version{"v2"}, Default: health.Track{Epoch: 7, Serving: "v1", State: health.Current}}
	change(&n)
	return n
}

var (
	well     = node(func(*Node) {})
	judging  = node(func(n *Node) { n.Report.Parts = health.PartsJudged })
	failing  = node(func(n *Node) { n.Report.Parts = health.PartsUnjudged })
	out      = node(func(n *Node) { n.Report.Serving, n.Report.State = "", health.Pending })
	cutOff   = node(func(n *Node) { n.Age = n.Limit })
	dead     = node(func(n *Node) { n.Age, n.Down = n.Limit, true })
	cloned   = node(func(n *Node) { n.Cloned = true })
	awaited  = node(func(n *Node) { n.Heard, n.Report = false, health.Node{} })
	resting  = node(func(n *Node) { n.Age, n.Down, n.Maintenance = time.Hour, true, true })
	notBuilt = node(func(n *Node) { n.Heard, n.Report, n.Age, n.NotBuilt = false, health.Node{}, time.Hour, true })
)

func TestOnlyFreshEvidenceMakesANodeCurrent(t *testing.T) {
	behind, flaky := node(func(n *Node) { n.Report.Epoch = 6 }), node(func(n *Node) { n.Report.Failing = "v1" })
	for want, nodes := range map[health.State][]Node{
		health.Current: {well, judging},
		health.Pending: {behind, flaky, failing},
		health.Unknown: {{}, cutOff, dead, cloned, awaited, resting, notBuilt},
	} {
		for _, n := range nodes {
			if n.State() != want || (n.Trouble() == "") != (want == health.Current) {
				t.Errorf("%+v is %s (%q), want %s", n, n.State(), n.Trouble(), want)
			}
		}
	}
	if !dead.Left("v2", 7) || dead.Left("v3", 8) || dead.Left("v1", 7) || cloned.Left("v2", 7) || awaited.Left("v2", 0) {
		t.Error("a rollback is confirmed by other than one machine's own word")
	}
}

func TestLineState(t *testing.T) {
	for want, lines := range map[api.LineState][][]Node{
		api.LineServing:       {{well}, {dead, well}, {failing, judging}},
		api.LineStalled:       {{failing}, {failing, well}, {failing, dead}},
		api.LineStopped:       {{out}, {out, resting, notBuilt}},
		api.LineUnknown:       {{cutOff}, {awaited}, {cloned}, {out, cutOff}, {dead, dead}, {out, dead}},
		api.LineInMaintenance: {{resting}, {resting, notBuilt}},
		api.LineNotBuilt:      {{notBuilt}},
	} {
		for i, nodes := range lines {
			if got := (&Line{Nodes: nodes}).State(); got != want {
				t.Errorf("case %d is %s, want %s", i, got, want)
			}
		}
	}
}

func TestALineWhoseNodesDoNotAnswerIsUnknownAndStillAnAlarm(t *testing.T) {
	for alarms, lines := range [][][]Node{{{cutOff}, {dead, cutOff}, {dead, well}, {notBuilt}}, {{dead, dead}, {out, dead, resting, notBuilt}}} {
		for i, nodes := range lines {
			var view api.Account
			(&Line{Nodes: nodes}).Add(&view, fleet.Everything)
			if row := view.Lines[0]; len(view.Stopped) != alarms || row.Silent != (alarms == 1) || row.State == api.LineStopped {
				t.Errorf("case %d with %d alarms: %+v and %+v", i, alarms, row, view.Stopped)
			}
		}
	}
}

func TestANodeWithAFailedDiskConfirmsOnlyWhatAnotherDiskOfItsPlantHas(t *testing.T) {
	n := node(func(n *Node) { n.Report.Unsaved, n.PlantSaved = 8, 7 })
	if n.Left("v2", 8) {
		t.Error("a restart of the plant would forget this rollback")
	}
	if n.PlantSaved = 8; !n.Left("v2", 8) {
		t.Error("one failed disk holds a rollback open")
	}
}

func TestBootsTellACloneFromARestart(t *testing.T) {
	const none = -1
	type message struct {
		boot    uint64
		answers time.Duration
		cloned  bool
	}
	// The nth message arrives at the time n.
	for name, messages := range map[string][]message{
		"restarts":                  {{1, none, false}, {2, none, false}, {2, 1, false}, {3, none, false}, {3, 3, false}},
		"late words of an old boot": {{1, none, false}, {2, none, false}, {2, 1, false}, {1, 0, false}, {1, 0, false}, {2, 4, false}},
		"an old boot heard last":    {{2, none, false}, {1, none, false}, {2, 1, false}},
		"a clone":                   {{1, none, false}, {2, none, false}, {1, 1, false}, {2, 1, true}, {1, 1, true}},
		"a clone, then a new key":   {{1, none, false}, {2, none, false}, {2, 1, false}, {1, 1, true}, {3, none, false}, {3, 4, false}},
	} {
		var b Boots
		for i, m := range messages {
			if got := b.Hear(m.boot, time.Duration(i), m.answers); got != m.cloned {
				t.Errorf("%s: message %d says cloned is %t", name, i, got)
			}
		}
	}
}

func TestANodeConfirmsARollbackByItsOwnWordWhateverItsEpoch(t *testing.T) {
	saying := func(epoch plan.Epoch, withdrawn ...plan.Version) *Node {
		return &Node{Evidence: Evidence{Report: health.Node{ID: "p01/l01/n1", Withdrawn: append([]plan.Version{}, withdrawn...), Default: health.Track{Epoch: epoch, Serving: "v1"}}}}
	}
	if saying(9000).Left("v2", 8) {
		t.Error("a plan of another history, with a higher epoch, has confirmed the rollback")
	}
	if n := saying(3, "v1", "v2"); !n.Left("v2", 8) || n.Left("v1", 2) {
		t.Error("it must confirm each rollback that it has saved, but that of the version which it serves")
	}
}
