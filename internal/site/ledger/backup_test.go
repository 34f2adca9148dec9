package ledger

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/knownissue"
	"kestrel/internal/site/backup"
)

// extractedBackup takes one from a running agent.
func (p *plant) extractedBackup(a *machine) (dir string) {
	var file bytes.Buffer
	w, dir := must(backup.NewWriter(&file, backup.Header{Plant: "p01", Time: shift})), p.TempDir()
	p.await("the nodes' records", func() bool { return a.ledger.Gather(p.Context()) == nil })
	p.check(errors.Join(a.ledger.Backup(p.Context(), w, ".", true), w.Close(), must(backup.NewReader(&file)).Extract(dir)))
	return dir
}

// plantWithABackup has 90 held passes of v2, and 90 of v1 with 100 labels, which no node has any more.
func plantWithABackup(t *testing.T) (_ *plant, a *machine, saved string) {
	p := newPlant(t, 1, 1)
	a = p.agents[0]
	p.judge(100, 200)
	p.settle(a)
	p.setPlan(withdrawV2)
	p.runFor(a, 8*day)
	for from := 0; from < 100; from += 50 {
		p.judge(from, from+50, outsideARollout, func(_ int, r *part.Record) { r.Epoch = p.plan.Epoch })
		p.settle(a)
		p.label(a, truth(from, from+50))
		p.runFor(a, day)
	}
	p.retireInOrder(p.nodes[0])
	return p, a, p.extractedBackup(a)
}

func (p *plant) expectRestored(a *machine, saved string) {
	p.Helper()
	a.stop()
	staged := p.TempDir()
	p.check(errors.Join(os.CopyFS(staged, os.DirFS(saved)), Restore(staged, a.dir)))
	p.start(a)
	p.expectTrace(a, v2, 90)
	p.awaitTrace(a, part.Query{Version: "v1"}, 90, true)
	for _, n := range []int{0, 99} {
		if found := must(a.ledger.LabelsOf(p.Context(), id(n))); len(found.Labels) != 1 {
			p.Errorf("part %d has the labels %v", n, found)
		}
	}
}

func TestARestoreThatIsKilledAfterAnyFileNamesItsGapsAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	p, a, saved := plantWithABackup(t)
	var files []string
	for _, pattern := range []string{"records/*", "held/*/*", "labels/*"} { // in the order of Restore
		files = append(files, must(fs.Glob(os.DirFS(saved), pattern))...)
	}
	for moved := range len(files) + 1 {
		p.wipe(a)
		for _, name := range files[:moved] {
			p.check(durable.WriteFile(filepath.Join(a.dir, name), must(os.ReadFile(filepath.Join(saved, name)))))
		}
		p.start(a)
		for _, v := range []plan.Version{"v1", "v2"} {
			if ids, gaps := p.trace(a, part.Query{Version: v}); len(ids) != 90 && len(gaps) == 0 {
				t.Errorf("after %v, %s has %d parts and no gap", files[:moved], v, len(ids))
			}
		}
		p.expectRestored(a, saved)
	}
}

func TestARestoreMendsALoneAgentsDamage(t *testing.T) {
	t.Parallel()
	p, a, saved := plantWithABackup(t)
	a.stop()
	p.rot(a, "records/*", 0)
	p.rot(a, "labels/*", 0)
	second := must(filepath.Glob(filepath.Join(a.dir, "records/*.sealed.*")))[1]
	data := must(os.ReadFile(second))
	data[8+binary.LittleEndian.Uint32(data)]++ // the offset of its first group
	p.check(os.WriteFile(second, data, 0o600))
	p.start(a)
	if ids, _ := p.trace(a, part.Query{Version: "v1"}); len(ids) > 0 {
		t.Fatalf("the damage has left %d parts", len(ids))
	}
	p.expectRestored(a, saved)
}

