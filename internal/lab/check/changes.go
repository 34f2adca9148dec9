package check

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"sort"
	"time"

	"github.com/anishathalye/porcupine"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

const searchLimit = 5 * time.Minute

// checkChanges holds the first promise: what HQ has acknowledged stays, in one order, and no epoch ever falls.
func (r *Record) checkChanges() Finding {
	f := Finding{Promise: "saved changes survive, and epochs only rise"}
	r.checkOrder(&f)
	r.checkMajorities(&f)
	operations, acknowledged := r.operations(&f)
	if f.Breaches == 0 {
		model := porcupine.Model{
			Init: func() any { return 0 },
			Step: func(state, call, _ any) (bool, any) { return r.step(state.(int), call.(operation)) },
			Hash: func(state any) uint64 { return uint64(state.(int)) },
		}
		switch porcupine.CheckOperationsTimeout(model, operations, searchLimit) {
		case porcupine.Illegal:
			f.breach("the operators' calls fit no single order that HQ's history allows")
		case porcupine.Unknown:
			f.Untested = append(f.Untested, "search for an order of the calls that ended in time")
		case porcupine.Ok:
		}
	}
	f.count(acknowledged, "acknowledged changes")
	f.count(len(operations), "calls and entries put in one order")
	rises := 0
	for _, node := range r.tracks {
		rises += node.checkEpochs(&f)
	}
	f.count(rises, "rises of a node's epoch")
	return f
}

func (r *Record) checkOrder(f *Finding) {
	planChanges := []api.Action{api.ActionStart, api.ActionPass, api.ActionCancel, api.ActionRollback, api.ActionApplyFleet}
	var before plan.Epoch
	for i, e := range r.history {
		switch {
		case e.Seq != uint64(i+1):
			f.breach("entry %d of HQ's history has the number %d", i+1, e.Seq)
		case e.Epoch < before || e.Epoch == before && slices.Contains(planChanges, e.Action):
			f.breach("entry %d (%s) has epoch %d, after %d", e.Seq, e.Summary, e.Epoch, before)
		}
		before = e.Epoch
	}
}

// OnMajorities returns an error if HQ has acknowledged a change that no majority's disks had.
func (r *Record) OnMajorities() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	var f Finding
	if r.checkMajorities(&f); f.Breaches > 0 {
		return errors.New(f.Examples[0])
	}
	return nil
}

// checkMajorities wants each acknowledged change on the disks of a majority of the replicas.
func (r *Record) checkMajorities(f *Finding) {
	for _, c := range r.calls {
		holders := slices.DeleteFunc(slices.Sorted(maps.Keys(c.Logs)), func(replica string) bool { return !r.mayHaveSynced(replica, c) })
		if len(c.Logs) > 0 && 2*len(holders) <= len(c.Logs) {
			f.breach("HQ acknowledged %s (%s) with only the disks of %v", c.ID, c.Text, holders)
		}
	}
}

// mayHaveSynced does not count what is in a file that no sync has reached. It counts a disk that was lost before the search.
func (r *Record) mayHaveSynced(replica string, c Call) bool {
	lost := false
	for _, fault := range r.faults {
		if !slices.Contains(fault.Targets, replica) {
			continue
		}
		if fault.Unsynced && fault.InForce <= c.Sent && c.Received <= fault.Ending {
			return false
		}
		lost = lost || fault.Lossy && c.Sent <= fault.InForce && fault.Began <= c.Searched
	}
	return lost || c.Logs[replica]
}

// operation is a call, with the entry that it made if it made one. The entries that no operator made have no call.
type operation struct {
	Call
	entry *api.Entry
}

// operations matches calls with entries. The history settles each unknown outcome, so the search need not try both.
func (r *Record) operations(f *Finding) (all []porcupine.Operation, acknowledged int) {
	made, calls := r.entriesByReason(), map[string]Call{}
	for _, c := range r.calls {
		calls[c.ID] = c
		switch e := made[c.ID]; {
		case c.Action == LocalRollback:
		case e == nil && c.Outcome == Changed:
			f.breach("HQ acknowledged %s (%s) at epoch %d, and its history lacks it", c.ID, c.Text, c.Epoch)
		// A repeated rollback changes nothing, and leaves a note of its reason.
		case e != nil && (c.Outcome == Refused || c.Outcome == Unchanged && e.Action != api.ActionNote):
			f.breach("HQ answered %s with %q, and made the change all the same", c.ID, c.Text)
		case c.Outcome == Unchanged:
			all = append(all, porcupine.Operation{Input: operation{Call: c}, Call: int64(c.Sent), Return: int64(c.Received)})
		}
	}
	var after time.Duration // no entry is older than the calls behind those before it
	for _, e := range r.history {
		c, called := calls[e.Reason]
		if isRefusal(e) {
			c, called = Call{}, false
		}
		if called && made[e.Reason] != e {
			f.breach("%s was carried out twice", c.ID)
		}
		op := porcupine.Operation{Input: operation{c, e}, Call: int64(after), Return: int64(forever)}
		if called {
			op.Call, after = int64(c.Sent), max(after, c.Sent)
		}
		if c.Outcome == Changed {
			op.Return = int64(c.Received)
			acknowledged++
		}
		all = append(all, op)
	}
	return all, acknowledged
}

// step is HQ as one machine, whose state is how many entries of the history it has made.
func (r *Record) step(made int, op operation) (ok bool, next int) {
	var newest api.Entry
	if made > 0 {
		newest = *r.history[made-1]
	}
	switch e := op.entry; {
	case op.Expect != nil && *op.Expect != newest.Epoch:
		return false, made
	case e != nil:
		same := op.Outcome != Changed || op.Epoch == e.Epoch && op.Action == e.Action && slices.Contains(op.named(), e.Version)
		return same && e.Seq == newest.Seq+1, made + 1
	case op.Action == Read:
		return op.Seq == newest.Seq && op.Epoch == newest.Epoch && op.Text == newest.Summary, made
	case op.Action == api.ActionRollback:
		stays := func(v plan.Version) bool {
			return !slices.ContainsFunc(r.history[:made], func(e *api.Entry) bool { return e.Action == op.Action && e.IsAbout(v) })
		}
		return op.Epoch == newest.Epoch && !slices.ContainsFunc(op.named(), stays), made
	}
	return op.Epoch == newest.Epoch, made
}

// checkEpochs finds each verdict with a lower epoch than one that had been received before it was asked for.
func (n *seen) checkEpochs(f *Finding) (rises int) {
	var highs []judged
	for _, v := range slices.SortedFunc(slices.Values(n.verdicts), func(a, b judged) int { return cmp.Compare(a.received, b.received) }) {
		if len(highs) == 0 || v.epoch > highs[len(highs)-1].epoch {
			highs = append(highs, v)
		}
	}
	for _, v := range n.verdicts {
		if i := sort.Search(len(highs), func(i int) bool { return highs[i].received >= v.sent }); i > 0 && v.epoch < highs[i-1].epoch {
			f.breach("%s fell from epoch %d to %d at %s", n, highs[i-1].epoch, v.epoch, stamped(v.sent))
		}
	}
	return max(0, len(highs)-1)
}
