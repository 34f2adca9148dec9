package gate

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// A line with fewer rejects than this under a hold is idle: they may not show even a gross loss.
const fewRejects = 50

// before returns the view of the parts that a hold followed, at the time of the last one.
func (v *plantView) before(h plan.HoldRecord) *plantView {
	then := *v
	then.now, then.lines = 0, slices.Clone(v.lines)
	for i := range then.lines {
		line := &then.lines[i]
		line.slices = slices.DeleteFunc(slices.Clone(line.slices), func(s slice) bool { return s.Now.Epoch >= h.Began })
		for _, s := range line.slices {
			then.now = max(then.now, min(s.From, v.now))
		}
	}
	return &then
}

// suspects returns those of the idle lines for which the hold may have rung, singly or else together.
func (v *plantView) suspects(h plan.HoldRecord, idle []fleet.Scope) (lines []fleet.Scope) {
	if len(idle) == 0 {
		return nil
	}
	then := v.before(h)
	var plant, together, class history
	for i := range then.lines {
		if line := &then.lines[i]; !line.apart && !v.held(fleet.Scope(line.ID)) {
			then.history(&plant, line, "", answersOn(v.Lifted, h.Scope, ""))
		}
	}
	var rest []fleet.Scope
	for i := range then.lines {
		line, scope := &then.lines[i], fleet.Scope(then.lines[i].ID)
		a := answersOn(v.Lifted, scope, "")
		open := func(s slice) bool { return s.paired && s.Now.Epoch >= a.from }
		if !slices.Contains(idle, scope) || !slices.ContainsFunc(line.slices, open) {
			continue
		}
		own := history{newest: line.sinceEachSecond(then.now, a)}
		then.history(&own, line, "", a)
		usual := &plant
		if line.apart {
			usual = &own
		}
		if slices.ContainsFunc(line.slices, then.blurred) || then.untimed(line) || then.rings(scope, &own, usual, lineLevel.allowing(line.AllowedLoss)) != "" {
			lines = append(lines, scope)
		} else if !line.apart {
			rest = append(rest, scope)
			then.history(&together, line, "", answersOn(v.Lifted, h.Scope, ""))
			then.history(&class, line, h.Class, answersOn(v.Lifted, h.Scope, h.Class))
		}
	}
	if then.rings(h.Scope, &together, &plant, plantLevel.allowing(v.allowed)) != "" ||
		h.Class != "" && class.labelAlarm(plantClassLevel.allowing(v.allowed).slack, &plant, nil, v.lab.secondLooks) {
		return append(lines, rest...)
	}
	return lines
}

// blurred reports whether a slice has the view's last minutes, but has since joined so many others that no alarm may see their loss.
func (v *plantView) blurred(s slice) bool { return s.Minutes >= hour && s.To() >= v.now }