// The agent has lost its disk and has run since, so the backup's files have the same numbers as its own.
func TestABackupCanBeCopiedOverALedgerInUse(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n, saved := p.agents[0], p.nodes[0], t.TempDir()
	p.judge(0, 100)
	p.settle(a)
	p.label(a, truth(0, 100))
	n.stop()
	a.stop()
	p.check(os.CopyFS(saved, os.DirFS(a.dir)))
	p.check(os.RemoveAll(filepath.Join(saved, indexName)))
	p.check(os.RemoveAll(filepath.Join(saved, totalsName)))
	p.wipe(a)
	p.wipe(n)
	p.start(a, n)
	for from := 100; from < 300; from += 100 {
		p.judge(from, from+100)
		p.settle(a)
		p.label(a, truth(from, from+100))
		a.stop()
		p.start(a)
	}
	p.expectTrace(a, v2, 180, part.Lost)

	a.stop()
	p.check(os.Remove(filepath.Join(a.dir, "history")))
	p.check(os.CopyFS(a.dir, os.DirFS(saved)))
	p.start(a)
	p.expectTrace(a, v2, 270)
	p.expect(300, 300, 30, a)
}

func TestABackupThatWasCopiedOverALedgerInUseExpires(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n, saved := p.agents[0], p.nodes[0], t.TempDir()
	fill := func(first int) {
		for from := first; from < first+300; from += 100 {
			p.judge(from, from+100)
			p.settle(a)
			p.label(a, truth(from, from+100))
			p.runFor(a, 0)
		}
	}
	fill(0)
	n.stop()
	a.stop()
	p.check(os.CopyFS(saved, os.DirFS(a.dir)))
	p.check(os.RemoveAll(filepath.Join(saved, indexName)))
	p.check(os.RemoveAll(filepath.Join(saved, totalsName)))
	p.wipe(a)
	p.wipe(n)
	p.start(a, n)
	fill(300)
	a.stop()
	p.check(os.Remove(filepath.Join(a.dir, "history")))
	p.check(os.CopyFS(a.dir, os.DirFS(saved)))
	p.start(a)
	p.expectTrace(a, v2, 540)
	p.runFor(a, 8*day)
	p.runFor(a, 0) // each round drops only so many files
	if ids, _ := p.trace(a, v2); len(ids) > 0 || len(storedLabels(a)) > 0 {
		t.Errorf("%d passes and %d labels are left after a week", len(ids), len(storedLabels(a)))
	}
}

// The backup's files have higher numbers than the new agent's, so only its history shows that anything was restored.
func TestABackupsHistoryHidesNoRecordsThatHaveExpiredSince(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n, saved := p.agents[0], p.nodes[0], t.TempDir()
	for from := 0; from < 50; from += 10 {
		p.judge(from, from+10, outsideARollout)
		p.settle(a)
		p.runFor(a, 8*day)
	}
	p.judge(50, 100, outsideARollout)
	p.settle(a)
	a.stop()
	p.check(os.CopyFS(saved, os.DirFS(a.dir)))
	p.check(os.RemoveAll(filepath.Join(saved, indexName)))
	p.check(os.RemoveAll(filepath.Join(saved, totalsName)))
	p.wipe(a)
	p.start(a)
	p.judge(100, 200)
	p.settle(a)
	p.retireInOrder(n)
	p.runFor(a, 8*day)
	p.expectTrace(a, v2, 0, part.Expired)

	a.stop()
	p.check(os.Remove(filepath.Join(a.dir, "history")))
	p.check(os.CopyFS(a.dir, os.DirFS(saved)))
	p.start(a)
	if ids, gaps := p.trace(a, v2); len(gaps) == 0 {
		t.Errorf("the trace has %d of 90 passes, and no gap", len(ids))
	}
}

func TestAHistoryWithoutANameKeepsItsIndex(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	p.judge(0, 100)
	p.settle(a)
	var built uint64
	p.inTurn(a, func(l *Ledger) { built, l.history.Name, l.history.revision = l.state.Name, 0, l.history.revision+1 })
	for start := range 2 {
		a.stop()
		p.start(a)
		var index, history uint64
		p.inTurn(a, func(l *Ledger) { index, history = l.state.Name, l.history.Name })
		if index != built || history == 0 {
			t.Fatalf("after start %d the index is %x, not %x, and the history %x", start+1, index, built, history)
		}
	}
}

