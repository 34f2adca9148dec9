package hq

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// An HQ that has its log back from a plant knows versions whose files it lacks. No command may send a line to one.

func errLostFiles(v plan.Version) error {
	return rpc.Errorf(http.StatusConflict, "HQ has lost the files of %s: restore a backup that has them, or publish them again", v)
}

// checkFiles refuses a version unless some replica says that it holds the files.
func (s *server) checkFiles(ctx context.Context, v plan.Version) error {
	m, known := s.machine.state().Models[v]
	if !known || m.Deleted || s.shelf.store.Has(m.Digest) {
		return nil
	}
	answers := s.askToKeep(ctx, keepRequest{Model: m.Bytes()}, 1)
	if countCopies(answers) > 0 {
		return nil
	}
	var silent []string
	for _, a := range answers {
		if a.err != nil {
			silent = append(silent, a.replica.ID)
		}
	}
	if len(silent) > 0 {
		return rpc.Errorf(http.StatusConflict, "%v; or bring back %s, which may have them", errLostFiles(v), prose.Some(silent))
	}
	return errLostFiles(v)
}

// checkGiven is checkFiles for those of the versions that the proposal would give to a line which lacks them.
func (s *server) checkGiven(ctx context.Context, p proposal, versions ...plan.Version) error {
	before := s.machine.state()
	for _, v := range versions {
		if m, known := before.Models[v]; !known || s.shelf.store.Has(m.Digest) {
			continue
		}
		p.ID, p.Time, p.SignOn = "", time.Now(), s.signOn != nil
		if after, _, err := before.Enact(p.Request); err != nil || !gives(before, after, v) {
			continue
		}
		if err := s.checkFiles(ctx, v); err != nil {
			return err
		}
	}
	return nil
}

func gives(before, after *rollout.State, v plan.Version) bool {
	taken := func(r plan.Release) bool { return r.Version == v && r.Taken() }
	for model, lines := range after.Good {
		for line, releases := range lines {
			if slices.ContainsFunc(releases, taken) && !slices.ContainsFunc(before.Good[model][line], taken) {
				return true
			}
		}
	}
	return false
}

// checkRejoin is checkFiles for the versions that a plant's lines would serve by HQ's plan, and that its agents lack.
func (s *server) checkRejoin(ctx context.Context, theirs *plan.Plan, stocked []plan.Version) error {
	if theirs == nil {
		return nil
	}
	state := s.machine.state()
	for _, line := range cmp.Or(state.Plan(theirs.Plant), &plan.Plan{}).Lines {
		for _, track := range line.AllTracks() {
			v := state.Releases(track.Model.On(line.ID)).Head().Version
			if slices.Contains(stocked, v) {
				continue
			}
			if err := s.checkFiles(ctx, v); err != nil {
				return err
			}
		}
	}
	return nil
}
