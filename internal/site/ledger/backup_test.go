package ledger

import (
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/plant/part"
)

// The agent has lost its disk and has run since, so the backup's files have the same numbers as its own.
func TestABackupCanBeCopiedOverALedgerInUse(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n, backup := p.agents[0], p.nodes[0], t.TempDir()
	p.judge(0, 100)
	p.settle(a)
	p.label(a, truth(0, 100))
	n.stop()
	a.stop()
	p.check(os.CopyFS(backup, os.DirFS(a.dir)))
	p.check(os.RemoveAll(filepath.Join(backup, indexName)))
	p.check(os.RemoveAll(filepath.Join(backup, totalsName)))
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
	p.check(os.CopyFS(a.dir, os.DirFS(backup)))
	p.start(a)
	p.expectTrace(a, v2, 270)
	p.expect(300, 300, 30, a)
}

func TestABackupThatWasCopiedOverALedgerInUseExpires(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, n, backup := p.agents[0], p.nodes[0], t.TempDir()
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
	p.check(os.CopyFS(backup, os.DirFS(a.dir)))
	p.check(os.RemoveAll(filepath.Join(backup, indexName)))
	p.check(os.RemoveAll(filepath.Join(backup, totalsName)))
	p.wipe(a)
	p.wipe(n)
	p.start(a, n)
	fill(300)
	a.stop()
	p.check(os.Remove(filepath.Join(a.dir, "history")))
	p.check(os.CopyFS(a.dir, os.DirFS(backup)))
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
	a, n, backup := p.agents[0], p.nodes[0], t.TempDir()
	for from := 0; from < 50; from += 10 {
		p.judge(from, from+10, outsideARollout)
		p.settle(a)
		p.runFor(a, 8*day)
	}
	p.judge(50, 100, outsideARollout)
	p.settle(a)
	a.stop()
	p.check(os.CopyFS(backup, os.DirFS(a.dir)))
	p.check(os.RemoveAll(filepath.Join(backup, indexName)))
	p.check(os.RemoveAll(filepath.Join(backup, totalsName)))
	p.wipe(a)
	p.start(a)
	p.judge(100, 200)
	p.settle(a)
	p.retireInOrder(n)
	p.runFor(a, 8*day)
	p.expectTrace(a, v2, 0, part.Expired)

	a.stop()
	p.check(os.Remove(filepath.Join(a.dir, "history")))
	p.check(os.CopyFS(a.dir, os.DirFS(backup)))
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
