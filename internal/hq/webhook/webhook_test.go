package webhook

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

var testKey = []byte("twenty-four bytes of key")

// audience follows a feed in virtual time.
type audience struct {
	t     *testing.T
	state *rollout.State
	watch watch
	feed  Feed
	now   time.Duration
}

func newAudience(t *testing.T) *audience {
	return &audience{t: t, state: rollout.New("test", plan.Digest{})}
}

// sees shows the leader one sight for a while, and wants the receiver to be told just these events.
func (a *audience) sees(sight Sight, span time.Duration, want ...string) {
	a.t.Helper()
	var got []string
	for end := a.now + span; a.now < end; a.now += lookInterval {
		c := a.watch.update(sight, 5*time.Minute, a.now)
		for {
			var e *Event
			if a.feed, e = a.feed.next(a.state, c, time.Time{}); e == nil {
				break
			}
			got = append(got, fmt.Sprintf("%s %s%d", e.Type, e.Data.Version, len(e.Data.Plants)))
		}
	}
	if !slices.Equal(got, want) {
		a.t.Fatalf("by %s the receiver was told %q, want %q", a.now, got, want)
	}
}

// plants returns a sight of 24 plants, of which the first n have one kind of contact, and the rest are in touch.
func plants(n int, first tracker.Contact) Sight {
	sight := Sight{Contacts: map[fleet.PlantID]tracker.Contact{}}
	for i := range 24 {
		id := fleet.PlantID(fmt.Sprintf("p%02d", i))
		if sight.Contacts[id] = tracker.InTouch; i < n {
			sight.Contacts[id] = first
		}
	}
	return sight
}

func TestPlantsThatFallSilentTogetherShareOneEvent(t *testing.T) {
	a := newAudience(t)
	a.sees(plants(0, tracker.Silent), time.Minute)
	a.sees(plants(3, tracker.Silent), time.Second)
	a.sees(plants(17, tracker.Silent), 2*time.Second)
	a.sees(plants(24, tracker.Silent), time.Hour, "plant.silent 24")
	a.sees(plants(1, tracker.Silent), time.Minute, "plant.silence_ended 23")

	a.watch = watch{} // a new leader
	a.sees(plants(24, tracker.Undecided), 10*time.Second)
	a.sees(plants(1, tracker.Undecided), time.Minute)
	a.sees(plants(1, tracker.Silent), time.Hour)

	retired := plants(0, tracker.Silent)
	delete(retired.Contacts, "p00")
	a.sees(retired, time.Minute, "plant.silence_ended 1")
}

func TestOnlyALongBlockIsNews(t *testing.T) {
	a := newAudience(t)
	a.state.Rollouts = map[plan.Version]*rollout.Rollout{"v2": {Release: plan.Release{Version: "v2"}}}
	a.state.Targets = map[plan.Version]*rollout.Targets{"v2": {}}
	wave := func(n, blocked int) Sight {
		return Sight{Rollouts: []api.RolloutStatus{{Version: "v2", Wave: n, Blocked: blocked}}}
	}
	a.sees(wave(1, 5), 4*time.Minute)
	a.sees(wave(2, 5), 4*time.Minute)
	a.sees(wave(2, 1), time.Hour, "rollout.blocked v20")
	a.watch = watch{}
	a.sees(wave(2, 100), time.Hour)
	a.sees(wave(2, 0), time.Second, "rollout.unblocked v20")
	a.sees(wave(2, 1), time.Hour, "rollout.blocked v20")

	a.state.Targets, a.state.Withdrawn = nil, map[plan.Version]rollout.Withdrawal{"v2": {Epoch: 7}}
	a.state.History = []*api.Entry{
		{Seq: 1, Epoch: 6, Action: api.ActionPass, Version: "v2"},
		{Seq: 2, Epoch: 7, Action: api.ActionRollback, Version: "v2"},
		{Seq: 3, Epoch: 8, Action: api.ActionRollback, Version: "v2"}, // only --to
	}
	a.sees(Sight{}, time.Minute, "rollout.advanced v20", "rollout.rolled_back v20", "rollout.unblocked v20")
}

