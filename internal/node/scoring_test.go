package node

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/metrics"
	"kestrel/internal/node/swap"
	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
)

// lineMateAt is the way to a line mate, which says whether it is free unless there is an error.
type lineMateAt struct {
	free bool
	err  error
}

func (m lineMateAt) RoundTrip(*http.Request) (*http.Response, error) {
	if m.err != nil {
		return nil, m.err
	}
	body := io.NopCloser(strings.NewReader(fmt.Sprintf(`{"free": %v}`, m.free)))
	return &http.Response{StatusCode: http.StatusOK, Body: body, TLS: pkitest.Connection(pki.NodeName(mate))}, nil
}

func TestALineMateThatAnswersAtTwoAddressesIsFreeOnce(t *testing.T) {
	mates := map[fleet.NodeID]string{mate: "mate", "p01/l01/n3": "mate-again"}
	if free := scoringWithAFreeLineMate().freeLineMates(mates, hazard{}); free != 1 {
		t.Errorf("%d line mates are free", free)
	}
}

// scoringWithAFreeLineMate returns a node whose serving model has a reference in hand, for longer than a part can wait.
func scoringWithAFreeLineMate() *node {
	n := onALineOfTwo(v1)
	n.counters, n.LAN = metrics.NewNode(), &http.Client{Transport: lineMateAt{free: true}}
	n.orders = swap.Orders{Duties: map[fleet.ModelName]swap.Duty{"": {Version: "v1", Deadline: deadline}}, Wake: swap.Never}
	n.scoring = scoring{slot: &slot{version: "v1"}, done: make(chan struct{}), freeLineMates: 1}
	return n
}

func TestANodeThatScoresSendsNoPartToAMateThatItLetsGo(t *testing.T) {
	for name, c := range map[string]struct {
		leaving bool
		// after is how long the part has waited when the line mate asks.
		after time.Duration
		want  error
	}{
		"the mate stays":                       {false, 0, errScoring},
		"the mate leaves":                      {true, 0, nil},
		"the mate leaves while the part waits": {true, ms, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := scoringWithAFreeLineMate()
				ask := func() {
					n.LAN.Transport = lineMateAt{free: !c.leaving}
					if _, err := n.answerLineMate(t.Context(), pki.Name{ID: string(mate)}, poll.LineMate{ID: mate, Serving: true, Leaving: c.leaving}); err != nil {
						t.Error(err)
					}
				}
				if c.after == 0 {
					ask()
				} else {
					time.AfterFunc(c.after, ask)
				}
				if err := n.passReference("", 0); !errors.Is(err, c.want) {
					t.Errorf("the part gets %v, want %v", err, c.want)
				}
				if goesOn := n.scoring.freeLineMates > 0; goesOn == c.leaving {
					t.Errorf("the task goes on: %v", goesOn)
				}
			})
		})
	}
}

func TestANodeThatScoresSendsNoPartToAMateThatHasDied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := scoringWithAFreeLineMate()
		n.LAN.Transport = lineMateAt{err: net.ErrClosed}
		if err := n.passReference("", 0); err != nil || n.scoring.freeLineMates > 0 {
			t.Errorf("the part gets %v, and the node counts on %d mates", err, n.scoring.freeLineMates)
		}
	})
}

func TestAMateThatLeavesEndsTheTaskButKeepsNoPartFromAFreeOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := scoringWithAFreeLineMate()
		if _, err := n.answerLineMate(t.Context(), pki.Name{ID: "p01/l01/n3"}, poll.LineMate{ID: "p01/l01/n3", Leaving: true}); err != nil {
			t.Fatal(err)
		}
		if err := n.passReference("", 0); !errors.Is(err, errScoring) || n.scoring.freeLineMates > 0 {
			t.Errorf("the part gets %v, and the task counts on %d mates", err, n.scoring.freeLineMates)
		}
	})
}

// wireTo is the way to a real line mate.
type wireTo struct{ lineMate *node }

func (w wireTo) RoundTrip(r *http.Request) (*http.Response, error) {
	var h hazard
	if err := json.NewDecoder(r.Body).Decode(&h); err != nil {
		return nil, err
	}
	answer, err := w.lineMate.hearHazard(r.Context(), pki.Name{ID: string(mate)}, h)
	return lineMateAt{free: answer.Free, err: err}.RoundTrip(r)
}

func TestTwoNodesThatScoreSendNoPartToEachOther(t *testing.T) {
	for name, c := range map[string]struct {
		lineMate func(*node)
		want     error
	}{
		"the mate has no reference":      {func(*node) {}, errScoring},
		"its shadow has one":             {func(m *node) { m.scoring.slot = &slot{version: "v2"} }, errScoring},
		"its serving model has one":      {func(m *node) { m.scoring.slot = m.slots["v1"] }, nil},
		"it has just sent a part itself": {func(m *node) { m.rules.SentToLineMate(clock.Now() + time.Hour) }, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n, m := scoringWithAFreeLineMate(), longInService(t)
				c.lineMate(m)
				n.LAN.Transport = wireTo{m}
				if err := n.passReference("", 0); !errors.Is(err, c.want) {
					t.Errorf("the part gets %v, want %v", err, c.want)
				}
				if answer, err := m.hearHazard(t.Context(), pki.Name{ID: string(mate)}, hazard{}); err != nil || !answer.Free {
					t.Errorf("the mate is not free for a node that is held up: %v", err)
				}
			})
		})
	}
}

// longInService returns a node that has v1 in service, and no handover left whatever the clock says.
func longInService(t *testing.T) *node {
	n, then := onALineOfTwo(v1), -time.Hour
	n.rules.HailAnswered(then, poll.PlantNode{ID: mate, Nonce: 1, Epoch: 3, Saved: 3}, nil)
	for range 10 {
		n.orders = n.rules.Step(then, func(plan.Digest) bool { return true })
		if n.orders.Duties[""].Version == "v1" {
			n.slots, n.orders.Wake = map[plan.Version]*slot{"v1": {version: "v1"}}, swap.Never
			return n
		}
		n.rules.Saved(n.orders.Save, nil)
		n.rules.Loaded(then, n.orders.Load.ID, swap.Succeeded)
		then += time.Minute
	}
	t.Fatalf("the node does not serve: %+v", n.orders.Duties[""])
	return nil
}
