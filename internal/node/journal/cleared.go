package journal

import (
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// A node may judge on with a version that its plant has rolled back, until it has a fallback. So no epoch on a verdict
// shows that it has left the version, and the blocks say so themselves.

// clearingDelay lets each verdict that the version gave last reach its block, with its second opinion.
const clearingDelay = part.MaxRecordDelay + time.Second

// clearing is what the journal needs for part.Header's Cleared. It needs mu.
type clearing struct {
	plan    *plan.Plan
	serving []plan.Version
	// started says that the node has said what it serves, which may be nothing.
	started bool
	// epoch is the one for the next block. owed says that it is news, for which even an idle node must make a block.
	epoch plan.Epoch
	owed  bool
	// left has the versions for which that has been done.
	left []plan.Version
}

// Serves notes the versions that give the node's verdicts from now on.
func (j *Journal) Serves(versions ...plan.Version) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.clearing.serving, j.clearing.started = versions, true
	j.clearLater()
}

// clearLater needs mu. A node that has left a withdrawn version never returns to it.
func (j *Journal) clearLater() {
	p, serving := j.clearing.plan, j.clearing.serving
	withdrawn := func(v plan.Version) bool { return p.Locals.Withdrawn(v) || slices.Contains(p.Withdrawn, v) }
	if p == nil || !j.clearing.started || slices.ContainsFunc(serving, withdrawn) || !slices.ContainsFunc(p.Locals, plan.Local.Withdraws) {
		return
	}
	time.AfterFunc(clearingDelay, func() {
		j.mu.Lock()
		defer j.mu.Unlock()
		c := &j.clearing
		c.epoch = max(c.epoch, p.Epoch)
		for _, l := range p.Locals {
			if l.Withdraws() && !slices.Contains(c.left, l.Version) {
				c.left, c.owed = append(c.left, l.Version), true
				j.news.raise()
			}
		}
	})
}
