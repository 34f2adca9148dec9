package replica

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/platform/boltfile"

	bolt "go.etcd.io/bbolt"
	pb "go.etcd.io/raft/v3/raftpb"
)

func sampleDisk(t *testing.T) (*disk, image) {
	t.Helper()
	d, log := &disk{dir: t.TempDir(), size: 3}, founding([]byte(strings.Repeat("state", 2000)))
	for _, item := range numbered(strings.Repeat("x", 200), 60) {
		log.Entries = append(log.Entries, entry{2, []byte(item)})
	}
	if err := d.replace(log, ""); err != nil {
		t.Fatal(err)
	}
	return d, log
}

func TestDiskFollowsTheLog(t *testing.T) {
	d, log := sampleDisk(t)
	want := image{History: log.History, Term: 3, Commit: 9, Snapshot: snapshot{position{2, 9}, []byte("later")}, Entries: []entry{{3, []byte("new")}}}
	// The entry arrives while the snapshot is being written, and an older snapshot comes too late.
	err := errors.Join(d.prepare(want.Snapshot), d.save([]write{{term: 3, commit: 9, entries: want.raftEntries()}}), d.switchOver())
	d.dropNext()
	err = errors.Join(err, d.prepare(snapshot{position{2, 5}, []byte("earlier")}), d.switchOver())
	d.close()
	if got, readErr := d.read(); err != nil || readErr != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v, %v", got, err, readErr)
	}
}

// bbolt syncs a save's pages, and then writes and syncs one of its two roots. A power cut can tear either write.
func TestATornSaveLeavesTheLogBeforeItOrAfterIt(t *testing.T) {
	const sector = 512
	d, log := sampleDisk(t)
	before, errBefore := os.ReadFile(d.path())
	longer := log
	longer.Entries = append(slices.Clip(log.Entries), entry{2, []byte(strings.Repeat("large", 5000))})
	errSave := d.save([]write{{term: log.Term, commit: log.Commit, entries: longer.raftEntries()[len(log.Entries):]}})
	d.close()
	after, err := os.ReadFile(d.path())
	if err := errors.Join(errBefore, errSave, err); err != nil {
		t.Fatal(err)
	}
	before = append(before, make([]byte, len(after)-len(before))...)
	check := func(how string, file []byte) {
		err := os.WriteFile(d.path(), file, 0o600)
		if got, readErr := d.read(); err != nil || readErr != nil || !reflect.DeepEqual(got, log) && !reflect.DeepEqual(got, longer) {
			t.Fatalf("with %s, the log has %d entries: %v, %v", how, len(got.Entries), err, readErr)
		}
	}
	roots, random := 2*os.Getpagesize(), rand.New(rand.NewPCG(1, 0))
	for range 100 {
		file := slices.Clone(before)
		for at := roots; at < len(file); at += sector {
			if random.IntN(2) == 0 {
				copy(file[at:at+sector], after[at:])
			}
		}
		check("torn pages", file)
	}
	for at := range roots {
		if before[at] != after[at] {
			check("a torn root", slices.Concat(after[:at], before[at:roots], after[roots:]))
		}
	}
}

func TestDamageNeverGivesAnotherLog(t *testing.T) {
	d, want := sampleDisk(t)
	d.close()
	clean, err := os.ReadFile(d.path())
	if err != nil {
		t.Fatal(err)
	}
	random, noticed := rand.New(rand.NewPCG(1, 2)), 0
	for i := range 600 {
		data, at := slices.Clone(clean), random.IntN(len(clean))
		switch i % 3 {
		case 0:
			data[at] ^= 1 << random.IntN(8)
		case 1:
			clear(data[at:min(at+4096, len(data))])
		default:
			data = data[:at]
		}
		if err := os.WriteFile(d.path(), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if got, err := d.read(); errors.Is(err, errDamaged) {
			noticed++
		} else if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("damage %d at %d: got another log, or %v", i, at, err)
		}
	}
	if noticed == 0 {
		t.Error("no damage was noticed")
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	d, _ := sampleDisk(t)
	d.header.Format++
	if err := d.save([]write{{term: 9}}); err != nil {
		t.Fatal(err)
	}
	d.close()
	if _, err := d.read(); err == nil || errors.Is(err, errDamaged) || !strings.Contains(err.Error(), "upgrade") {
		t.Errorf("a newer file: %v", err)
	}
	if _, _, err := applyEntry(&list{}, envelop(kindMark+1, ticket{}, nil)); err == nil {
		t.Error("a newer entry was applied")
	}
}

// spoil changes the closed file, and returns what a read then gives.
func spoil(t *testing.T, d *disk, change func(pages [][]byte)) (image, error) {
	t.Helper()
	data, err := os.ReadFile(d.path())
	if err == nil {
		change(slices.Collect(slices.Chunk(data, os.Getpagesize())))
		err = os.WriteFile(d.path(), data, 0o600)
	}
	if err != nil {
		t.Fatal(err)
	}
	return d.read()
}

func TestPageThatLeadsToItselfIsDamage(t *testing.T) {
	d, _ := sampleDisk(t)
	d.close()
	_, err := spoil(t, d, func(pages [][]byte) {
		for _, page := range pages {
			if binary.NativeEndian.Uint16(page[8:]) == 1 { // a branch
				copy(page[24:32], page[:8]) // its first child, and its own number
			}
		}
	})
	if !errors.Is(err, errDamaged) {
		t.Errorf("got %v", err)
	}
}

// bbolt falls back to its other root without a word, so this damage makes an old disk, which the boot rule allows for.
func TestDamagedRootGivesAWholeEarlierLog(t *testing.T) {
	d, want := sampleDisk(t)
	err := d.save([]write{{term: 3, commit: 1, entries: []*pb.Entry{{Term: new(uint64(3)), Index: new(uint64(9))}}}})
	if d.close(); err != nil {
		t.Fatal(err)
	}
	// Transactions use the two roots in turn, and this was the third.
	if got, err := spoil(t, d, func(pages [][]byte) { clear(pages[1]) }); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %d entries, and %v", len(got.Entries), err)
	}
}

func TestALoneReplicaKeepsItsLastChangeThroughDamageToEitherRoot(t *testing.T) {
	for root := range 2 {
		d, want := &disk{dir: t.TempDir(), size: 1}, founding([]byte("state"))
		err := d.replace(want, "")
		want.Entries = []entry{{1, []byte("acknowledged")}}
		err = errors.Join(err, d.save([]write{{term: 1, commit: 1, entries: want.raftEntries()}}))
		if d.close(); err != nil {
			t.Fatal(err)
		}
		if got, err := spoil(t, d, func(pages [][]byte) { clear(pages[root]) }); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("without root %d: got %d entries, and %v", root, len(got.Entries), err)
		}
	}
}

// Releases 1 and 2 refuse any format above 1, and would drop the parts of the state that they do not know.
func TestALogIsWrittenInAFormatThatOlderReleasesRefuse(t *testing.T) {
	d, _ := sampleDisk(t)
	d.close()
	var h header
	err := boltfile.View(d.path(), func(tx *bolt.Tx) error {
		data, err := get(tx, headerRecord)
		return errors.Join(err, json.Unmarshal(data, &h))
	})
	if err != nil || h.Format <= 1 {
		t.Errorf("the header is %+v, %v", h, err)
	}
}
