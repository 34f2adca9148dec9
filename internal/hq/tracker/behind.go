package tracker

import (
	"fmt"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// A promotion makes a version good on every line of its rollout, also on those that have not got it or cannot run it.
// So the state alone does not say which version a line has.

// lag covers the lines that should serve a good version, and have no node that is known to.
type lag struct {
	// On the failed ones it does not load or fit. The others may yet get it.
	failed, others []fleet.Scope
}

func (t *Tracker) lag(s *rollout.State, v plan.Version, now time.Duration) lag {
	failed, others := map[fleet.LineID]bool{}, map[fleet.LineID]bool{}
	var row account.Line
	for line := range s.Fleet.Lines(fleet.Everything) {
		if good := s.Good[line.ID]; !slices.ContainsFunc(good, func(r plan.Release) bool { return r.Version == v }) || intent(s, line.ID).Version != v {
			continue
		}
		row = t.lineIn(row.Nodes, s, line, now)
		expected := slices.ContainsFunc(row.Nodes, func(n account.Node) bool { return !n.Maintenance && !n.NotBuilt })
		if expected && !row.Serves(v) {
			failed[line.ID] = row.FailsOn(v)
			others[line.ID] = !failed[line.ID]
		}
	}
	return lag{cover(s, failed), cover(s, others)}
}

func cover(s *rollout.State, lines map[fleet.LineID]bool) []fleet.Scope {
	if len(lines) == 0 {
		return nil
	}
	return s.Fleet.Cover(func(line fleet.LineID) bool { return lines[line] })
}

// Lacking says what to tell an operator who starts a finished rollout again, if lines lack its version.
func (t *Tracker) Lacking(s *rollout.State, v plan.Version, now time.Duration) (lacking Unmet) {
	t.follow(s)
	if r := s.Rollouts[v]; r == nil || r.Phase.Active() {
		return lacking
	}
	lag := t.lag(s, v, now)
	if len(lag.others) > 0 {
		lacking.Warnings = []string{fmt.Sprintf("no node is known to serve %s on %s: 'kestrel status' says why", v, prose.Some(lag.others))}
	}
	if len(lag.failed) > 0 {
		lacking.Refusal = fmt.Errorf("%w: the rollout of %s is done, but it does not load or fit on %s: those nodes keep trying, and 'kestrel status' says why they fail",
			rollout.ErrRefused, v, prose.Some(lag.failed))
	}
	return lacking
}

// Stranded names the lines that serve the version, have no older good one, and have not taken up a newer one.
func (t *Tracker) Stranded(s *rollout.State, v plan.Version, now time.Duration) (details []string) {
	t.follow(s)
	stranded := map[fleet.LineID]bool{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		all, good := s.Good[line.ID], s.Fallbacks(line.ID)
		if len(good) == 0 || good[0].Version == v || all[len(all)-1].Version != v {
			continue
		}
		row := t.Line(s, line, now)
		movedOn := slices.ContainsFunc(good, func(r plan.Release) bool { return r.Version != v && row.Serves(r.Version) })
		stranded[line.ID] = row.Serves(v) && !movedOn
	}
	if lines := cover(s, stranded); len(lines) > 0 {
		details = append(details, fmt.Sprintf("%s may have nothing to fall back to, since no newer good version has served there: 'kestrel status' says why. "+
			"Where those fail, name another with kestrel rollback %s --to VERSION", prose.Some(lines), v))
	}
	return details
}

// Stuck returns the lines that have had the version, have no older good one, and on which the newer ones are known to fail,
// or have been passed over.
// It adds those that have no good version, and serve this one although HQ has forgotten that they had it.
func (t *Tracker) Stuck(s *rollout.State, v plan.Version, now time.Duration) (stuck []fleet.LineID) {
	t.follow(s)
	for line := range s.Fleet.Lines(fleet.Everything) {
		all := s.Good[line.ID]
		i := slices.IndexFunc(all, func(r plan.Release) bool { return s.SameFiles(r.Version, v) })
		others := slices.DeleteFunc(slices.Clone(s.Fallbacks(line.ID)), func(r plan.Release) bool { return s.SameFiles(r.Version, v) })
		if i < 0 && len(s.Fallbacks(line.ID)) == 0 && new(t.Line(s, line, now)).Serves(v) {
			stuck = append(stuck, line.ID)
		}
		if len(others) == 0 || i >= 0 && slices.Contains(all[i:], others[len(others)-1]) {
			continue
		}
		row := t.Line(s, line, now)
		if i < 0 && !row.Serves(v) { // a promotion takes withdrawn versions off the list
			continue
		}
		serves := slices.ContainsFunc(others, func(r plan.Release) bool { return row.Serves(r.Version) })
		if !serves && slices.ContainsFunc(others, func(r plan.Release) bool { return r.PassedOver || passesOver(&row, r) || row.FailsOn(r.Version) }) {
			stuck = append(stuck, line.ID)
		}
	}
	return stuck
}
