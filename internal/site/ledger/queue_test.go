package ledger

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

var queueRuns = flag.Int("queue-runs", 1, "plant-shifts for each case of TestFollowingTheQueueBiasesNothing")

// queueCase is a new version beside one with a recall of 0.98 and 0.25% false rejects.
type queueCase struct {
	name                 string
	recall, falseRejects float64
}

// smallLab is a plant of 25 lines at 40 parts a second, whose lab inspects the first 100 parts of the queue every ten minutes.
type smallLab struct {
	queueCase
	random *rand.Rand
	plan   *plan.Plan
	lines  map[fleet.LineID]*lineState
	rates  []float64
	watch  gate.Watch
	parts  map[string]labPart
	// truth is what labelling every part would show, and raw what the labels show without weights.
	truth, raw sums
	// listed counts the parts of each line that were inspected, and disagreed those on which the versions did.
	listed, disagreed map[fleet.LineID]float64
}

var watched = gate.Trial{New: "v2", Old: "v1"}

type labPart struct {
	gate.Observation
	defective bool
}

func newSmallLab(c queueCase, seed int) *smallLab {
	l := &smallLab{
		queueCase: c, random: rand.New(rand.NewPCG(uint64(seed), 7)), plan: &plan.Plan{Plant: "p01"}, lines: map[fleet.LineID]*lineState{},
		parts: map[string]labPart{}, listed: map[fleet.LineID]float64{}, disagreed: map[fleet.LineID]float64{},
	}
	for i := range 25 {
		id := fleet.LineID(fmt.Sprintf("p01/l%02d", i+1))
		l.plan.Lines = append(l.plan.Lines, plan.Line{Line: fleet.Line{ID: id}, Good: []plan.Release{{Version: "v2"}}})
		l.lines[id], l.rates = &lineState{Queues: map[fleet.ModelName]trackQueue{"": {}}}, append(l.rates, 0.0001*math.Pow(50, l.random.Float64()))
	}
	return l
}

// errs draws whether the new and the old version err on a part. Half of the lower rate is shared.
func (l *smallLab) errs(newRate, oldRate, scale float64) (newErrs, oldErrs bool) {
	shared, x := min(newRate, oldRate)/2, l.random.Float64()*scale
	return x < newRate, x < shared || x >= newRate && x < newRate+oldRate-shared
}

// balance has what speaks against the new version and for it, among so many parts.
type balance struct{ Against, For, Base float64 }

func (b *balance) add(other balance) {
	b.Against, b.For, b.Base = b.Against+other.Against, b.For+other.For, b.Base+other.Base
}

type sums struct{ Recall, Rise balance }

func (s *sums) add(other sums) {
	s.Recall.add(other.Recall)
	s.Rise.add(other.Rise)
}

func note(to *sums, p labPart) {
	newRejects, oldRejects := p.Candidate == gate.Reject, p.Baseline == gate.Reject
	count := func(is bool) float64 { return map[bool]float64{true: 1}[is] }
	if p.defective {
		to.Recall.add(balance{count(!newRejects), count(!oldRejects), 1})
	} else {
		to.Rise.add(balance{count(!oldRejects), count(!newRejects), 0})
	}
}

// produce runs a line for ten minutes. It draws only the parts that some version may reject.
func (l *smallLab) produce(i int, from time.Time) {
	const parts, oldFalseRejects = 24_000, 0.0025
	line, drawn := l.plan.Lines[i].ID, int64(0)
	anyFalseReject := l.falseRejects + oldFalseRejects - min(l.falseRejects, oldFalseRejects)/2
	rate := l.rates[i] + anyFalseReject
	for at := l.random.ExpFloat64() / rate; at < parts; at += l.random.ExpFloat64() / rate {
		p := labPart{Observation: gate.Observation{Line: line, Trial: watched, At: from.Add(time.Duration(at * float64(25*time.Millisecond)))}}
		p.defective = l.random.Float64()*rate < l.rates[i]
		newErrs, oldErrs := l.errs(l.falseRejects, oldFalseRejects, anyFalseReject)
		if p.defective {
			newErrs, oldErrs = l.errs(1-l.recall, 0.02, 1)
		}
		p.Candidate, p.Baseline = gate.OpinionOf(p.defective != newErrs), gate.OpinionOf(p.defective != oldErrs)
		if p.Want() == gate.WantNothing {
			continue
		}
		id := fmt.Sprintf("SN%09d", len(l.parts)) // serial numbers, which a poor hash would not mix
		l.parts[id], drawn = p, drawn+1
		l.watch.UpdateMany(&gate.Observation{}, &p.Observation, 1)
		l.lines[line].Queues[""].add(wanted{id, p.At, watched}, p.Want())
		note(&l.truth, p)
		if p.Want() == gate.WantDisagreement {
			l.disagreed[line]++
		}
	}
	l.watch.UpdateMany(&gate.Observation{}, &gate.Observation{Line: line, Trial: watched, At: from, Candidate: gate.Pass, Baseline: gate.Pass}, parts-drawn)
	l.truth.Rise.Base += parts * (1 - l.rates[i])
}

