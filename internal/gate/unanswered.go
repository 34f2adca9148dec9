package gate

import (
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// unanswered returns the lines of a held scope for which the labels that clear it do not speak, and that have no hold of their own.
// On such a line the new version passes far more of the rejects than among the labelled parts, and nobody has looked at them.
// Or the hold may have rung for it, and it has been idle since.
func (v *plantView) unanswered(h plan.HoldRecord, of func(*lineView) health.Tally) (lines []fleet.Scope) {
	pool := v.pool(of).Counts
	judged := balance{against: float64(pool.OnlyIncumbent.Judged), favour: float64(pool.OnlyCandidate.Judged), even: float64(pool.Both.Judged)}
	labelled := balance{against: float64(pool.OnlyIncumbent.Labelled), favour: float64(pool.OnlyCandidate.Labelled), even: float64(pool.Both.Labelled)}
	// One label puts all of a line's parts in the pool, and a lab may label few joint rejects. Each raises one of the shares.
	margin := lostRejectsLimit + max(0, min(judged.harm(), labelled.harm()))
	var idle []fleet.Scope
	for i := range v.lines {
		scope := fleet.Scope(v.lines[i].ID)
		if !h.Scope.Covers(string(scope)) || v.hasHold(scope) {
			continue
		}
		own := record{Tally: of(&v.lines[i])}
		s, seen := v.lab.signs(&own.Tally, "", true), float64(own.Counts.OnlyIncumbent.Labelled)
		unseen := lostRejects(&s).plus(balance{against: -seen, even: seen}, 1)
		switch {
		case own.rulesOutGrossLoss(v.criteria()):
		case unseen.above(margin) >= suspicion:
			lines = append(lines, scope)
		case s.lostParts+s.jointParts < fewRejects:
			idle = append(idle, scope)
		}
	}
	return append(lines, v.suspects(h, idle)...)
}
