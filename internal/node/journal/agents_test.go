package journal

import (
	"context"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func TestAJournalKnowsItsAgentsByTheirCertificates(t *testing.T) {
	for name, c := range map[string]struct {
		reached            []int
		saved, flushesBoth bool
	}{
		"in order":        {[]int{1, 2}, true, true},
		"the other order": {[]int{2, 1}, true, true},
		"one agent twice": {[]int{1, 1}, false, false},
		"one of two":      {[]int{1}, false, false},
	} {
		t.Run(name, func(t *testing.T) {
			var addrs []string
			shipped := make(chan int, 100)
			for _, number := range c.reached {
				addrs = append(addrs, pkitest.Serve(t, pki.AgentName("p01", number), rpc.Handle(func(context.Context, pki.Name, part.Shipment) (part.Receipt, error) {
					shipped <- number
					return part.Receipt{Run: uint64(number)}, nil
				})))
			}
			j, err := Open(Options{Dir: t.TempDir(), Identity: t.TempDir(), Node: "p01/l01/n1", Agents: addrs, Client: pkitest.Client(t)})
			if err != nil {
				t.Fatal(err)
			}
			j.SetPlan(&plan.Plan{Epoch: 1, Agents: []string{"p01/site/1", "p01/site/2"}})
			for _, s := range j.shippers {
				if err := s.ship(t.Context(), j.cut(true)); err != nil {
					t.Fatal(err)
				}
			}
			if j.isSaved(0) != c.saved {
				t.Errorf("every agent has the first block: %t", !c.saved)
			}
			for len(shipped) > 0 {
				<-shipped
			}
			_, err = j.flush(t.Context(), pki.AgentName("p01", 2), part.Flush{})
			if (err == nil) != c.flushesBoth || err == nil && <-shipped != 2 {
				t.Errorf("a flush for site/2 gives %v", err)
			}
		})
	}
}
