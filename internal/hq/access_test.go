package hq

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/signon"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// session returns an admin's sign-on as a replica would have sealed it, whose clock put its end at the given time.
func (c *cluster) session(name string, expires time.Time) string {
	return c.sessionAt(name, 0, expires)
}

// endSessions ends the person's, and returns the number of that ending once the last replica's identity folder has it.
func (c *cluster) endSessions(name string) plan.Epoch {
	saved := func() plan.Epoch {
		return must(loadEndings(filepath.Join(c.identity(3), endedFile))).known.SignedOut[name]
	}
	before := saved()
	must(c.admin.RevokeToken(c.Context(), name, api.Options{}))
	c.await("the ending is saved", func() bool { return saved() != before })
	return saved()
}

func (c *cluster) sessionAt(name string, epoch plan.Epoch, expires time.Time) string {
	key := must(pki.LoadAuthority(filepath.Join(c.dir, "hq1"))).SessionKey()
	person := map[string]any{"name": name, "subject": "id-" + name, "claimed": "unverified." + name, "role": plan.Admin, "epoch": epoch}
	plain := must(json.Marshal(map[string]any{"value": person, "expires": expires.Unix()}))
	box := must(cipher.NewGCMWithRandomNonce(must(aes.NewCipher(key[:])))).Seal(nil, nil, plain, []byte("session"))
	return "kso_" + base64.RawURLEncoding.EncodeToString(box)
}

func (c *cluster) wantLockedOut(secret string) {
	c.Helper()
	for n := 1; n <= 3; n++ {
		c.wantRefusal(second(c.client(secret, n).Tokens(c.Context())), http.StatusUnauthorized, "")
	}
}

// copyFolders returns a function that puts the replicas' data or identity folders back as they are now.
func (c *cluster) copyFolders(folder func(n int) string) (putBack func()) {
	c.reboot(1, 2, 3)
	c.stop(1, 2, 3)
	images := []string{c.TempDir(), c.TempDir(), c.TempDir()}
	for i, image := range images {
		must(0, os.CopyFS(image, os.DirFS(folder(i+1))))
	}
	c.start(1, 2, 3)
	c.leader()
	return func() {
		for i, image := range images {
			must(0, errors.Join(os.RemoveAll(folder(i+1)), os.CopyFS(folder(i+1), os.DirFS(image))))
		}
	}
}

func (c *cluster) identity(n int) string { return filepath.Join(c.dir, fmt.Sprint("hq", n)) }

func TestARollbackWithASessionThatIsOutOfDateHereIsLiftedEverywhere(t *testing.T) {
	c := newFleet(t)
	late := c.client(c.session("ann@example.com", time.Now().Add(-time.Hour)))
	c.wantRefusal(second(late.Rollback(t.Context(), "v2", "", api.Options{})), http.StatusUnauthorized, "sign-on has ended")
	a := c.agent("p01")
	a.catchUp(1)
	order := plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v2"}, By: "ann@example.com", Epoch: a.plan.Epoch - 1}
	if !a.plan.Settles(order) || len(a.plan.Withdrawn) > 0 {
		t.Errorf("the plan has the refusals %v and the withdrawals %v", a.plan.Refusals, a.plan.Withdrawn)
	}

	// No replica has an order for these, so they may write nothing.
	before := len(c.history())
	c.wantRefusal(second(late.Rollback(t.Context(), "never-published", "", api.Options{})), http.StatusUnauthorized, "sign-on has ended")
	old := c.client(c.session("bob@example.com", time.Now().Add(-30*24*time.Hour)))
	c.wantRefusal(second(old.Rollback(t.Context(), "v2", "", api.Options{})), http.StatusUnauthorized, "sign-on has ended")
	if after := c.history(); len(after) != before {
		t.Errorf("the history is now %q", after)
	}
}

