package ledger

import (
	"testing"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

func TestRecordsAreSyncedWithoutWaitingForACheckpoint(t *testing.T) {
	p := newPlant(t, 1, 1)
	l := p.agents[0].ledger
	var before, after bool
	p.await("a turn", func() bool {
		return l.withTurn(t.Context(), func() error {
			l.savedAt = clock.Now()
			p.check(l.records.Append(part.EncodeBlock(part.Header{Node: "p01/l01/n1", Boot: 1, Sealed: shift}, nil)))
			before = l.records.Unsynced()
			err := l.maintain(t.Context())
			after = l.records.Unsynced()
			return err
		}) == nil
	})
	if !before || after {
		t.Errorf("unsynced before a tick: %v, and after it: %v", before, after)
	}
}
