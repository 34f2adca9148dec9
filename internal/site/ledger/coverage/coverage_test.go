package coverage

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

const node = "p01/l01/n1"

type block struct {
	part.Header
	records []part.Record
}

// drawLife returns all blocks of a node, with at most one record in each. A boot may end in good order, and a new
// machine knows of none before it.
func drawLife(t *rapid.T) (blocks []block, whole bool) {
	now, epoch, previous := time.Unix(2e9, 0), plan.Epoch(1), uint64(0)
	whole = true
	for boot := range uint64(rapid.IntRange(1, 6).Draw(t, "boots")) {
		if boot > 0 && rapid.IntRange(0, 5).Draw(t, "new machine") == 0 {
			previous, whole = 0, false
		}
		count := rapid.IntRange(1, 5).Draw(t, "blocks")
		for seq := range uint64(count) {
			now = now.Add(time.Minute)
			epoch += plan.Epoch(rapid.IntRange(0, 1).Draw(t, "epochs"))
			b := block{Header: part.Header{Node: node, Boot: boot + 1, Seq: seq, Sealed: now, Uptime: time.Second}}
			if seq == 0 {
				b.Previous = previous
			} else if rapid.Bool().Draw(t, "judges") {
				b.records = []part.Record{{Time: now.Add(-time.Second), Epoch: epoch}}
			}
			blocks = append(blocks, b)
		}
		closed := rapid.IntRange(0, 3).Draw(t, "end") > 0
		blocks[len(blocks)-1].Last, whole, previous = closed, whole && closed, boot+1
	}
	return blocks, whole
}

func TestEveryMissingRecordLiesInAHole(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		blocks, whole := drawLife(t)
		unheard := rapid.SliceOfN(rapid.Bool(), 7, 7).Draw(t, "boots whose clock is unknown")
		clocks := func(_ fleet.NodeID, boot uint64, _ Point) part.ClockError {
			return part.ClockError{Unknown: unheard[boot]}
		}
		blocks = rapid.Permutation(blocks).Draw(t, "order")
		missing := rapid.IntRange(0, len(blocks)).Draw(t, "missing")
		m, other := Map{}, Map{}
		for i, b := range blocks[missing:] {
			[]Map{m, other}[i%2].Add(b.Header, b.records)
		}
		m.Merge(other)
		life := m.Life(node, 0, clocks)
		if whole && missing == 0 && (len(life.Holes) > 0 || life.Before == nil) {
			t.Fatalf("a whole life has the holes %+v", life.Holes)
		}
		holes := append(life.Holes, life.Since)
		if life.Before != nil {
			holes = append(holes, *life.Before)
		}
		for i, b := range blocks {
			if m.Has(b.Header) != (i >= missing) {
				t.Fatalf("the map is wrong about %+v", b.Header)
			}
			if i >= missing || b.records == nil {
				continue
			}
			r := b.records[0]
			if !slices.ContainsFunc(holes, func(h Hole) bool {
				return !r.Time.Before(h.From) && (h.To.IsZero() || !r.Time.After(h.To)) && r.Epoch >= h.After && (h.Before == 0 || r.Epoch <= h.Before)
			}) {
				t.Fatalf("%+v of boot %d is in none of %#v", r, b.Boot, holes)
			}
		}
	})
}

func TestANodeIsAskedForWhatIsMissingAndItMayStillHave(t *testing.T) {
	m := Map{}
	for _, seq := range []uint64{0, 1, 5, 6, 9} {
		m.Add(part.Header{Node: node, Boot: 1, Seq: seq}, nil)
	}
	b := m.Boot(node, 1)
	for shipped, want := range map[uint64]uint64{0: 2, 2: 2, 5: 7, 10: 10} {
		if b.Shipped = shipped; b.Next() != want {
			t.Errorf("after block %d the agent asks for %d, want %d", shipped, b.Next(), want)
		}
	}
}