func TestASessionFromAClockThatWasAheadIsRefused(t *testing.T) {
	c := newCluster(t)
	must(c.client(c.session("ann@example.com", time.Now().Add(12*time.Hour))).Tokens(t.Context()))
	// Replicas' clocks may differ by two days.
	must(c.client(c.session("ann@example.com", time.Now().Add(59*time.Hour))).Tokens(t.Context()))
	c.wantLockedOut(c.session("ann@example.com", time.Now().Add(30*24*time.Hour)))
}

const foundBehind = "HQ has started, and has lost a part of its history"

// awaitRevoked waits until HQ's state, and not only the identity folders, has the token as revoked.
func (c *cluster) awaitRevoked(name string) {
	c.await("the revocation of "+name, func() bool {
		return slices.ContainsFunc(must(c.admin.Tokens(c.Context())), func(t api.Token) bool { return t.Name == name && !t.Revoked.IsZero() })
	})
}

func TestOldDataFoldersLetNobodyBackIn(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	token, _, err := c.admin.CreateToken(ctx, "leaver", plan.Admin, "", api.Options{})
	must(0, err)
	session := c.session("ann@example.com", time.Now().Add(time.Hour))
	_, cookies := c.browse(1, http.MethodPost, "/sign-in", nil)
	putBack := c.copyFolders(c.data)
	must(c.admin.RevokeToken(ctx, "leaver", api.Options{}))
	must(c.admin.RevokeToken(ctx, "ann@example.com", api.Options{}))
	c.browse(1, http.MethodPost, "/sign-out", cookies)
	c.reboot(1, 2, 3)
	c.stop(1, 2, 3)
	putBack()
	c.start(1, 2, 3)
	c.leader()

	c.wantLockedOut(token)
	c.wantLockedOut(session)
	if status, _ := c.browse(1, http.MethodGet, "/history", cookies); status == http.StatusOK {
		t.Error("a cookie that was signed out works again")
	}
	c.awaitRevoked("leaver")
	c.await("the history to name the token", func() bool {
		return slices.ContainsFunc(must(c.admin.History(ctx, api.HistoryQuery{})), func(e *api.Entry) bool {
			return strings.Contains(e.Summary, foundBehind) && slices.Contains(e.Details, "token leaver stays revoked")
		})
	})
}

func TestOldDataFoldersReviveNoTokenOfAPlant(t *testing.T) {
	c, ctx, agent := newFleet(t), t.Context(), pki.AgentName("p01", 1)
	secret, _, err := c.admin.CreateJoinToken(ctx, "agents", plan.JoinSite, "p01", time.Hour, api.Options{})
	token := must(pki.ParseJoinToken(must(secret, err)))
	_, _, err = c.admin.CreateToken(ctx, "lab", plan.Labels, "p01", api.Options{})
	must(0, err)
	putBack := c.copyFolders(c.data)
	must(c.admin.RevokeToken(ctx, "agents", api.Options{}))
	must(c.admin.RevokeToken(ctx, "lab", api.Options{}))
	c.reboot(1, 2, 3)
	c.stop(1, 2, 3)
	putBack()
	c.start(1, 2, 3)

	client := rpc.NewClient(token.TLS(agent, pki.HQ), nil)
	defer client.CloseIdleConnections()
	c.wantRefusal(second(c.apply(client, agent, secret)), http.StatusForbidden, "revoked")
	c.awaitRevoked("agents")
	c.awaitRevoked("lab")
}

func TestAPlantThatMissedARevocationGetsItFromOldDataFolders(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	must(c.apply(c.agent("p01").http, pki.NodeName("p01/l01/n1"), c.joinToken()))
	putBack := c.copyFolders(c.data)
	must(c.admin.RevokeMachines(ctx, []string{"p01/l01/n1"}, api.Options{Reason: "stolen"}))
	lost := must(c.admin.RotatePlanKey(ctx, api.Options{Reason: "yearly"})).Epoch
	c.reboot(1, 2, 3)
	c.stop(1, 2, 3)
	putBack()
	c.start(1, 2, 3)

	c.awaitHistory(foundBehind)
	a := c.agent("p01")
	if a.catchUp(1); len(a.plan.Revoked) != 1 || a.plan.Key != 1 || a.plan.Epoch <= lost {
		t.Errorf("the plan of epoch %d has key %d, and revokes %v", a.plan.Epoch, a.plan.Key, a.plan.Revoked)
	}
}

