package webhook

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/hq/trust"
)

func stateWith(hook trust.Webhook, summaries []string) *rollout.State {
	state := &rollout.State{Records: trust.Records{Webhooks: map[string]trust.Webhook{"chat": hook}}, History: []*api.Entry{{Seq: 1, Action: api.ActionAddWebhook}}}
	for i, summary := range summaries {
		state.History = append(state.History, &api.Entry{Seq: uint64(i + 2), Action: api.ActionPass, Summary: summary})
	}
	return state
}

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
	state := stateWith(hook, summaries)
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

func TestNoRejectedEventIsDropped(t *testing.T) {
	var all []string
	for i := range 3 * maxRejected {
		all = append(all, strconv.Itoa(i))
	}
	state := stateWith(trust.Webhook{Since: 1}, all)
	feed := Feed{Webhook: 1, Seen: 1, Alarms: trust.Alarms{Silent: []fleet.PlantID{"back"}}}
	seen := conditions{contacts: map[fleet.PlantID]tracker.Contact{"back": tracker.InTouch, "gone": tracker.Silent}}
	drain := func(hear func(Event)) {
		for {
			var e *Event
			if feed, e = feed.next(state, seen, time.Time{}); e == nil {
				return
			}
			hear(*e)
		}
	}
	var taken []string
	reject, take := func(e Event) { feed = feed.setAside(Message{Event: e}) }, func(e Event) { taken = append(taken, e.Data.Summary) }
	takeKept := func(n int) {
		for _, m := range feed.Rejected[:n] {
			take(m.Event)
		}
		feed.Rejected = feed.Rejected[n:]
	}
	drain(reject)
	if hook := (Feeds{"chat": feed}).Mark(state).Webhooks["chat"]; hook.Told > 1+maxRejected || len(hook.Rejected) != maxRejected+2 {
		t.Errorf("a backup counts %d entries as told, and has %d messages", hook.Told, len(hook.Rejected))
	}
	takeKept(10)
	drain(reject)
	if len(feed.Rejected) != maxRejected {
		t.Fatalf("%d messages are kept", len(feed.Rejected))
	}
	takeKept(maxRejected)
	drain(take)
	if !slices.Equal(taken, slices.Insert(all, maxRejected, "HQ gets no reports from gone", "HQ no longer misses reports from back")) {
		t.Errorf("the receiver took %q", taken)
	}
}

func TestAnyNumberOfRejectedEventsHoldsUpNoLaterOne(t *testing.T) {
	all := append(slices.Repeat([]string{"odd"}, maxRejected+2), "last")
	taken, feed := deliveries(t, all, func(summary string, _ int) bool { return summary != "odd" })
	if !slices.Equal(taken, []string{"last"}) || len(feed.Rejected) != maxRejected || feed.Deferred.Seen != 1+maxRejected {
		t.Errorf("the receiver took %q, %d are kept, and %+v deferred", taken, len(feed.Rejected), feed.Deferred)
	}
}

func TestARejectedRollbackOrAlarmIsRetriedBehindEventsThatAreNeverTaken(t *testing.T) {
	for _, kind := range []Type{RolledBack, PlantRolledBack, LineAlarm, LineAlarmEnded} {
		feed := Feed{Rejected: make([]Message, maxRejected)}.setAside(Message{ID: "last", Event: Event{Type: kind}})
		if !slices.Contains(idsOf(feed.Rejected), "last") {
			t.Errorf("it is deferred: %+v", feed.Deferred)
		}
	}
}

// The receiver never takes the first messages, and for a while rejects all others too.
func TestAReceiverEndsUpWithEachAlarmsStateBehindEventsThatItNeverTakes(t *testing.T) {
	data := Data{Summary: "the same", Version: "v2", Plants: []fleet.PlantID{"p01"}}
	for begins, ends := range map[Type]Type{LineAlarm: LineAlarmEnded, PlantWarning: WarningEnded, PlantSilent: SilenceEnded, Blocked: Unblocked} {
		feed := Feed{Rejected: make([]Message, maxRejected)}
		for i, kind := range slices.Repeat([]Type{begins, ends}, 3) {
			m := Message{ID: strconv.Itoa(i), Event: Event{Type: kind, Data: data}}
			feed = feed.setAside(m)
			if kept := idsOf(feed.Rejected[maxRejected:]); len(kept) != min(i+1, 2) || kept[len(kept)-1] != m.ID {
				t.Fatalf("after message %d, a %s, the feed has %q", i, kind, kept)
			}
		}
	}
}

func TestASilenceOfOnePlantReplacesNoneOfSeveral(t *testing.T) {
	feed := Feed{Rejected: make([]Message, maxRejected)}
	for i, c := range []struct {
		plants []fleet.PlantID
		want   string
	}{{[]fleet.PlantID{"p01", "p02"}, "0"}, {[]fleet.PlantID{"p01"}, "0 1"}, {[]fleet.PlantID{"p02"}, "1 2"}} {
		feed = feed.setAside(Message{ID: strconv.Itoa(i), Event: Event{Type: PlantSilent, Data: Data{Plants: c.plants}}})
		if got := strings.Join(idsOf(feed.Rejected[maxRejected:]), " "); got != c.want {
			t.Errorf("the feed has %q, want %q", got, c.want)
		}
	}
}

func TestAReceiverThatAnswersGoneToARetryGetsNoMore(t *testing.T) {
	hook := receiver(t, func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusGone) })
	state, feeds := stateWith(hook, nil), Feeds{"chat": {Webhook: hook.Since, Seen: 1, Rejected: []Message{{ID: "odd"}}}}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	c := courier{Dispatcher: &Dispatcher{}, name: "chat", hook: hook, hq: HQ{
		Read: func() (*rollout.State, Feeds) { return state, feeds },
		Commit: func(_ context.Context, u Update) (err error) {
			feeds, err = feeds.Apply(u)
			return err
		},
	}}
	if c.run(ctx); !feeds["chat"].Gone {
		t.Error("HQ goes on trying")
	}
}
