package rollout

import "slices"

// A Batch is full at batchChanges, or beyond batchPatches. There are fewer changes than fullDecisions, so none thins the
// entry of another.
const batchChanges, batchPatches = 64, 1024

// Batch joins the leader's decisions on stop orders into one entry of the log. Each keeps its own epoch and its own entry in
// the history, as if they had been committed in turn, but only the last epoch gets plans.
type Batch struct {
	// State is what the changes so far lead to, and Change has them all, or is nil.
	State   *State
	Change  *Change
	changes int
}

// Add decides a request for a Rollback, Refuse or NoteOrder, and leaves out one that changes nothing.
func (b *Batch) Add(req Request) {
	c, _, _ := b.State.Decide(req) // a refusal has no change
	if c == nil {
		return
	}
	b.State, _ = b.State.Apply(c) // it was decided against that state
	if b.changes++; b.Change == nil {
		b.Change = c
		return
	}
	// A replica of release 5 knows no batches, but applies notes with epochs of their own.
	b.Change = &Change{
		After: b.Change.After, Epoch: c.Epoch, Patches: append(b.Change.Patches, c.Patches...),
		Entry: b.Change.Entry, Notes: slices.Concat(append(b.Change.Notes, c.Entry), c.Notes),
	}
}

// Full reports whether the batch should be committed before any more is added.
func (b *Batch) Full() bool {
	return b.changes >= batchChanges || b.Change != nil && len(b.Change.Patches) > batchPatches
}
