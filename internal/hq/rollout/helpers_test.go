package rollout

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// busy raises the epoch by changes that concern no line.
func busy(t *testing.T, s *State, changes int) *State {
	for range changes {
		s = commit(t, s, labelToken(fmt.Sprint("shift", s.Seq), "p2"))
	}
	return s
}

func labelToken(name string, plant fleet.PlantID) CreateToken {
	return CreateToken{Name: name, Role: plan.Labels, Plant: plant, Hash: publish(plan.Version(name)).Model.Digest}
}

func enrolled(name string, key plan.KeyID) Enrol {
	return Enrol{Applicants: []trust.Applicant{{Name: name, Key: key, Certified: true}}, Expires: time.Unix(3e9, 0)}
}

func wantServes(t *testing.T, s *State, want plan.Version, lines ...fleet.LineID) {
	t.Helper()
	for _, line := range lines {
		if got := s.serves(fleet.TrackID{Line: line}); got != want {
			t.Errorf("%s is to serve %q, not %s", line, got, want)
		}
	}
}

// restoreOver is a restore with --replace, and the opening after it.
func restoreOver(t fataler, backup, current *State) *State {
	t.Helper()
	s, err := current.Restore(backup, RescueStep{By: "ann", What: "restored"}, true)
	if err != nil {
		t.Fatal(err)
	}
	return commit(t, s, Open{Run: plan.RunID(1 + current.Seq)})
}

func TestNoTokenHasAnEmptySecret(t *testing.T) {
	says(t, founded(t, grid(1, 1)), CreateToken{Name: "empty", Role: plan.Viewer, Hash: publish("").Model.Digest}, ErrBadInput, "empty secret")
}

// serves returns the version that a track is to serve once it has any lease that a lifted release needs.
func (s *State) serves(track fleet.TrackID) plan.Version {
	standing := s.StandingOf(track)
	if standing.Offer.Late && standing.Intended.Same(standing.Offer.Release) {
		return standing.Serves.Version
	}
	return standing.Intended.Version
}

func (s *State) marks(track fleet.TrackID) bool { return s.StandingOf(track).Marked() != fence.Sound }
