package ledger

import (
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
	"kestrel/internal/site/ledger/archive"
)

// plantWithASealedFile has 2,000 parts that only the first agent has, in a sealed file of several pages. The second is off.
func plantWithASealedFile(t *testing.T) (_ *plant, a, b *machine) {
	p := newPlant(t, 2, 1)
	a, b = p.agents[0], p.agents[1]
	p.awaitPull(a, b)
	p.wipe(b)
	for from := 0; from < 2000; from += 200 { // as much as a node has in memory
		p.judge(from, from+200, func(n int, r *part.Record) { r.ID = id(n) + string(make([]byte, 900)) })
		p.trace(a, part.Query{Version: "v1"}) // flushes
	}
	p.retireInOrder(p.nodes[0])
	p.runFor(a, 0)
	return p, a, b
}

// intercept has an agent's calls of one path go through a function.
func intercept(a *machine, path string, serve func(w http.ResponseWriter, answer []byte)) {
	inner := *a.serves.Load()
	var outer http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != path {
			inner.ServeHTTP(w, r)
			return
		}
		answer := httptest.NewRecorder()
		inner.ServeHTTP(answer, r)
		w.WriteHeader(answer.Code)
		serve(w, answer.Body.Bytes())
	})
	a.serves.Store(&outer)
}

// expectAllOnce waits for an agent to have copied and counted the plant's sealed file.
func (p *plant) expectAllOnce(b *machine) {
	p.Helper()
	p.await("the copy and the count", func() bool { return !b.ledger.freshness.isCopying() && !b.ledger.freshness.isBehind() })
	p.expectTrace(b, v2, 1800)
	if stored, counted := passesOn(b.ledger.records), total(b).Judged; stored != 1800 || counted != 2000 {
		p.Errorf("the agent stores %d passes, and counts %d parts", stored, counted)
	}
}

func (p *plant) spoilSealed(a *machine) {
	paths := must(filepath.Glob(filepath.Join(a.dir, "records/*.sealed.*")))
	path := slices.MaxFunc(paths, func(a, b string) int { return int(must(os.Stat(a)).Size() - must(os.Stat(b)).Size()) })
	file := must(os.OpenFile(path, os.O_WRONLY, 0))
	defer file.Close()
	must(file.WriteAt([]byte("damage"), 900)) // in one of the first groups
}

func TestANewAgentCopiesWholeFilesWithTheirAge(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	var files atomic.Int64
	intercept(a, pathFile, func(w http.ResponseWriter, file []byte) {
		if files.Add(1) == 1 {
			_, _ = w.Write(file[:len(file)/2])
			panic(http.ErrAbortHandler)
		}
		_, _ = w.Write(file)
	})
	p.runFor(a, 5*day)
	p.start(b)
	p.expectAllOnce(b)
	p.awaitPull(a, b)
	if files.Load() != 2 || passesOn(a.ledger.records) != 1800 {
		t.Errorf("the file was asked for %d times, and its sender has %d passes", files.Load(), passesOn(a.ledger.records))
	}
	p.runFor(b, day)
	p.expectTrace(b, v2, 1800)
	p.runFor(b, day+time.Minute)
	p.expectTrace(b, v2, 0, part.Expired)
}

func TestANewAgentTakesLabelsWhileAFileIsOnItsWay(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	labelled := make(chan struct{})
	intercept(a, pathFile, func(w http.ResponseWriter, file []byte) {
		<-labelled
		_, _ = w.Write(file)
	})
	p.start(b)
	labels := truth(0, 100)
	for n := range labels {
		labels[n].Judged = verdict(n).Time
	}
	p.label(b, labels)
	close(labelled)
	p.expectAllOnce(b)
	p.await("the labels to count", func() bool { return total(a).Labelled == 100 && total(b).Labelled == 100 })
}

