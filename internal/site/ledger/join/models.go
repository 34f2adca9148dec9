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

// OnlyDefault reports whether no model but the default one has judged the part.
func (p Part) OnlyDefault() bool { return !p.judgedByOthers("") }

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
	shared := p.judgedByOthers(model)
	if !shared && !slices.ContainsFunc(p.labels, func(e part.Entry) bool { return e.Model != "" }) {
		return *p
	}
	share := Part{alone: p.alone}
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
	share.viewsElsewhere = p.Views - share.Views
	share.labels, share.unattributed = p.labelsFor(model, shared)
	share.dropped = p.dropped + len(only(p.labels, func(e *part.Entry) bool { return e.Model == "" || e.Model == model.String() })) - len(share.labels)
	// A rebuild may meet this model's verdict first, and a reference must not keep what the labels say until the others come.
	// With one label no count is needed, since a disputed reference wins a tie.
	if shared && share.dropped+len(share.labels) > 1 {
		share.dropped++
	}
	return share
}

// speaksOf reports whether a label on the whole part says something of the model's view.
func speaksOf(e *part.Entry, model fleet.ModelName, shared bool) bool {
	return !shared || !e.Defective || slices.Contains(e.Owners, model)
}

// ownLabels returns the part with the labels that name the model, less those that a correction of the whole part has ended.
// corrected says that such a correction stands, so that only another correction can count.
func (p *Part) ownLabels(model fleet.ModelName) (own *Part, corrected bool) {
	shared := p.judgedByOthers(model)
	speaks := func(e *part.Entry) bool { return speaksOf(e, model, shared) }
	corrections := only(p.labelledFor("").labels, isCorrection)
	live, _ := latest(corrections)
	own, corrected = p.labelledFor(model.String()), len(only(live, speaks)) > 0
	own.labels = only(own.labels, func(e *part.Entry) bool {
		replaced := slices.ContainsFunc(corrections, func(c part.Entry) bool { return speaks(&c) && after(&c, e) })
		return e.SecondLook || !replaced && (e.Correction || !corrected)
	})
	return own, corrected
}

// rivalsOf returns the part with the labels that a new one may repeat or contradict.
func (p *Part) rivalsOf(sent *part.Entry) *Part {
	model, _ := fleet.ParseModelName(sent.Model) // the ledger refuses a name that is none
	own, corrected := p.ownLabels(model)
	if first, _ := own.outcomes(); sent.Model == "" || corrected && len(first.live) == 0 && !sent.Correction && !sent.SecondLook {
		return p.labelledFor("")
	}
	return own
}

// disputedFor reports whether the labels that name the model, or none, are at odds and still leave some model without one.
func (p *Part) disputedFor(name, id string) bool {
	undecided := func(model fleet.ModelName) bool { return p.shareOf(model, id).Disputed() }
	return p.labelledFor(name).Disputed() && slices.ContainsFunc(p.appendModels(nil), undecided)
}

// labelsFor returns the labels that decide for a model: its own, or else those on the whole part. unattributed says that they
// find a defect which may be another model's.
func (p *Part) labelsFor(model fleet.ModelName, shared bool) (_ []part.Entry, unattributed bool) {
	own, _ := p.ownLabels(model)
	whole := p.labelledFor("")
	ownFirst, ownSecond := own.outcomes()
	wholeFirst, wholeSecond := whole.outcomes()
	first, stands := whole, wholeFirst
	if len(ownFirst.live) > 0 {
		first, stands = own, ownFirst
	} else if shared && wholeFirst.settled() && wholeFirst.defective {
		class := whole.classOf(model, wholeFirst)
		unattributed = class == ""
		for i := range whole.labels {
			if e := &whole.labels[i]; e.Defective && !unattributed {
				e.Class = class
			}
		}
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

// classOf returns the class of a defective part's defect that is the model's, or "". A part may have one for each model.
func (p *Part) classOf(model fleet.ModelName, stands outcome) (class string) {
	for i := range p.labels {
		e := &p.labels[i]
		replaced := slices.ContainsFunc(stands.live, func(c part.Entry) bool { return c.Correction && after(&c, e) })
		if !replaced && !e.SecondLook && slices.Contains(e.Owners, model) {
			class = max(class, e.Class)
		}
	}
	return class
}

func (p *Part) judgedByOthers(than fleet.ModelName) bool {
	return slices.ContainsFunc(p.verdicts, func(v verdict) bool { return v.model != than })
}

func (j judgement) rejected() bool { return j.candidate == gate.Reject || j.baseline == gate.Reject }
