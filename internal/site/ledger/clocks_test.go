package ledger

import (
	"testing"
	"time"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/durable"
)

// The other agent may not have saved the start either, and may get the records from this one.
func TestAStartThatTheOtherAgentHasToldOfIsSavedBeforeItsRecords(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	const boot = 7
	node, other, saved := p.nodes[0].node(), newHistory(), newHistory()
	other.Starts[boot] = shift
	block := part.EncodeBlock(part.Header{Node: node, Boot: boot, Seq: 1, Sealed: shift.Add(time.Second), Uptime: time.Second}, []part.Record{verdict(1)})
	p.inTurn(p.agents[0], func(l *Ledger) {
		l.mergeHistory(other)
		p.check(l.take(node, part.Shipment{Boot: boot, Blocks: [][]byte{block}}))
		p.check(durable.Load(l.historyPath(), historyFormat, saved))
	})
	if !saved.Starts[boot].Equal(shift) {
		t.Errorf("the disk has the starts %v", saved.Starts)
	}
}
