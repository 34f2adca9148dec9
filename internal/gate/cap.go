package gate

import (
	"math"
	"slices"

	"kestrel/internal/fleet"
)

// A rollout lets a line serve once its own labels rule out a gross loss. To wait for a small one would keep most lines for
// many hours. So the line's nodes mark every pass that the baseline rejects, until its labels have ruled that out too.

// capOdds lets at most one line in a hundred cap its marks although it has the loss, however often its labels are read.
var capOdds = math.Log(100)

// mayCap returns the lines whose own labels rule out the loss that a hold's lift must, and on which nothing has raised a
// suspicion since. Call it once the verdict has its holds.
func (v *plantView) mayCap() (lines []fleet.LineID) {
	plant := fleet.Scope(v.Plant)
	if v.Running != nil || v.unwatched || v.Withdraw != nil || v.held(plant) || v.held(fleet.Everything) {
		return nil
	}
	var ruledOut []*lineView
	for i := range v.lines {
		line := &v.lines[i]
		l, all := lineLevel.allowing(line.AllowedLoss), record{Tally: line.all}
		if !v.held(fleet.Scope(line.ID)) && rulesOutLoss(l.cleared(), all.sums()...).odds >= capOdds && all.oddsOfLoss(l) < suspicion {
			ruledOut = append(ruledOut, line)
		}
	}
	if len(ruledOut) == 0 {
		return nil
	}
	var whole history
	for i := range v.lines {
		if line := &v.lines[i]; !line.apart && !v.held(fleet.Scope(line.ID)) {
			v.history(&whole, line, "", answersOn(v.Lifted, plant, ""), answersOn(v.Lifted, fleet.Scope(line.ID), ""))
		}
	}
	if whole.suspects(plantLevel.allowing(v.allowed)) {
		return nil
	}
	for _, line := range ruledOut {
		answered := answersOn(v.Lifted, fleet.Scope(line.ID), "")
		own := history{newest: line.sinceEachSecond(v.now, answered)}
		v.history(&own, line, "", answered, answers{})
		if !own.suspects(lineLevel.allowing(line.AllowedLoss)) && !slices.ContainsFunc(v.suspects, func(s suspect) bool { return s.on(line) }) {
			lines = append(lines, line.ID)
		}
	}
	return lines
}

// suspects reports whether an alarm has reached the odds of a suspicion, which it does well before it rings.
func (h *history) suspects(l level) bool {
	// With no more slack than a hold has, chance would reach such low odds several times a day.
	l.slack, l.ofOneLine = l.allowed+0.01, false
	return labelAlarm{level: l, own: h, usual: h}.rings(suspicion) || h.surgeAlarm(l.surge, hour, h, suspicion) || h.collapseAlarm(l.surge, h, suspicion)
}
