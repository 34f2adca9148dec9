package swap

import (
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// This file has what a node needs in order to obey a rollback while its agents still run an earlier release.

// noticeLife is how long an agent's notice stands without being repeated. That of a withdrawal stands until the plan comes.
const noticeLife = 5 * time.Second

// hearNotice keeps one notice at a time, so that two agents with different plans cannot pull the spare slot to and fro.
// The other agent may renew it, or the death of the first would cost the load that is under way.
func (n *Node) hearNotice(now time.Duration, from int, heard *poll.Notice) {
	old := n.notice
	suspect := old != nil && old.Suspect
	switch {
	case heard == nil || heard.Epoch <= n.highest():
		if old != nil && old.agent == from && !suspect {
			n.notice = nil
		}
	case old == nil || heard.Epoch > old.Epoch || old.agent == from || heard.Epoch == old.Epoch && now >= old.heard+noticeLife:
		n.notice = &notice{Notice: *heard, agent: from, heard: now}
		n.notice.Suspect = heard.Suspect || suspect
	case heard.Epoch == old.Epoch && heard.Load == old.Load:
		old.heard = now
	}
}

// hearLocals obeys the rollbacks and tripwires of a plant whose agents are of the first release.
func (n *Node) hearLocals(heard plan.Locals) {
	for _, m := range n.memories() {
		for _, l := range m.Locals.Missing(heard) {
			if !l.Permission() && !m.Settles(plan.Decision{Local: l}) {
				m.Locals = append(slices.Clip(m.Locals), l)
				n.tookNews()
			}
		}
	}
}
