package account

import (
	"strings"
	"testing"

	"kestrel/internal/health"
)

// Each kind is one series of the agent's metrics.
func TestUnknownAlarmsShareTheWarningOfAnAgentThatIsCatchingUp(t *testing.T) {
	for _, copying := range []bool{false, true} {
		got := Warnings("p01/site/1", health.Agent{AlarmsUnknown: true, Ledger: health.Ledger{Copying: copying}})
		if len(got) != 1 || got[0].Kind != "catching_up" || !strings.Contains(got[0].Reason, "alarms") || strings.Contains(got[0].Reason, "copying") != copying {
			t.Errorf("got %+v", got)
		}
	}
}
