package join

import (
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// judgeAt gives the line a view of the part that began at the given minute, which is its wave too.
func (c *counted) judgeAt(t *testing.T, began, at int, ahead, skew time.Duration) {
	r := paired("1", minute(at).Add(ahead), false, false)
	r.Wave = began
	c.verdict(t, r, minute(at), skew-ahead)
}

// The label is taken at minute 100, while the line's node is silent. An agent that has the entry and all records must
// come to one result, in whichever order they came, and whatever its own clock and the node's show.
func TestABareIDIsForTheOnlyPartThatWasJudgedBeforeIt(t *testing.T) {
	for name, c := range map[string]struct {
		known, others [][]int
		want          []int
	}{
		"later parts":                    {[][]int{{20, 21}}, [][]int{{102, 104}, {2000}}, []int{20}},
		"a silent node had a second":     {[][]int{{20}}, [][]int{{99}, {2000}, {3000}}, nil},
		"a silent node had the first":    {[][]int{{50}}, [][]int{{1}, {2000}, {3000}}, nil},
		"a second was between two views": {[][]int{{20}}, [][]int{{98, 105}, {2000}}, nil},
		"it overtook its record":         {nil, [][]int{{20, 21}, {102}, {2000}}, []int{20}},
		"it overtook two":                {nil, [][]int{{20}, {99}, {2000}}, nil},
		"it was mistyped":                {nil, [][]int{{101}, {2000}}, nil},
	} {
		verdicts := views(slices.Concat(c.known, c.others))
		for i, order := range orders(len(verdicts) + 1) {
			clocks := [...]time.Duration{0, time.Hour, -day}
			line, taker, ahead, skew := newCounted(), newCounted(), clocks[i%3], clocks[i/3%3]
			taker.origin, taker.Behind = 3, true
			for _, v := range views(c.known) {
				taker.judgeAt(t, v[0], v[1], ahead, 0)
			}
			entry := taker.take(t, part.Label{Part: "1"}, minute(100)).Entry
			for _, n := range order {
				if n < len(verdicts) {
					line.judgeAt(t, verdicts[n][0], verdicts[n][1], ahead, skew)
				} else {
					line.store(t, entry)
				}
				line.bind(t)
			}
			if !slices.Equal(line.labelled(), c.want) || line.waiting != 1-len(c.want) {
				t.Fatalf("%s, in the order %v: %v have the label, and %d wait", name, order, line.labelled(), line.waiting)
			}
		}
	}
}

// views returns the minute of each view of some parts, after the minute at which its part began.
func views(parts [][]int) (all [][2]int) {
	for _, minutes := range parts {
		for _, at := range minutes {
			all = append(all, [2]int{minutes[0], at})
		}
	}
	return all
}

const day = 24 * time.Hour

func TestALabelOutlastsALaterPartAlthoughANodesClockIsWrong(t *testing.T) {
	c := newCounted()
	c.judgeAt(t, 0, 0, time.Hour, 0)
	c.Behind = true
	c.take(t, part.Label{Part: "1"}, minute(100))
	c.judgeAt(t, 130, 130, -time.Hour, 0)
	if c.bind(t); !slices.Equal(c.labelled(), []int{0}) {
		t.Errorf("%v have the label", c.labelled())
	}
}

func TestALabelOutlastsALaterPartAlthoughTheOtherAgentIsSlow(t *testing.T) {
	taker, slow := newCounted(), newCounted()
	taker.judgeAt(t, 0, 0, 0, 0)
	slow.judgeAt(t, 0, 0, 0, -time.Hour)
	taker.Behind = true
	slow.store(t, taker.take(t, part.Label{Part: "1"}, minute(100)).Entry)
	slow.judgeAt(t, 130, 130, 0, -time.Hour)
	if slow.bind(t); !slices.Equal(slow.labelled(), []int{0}) {
		t.Errorf("%v have the label", slow.labelled())
	}
}

// The agent's run 1 had lasted 100 s when it took the label, and had not heard the node's run 7.
func TestAVerdictOfARunThatWasNotHeardIsDatedAtItsNextContact(t *testing.T) {
	const s = time.Second
	for name, c := range map[string]struct {
		began, ended map[part.Run]time.Duration
		want         bool
	}{
		"it began long before":       {began: map[part.Run]time.Duration{1: 500 * s, 7: 0}, want: true},
		"it began too late":          {began: map[part.Run]time.Duration{1: 500 * s, 7: 590 * s}},
		"it was over by then":        {began: map[part.Run]time.Duration{1: 500 * s}, ended: map[part.Run]time.Duration{7: 550 * s}, want: true},
		"it may have run on":         {began: map[part.Run]time.Duration{1: 500 * s}, ended: map[part.Run]time.Duration{7: 700 * s}},
		"nothing links the two runs": {began: map[part.Run]time.Duration{7: 0}},
	} {
		if got := (Timeline{Began: c.began, Ended: c.ended}).before(7, 60, part.Moment{1: 100}); got != c.want {
			t.Errorf("%s: got %t", name, got)
		}
	}
}

// Each agent hears a node with one part, and the label's time is near both.
func TestAgentsThatBindALabelToDifferentPartsAgreeOnItsTakers(t *testing.T) {
	taker, other := newCounted(), newCounted()
	other.origin, taker.Behind = 3, true
	other.store(t, taker.take(t, part.Label{Part: "1", Judged: minute(8)}, minute(100)).Entry)
	taker.judgeAt(t, 15, 15, 0, 0)
	other.judgeAt(t, 0, 0, 0, 0)
	bindings := slices.Concat(taker.bindings(t), other.bindings(t))
	taker.judgeAt(t, 0, 0, 0, 0)
	other.judgeAt(t, 15, 15, 0, 0)
	for i, c := range []*counted{taker, other} {
		c.store(t, bindings[i])
		c.store(t, bindings[1-i])
		if !slices.Equal(c.labelled(), []int{15}) || c.waiting != 0 {
			t.Errorf("at agent %d, %v have the label, and %d wait", i, c.labelled(), c.waiting)
		}
	}
}

// The node's clock is a day slow, and the lab dates its labels by the plant's.
func TestATimeByThePlantsClockBindsOnlyOnceAllRecordsHaveCome(t *testing.T) {
	c := newCounted()
	c.Behind = true
	c.take(t, part.Label{Part: "1", Judged: minute(1)}, minute(5))
	c.judgeAt(t, 1, 1, -day, 0)
	if c.bind(t); c.waiting != 1 {
		t.Fatal("the label has not waited for a verdict with exactly its time")
	}
	c.Behind = false
	if c.bind(t); c.waiting != 0 || len(c.labelled()) != 1 {
		t.Error("the label has not been bound")
	}
}

func TestALabelThatMayBeTakenBackSwallowsNoneThatNamesItsPart(t *testing.T) {
	c := newCounted()
	c.judgeAt(t, 20, 20, 0, 0)
	c.Behind = true
	c.take(t, part.Label{Part: "1", Defective: true}, minute(100))
	if placed := c.take(t, part.Label{Part: "1", Judged: minute(20)}, minute(101)); !placed.Contradicted {
		t.Errorf("got %+v", placed)
	}
	c.judgeAt(t, 99, 99, 0, 0)
	c.bind(t)
	if first, _ := new(c.byWave[20]).outcomes(); !first.settled() || first.defective {
		t.Errorf("the first part has %+v", first)
	}
}

// A reference that was collected on the label's word must not keep it.
func TestALabelThatIsTakenBackLeavesItsFindingDisputed(t *testing.T) {
	c := newCounted()
	var findings []part.Finding
	c.Changed = func(change Change) {
		if f, news := change.Finding(); news && f.Judged.Equal(start) {
			findings = append(findings, f)
		}
	}
	c.judge(t, 1, start)
	c.Behind = true
	c.take(t, part.Label{Part: "1", Defective: true}, minute(60))
	c.judge(t, 1, minute(60))
	if c.bind(t); len(findings) != 2 || !findings[1].Disputed || findings[1].Labels <= findings[0].Labels {
		t.Errorf("the first part has the findings %+v", findings)
	}
}

func TestEveryVerdictIsFoundByItsTimeAlthoughTwoNodesClocksDisagree(t *testing.T) {
	c := newCounted()
	for _, began := range []int{0, 30, 60} {
		c.judgeAt(t, began, began, 0, 0)
		c.judgeAt(t, began, began+1, day, 0)
	}
	for _, began := range []int{0, 30, 60} {
		if placed := c.take(t, part.Label{Part: "1", Judged: minute(began + 1).Add(day)}, minute(100)); !placed.Exact || placed.Part.wave != began {
			t.Errorf("the part of minute %d gets %+v", began, placed)
		}
	}
}

func TestALabelThatCameTooEarlySwallowsNoneThatComesInTime(t *testing.T) {
	for _, defective := range []bool{false, true} {
		c := newCounted()
		c.take(t, part.Label{Part: "1"}, start)
		c.Behind = true
		c.take(t, part.Label{Part: "1", Defective: defective}, start.Add(15*time.Second))
		c.judge(t, 1, start.Add(14*time.Second))
		c.bind(t)
		if got, _, _ := c.byWave[1].found(); got != gate.LabelOf(defective) {
			t.Errorf("the part has %v, want defective: %t", got, defective)
		}
	}
}

func TestALabelWhoseRecordIsMissingStandsAgainstALaterBareID(t *testing.T) {
	taker, other := newCounted(), newCounted()
	other.origin = 2
	taker.judge(t, 1, start)
	other.store(t, taker.take(t, part.Label{Part: "1", Defective: true}, minute(1)).Entry)
	if !other.take(t, part.Label{Part: "1"}, minute(30)).Contradicted {
		t.Error("the sender of the opposite label is not told")
	}
	if other.take(t, part.Label{Part: "1", Defective: true}, minute(31)).Contradicted {
		t.Error("the opposite label stands against a repeat of the first")
	}
	other.judge(t, 1, start)
	other.bind(t)
	if !maps.Equal(other.parts, taker.parts) {
		t.Errorf("once the record is back, the part counts as %+v, want %+v", other.parts, taker.parts)
	}
}

// A part that was truly judged at minute 10, on a right clock, leaves the same record. So its label cannot count either.
func TestAMistypedLabelGoesToNoLaterPartOfAnUnheardRunWithASlowClock(t *testing.T) {
	c := newCounted()
	c.Timeline.Now = func() time.Time { return minute(120) }
	c.take(t, part.Label{Part: "1", Defective: true}, minute(30))
	r := paired("1", minute(70).Add(-time.Hour), false, false)
	c.Block = part.Header{Boot: nodesRun + 2, Sealed: r.Time, Uptime: time.Minute}
	if _, err := c.Judge(&r, 0); err != nil {
		t.Fatal(err)
	}
	c.bind(t)
	if len(c.labelled()) > 0 {
		t.Error("the part has a label from before it was made")
	}
}

func TestALabelFindsItsPartAlthoughTheNodesFirstMessageWasLate(t *testing.T) {
	const agentsRun = 9
	c := newCounted()
	taken := momentAt(minute(1).Add(-2 * time.Minute))
	taken[agentsRun] = momentAt(minute(1))[nodesRun]
	c.store(t, c.place(t, part.Entry{Label: part.Label{Part: "1", Line: "l01", Defective: true}, Taken: taken}).Entry)
	c.Timeline.Began = map[part.Run]time.Duration{nodesRun: 0, agentsRun: 0}
	c.judge(t, 1, start)
	c.bind(t)
	if len(c.labelled()) != 1 {
		t.Error("the label is not bound")
	}
}
