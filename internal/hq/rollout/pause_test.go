package rollout

import (
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
)

func TestAFurtherPauseHidesNoEarlierReason(t *testing.T) {
	running := commit(t, founded(t, grid(2, 1)), start(t, "version: v2"))
	absent := []fleet.PlantID{"p2"}
	for _, first := range []Command{judgement(running, "v2", gate.Pause), Pause{Version: "v2"}} {
		paused := commit(t, running, first)
		why := commit(t, paused, Open{Run: 2, Absent: absent}, Open{Run: 3, Absent: absent}).Rollouts["v2"].Why
		if !strings.HasPrefix(why, paused.Rollouts["v2"].Why) || strings.Count(why, "without p2") != 1 {
			t.Errorf("the rollout is %s", why)
		}
	}
}
