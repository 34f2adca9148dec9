package chaos

import (
	"errors"
	"testing"

	"kestrel/internal/fleet"
)

func TestOnlyTheRollbackOfAWeakFallbackExcusesACancelledClosing(t *testing.T) {
	weak, sound := named("v2"), named("v21")
	weak.Model, sound.Model = model("v2", badRecall), model("v21", goodRecall)
	d := &desk{releases: map[fleet.ModelName][]release{"": {weak, sound}}}
	for reason, want := range map[string]bool{
		"cancelled because its fallback v2 was rolled back":  true,
		"cancelled because its fallback v21 was rolled back": false,
		"cancelled by its gate in wave 1":                    false,
	} {
		if got := d.lostWeakFallback("", errors.New(reason)); got != want {
			t.Errorf("%s: got %t", reason, got)
		}
	}
}
