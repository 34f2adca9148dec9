package rollout

import (
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

func TestTheHistoryTellsAPlantFromATokenOfItsName(t *testing.T) {
	author := func(s *State) string { return s.History[len(s.History)-1].By }
	s, _, refused := founded(t, grid(2, 1)).Enact(request(token("p1", plan.Admin)))
	distinct := true
	if refused == nil {
		byToken, _, tokenErr := s.Enact(Request{By: "p1", Command: publish("new")})
		byPlant, _, plantErr := s.Enact(Request{By: "p1", Command: Heard{Plant: "p1", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v1"}}})
		if tokenErr != nil || plantErr != nil {
			t.Fatal(tokenErr, plantErr)
		}
		distinct = author(byToken) != author(byPlant)
	}
	knownissue.Expect(t, distinct, "the token's entry and the plant's have the same author")
}
