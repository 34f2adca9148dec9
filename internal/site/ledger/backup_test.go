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
