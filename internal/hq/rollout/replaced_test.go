package rollout

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestARestoreKeepsTheVersionsAndTokensThatOnlyHQHad(t *testing.T) {
	shared := founded(t, grid(1, 1))
	s := restoreOver(t, commit(t, shared, Open{Run: 2}), commit(t, shared, publish("v9"), token("ci", plan.Publisher)))
	_, version := s.Models["v9"]
	_, token := s.Tokens["ci"]
	knownissue.Expect(t, version && token, "it has the version: %v, and the token: %v", version, token)
}
