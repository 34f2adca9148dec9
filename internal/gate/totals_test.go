package gate

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
)

// teller is one of a plant's two agents.
type teller struct {
	Watch
	Turn
	record Totals
	// OtherTells has HQ answer that the other agent is telling totals. Otherwise HQ says only what the Turn has.
	OtherTells bool
}

func newTellers() [2]*teller {
	return [...]*teller{{Turn: Turn{Agent: 1, Agents: 2}}, {Turn: Turn{Agent: 2, Agents: 2}}}
}

func neverOver(Trial) bool { return false }

func (a *teller) copy(other *teller) {
	a.Copied = other.record
	a.record, _ = a.record.With(other.record, neverOver)
}

// label counts a defect whose class is its number, so that a tally shows just which labels it has.
func (a *teller) label(n int, line fleet.LineID, minute int64, wave int) {
	o := Observation{Line: line, Trial: promoted, Epoch: 7, At: time.Unix(60*minute, 0), Steady: int64(n), Candidate: Reject, Baseline: Reject, Label: Defective, Class: fmt.Sprint(n)}
	if wave > 0 {
		o.Trial, o.Wave = inRollout, wave
	}
	a.Update(Observation{}, o)
}

// tell returns the labels in the plant's tallies.
func (a *teller) tell(t rapid.TB) (told map[string]bool) {
	r := a.release(func(r *Release) {
		for n := range 600 {
			r.Classes = append(r.Classes, fmt.Sprint(n))
		}
	})
	if a.OtherTells {
		a.OtherKnownSince = new(int64(math.MaxInt64))
	}
	news := Totals{}
	a.AddTotals(news, r, a.record, a.Turn)
	a.record, _ = a.record.With(news, neverOver)
	told = map[string]bool{}
	for _, tally := range a.Recorded(r, a.record) {
		if !WellFormed(&tally) || tally.Labels != tally.Counts.Both.Defective {
			t.Fatalf("this has left: %+v", tally)
		}
		for _, c := range tally.Classes {
			told[c.Class] = true
		}
	}
	return told
}

// link has the labels of each different report.
type link []map[string]bool

// hear returns the fewest labels, up to a batch, by which a new report differs from an earlier one.
func (l *link) hear(told map[string]bool) int {
	fewest := health.Batch
	if slices.ContainsFunc(*l, func(earlier map[string]bool) bool { return maps.Equal(earlier, told) }) {
		return fewest
	}
	for _, earlier := range *l {
		both := maps.Clone(earlier)
		maps.Copy(both, told)
		fewest = min(fewest, 2*len(both)-len(earlier)-len(told))
	}
	*l = append(*l, told)
	return fewest
}

// The agents count the same labels in their own orders, report, copy, join stretches and count again, each when it likes.
func TestTwoAgentsTotalsHideLabelsThatCameInAnotherOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		agents, wave := newTellers(), rapid.IntRange(0, 1).Draw(t, "wave")
		var heard link
		var counted, coming [2][]int
		count := func(a *teller, labels ...int) {
			for _, n := range labels {
				a.label(n, []fleet.LineID{"p01/a", "p01/b"}[n%3/2], 5*one(n%7 == 0), wave)
			}
		}
		report := func(a *teller) int {
			told := a.tell(t)
			if n := heard.hear(told); n < health.Batch {
				t.Fatalf("a report of agent %d differs from an earlier one by %d labels", a.Agent, n)
			}
			return len(told)
		}
		for label, n := range rapid.SliceOfN(rapid.IntRange(0, 9999), 40, 120).Draw(t, "events") {
			i, a := n%2, agents[n%2]
			coming[0], coming[1] = append(coming[0], label), append(coming[1], label)
			late := n / 2 % len(coming[i])
			came := slices.Concat(coming[i][late+1:], coming[i][:late])
			count(a, came...)
			counted[i], coming[i] = append(counted[i], came...), []int{coming[i][late]}
			switch {
			case n%31 == 30:
				a.Watch = Watch{}
				slices.Reverse(counted[i])
				count(a, counted[i]...)
			case n%37 == 36:
				a.Age(time.Unix(0, 0).Add(5 * time.Hour))
			case n%3 == 2:
				a.copy(agents[1-i])
			}
			report(a)
		}
		var told int
		for i := range 6 {
			a := agents[i%2]
			count(a, coming[i%2]...)
			coming[i%2] = nil
			a.copy(agents[1-i%2])
			told = report(a)
			a.Age(time.Unix(0, 0).Add(5 * time.Hour))
		}
		var whole int64
		for _, tally := range agents[1].tallies() {
			whole += tally.Labels * one(tally.Scope == "p01")
		}
		if int64(told) != whole {
			t.Fatalf("%d of %d labels have left", told, whole)
		}
	})
}

