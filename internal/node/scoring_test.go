package node

import (
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/metrics"
	"kestrel/internal/node/swap"
	"kestrel/internal/pki"
	"kestrel/internal/plant/poll"
)

// mateAt is the way to a mate, which says whether it is free unless there is an error.
type mateAt struct {
	free bool
	err  error
}

func (m mateAt) RoundTrip(*http.Request) (*http.Response, error) {
	if m.err != nil {
		return nil, m.err
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(fmt.Sprintf(`{"free": %v}`, m.free)))}, nil
}

// scoringWithAFreeMate returns a node whose serving model has a reference in hand, for longer than a part can wait.
func scoringWithAFreeMate() *node {
	n := onALineOfTwo(v1)
	n.counters, n.LAN = metrics.NewNode(), &http.Client{Transport: mateAt{free: true}}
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
					n.LAN.Transport = mateAt{free: !c.leaving}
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
				if goesOn := n.scoring.freeMates > 0; goesOn == c.leaving {
					t.Errorf("the task goes on: %v", goesOn)
				}
			})
		})
	}
}

func TestANodeThatScoresSendsNoPartToAMateThatHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := scoringWithAFreeMate()
		n.LAN.Transport = mateAt{err: net.ErrClosed}
		if err := n.passReference(0); err != nil || n.scoring.freeMates > 0 {
			t.Errorf("the part gets %v, and the node counts on %d mates", err, n.scoring.freeMates)
		}
	})
}

func TestAMateThatLeavesEndsTheTaskButKeepsNoPartFromAFreeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := scoringWithAFreeMate()
		if _, err := n.answerMate(t.Context(), pki.Name{ID: "p01/l01/n3"}, poll.Mate{ID: "p01/l01/n3", Leaving: true}); err != nil {
			t.Fatal(err)
		}
		if err := n.passReference(0); !errors.Is(err, errScoring) || n.scoring.freeMates > 0 {
			t.Errorf("the part gets %v, and the task counts on %d mates", err, n.scoring.freeMates)
		}
	})
}
