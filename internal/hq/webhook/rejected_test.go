package webhook

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/platform/knownissue"
)

// deliveries runs a courier over events with these summaries until it has nothing left to stage, and returns what the
// receiver took. It answers 400 to the rest.
func deliveries(t *testing.T, summaries []string, takes func(summary string, call int) bool) (taken []string, _ Feed) {
	var mu sync.Mutex
	calls := 0
	hook := receiver(t, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		var e Event
		calls++
		if json.NewDecoder(r.Body).Decode(&e) != nil || !takes(e.Data.Summary, calls) {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		taken = append(taken, e.Data.Summary)
	})
	state := &rollout.State{Records: trust.Records{Webhooks: map[string]trust.Webhook{"chat": hook}}, History: []*api.Entry{{Seq: 1, Action: api.ActionAddWebhook}}}
	for i, summary := range summaries {
		state.History = append(state.History, &api.Entry{Seq: uint64(i + 2), Action: api.ActionPass, Summary: summary})
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	var feeds Feeds
	c := courier{Dispatcher: &Dispatcher{}, name: "chat", hook: hook, hq: HQ{
		Read: func() (*rollout.State, Feeds) { return state, feeds },
		Commit: func(_ context.Context, u Update) (err error) {
			if u.Feed.Seen == uint64(len(state.History)) && u.Feed.Pending == nil {
				stop()
			}
			feeds, err = feeds.Apply(u)
			return err
		},
	}}
	c.run(ctx)
	mu.Lock()
	defer mu.Unlock()
	return taken, feeds["chat"]
}

func TestARejectedEventIsKeptAndHoldsUpNoLaterOne(t *testing.T) {
	taken, feed := deliveries(t, strings.Fields("odd odd first odd second"), func(summary string, _ int) bool { return summary != "odd" })
	if !slices.Equal(taken, []string{"first", "second"}) || len(feed.Rejected) != 3 {
		t.Errorf("the receiver took %q, and %d are left", taken, len(feed.Rejected))
	}
}

func TestAReceiverWithTheWrongSecretLosesNothingOnceThatIsMended(t *testing.T) {
	all := strings.Fields("a b c d")
	for mended := range 7 {
		taken, _ := deliveries(t, all, func(_ string, call int) bool { return call > mended })
		if !slices.Equal(slices.Sorted(slices.Values(taken)), all) {
			t.Errorf("mended after %d calls, the receiver took %q", mended, taken)
		}
	}
}

func TestTooManyRejectedEventsCostTheOldestButNoRollbacks(t *testing.T) {
	var c courier
	rejected := []Message{{ID: "first", Event: Event{Type: RolledBack}}}
	for range 2 * maxRejected {
		rejected = c.setAside(rejected, Message{Event: Event{Type: Advanced}})
	}
	if len(rejected) != maxRejected || rejected[0].ID != "first" {
		t.Errorf("%d are left, beginning with %+v", len(rejected), rejected[0])
	}
}

func TestNoRejectedEventIsDropped(t *testing.T) {
	all := slices.Repeat([]string{"odd"}, maxRejected+1)
	_, feed := deliveries(t, all, func(string, int) bool { return false })
	knownissue.Expect(t, len(feed.Rejected) == len(all), "%d of %d are kept", len(feed.Rejected), len(all))
}
