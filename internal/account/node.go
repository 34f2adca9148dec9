package account

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Intent is what the plan asks of a line's nodes.
type Intent struct {
	Epoch plan.Epoch
	// Version is the one that should stamp their verdicts.
	Version plan.Version
}

// Evidence is all that has been heard of a node.
type Evidence struct {
	Contact
	// Report is the newest, however old. Its ID is empty if there is none.
	Report health.Node
	// whole is the report on all model names, once Focus has narrowed Report to one.
	whole *health.Node
	// Down says that the node's site agents were reporting all through its silence, so the plant's link is not the cause.
	Down bool
	// Cloned says that two machines have run with the node's key at once. Either may have written the report.
	Cloned bool
	// NotBuilt says that no machine is known ever to have had the name.
	NotBuilt bool
	// PlantSaved is the highest epoch that is known to be on any disk of the node's plant.
	PlantSaved plan.Epoch
}

// Node is one node's row of the account.
type Node struct {
	fleet.Node
	Intent Intent
	Evidence
}

// Known reports whether the report shows what the node is doing now.
func (n *Node) Known() bool { return n.Fresh() && !n.Cloned }

// State returns how the node stands towards its plan.
func (n *Node) State() health.State {
	switch {
	case !n.Known():
		return health.Unknown
	case n.Report.State == health.Refused:
		return health.Refused
	case n.Report.State == health.Current && n.Report.Epoch >= n.Intent.Epoch && n.cause() == "":
		return health.Current
	}
	return health.Pending
}

// Serves reports whether the node is known to stamp its verdicts with the version now.
func (n *Node) Serves(v plan.Version) bool { return n.Known() && n.all().Serves(v) }

// Left reports whether the node says that it is off for good a version that was withdrawn at the epoch. Age does not matter,
// since no node goes back on a withdrawal. One whose disk has failed relies on another disk of its plant to remember that.
func (n *Node) Left(v plan.Version, withdrawn plan.Epoch) bool {
	r := &n.Report
	saved := slices.Contains(r.Withdrawn, v) && (r.Unsaved == 0 || max(r.Epoch, min(r.Unsaved, n.PlantSaved)) >= withdrawn)
	return r.ID != "" && !n.Cloned && saved && !n.all().Serves(v)
}

// CopiedSince reports whether the node's key came from another machine at or after the epoch. That machine may be cut off
// and still serve a version of that time, and the node cannot speak for it.
func (n *Node) CopiedSince(epoch plan.Epoch) bool { return n.Report.CopiedAt >= max(1, epoch) }

// CopyTrouble says why such a node confirms no rollback, and what to do.
func (n *Node) CopyTrouble() string {
	return fmt.Sprintf("has the key of another machine, which may still be judging parts: switch that off, run 'kestrel machine revoke %s', and enrol this one anew", n.ID)
}

// CountServing adds a node that has not confirmed a rollback to those on its version, unless its own report says otherwise.
// No node served the version before the epoch first.
func (n *Node) CountServing(r *api.RollbackStatus, first plan.Epoch) {
	switch {
	case n.all().Serves(r.Version):
		r.Serving++
	case n.Report.ID == "" || n.Cloned || n.CopiedSince(first):
		r.Serving++
		r.Unheard++
	}
}

// Trouble says why the node is not current, as a phrase that follows its name. It is "" if it is.
func (n *Node) Trouble() string {
	r := &n.Report
	cause := n.cause()
	switch {
	case cause == health.Cloned:
		return cause.Words()
	case n.NotBuilt:
		return "has not enrolled yet"
	case n.Silent() && !n.Heard:
		return "has sent no fresh report for at least " + Roughly(n.Age)
	case n.Silent():
		return "has sent no fresh report for " + Roughly(n.Age)
	case !n.Heard:
		return "has yet to send a fresh report"
	case cause == health.FailsOnParts:
		return fmt.Sprintf("%s (%s)", cause.Words(), r.Failing)
	case cause == health.LoadFailed && r.TooSlow:
		return fmt.Sprintf("has given up the model, which is too slow for its line's parts (%s)", r.FailedOn)
	case cause != "" && r.About != "":
		return fmt.Sprintf("%s (%s)", cause.Words(), r.About)
	case cause != "":
		return cause.Words()
	case r.Epoch < n.Intent.Epoch:
		return fmt.Sprintf("does not have the plan of epoch %d yet", n.Intent.Epoch)
	}
	return ""
}

func (n *Node) cause() health.Cause {
	r := &n.Report
	own := cmp.Or(r.Fetch.Trouble, r.Cause)
	if own == health.Downloading && r.Fetch.Slow {
		own = health.SlowMachine
	}
	hindered := r.State != health.Current && own.Words() != ""
	switch {
	case n.Cloned:
		return health.Cloned
	case !n.Fresh():
		return ""
	case r.Parts == health.PartsUnjudged && (r.Serving != "" || !hindered):
		return health.NoVerdicts
	case hindered:
		return own
	case r.Failing != "":
		return health.FailsOnParts
	}
	return ""
}

// Status returns the row as people and their programs see it.
func (n *Node) Status() api.NodeStatus {
	return api.NodeStatus{
		ID: n.ID, State: n.State(), Intended: n.Intent.Version, Version: n.Report.Serving, Second: n.Report.Second,
		Epoch: n.Report.Epoch, Age: Seconds(n.shownAge()), Reason: n.Trouble(), Cause: n.cause(), Maintenance: n.Maintenance,
		Awaited: n.Awaited() && !n.Cloned, NotBuilt: n.NotBuilt, Unheard: !n.Heard && !n.NotBuilt,
	}
}

// shownAge gives none to a machine that has never existed, however long the observer has been listening.
func (n *Node) shownAge() time.Duration {
	if n.NotBuilt {
		return 0
	}
	return n.Age
}

// Seconds returns a duration as the views give it.
func Seconds(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }

// CountRetiring adds to a rollback a node that has left the fleet file, and is heard to serve the version.
func CountRetiring(r *api.RollbackStatus, id fleet.NodeID) {
	r.Nodes++
	r.Serving++
	r.Waiting = append(r.Waiting, api.Obstacle{Scope: fleet.Scope(id), Reason: "has left the fleet file, and judges parts until its turn to stop"})
}