func TestAnAgentThatCrashesBetweenACopyAndItsCheckpointHasEachRecordOnce(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	saved, earlier := make(chan struct{}), t.TempDir()
	intercept(a, pathFile, func(w http.ResponseWriter, file []byte) {
		<-saved
		_, _ = w.Write(file)
	})
	p.start(b)
	p.inTurn(b, func(l *Ledger) { p.check(l.save()) })
	p.copyDisk(b, earlier)
	close(saved)
	p.expectAllOnce(b)
	b.stop()
	p.check(os.RemoveAll(filepath.Join(earlier, recordsName)))
	p.check(os.Rename(filepath.Join(b.dir, recordsName), filepath.Join(earlier, recordsName)))
	p.wipe(b)
	p.check(os.CopyFS(b.dir, os.DirFS(earlier)))
	p.start(b)
	p.expectAllOnce(b)
}

func TestSealedRecordsAlsoComeBlockByBlock(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	intercept(a, pathPull, func(w http.ResponseWriter, answer []byte) {
		var fields map[string]json.RawMessage
		_ = json.Unmarshal(answer, &fields)
		delete(fields, "file")
		_ = json.NewEncoder(w).Encode(fields)
	})
	p.start(b)
	p.expectAllOnce(b)
}

func TestADamagedSealedFileIsAGapUntilItIsMendedAndIsNeverCountedAgain(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	p.start(b)
	p.expectAllOnce(b)
	b.stop()
	var index uint64
	p.inTurn(a, func(l *Ledger) { index = l.state.Name })
	p.spoilSealed(a)
	p.await("the loss to be named", func() bool {
		ids, gaps := p.trace(a, v2)
		if len(ids) == 1800 || len(ids) < 900 || len(gaps) == 0 {
			t.Fatalf("the trace has %d parts and the gaps %v", len(ids), gaps)
		}
		return gaps[0].Cause == part.Lost && gaps[0].Node == p.nodes[0].node()
	})
	p.start(b)
	p.awaitPull(a, b)
	p.expectAllOnce(a)
	p.inTurn(a, func(l *Ledger) {
		if l.state.Name != index {
			t.Error("the index was rebuilt")
		}
	})
}

func TestRecordsAreCopiedAndCountedThatLieAmongThoseOfARestoredFile(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.wipe(a)
	p.wipe(b)
	for boot := range 2 { // two logs with the same numbers
		log := must(archive.Open(filepath.Join(t.TempDir(), recordsName), segmentSize))
		for n := range 2100 {
			r := verdict(2100*boot + n)
			r.ID += string(make([]byte, 1000))
			p.check(log.Append(part.EncodeBlock(part.Header{Node: "p01/l01/n2", Boot: uint64(boot + 1), Seq: uint64(n), Sealed: r.Time}, []part.Record{r})))
			if n%700 == 699 {
				p.check(errors.Join(log.RotateAfter(0), log.Commit(must(log.Seal(t.Context())))))
			}
		}
		p.check(log.Commit(must(log.Merge(t.Context(), func(f archive.File) int64 { return int64(f.End.Segment / 3) }, 1<<30))))
		p.check(log.EachFile(func(name string, content *io.SectionReader) error {
			return durable.WriteFile(filepath.Join(a.dir, recordsName, name), must(io.ReadAll(content)))
		}))
		p.check(log.Close())
	}
	p.start(a, b)
	p.awaitPull(b, a)
	p.expect(4200, 0, 0, a, b)
}

func TestANewAgentGetsWhatIsLeftOfADamagedFile(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	p.spoilSealed(a)
	p.start(b)
	p.awaitPull(b, a)
	left, _ := p.trace(a, v2)
	if ids, gaps := p.trace(b, v2); len(ids) < 900 || !slices.Equal(ids, left) || len(gaps) == 0 {
		t.Errorf("the new agent has %d of %d parts, and the gaps %v", len(ids), len(left), gaps)
	}
}