func TestEveryPauseResumeAndCancellationIsTold(t *testing.T) {
	a := newAudience(t)
	file, err := fleet.Parse("fleet.yaml", []byte("plants: [{id: p1, lines: [{id: l1, nodes: 2}]}, {id: p2, lines: [{id: l1, nodes: 2}]}]"))
	commands := []rollout.Command{}
	for i, v := range []plan.Version{"v1", "v2", "v3"} {
		commands = append(commands, rollout.Publish{Version: v, Model: plan.Model{Digest: plan.Digest{byte(i + 1)}, Size: 1}})
	}
	start := func(text string) rollout.Command {
		spec, bad := rollout.ParseSpec("rollout.yaml", []byte(text))
		err = errors.Join(err, bad)
		return rollout.Start{Spec: spec}
	}
	first, second := start("version: v2\nwaves: [{on: p1}]"), start("version: v3\nwaves: [{on: p2}]")
	commands = append(commands, rollout.ApplyFleet{File: file, Initial: "v1"}, first,
		rollout.Pause{Version: "v2"}, rollout.Resume{Version: "v2"}, rollout.Cancel{Version: "v2"},
		first, second, rollout.Rollback{Version: "v1", WithoutFallback: true})
	for _, c := range commands {
		if err == nil {
			a.state, _, err = a.state.Enact(rollout.Request{By: "ann", Command: c})
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	// The rollback of their fallback cancels both rollouts in one change.
	a.sees(Sight{}, time.Minute, "rollout.paused v20", "rollout.resumed v20", "rollout.cancelled v20",
		"rollout.rolled_back v10", "rollout.cancelled v20", "rollout.cancelled v30")
}

func TestAWarningIsToldOnceAndEndsOnlyOnItsAgentsWord(t *testing.T) {
	a, agent := newAudience(t), []fleet.Scope{"p01/site/1"}
	a.state.Fleet = onePlant()
	low := func(freeMB int64) Sight {
		return Sight{Heard: agent, Warnings: account.Warnings("p01/site/1", health.Agent{Ledger: health.Ledger{DiskLow: true, FreeMB: freeMB}})}
	}
	a.sees(low(3000), time.Minute, "plant.warning 1")
	a.sees(low(2500), time.Minute)
	a.sees(Sight{}, time.Minute)
	a.sees(Sight{Heard: agent}, time.Minute, "plant.warning_ended 1")
}

func TestAWarningEndsWithItsAgent(t *testing.T) {
	const agent = "p01/site/1"
	low := Sight{Heard: []fleet.Scope{agent}, Warnings: account.Warnings(agent, health.Agent{Ledger: health.Ledger{DiskLow: true}})}
	for name, remove := range map[string]func(*rollout.State){
		"revoked":       func(s *rollout.State) { s.Revoked = map[plan.KeyID]trust.Revocation{s.Machines[agent].Key: {}} },
		"plant removed": func(s *rollout.State) { s.Fleet = &fleet.File{} },
	} {
		t.Run(name, func(t *testing.T) {
			a := newAudience(t)
			a.state.Fleet, a.state.Machines = onePlant(), map[string]api.MachineRecord{agent: {Name: agent}}
			a.sees(low, time.Minute, "plant.warning 1")
			remove(a.state)
			a.sees(low, time.Minute) // its last report is still fresh
			a.sees(Sight{}, time.Hour, "plant.warning_ended 1")
		})
	}
}

func onePlant() *fleet.File {
	file := &fleet.File{}
	file.Plants = []fleet.Plant{{ID: "p01"}}
	return file
}

func TestAFeedBeginsAtItsWebhookOrAtARestore(t *testing.T) {
	s := &rollout.State{Seq: 4, History: []*api.Entry{
		{Seq: 1, Action: api.ActionAddWebhook}, {Seq: 2, Action: api.ActionRestore},
		{Seq: 3, Action: api.ActionAddWebhook}, {Seq: 4, Action: api.ActionPass},
	}}
	for since, want := range map[uint64]uint64{1: 1, 3: 3, 99: 1} {
		if got := begin(s, trust.Webhook{Since: since}).Seen; got != want {
			t.Errorf("the feed of the webhook of change %d begins after %d, want %d", since, got, want)
		}
	}
}

// restores gives the audience the feed with which HQ goes on after a restore of the backup.
func (a *audience) restores(backup *rollout.State) {
	a.t.Helper()
	replaced := Feeds{"chat": a.feed}.Mark(a.state)
	restored, err := replaced.Restore(backup, rollout.RescueStep{What: "restored"}, true)
	if err == nil {
		a.state, _, err = restored.Enact(rollout.Request{Command: rollout.Open{Run: 1}})
	}
	if err != nil {
		a.t.Fatal(err)
	}
	a.feed, a.watch = begin(a.state, a.state.Webhooks["chat"]), watch{}
}

func newChat(t *testing.T) *audience {
	a := newAudience(t)
	a.state.Webhooks = map[string]trust.Webhook{"chat": {URL: "https://chat.example"}}
	return a
}

func TestAfterARestoreEachEarlierAlarmEndsOrIsToldAgain(t *testing.T) {
	a := newChat(t)
	a.sees(plants(2, tracker.Silent), time.Minute, "plant.silent 2")
	backup := Feeds{"chat": a.feed}.Mark(a.state)
	a.sees(plants(0, tracker.Silent), time.Minute, "plant.silence_ended 2")
	later := plants(0, tracker.Silent)
	later.Contacts["p23"] = tracker.Silent
	a.sees(later, time.Minute, "plant.silent 1")

	a.restores(backup)
	a.sees(plants(24, tracker.Undecided), time.Minute)
	a.sees(plants(1, tracker.Silent), time.Hour, "plant.silent 1", "plant.silence_ended 2")
	a.sees(plants(0, tracker.Silent), time.Hour, "plant.silence_ended 1")
}

func TestARestoreKeepsTheRejectedMessagesOfBothStatesOnce(t *testing.T) {
	a := newChat(t)
	first, second, third := Message{ID: "1", Event: Event{Type: RolledBack}}, Message{ID: "2"}, Message{ID: "3"}
	a.feed.Rejected = []Message{first, second}
	backup := Feeds{"chat": a.feed}.Mark(a.state)
	a.feed.Rejected = []Message{second, third}
	if a.restores(backup); !reflect.DeepEqual(a.feed.Rejected, []Message{first, second, third}) {
		t.Errorf("the feed has %+v", a.feed.Rejected)
	}
}

func TestAnUpdateFromAnOldLeaderIsRefused(t *testing.T) {
	first := Update{Name: "chat", Feed: Feed{Revision: 1}}
	feeds, err := Feeds(nil).Apply(first)
	if _, again := feeds.Apply(first); err != nil || !errors.Is(again, rollout.ErrStale) {
		t.Errorf("the first gave %v, and its repeat %v", err, again)
	}
}

func receiver(t *testing.T, handle http.HandlerFunc) trust.Webhook {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return trust.Webhook{URL: server.URL + "/hidden", Key: testKey, Since: 1}
}

func TestTheStandardsOwnLibraryAcceptsOnlyTheRightKey(t *testing.T) {
	verifier, err := standard.NewWebhook(api.SecretPrefix + base64.StdEncoding.EncodeToString(testKey))
	if err != nil {
		t.Fatal(err)
	}
	hook := receiver(t, func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); verifier.Verify(body, r.Header) != nil {
			w.WriteHeader(http.StatusUnauthorized)
		}
	})
	m := Message{ID: "msg_1", Event: Event{Type: Test, Data: Data{Reason: "Riß <b> 100%s\n"}}}
	if err := Send(t.Context(), hook, m); err != nil {
		t.Error(err)
	}
	hook.Key = []byte("another key")
	if err := Send(t.Context(), hook, m); err == nil || !strings.Contains(err.Error(), "401") {
		t.Errorf("with another key: %v", err)
	}
}

