package join

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"kestrel/internal/plant/part"
)

// Finding returns what the part's labels say after a change, if that is news.
func (c Change) Finding() (_ part.Finding, news bool) {
	if c.ID == "" || len(c.Before.labels)+len(c.After.labels) == 0 {
		return part.Finding{}, false
	}
	before, was := c.Before.finding(c.ID)
	after, labelled := c.After.finding(c.ID)
	before.Model, after.Model = c.Model, c.Model
	if after.Labels < before.Labels { // they may have been for another part with its id
		before.Disputed, before.Labels = true, before.Labels+1
		return before, was
	}
	news = labelled && after != before
	before.Views = after.Views
	after.OnlyViews = news && after == before
	return after, news
}

func (p Part) finding(id string) (_ part.Finding, labelled bool) {
	first, second := p.outcomes()
	f := part.Finding{
		ID: id, Judged: p.Judged(), Alone: p.alone, Rejected: p.rejected(), RejectedElsewhere: p.rejectedElsewhere, Unattributed: p.unattributed,
		Views: p.Views + p.viewsElsewhere, Defective: first.defective, Class: first.class, Labels: len(p.labels) + p.dropped,
		Confirmed: first.settled() && second.settled() && second.defective == first.defective,
	}
	f.Disputed = first.disputed || len(second.live) > 0 && !f.Confirmed
	var received int64
	for _, e := range p.labels {
		received = max(received, e.Received)
	}
	f.Received = time.UnixMilli(received)
	if len(p.labels) > 1 || slices.ContainsFunc(p.labels, func(e part.Entry) bool { return e.Correction }) {
		history, _ := json.Marshal(p.labels) // they have been stored as JSON
		f.History = string(history)
	}
	return f, len(first.live) > 0
}

// FindingOn returns what the labels say of a record's part to its model, with no Labels if that is nothing sure, and whether
// they show a defect in any model's view.
func (l *Line) FindingOn(r *part.Record) (own part.Finding, defective bool, _ error) {
	v := l.open(part.NormalID(r.ID))
	p := cmp.Or(v.find(r.Time.UnixMilli()), &Part{}).counted()
	for _, model := range p.appendModels(nil) {
		f, labelled := p.shareOf(model, v.id).finding(v.id)
		if !labelled || f.Disputed {
			f.Labels, f.Defective = 0, false
		}
		if model == r.Model {
			own = f
		}
		defective = defective || f.Defective
	}
	return own, defective, v.err
}

// Recall is Place for a label whose part the store no longer has, given the last findings of some parts with its id. It also
// returns what that part's labels say then. The Part is zero if the label is not surely for one of them.
func (l *Line) Recall(sent part.Entry, last []part.Finding, nextID func() part.EntryID) (Placed, part.Finding) {
	judged := sent.JudgedMilli()
	last = slices.DeleteFunc(last, func(f part.Finding) bool {
		return (judged != 0 || f.Alone) && !part.Same(sent.Judged, f.Judged, f.Alone)
	})
	if len(last) != 1 || judged != last[0].Judged.UnixMilli() && (l.Behind || judged == 0 && l.Reuses) {
		return Placed{}, part.Finding{}
	}
	f := last[0]
	p := recalled(f)
	sent.Part, sent.Judged, sent.Match, sent.Taken = f.ID, f.Judged, part.Inferred, nil
	if p.has(judged) {
		sent.Match = part.Exact
	}
	placed := follow(sent, judged != 0, &p, p.labels)
	if placed.New {
		placed.Entry.ID = nextID()
		p.addLabel(placed.Entry)
	}
	placed.Part = p
	f, _ = p.finding(f.ID)
	f.Model = last[0].Model
	return placed, f
}

// Replay is Recall for an entry that an agent has tied to its part already. It reports whether the entry is news to a finding.
func Replay(e part.Entry, last []part.Finding) (_ part.Finding, news bool) {
	last = slices.DeleteFunc(last, func(f part.Finding) bool { return !part.Same(e.Judged, f.Judged, f.Alone) })
	if len(last) != 1 || e.Binds != nil || e.Match != part.Exact && e.Match != part.Inferred {
		return part.Finding{}, false
	}
	p := recalled(last[0])
	// A part with many labels forgets the oldest, which a later one then follows.
	knows := func(known part.Entry) bool {
		return known.SameLabel(&e) || p.dropped > 0 && slices.ContainsFunc(known.After, func(id part.EntryID) bool {
			return id.Origin == e.ID.Origin && id.Number >= e.ID.Number
		})
	}
	if slices.ContainsFunc(p.labels, knows) {
		return part.Finding{}, false
	}
	p.addLabel(e)
	f, _ := p.finding(last[0].ID)
	f.Model = last[0].Model
	return f, true
}

// recalled returns the part of a finding, with its labels and no judgement.
func recalled(f part.Finding) (p Part) {
	p.add(verdict{model: f.Model, judged: f.Judged.UnixMilli()}, f.ID)
	if json.Unmarshal([]byte(f.History), &p.labels) != nil {
		p.labels = []part.Entry{{Label: part.Label{Part: f.ID, Judged: f.Judged, Defective: f.Defective, Class: f.Class}}}
	}
	p.dropped, p.alone = f.Labels-len(p.labels), f.Alone
	return p
}
