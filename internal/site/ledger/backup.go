package ledger

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"maps"
	mathrand "math/rand/v2"
	"os"
	"path"
	"path/filepath"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
	"kestrel/internal/site/backup"
	"kestrel/internal/site/ledger/archive"
)

// Gather has the nodes ship what they have. It fails while the ledger takes no requests.
func (l *Ledger) Gather(ctx context.Context) error {
	l.flush(ctx, part.Flush{Awaited: true}, func(fleet.NodeID) bool { return true })
	return l.withTurn(ctx, l.checkFolder)
}

// BackupMayLack is MayLack with what only a backup needs: held passes, and the records that this agent has deleted for room.
func (l *Ledger) BackupMayLack(ctx context.Context) bool {
	var lacks bool
	err := l.withTurn(ctx, func() error { lacks = l.hasDamagedRecall() || l.mayLack() || l.lacksOldest(); return nil })
	return err != nil || lacks
}

// Backup adds the ledger under a folder's name. Unless a partial one will do, it fails if damage has been met meanwhile:
// what the repair brings back lies after the files that it has copied.
func (l *Ledger) Backup(ctx context.Context, w *backup.Writer, folder string, partial bool) error {
	before := l.repairs(ctx)
	if !partial && l.BackupMayLack(ctx) {
		return errors.New("this site agent has yet to copy the other's records or labels")
	}
	err := l.addFiles(ctx, w, folder)
	if err == nil && !partial && l.repairs(ctx) != (repairs{run: before.run, recallLosses: before.recallLosses}) {
		return errors.New("this site agent has damaged records or labels, and is repairing them")
	}
	return err
}

// repairs changes when one is due or has begun.
type repairs struct {
	run          uint64
	recallLosses int
	due          bool
}

func (l *Ledger) repairs(ctx context.Context) repairs {
	r := repairs{due: true}
	l.awaitTurn(ctx, func() { r = repairs{l.run, l.recallLosses, l.hasDamagedRecall() || l.isDamaged()} })
	return r
}

// hasDamagedRecall also has it mended. It needs the turn.
func (l *Ledger) hasDamagedRecall() bool {
	for _, hold := range l.recalls {
		if isNew(hold.noteHoles(), hold.mended) {
			l.recallDamaged.Store(true)
			return true
		}
	}
	return false
}

// addFiles checks each log that it copies. The counts come first, so that the logs have all that is in them. Records may
// expire meanwhile, so the history and the recalls come after them: those then have the gap, or the passes.
func (l *Ledger) addFiles(ctx context.Context, w *backup.Writer, folder string) error {
	addLog := func(name string, log *archive.Log) error {
		return log.EachFile(func(file string, content *io.SectionReader) error {
			return w.Add(path.Join(folder, name, file), content)
		})
	}
	totals, err := durable.Encode(totalsFormat, l.totals.Load().begun(notBegun))
	if err := errors.Join(err, w.AddBytes(path.Join(folder, totalsName), totals), l.addSeed(ctx, w, folder)); err != nil {
		return err
	}
	if err := addLog(recordsName, l.records); err != nil {
		return err
	}
	var history []byte
	var holds map[plan.Version]*recall
	l.awaitTurn(ctx, func() {
		holds = maps.Clone(l.recalls)
		history, err = durable.Encode(historyFormat, l.history)
	})
	if err := errors.Join(err, ctx.Err(), w.AddBytes(path.Join(folder, historyName), history)); err != nil {
		return err
	}
	for v, hold := range holds {
		if err := addLog(recallsName+string(v), hold.Log); err != nil {
			return err
		}
	}
	for _, segment := range l.labels.Segments() {
		content, err := l.labels.Copy(segment)
		if err == nil && content != nil {
			err = w.AddBytes(path.Join(folder, labelsName, filepath.Base(l.labels.Path(segment.End))), content)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Restore adds an extracted backup to a ledger that is not open. The old index goes first, and the history and the new
// index come last, so a ledger that is opened after any share of it vouches for nothing that it lacks.
func Restore(from, to string) error {
	logs, err := archivesIn(from), errors.Join(removeIndex(to), restoreTotals(from, to), restateCorrections(from, to))
	damage := map[string][]seglog.Hole{}
	for i := 0; err == nil && i < len(logs); i++ {
		saved, own := filepath.Join(from, logs[i]), filepath.Join(to, logs[i])
		if damage[logs[i]], err = archive.Mend(own, saved, segmentSize); err == nil {
			err = backup.MoveIn(saved, own)
		}
	}
	if err == nil {
		err = backup.MoveIn(filepath.Join(from, labelsName), filepath.Join(to, labelsName))
	}
	if err == nil { // the ledger's own copies of the rest may be damaged
		err = backup.MoveIn(filepath.Join(from, labelsName), filepath.Join(to, foundName, rand.Text()))
	}
	if err == nil {
		err = durable.Save(damagePath(from), damageFormat, damage[recordsName])
	}
	if err != nil {
		return err
	}
	history := filepath.Join(to, historyName)
	if err := os.Link(history, filepath.Join(to, replacedPrefix+rand.Text())); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := errors.Join(durable.Sync(to), os.Rename(filepath.Join(from, historyName), history), durable.Sync(to)); err != nil {
		return err
	}
	return installSeed(from, to)
}

const damageFormat = 1

// damagePath has the holes that a restore has met in the records. Loading the index removes it.
func damagePath(dir string) string { return filepath.Join(dir, indexName, "damage") }

// meetDamage reads those files again, since nothing counts them. A trace would else name a gap that the restore has mended.
func (l *Ledger) meetDamage(ctx context.Context) {
	var holes []seglog.Hole
	if durable.Load(damagePath(l.Dir), damageFormat, &holes) == nil {
		_, _ = l.records.Blocks(ctx, seglog.Position{}, holes) // takeStock reports a failure
	}
}

// replacedPrefix names the histories that a backup's has taken the place of.
const replacedPrefix = "replaced-history-"

// mergeReplaced takes in what the agent knew before a restore, as it would another agent's history. It must come before any
// record is counted, since that needs the starts of their boots. It needs the turn.
func (l *Ledger) mergeReplaced() error {
	names, _ := fs.Glob(os.DirFS(l.Dir), replacedPrefix+"*") // the pattern is sound
	for _, name := range names {
		own, path := newHistory(), filepath.Join(l.Dir, name)
		if err := durable.Load(path, historyFormat, own); err != nil && !errors.Is(err, durable.ErrDamaged) {
			return err
		}
		l.mergeHistory(own)
		l.history.Cut = cmp.Or(own.Cut, l.history.Cut)
		for v, ends := range own.RecallEnds {
			l.history.RecallEnds[v] = append(l.history.RecallEnds[v], ends...)
		}
		l.checkRecalls()
		l.history.Name, l.history.revision = mathrand.Uint64()|1, mathrand.Uint64() // which ends the cursors of feeds
		if l.saveHistory() == nil {                                                 // or else the next start does this again
			_ = os.Remove(path)
		}
	}
	return nil
}

// archivesIn returns the names of a ledger's logs of records.
func archivesIn(dir string) []string {
	logs := []string{recordsName}
	holds, _ := os.ReadDir(filepath.Join(dir, recallsName)) // most ledgers have none
	for _, hold := range holds {
		logs = append(logs, recallsName+hold.Name())
	}
	return logs
}

func removeIndex(dir string) error {
	return errors.Join(os.RemoveAll(filepath.Join(dir, snapshotName)), os.RemoveAll(filepath.Join(dir, indexName)), durable.MkdirAll(dir), durable.Sync(dir))
}
