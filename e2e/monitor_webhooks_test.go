package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/webhook"
)

// inbox receives webhooks as a user's program would: it checks each signature, and drops repeats by their ids.
type inbox struct {
	mu       sync.Mutex
	verifier *standard.Webhook
	ids      []string
	events   []webhook.Event
}

func (in *inbox) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	in.mu.Lock()
	defer in.mu.Unlock()
	var e webhook.Event
	if in.verifier == nil || in.verifier.Verify(body, r.Header) != nil || json.Unmarshal(body, &e) != nil {
		w.WriteHeader(http.StatusUnauthorized)
	} else if id := r.Header.Get("Webhook-Id"); !slices.Contains(in.ids, id) {
		in.ids, in.events = append(in.ids, id), append(in.events, e)
	}
}

// matching returns the events of the type whose summary has the word.
func (in *inbox) matching(kind webhook.Type, word string) []webhook.Event {
	in.mu.Lock()
	defer in.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(in.events), func(e webhook.Event) bool { return e.Type != kind || !strings.Contains(e.Data.Summary, word) })
}

func (in *inbox) await(r *rig, kind webhook.Type, word string) webhook.Event {
	r.t.Helper()
	r.await(func() error {
		if len(in.matching(kind, word)) == 0 {
			return fmt.Errorf("no %s about %s has arrived", kind, word)
		}
		return nil
	})
	e := in.matching(kind, word)[0]
	r.step("received %s: %s", e.Type, e.Data.Summary)
	return e
}

func TestWebhooksTellOfAdvancesSilenceBlocksAndRollbacks(t *testing.T) {
	in := &inbox{}
	r := up(t, setup{fleet: twoPlants, maxAge: 10 * time.Second})
	receiver := httptest.NewServer(in)
	t.Cleanup(receiver.Close)
	secret := strings.TrimSpace(r.run("webhook", "add", "on-call", receiver.URL+"/hidden").stdout)
	r.exits(1, "webhook", "test", "on-call").says("401")
	verifier, err := standard.NewWebhook(secret)
	must(t, err)
	in.mu.Lock()
	in.verifier = verifier
	in.mu.Unlock()
	r.run("webhook", "test", "on-call").says("took the test event")
	in.await(r, webhook.Test, "on-call")

	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: [p02]}]\n"+neverPassingGate)
	r.run("rollout", "advance", "v2", "--reason", "a test")
	r.awaitRollout("v2", api.Running, 2)
	in.await(r, webhook.Advanced, "wave 2 of v2")

	r.cut("p02")
	in.await(r, webhook.PlantSilent, "p02")
	in.await(r, webhook.Blocked, "v2 is blocked in wave 2")
	told := len(in.matching(webhook.PlantSilent, "p02"))
	leader, err := r.Leader(t.Context())
	must(t, err)
	r.kill(leader)
	epoch := r.rollBack("v2", "--reason", "misses cracks")
	if e := in.await(r, webhook.RolledBack, "v2"); e.Data.Epoch != epoch || e.Data.Reason != "misses cracks" || e.Data.By != rollout.FirstAdmin {
		t.Errorf("the rollback of epoch %d came as %+v", epoch, e)
	}
	in.await(r, webhook.Unblocked, "it has ended")
	r.heal("p02")
	in.await(r, webhook.SilenceEnded, "p02")
	if len(in.matching(webhook.PlantSilent, "p02")) != told || len(in.matching(webhook.Advanced, "")) != 1 {
		t.Error("the new leader told an old event under a new id")
	}

	shown := r.run("webhook", "list").says("on-call", receiver.URL).stdout + r.run("webhook", "list", "-o", "json").stdout + r.run("history", "-o", "json").stdout
	if strings.Contains(shown, secret[len(api.SecretPrefix):]) || strings.Contains(shown, "hidden") {
		t.Errorf("a secret is shown in:\n%s", shown)
	}
	monitorCheckLogs(r, secret[len(api.SecretPrefix):], "hidden")
	r.run("webhook", "remove", "on-call")
	r.exits(2, "webhook", "test", "on-call").says("no webhook")
}