func TestThePlantsKeepRevocationsForAnHQThatHasLostItsIdentityFolders(t *testing.T) {
	for name, plantFirst := range map[string]bool{"restored first": false, "the plant calls first": true} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newFleet(t), t.Context()
			putBack := c.copyFolders(c.identity)
			token, _, err := c.admin.CreateToken(ctx, "leaver", plan.Admin, "", api.Options{})
			must(0, err)
			session, backup := c.session("ann@example.com", time.Now().Add(time.Hour)), c.backup()
			must(c.admin.RevokeToken(ctx, "leaver", api.Options{}))
			must(c.admin.RevokeToken(ctx, "ann@example.com", api.Options{}))
			a := c.agent("p01")
			a.fetchCopy()
			c.stop(1, 2, 3)
			putBack()
			c.loseDisks()

			steps := []func(){func() { must(c.restore(backup, true)) }, func() {
				c.await("HQ to read the plant's copy", func() bool {
					a.report(nil)
					return a.last.Epoch > 0 && !a.last.WantCopy
				})
			}}
			if plantFirst {
				slices.Reverse(steps)
			}
			for _, step := range steps {
				step()
			}
			c.leader()
			c.wantLockedOut(token)
			c.wantLockedOut(session)
		})
	}
}

func TestARequestIDThatIsNotUTF8IsRefused(t *testing.T) {
	c := newCluster(t)
	body := jsonBody(api.Options{Reason: "yearly"})
	if status, text := c.raw(1, http.MethodPost, "/v1/plan-key/rotate", "Pr\xfcfung", body); status != http.StatusBadRequest {
		t.Errorf("%d: %s", status, text)
	}
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

func TestADownloadEndsWithItsToken(t *testing.T) {
	c, ctx := newCluster(t), t.Context()
	dir := t.TempDir()
	// More than the sockets' buffers hold.
	must(0, os.WriteFile(filepath.Join(dir, "weights.bin"), make([]byte, 48<<20), 0o600))
	model := must(modelstore.Scan(dir))
	must(c.admin.PublishAs(ctx, "v1", model, api.PublishRequest{}, nil))
	leader, _, _ := c.leader()
	c.await("the leader's copy", func() bool { return c.hasOnDisk(leader, model.Model) })
	for name, download := range map[string]func(*hqclient.Client, io.Writer) error{
		"model": func(hq *hqclient.Client, w io.Writer) error {
			return hq.ModelFiles(ctx, "v1", func(r io.Reader) error { return second(io.Copy(w, r)) })
		},
		"backup": func(hq *hqclient.Client, w io.Writer) error { return hq.Backup(ctx, w, api.BackupQuery{}) },
	} {
		token, _, err := c.admin.CreateToken(ctx, name, plan.Admin, "", api.Options{})
		revoke := sync.OnceFunc(func() { must(c.admin.RevokeToken(ctx, name, api.Options{})) })
		err = download(c.client(must(token, err), leader), writerFunc(func(p []byte) (int, error) {
			revoke()
			return len(p), nil
		}))
		if err == nil {
			t.Errorf("the %s came whole", name)
		}
	}
}

func TestRevokingAnAddressEndsTheSessionsThatOnlyClaimIt(t *testing.T) {
	c := newCluster(t)
	ann, bob := c.session("ann@example.com", time.Now().Add(time.Hour)), c.session("bob@example.com", time.Now().Add(time.Hour))
	must(c.admin.RevokeToken(t.Context(), "Unverified.Ann@example.com", api.Options{}))
	c.wantLockedOut(ann)
	must(c.client(bob).Tokens(t.Context()))
}

func TestSigningOutEndsThatSignOnAndNoOther(t *testing.T) {
	c := newCluster(t)
	laptop, desk := c.session("ann@example.com", time.Now().Add(time.Hour)), c.session("ann@example.com", time.Now().Add(2*time.Hour))
	if status, text := (&cluster{T: t, dir: c.dir, addrs: c.addrs, token: laptop}).raw(1, http.MethodDelete, "/v1/session", "", nil); status != http.StatusOK {
		t.Fatalf("%d: %s", status, text)
	}
	c.wantLockedOut(laptop)
	must(c.client(desk).Tokens(t.Context()))
}

func TestASignOutThatAReplicaHasMissedLiftsNoOrderOfItsSession(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	ann := c.session("ann@example.com", time.Now().Add(time.Hour))
	leader, behind, other := c.leader()
	c.reboot(behind)
	c.stop(behind)
	must(0, c.client(ann).SignOut(ctx))
	c.stop(leader, other)
	c.start(behind)
	if _, err := c.client(ann, behind).Rollback(ctx, "v2", "", api.Options{}); !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Fatalf("rollback: %v", err)
	}
	c.start(leader, other)
	c.leader()
	if action := c.awaitDecision(); action != api.ActionRollback {
		t.Errorf("the order ended in %s", action)
	}
}

