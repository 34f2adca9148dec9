package traffic

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/clock"
)

func TestHangIsToldFromAStarvedMachine(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	node := Node{ID: "p01/l01/n1", URL: server.URL}
	waits, empty := func(fleet.NodeID) error { return errors.New("on a lock") }, func(fleet.NodeID) error { return nil }
	var hungUp atomic.Bool
	untilHungUp := func(node fleet.NodeID) error {
		if hungUp.Load() {
			return nil
		}
		return waits(node)
	}
	for name, test := range map[string]struct {
		before, during int
		answersOthers  bool
		// holds is what a look into the node gives, and again makes it sit on a second part.
		holds func(fleet.NodeID) error
		again bool
		hung  bool
	}{
		"alive, and sits on the part":    {during: hungPulses, hung: true},
		"the part waits in the node":     {during: hungPulses, holds: waits, hung: true},
		"until the station hangs up":     {during: hungPulses, holds: untilHungUp, hung: true},
		"one thread stood still":         {during: hungPulses, holds: empty},
		"twice, wherever the part is":    {during: hungPulses, holds: empty, again: true, hung: true},
		"slow to answer anything":        {before: hungPulses, during: 2},
		"works through a long backlog":   {during: hungPulses, answersOthers: true},
		"frozen or dead since some time": {before: hungPulses},
	} {
		h := NewHangs()
		h.Holds = test.holds
		pulse := func(times int) {
			for range times {
				h.pulse(t.Context(), server.Client(), node)
			}
		}
		pulse(test.before)
		sent := clock.Now()
		hungUp.Store(false)
		h.sending(node.ID, "")
		pulse(test.during)
		h.looks.Wait()
		hungUp.Store(true)
		if test.answersOthers {
			h.attempt(Attempt{Node: node.ID})
		}
		timedOut := Attempt{Node: node.ID, Sent: sent, Received: clock.Now(), Error: context.DeadlineExceeded.Error()}
		if h.attempt(timedOut); test.again {
			h.attempt(timedOut)
		}
		if err := h.Watch(t.Context(), nil); (err != nil) != test.hung {
			t.Errorf("%s: %v", name, err)
		}
	}
}