func (l *smallLab) inspect() {
	var waiting []gate.Waiting[part.Queued]
	for _, line := range l.plan.Lines {
		waiting = append(waiting, l.lines[line.ID].waiting(line.ID, l.plan)...)
	}
	for _, w := range gate.Queue(waiting, 100) {
		id := w.Part.Part
		p := l.parts[id]
		before := p.Observation
		if w.Want == gate.WantSecondLook {
			p.SecondLook = gate.LabelOf(p.defective)
		} else {
			p.Label = gate.LabelOf(p.defective)
			note(&l.raw, p)
		}
		if w.Want == gate.WantDisagreement {
			l.listed[p.Line]++
		}
		l.parts[id] = p
		l.watch.UpdateMany(&before, &p.Observation, 1)
		l.lines[p.Line].Queues[""].remove(id, p.At, w.Want)
		l.lines[p.Line].Queues[""].add(wanted{id, p.At, watched}, p.Want())
	}
}

// work runs eight hours, and returns the harms that the gate finds, on as many labels as the least labelled kind leaves.
func (l *smallLab) work() sums {
	for window := range 48 {
		for i := range l.plan.Lines {
			l.produce(i, time.Unix(int64(600*window), 0))
		}
		l.inspect()
	}
	r := gate.Release{Plant: "p01", Version: "v2"}
	for _, line := range l.plan.Lines {
		r.Lines = append(r.Lines, gate.LineTerms{ID: line.ID, Baseline: "v1"})
	}
	var c health.Counts
	for _, t := range l.watch.Tallies(&r) {
		c.Add(&t.Counts)
	}
	rate := func(c health.Cell) float64 { return float64(c.Labelled) / float64(c.Judged) }
	lowest := min(rate(c.Both), rate(c.OnlyIncumbent), rate(c.OnlyCandidate))
	defects := func(c health.Cell) float64 { return float64(c.Defective) * lowest / rate(c) }
	good := func(c health.Cell) float64 { return float64(c.Judged)*lowest - defects(c) }
	all := defects(c.Both) + defects(c.OnlyIncumbent) + defects(c.OnlyCandidate)
	var pool gate.Pool
	pool.Take(&health.Tally{Key: health.Key{Scope: "p01", Wave: 1}, Counts: c})
	pool.Take(&health.Tally{Key: health.Key{Scope: "p01/l01", Wave: 1}, Counts: c})
	in := gate.Input{Criteria: plan.DefaultCriteria(), Waves: []gate.Wave{{Strata: []gate.Stratum{{Scope: "p01"}}}}, Wave: 1, Lines: []gate.Line{{ID: "p01/l01", First: 1}}}
	tests := pool.Decide(in).Evidence.Whole.Tests
	found := func(criterion gate.Criterion, disagreements, base float64) balance {
		net := base * tests[slices.IndexFunc(tests, func(t gate.Test) bool { return t.Criterion == criterion })].Harm
		return balance{(disagreements + net) / 2, (disagreements - net) / 2, base}
	}
	return sums{
		Recall: found(gate.RecallDrop, defects(c.OnlyIncumbent)+defects(c.OnlyCandidate), all),
		Rise:   found(gate.FalseRejectRise, good(c.OnlyCandidate)+good(c.OnlyIncumbent), lowest*float64(c.Paired())-all),
	}
}

