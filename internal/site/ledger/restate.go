package ledger

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"
	"slices"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
)

// A correction replaces only the labels that its agent had. One that was made on an empty disk would dispute the older ones
// that a restore brings back. So the restore writes it again, as one that has had them.

// corrections has those of a log, with their bindings, by line and id.
type corrections map[[2]string][]part.Entry

func subjectOf(e *part.Entry) [2]string { return [2]string{e.Line, part.NormalID(e.Part)} }

func readCorrections(dir string, wanted func(*part.Entry) bool) (corrections, error) {
	log, err := seglog.Open(dir, segmentSize)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	found := corrections{}
	for at := (seglog.Position{}); ; {
		entries, next, err := part.LoadLabels(log, at)
		if err != nil || len(entries) == 0 {
			return found, err
		}
		for _, e := range entries {
			if e.Correction && wanted(&e) {
				found[subjectOf(&e)] = append(found[subjectOf(&e)], e)
			}
		}
		at = next
	}
}

// restateCorrections must come before the ledger has the backup's labels. The next start adopts what it writes.
func restateCorrections(backup, ledger string) error {
	own, err := readCorrections(filepath.Join(ledger, labelsName), func(e *part.Entry) bool { return !e.Legacy() })
	if err != nil || len(own) == 0 {
		return err
	}
	saved, err := readCorrections(filepath.Join(backup, labelsName), func(e *part.Entry) bool { return own[subjectOf(e)] != nil })
	var entries []part.Entry
	for subject := range saved {
		entries = append(entries, restated(own[subject], saved[subject])...)
	}
	if err != nil || entries == nil {
		return err
	}
	log, err := seglog.Open(filepath.Join(ledger, foundName, rand.Text()), segmentSize)
	if err != nil {
		return err
	}
	return errors.Join(part.SaveLabels(log, entries), log.Close())
}

// restated returns a copy of each of an id's own corrections that is newer than all of the backup's. The copies keep their
// order among themselves, and are the same at both agents, so a repeated restore adds nothing.
func restated(own, saved []part.Entry) (copies []part.Entry) {
	isAmong := func(e part.Entry, all []part.Entry) bool {
		return slices.ContainsFunc(all, func(other part.Entry) bool {
			return other.Original().ID == e.Original().ID || e.Sending != 0 && e.Sending == other.Sending && e.SaysTheSame(other.Label)
		})
	}
	isOwn := func(e part.Entry) bool {
		return slices.ContainsFunc(own, func(other part.Entry) bool { return other.Original().ID == e.Original().ID })
	}
	if !slices.ContainsFunc(saved, func(e part.Entry) bool { return !isOwn(e) }) {
		return nil
	}
	var replaced []part.EntryID
	var newest int64
	for _, e := range saved {
		replaced, newest = append(replaced, e.Original().ID), max(newest, e.Received)
	}
	slices.SortFunc(replaced, func(a, b part.EntryID) int {
		return cmp.Or(cmp.Compare(a.Origin, b.Origin), cmp.Compare(a.Number, b.Number))
	})
	replaced = slices.Compact(replaced)
	// An origin's lower half names its run, and stays.
	mark := uint64(crc32.ChecksumIEEE(fmt.Append(nil, replaced))|1) << 32
	copied := func(id part.EntryID) part.EntryID { return part.EntryID{Origin: id.Origin ^ mark, Number: id.Number} }
	for _, e := range own {
		if isAmong(e, saved) || e.Received < newest {
			continue
		}
		after := slices.Concat(e.After, replaced, []part.EntryID{e.Original().ID})
		for _, id := range e.After {
			after = append(after, copied(id))
		}
		e.ID, e.After = copied(e.ID), after
		if e.Binds != nil {
			e.Binds = &part.Original{ID: copied(e.Binds.ID), Judged: e.Binds.Judged}
		}
		if e.Sending != 0 {
			e.Sending ^= mark
		}
		copies = append(copies, e)
	}
	return copies
}
