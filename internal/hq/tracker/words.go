package tracker

import (
	"cmp"
	"fmt"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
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

// lately puts what a node last said into a sentence, with its silence since if that is notable.
func (t *Tracker) lately(id fleet.NodeID, n *node, said string, now time.Duration) string {
	if age := t.age(n.taken, now); age >= api.NotableSilence {
		return fmt.Sprintf("%s was last heard %s ago, and %s", id, roughly(age), said)
	}
	return fmt.Sprintf("%s %s", id, said)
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
	return "it has no good version left: " + s.Remedy(line)
}

func criteriaOf(c plan.Criteria) api.Criteria {
	return api.Criteria{MinSoak: c.MinSoak.Seconds(), MinLabelledDefects: c.MinLabelledDefects, Confidence: c.Confidence, MaxRecallDrop: c.MaxRecallDrop, MinRecall: c.MinRecall, MaxFalseRejectRate: c.MaxFalseRejectRate, MaxLateFraction: c.MaxLateFraction}
}
