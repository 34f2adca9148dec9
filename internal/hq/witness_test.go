package hq

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func TestAStartIsReplacedOnlyByAnAgentThatHasLookedForIt(t *testing.T) {
	first := starts{}.with(health.Witness{Starts: health.Starts{"p01/l01/n1": {Boot: 1}, "p01/l01/n2": {Boot: 2}}})
	unseen := first.with(health.Witness{Starts: health.Starts{"p01/l01/n2": {Boot: 4}}})
	seen := first.with(health.Witness{Seen: first["p01"].Sum(), Starts: health.Starts{"p01/l01/n2": {Boot: 4}}})
	if first["p01"].Latest["p01/l01/n2"].Boot != 2 || !maps.Equal(unseen["p01"].Latest, first["p01"].Latest) ||
		!maps.Equal(seen["p01"].Latest, health.Starts{"p01/l01/n1": {Boot: 1}, "p01/l01/n2": {Boot: 4}}) {
		t.Errorf("HQ keeps %v at first, %v if the agent has not seen that, and %v if it has", first, unseen, seen)
	}
}

// After a restore, an agent must learn that HQ keeps none, or it would never be heard again.
func TestNoStartsAreNewsToAnAgent(t *testing.T) {
	var got health.Confirmation
	s := &server{machine: newMachine(rollout.New("test", plan.Digest{1}))}
	before := health.Witnessed{Latest: health.Starts{"p01/l01/n1": {Boot: 1}}}
	data, err := json.Marshal(health.Confirmation{Witnessed: s.hearWitness(nil, "p01", health.Witness{Seen: before.Sum()})})
	if err != nil || json.Unmarshal(data, &got) != nil || got.Witnessed == nil {
		t.Errorf("the agent gets %s: %v", data, err)
	}
}

func TestHQKeepsAStartThatAnAgentHasMissedAndReplaced(t *testing.T) {
	const node = "p01/l01/n1"
	first := starts{}.with(health.Witness{Starts: health.Starts{node: {Boot: 1}}})
	missed := []health.MissedStart{{Start: health.Start{Boot: 1}, Node: node, By: 7}}
	next := first.with(health.Witness{Seen: first["p01"].Sum(), Starts: health.Starts{node: {Boot: 2}}, Missed: missed})
	if got := next["p01"]; got.Latest[node].Boot != 2 || !slices.Equal(got.Missed, missed) {
		t.Errorf("HQ keeps %v", got)
	}
}

func TestARestoreKeepsTheStarts(t *testing.T) {
	for name, fromBackup := range map[string]bool{"of the backup": true, "of the HQ that it replaces": false} {
		t.Run(name, func(t *testing.T) {
			const node = "p01/l01/n1"
			c := newFleet(t)
			a, backup := c.agent("p01"), c.backup()
			kept := func(w health.Witness) func() bool {
				return func() bool {
					exchange := rpc.Exchange{Relay: true, Report: health.Report{Agent: health.Agent{Witness: w}}}
					got, _ := rpc.Call[health.Confirmation](t.Context(), a.http, c.addrs[0], rpc.PathExchange, exchange)
					return got.Witnessed != nil && got.Witnessed.Latest[node].Boot == 7
				}
			}
			c.await("HQ to keep the start", kept(health.Witness{Starts: health.Starts{node: {Boot: 7}}}))
			if fromBackup {
				backup = c.backup()
				c.wipe(1, 2, 3)
				c.start(1, 2, 3)
				c.leader()
			}
			must(c.restore(backup, true))
			c.await("the restored HQ to name it", kept(health.Witness{}))
		})
	}
}

func TestARestoreOverOlderStartsKeepsThoseOfTheBackupToo(t *testing.T) {
	const node = "p01/l01/n1"
	c := newFleet(t)
	a := c.agent("p01")
	told := func(w health.Witness) health.Witnessed {
		exchange := rpc.Exchange{Relay: true, Report: health.Report{Agent: health.Agent{Witness: w}}}
		got, _ := rpc.Call[health.Confirmation](t.Context(), a.http, c.addrs[0], rpc.PathExchange, exchange)
		return *cmp.Or(got.Witnessed, &health.Witnessed{})
	}
	starts := func(boot uint64) {
		c.await("HQ to keep the start", func() bool {
			return told(health.Witness{Starts: health.Starts{node: {Boot: boot}}}).Latest[node].Boot == boot
		})
	}
	starts(7)
	backup := c.backup()
	c.wipe(1, 2, 3)
	c.start(1, 2, 3)
	c.leader()
	must(c.admin.PublishAs(t.Context(), "v1", c.model("v1"), api.PublishRequest{}, nil))
	must(c.admin.ApplyFleet(t.Context(), api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: testFleet}, Initial: "v1"}))
	starts(3)
	replaced := must(c.admin.Status(t.Context(), "*")).Epoch
	must(c.restore(backup, true))
	var kept health.Witnessed
	c.await("the restored HQ to answer", func() bool {
		kept = told(health.Witness{})
		return len(kept.Latest) > 0
	})
	want := []health.MissedStart{{Start: health.Start{Boot: 7}, Node: node, By: replaced}}
	if kept.Latest[node].Boot != 3 || !slices.Equal(kept.Missed, want) {
		t.Errorf("HQ keeps %+v", kept)
	}
}