func TestAReplicaThatWaitsToBootAsksItsPeersBeforeItIssuesAnOrder(t *testing.T) {
	for _, name := range []string{"leaver", "ann@example.com"} {
		t.Run(name, func(t *testing.T) {
			c, ctx := newFleet(t), t.Context()
			secret := c.session(name, time.Now().Add(time.Hour))
			if !api.IsPerson(name) {
				token, _, err := c.admin.CreateToken(ctx, name, plan.Operator, "", api.Options{})
				secret = must(token, err)
			}
			c.reboot(1)
			c.stop(1)
			must(c.admin.RevokeToken(ctx, name, api.Options{}))
			c.await("hq/2 to know", func() bool {
				known := must(loadEndings(filepath.Join(c.identity(2), endedFile))).known
				return len(known.Tokens)+len(known.SignedOut) > 0
			})
			c.stop(2, 3)
			c.start(1, 2)
			// hq/2 gets only a second to answer, and a call goes ahead without it.
			c.await("a refusal", func() bool {
				return rpc.StatusOf(second(c.client(secret, 1).Status(ctx, "*"))) == http.StatusUnauthorized
			})
			_, err := c.client(secret, 1).Rollback(ctx, "v2", "", api.Options{})
			if orders := c.agent("p01").orders(1); len(orders) > 0 {
				t.Errorf("the rollback gave %v, and the orders %+v", err, orders)
			}
		})
	}
}

// awaitDecision returns what HQ has made of an order for the version.
func (c *cluster) awaitDecision() (action api.Action) {
	c.await("a decision on the order", func() bool {
		return slices.ContainsFunc(must(c.admin.History(c.Context(), api.HistoryQuery{})), func(e *api.Entry) bool {
			action = e.Action
			return e.Version == "v2" && (action == api.ActionLift || action == api.ActionRollback)
		})
	})
	return action
}

func TestALogoutLiftsNoEarlierRollback(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	ann := c.session("ann@example.com", time.Now().Add(time.Hour))
	leader, a, b := c.leader()
	c.stop(a, b)
	if _, err := c.client(ann, leader).Rollback(ctx, "v2", "", api.Options{}); !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Fatalf("rollback: %v", err)
	}
	// HQ hears of the order only after the logout, and has lost the proposal that went with it.
	c.stop(leader)
	orders, away := filepath.Join(c.data(leader), "orders"), filepath.Join(t.TempDir(), "orders")
	must(0, os.Rename(orders, away))
	c.wipe(leader)
	c.start(1, 2, 3)
	c.leader()
	must(0, c.client(ann).SignOut(ctx))
	c.stop(leader)
	must(0, os.Rename(away, orders))
	c.start(leader)
	c.leader()
	if action := c.awaitDecision(); action != api.ActionRollback {
		t.Errorf("the order ended in %s", action)
	}
}

