package gate

import (
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Fewer rejects than this under a hold may not show even a gross loss.
const fewRejects = 50

// unanswered returns holds for the lines of a held scope for which the labels that clear it do not speak, unless they have one.
// On such a line the new version passes far more of the rejects than among the labelled parts, and nobody has looked at them.
// Or the hold may have rung for it, and it has been all but idle since. Its earlier counts cannot show that it did not ring:
// they lose their seconds and minutes with age, and a plant that was cut off does not know which of them the hold followed.
func (v *plantView) unanswered(h plan.HoldRecord, of func(*lineView) health.Tally) (holds []Charge) {
	pool := v.pool(of).Counts
	judged := balance{against: float64(pool.OnlyIncumbent.Judged), favour: float64(pool.OnlyCandidate.Judged), even: float64(pool.Both.Judged)}
	labelled := balance{against: float64(pool.OnlyIncumbent.Labelled), favour: float64(pool.OnlyCandidate.Labelled), even: float64(pool.Both.Labelled)}
	// One label puts all of a line's parts in the pool, and a lab may label few joint rejects. Each raises one of the shares.
	margin := lostRejectsLimit + max(0, min(judged.harm(), labelled.harm()))
	for i := range v.lines {
		scope := fleet.Scope(v.lines[i].ID)
		if !h.Scope.Covers(string(scope)) || v.hasHold(scope) {
			continue
		}
		own := record{Tally: of(&v.lines[i])}
		s, seen := v.lab.signs(&own.Tally, "", true), float64(own.Counts.OnlyIncumbent.Labelled)
		unseen := lostRejects(&s).plus(balance{against: -seen, even: seen}, 1)
		mayHaveRung := v.lines[i].all.Counts.OnlyIncumbent.Judged > 0
		switch {
		case own.rulesOutGrossLoss(v.criteria()):
		case unseen.above(margin) >= suspicion:
			holds = append(holds, alarm(scope, plan.GroundPassesRejects, ""))
		case mayHaveRung && s.lostParts+s.jointParts < fewRejects && lostRejects(&s).below(grossLimit) < suspicion:
			holds = append(holds, alarm(scope, plan.GroundIdle, ""))
		}
	}
	return holds
}
