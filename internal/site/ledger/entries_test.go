package ledger

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

func TestASetOfEntriesHasWhatWasAddedInAnyOrder(t *testing.T) {
	set, added := entrySet{}, map[uint64]bool{}
	for _, n := range rand.New(rand.NewPCG(1, 1)).Perm(200) {
		set.add(part.EntryID{Origin: 7, Number: uint64(n + 1)})
		added[uint64(n+1)] = true
		for number := range uint64(202) {
			if set.has(part.EntryID{Origin: 7, Number: number}) != added[number] || set.has(part.EntryID{Origin: 9, Number: number}) {
				t.Fatalf("%v is wrong about %d", set, number)
			}
		}
	}
	if len(set[7]) != 1 {
		t.Errorf("got %v", set)
	}
}

// cutIndex has the agent's index forget all that it may forget for want of room.
func (p *plant) cutIndex(a *machine) {
	p.inTurn(a, func(l *Ledger) {
		p.check(l.save())
		for l.index.Size() > 0 {
			p.check(l.expireIndex(limits{retention: 7 * day}))
		}
	})
}

// The new agent has the labels long before their records, and its index overflows meanwhile.
func TestAReplacedAgentJoinsItsLabelsHoweverFullItsIndexIs(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.judge(0, 100)
	p.label(a, truth(0, 100))
	p.wipe(b)
	a.deaf.Store(true)
	p.nodes[0].mute.Store(true)
	p.start(b)
	p.inTurn(b, func(l *Ledger) { p.check(l.addLabels(storedEntries(a))) })
	p.cutIndex(b)
	a.deaf.Store(false)
	p.nodes[0].mute.Store(false)
	p.expect(100, 100, 10, a, b)
	p.cutIndex(b)
	if saved := p.label(b, allDefective(0, 100, time.Time{})); saved.Contradicted != 90 || saved.Unmatched != 0 {
		t.Errorf("got %+v", saved)
	}
}

func TestALabelThatTheIndexHasForgottenIsNotStoredAgain(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.label(a, truth(0, 100))
	p.inTurn(a, func(l *Ledger) {
		p.check(l.save())
		l.index.SetAge(l.state.Age+8*day, 7*day)
		for _, left := l.index.Oldest(); left; _, left = l.index.Oldest() {
			p.check(l.expireIndex(limits{retention: 7 * day}))
		}
	})
	p.wipe(b)
	p.start(b)
	p.exchange()
	if atA, atB := len(storedEntries(a)), len(storedEntries(b)); atA != 100 || atB != 100 {
		t.Errorf("the agents store %d and %d entries", atA, atB)
	}
}

// The first try has stored the labels, and found no second disk.
func TestARepeatIsAcknowledgedOnlyWithASecondCopy(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	p.judge(0, 10)
	p.settle(a)
	n.deaf.Store(true)
	for range 2 {
		if _, status := p.tryLabels(a, truth(0, 10)); status != http.StatusServiceUnavailable {
			t.Fatalf("got %d", status)
		}
	}
	n.deaf.Store(false)
	p.label(a, truth(0, 10))
	want := storedEntries(a)
	p.wipe(a)
	p.start(a)
	p.expect(10, 10, 1, a)
	if got := storedEntries(a); len(want) != 10 || !reflect.DeepEqual(got, want) {
		t.Errorf("the node gives back %+v, want %+v", got, want)
	}
}

// labelling is one seed of TestTwoAgentsEndAlikeWithEveryAcknowledgedLabelOnce.
type labelling struct {
	*plant
	*rand.Rand
	// judged has each part's time. last has its latest acknowledged word, which the next sending corrects or repeats.
	judged []time.Time
	last   map[int]part.Batch
	// acknowledged has the key of each sending, which is its inspector too.
	acknowledged []string
}

// send tries either agent until one acknowledges the batch, as a lab does.
func (l *labelling) send(batch part.Batch) {
	l.await("a label to be saved", func() bool {
		resp := l.post(l.agents[l.IntN(2)], part.PathLabels, plan.Labels, must(json.Marshal(batch)))
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusServiceUnavailable {
			l.Fatalf("%+v got %s", batch, resp.Status)
		}
		return resp.StatusCode == http.StatusOK
	})
}

func (l *labelling) labelAPart() {
	n := l.IntN(len(l.judged))
	earlier, labelled := l.last[n]
	if labelled && l.IntN(3) == 0 {
		l.send(earlier)
		return
	}
	key := fmt.Sprint("sending ", len(l.acknowledged))
	label := part.Label{Part: id(n), Line: "l01", Defective: l.IntN(2) == 0, Correction: labelled, Inspector: key}
	if l.IntN(2) == 0 {
		label.Judged = l.judged[n]
	}
	l.last[n] = part.Batch{Labels: []part.Label{label}, Key: key}
	l.send(l.last[n])
	l.acknowledged = append(l.acknowledged, key)
}