func TestALongRebuildTakesRecordsAndLabelsAndCountsEachOnce(t *testing.T) {
	t.Parallel()
	const parts = 3 * segmentSize / 10_000 * 10
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.inTurn(a, func(l *Ledger) {
		for n := range parts {
			r := verdict(n)
			r.ID += string(make([]byte, 1000))
			p.check(l.addBlock(part.EncodeBlock(part.Header{Node: "p01/l01/n2", Boot: 1, Seq: uint64(n), Sealed: r.Time}, []part.Record{r})))
		}
	})
	a.stop()
	p.check(os.RemoveAll(filepath.Join(a.dir, indexName)))
	l := must(Open(a.ledger.Options))
	l.SetPlan(p.plan)
	p.check(l.maintain(t.Context()))
	if l.run == 0 || !l.Status().Counting || l.Tallies() != nil {
		t.Fatalf("run %d has the status %+v", l.run, l.Status())
	}
	for n := parts; n < parts+10; n++ {
		p.check(l.addBlock(part.EncodeBlock(part.Header{Node: "p01/l01/n2", Boot: 1, Seq: uint64(n), Sealed: shift}, []part.Record{verdict(n)})))
	}
	for _, n := range []int{0, 1, 2, 3, parts - 3, parts - 2, parts - 1, parts, parts + 1, parts + 2} {
		label := part.Label{Part: id(n), Line: "l01", Defective: true, Judged: verdict(n).Time}
		p.check(l.addLabels([]part.Entry{{Label: label, ID: l.nextID()}}))
	}
	p.check(l.close())
	p.start(a)
	p.expect(parts+10, 10, 10, a)
}

// forget leaves only the labelled parts in an agent's index.
func (p *plant) forget(a *machine) {
	p.runFor(a, time.Hour)
	p.inTurn(a, func(l *Ledger) {
		for p.check(l.save()); l.index.Size() > 0; {
			p.check(l.expireIndex(limits{retention: 7 * day}))
		}
	})
}

func TestLabelsBindToPartsThatTheIndexHasForgotten(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 2)
	a, b := p.agents[0], p.agents[1]
	first, second := time.Now().Add(-3*time.Hour), time.Now().Add(-time.Hour)
	p.judge(0, 100, at(first))
	p.judge(0, 100, at(first.Add(time.Second))) // another view
	p.settle(a, b)
	p.forget(a)
	p.forget(b)
	p.judge(90, 100, at(second))
	p.settle(a, b)
	for name, labels := range map[string][]part.Label{
		"bare":   truth(0, 30),
		"exact":  judgedAt(truth(30, 60), first.Add(time.Second)),
		"near":   judgedAt(truth(60, 90), first.Add(9*time.Minute)),
		"reused": judgedAt(truth(90, 95), first),
	} {
		if saved := p.label(a, labels); saved.Saved != len(labels) || saved.Unmatched > 0 {
			t.Errorf("%s labels got %+v", name, saved)
		}
	}
	if _, status := p.tryLabels(a, truth(99, 100)); status != http.StatusConflict {
		t.Errorf("a bare id of a forgotten part and a new one got %d", status)
	}
	p.label(b, judgedAt(truth(95, 100), second))
	p.expect(110, 100, 10, a, b)
	p.crash(a)
	p.start(a)
	p.expect(110, 100, 10, a)
	if got := a.ledger.Status().Cuts; got != nil {
		t.Errorf("status has %v", got)
	}
}

// Each verdict of such an id is a part of its own, and each of a carrier's rounds is one.
func TestLabelsBindToForgottenPartsOfIDsThatKeepComing(t *testing.T) {
	t.Parallel()
	for name, pause := range map[string]time.Duration{"without rest": time.Minute, "a carrier": 11 * time.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 1, 1)
			a := p.agents[0]
			var labels []part.Label
			for round := range 300 {
				judged := shift.Add(time.Duration(round) * pause)
				p.judge(0, 1, at(judged))
				if round%10 == 0 {
					labels = append(labels, allDefective(0, 1, judged)...)
				}
			}
			p.settle(a)
			p.forget(a)
			if _, status := p.tryLabels(a, truth(0, 1)); status != http.StatusConflict {
				t.Errorf("the bare id got %d", status)
			}
			for some := range slices.Chunk(labels, 10) {
				p.label(a, some)
				p.forget(a)
			}
			p.expect(300, 30, 30, a)
		})
	}
}

