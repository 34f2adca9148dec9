package gate

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Alarm is a plant's finding that it must act on without HQ.
type Alarm struct {
	// Kind is plan.Tripwire or plan.CountsRollback.
	Kind plan.LocalKind
	health.Doubt
	// Reason gives the evidence in plain words. It holds only counts.
	Reason string
	// Proof has those counts, for a loss of recall.
	Proof health.Proof
}

// detectors calls visit for each of the plant's detectors, the narrowest first, with a doubt that lacks only its ground.
func (w *Watch) detectors(p *progress, visit func(health.Doubt, *detector)) {
	for i := range p.Lines {
		if !w.Terms.line(i).Left {
			visit(health.Doubt{Line: w.Lines[i]}, &p.Lines[i].Own.Detector)
		}
	}
	visit(health.Doubt{}, &p.Plant.Detector)
	for _, name := range slices.Sorted(maps.Keys(p.Classes)) {
		visit(health.Doubt{Class: name}, new(p.Classes[name].Detector))
	}
}

// doubts returns where labels speak against the candidate without proof.
func (w *Watch) doubts(p *progress) (doubts []health.Doubt) {
	w.detectors(p, func(doubt health.Doubt, d *detector) {
		if d.Alarmed {
			doubt.Ground = plan.GroundDoubtfulLoss
			doubts = append(doubts, doubt)
		}
		if d.suspects() {
			doubt.Ground = plan.GroundRecall
			doubts = append(doubts, doubt)
		}
	})
	return doubts
}

// Loss returns an alarm if the labels prove that the version loses defects: on a line, in the plant or of a class.
func (w *Watch) Loss() *Alarm {
	var alarm *Alarm
	w.detectors(w.refresh(), func(doubt health.Doubt, d *detector) {
		if d.Proven && alarm == nil {
			doubt.Ground = plan.GroundRecall
			alarm = w.alarm(plan.CountsRollback, doubt, &health.Sums{Recall: d.Total})
			alarm.Proof = health.Proof{
				Scope: scopeOf(w.Lines[0].Plant(), doubt.Line), Class: doubt.Class,
				Defects: int64(math.Round(d.Total.Base)), Lost: int64(math.Round(d.Total.Against)), Gained: int64(math.Round(d.Total.For)),
			}
		}
	})
	return alarm
}

// Check returns the alarms that only a running rollout has: those of its tripwire, and of its limits other than the loss.
func (w *Watch) Check(c plan.Criteria, wave int) (alarms []*Alarm) {
	if c.MaxRecallDrop != nil && w.Tripwire.Wave == wave {
		for _, t := range w.Tripwire.serving(c) {
			alarms = append(alarms, w.alarm(plan.Tripwire, t.Doubt, nil))
		}
	}
	w.refresh()
	var plant record
	lines := make([]record, len(w.Lines))
	for _, t := range w.Waves {
		plant.add(&t.Plant.Now, &t.Plant.sums)
		for i := range t.Lines {
			lines[i].add(&t.Lines[i].Now, &t.Lines[i].sums)
		}
	}
	for i := range lines {
		line := &lines[i]
		if w.Terms.line(i).Left {
			continue
		}
		if ground := line.fault(c, lineLevel); withdraws(ground) {
			alarms = append(alarms, w.alarm(plan.CountsRollback, health.Doubt{Line: w.Lines[i], Ground: ground}, &line.sums))
		} else if ground := line.grossLoss(c, lineLevel.proof); ground != "" {
			alarms = append(alarms, w.alarm(plan.Tripwire, health.Doubt{Line: w.Lines[i], Ground: ground, Wave: wave}, &line.sums))
		}
	}
	if ground := plant.fault(c, plantLevel); withdraws(ground) {
		alarms = append(alarms, w.alarm(plan.CountsRollback, health.Doubt{Ground: ground}, &plant.sums))
	}
	return alarms
}

func (w *Watch) alarm(kind plan.LocalKind, d health.Doubt, s *health.Sums) *Alarm {
	return &Alarm{Kind: kind, Doubt: d, Reason: accuse(scopeOf(w.Lines[0].Plant(), d.Line), d.Ground, d.Class, s)}
}

// accuse words a ground for a quality engineer, with its figures if there are sums.
func accuse(scope fleet.Scope, ground plan.Ground, class string, s *health.Sums) string {
	words := fmt.Sprintf("%s, the new version %s", where(scope), ground.Words(class))
	if s == nil {
		return words
	}
	const weighted = " (weighted counts)"
	if ground == plan.GroundLowRecall && harm(s.Recall) > harm(s.Misses) {
		ground = plan.GroundRecall // the comparison has proven it, and not the audits
	}
	switch ground {
	case plan.GroundRecall, plan.GroundDoubtfulLoss:
		return fmt.Sprintf("%s: of %.0f labelled defects it missed %.0f that the old one caught, and caught %.0f that the old one missed%s",
			words, s.Recall.Base, s.Recall.Against, s.Recall.For, weighted)
	case plan.GroundLowRecall, plan.GroundManyMisses:
		return fmt.Sprintf("%s: it missed %s of %.0f labelled defects%s", words, percent(harm(s.Misses)), s.Misses.Base, weighted)
	case plan.GroundFalseRejects, plan.GroundFalseRejectRate:
		return fmt.Sprintf("%s: it rejects %s of the good parts", words, percent(harm(s.Rejects)))
	case plan.GroundFalseRejectRise:
		return fmt.Sprintf("%s: it rejects %s more of the good parts", words, percent(harm(s.Rise)))
	case plan.GroundFewerCatches:
		return fmt.Sprintf("%s: %.0f labelled defects against %.0f, in equally many parts%s", words, s.Split.For, s.Split.Against, weighted)
	}
	return words
}

func percent(share float64) string { return fmt.Sprintf("%.3g%%", 100*share) }

// scopeOf returns the line, or else its plant.
func scopeOf(plant fleet.PlantID, line fleet.LineID) fleet.Scope {
	return cmp.Or(fleet.Scope(line), fleet.Scope(plant))
}

// where names a scope at the head of a sentence.
func where(scope fleet.Scope) string {
	switch {
	case scope == fleet.Everything:
		return "on all lines together"
	case scope.Kind() == "line":
		return "on " + string(scope)
	}
	return "in " + string(scope)
}
