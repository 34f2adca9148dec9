package ledger

import (
	"crypto/sha256"
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/part"
	"kestrel/internal/pki"
)

// BenchmarkCount times an agent's work on a plant of 25 lines of 5 nodes, from the shipment to the saved index. Each
// round is 20 minutes of production, in shipments of one second.
func BenchmarkCount(b *testing.B) {
	const lines, nodes, perBlock, seconds = 25, 5, 8, 1200
	serial := func(n int) string { return fmt.Sprint("station-7-", n) }
	for _, test := range []struct {
		name     string
		id       func(int) string
		promoted bool
	}{
		{"serial", serial, false},
		{"random", func(n int) string { return fmt.Sprintf("%.16x", sha256.Sum256([]byte(id(n)))) }, false},
		{"promoted", serial, true},
	} {
		b.Run(test.name, func(b *testing.B) {
			p := newPlant(b, 1, 1)
			l := p.agents[0].ledger
			p.settle(p.agents...)
			records, run := make([]part.Record, perBlock), must(l.receive(b.Context(), p.nodes[0].name, part.Shipment{})).Run
			var names [lines * nodes]pki.Name
			var blocks [lines * nodes][]byte
			for second := range b.N * seconds {
				b.StopTimer()
				for k := range blocks {
					node := fleet.NodeID(fmt.Sprintf("p01/m%d/n%d", k/nodes, k%nodes))
					for i := range records {
						n := (second*perBlock+i)*nodes + k%nodes
						records[i] = verdict(n)
						records[i].ID, records[i].Reject, records[i].OtherReject = test.id(n), n%50 == 0, n%50 == 0
						if test.promoted {
							records[i].Rollout, records[i].Wave = 0, 0
						}
					}
					names[k], blocks[k] = pki.NodeName(node), part.EncodeBlock(part.Header{Node: node, Boot: 1, Seq: uint64(second), Sealed: time.Now()}, records)
				}
				b.StartTimer()
				for k := range blocks {
					must(l.receive(b.Context(), names[k], part.Shipment{Run: run, Boot: 1, Blocks: blocks[k : k+1], Complete: true}))
				}
				if (second+1)%int(saveEvery/time.Second) == 0 {
					p.check(l.withTurn(b.Context(), l.save))
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*seconds*len(blocks)*perBlock), "ns/record")
		})
	}
}
