package cli

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// troubledFleet has 125 nodes a plant, a rollout under way, p007 cut off and one node of p002 stuck.
func troubledFleet(plants int) api.Status {
	var s api.Status
	s.Epoch = 17
	s.Rollouts = []api.RolloutStatus{{Version: "v2", State: api.Running, Wave: 2, Reason: "no report from p007 for 6m", Waves: []api.WaveStatus{
		{On: []fleet.Scope{"p001/l01"}, State: api.WavePassed, Shadow: true, Required: 5, Running: 5},
		{On: []fleet.Scope{"p001", "p007"}, State: api.WaveCurrent, Required: 250, Running: 125},
		{On: []fleet.Scope{"*"}, State: api.WaveAhead, Lines: 550},
	}}}
	for p := 1; p <= plants; p++ {
		plant := api.PlantStatus{ID: fleet.PlantID(fmt.Sprintf("p%03d", p)), State: health.Current}
		for i := range 125 {
			n := api.NodeStatus{ID: fleet.NodeID(fmt.Sprintf("%s/l%02d/n%d", plant.ID, i/5+1, i%5+1)), State: health.Current, Version: "v1"}
			switch {
			case p == 1:
				n.Version = "v2"
			case p == 7:
				n.State, n.Age, plant.State = health.Unknown, 372, health.Unknown
			case p == 2 && i == 0:
				n.State, n.Reason, plant.Totals.Pending = health.Pending, "cannot write to its disk", 1
			}
			plant.Totals.Serving = map[plan.Version]int{n.Version: 125}
			s.Nodes = append(s.Nodes, n)
		}
		s.Plants = append(s.Plants, plant)
	}
	return s
}

func pageText(p page) string {
	var out strings.Builder
	for _, line := range p.lines {
		out.WriteString(screen{}.render(line) + "\n")
	}
	return out.String()
}

func TestStatusStaysShortAndKeepsSilenceOutOfTheHealthyTotals(t *testing.T) {
	for _, plants := range []int{24, 240} {
		var p page
		statusViewer{scope: fleet.Everything}.draw(&p, troubledFleet(plants))
		text, heard := pageText(p), (plants-1)*125
		t.Log("\n" + text)
		wantPhrases(t, text, fmt.Sprintf("125 unknown, 1 pending, %d current  (%d on v1, 125 on v2)", heard-1, heard-125),
			"unknown for 6m12s", "p002/l01/n1  cannot write to its disk", "125/250 required nodes", "no report from p007")
		if len(p.lines) > 40 {
			t.Errorf("%d plants take %d lines", plants, len(p.lines))
		}
	}
}

func TestLiveStatusFitsASmallWindowWithoutLosingTrouble(t *testing.T) {
	window := screen{terminal: true, width: 100, height: 24}
	var p page
	statusViewer{scope: fleet.Everything, window: func() screen { return window }}.draw(&p, troubledFleet(24))
	var out strings.Builder
	live := liveView{out: &out}
	live.redraw(window, p)
	wantPhrases(t, out.String(), "unknown for 6m12s", "cannot write to its disk")
	first := strings.Count(out.String(), "\n")
	out.Reset()
	live.redraw(window, p)
	if first >= window.height || !strings.HasPrefix(out.String(), fmt.Sprintf("\r\x1b[%dA", first)) {
		t.Errorf("a frame of %d lines was followed by %.20q", first, out.String())
	}
}

func TestADeadNodeDoesNotLookMerelySlow(t *testing.T) {
	s := troubledFleet(2)
	s.Nodes[125].Age = 27
	var p page
	statusViewer{scope: fleet.Everything}.draw(&p, s)
	wantPhrases(t, pageText(p), "p002/l01/n1  last heard 27s ago; cannot write to its disk")
}

func TestStaleStatusSaysSoFirst(t *testing.T) {
	s := troubledFleet(2)
	s.Stale, s.HQ = true, api.Replica{Number: 2, Trouble: "start hq/1"}
	var p page
	statusViewer{scope: "p001/l01"}.draw(&p, s)
	first, _, _ := strings.Cut(pageText(p), "\n")
	wantPhrases(t, first, "STALE", "start hq/1")
}

func TestWrapKeepsEveryLetterWithinTheWidth(t *testing.T) {
	line := []span{plain.of("some words, then "), alarm.of("%s", strings.Repeat("é", 70)), plain.of(" and more")}
	var letters string
	for _, row := range wrap(line, 20) {
		text := screen{}.render(row)
		if letters += strings.TrimPrefix(text, "    "); len([]rune(text)) > 20 {
			t.Errorf("too wide: %q", text)
		}
	}
	if letters != (screen{}).render(line) {
		t.Errorf("got %q", letters)
	}
}

