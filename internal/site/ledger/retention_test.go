package ledger

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/durable"
	"kestrel/internal/site/ledger/index"
)

// inTurn runs the function while the agent does nothing else.
func (p *plant) inTurn(a *machine, do func(l *Ledger)) {
	p.Helper()
	p.await("a turn", func() bool { return a.ledger.withTurn(p.Context(), func() error { do(a.ledger); return nil }) == nil })
}

// runFor ends and seals the agent's open segments, and has it run for so long. It then drops all that is due.
func (p *plant) runFor(a *machine, d time.Duration) {
	p.inTurn(a, func(l *Ledger) {
		p.check(l.records.RotateAfter(0))
		p.check(l.labels.RotateAfter(0))
		for _, hold := range l.recalls {
			p.check(hold.RotateAfter(0))
		}
		p.check(l.maintain(p.Context()))
	})
	p.check(a.ledger.sealAll(p.Context()))
	p.inTurn(a, func(l *Ledger) {
		l.state.Age += d
		for range 10 {
			p.check(l.maintain(p.Context()))
		}
	})
}

func withdrawV2(next *plan.Plan) {
	next.Rollouts, next.Lines[0].Candidate = nil, nil
	next.Withdrawn, next.Models, next.First = []plan.Version{"v2"}, map[plan.Version]plan.Model{"v1": {}}, []plan.Epoch{rollout, 1}
}

func TestOnlyRunningTimeMakesRecordsAndLabelsExpire(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100)
	p.label(a, truth(0, 100))
	p.settle(a) // a record that came later would be younger
	p.runFor(a, 4*day)
	for _, path := range must(filepath.Glob(filepath.Join(a.dir, "*/*"))) {
		p.check(os.Chtimes(path, shift, time.Unix(0, 0)))
	}
	a.ahead.Store(int64(365 * day))
	a.stop()
	p.start(a)
	p.runFor(a, 2*day)
	p.expectTrace(a, v2, 90)
	if got := len(storedLabels(a)); got != 100 {
		t.Errorf("%d labels are left", got)
	}
	p.runFor(a, day+time.Minute)
	p.expectTrace(a, v2, 0, part.Expired)
	if got := len(storedLabels(a)); got != 0 {
		t.Errorf("%d labels are left after a week", got)
	}
}

func TestPassesOfAWithdrawnVersionAreHeld(t *testing.T) {
	t.Parallel()
	release := func(p *plant, a *machine, version string) int {
		resp := p.post(a, part.PathRelease, plan.PlantOperator, []byte(`{"version":"`+version+`"}`))
		defer resp.Body.Close()
		return resp.StatusCode
	}
	for name, end := range map[string]func(p *plant, a, b *machine){
		"for 90 days": func(p *plant, a, b *machine) { p.runFor(a, 2*day); p.runFor(b, 2*day) },
		"until released": func(p *plant, a, b *machine) {
			if good, withdrawn := release(p, a, "v1"), release(p, a, "v2"); good != http.StatusConflict || withdrawn != http.StatusOK {
				p.Fatalf("releasing v1 gave %d, and v2 %d", good, withdrawn)
			}
			p.await("the other agent to follow", func() bool { ids, _ := p.trace(b, v2); return len(ids) == 0 })
			p.runFor(a, 0)
			b.stop()
			p.start(b)
			if got := b.ledger.Releases()["v2"]; got.By != string(plan.PlantOperator) || got != a.ledger.Releases()["v2"] {
				p.Errorf("the other agent's audit has %+v", got)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 1)
			a, b, n := p.agents[0], p.agents[1], p.nodes[0]
			p.judge(0, 100)
			p.settle(a, b)
			p.setPlan(withdrawV2)
			p.judge(100, 200, outsideARollout, func(_ int, r *part.Record) { r.Epoch = p.plan.Epoch })
			p.settle(a, b)
			p.retireInOrder(n)
			p.runFor(a, 8*day)
			p.expectTrace(a, part.Query{Version: "v1"}, 0, part.Expired)

			// No node has them any more, so a new agent must get them from the other's hold.
			p.wipe(b)
			p.start(b)
			p.awaitPull(b, a)
			p.expectTrace(b, part.Query{Version: "v1"}, 0, part.Expired)
			for _, m := range p.agents {
				p.runFor(m, 89*day)
				m.stop()
				p.check(os.RemoveAll(filepath.Join(m.dir, indexName)))
				p.start(m)
				p.expectTrace(m, v2, 90)
				p.runFor(m, 89*day) // a rebuilt index counts the days afresh
				p.expectTrace(m, v2, 90)
			}
			end(p, a, b)
			p.expectTrace(a, v2, 0, part.Expired)
			p.expectTrace(b, v2, 0, part.Expired)
		})
	}
}

