package plan

import "slices"

// Republication says that a person has published the files of a rolled-back version again, under a name that the plan lists.
type Republication struct {
	Of Version `json:"of"`
	As Version `json:"as"`
	// Overrules says that HQ has heard the plant's own rollback of the earlier name. That rollback is then in Locals under
	// the new name too, unless the person knew of it. Any other rollback by the plant stops the files under both names.
	Overrules bool `json:"overrules,omitempty"`
}

// RepublishedAs returns the plan's versions that have the files of v, in a later generation.
func (p *Plan) RepublishedAs(v Version) (later []Version) {
	for _, r := range p.Republished {
		if r.Of == v {
			later = append(later, r.As)
		}
	}
	return later
}

// Reaches reports whether a plant's rollback stops the version although its files were published again, because whoever
// did that cannot have known of the rollback.
func (p *Plan) Reaches(l Local, v Version) bool {
	return slices.ContainsFunc(p.Republished, func(r Republication) bool { return r.As == v && r.yieldsTo(l) })
}

// AwaitsHQ reports whether a plant's rollback stops a version of the plan only for as long as the order stands.
func (p *Plan) AwaitsHQ(l Local) bool {
	return slices.ContainsFunc(p.Republished, func(r Republication) bool { return r.yieldsTo(l) })
}

func (r Republication) yieldsTo(l Local) bool {
	return l.OwnRollback() && l.Version == r.Of && !r.Overrules
}

// Informed returns a decision as a plant that has this plan takes it. There, an operator's rollback of a version that
// HQ has withdrawn is only a repeat.
func (p *Plan) Informed(l Local) Local {
	if p != nil && l.Kind == OperatorRollback && slices.Contains(p.Withdrawn, l.Version) {
		l.Kind = RepeatedRollback
	}
	return l
}