func TestASignedOutSessionWritesNothingToTheHistory(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	ann := c.client(c.session("ann@example.com", time.Now().Add(time.Hour)))
	must(0, ann.SignOut(ctx))
	// Every replica must know of it, or one would issue an order.
	c.reboot(1, 2, 3)
	before := len(c.history())
	for try := range 3 {
		c.wantRefusal(second(ann.Rollback(ctx, "v2", "", api.Options{Reason: fmt.Sprint("try ", try)})), http.StatusUnauthorized, "sign-on has ended")
	}
	if added := c.history()[before:]; len(added) > 0 {
		t.Errorf("three tries added %q", added)
	}
}

func TestTheOrderOfAReplicaThatMissedASignOutIsLiftedByTheLeadersAnswer(t *testing.T) {
	c := newFleet(t)
	ctx, ann := hqclient.WithRequestID(t.Context(), "one request"), c.session("ann@example.com", time.Now().Add(time.Hour))
	leader, behind, other := c.leader()
	c.reboot(behind)
	c.stop(behind)
	must(0, c.client(ann).SignOut(t.Context()))
	c.wantRefusal(second(c.client(ann).Rollback(ctx, "v2", "", api.Options{})), http.StatusUnauthorized, "sign-on has ended")
	c.stop(leader, other)
	c.start(behind)
	if _, err := c.client(ann, behind).Rollback(ctx, "v2", "", api.Options{}); !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Fatalf("rollback: %v", err)
	}
	c.start(leader, other)
	c.leader()
	if action := c.awaitDecision(); action != api.ActionLift {
		t.Errorf("the order ended in %s", action)
	}
}

func TestARollbackOfANewSessionStandsAlthoughItsReplicaMissedTheEndOfTheOld(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	c.reboot(1)
	c.stop(1)
	ann := c.sessionAt("ann@example.com", c.endSessions("ann@example.com"), time.Now().Add(time.Hour))
	c.stop(2, 3)
	c.start(1)
	if _, err := c.client(ann, 1).Rollback(ctx, "v2", "", api.Options{}); !errors.Is(err, hqclient.ErrOutcomeUnknown) {
		t.Fatalf("rollback: %v", err)
	}
	c.start(2, 3)
	c.leader()
	if action := c.awaitDecision(); action != api.ActionRollback {
		t.Errorf("the order ended in %s", action)
	}
}

func TestASessionThatBeginsAtAnEmptyHQIsPastEveryEnding(t *testing.T) {
	s := &server{machine: newMachine(rollout.New("test", plan.Digest{1})), endings: &endings{}}
	s.endings.known.SignedOut = map[string]plan.Epoch{"ann@example.com": 7}
	if ann := (signon.Person{Name: "ann@example.com", Epoch: s.lastEnding("Ann@example.com")}); s.sessionsEnded(ann) {
		t.Errorf("a session of epoch %d has ended before it began", ann.Epoch)
	}
}

func TestRevokingAtAnEmptyHQEndsTheSessionsThatBeganThere(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	ended := c.endSessions("ann@example.com")
	c.reboot(1, 2, 3)
	c.wipe(1, 2, 3)
	c.start(1, 2, 3)
	c.leader()
	ann := c.sessionAt("ann@example.com", ended, time.Now().Add(time.Hour))
	must(c.client(ann).Tokens(ctx))
	must(c.admin.RevokeToken(ctx, "ann@example.com", api.Options{}))
	c.wantLockedOut(ann)
}

func TestRevokingAgainEndsASessionAlthoughNoFolderKnowsOfTheFirstTime(t *testing.T) {
	c, ctx := newFleet(t), t.Context()
	putIdentitiesBack := c.copyFolders(c.identity)
	ann := c.sessionAt("ann@example.com", c.endSessions("ann@example.com"), time.Now().Add(time.Hour))
	must(c.client(ann).Tokens(ctx))
	c.wipe(1, 2, 3)
	putIdentitiesBack()
	c.start(1, 2, 3)
	c.leader()
	must(c.admin.RevokeToken(ctx, "ann@example.com", api.Options{}))
	c.wantRefusal(second(c.client(ann).Tokens(ctx)), http.StatusUnauthorized, "sign-on has ended")
}