func (l *labelling) heal() {
	for _, m := range slices.Concat(l.agents, l.nodes) {
		m.deaf.Store(false)
		m.mute.Store(false)
	}
	l.flushAll()
	for range 2 { // the second round has the bindings that the first has led to
		l.awaitPull(l.agents[0], l.agents[1])
		l.awaitPull(l.agents[1], l.agents[0])
	}
}

func (l *labelling) flushAll() {
	for _, a := range l.agents {
		l.await("the nodes' records", func() bool {
			return len(a.ledger.flush(l.Context(), part.Flush{}, func(fleet.NodeID) bool { return true })) == len(l.nodes)
		})
	}
}

func (l *labelling) step() {
	a, n := l.agents[l.IntN(2)], l.nodes[l.IntN(len(l.nodes))]
	switch l.IntN(16) {
	case 0, 1, 2:
		r := verdict(len(l.judged))
		r.Time = n.now().Truncate(time.Millisecond)
		n.journal.Record(r)
		l.judged = append(l.judged, r.Time)
	case 3:
		l.agents[0].deaf.Store(true)
		l.agents[1].deaf.Store(true)
	case 4:
		n.mute.Store(true)
	case 5:
		[]*machine{a, n}[l.IntN(2)].ahead.Store(int64([]time.Duration{0, time.Hour, -time.Hour, -365 * day}[l.IntN(4)]))
	case 6: // one disk at a time
		l.wipe(a)
		l.start(a)
		l.heal()
	case 7:
		a.stop()
		l.check(os.RemoveAll(filepath.Join(a.dir, indexName)))
		l.start(a)
		l.heal()
	default:
		if len(l.judged) > 0 {
			l.labelAPart()
		}
	}
}

// partAt returns what the agent counts of a part, and whether it is disputed.
func (l *labelling) partAt(a *machine, n int) (label gate.Label, disputed bool) {
	l.inTurn(a, func(ledger *Ledger) {
		p := must(ledger.joiner("p01/l01").Place(part.Entry{Label: part.Label{Part: id(n), Judged: l.judged[n]}})).Part
		label, disputed = p.Observation("p01/l01").Label, p.Disputed()
	})
	return label, disputed
}

func TestTwoAgentsEndAlikeWithEveryAcknowledgedLabelOnce(t *testing.T) {
	t.Parallel()
	for seed := *firstFaultSeed; seed < *firstFaultSeed+*faultSeeds/2; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			l := &labelling{plant: newPlant(t, 2, 2), Rand: rand.New(rand.NewPCG(uint64(seed), 0)), last: map[int]part.Batch{}}
			l.heal()
			for range 80 {
				l.step()
			}
			l.heal()
			var logs [2][]part.Entry
			for i, a := range l.agents {
				logs[i] = slices.SortedFunc(slices.Values(storedEntries(a)), func(x, y part.Entry) int {
					return cmp.Or(cmp.Compare(x.ID.Origin, y.ID.Origin), cmp.Compare(x.ID.Number, y.ID.Number))
				})
			}
			once := slices.CompactFunc(slices.Clone(logs[0]), func(x, y part.Entry) bool { return x.ID == y.ID })
			if !reflect.DeepEqual(logs[0], logs[1]) || len(once) != len(logs[0]) {
				t.Fatalf("the agents store\n%+v and\n%+v", logs[0], logs[1])
			}
			for _, key := range l.acknowledged {
				if !slices.ContainsFunc(once, func(e part.Entry) bool { return e.Inspector == key }) {
					t.Errorf("%s is lost", key)
				}
			}
			for n, last := range l.last {
				label, disputed := l.partAt(l.agents[0], n)
				if other, too := l.partAt(l.agents[1], n); other != label || too != disputed || !disputed && label != gate.LabelOf(last.Labels[0].Defective) {
					t.Errorf("part %d was last given %+v. The agents have %v and %v, disputed: %t and %t", n, last, label, other, disputed, too)
				}
			}
		})
	}
}

func TestABatchThatLabelsOneUnknownIDWithoutEndIsRefusedBeyondALimit(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	labels := slices.Repeat([]part.Label{{Part: "A", Line: "l01", Correction: true}}, part.MaxBatch)
	p.expectRefusal(labels, "label 129: ", "over 128 labels")
	if got := len(storedLabels(a)); got != maxUnbound {
		t.Errorf("the agent stores %d labels", got)
	}
}

