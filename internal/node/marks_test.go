package node

import (
	"errors"
	"image"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/oip"
)

// judging returns a started node with the duty, and a part that both of its versions have passed.
func judging(t *testing.T, duty swap.Duty) (*node, *job) {
	n := onALineOfTwo(v2, v1)
	if _, err := n.rules.Start(poll.Start{}, time.Time{}); err != nil {
		t.Fatal(err)
	}
	n.rules.Step(0, func(plan.Digest) bool { return true })
	n.lineMateScores = lineMateScores{}
	n.orders = swap.Orders{Duties: map[fleet.ModelName]swap.Duty{"": duty}, Wake: swap.Never}
	j := &job{duty: duty, track: n.rules.Track(""), frame: runtime.NewFrame(oip.Bytes([]byte("x")))}
	j.first, j.second = j.ask(&slot{version: duty.Version}), j.ask(&slot{version: duty.Second})
	close(j.first.done)
	close(j.second.done)
	return n, j
}

func TestAPassIsMarkedIfAnotherVersionFailedOnThePart(t *testing.T) {
	overflow, crash := errors.New("the output holds infinity"), errors.Join(runtime.ErrCrashed, runtime.ErrMidPart)
	promoted := swap.Duty{Version: "v2", Fallback: "v1", Second: "v1"}
	for name, c := range map[string]struct {
		duty          swap.Duty
		first, second error
		marked        bool
	}{
		"both pass it":                         {promoted, nil, nil, false},
		"the serving version has no score":     {promoted, overflow, nil, true},
		"the serving version refuses its size": {promoted, runtime.ErrBadInput, nil, true},
		"the serving version crashes":          {promoted, crash, nil, true},
		"the second opinion has no score":      {inShadow, nil, overflow, true},
		"the second opinion crashes on it":     {inShadow, nil, crash, true},
		"the second opinion had died before":   {inShadow, nil, runtime.ErrCrashed, false},
		"the second opinion has no time":       {inShadow, nil, runtime.ErrBusy, false},
		"the old version takes other frames":   {promoted, nil, runtime.ErrBadInput, false},
	} {
		n, j := judging(t, c.duty)
		j.first.err, j.second.err = c.first, c.second
		if v, _, _ := n.conclude(j); j.given == nil || v.Reinspect != c.marked {
			t.Errorf("%s: the verdict is %+v", name, v)
		}
	}
}

func TestAStandInIsMarkedThoughItHasComeOnDutyMeanwhile(t *testing.T) {
	n, j := judging(t, swap.Duty{Version: "v2", Fallback: "v1", Second: "v1"})
	j.first.err, n.orders.Duties[""] = runtime.ErrBadInput, swap.Duty{Version: "v1"}
	if v, _, _ := n.conclude(j); v.Version != "v1" || !v.Reinspect {
		t.Errorf("the verdict is %+v", v)
	}
}

func TestAPartThatStraddlesASwitchKeepsItsMark(t *testing.T) {
	n, j := judging(t, swap.Duty{Version: "v1", Reinspect: true})
	n.slots, n.orders.Duties[""] = map[plan.Version]*slot{}, swap.Duty{Version: "v2"}
	if v, _, _ := n.conclude(j); v.Version != "v1" || !v.Reinspect {
		t.Errorf("the verdict is %+v", v)
	}
}

// warmedUp is a model of which only the warm-up's scores matter.
type warmedUp struct {
	runtime.Model
	scores runtime.SampleScores
}

func (m warmedUp) SampleScores() (runtime.SampleScores, bool) { return m.scores, true }

func TestANodeWhoseScoresHaveNoMajorityMarksItsVerdicts(t *testing.T) {
	own := runtime.SampleScores{0.4, 0.4, 0.4}
	same, other := sampleScores{"v2": own}, sampleScores{"v2": {0.8, 0.8, 0.8}}
	n, j := judging(t, swap.Duty{Version: "v2"})
	j.first.slot.model = warmedUp{scores: own}
	n.slots = map[plan.Version]*slot{"v2": j.first.slot}
	for _, c := range []struct {
		event  string
		from   fleet.NodeID
		scores sampleScores
		marked bool
	}{
		{"its only mate differs", mate, other, true},
		{"that mate restarts", mate, nil, true},
		{"a third node agrees", "p01/l01/n3", same, false},
		{"both mates differ", "p01/l01/n3", other, true},
	} {
		n.hearScores(c.from, c.scores)
		if v, _, _ := n.conclude(j); v.Reinspect != c.marked {
			t.Errorf("%s: the verdict is %+v", c.event, v)
		}
	}
}

