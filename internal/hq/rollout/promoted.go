package rollout

import (
	"slices"

	"kestrel/internal/api"
)

// Promoted reports whether the rollout's last wave passed, even if its version has been rolled back since.
func (s *State) Promoted(r *Rollout) bool {
	if r.Phase != api.RolledBack || r.Wave() < len(r.Spec.Waves) {
		return r.Phase == api.Done
	}
	from, _ := s.opening(r.Began[r.Wave()-1] + 1)
	to, _ := s.opening(s.Withdrawn[r.Version].Epoch)
	return slices.ContainsFunc(s.History[from:max(from, to)], func(e *api.Entry) bool { return e.Action == api.ActionPass && e.Version == r.Version })
}
