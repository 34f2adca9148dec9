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

func TestStatusNamesTheMachineThatHoldsItsDownloadBack(t *testing.T) {
	slow := health.Fetch{Version: "v2", Slow: true}
	if all := Warnings("p01/site/2", health.Agent{Fetch: slow}); len(all) != 1 || all[0].Kind != "disk_slow" {
		t.Errorf("an agent's warnings are %v", all)
	}
	for fetch, want := range map[health.Fetch]health.Cause{slow: health.SlowMachine, {Version: "v2"}: health.Downloading} {
		n := node(func(n *Node) {
			n.Report.State, n.Report.Cause, n.Report.Fetch = health.Pending, health.Downloading, fetch
		})
		if got := n.Status().Cause; got != want {
			t.Errorf("a node's cause is %q, want %q", got, want)
		}
	}
}