// The nodes' clocks are a day slow, and the lab dates its labels by the plant's. The silent node might have their very times.
func TestLabelsByThePlantsClockAreBoundOnceTheSilentNodeHasLeftTheRoster(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	a, n, dead := p.agents[0], p.nodes[0], p.nodes[1]
	n.stop()
	dead.stop()
	n.ahead.Store(int64(-day))
	p.start(n)
	for number := range 10 {
		r := verdict(number)
		r.Time = n.now()
		n.journal.Record(r)
	}
	if saved := p.label(a, allDefective(0, 10, time.Now())); saved.Unmatched != 10 {
		t.Errorf("got %+v", saved)
	}
	p.await("the records", func() bool { return total(a).Judged == 10 })
	if p.runFor(a, 0); total(a).Labelled != 0 {
		t.Fatal("the labels have not waited")
	}
	p.retire(dead)
	p.await("the labels", func() bool { return total(a).Labelled == 10 })
}

func TestAnAgentThatIsPutBackWithItsMemoryGivesNoNumberAgainThatItHasCopied(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 20)
	p.label(a, truth(0, 10))
	p.inTurn(a, func(l *Ledger) { l.numbered = 0 })
	p.label(a, truth(10, 20))
	p.expect(20, 20, 2, a)
}

// snapshot returns a function that puts the agent back, disk and memory, as a virtual machine can be. It and the nodes
// are then mute.
func (p *plant) snapshot(a *machine) (putBack func()) {
	var run, numbered uint64
	p.inTurn(a, func(l *Ledger) { run, numbered = l.run, l.numbered })
	p.copyDisk(a, a.dir+".snapshot")
	return func() {
		p.wipe(a)
		p.check(os.Rename(a.dir+".snapshot", a.dir))
		p.setMute(true, append([]*machine{a}, p.nodes...))
		p.start(a)
		p.inTurn(a, func(l *Ledger) { l.run, l.numbered = run, numbered })
	}
}

func (p *plant) setMute(mute bool, machines []*machine) {
	for _, m := range machines {
		m.mute.Store(mute)
	}
}

// takeAtOnce has the agent store labels before it has heard any other machine.
func (p *plant) takeAtOnce(a *machine, labels []part.Label) {
	p.inTurn(a, func(l *Ledger) {
		entries := make([]part.Entry, len(labels))
		for i, label := range labels {
			label.Received = l.Now().UnixMilli()
			entries[i].Label = label
		}
		kept, _, err := l.place(entries, nil, clock.Now(), false)
		p.check(errors.Join(err, l.admitLabels(kept)))
	})
	p.setMute(false, append([]*machine{a}, p.nodes...))
}

func TestAnAgentThatIsPutBackWithItsMemoryLosesNoLabel(t *testing.T) {
	t.Parallel()
	for _, agents := range []int{1, 2} {
		t.Run(fmt.Sprint(agents, " agents"), func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, agents, 1)
			a := p.agents[0]
			p.judge(0, 20)
			p.settle(p.agents...)
			putBack := p.snapshot(a)
			p.label(a, truth(0, 10))
			p.settle(p.agents...)
			putBack()
			p.takeAtOnce(a, truth(10, 20))
			p.await("all labels", func() bool {
				p.settle(p.agents...)
				return len(storedEntries(a)) == 20 && len(storedEntries(p.agents[agents-1])) == 20
			})
			p.expect(20, 20, 2, p.agents...)
		})
	}
}

func TestAnAgentThatIsPutBackWithItsMemoryTakesNoLabelBeforeItHasCaughtUp(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.exchange()
	var run uint64
	p.inTurn(a, func(l *Ledger) { run = l.run })
	p.inTurn(b, func(l *Ledger) { l.state.Entries.add(part.EntryID{Origin: run, Number: 1}) })
	p.await("a refusal", func() bool { _, err := a.ledger.checkNotPutBack(t.Context()); return err != nil })
}

func TestACorrectionDisputesThoseThatALoneAgentHasLostWithItsMemory(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 10)
	p.settle(a)
	putBack := p.snapshot(a)
	corrections := func(defective bool) []part.Label {
		return changed(truth(0, 10), func(l *part.Label) { l.Correction, l.Defective = true, defective })
	}
	p.label(a, slices.Concat(corrections(false), corrections(false)))
	putBack()
	p.takeAtOnce(a, corrections(true))
	p.await("all labels", func() bool { p.settle(a); return len(storedEntries(a)) == 30 })
	p.inTurn(a, func(l *Ledger) {
		for n := range 10 {
			if !must(l.joiner("p01/l01").Disputed(part.Label{Part: id(n), Judged: verdict(n).Time})) {
				t.Errorf("part %d is not disputed", n)
			}
		}
	})
}

func TestAnUnmatchedLabelThatIsSentAgainLaterIsStoredOnce(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.settle(a)
	for range 3 {
		p.takeAtOnce(a, truth(0, 10))
		p.inTurn(a, func(l *Ledger) {
			for run := range l.timeline.Began {
				l.timeline.Began[run] -= time.Hour
			}
		})
	}
	if got := len(storedEntries(a)); got != 10 {
		t.Errorf("the agent stores %d entries", got)
	}
}
