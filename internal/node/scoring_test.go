package node

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/metrics"
	"kestrel/internal/node/swap"
	"kestrel/internal/pki"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/knownissue"
)

// scoringWithAFreeMate returns a node whose serving model has a reference in hand, for longer than a part can wait.
func scoringWithAFreeMate() *node {
	n := onALineOfTwo(v1)
	n.counters = metrics.NewNode()
	n.orders = swap.Orders{Duty: swap.Duty{Version: "v1", Deadline: deadline}, Wake: swap.Never}
	n.scoring = scoring{slot: &slot{version: "v1"}, done: make(chan struct{}), freeMates: 1}
	return n
}

func TestANodeThatScoresSendsNoPartToAMateThatItLetsGo(t *testing.T) {
	for name, c := range map[string]struct {
		leaving bool
		// after is how long the part has waited when the mate asks.
		after time.Duration
		want  error
	}{
		"the mate stays":                       {false, 0, errScoring},
		"the mate leaves":                      {true, 0, nil},
		"the mate leaves while the part waits": {true, ms, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := scoringWithAFreeMate()
				ask := func() {
					if _, err := n.answerMate(t.Context(), pki.Name{ID: string(mate)}, poll.Mate{ID: mate, Serving: true, Leaving: c.leaving}); err != nil {
						t.Error(err)
					}
				}
				if c.after == 0 {
					ask()
				} else {
					time.AfterFunc(c.after, ask)
				}
				if err := n.passReference(0); !errors.Is(err, c.want) {
					t.Errorf("the part gets %v, want %v", err, c.want)
				}
			})
		})
	}
}

func TestANodeThatScoresSendsNoPartToAMateThatHasDied(t *testing.T) {
	n := scoringWithAFreeMate()
	if mates := n.rules.MateAddresses(); len(mates) > 0 {
		t.Fatalf("the node could reach %v", mates)
	}
	err := n.passReference(0)
	knownissue.Expect(t, err == nil, "the part gets %q", err)
}
