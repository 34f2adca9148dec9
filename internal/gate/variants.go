package gate

import (
	"slices"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// No variant serves on another's evidence. Counts by variant stay in the plant, which tells HQ only what they have shown.
// See journal/variants.md.

// ofVariant returns the parts that one variant has compared on the line. Only rejects are counted by machine, so it gets
// as large a share of the others as it has of the baseline's rejects.
func (line *lineView) ofVariant(name plan.VariantName) health.Tally {
	caught := func(c *health.Counts) int64 { return c.Both.Judged + c.OnlyIncumbent.Judged }
	own := line.tallyOf(Machine{Variant: name}.includes)
	own.Counts.Neither.Judged = line.all.Counts.Neither.Judged
	if all := caught(&line.all.Counts); all > 0 {
		own.Counts.Neither.Judged = own.Counts.Neither.Judged * caught(&own.Counts) / all
	}
	return own
}

// coversVariants reports whether the line's labels rule out a gross loss for each of its variants, as they must for the line.
func (v *plantView) coversVariants(line *lineView) bool {
	c := v.criteria()
	if c.MaxRecallDrop == nil {
		return true
	}
	return !slices.ContainsFunc(line.Mixed, func(name plan.VariantName) bool {
		own := record{Tally: line.ofVariant(name)}
		return !own.rulesOutGrossLoss(c) || own.oddsOfLoss(lineLevel.allowing(line.AllowedLoss)) >= suspicion
	})
}

// Variants returns what the plant's labels have shown of a release's variants.
func (w *Watch) Variants(r *Release, now time.Time) health.VariantEvidence {
	if len(r.Variants) == 0 {
		return health.VariantEvidence{}
	}
	v := w.view(r, now)
	found, c := health.VariantEvidence{Version: v.Version, Since: v.Since}, v.criteria()
	for i := range v.lines {
		if line := &v.lines[i]; v.Running != nil && len(line.Mixed) > 0 && v.coversVariants(line) {
			found.Covered = append(found.Covered, line.ID)
		}
	}
	if c.MaxRecallDrop == nil {
		return found
	}
	for _, name := range r.Variants {
		own := record{Tally: v.pool(func(line *lineView) health.Tally {
			if !slices.Contains(line.Testable, name) {
				return health.Tally{}
			}
			return line.ofVariant(name)
		})}
		if own.Labels > 0 && own.passesAlone(c) && own.oddsOfLoss(plantLevel.allowing(v.allowed)) < suspicion {
			found.Passed = append(found.Passed, name)
		}
	}
	return found
}
