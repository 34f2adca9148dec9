package bench

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

const (
	// Every so many weeks, a rollout ends in a rollback, and the fleet file changes.
	rollbackEvery = 10
	changeEvery   = 4
	// passingGate lets the extras' counts decide a wave at once.
	passingGate = "gate: {min_soak: off}\n"
)

// nextFleet returns a fleet file that gives the last plant one more line, or takes that away again.
func (s *session) nextFleet() string {
	if s.grown = !s.grown; s.grown {
		return s.roster + "      - {id: added, nodes: 1}\n"
	}
	return s.roster
}

func (s *session) changeFleet(ctx context.Context) error {
	file := api.File{Name: "fleet.yaml", Text: s.nextFleet()}
	_, err := s.hq.ApplyFleet(ctx, api.FleetRequest{File: file, Initial: s.good, Retire: []fleet.Scope{fleet.Everything}})
	return err
}

// rolloutFile has three waves: one line, a tenth of the extras, and all of them. The real plant stays out of it.
func (s *session) rolloutFile(version plan.Version, gate string) string {
	wave := func(plants []fleet.Plant) string {
		var on, require []string
		for _, p := range plants {
			on, require = append(on, string(p.ID)), append(require, string(p.Lines[0].ID))
		}
		return fmt.Sprintf("  - {on: [%s], require: [%s]}\n", strings.Join(on, ", "), strings.Join(require, ", "))
	}
	extras := s.whole.Plants[1:]
	tenth := max(1, len(extras)/10)
	return fmt.Sprintf("version: %s\nwaves:\n  - {on: [%s], shadow: true}\n%s%s%s", version, extras[0].Lines[0].ID, wave(extras[:tenth]), wave(extras[tenth:]), gate)
}

// liveThrough makes the history of so many weeks, each with a rollout that HQ's gate passes on the extras' counts.
func (s *session) liveThrough(ctx context.Context, weeks int) error {
	s.sparse.Store(true)
	defer s.sparse.Store(false)
	for week := 1; week <= weeks; week++ {
		if err := s.week(ctx, week); err != nil {
			return fmt.Errorf("week %d: %w", week, err)
		}
		if week%52 == 0 {
			s.Logf("%d weeks of history", week)
		}
	}
	return nil
}

func (s *session) week(ctx context.Context, week int) error {
	version := plan.Version(fmt.Sprintf("week%d", week))
	if err := s.publish(ctx, version, 0, s.Size); err != nil {
		return err
	}
	if _, err := s.hq.Start(ctx, api.File{Name: "rollout.yaml", Text: s.rolloutFile(version, passingGate)}, api.Options{}); err != nil {
		return err
	}
	if err := s.awaitDone(ctx, version); err != nil {
		return err
	}
	var err error
	if week%rollbackEvery == 0 {
		_, err = s.hq.Rollback(ctx, version, "", api.Options{Reason: "it misses hairline cracks"})
	} else {
		s.good = version
	}
	if week%changeEvery == 0 {
		err = errors.Join(err, s.changeFleet(ctx))
	}
	return err
}

func (s *session) awaitDone(ctx context.Context, version plan.Version) error {
	ctx, cancel := context.WithTimeout(ctx, s.patience())
	defer cancel()
	reason := ""
	for view, err := range s.hq.WatchRollout(ctx, version) {
		if err != nil {
			continue
		}
		if view.State == api.Done {
			return nil
		}
		if reason = view.Reason; !view.State.Active() {
			break
		}
	}
	return fmt.Errorf("the rollout of %s did not finish: %s", version, reason)
}