func TestFindReadsOnlyTheFilesThatHaveThePartsLabels(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 3)
	for _, label := range []part.Label{truth(0, 1)[0], truth(1, 2)[0], {Part: id(0), Line: "l01", Correction: true}} {
		p.label(a, []part.Label{label})
		p.runFor(a, 0)
	}
	read := 0
	for _, err := range a.ledger.entriesOf(t.Context(), []string{id(0)}) {
		p.check(err)
		read++
	}
	if found := must(a.ledger.LabelsOf(t.Context(), id(0))); len(found.Labels) != 2 || read != 2 {
		t.Errorf("read %d entries, and found %+v", read, found)
	}
}

func TestStatusSaysLongBeforehandThatTheDiskWillNotHoldTheRetention(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.setPlan(func(next *plan.Plan) { next.Site.Retention = 3000 * day })
	p.inTurn(a, func(l *Ledger) { p.check(l.labels.Append(make([]byte, 2<<20))) })
	p.runFor(a, 0)
	p.runFor(a, day)
	p.inTurn(a, func(l *Ledger) { p.check(l.labels.Append(make([]byte, 2<<20))) })
	for free, days := range map[int64]int64{20 << 30: 0, modelRoom + (3000*2<<20+maxIndex)/2: 1501} {
		p.inTurn(a, func(l *Ledger) {
			if low, hours := l.forecast(limits{retention: 3000 * day, free: free}); low || hours/24 != days {
				t.Errorf("%d bytes are low: %t, and hold %d hours", free, low, hours)
			}
		})
	}
	a.free.Store(7 << 30)
	p.awaitWarning(a, "its disk will hold only 152")
}

func TestACursorOutlastsSealsAndMerges(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	var decoder part.Decoder
	var cursor seglog.Position
	var ids []string
	for from := 0; from < 40; from += 10 {
		p.judge(from, from+5)
		p.trace(a, v2) // flushes
		p.runFor(a, time.Duration(from/20)*day)
		p.judge(from+5, from+10)
		p.trace(a, v2)
		blocks, next, err := a.ledger.OwedAfter(t.Context(), cursor)
		for _, block := range must(blocks, err) {
			_, records, _ := decoder.Decode(block)
			for _, r := range records {
				ids = append(ids, r.ID)
			}
		}
		cursor = next
	}
	merged := slices.ContainsFunc(a.ledger.records.Files(), func(f archive.File) bool { return f.Start.Segment < f.End.Segment })
	if len(ids) != 40 || !slices.IsSorted(ids) || !merged {
		t.Errorf("files were merged: %t, and the cursor gave %v", merged, ids)
	}
}

func TestANewAgentGetsEachRecordOnceOfAFileThatWasCutShortAndMended(t *testing.T) {
	t.Parallel()
	p, a, b := plantWithASealedFile(t)
	p.start(b)
	p.expectAllOnce(b)
	p.rot(a, "records/*.sealed.*", 0.1)
	p.check(a.ledger.records.Scrub(pacer(t.Context())))
	p.check(a.ledger.sealAll(t.Context())) // which writes the file again, before any reader has met the damage
	p.awaitPull(a, b)
	p.awaitTrace(a, part.Query{Version: "v2", Part: id(1999)}, 1, true)
	p.wipe(b)
	p.start(b)
	p.awaitTrace(b, v2, 1800, true)
	p.await("each part to be counted once", func() bool { return total(b).Judged == 2000 })
}

// A busy plant saves for want of memory more often than once a minute.
func TestASaveForAnotherReasonDelaysNoMending(t *testing.T) {
	t.Parallel()
	p, a, _ := plantWithASealedFile(t)
	p.inTurn(a, func(l *Ledger) {
		p.spoilSealed(a)
		p.check(readSlowly(t.Context(), l.records, func(seglog.Entry) {}))
		l.noteHoles()
		if err := l.stopIfDamaged(errors.Join(l.save(), l.maintain(t.Context()))); !errors.Is(err, errRecordsLost) {
			t.Errorf("the run goes on: %v", err)
		}
	})
}