// Labels of the parts from before the loss come again at any time. HQ can subtract any total from any other, so each one that
// adds such a label must also add a batch that is surely new.
func TestEachTotalAfterALostRecordAddsABatchOfLaterParts(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const loss = 100
		a, wave := &teller{Turn: Turn{Agent: 1, Agents: rapid.IntRange(1, 2).Draw(t, "agents"), Apart: true, Since: loss, OtherKnownSince: new(int64)}}, rapid.IntRange(0, 1).Draw(t, "wave")
		var last map[string]bool
		report := func() {
			told, later := a.tell(t), 0
			for n := loss; n < 3*loss; n++ {
				later += int(one(told[fmt.Sprint(n)] && !last[fmt.Sprint(n)]))
			}
			if later < health.Batch && !maps.Equal(told, last) {
				t.Fatalf("a total of %d labels adds only %d of later parts", len(told), later)
			}
			last = told
		}
		next := [...]int{0, loss}
		events := rapid.SliceOfN(rapid.IntRange(0, 9999), 40, loss).Draw(t, "events")
		for _, n := range events {
			a.label(next[n%2], "p01/a", 5*one(n%7 == 0), wave)
			next[n%2]++
			if n%37 == 36 {
				a.Age(time.Unix(0, 0).Add(5 * time.Hour))
			}
			if n%3 > 0 {
				report()
			}
		}
		a.Age(time.Unix(0, 0).Add(5 * time.Hour))
		report()
		for n := range 3 * health.Batch {
			a.label(next[1]+n, "p01/a", 0, wave)
		}
		report()
		if len(last) <= len(events)+health.Batch {
			t.Fatalf("only %d of %d labels have left", len(last), len(events)+3*health.Batch)
		}
	})
}

// The first agent tells two stretches while the second is off, and then loses its disk.
func TestAnHourDoesNotRepeatTheStretchesThatTheOtherAgentHasForgotten(t *testing.T) {
	agents := newTellers()
	for n := range 2 * (health.Batch + 1) {
		agents[0].label(n, "p01/a", 5*int64(n%2), 0)
		agents[1].label(21-n, "p01/a", 5*int64(1-n%2), 0)
	}
	heard, b := link{agents[0].tell(t)}, agents[1]
	agents[0], b.OtherSince = &teller{Turn: Turn{Agent: 1, Agents: 2, Since: 100}}, 100
	b.tell(t)
	b.Age(time.Unix(0, 0).Add(5 * time.Hour))
	for range 2 {
		if n := heard.hear(b.tell(t)); n < health.Batch {
			t.Errorf("the hour differs from its stretches by %d labels", n)
		}
		agents[0].copy(b)
		b.copy(agents[0])
	}
}

func TestAnAgentAloneKeepsBackUnderTwoBatches(t *testing.T) {
	for _, labels := range []int{9, 10, 20, 39, 250, 259, 260, 500} {
		for _, a := range newTellers() {
			a.Apart = true
			for n := range labels {
				a.label(n, "p01/a", 0, 1)
			}
			if told := len(a.tell(t)); told%health.Batch != 0 || told > labels || labels-told >= 2*health.Batch {
				t.Errorf("agent %d tells %d of %d labels", a.Agent, told, labels)
			}
		}
	}
}

func TestAgentsThatAreApartShowNoSingleLabel(t *testing.T) {
	difference := func(strayMinute int64, hqHearsBoth bool) int {
		agents := newTellers()
		for _, a := range agents {
			a.Apart, a.OtherTells = true, hqHearsBoth
			for n := range 2*health.Batch - 1 {
				a.label(n, "p01/a", 10*int64(n/health.Batch), 0)
			}
		}
		agents[0].label(100, "p01/a", 10, 0)
		agents[1].label(101, "p01/a", 10+strayMinute, 0)
		heard := link{agents[0].tell(t), agents[1].tell(t)}
		agents[1].Age(time.Unix(0, 0).Add(5 * time.Hour))
		return heard.hear(agents[1].tell(t))
	}
	if stray := difference(5, true); stray < health.Batch {
		t.Errorf("although HQ hears both agents, their reports differ by %d labels", stray)
	}
	together, stray := difference(0, false), difference(5, false)
	if together != health.Batch || stray != 2 && stray < health.Batch {
		t.Fatalf("the reports differ by %d labels, and with a stray one by %d", together, stray)
	}
	if stray < health.Batch {
		t.Errorf("with a stray label, the reports differ by %d", stray)
	}
}

func TestAnHoursRestsLeaveBesideAnAgentThatHQKnowsToBeSilent(t *testing.T) {
	for knownSince, want := range map[int64]int{0: 2 * health.Batch, 1: 0} {
		a := newTellers()[1]
		a.Apart, a.OtherKnownSince = true, &knownSince
		for n := range 2 * health.Batch {
			a.label(n, "p01/a", 5*int64(n%4), 0)
		}
		a.tell(t)
		a.Age(time.Unix(0, 0).Add(5 * time.Hour))
		if told := len(a.tell(t)); told != want {
			t.Errorf("with the other silent since part %d, %d labels leave", knownSince, told)
		}
	}
}

// HQ takes no stretch of a day that it has whole, so it would hear nothing more of the plant until midnight.
func TestADayThatAnAgentWithAWrongClockHasJoinedGoesOnWithoutThatAgent(t *testing.T) {
	agents := newTellers()
	sound, ahead := agents[0], agents[1]
	for n := range 2 * health.Batch {
		sound.label(n, "p01/a", 0, 0)
		ahead.label(n, "p01/a", 0, 0)
	}
	ahead.tallies()
	ahead.Age(time.Unix(0, 0).Add(200 * time.Hour))
	for range 2 {
		ahead.tell(t)
		sound.copy(ahead)
		ahead.copy(sound)
	}
	sound.Apart, sound.OtherKnownSince = true, new(int64)
	if told := len(sound.tell(t)); told != 2*health.Batch {
		t.Errorf("it repeats %d of the other's labels", told)
	}
	for n := range 3 * health.Batch {
		sound.label(100+n, "p01/a", 30, 0)
	}
	if told := len(sound.tell(t)); told != 5*health.Batch {
		t.Errorf("it tells %d labels", told)
	}
}