// plantBeforeARestore has lost both disks and has run since. The backup has a large file on each side of the new log's end.
func plantBeforeARestore(t *testing.T) (_ *plant, a, b *machine, saved string) {
	p := newPlant(t, 2, 1)
	a, b = p.agents[0], p.agents[1]
	p.wipe(b)
	for n, seq := 0, 0; n < 6; n++ {
		p.inTurn(a, func(l *Ledger) {
			for range 300 {
				r := verdict(seq)
				r.ID += string(make([]byte, 1000))
				p.check(l.addBlock(part.EncodeBlock(part.Header{Node: "p01/l01/n2", Boot: 1, Seq: uint64(seq), Sealed: r.Time}, []part.Record{r, {ID: "B" + r.ID, Time: r.Time}})))
				seq++
			}
		})
		p.runFor(a, day)
	}
	saved = p.extractedBackup(a)
	p.wipe(a)
	p.start(a, b)
	for n := 5000; n < 5002; n++ {
		p.judge(n, n+1, outsideARollout)
		p.settle(a)
		p.runFor(a, 0)
	}
	p.awaitPull(b, a)
	return p, a, b, saved
}

func TestTheOtherAgentCopiesAllOfARestoredBackup(t *testing.T) {
	t.Parallel()
	p, a, b, saved := plantBeforeARestore(t)
	a.stop()
	p.check(Restore(saved, a.dir))
	p.start(a)
	p.awaitTrace(b, v2, 1620, false)
}

func TestARestoreKeepsWhatTheAgentHasLearntSinceTheBackup(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	saved := p.extractedBackup(a)
	n.stop()
	p.start(n)
	p.judge(0, 100)
	p.settle(a)
	p.setPlan(withdrawV2)
	p.retireInOrder(n)
	p.runFor(a, 8*day)
	a.stop()
	p.check(Restore(saved, a.dir))
	for range 2 {
		p.start(a)
		p.expectTrace(a, v2, 90)
		p.expectTrace(a, part.Query{Version: "v2", From: shift.Add(time.Hour)}, 0) // the node's clock is known
		a.stop()
	}
}

func TestAnAgentThatNoLongerHearsTheOtherMayLackSomething(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b := p.agents[0], p.agents[1]
	p.await("the first copy", func() bool { return !a.ledger.MayLack(t.Context()) })
	b.deaf.Store(true)
	p.await("the doubt", func() bool { return a.ledger.MayLack(t.Context()) })
}

// standsAsDefective asks the index, since the counts show labels only in whole batches.
func (p *plant) standsAsDefective(a *machine, n int) (stands bool) {
	p.settle(a)
	p.inTurn(a, func(l *Ledger) {
		finding, _, err := l.joiner("p01/l01").FindingOn(new(verdict(n)))
		p.check(err)
		stands = finding.Defective && !finding.Disputed
	})
	return stands
}

func TestARestoreDisputesNoNewerCorrection(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	correct := func(defective bool) {
		p.label(a, []part.Label{{Part: id(1), Line: "l01", Judged: verdict(1).Time, Defective: defective, Correction: true}})
	}
	p.judge(0, 10)
	p.settle(a)
	correct(false)
	saved := p.extractedBackup(a)
	p.wipe(a)
	p.wipe(n)
	p.start(a, n)
	correct(true)
	a.stop()
	p.check(Restore(saved, a.dir))
	p.start(a)
	p.settle(a)
	labels := must(a.ledger.LabelsOf(p.Context(), id(1))).Labels
	if !p.standsAsDefective(a, 1) {
		t.Errorf("the defect does not count, and the part has %+v", labels)
	}
}

