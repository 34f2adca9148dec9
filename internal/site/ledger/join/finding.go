package join

import (
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// Finding returns what the part's labels say after a change, if that is news.
func (c Change) Finding() (_ part.Finding, news bool) {
	if c.ID == "" || len(c.Before.labels)+len(c.After.labels) == 0 {
		return part.Finding{}, false
	}
	before, was := c.Before.finding(c.ID)
	after, labelled := c.After.finding(c.ID)
	if after.Labels < before.Labels { // they may have been for another part with its id
		before.Disputed, before.Labels = true, before.Labels+1
		return before, was
	}
	return after, labelled && after != before
}

func (p Part) finding(id string) (_ part.Finding, labelled bool) {
	first, second := p.outcomes()
	f := part.Finding{
		ID: id, Judged: p.Judged(), Rejected: p.candidate == gate.Reject || p.incumbent == gate.Reject,
		Defective: first.defective, Class: first.class, Labels: len(p.labels) + p.dropped,
		Confirmed: first.settled() && second.settled() && second.defective == first.defective,
	}
	f.Disputed = first.disputed || len(second.live) > 0 && !f.Confirmed
	var received int64
	for _, e := range p.labels {
		received = max(received, e.Received)
	}
	f.Received = time.UnixMilli(received)
	return f, len(first.live) > 0
}
