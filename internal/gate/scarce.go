package gate

import (
	"fmt"
	"sort"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Defects are scarce if a rollout has had fewer than scarceDaily labelled ones a day after its first week. Its file can
// then settle for ruling out these losses, in the whole wave and in a stratum.
const (
	scarceDaily                 = 1000
	relaxedWave, relaxedStratum = 0.1, 0.2
	week                        = 7 * 24 * time.Hour
)

// relaxes reports whether the wave may pass on the wider limits. The labels and the references must both still estimate a
// loss within the file's own limit.
func (h *hearing) relaxes() bool {
	drop, defects := h.Criteria.MaxRecallDrop, float64(h.whole.all.Counts.Total().Defective)
	if !h.Criteria.RelaxWhenScarce || drop == nil || h.Age < week || defects >= scarceDaily*h.Age.Hours()/24 {
		return false
	}
	var images referenceSample
	for _, r := range h.References {
		t := ReferenceTest{ReferenceCounts: r.Counts}
		images = images.plus(t.weigh(t.Imported, false)).plus(t.catches())
	}
	labels := rulesOutLoss(relaxedWave, h.whole.recent.sums()...)
	return labels.against-labels.favour+labels.allowance <= *drop*labels.base() && images.against-images.favour-images.allowance <= *drop*images.base()
}

// leastRuledOut words the smallest loss that a unit's labels rule out, for a person who must decide without more of them.
func (h *hearing) leastRuledOut(u *unit) string {
	points := sort.Search(100, func(n int) bool {
		return rulesOutLoss(float64(n)/100, u.recent.sums()...).odds >= passThreshold(h.Criteria)
	})
	if points == 100 {
		return "; after a week its labels rule out no loss at all"
	}
	return fmt.Sprintf("; after a week its labels rule out only a loss of over %d%%", points)
}

// Outlook is what a week's labels will show of a version that is as good as the old one.
type Outlook struct {
	// RulesOut is the least loss, in points of recall, that they rule out. It is 100 if they rule out none.
	RulesOut int
	// Short says that the file asks for less loss than that, and Relaxed that `scarce_defects: relax` would settle for it.
	Short, Relaxed bool
}

// AfterAWeek forecasts that for a stratum or the whole wave, from the labelled defects that it and the wave get in an hour.
func AfterAWeek(c plan.Criteria, scope fleet.Scope, disagreement, perHour, wavePerHour float64) Outlook {
	if c.MaxRecallDrop == nil {
		return Outlook{}
	}
	limit, relaxed := stratumDrops**c.MaxRecallDrop, relaxedStratum
	if scope == fleet.Everything {
		limit, relaxed = *c.MaxRecallDrop, relaxedWave
	}
	rulesOut := func(loss float64) bool {
		needed := Rule{Criterion: RecallDrop}.needs(c, disagreement, loss) // zero if no number would do
		return needed > 0 && float64(needed) <= perHour*week.Hours()
	}
	o := Outlook{RulesOut: 1 + sort.Search(99, func(n int) bool { return rulesOut(float64(n+1) / 100) }), Short: !rulesOut(limit)}
	o.Relaxed = o.Short && 24*wavePerHour < scarceDaily && rulesOut(relaxed) && wavePerHour*week.Hours() >= float64(c.MinLabelledDefects)
	return o
}
