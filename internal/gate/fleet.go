package gate

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Fleet is all that HQ knows of a release after its promotion.
type Fleet struct {
	AllowedLoss float64
	// Plants has each plant's tallies of waves and stretches.
	Plants [][]health.Tally
	// Holds lists those of the whole fleet that stand, and Lifted the last that was lifted of each class.
	Holds, Lifted []plan.HoldRecord
	// Suspects lists the nodes and variants that alone show a loss, as their plants have reported.
	Suspects plan.Suspects
}

// Judge looks for a loss that is too small for any plant to see alone. It keeps nothing between two looks, so a new
// leader goes on where the last one stopped, and a plant's recount or backlog only replaces its own tallies.
func (f *Fleet) Judge() Verdict {
	v := f.judgeWithLags()
	// A plant's tallies do not tell its nodes apart. It tests itself without the node, and has held that one's line.
	for _, s := range f.Suspects {
		plant := fleet.Scope(s.Line.Plant())
		if v.Withdraw == nil && len(v.Holds) == 0 || !f.Suspects.OnlyNodeIn(s, plant) {
			continue
		}
		others := *f
		others.Plants = slices.DeleteFunc(slices.Clone(f.Plants), func(all []health.Tally) bool { return len(all) > 0 && all[0].Scope == plant })
		rest := others.judgeWithLags()
		if rest.Withdraw == nil {
			v.Withdraw = nil
		}
		if len(rest.Holds) == 0 {
			v.Holds = nil
		}
	}
	return v
}

func (f *Fleet) judgeWithLags() Verdict {
	var lag least
	for _, tallies := range f.Plants {
		for i := range tallies {
			lag.takePlant(&tallies[i])
		}
	}
	pooled := *f
	pooled.AllowedLoss, pooled.Plants = min(1, f.AllowedLoss+lag.Allowance), nil
	for _, tallies := range f.Plants {
		pooled.Plants = append(pooled.Plants, slices.DeleteFunc(slices.Clone(tallies), func(t health.Tally) bool { return lag.Less(t.Lag) }))
	}
	v := pooled.judge()
	if lag.Skips {
		v.Withdraw = nil
	}
	return v
}

func (f *Fleet) judge() (v Verdict) {
	all := f.sums(func(*health.Tally) bool { return true })
	labs := f.labs()
	whole := f.history("", labs)
	labelsRing := labelAlarm{level: fleetLevel.allowing(f.AllowedLoss), own: &whole, usual: &whole}.rings(holdOdds)
	v.Withdraw = all.proof(f.AllowedLoss, labs, labelsRing)
	for _, h := range f.Holds {
		held := f.sums(func(t *health.Tally) bool { return t.Epoch >= h.Began })
		if v.Withdraw == nil {
			v.Withdraw = held.proof(f.AllowedLoss, labs, labelsRing || h.Ground == plan.GroundDoubtfulLoss)
		}
		if rulesOutLoss(fleetLevelOf(h.Class).allowing(f.AllowedLoss).cleared(), held.of(h.Class)...).odds >= suspicion {
			v.Lifts = append(v.Lifts, h.Hold)
		}
	}
	if len(f.Holds) > 0 {
		return v
	}
	// False rejects that drift in the whole fleet look like a small loss. Labels have shown that of a version that was held before.
	surge := fleetLevel.surge
	if answersOn(f.Lifted, fleet.Everything, "").own != nil {
		surge = plantLevel.surge
	}
	if labelsRing {
		v.Holds = append(v.Holds, alarm(fleet.Everything, plan.GroundDoubtfulLoss, ""))
	} else if whole.surgeAlarm(surge, hour, &whole, holdOdds) {
		v.Holds = append(v.Holds, alarm(fleet.Everything, plan.GroundSurge, ""))
	}
	for _, name := range all.classes() {
		if class := f.history(name, labs); len(v.Holds) == 0 && (labelAlarm{level: fleetClassLevel.allowing(f.AllowedLoss), own: &class, usual: &whole}).rings(holdOdds) {
			v.Holds = append(v.Holds, alarm(fleet.Everything, plan.GroundDoubtfulLoss, name))
		}
	}
	return v
}

