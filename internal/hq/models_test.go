package hq

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

func TestHQMakesAVersionFromAnothersFilesAndAModelJSON(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	dir := c.model("v1").Dir()
	must(0, os.WriteFile(filepath.Join(dir, specFile), []byte(`{"a": 1}`), 0o600))
	must(0, os.WriteFile(filepath.Join(dir, "classes.txt"), []byte("burr"), 0o600))
	upload, edited := must(modelstore.Scan(dir)), []byte(`{"a": 2}`)
	must(c.admin.PublishAs(ctx, "v1", upload, api.PublishRequest{}, nil))
	if spec := must(c.admin.ModelSpec(ctx, "v1")); string(spec) != `{"a": 1}` {
		t.Errorf("its model.json is %q", spec)
	}
	for n := 1; n <= 3; n++ {
		c.await("every replica to hold the model", func() bool {
			status, _ := c.raw(n, http.MethodGet, "/v1/models/v1/files/model.json", "", nil)
			return status == http.StatusOK
		})
	}
	must(0, os.Truncate(must(filepath.Glob(filepath.Join(c.data(1), "models", "*", "*", "weights.bin")))[0], 9))
	post := func(replica int, spec string, want int) {
		if status, text := c.raw(replica, http.MethodPost, "/v1/uploads/from/v1", "", strings.NewReader(spec)); status != want {
			t.Errorf("hq/%d answers %d, want %d: %s", replica, status, want, text)
		}
	}
	post(1, string(edited), http.StatusServiceUnavailable)
	post(2, strings.Repeat(" ", maxSpecSize+1), http.StatusBadRequest)
	must(c.admin.PublishSpec(ctx, "v1b", "v1", edited, api.PublishRequest{}))
	if got, want := must(c.admin.Model(ctx, "v1b")).Model, must(upload.With(specFile, edited)).Model; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAPublishedModelOutlivesAnyOneReplica(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	_, up, down := c.leader()
	c.stop(down)
	upload, sent := c.model("v1"), make(chan int64, 1000)
	must(c.client(c.token, up).PublishAs(ctx, "v1", upload, api.PublishRequest{}, func(n int64) { sent <- n }))
	var last int64
	for len(sent) > 0 {
		last = <-sent
	}
	if last != upload.Len() {
		t.Errorf("progress ended at %d of %d", last, upload.Len())
	}
	for n := 1; n <= 3; n++ {
		if c.hasOnDisk(n, upload.Model) != (n != down) {
			t.Errorf("when the publish returned, hq/%d held the model: %v", n, n == down)
		}
	}
	if must(c.admin.PublishAs(ctx, "v1", upload, api.PublishRequest{}, func(int64) { t.Error("the model was uploaded again") })).Changed {
		t.Error("publishing again changed something")
	}

	c.start(down)
	c.await("the replica that was down to copy the model", func() bool { return c.hasOnDisk(down, upload.Model) })
	c.leader()
	c.stop(up)
	weights := must(filepath.Glob(filepath.Join(c.data(up), "models", "*", "*", "weights.bin")))[0]
	damaged := must(os.ReadFile(weights))
	damaged[len(damaged)/2] ^= 1
	must(0, os.WriteFile(weights, damaged, 0o600))
	c.start(up)
	c.await("the damage to be repaired", func() bool { return c.hasOnDisk(up, upload.Model) })

	source := modelstore.Source{Addr: c.addrs[up-1], Client: rpc.NewBulkClient(c.agent("p01").identity.ClientTLS(pki.HQ), nil)}
	must(0, must(modelstore.Open(t.TempDir())).Fetch(ctx, upload.Model, modelstore.FetchOptions{Sources: func() []modelstore.Source { return []modelstore.Source{source} }}))
}

func TestARepeatedPublishGetsItsFirstAnswerWhateverTheReplicasHoldNow(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	upload := c.model("v1")
	must(c.admin.PublishAs(ctx, "v1", upload, api.PublishRequest{}, nil))
	leader, _, _ := c.leader()
	publish := func() (int, string) {
		return c.raw(leader, http.MethodPut, "/v1/models/v2", "job-7", jsonBody(api.PublishRequest{Model: upload.Model}))
	}
	status, first := publish()
	if status != http.StatusOK {
		t.Fatalf("publishing gave %d %s", status, first)
	}
	c.stop(1, 2, 3)
	for n := 1; n <= 3; n++ {
		must(0, os.RemoveAll(filepath.Join(c.data(n), "models")))
	}
	c.start(1, 2, 3)
	leader, _, _ = c.leader()
	if status, again := publish(); status != http.StatusOK || again != first {
		t.Errorf("the repeat gave %d %s, and the first %s", status, again, first)
	}
}

func TestAnUploadCutShortPublishesNothing(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	upload := c.model("v1")
	body := upload.Open()
	defer body.Close()
	if status, text := c.raw(1, http.MethodPost, "/v1/uploads", "", io.LimitReader(body, upload.Len()-1)); status != http.StatusBadRequest {
		t.Errorf("upload: %d %s", status, text)
	}
	if status, text := c.raw(2, http.MethodPut, "/v1/models/v1", "", jsonBody(api.PublishRequest{Model: upload.Model})); status != http.StatusPreconditionFailed {
		t.Errorf("publish: %d %s", status, text)
	}
	if models := must(c.admin.Models(ctx)); len(models) != 0 {
		t.Errorf("models: %+v", models)
	}
	c.publish("v1")

	// Plants could never fetch a model whose index or size is wrong.
	m := upload.Model
	for _, wrong := range []plan.Model{{Digest: m.Digest, Size: m.Size}, {Digest: m.Digest, Index: m.Index, Size: 1}} {
		if status, text := c.raw(2, http.MethodPut, "/v1/models/v2", "", jsonBody(api.PublishRequest{Model: wrong})); status != http.StatusPreconditionFailed {
			t.Errorf("publish of %+v: %d %s", wrong, status, text)
		}
	}
}

func TestCleanUpSparesWhatIsNamedPinnedOrArriving(t *testing.T) {
	c := &cluster{T: t}
	var named []plan.Model
	s := newShelf(must(modelstore.Open(t.TempDir())), nil, func() []plan.Model { return named })
	receive := func(ctx context.Context, body io.ReadCloser) plan.Model {
		defer body.Close()
		return must(s.receiveWith(ctx, s.store.Receive, body))
	}
	kept, abandoned := receive(t.Context(), c.model("kept").Open()), receive(t.Context(), c.model("abandoned").Open())
	named = append(named, kept)
	want := func(when string, held ...bool) {
		t.Helper()
		if got := []bool{s.store.Has(kept.Digest), s.store.Has(abandoned.Digest)}; !slices.Equal(got, held) {
			t.Errorf("%s: held %v, want %v", when, got, held)
		}
	}
	must(0, s.tidy(clock.Now()))
	want("just after the upload", true, true)

	body, rest := c.model("slow").Open(), make(chan plan.Model)
	r, w := io.Pipe()
	go func() { rest <- receive(t.Context(), r) }()
	must(io.CopyN(w, body, 1<<20))
	must(0, s.tidy(clock.Now()+2*pinLife))
	must(io.Copy(w, body))
	must(0, w.Close())
	slow := <-rest
	must(0, s.tidy(clock.Now()))
	if !s.store.Has(slow.Digest) {
		t.Error("an upload that was under way is gone")
	}
	must(0, s.tidy(clock.Now()+2*pinLife))
	want("once the pins have run out", true, false)
}

func TestOnlyAHolderThatRefusesFailsAPublish(t *testing.T) {
	t.Parallel()
	c, holder := &cluster{T: t}, newFront(t)
	ask := func() onDisk {
		ctx, cancel := context.WithCancel(t.Context())
		var repairer sync.WaitGroup
		defer repairer.Wait()
		defer cancel()
		source := modelstore.Source{Addr: holder.listener.Addr().String(), Client: &http.Client{Transport: &http.Transport{}}}
		s := &server{shelf: newShelf(must(modelstore.Open(t.TempDir())), []modelstore.Source{source}, func() []plan.Model { return nil })}
		repairer.Go(func() { must(0, s.shelf.repair(ctx)) })
		model := c.model("v1").Model
		s.shelf.pin(model)
		c.await("the copy to stall", func() bool { return s.shelf.trouble(model.Digest) != nil })
		return must(s.serveKeep(ctx, pki.Name{}, keepRequest{Model: model}))
	}
	if got := ask(); got.Trouble == "" {
		t.Errorf("with a holder that hangs up: %+v", got)
	}
	holder.freeze(true)
	if got := ask(); got.Has || got.Trouble != "" {
		t.Errorf("with a holder that is slow to answer: %+v", got)
	}
}

func TestSlowReplicasMakeAPublisherAskAgain(t *testing.T) {
	type answers = []peerAnswer[onDisk]
	var (
		has  = peerAnswer[onDisk]{value: onDisk{Has: true}}
		full = peerAnswer[onDisk]{value: onDisk{Trouble: "the disk is full"}}
		down = peerAnswer[onDisk]{err: syscall.ECONNREFUSED}
		late = peerAnswer[onDisk]{}
	)
	frozen := newFront(t)
	frozen.freeze(true)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	_, late.err = rpc.Call[onDisk](ctx, rpc.NewClient(&tls.Config{}, nil), frozen.listener.Addr().String(), pathKeep, plan.Model{})
	for _, tc := range []struct {
		answers answers
		want    int
	}{
		{answers{has, late, late}, http.StatusTooEarly},
		{answers{has, late, down}, http.StatusTooEarly},
		{answers{{}, late, late}, http.StatusTooEarly},
		{answers{{}, {}, late}, http.StatusPreconditionFailed},
		{answers{has, full, late}, http.StatusInsufficientStorage},
		{answers{has, full, down}, http.StatusInsufficientStorage},
		{answers{has, down, down}, http.StatusTooEarly},
	} {
		if _, err := judgeHoldings(3, tc.answers); rpc.StatusOf(err) != tc.want {
			t.Errorf("%+v: %v, want status %d", tc.answers, err, tc.want)
		}
	}
}

func TestPublishingAgainMendsFilesThatAreDamagedOnEveryReplica(t *testing.T) {
	c := newCluster(t)
	leader, other, down := c.leader()
	c.stop(down) // so no copy is under way when the publish returns
	c.publish("v1")
	for _, n := range []int{leader, other} {
		weights := must(filepath.Glob(filepath.Join(c.data(n), "models", "*", "*", "weights.bin")))[0]
		damaged := must(os.ReadFile(weights))
		damaged[len(damaged)/2] ^= 1
		must(0, os.WriteFile(weights, damaged, 0o600))
	}
	c.publish("v1")
	if !c.hasOnDisk(leader, c.model("v1").Model) {
		t.Error("the publish has succeeded, and HQ has no sound copy")
	}
}

func TestFilesThatFailALaterReleasesChecksAreNotLost(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	must(c.admin.Rollback(ctx, "v2", "", api.Options{}))
	c.stricter.Store(true)
	if _, err := c.admin.Republish(ctx, "v2", "v2b", api.Options{Reason: "a false alarm"}); err != nil {
		t.Error(err)
	}
	if _, err := c.admin.PublishAs(ctx, "v3", c.model("v3"), api.PublishRequest{}, nil); err == nil {
		t.Error("new files pass the check too")
	}
}

func TestARollbackNamesTheSameWeightsInVersionsOfAnEarlierRelease(t *testing.T) {
	state := rollout.New("test", plan.Digest{1})
	do := func(c rollout.Command) (result api.Result) {
		var err error
		state, result, err = state.Enact(rollout.Request{By: rollout.FirstAdmin, Command: c})
		return must(result, err)
	}
	s := newShelf(must(modelstore.Open(t.TempDir())), nil, nil)
	s.checkModel = func(files *modelstore.Upload) (api.ModelNeeds, error) {
		return api.ModelNeeds{Weights: files.Weights()}, nil
	}
	for _, v := range []plan.Version{"v1", "tuned"} {
		dir := t.TempDir()
		must(0, os.WriteFile(filepath.Join(dir, "w"), []byte("1"), 0o600))
		must(0, os.WriteFile(filepath.Join(dir, "model.json"), []byte(v), 0o600))
		do(rollout.Publish{Version: v, Model: must(s.receiveWith(t.Context(), s.store.Receive, must(modelstore.Scan(dir)).Open()))})
	}
	do(rollout.ApplyFleet{File: must(fleet.Parse("fleet.yaml", []byte("plants: [{id: p1, lines: [{id: l1, nodes: 2}]}]"))), Initial: "tuned"})
	entries := len(state.History)
	do(s.unnotedWeights(state))
	if len(state.History) != entries || len(s.unnotedWeights(state).Weights) > 0 {
		t.Errorf("the history has grown to %d entries, and %v lack their weights", len(state.History), s.unnotedWeights(state))
	}
	if details := do(rollout.Rollback{Version: "v1"}).Details; !strings.Contains(strings.Join(details, " "), "tuned has the same weights") {
		t.Errorf("the answer is %q", details)
	}
}

// flipBit damages a replica's copy of a model.
func (c *cluster) flipBit(n int, model plan.Model) {
	weights := filepath.Join(c.servers[n].shelf.store.Dir(model.Digest), "weights.bin")
	damaged := must(os.ReadFile(weights))
	damaged[len(damaged)/2] ^= 1
	must(0, os.WriteFile(weights, damaged, 0o600))
}

func TestNoPublishCountsADamagedCopy(t *testing.T) {
	for name, publish := range map[string]func(*cluster){
		"after a deletion": func(c *cluster) {
			must(c.admin.DeleteModel(c.Context(), "v1", api.Options{}))
			c.publish("v1")
		},
		"under a new name": func(c *cluster) { must(c.admin.Republish(c.Context(), "v1", "v1b", api.Options{Reason: "a test"})) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			leader, other, down := c.leader()
			c.stop(down)
			c.admin = c.client(c.token, leader)
			c.publish("v1")
			c.flipBit(other, c.model("v1").Model)
			publish(c)
			if !c.hasOnDisk(other, c.model("v1").Model) {
				t.Error("the publish has succeeded with one sound copy")
			}
		})
	}
}

