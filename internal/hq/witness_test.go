package hq

import (
	"encoding/json"
	"maps"
	"testing"

	"kestrel/internal/health"
)

func TestAStartIsReplacedOnlyByAnAgentThatHasLookedForIt(t *testing.T) {
	first := starts{}.with(health.Witness{Starts: health.Starts{"p01/l01/n1": 1, "p01/l01/n2": 2}})
	unseen := first.with(health.Witness{Starts: health.Starts{"p01/l01/n2": 4}})
	seen := first.with(health.Witness{Seen: first["p01"].Sum(), Starts: health.Starts{"p01/l01/n2": 4}})
	if first["p01"]["p01/l01/n2"] != 2 || !maps.Equal(unseen["p01"], first["p01"]) || !maps.Equal(seen["p01"], health.Starts{"p01/l01/n1": 1, "p01/l01/n2": 4}) {
		t.Errorf("HQ keeps %v at first, %v if the agent has not seen that, and %v if it has", first, unseen, seen)
	}
}

// After a restore, an agent must learn that HQ keeps none, or it would never be heard again.
func TestNoStartsAreNewsToAnAgent(t *testing.T) {
	var got health.Confirmation
	data, err := json.Marshal(health.Confirmation{Witnessed: starts(nil).of("p01")})
	if err != nil || json.Unmarshal(data, &got) != nil || got.Witnessed == nil {
		t.Errorf("the agent gets %s: %v", data, err)
	}
}
