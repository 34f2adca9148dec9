package hq

import (
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/rpc"
)

func TestANewLeaderKnowsHowFarTheTotalsOfASilentAgentHadCome(t *testing.T) {
	for name, tellsMore := range map[string]bool{"it stays silent": false, "it tells more": true} {
		t.Run(name, func(t *testing.T) {
			c := newFleet(t)
			a := c.agent("p01")
			leader, follower, _ := c.leader()
			tell := func(boot, serial uint64, checked bool) (got health.Confirmation) {
				c.await("an answer", func() bool {
					report := health.Report{Agent: health.Agent{Boot: boot, TotalsSerial: serial}}
					got, _ = rpc.Call[health.Confirmation](t.Context(), a.http, c.addrs[follower-1], rpc.PathExchange, rpc.Exchange{Relay: true, Report: report, TotalsChecked: checked})
					return got.Epoch != 0
				})
				return got
			}
			tell(1, 7, true)
			c.await("the log to have the number", func() bool { return len(c.servers[follower].machine.current.Load().serials) > 0 })
			if tellsMore {
				tell(1, 8, true)
			}
			c.stop(leader)
			if earlier := tell(2, 5, false).EarlierTotals; (earlier == nil) != tellsMore || earlier != nil && *earlier != 7 {
				t.Errorf("the next boot hears %v", earlier)
			}
		})
	}
}