func TestAFillingDiskIsAnnouncedAndSoIsWhatItCosts(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100)
	p.settle(a)
	p.runFor(a, 30*time.Hour)
	if got := a.ledger.Status().Warnings(); got != nil {
		t.Errorf("a healthy agent says %q", got)
	}
	cuts := func(free int64) (cuts bool) {
		a.free.Store(free)
		p.inTurn(a, func(l *Ledger) { cuts = l.limits().log == minLog })
		return cuts
	}
	if cuts(1 << 30) {
		t.Error("records go before anyone has been warned")
	}
	p.runFor(a, time.Minute)
	if cuts(3 << 30) {
		t.Error("records go with 3 GiB free")
	}
	p.awaitWarning(a, "the disk has 3.2 GB free")
	if !cuts(3 << 29) {
		t.Error("records leave no room for a model")
	}
	p.setPlan(func(next *plan.Plan) { next.Models = map[plan.Version]plan.Model{"v1": {}, "v2": {Size: 800e6}} })
	if cuts(3 << 29) {
		t.Error("the candidate's download costs records")
	}
	p.inTurn(a, func(l *Ledger) { p.check(l.expire(limits{retention: 7 * day, log: 1, index: maxIndex})) })
	p.awaitWarning(a, "records older than 30 hours were deleted")
	p.expectTrace(a, v2, 0, part.Expired)
}

func TestAgentsThatAreReplacedInTurnKeepEveryRecord(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 2)
	p.judge(0, 200_000, func(n int, r *part.Record) { r.ID = uuid(n)[:12] }) // several pages
	p.settle(p.agents...)
	gone := p.nodes[1]
	p.retireInOrder(gone)
	ids, gaps := p.trace(p.agents[1], v2)
	for i, a := range p.agents {
		p.wipe(a)
		p.start(a)
		p.awaitPull(a, p.agents[1-i])
	}
	if len(ids) < 100_000 || len(gaps) > 0 {
		t.Fatalf("the trace had %d parts and the gaps %v", len(ids), gaps)
	}
	p.expectTrace(p.agents[0], v2, len(ids))
	p.expectTrace(p.agents[1], v2, len(ids))
}

func TestLabelsAreRefusedOnceTheFolderIsAnother(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.label(a, truth(0, 10))
	p.check(os.Rename(a.dir, a.dir+".hidden"))
	p.check(os.CopyFS(a.dir, os.DirFS(a.dir+".hidden")))
	if _, status := p.tryLabels(a, truth(10, 20)); status != http.StatusServiceUnavailable {
		t.Errorf("got %d", status)
	}
}

func TestWhatTheFirstReleaseCouldNotVouchForStaysAGap(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100)
	p.label(a, truth(0, 100))
	a.stop()
	p.check(os.RemoveAll(filepath.Join(a.dir, indexName)))
	p.check(os.Remove(filepath.Join(a.dir, "history")))
	p.check(os.Mkdir(filepath.Join(a.dir, indexName), 0o700))
	p.check(durable.Save(filepath.Join(a.dir, indexName, "0000000000.v3"), 3, map[string]any{"checkpoint": map[string]any{
		"retired": 3, "releases": map[string]any{"v0": map[string]int{"first": 1}},
		"expired": map[string]part.Gap{"v0": {From: shift, To: shift.Add(time.Hour), Cause: part.Expired}},
	}}))
	p.start(a)
	p.expect(100, 100, 10, a)
	p.expectTrace(a, v2, 90)
	p.expectTrace(a, part.Query{Version: "v0"}, 0, part.Expired, part.Forgotten)
}