func (f *Fleet) sums(counts func(*health.Tally) bool) plantSums {
	sums := make(plantSums, len(f.Plants))
	for i, tallies := range f.Plants {
		for j := range tallies {
			if t := &tallies[j]; counts(t) {
				sums[i].Add(t)
				sums[i].UsualGood = t.UsualGood
			}
		}
	}
	return sums
}

// labs returns each plant's lab. A wave counts as a shadow only if the new version passed none of its lost parts.
func (f *Fleet) labs() (labs []lab) {
	for _, tallies := range f.Plants {
		var served, held health.Counts
		for i := range tallies {
			if t := &tallies[i]; t.Held || t.Wave > 0 && t.Counts.PassedOver == 0 {
				held.Add(&t.Counts)
			} else if t.Wave == 0 {
				served.Add(&t.Counts)
			}
		}
		labs = append(labs, labOf(&served, &held))
	}
	return labs
}

// history sorts the plants' tallies by their age on each plant's own clock.
func (f *Fleet) history(class string, labs []lab) (h history) {
	a := answersOn(f.Lifted, fleet.Everything, class)
	for plant, tallies := range f.Plants {
		l, newest := labs[plant], int64(0)
		for i := range tallies {
			t := &tallies[i]
			newest = max(newest, t.Span.From)
			if t.Wave == 0 { // or the last day of a plant that stands still would drown the others' newest minutes
				newest = max(newest, t.Span.To()-stretchMinutes)
			}
		}
		for i := range tallies {
			// What a held line or plant loses is no news of the fleet. Most parts of a rollout are judged in shadow.
			if t := &tallies[i]; !t.Held || a.during(t.Epoch) {
				shadow := t.Held || t.Wave > 0
				h.add(new(l.signs(t, class, shadow)), newest-t.Span.From, t.Epoch, a)
			}
		}
	}
	return h
}

// plantSums has one sum of each plant. Each is levelled by itself, since each has its own lab.
type plantSums []health.Tally

// of returns the sums of a class, or of all defects.
func (p plantSums) of(class string) []sum {
	sums := make([]sum, len(p))
	for i := range p {
		if class == "" {
			sums[i] = sumOf(&p[i])
		} else {
			sums[i] = classSum(&p[i], class)
		}
	}
	return sums
}

func (p plantSums) classes() []string {
	names := map[string]bool{}
	for i := range p {
		for _, c := range p[i].Classes {
			names[c.Class] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}

func fleetLevelOf(class string) level {
	if class == "" {
		return fleetLevel
	}
	return fleetClassLevel
}

// proof returns the loss that the sums prove, of all defects or of a class, or nil.
func (p plantSums) proof(allowed float64, labs []lab, labelsRang bool) *Charge {
	for _, class := range append([]string{""}, p.classes()...) {
		l, sums := fleetLevelOf(class).allowing(allowed), p.of(class)
		for i := range sums {
			sums[i].lean = labs[i].leanAfter(labelsRang)
		}
		if w := showsLoss(l.tolerated, sums...); w.odds >= l.proof {
			return provenLoss(fleet.Everything, class, w.balance)
		}
	}
	return nil
}

// Withdrawal returns the decision that a loss which the fleet's sums have proven after a promotion leads to.
func (c *Charge) Withdrawal(allowedLoss float64) Decision {
	p, l := c.Proof, fleetLevelOf(c.Class).allowing(allowedLoss)
	defects := float64(p.Defects)
	whole := Finding{Rates: Rates{Scope: fleet.Everything, LabelledDefects: p.Defects, OfCaught: true}}
	whole.Candidate.Recall, whole.Baseline.Recall = Share(defects-float64(p.Lost), defects), Share(defects-float64(p.Gained), defects)
	test := Test{
		Criterion: RecallDrop, Harm: float64(p.Lost-p.Gained) / max(1, defects),
		Pass: Bet{Limit: l.cleared(), Threshold: suspicion}, Fail: Bet{Limit: l.tolerated, LnE: l.proof, Threshold: l.proof},
	}
	var classes []Class
	if c.Class != "" {
		test.Criterion, classes = ClassDrop, []Class{{c.Class, p.Defects, p.Lost, p.Gained}}
	}
	whole.Tests = []Test{test}
	return Decision{Outcome: RollBack, Ground: c.Ground, Reason: c.Reason, Evidence: Evidence{Whole: whole, Classes: classes}}
}
