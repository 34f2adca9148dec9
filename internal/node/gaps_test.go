package node

import (
	"testing"
	"time"
)

const ms, deadline = time.Millisecond, 80 * time.Millisecond

// afterParts returns the gaps of a node whose parts take so long and come after each gap, but once after the shortest.
func afterParts(takes, gap, shortest time.Duration) *gaps {
	var g gaps
	for i := range recentParts {
		if i == recentParts/2 {
			g.arrived(g.last + shortest)
		} else {
			g.arrived(g.last + gap)
		}
		g.took.add(takes)
	}
	return &g
}

func TestAReferenceBeginsOnlyWhereNoPartWouldBeLate(t *testing.T) {
	for _, c := range []struct {
		name string
		// quiet is the time since the last part came.
		takes, gap, shortest, quiet time.Duration
		want                        bool
	}{
		{"it fits before the next part", 45 * ms, 125 * ms, 125 * ms, 46 * ms, true},
		{"a second one would not", 45 * ms, 125 * ms, 125 * ms, 92 * ms, false},
		{"a part is overdue", 45 * ms, 125 * ms, 125 * ms, 300 * ms, false},
		{"the line has stopped", 45 * ms, 125 * ms, 125 * ms, 1100 * ms, true},
		{"a slow line has not", 45 * ms, 5 * time.Second, 5 * time.Second, 4990 * ms, false},
		{"a part came early of late", 45 * ms, 125 * ms, 25 * ms, 46 * ms, false},
		{"a quick model is in nobody's way", 5 * ms, 25 * ms, ms, 24 * ms, true},
		{"the next part can wait", 30 * ms, 50 * ms, 50 * ms, 31 * ms, true},
		{"the next part can wait for the rest", 45 * ms, 75 * ms, 75 * ms, 46 * ms, true},
		{"but not after a part that had to", 45 * ms, 75 * ms, 75 * ms, 63 * ms, false},
		{"the model is too slow for any gap", 65 * ms, 125 * ms, 120 * ms, 66 * ms, false},
	} {
		g := afterParts(c.takes, c.gap, c.shortest)
		if got := g.open(g.last+c.quiet, deadline, 4); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
		if g.inHand++; g.open(g.last+c.quiet, deadline, 4) {
			t.Errorf("%s: a reference began with a part in hand", c.name)
		}
	}
}

func TestANodeThatFindsNoGapStepsOutOnlyIfItsMatesHaveRoom(t *testing.T) {
	for mates, want := range map[int]bool{0: false, 1: false, 4: true} {
		g := afterParts(70*ms, 125*ms, 120*ms)
		g.inVain = starveAfter
		if got := g.open(g.last+71*ms, deadline, mates); got != want {
			t.Errorf("with %d mates: got %v", mates, got)
		}
	}
}