func TestAMatesScoresStillCountAfterARestart(t *testing.T) {
	before, _ := judging(t, swap.Duty{Version: "v2"})
	before.hearScores(mate, sampleScores{"v2": {0.8, 0.8, 0.8}})
	scores, _ := before.scoresToSave.Get()
	dir := t.TempDir()
	saveScores(t.Context(), dir, scores)
	if votes := recallScores(dir).votesOn("v2", runtime.SampleScores{0.4, 0.4, 0.4}); !votes.outvoted() {
		t.Errorf("the votes are %+v", votes)
	}
}

func TestTheCapAppliesOnlyWhereTheDutySaysSoAndSparesTheClearestRejects(t *testing.T) {
	for _, marking := range []swap.Marking{swap.MarkAll, swap.MarkByLot, swap.MarkHighest} {
		duty := swap.Duty{Version: "v2", Second: "v1", Newer: "v2", ReinspectCap: 0.05, Marking: marking}
		n, j := judging(t, duty)
		var marks, clearMarks, overCap int
		for i := range 5000 {
			// The baseline rejects low scores, and one part in a hundred clearly.
			j.second.Result = runtime.Result{Reject: true, Below: true, Score: float32(min(i%100, 1))}
			if v, _, _ := n.conclude(j); v.Reinspect && i%100 == 0 {
				clearMarks++
			} else if v.Reinspect {
				marks++
			} else if j.record.OverCap {
				overCap++
			}
		}
		marks += clearMarks
		if (marks == 5000) != (marking == swap.MarkAll) || (clearMarks >= 48) == (marking == swap.MarkByLot) || (overCap > 0) != (marking == swap.MarkHighest) {
			t.Errorf("with marking %d, %d parts are marked, %d of 50 clear ones, and %d recorded as over the cap", marking, marks, clearMarks, overCap)
		}
	}
}

func TestAPassIsMarkedDuringAnAlarmOnFramesAndNoPartIsEvidenceThen(t *testing.T) {
	for _, c := range []struct {
		sign                             health.Sign
		reject, alone, marked, untrusted bool
	}{
		{sign: health.FramesFaded, marked: true, untrusted: true},
		{sign: health.FramesFaded, reject: true, untrusted: true},
		{sign: health.FramesBlack, alone: true, marked: true, untrusted: true},
		{sign: health.RejectsFell, alone: true},
	} {
		n, j := judging(t, swap.Duty{Version: "v2", Second: "v1", Newer: "v2"})
		n.counter("").Follow(linewatch.Guidance{Alarms: []linewatch.Alarm{{Sign: c.sign}}})
		j.first.Reject = c.reject
		if c.alone {
			j.second, j.opinions = nil, j.opinions[:1]
		}
		if v, _, _ := n.conclude(j); v.Reinspect != c.marked || j.record.Untrusted != c.untrusted {
			t.Errorf("for %+v the record is %+v", c, j.record)
		}
	}
}

func TestADoubtfulFrameIsEvidenceOnlyIfBothVersionsGetIt(t *testing.T) {
	for _, alone := range []bool{false, true} {
		n, j := judging(t, swap.Duty{Version: "v2", Second: "v1", Newer: "v2"})
		n.regions = &regions{now: clock.Now, usual: sizesByView{}}
		cropOf := func(width int) []runtime.View {
			return []runtime.View{{Crop: image.Rect(0, 0, 48, 48), Frame: image.Pt(width, 48)}}
		}
		for range learningFrames {
			_ = n.regions.check("", cropOf(48))
		}
		j.first.Views = cropOf(640)
		if alone {
			j.second, j.opinions = nil, j.opinions[:1]
		}
		if v, _, _ := n.conclude(j); !v.Reinspect || j.record.Untrusted != alone {
			t.Errorf("with the opinions of %d versions, the record is %+v", len(j.opinions), j.record)
		}
	}
}
