package join

import (
	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// Finding returns what the part's labels say after a change, if that is news.
func (c Change) Finding() (_ part.Finding, news bool) {
	if len(c.After.labels) < len(c.Before.labels) { // they were for another part with its id
		earlier, labelled := c.Before.finding(c.ID)
		earlier.Disputed, earlier.Labels = true, earlier.Labels+1
		return earlier, labelled
	}
	if c.ID == "" || len(c.After.labels) == 0 {
		return part.Finding{}, false
	}
	after, labelled := c.After.finding(c.ID)
	before, _ := c.Before.finding(c.ID)
	return after, labelled && after != before
}

func (p Part) finding(id string) (_ part.Finding, labelled bool) {
	first, labelled := standing(p.labels, false)
	second, lookedAgain := standing(p.labels, true)
	return part.Finding{
		ID: id, Judged: p.Judged(), Rejected: p.candidate == gate.Reject || p.incumbent == gate.Reject,
		Defective: first.defective, Class: first.class, Labels: len(p.labels) + p.dropped,
		Confirmed: lookedAgain && second.defective == first.defective,
		Disputed:  lookedAgain && second.defective != first.defective || p.Overrun(),
	}, labelled
}