func TestALogPrintsChangesAndNotTheTickingOfAges(t *testing.T) {
	var out strings.Builder
	live := liveView{out: &out}
	var start time.Time
	for second, facts := range [][]fact{
		{{"v2", "wave 1 silent for 1s"}, {"p07", "cut"}},
		{{"v2", "wave 1 silent for 2s"}, {"p07", "cut"}},
		{{"v2", "wave 2 silent for 3s"}},
		{{"v2", "wave 2 silent for 4s"}},
	} {
		live.log(start.Add(time.Duration(second)*time.Second), facts)
	}
	live.log(start.Add(time.Minute), []fact{{"v2", "wave 2 silent for 1m"}})
	want := []string{
		"00:00:00  v2: wave 1 silent for 1s", "00:00:00  p07: cut", "00:00:02  v2: wave 2 silent for 3s",
		"00:00:02  p07: cleared", "00:01:00  v2: wave 2 silent for 1m", "",
	}
	if !slices.Equal(strings.Split(out.String(), "\n"), want) {
		t.Errorf("got:\n%s", &out)
	}
}

func TestARolloutPausedBeforeItsFirstWaveNamesTheWaveToApprove(t *testing.T) {
	var p page
	drawRollout(&p, api.RolloutStatus{Version: "v2", State: api.Paused, Wave: 1, NeedsApproval: true, Waves: []api.WaveStatus{
		{Approve: true, State: api.WaveAhead}, {State: api.WaveAhead},
	}})
	if text := pageText(p); !strings.Contains(text, "before its first wave") || !strings.Contains(text, "wave 1 needs approval") {
		t.Errorf("got:\n%s", text)
	}
}

func TestStatusFitsOneScreenWith2000NamesAnd100Rollouts(t *testing.T) {
	s := troubledFleet(24)
	s.Totals.Serving = map[plan.Version]int{}
	for i := range 2000 {
		v, n := plan.Version(fmt.Sprint("part", i, "-v1")), &s.Nodes[i%len(s.Nodes)]
		n.Models, s.Totals.Serving[v] = map[string]plan.Version{fmt.Sprint("part", i): v}, 1
		trouble := api.Obstacle{Scope: fleet.Scope(n.ID.Line()), Reason: string(v)}
		s.Unwatched = append(s.Unwatched, api.Unwatched{Reason: string(v), Lines: 1, On: []fleet.Scope{trouble.Scope}})
		s.Holds, s.Unstocked = append(s.Holds, api.Hold{Obstacle: trouble, Routine: i%2 == 0}), append(s.Unstocked, trouble)
		if i < 100 {
			s.Rollouts = append(s.Rollouts, api.RolloutStatus{Version: v, State: api.Running, NeedsPerson: map[int]string{77: "wave 2 needs approval"}[i]})
			s.Rollbacks = append(s.Rollbacks, api.RollbackStatus{Version: v, Nodes: 2})
		}
	}
	var p page
	statusViewer{scope: fleet.Everything}.draw(&p, s)
	text, widest := pageText(p), 0
	for _, line := range p.lines {
		widest = max(widest, len([]rune(screen{}.render(line))))
	}
	if len(p.lines) > screenRows || widest > 160 || !strings.Contains(text, "wave 2 needs approval") {
		t.Errorf("status has %d rows of up to %d characters:\n%s", len(p.lines), widest, text)
	}
	s.Rollouts[77].NeedsPerson += strings.Repeat(", and more", 30)
	p = page{}
	statusViewer{scope: fleet.Everything, width: 80}.draw(&p, s)
	for _, line := range p.lines {
		if row := (screen{}).render(line); len([]rune(row)) >= 80 {
			t.Errorf("a terminal of 80 columns wraps %q", row)
		}
	}
}

func TestStatusDoesNotSayThatLabelsDecideAHoldWhichNeedsAPerson(t *testing.T) {
	s := troubledFleet(1)
	s.Holds = []api.Hold{{Obstacle: api.Obstacle{Scope: "p001/l01", Reason: "no labels can lift this hold"}, NeedsPerson: true}}
	var p page
	statusViewer{scope: fleet.Everything}.draw(&p, s)
	if text := pageText(p); !strings.Contains(text, "Held until a person decides") {
		t.Errorf("got:\n%s", text)
	}
}
