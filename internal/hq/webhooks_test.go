package hq

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/hq/webhook"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
)

func TestAWebhookKeepsItsIDThroughFailuresAndALeaderChange(t *testing.T) {
	c := newFleet(t)
	ctx := t.Context()
	var mu sync.Mutex
	var tries, taken []string
	failing := true
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		message := r.Header.Get("Webhook-Id") + string(must(io.ReadAll(r.Body)))
		mu.Lock()
		defer mu.Unlock()
		switch {
		case strings.Contains(message, `"plant.`): // this fleet has no agents
		case failing:
			tries = append(tries, message)
			w.WriteHeader(http.StatusInternalServerError)
		default:
			taken = append(taken, message)
		}
	}))
	t.Cleanup(receiver.Close)
	locked := func(f func() bool) func() bool {
		return func() bool { mu.Lock(); defer mu.Unlock(); return f() }
	}

	secret, _, err := c.admin.AddWebhook(ctx, "chat", receiver.URL+"/hidden", api.Options{})
	must(0, err)
	c.publish("v3")
	must(c.admin.Rollback(ctx, "v2", "", api.Options{}))
	must(c.admin.Rollback(ctx, "v3", "", api.Options{}))
	c.await("a retry", locked(func() bool { return len(tries) >= 2 }))
	c.await("the list to show the failure", func() bool { return strings.Contains(must(c.admin.Webhooks(ctx))[0].Trouble, "500") })
	for _, path := range []string{"/v1/webhooks", "/v1/history"} {
		if _, text := c.raw(1, http.MethodGet, path, "", nil); !strings.Contains(text, "chat") || strings.Contains(text, "hidden") || strings.Contains(text, secret[6:40]) {
			t.Errorf("%s gives %s", path, text)
		}
	}

	leader, _, _ := c.leader()
	c.stop(leader)
	locked(func() bool { failing = false; return true })()
	c.await("both events", locked(func() bool { return len(slices.Compact(slices.Clone(taken))) == 2 }))
	mu.Lock()
	defer mu.Unlock()
	if all := slices.Compact(slices.Concat(tries, taken)); len(all) != 2 || !strings.Contains(all[0], "rolled back v2") || !strings.Contains(all[1], "rolled back v3") {
		t.Errorf("the receiver saw %q", all)
	}
}

func TestOnlyAdminsKnowOfWebhooks(t *testing.T) {
	c := newCluster(t)
	ctx := t.Context()
	token, _, err := c.admin.CreateToken(ctx, "dana", plan.Operator, "", api.Options{})
	must(0, err)
	dana := c.client(token)
	_, _, add := dana.AddWebhook(ctx, "chat", "", api.Options{})
	_, list := dana.Webhooks(ctx)
	_, test := dana.TestWebhook(ctx, "chat")
	_, remove := dana.RemoveWebhook(ctx, "chat", api.Options{})
	for _, err := range []error{add, list, test, remove} {
		c.wantRefusal(err, http.StatusForbidden, "admin")
	}
}

func TestAModelThatNoNodeCouldLoadIsRefused(t *testing.T) {
	c := newCluster(t)
	dir := t.TempDir()
	must(0, os.WriteFile(filepath.Join(dir, "notes.txt"), []byte("no weights"), 0o600))
	upload := must(modelstore.Scan(dir))
	body := upload.Open()
	defer body.Close()
	if status, text := c.raw(1, http.MethodPost, "/v1/uploads", "", body); status != http.StatusBadRequest || !strings.Contains(text, " weights.bin") {
		t.Errorf("upload: %d %s", status, text)
	}
	if status, text := c.raw(1, http.MethodPut, "/v1/models/v1", "", jsonBody(api.PublishRequest{Model: upload.Model})); status != http.StatusPreconditionFailed {
		t.Errorf("publishing it all the same: %d %s", status, text)
	}
}

func TestARestoreTellsWhatItsBackupHadNotToldAndWhatItPaused(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	var up atomic.Bool
	var got sync.Map
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var e webhook.Event
		if !up.Load() || json.NewDecoder(r.Body).Decode(&e) != nil {
			w.WriteHeader(http.StatusServiceUnavailable)
			return
		}
		got.Store(fmt.Sprint(e.Type, " ", e.Data.Version), e.Data.Reason)
	}))
	defer receiver.Close()
	_, _, err := c.admin.AddWebhook(ctx, "on-call", receiver.URL, api.Options{})
	must(0, err)
	c.publish("v3")
	must(c.admin.Republish(ctx, "v3", "v3-prod", api.Options{Reason: "a twin"}))
	c.startRollout()
	must(c.admin.Rollback(ctx, "v3", "", api.Options{Reason: "misses cracks"}))
	backup := c.backup()
	c.loseDisks()
	must(c.restore(backup, false))
	up.Store(true)
	a := c.agent("p01")
	for _, event := range []string{"rollout.rolled_back v3", "rollout.rolled_back v3-prod", "rollout.paused v2"} {
		c.await(event, func() bool {
			a.report(nil)
			_, told := got.Load(event)
			return told
		})
	}
	if reason, _ := got.Load("rollout.rolled_back v3"); reason != "misses cracks" {
		t.Errorf("the rollback's reason is %q", reason)
	}
}