func TestOldBootsAreForgottenUnlessAHoldNeedsThem(t *testing.T) {
	t.Parallel()
	for want, withdrawn := range map[int]bool{keptBoots: false, 3 * keptBoots: true} {
		p := newPlant(t, 1, 1)
		a, node := p.agents[0], fleet.NodeID("p01/l09/n1")
		if withdrawn {
			p.setPlan(withdrawV2)
		}
		p.inTurn(a, func(l *Ledger) {
			for boot := range uint64(3 * keptBoots) {
				h := part.Header{Node: node, Boot: boot + 1, Previous: boot, Last: true, Sealed: shift}
				p.check(l.addBlock(part.EncodeBlock(h, []part.Record{verdict(int(boot))})))
			}
		})
		p.runFor(a, 8*day)
		p.inTurn(a, func(l *Ledger) {
			if stored, dropped := len(l.state.Stored[node]), len(l.history.Dropped[node]); stored != want || dropped != want {
				t.Errorf("the agent remembers %d and %d boots, want %d", stored, dropped, want)
			}
		})
	}
}

// Such a save would cover labels that were never counted, and a restart would trust it.
func TestAReplayThatMeetsDamageSavesNothing(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 10)
	p.settle(a)
	a.stop()
	l := must(Open(a.ledger.Options))
	defer func() { p.check(l.close()) }()
	p.check(l.labels.Append(must(json.Marshal(append(truth(10, 10+maxUnsaved), truth(0, 10)...)))))
	for _, path := range must(filepath.Glob(filepath.Join(a.dir, indexName, "*")))[1:] {
		data := must(os.ReadFile(path))
		data[len(data)-1]++
		p.check(os.WriteFile(path, data, 0o600))
	}
	before := must(os.ReadFile(catalogueOf(a)))
	if err := l.load(t.Context()); !errors.Is(err, index.ErrDamaged) {
		t.Fatalf("got %v", err)
	}
	if !bytes.Equal(before, must(os.ReadFile(catalogueOf(a)))) {
		t.Error("the catalogue has changed")
	}
}

func TestALostHistoryOrHoldLeavesAGap(t *testing.T) {
	t.Parallel()
	spoil := func(path string) error {
		data := must(os.ReadFile(path))
		data[20]++
		return os.WriteFile(path, data, 0o600)
	}
	for name, test := range map[string]struct {
		file  string
		fault func(path string) error
	}{
		"history removed": {"history", os.Remove},
		"history damaged": {"history", spoil},
		"hold removed":    {"held", os.RemoveAll},
		"hold emptied":    {"held/v2/*", func(path string) error { return os.Truncate(path, 0) }},
		"hold damaged":    {"held/v2/*", spoil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 1)
			a, b, n := p.agents[0], p.agents[1], p.nodes[0]
			p.wipe(b)
			p.judge(0, 100)
			p.judge(100, 200, outsideARollout)
			p.settle(a)
			p.setPlan(withdrawV2)
			p.retireInOrder(n)
			p.runFor(a, 8*day)
			p.runFor(a, 0)
			p.expectTrace(a, v2, 90)
			a.stop()
			p.check(test.fault(must(filepath.Glob(filepath.Join(a.dir, test.file)))[0]))
			p.start(a, b)
			p.awaitPull(b, a)
			for _, m := range p.agents {
				for _, v := range []plan.Version{"v1", "v2"} {
					if ids, gaps := p.trace(m, part.Query{Version: v}); len(ids) < 90 && len(gaps) == 0 {
						t.Errorf("%s has %d parts of %s, and no gap", m.name, len(ids), v)
					}
				}
			}
		})
	}
}