func TestAFailureFollowsNoRedirectAndShowsNoPath(t *testing.T) {
	other := receiver(t, func(http.ResponseWriter, *http.Request) { t.Error("the redirect was followed") })
	for words, hook := range map[string]trust.Webhook{
		"redirects are not followed": receiver(t, func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, other.URL, http.StatusTemporaryRedirect)
		}),
		"Location": receiver(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Location", r.URL.Path+"%zz")
			w.WriteHeader(http.StatusFound)
		}),
		"": receiver(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }),
	} {
		if err := Send(t.Context(), hook, Message{}); err == nil || !strings.Contains(err.Error(), words) || strings.Contains(err.Error(), "hidden") {
			t.Errorf("got %v, want a failure with %q and no path", err, words)
		}
	}
}

// The check is a function of the text alone, so this dials nothing.
func TestLinkLocalAddressesAreRefused(t *testing.T) {
	for address, allowed := range map[string]bool{"127.0.0.1:1": true, "[fe80::1%lo]:1": false, "169.254.0.1:1": false, "[::ffff:169.254.0.1]:1": false} {
		if err := refuseLinkLocal("tcp", address, nil); (err == nil) != allowed {
			t.Errorf("%s: %v", address, err)
		}
	}
}

func TestAHungOrGoneReceiverDelaysNoOther(t *testing.T) {
	arrived, release := make(chan string, 10), make(chan struct{})
	defer close(release)
	state := rollout.New("test", plan.Digest{})
	state.Seq, state.History = 3, []*api.Entry{
		{Seq: 1, Action: api.ActionAddWebhook}, {Seq: 2, Action: api.ActionPass}, {Seq: 3, Action: api.ActionPass},
	}
	state.Webhooks = map[string]trust.Webhook{
		"hung": receiver(t, func(http.ResponseWriter, *http.Request) { <-release }),
		"gone": receiver(t, func(w http.ResponseWriter, _ *http.Request) { arrived <- "gone"; w.WriteHeader(http.StatusGone) }),
		"well": receiver(t, func(http.ResponseWriter, *http.Request) { arrived <- "well" }),
	}
	var mu sync.Mutex
	var feeds Feeds
	var d Dispatcher
	var running sync.WaitGroup
	ctx, stop := context.WithTimeout(t.Context(), 2*time.Minute)
	running.Go(func() {
		d.Run(ctx, HQ{
			Read: func() (*rollout.State, Feeds) { mu.Lock(); defer mu.Unlock(); return state, feeds },
			See:  func() Sight { return Sight{} },
			Commit: func(_ context.Context, u Update) (err error) {
				mu.Lock()
				defer mu.Unlock()
				feeds, err = feeds.Apply(u)
				return err
			},
		})
	})
	for ctx.Err() == nil && (len(arrived) < 3 || !strings.Contains(d.Trouble("gone"), "410")) {
		time.Sleep(10 * time.Millisecond)
	}
	stop()
	running.Wait()
	counts := map[string]int{}
	for len(arrived) > 0 { // it stays open, since a receiver's handler may outlive the call
		counts[<-arrived]++
	}
	if counts["well"] != 2 || counts["gone"] != 1 || !feeds["gone"].Gone || feeds["hung"].Seen > 2 {
		t.Errorf("the receivers got %v, and the feeds are %+v", counts, feeds)
	}
}