// loseFiles restarts HQ without the files of a version.
func (c *cluster) loseFiles(v plan.Version) {
	c.stop(1, 2, 3)
	for n := 1; n <= 3; n++ {
		must(0, os.RemoveAll(filepath.Join(c.data(n), "models", c.model(string(v)).Model.Digest.String())))
	}
	c.start(1, 2, 3)
	c.leader()
}

func TestLostFilesGetNoNewName(t *testing.T) {
	c := newFleet(t)
	c.loseFiles("v2")
	c.wantRefusal(second(c.admin.Republish(t.Context(), "v2", "v2b", api.Options{Reason: "a test"})), http.StatusConflict, "has lost the files of v2")
}

func TestNoLineIsSentToLostFiles(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	c.loseFiles("v2")
	apply := func(text string) error {
		return second(c.admin.ApplyFleet(ctx, api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: text}, Initial: "v2"}))
	}
	must(0, apply(testFleet)) // it has no new line
	c.wantRefusal(apply(testFleet+"  - {id: p03, lines: [{id: l01, nodes: 2}]}"), http.StatusConflict, "has lost the files of v2")
	c.wantRefusal(second(c.admin.Rollback(ctx, "v1", "v2", api.Options{Reason: "a test"})), http.StatusConflict, "without --to")
	c.publish("v2")
	must(c.admin.Rollback(ctx, "v1", "v2", api.Options{Reason: "a test"}))
}

