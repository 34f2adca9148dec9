package ledger

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plant/part"
)

// awaitTold returns the defects in the line's total of so many labels, once that may leave the agent.
func (p *plant) awaitTold(a *machine, labels int64) (defects int64) {
	p.Helper()
	p.await("a total to leave", func() bool {
		return slices.ContainsFunc(a.ledger.Tallies(), func(t health.Tally) bool {
			defects = t.Counts.Total().Defective
			return t.Labels == labels
		})
	})
	return defects
}

func TestAnAgentAwaitsNoTurnOfOneThatCountsAgain(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	for _, recounts := range []bool{true, false} {
		p.inTurn(b, func(l *Ledger) {
			l.state.Uncounted = new(l.state.Records)
			if !recounts {
				p.check(l.countSome(t.Context(), pageSize))
			}
		})
		p.await("the other agent to hear of it", func() (heard bool) {
			p.inTurn(a, func(l *Ledger) { heard = l.otherRecounts == recounts })
			return heard
		})
	}
}

// The labels come last part first, so the first ten have no defect. Counted again, they come in the order of the records.
func TestATotalThatHasLeftIsRepeatedByAgentsThatCountAgain(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		agents int
		lost   string
	}{"a rebuilt index": {1, indexName}, "a new disk": {2, ""}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, c.agents, 1)
			a := p.agents[0]
			p.judge(0, 30, justNow)
			p.settle(p.agents...)
			p.label(a, slices.Concat(truth(21, 26), truth(11, 16)))
			p.label(a, truth(0, 1))
			for _, m := range p.agents {
				p.awaitTold(m, 10)
			}
			a.stop()
			p.earlierTotals = new(a.ledger.Told.Serial())
			p.check(os.RemoveAll(filepath.Join(a.dir, c.lost)))
			p.start(a)
			if c.agents == 1 {
				p.expect(30, 10, 1, a)
			}
			if defects := p.awaitTold(a, 10); defects != 0 {
				t.Errorf("the ten labels now have %d defects", defects)
			}
			p.label(a, truth(1, 10))
			for _, m := range p.agents {
				if defects := p.awaitTold(m, 20); defects != 1 {
					t.Errorf("%s tells of %d defects in twenty labels", m.name, defects)
				}
			}
		})
	}
}

// justNow dates a part after the start of the agents that run, by more than the error of their dates.
func justNow(n int, r *part.Record) {
	if n%10 == 0 {
		time.Sleep(2 * clockGrain)
	}
	r.Time = time.Now()
}

// told returns the line's labels that may leave the agent, once that has had its turn.
func (p *plant) told(a *machine) (labels, defects int64) {
	p.settle(a)
	p.inTurn(a, func(l *Ledger) { p.check(l.maintain(p.Context())) })
	for _, t := range a.ledger.Tallies() {
		if t.Scope.Kind() == "line" {
			labels, defects = t.Labels, t.Counts.Total().Defective
		}
	}
	return labels, defects
}

// The lab sends its eleven labels again, now with the defect among the first ten.
func TestAPlantThatHasLostItsTotalsShowsNoSingleLabel(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name     string
		agents   int
		repeated int64
	}{{"a later backup", 1, 10}, {"an earlier backup", 1, 0}, {"only that file", 1, 0}, {"the other agent was off", 2, 0}} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, c.agents, 1)
			a := p.agents[0]
			p.judge(0, 30, justNow)
			for _, other := range p.agents[1:] {
				p.told(other)
				other.stop()
			}
			p.settle(a)
			backups := map[string]string{"an earlier backup": p.extractedBackup(a)}
			p.label(a, slices.Concat(truth(21, 26), truth(11, 16)))
			p.label(a, truth(0, 1))
			p.awaitTold(a, 10)
			backups["a later backup"] = p.extractedBackup(a)
			if c.name == "only that file" {
				a.stop()
				p.check(errors.Join(os.Remove(filepath.Join(a.dir, totalsName)), removeIndex(a.dir)))
			} else {
				p.wipe(a)
			}
			if saved, ok := backups[c.name]; ok {
				p.check(Restore(saved, a.dir))
			}
			p.start(p.agents...)
			p.settle(a)
			p.label(a, slices.Concat(truth(0, 1), truth(11, 16), truth(21, 26)))
			if labels, defects := p.told(a); labels != c.repeated || defects != 0 {
				t.Errorf("ten labels had no defect, and now %d have %d", labels, defects)
			}
			p.judge(30, 50, justNow)
			p.settle(a)
			p.label(a, truth(30, 49))
			if defects := p.awaitTold(a, 30); defects != 3 {
				t.Errorf("with those of later parts, thirty labels have %d defects", defects)
			}
		})
	}
}

func TestAnAgentOnAnOldDiskRepeatsNoTurnWhileTheOtherIsDown(t *testing.T) {
	t.Parallel()
	t.Run("a new leader", func(t *testing.T) { oldDiskBesideADeadAgent(t, false) })
	t.Run("the same leader", func(t *testing.T) { oldDiskBesideADeadAgent(t, true) })
}