// The feed is then that of a run without the alarm, so nothing can say that one has ended.
func TestAnAlarmThatReachedNoCopyHasNoEndButIsToldAgainIfItStands(t *testing.T) {
	a := newChat(t)
	copied := a.feed
	a.sees(plants(1, tracker.Silent), time.Minute, "plant.silent 1")
	a.feed, a.watch = copied, watch{}
	a.sees(plants(0, tracker.Silent), time.Hour)
	a.sees(plants(1, tracker.Silent), time.Minute, "plant.silent 1")
}

func TestRetryAfterMayBeADateOnTheReceiversClock(t *testing.T) {
	for header, want := range map[string]time.Duration{
		"25": 25 * time.Second, "Sun, 06 Nov 1994 08:50:02 GMT": 25 * time.Second, "Sun Nov  6 08:50:02 1994": 25 * time.Second,
		"Sun, 06 Nov 1994 08:00:00 GMT": 0, "soon": 0,
	} {
		err := Send(t.Context(), receiver(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", "Sun, 06 Nov 1994 08:49:37 GMT")
			w.Header().Set("Retry-After", header)
			w.WriteHeader(http.StatusServiceUnavailable)
		}), Message{})
		if r, ok := errors.AsType[*refusal](err); !ok || r.wait != want {
			t.Errorf("%q gives %#v", header, err)
		}
	}
}

func TestAPlantsOwnRollbackIsTold(t *testing.T) {
	a := newAudience(t)
	file, err := fleet.Parse("fleet.yaml", []byte("plants: [{id: p01, lines: [{id: l01, nodes: 2}]}]"))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []rollout.Command{
		rollout.Publish{Version: "v1", Model: plan.Model{Digest: plan.Digest{1}, Size: 1}}, rollout.ApplyFleet{File: file, Initial: "v1"},
		rollout.Heard{Plant: "p01", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v1"}},
		rollout.Heard{Plant: "p01", Local: plan.Local{Kind: plan.OperatorRollback, Version: "v1"}},
		rollout.Heard{Plant: "p01", Local: plan.Local{Kind: plan.AllowStop, Version: "v1", Line: "p01/l01"}},
	} {
		if a.state, _, err = a.state.Enact(rollout.Request{By: api.ByPlant("p01"), Command: c}); err != nil {
			t.Fatal(err)
		}
	}
	a.sees(Sight{}, time.Minute, "plant.rolled_back v11")
}

func TestAHoldThatBeginsWithAnotherChangeIsTold(t *testing.T) {
	a, holds := newAudience(t), []plan.Hold{{Version: "v2", Scope: "p01/l01"}, {Version: "v2", Scope: "p02"}}
	a.state.History = []*api.Entry{{Seq: 1, Action: api.ActionStart, Version: "v2", Held: holds}, {Seq: 2, Action: api.ActionHold, Version: "v2", Held: holds[:1]}}
	a.state.Holds = []plan.HoldRecord{{Hold: holds[0], Ground: plan.GroundRecall}, {Hold: holds[1], Ground: plan.GroundUntried}}
	a.sees(Sight{}, time.Minute, "version.held v20", "version.held v20")

	// A line that only waits for its first labels calls nobody.
	a.state.History = append(a.state.History, &api.Entry{Seq: 3, Action: api.ActionPass, Version: "v2", Held: holds[1:]})
	a.sees(Sight{}, time.Minute, "rollout.advanced v20")

	a.state.History = append(a.state.History, &api.Entry{Seq: 4, Action: api.ActionStart, Version: "v3", StaysHeld: []fleet.Scope{"p01"}})
	a.sees(Sight{}, time.Minute, "version.held v30")
}
