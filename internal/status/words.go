package status

import (
	"cmp"
	"fmt"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/rollout"
	"kestrel/internal/yamlfile"
)

// trouble says why a node with a fresh report is not current, as a phrase that follows its name. It is "" if it is.
func trouble(s *rollout.State, n *node) string {
	words := cmp.Or(n.Fetch.Trouble.Words(), n.Cause.Words())
	_, named := s.Models[n.About]
	switch {
	case n.State != health.Current && words != "" && named:
		return fmt.Sprintf("%s (%s)", words, n.About)
	case n.State != health.Current && words != "":
		return words
	case n.Epoch < s.Epoch:
		return fmt.Sprintf("does not have the plan of epoch %d yet", s.Epoch)
	}
	return ""
}

func (t *Tracker) silence(id string, taken, now time.Duration) string {
	return fmt.Sprintf("no report from %s for %s", id, roughly(t.age(taken, now)))
}

// roughly writes a time in at most two units, rounded down.
func roughly(d time.Duration) string {
	unit := time.Second
	if d >= 5*time.Minute {
		unit = time.Minute
	}
	return yamlfile.FormatDuration(d.Truncate(unit))
}

func heldReason(s *rollout.State, line fleet.LineID) string {
	v := s.Good[line][0].Version
	reason := fmt.Sprintf("it has no good version left: name one with kestrel rollback %s --to VERSION", v)
	if !s.IsWithdrawn(v) {
		reason += fmt.Sprintf(", which withdraws %s in the other plants too", v)
	}
	return reason
}
