package join

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// Several models may judge one part, each at its own station. The part has all their verdicts and labels, and each model is
// counted on its share of them.

// appendModels adds those that have judged the part to a list, each once.
func (p *Part) appendModels(models []fleet.ModelName) []fleet.ModelName {
	for i := range p.verdicts {
		if model := p.verdicts[i].model; !slices.Contains(models, model) {
			models = append(models, model)
		}
	}
	return models
}

// JudgedBy reports whether the part has a verdict of the model that a label names, or for no name, of any.
func (p Part) JudgedBy(name string) bool {
	return slices.ContainsFunc(p.verdicts, func(v verdict) bool { return name == "" || v.model.String() == name })
}

// mostViews returns the most verdicts that one model has given. Further stations are no further laps of a counter.
func (p *Part) mostViews() int {
	if p.overrun {
		return p.Views
	}
	most, views := 0, map[fleet.ModelName]int{}
	for i := range p.verdicts {
		views[p.verdicts[i].model]++
		most = max(most, views[p.verdicts[i].model])
	}
	return most
}

// labelledFor returns the part with only the labels that name the model, or for no name, with those on the whole part.
func (p Part) labelledFor(name string) *Part {
	p.labels = only(p.labels, func(e *part.Entry) bool { return e.Model == name })
	return &p
}

// shareOf returns the part as one model is counted on it.
func (p *Part) shareOf(model fleet.ModelName, id string) Part {
	shared := slices.ContainsFunc(p.verdicts, func(v verdict) bool { return v.model != model })
	if !shared && !slices.ContainsFunc(p.labels, func(e part.Entry) bool { return e.Model != "" }) {
		return *p
	}
	var share Part
	for _, view := range p.verdicts {
		if view.model == model {
			share.add(view, id)
		} else if view.rejected() {
			share.rejectedElsewhere = true
		}
	}
	if !share.Exists() {
		return Part{}
	}
	share.labels, share.unattributed = p.labelsFor(model, shared)
	share.dropped = p.dropped + len(only(p.labels, func(e *part.Entry) bool { return e.Model == "" || e.Model == model.String() })) - len(share.labels)
	return share
}

// labelsFor returns the labels that decide for a model. Those that name it go before those on the whole part, unless one
// of these corrects them. unattributed says that they find a defect which may be another model's.
func (p *Part) labelsFor(model fleet.ModelName, shared bool) (_ []part.Entry, unattributed bool) {
	own, whole := p.labelledFor(model.String()), p.labelledFor("")
	ownFirst, ownSecond := own.outcomes()
	wholeFirst, wholeSecond := whole.outcomes()
	owned := slices.ContainsFunc(whole.labels, func(e part.Entry) bool { return e.Class == wholeFirst.class && slices.Contains(e.Owners, model) })
	unattributed = shared && wholeFirst.settled() && wholeFirst.defective && !owned
	corrects := slices.ContainsFunc(wholeFirst.live, func(e part.Entry) bool {
		return e.Correction && !slices.ContainsFunc(ownFirst.live, func(earlier part.Entry) bool { return !after(&e, &earlier) })
	})
	first, stands := whole, wholeFirst
	if len(ownFirst.live) > 0 && (unattributed || !corrects) {
		first, stands, unattributed = own, ownFirst, false
	}
	// A second look that finds a defect somewhere on the part says nothing against a good view of it.
	second := whole
	if len(ownSecond.live) > 0 || shared && first == own && wholeSecond.defective && (!stands.defective || stands.disputed) {
		second = own
	}
	return slices.Concat(
		only(first.labels, func(e *part.Entry) bool { return !e.SecondLook }),
		only(second.labels, func(e *part.Entry) bool { return e.SecondLook })), unattributed
}

func (j judgement) rejected() bool { return j.candidate == gate.Reject || j.incumbent == gate.Reject }