func TestALateRetryOfABackupsCorrectionDisputesNoNewerOne(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n := p.agents[0], p.nodes[0]
	correct := func(defective bool, key string) {
		label := part.Label{Part: id(1), Line: "l01", Judged: verdict(1).Time, Defective: defective, Correction: true}
		if status, answer := p.postText(a, string(must(json.Marshal(part.Batch{Labels: []part.Label{label}, Key: key})))); status != http.StatusOK {
			t.Fatal(answer)
		}
	}
	p.judge(0, 10)
	p.settle(a)
	correct(false, "first")
	backups := []string{p.extractedBackup(a), p.extractedBackup(a)}
	p.wipe(a)
	p.wipe(n)
	p.start(a, n)
	correct(true, "second")
	correct(false, "first")
	for i, saved := range backups {
		a.stop()
		p.check(Restore(saved, a.dir))
		p.start(a)
		p.settle(a)
		if !p.standsAsDefective(a, 1) {
			t.Errorf("after restore %d, the part has %+v", i+1, must(a.ledger.LabelsOf(p.Context(), id(1))).Labels)
		}
	}
}

func TestARestoreDisputesNoCorrectionThatTheOtherAgentTakesMeanwhile(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	a, b, n := p.agents[0], p.agents[1], p.nodes[0]
	correct := func(defective bool) {
		p.label(b, []part.Label{{Part: id(1), Line: "l01", Judged: verdict(1).Time, Defective: defective, Correction: true}})
	}
	p.judge(0, 10)
	p.settle(a, b)
	correct(false)
	saved := p.extractedBackup(b)
	for _, m := range []*machine{a, b, n} {
		p.wipe(m)
	}
	p.start(a, b, n)
	a.stop()
	p.check(Restore(saved, a.dir))
	correct(true)
	p.start(a)
	p.awaitPull(a, b)
	stands := p.standsAsDefective(a, 1)
	p.awaitPull(b, a) // a correction replaces only the labels that its agent has
	correct(true)
	p.await("a further correction to stand", func() bool { return p.standsAsDefective(a, 1) })
	knownissue.Expect(t, stands, "the newer correction is disputed")
}

func TestARestoreKeepsTheOrderOfNewerCorrectionsAtBothAgents(t *testing.T) {
	t.Parallel()
	for _, keepsRecords := range []bool{false, true} {
		t.Run(fmt.Sprint("the node keeps its records: ", keepsRecords), func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 1)
			a, b, n := p.agents[0], p.agents[1], p.nodes[0]
			correct := func(m *machine, number int, defective bool, key string) {
				label := part.Label{Part: id(number), Line: "l01", Judged: verdict(number).Time, Defective: defective, Correction: true}
				if status, answer := p.postText(m, string(must(json.Marshal(part.Batch{Labels: []part.Label{label}, Key: key})))); status != http.StatusOK {
					t.Fatal(answer)
				}
			}
			p.judge(0, 10)
			p.settle(a, b)
			p.label(a, truth(0, 10))
			correct(a, 1, false, "")
			correct(a, 2, false, "first")
			correct(b, 2, true, "second")
			saved := [...]string{p.extractedBackup(b), p.extractedBackup(b)}
			p.wipe(a)
			p.wipe(b)
			if !keepsRecords {
				p.wipe(n)
				p.start(n)
			}
			p.start(a, b)
			correct(a, 1, true, "third")
			correct(b, 1, false, "")
			correct(a, 1, true, "")
			correct(a, 2, false, "first") // a late copy, which the backup's second correction has replaced
			for i, m := range p.agents {
				m.stop()
				p.check(Restore(saved[i], m.dir))
			}
			p.start(a, b)
			for _, m := range p.agents {
				if first, second := p.standsAsDefective(m, 1), p.standsAsDefective(m, 2); !first || !second {
					t.Errorf("at %s, the last corrections stand: %t and %t", m.name, first, second)
				}
			}
			if labels := must(a.ledger.LabelsOf(p.Context(), id(1))).Labels; len(labels) != 5 {
				t.Errorf("the part has the labels %+v", labels)
			}
			correct(b, 1, false, "")
			if labels := must(a.ledger.LabelsOf(p.Context(), id(1))).Labels; p.standsAsDefective(a, 1) || labels[0].Disputed {
				t.Errorf("after a further correction, the part has %+v", labels)
			}
		})
	}
}