func harm(b balance) float64 { return (b.Against - b.For) / b.Base }

// The lab labels about one reject in thirty, and disagreements several times as often as joint rejects.
func TestFollowingTheQueueBiasesNothing(t *testing.T) {
	t.Parallel()
	for _, c := range []queueCase{
		{"equal", 0.98, 0.0025}, {"half the false rejects", 0.98, 0.00125}, {"twice the false rejects", 0.98, 0.005},
		{"recall 0.95", 0.95, 0.0025}, {"recall 0.90", 0.90, 0.0025}, {"recall 0.995", 0.995, 0.0025},
	} {
		t.Run(c.name, func(t *testing.T) {
			var truth, weighted, raw sums
			var listed, disagreed [2]float64
			var mu sync.Mutex
			var runs sync.WaitGroup
			room := make(chan struct{}, 6)
			for seed := range *queueRuns {
				room <- struct{}{}
				runs.Go(func() {
					defer func() { <-room }()
					l := newSmallLab(c, seed)
					levelled := l.work()
					mu.Lock()
					defer mu.Unlock()
					truth.add(l.truth)
					raw.add(l.raw)
					weighted.add(levelled)
					for i, line := range l.plan.Lines {
						listed[i%2] += l.listed[line.ID]
						disagreed[i%2] += l.disagreed[line.ID]
					}
				})
			}
			runs.Wait()
			recallError := math.Sqrt(weighted.Recall.Against+weighted.Recall.For) / weighted.Recall.Base
			riseError := math.Sqrt(weighted.Rise.Against+weighted.Rise.For) / weighted.Rise.Base
			t.Logf("points of recall lost: true %.2f, by the queue %.2f (standard error %.2f), unweighted %.2f; more false rejects: true %.4f%%, by the queue %.4f%% (%.4f%%); %.0f defects",
				100*harm(truth.Recall), 100*harm(weighted.Recall), 100*recallError, 100*harm(raw.Recall), 100*harm(truth.Rise), 100*harm(weighted.Rise), 100*riseError, weighted.Recall.Base)
			if math.Abs(harm(weighted.Recall)-harm(truth.Recall)) > 3*recallError {
				t.Error("the loss of recall is biased")
			}
			if math.Abs(harm(weighted.Rise)-harm(truth.Rise)) > 3*riseError {
				t.Error("the rise in false rejects is biased")
			}
			if c.recall == 0.90 && harm(raw.Recall) < 2*harm(truth.Recall) {
				t.Error("the labels need no weights, so this test shows nothing")
			}
			if odds := listed[0] / disagreed[0] / (listed[1] / disagreed[1]); math.Abs(odds-1) > 0.07 {
				t.Errorf("a disagreement on an odd line is listed %.2f times as often as on an even one", odds)
			}
		})
	}
}

func TestQueuePrefersARunningRolloutAndLeavesTheWatchAShare(t *testing.T) {
	candidate := plan.Release{Version: "v3", Since: 9}
	line := plan.Line{Line: fleet.Line{ID: "p01/l01"}, Candidate: &plan.Candidate{Release: candidate}, Good: []plan.Release{{Version: "v2", Since: 5}}}
	p := &plan.Plan{Lines: []plan.Line{line}, Rollouts: []plan.Rollout{{Release: candidate}}}
	state := lineState{Queues: map[fleet.ModelName]trackQueue{"": {}}}
	for i := range 5000 {
		state.Queues[""][gate.WantDisagreement] = append(state.Queues[""][gate.WantDisagreement],
			wanted{ID: fmt.Sprint("new", i), Trial: gate.Trial{New: "v3", Old: "v2", Rollout: 9}}, wanted{ID: fmt.Sprint("old", i), Trial: watched})
	}
	old := 0
	for _, w := range gate.Queue(state.waiting(line.ID, p), 1000) {
		if w.Part.Part[0] == 'o' {
			old++
		}
	}
	if old < 30 || old > 100 {
		t.Errorf("the watch has %d places of 1,000, want about one in 17", old)
	}
}
