package join

import (
	"math"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
)

// namesNoModelsDefect reports whether a label finds a defect somewhere on the part, without naming the model whose view has it.
func namesNoModelsDefect(e *part.Entry) bool { return e.Defective && e.Model == "" && !e.Challenge }

// leavesUnattributed reports whether no model's share has a sent defect, once the part has the placed entry.
func (p *Part) leavesUnattributed(sent *part.Entry, placed Placed, id string) bool {
	models := p.appendModels(nil)
	if !namesNoModelsDefect(sent) || len(models) < 2 {
		return false
	}
	result, entry := *p, placed.Entry
	if placed.New {
		entry.ID = part.EntryID{Origin: math.MaxUint64, Number: 1} // it has none yet, and without one it would pass for an old release's
		result.addLabel(entry)
	}
	owns := func(model fleet.ModelName) bool { return slices.Contains(sent.Owners, model) }
	if slices.ContainsFunc(models, owns) {
		models = slices.DeleteFunc(models, func(model fleet.ModelName) bool { return !owns(model) })
	}
	return !slices.ContainsFunc(models, func(model fleet.ModelName) bool {
		share := result.shareOf(model, id)
		first, second := share.outcomes()
		weighed := !share.unattributed && slices.ContainsFunc(share.labels, func(e part.Entry) bool { return e.SameLabel(&entry) })
		if sent.SecondLook {
			return len(first.live) > 0 && (weighed || owns(model) && second.defective && !share.unattributed)
		}
		return weighed || owns(model) // if that model has a label of its own, the sender hears whether it agrees
	})
}

// MayBecomeUnattributed reports whether a sent defect would count for no model if a second one judged its part.
func MayBecomeUnattributed(sent part.Entry, p Part) bool {
	return namesNoModelsDefect(&sent) && len(p.appendModels(nil)) < 2 && (len(sent.Owners) == 0 || sent.SecondLook)
}