func oldDiskBesideADeadAgent(t *testing.T, sameLeader bool) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 30, justNow)
	p.told(a)
	p.copyDisk(a, a.dir+".image")
	p.label(a, slices.Concat(truth(21, 26), truth(11, 16)))
	p.awaitTold(b, 10)
	if sameLeader {
		p.earlierTotals = new(a.ledger.Told.Serial())
	}
	p.wipe(a)
	b.stop()
	p.check(os.Rename(a.dir+".image", a.dir))
	p.start(a)
	p.label(a, slices.Concat(truth(0, 1), truth(11, 16), truth(21, 25)))
	if labels, defects := p.told(a); labels != 0 {
		t.Errorf("ten labels had no defect, and now %d have %d", labels, defects)
	}
	p.start(b)
	if defects := p.awaitTold(a, 10); defects != 0 {
		t.Errorf("the ten labels now have %d defects", defects)
	}
}

func TestLabelsOfPartsFromBeforeARestartLeave(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 30, justNow)
	p.told(a)
	p.earlierTotals = new(a.ledger.Told.Serial())
	p.crash(a)
	p.start(a)
	p.label(a, truth(0, 10))
	p.awaitTold(a, 10)
}

func TestLabelsOfPartsFromBeforeARestartLeaveBesideADeadAgent(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 30, justNow)
	p.told(a)
	p.trace(a, v2) // the node ships once more
	p.earlierTotals = new(a.ledger.Told.Serial())
	b.stop()
	a.stop()
	p.start(a)
	p.label(a, truth(0, 30))
	p.awaitTold(a, 30)
}

func TestSettingANewAgentsClockKeepsNoLabelBack(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	for i, ahead := range []time.Duration{-2 * day, 2 * day, 0} {
		p.judge(10*i, 10*i+10, justNow)
		p.told(a)
		p.inTurn(a, func(*Ledger) { a.ahead.Store(int64(ahead)) })
		p.label(a, truth(10*i, 10*i+10))
		p.awaitTold(a, int64(10*i+10))
	}
}

func TestAnAgentThatIsPutBackFromAnImageOfItsDiskShowsNoSingleLabel(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 30, justNow)
	p.told(a)
	p.copyDisk(a, a.dir+".image")
	p.label(a, slices.Concat(truth(21, 26), truth(11, 16)))
	before := p.awaitTold(a, 10)
	p.wipe(a)
	p.wipe(b)
	p.wipe(p.nodes[0])
	p.check(os.Rename(a.dir+".image", a.dir))
	p.start(a, b, p.nodes[0])
	p.label(a, slices.Concat(truth(0, 1), truth(11, 16), truth(21, 25)))
	_, after := p.told(a)
	if after != before {
		t.Errorf("ten labels had %d defects, and now have %d", before, after)
	}
	p.inTurn(a, func(l *Ledger) { l.loadedAt -= time.Minute })
	if _, after := p.told(a); after != before {
		t.Errorf("ten labels had %d defects, and a minute later have %d", before, after)
	}
}

// plantWithTwoSteadyClocks has told ten labels. Its second agent began on a wrong clock, which has since been set right.
func plantWithTwoSteadyClocks(t *testing.T, ahead time.Duration) (_ *plant, a, b *machine) {
	p := newPlant(t, 2, 1)
	a, b = p.agents[0], p.agents[1]
	p.judge(0, 10, justNow)
	p.told(a)
	p.label(a, truth(0, 10))
	p.awaitTold(a, 10)
	p.wipe(b)
	a.stop() // so that the new agent hears a node first
	b.ahead.Store(int64(ahead))
	p.start(b)
	p.told(b)
	p.start(a)
	p.awaitTold(b, 10)
	p.inTurn(b, func(*Ledger) { b.ahead.Store(0) })
	p.told(b)
	return p, a, b
}

func TestAnotherAgentsClockKeepsNoLabelBack(t *testing.T) {
	t.Parallel()
	expectLabels := func(p *plant, m *machine, labels int) {
		p.told(m)
		p.judge(10, labels, justNow)
		p.settle(m)
		p.label(m, truth(10, labels))
		p.awaitTold(m, int64(labels))
	}
	t.Run("once that is dead", func(t *testing.T) {
		t.Parallel()
		p, a, b := plantWithTwoSteadyClocks(t, -2*time.Hour)
		a.stop()
		expectLabels(p, b, 40)
	})
	t.Run("in its backup", func(t *testing.T) {
		t.Parallel()
		p, a, b := plantWithTwoSteadyClocks(t, -2*time.Hour)
		saved := p.extractedBackup(b)
		a.stop()
		b.stop()
		p.check(Restore(saved, a.dir))
		p.start(a)
		expectLabels(p, a, 50)
	})
}

// Too early a date would let a total's own parts pass for the batch that hides the next one's.
func TestACopiedTotalIsDatedByTheAgentsOwnClock(t *testing.T) {
	t.Parallel()
	began := time.Now()
	p, _, b := plantWithTwoSteadyClocks(t, 2*time.Hour)
	var ages []time.Duration
	p.inTurn(b, func(l *Ledger) {
		l.totals.Load().Redated(func(at int64) int64 {
			ages = append(ages, time.Duration(l.steadyNow()-at)*time.Millisecond)
			return at
		})
	})
	if len(ages) == 0 || slices.Max(ages) > time.Since(began)+time.Minute {
		t.Errorf("its parts have the ages %v", ages)
	}
}
