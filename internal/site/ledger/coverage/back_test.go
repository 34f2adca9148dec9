package coverage

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// The earlier boot may be of another cluster, or of a disk that has since been put back from an image.
func TestAnEarlierBootsHigherEpochHidesNoGapOfALaterOne(t *testing.T) {
	const id = "p01/l01/n1"
	m := Map{}
	for i, epoch := range []plan.Epoch{50, 5} {
		m.Add(part.Header{Node: id, Boot: uint64(i + 1), Sealed: time.Unix(int64(3600*(i+1)), 0)}, []part.Record{{Epoch: epoch}})
	}
	life := m.Life(id, 0, func(fleet.NodeID, uint64, Point) part.ClockError { return part.ClockError{} })
	if life.Since.After != 5 || life.Last.ID != 2 {
		t.Errorf("after boot %d, the node is taken to have judged nothing before epoch %d", life.Last.ID, life.Since.After)
	}
}
