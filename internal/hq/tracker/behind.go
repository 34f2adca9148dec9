package tracker

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// lag covers the lines that should serve a good version, and have no node that is known to.
type lag struct {
	// On the failed ones it does not load or fit, and on the slow ones it has no time for the parts. The others may yet get it.
	failed, slow, others []fleet.Scope
}

// failures says where the version has been given up, and why. It is "" if nowhere.
func (l lag) failures() string {
	var all []string
	if len(l.failed) > 0 {
		all = append(all, "it does not load or fit on "+prose.Some(l.failed))
	}
	if len(l.slow) > 0 {
		all = append(all, "it is too slow for the parts of "+prose.Some(l.slow))
	}
	return strings.Join(all, ", and ")
}

func (t *Tracker) lag(s *rollout.State, v plan.Version, lines iter.Seq[fleet.Line], now time.Duration) lag {
	failed, slow, others := map[fleet.LineID]bool{}, map[fleet.LineID]bool{}, map[fleet.LineID]bool{}
	var row account.Line
	model := s.NameOf(v)
	for line := range lines {
		if s.Target(model.On(line.ID)).Version != v {
			continue
		}
		if r, _ := s.Occupant(model.On(line.ID)); r != nil && live(s, r, line.ID) {
			continue
		}
		row = t.track(row.Nodes, s, line, model, now)
		expected := slices.ContainsFunc(row.Nodes, func(n account.Node) bool { return !n.Maintenance && !n.NotBuilt })
		if expected && t.uses(line, model) && !row.Serves(v) {
			slow[line.ID] = row.TooSlowFor(v)
			failed[line.ID] = row.FailsOn(v) && !slow[line.ID]
			others[line.ID] = !row.FailsOn(v) && !slow[line.ID]
		}
	}
	return lag{cover(s, failed), cover(s, slow), cover(s, others)}
}

func cover(s *rollout.State, lines map[fleet.LineID]bool) []fleet.Scope {
	if len(lines) == 0 {
		return nil
	}
	return s.Fleet.CoverSet(lines)
}

// Lacking says what to tell an operator who starts a finished rollout again, if lines lack its version.
func (t *Tracker) Lacking(s *rollout.State, v plan.Version, now time.Duration) (lacking Unmet) {
	t.follow(s)
	if r := s.Rollouts[v]; r == nil || r.Phase.Active() {
		return lacking
	}
	lag := t.lag(s, v, s.Fleet.Lines(fleet.Everything), now)
	if len(lag.others) > 0 {
		lacking.Warnings = []string{fmt.Sprintf("no node is known to serve %s on %s: 'kestrel status' says why", v, prose.Some(lag.others))}
	}
	if failures := lag.failures(); failures != "" {
		lacking.Refusal = fmt.Errorf("%w: the rollout of %s is done, but %s: those nodes keep trying, and 'kestrel status' says why they fail",
			rollout.ErrRefused, v, failures)
	}
	return lacking
}

// Stuck returns the lines that serve the version, have taken no older one, and on which any newer ones fail.
func (t *Tracker) Stuck(s *rollout.State, v plan.Version, now time.Duration) (stuck []fleet.LineID) {
	t.follow(s)
	var row account.Line
	for line := range s.Fleet.Lines(fleet.Everything) {
		if !s.Concerns(s.NameOf(v).On(line.ID)) {
			continue
		}
		others := slices.DeleteFunc(slices.Clone(s.Fallbacks(s.NameOf(v).On(line.ID))), func(r plan.Release) bool { return s.SameFiles(r.Version, v) })
		row = t.track(row.Nodes, s, line, s.NameOf(v), now)
		escapes := func(r plan.Release) bool { return r.Since < s.First[v] || row.Serves(r.Version) }
		if row.Serves(v) && !slices.ContainsFunc(others, escapes) && (len(others) == 0 || row.FailsOn(others[0].Version)) {
			stuck = append(stuck, line.ID)
		}
	}
	return stuck
}