func TestNoPlantRejoinsToLostFiles(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	backup := c.backup()
	must(c.admin.ApplyFleet(ctx, api.FleetRequest{
		File: api.File{Name: "fleet.yaml", Text: strings.ReplaceAll(testFleet, "l01", "l02")}, Initial: "v2", Retire: []fleet.Scope{"p01/l01", "p02/l01"},
	}))
	a := c.agent("p01")
	a.catchUp(1)
	c.loseDisks()
	must(c.restore(backup, false))
	c.loseFiles("v1")
	rejoin := func() (err error) {
		c.await("HQ to see the plant's plan", func() bool {
			a.report(nil)
			_, err = c.admin.Rejoin(ctx, "p01", api.RejoinRequest{Options: api.Options{Reason: "a test"}, Retire: []fleet.Scope{"p01"}}, false)
			return err == nil || !strings.Contains(err.Error(), "must see its plan")
		})
		return err
	}
	c.await("HQ to see that the plant has diverged", func() bool {
		a.report(nil)
		return must(c.admin.Status(ctx, "*")).Plants[0].Diverged
	})
	c.wantRefusal(rejoin(), http.StatusConflict, "has lost the files of v1")
	c.publish("v1")
	must(0, rejoin())
}

func TestADownloadGoesOnOnceItsReplicaHasRepairedTheModel(t *testing.T) {
	for _, path := range []string{"/v1/models/v1/files", "/v1/backup"} {
		t.Run(path, func(t *testing.T) {
			c, ctx := newFleet(t), t.Context()
			c.await("every replica to hold the models", func() bool {
				return !slices.ContainsFunc(c.servers[1:4], func(s *server) bool {
					return len(s.machine.state().Models) < 2 || len(s.ownView().Lacks) > 0
				})
			})
			c.flipBit(1, c.model("v1").Model)
			var err error
			if client := c.client(c.token, 1); path == "/v1/backup" {
				err = client.Backup(ctx, io.Discard, api.BackupQuery{})
			} else {
				err = client.ModelFiles(ctx, "v1", func(archive io.Reader) error {
					got, err := must(modelstore.Open(t.TempDir())).ReceiveTar(ctx, archive)
					if err == nil && got != c.model("v1").Model {
						t.Errorf("got %+v", got)
					}
					return err
				})
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}
