package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
	"kestrel/internal/site/ledger/coverage"
)

const (
	// A segment has three groups, and a group about 13 blocks.
	testSegment = 2*groupSize + 1000
	perBlock    = 20
)

var shift = time.Date(2026, 3, 2, 6, 0, 0, 0, time.UTC)

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func id(n int) string { return fmt.Sprintf("%d-%s", n, strings.Repeat("x", 1000)) }

// block n has the parts of minute n, by the version of its hour. They are padded, as a controller may send them.
func block(n int) []byte {
	at, records := shift.Add(time.Duration(n)*time.Minute), make([]part.Record, perBlock)
	for i := range records {
		records[i] = part.Record{ID: id(n*perBlock+i) + " ", Time: at, Version: plan.Version(fmt.Sprint("v", n/60))}
	}
	return part.EncodeBlock(part.Header{Node: "p01/l01/n1", Boot: 7, Seq: uint64(n), Sealed: at, Uptime: at.Sub(shift) + time.Second}, records)
}

func logOf(t *testing.T, blocks int) *Log {
	l := must(Open(t.TempDir(), testSegment))
	t.Cleanup(func() { check(l.Close()) })
	for n := range blocks {
		check(l.Append(block(n)))
	}
	return l
}

// nextDraft seals, and then merges all but the last sealed file.
func nextDraft(t *testing.T, l *Log) *Draft {
	if d := must(l.Seal(t.Context())); d != nil || len(l.files) == 0 {
		return d
	}
	last := l.files[len(l.files)-1].end()
	return must(l.Merge(t.Context(), func(f File) int64 { return int64(f.End.Segment / last.Segment) }, maxFile))
}

func sealAll(t *testing.T, l *Log) *Log {
	for d := nextDraft(t, l); d != nil; d = nextDraft(t, l) {
		check(l.Commit(d))
	}
	return l
}

func read(l *Log, from seglog.Position) []seglog.Entry { return collect(l.Read(from)) }

func collect(reader iter.Seq2[seglog.Entry, error]) (entries []seglog.Entry) {
	for entry, err := range reader {
		entries = append(entries, must(entry, err))
	}
	return entries
}

func same(a, b []seglog.Entry) bool {
	return slices.EqualFunc(a, b, func(a, b seglog.Entry) bool {
		return bytes.Equal(a.Data, b.Data) && a.Hole() == b.Hole() && a.Damaged == b.Damaged
	})
}

func numbers(entries []seglog.Entry) (blocks []int) {
	for _, e := range entries {
		if !e.Damaged {
			blocks = append(blocks, int(must(part.DecodeHeader(e.Data)).Seq))
		}
	}
	return blocks
}

func search(t *testing.T, s Snapshot, q Query) (blocks []int) {
	check(Search(t.Context(), s, q, numbers, func(some []int) error { blocks = append(blocks, some...); return nil }))
	return blocks
}

func TestEntriesKeepTheirPositionsThroughSealsAndMerges(t *testing.T) {
	l := logOf(t, 100)
	want, before := read(l, seglog.Position{}), l.Snapshot()
	readers := []iter.Seq2[seglog.Entry, error]{l.Read(seglog.Position{})}
	for d := nextDraft(t, l); d != nil; d = nextDraft(t, l) {
		check(l.Commit(d))
		readers = append(readers, l.Read(seglog.Position{}))
	}
	for i, reader := range readers {
		if !same(collect(reader), want) {
			t.Errorf("a reader that began before step %d gets other entries", i)
		}
	}
	if files := l.Files(); len(files) != 3 || len(must(os.ReadDir(l.dir))) != 3 || !files[1].Sealed() {
		t.Fatalf("the files are %v", files)
	}
	if !slices.Equal(search(t, before, Query{}), numbers(want)) {
		t.Error("a search that began earlier lacks blocks")
	}
	for _, l := range []*Log{l, must(Open(l.dir, testSegment))} {
		for i := 0; i < len(want); i += 3 {
			if !same(read(l, want[i].Next), want[i+1:]) || !l.Has(want[i].Next) {
				t.Fatalf("the entries after number %d have changed", i)
			}
		}
		if holes := l.TakeHoles(); len(holes) > 0 {
			t.Errorf("the log has the holes %v", holes)
		}
	}
}

// folder is the files in one, by name.
type folder map[string][]byte

func folderOf(l *Log) folder {
	files := folder{}
	for _, entry := range must(os.ReadDir(l.dir)) {
		files[entry.Name()] = must(os.ReadFile(filepath.Join(l.dir, entry.Name())))
	}
	return files
}

func (f folder) open(t *testing.T) *Log {
	dir := t.TempDir()
	for name, data := range f {
		check(os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
	l := must(Open(dir, testSegment))
	t.Cleanup(func() { check(l.Close()) })
	return l
}

// crashes commits a draft, and returns every folder that a crash on the way can leave: before the rename, those with any
// share of the draft, and after it, those in which any of the removals has not reached the disk.
func crashes(l *Log, d *Draft) (undone, done []folder) {
	before, draft := folderOf(l), filepath.Base(d.file.path)
	for _, size := range []int{0, len(before[draft]) / 2, len(before[draft])} {
		cut := maps.Clone(before)
		cut[draft] = cut[draft][:size]
		undone = append(undone, cut)
	}
	check(l.Commit(d))
	done = []folder{folderOf(l)}
	for name, data := range before {
		if _, kept := done[0][name]; kept || name == draft {
			continue
		}
		for _, without := range done {
			with := maps.Clone(without)
			with[name] = data
			done = append(done, with)
		}
	}
	return undone, done
}

func TestACrashAtAnyPointOfASealOrMergeLosesAndRepeatsNothing(t *testing.T) {
	l := logOf(t, 115)
	want, points := read(l, seglog.Position{}), 0
	for d := nextDraft(t, l); d != nil; d = nextDraft(t, l) {
		undone, done := crashes(l, d)
		for _, left := range append(undone, done...) {
			after := left.open(t)
			if !same(read(after, seglog.Position{}), want) || !same(read(sealAll(t, after), seglog.Position{}), want) {
				t.Fatalf("the entries differ after a crash that left %v", slices.Sorted(maps.Keys(left)))
			}
			if n := len(must(os.ReadDir(after.dir))); n != 3 {
				t.Fatalf("%d files stay after a crash that left %v", n, slices.Sorted(maps.Keys(left)))
			}
			points++
		}
	}
	if points != 4*5+11 {
		t.Errorf("four seals and a merge of three had %d points", points)
	}
}

func TestACrashAtAnyPointOfACopyLeavesAllOfTheFileOrNone(t *testing.T) {
	source, l := sealAll(t, logOf(t, 100)), logOf(t, 0)
	check(l.Append(block(500)))
	file := source.Files()[0]
	copied := search(t, source.Snapshot().Between(file.Start, file.End), Query{})
	undone, done := crashes(l, must(l.Copy(file.Bytes())))
	beforeRotation := maps.Clone(done[0])
	maps.DeleteFunc(beforeRotation, func(_ string, data []byte) bool { return len(data) == 0 })
	for i, left := range slices.Concat(undone, done, []folder{beforeRotation}) {
		want := []int{500, 501}
		if i >= len(undone) {
			want = slices.Insert(want, 1, copied...)
		}
		after := left.open(t)
		check(errors.Join(after.Append(block(501)), after.RotateAfter(0)))
		entries := read(after, seglog.Position{})
		if !slices.Equal(numbers(entries), want) || !same(read(sealAll(t, after), entries[len(entries)/2].Next), entries[len(entries)/2+1:]) {
			t.Errorf("crash %d leaves the blocks %v", i, numbers(entries))
		}
	}
}

func TestACopyWithAnyWrongByteIsRefused(t *testing.T) {
	source, l := logOf(t, 2), logOf(t, 0)
	check(source.RotateAfter(0))
	data := must(io.ReadAll(sealAll(t, source).Files()[0].Bytes()))
	for at := 0; at < len(data); at += 7 {
		wrong := bytes.Clone(data)
		wrong[at] ^= 0x40
		for _, sent := range [][]byte{wrong, data[:at]} {
			if _, err := l.Copy(bytes.NewReader(sent)); !errors.Is(err, durable.ErrDamaged) {
				t.Fatalf("%d bytes of %d, wrong at %d, gave %v", len(sent), len(data), at, err)
			}
		}
	}
	if left := folderOf(l); len(left) > 0 {
		t.Errorf("%d files are left", len(left))
	}
}

func TestASearchReadsOnlyTheGroupsThatMayFit(t *testing.T) {
	l := logOf(t, 200)
	check(l.RotateAfter(0))
	sealAll(t, l)
	minute := func(n int) Want {
		at := shift.Add(time.Duration(n) * time.Minute)
		return Want{From: at, To: at}
	}
	for name, test := range map[string]struct {
		Query
		wrong part.ClockError
		needs []int
		most  int
	}{
		"ids":           {Query: Query{Any: []Want{{ID: id(0)}, {ID: id(77*perBlock + 3)}, {ID: id(199 * perBlock)}}}, needs: []int{0, 77, 199}, most: 42},
		"unknown id":    {Query: Query{Any: []Want{{ID: "none"}}}},
		"id at no time": {Query: Query{Any: []Want{{ID: id(0), From: minute(100).From}}}},
		"version":       {Query: Query{Version: "v1"}, needs: []int{60, 90, 119}, most: 86},
		"other version": {Query: Query{Version: "v9"}},
		"time":          {Query: Query{Any: []Want{minute(130)}}, needs: []int{130}, most: 14},
		"slow clock":    {Query: Query{Any: []Want{minute(130)}}, wrong: part.ClockError{Behind: time.Hour}, needs: []int{69, 130}, most: 90},
		"fast clock":    {Query: Query{Any: []Want{minute(130)}}, wrong: part.ClockError{Behind: -time.Hour}, needs: []int{130, 191}, most: 90},
		"unknown clock": {Query: Query{Any: []Want{minute(999)}}, wrong: part.ClockError{Unknown: true}, needs: []int{0, 199}, most: 200},
	} {
		test.Clocks = func(fleet.NodeID, uint64, coverage.Point) part.ClockError { return test.wrong }
		got := search(t, l.Snapshot(), test.Query)
		if len(got) > test.most || !slices.IsSorted(got) || slices.ContainsFunc(test.needs, func(n int) bool { return !slices.Contains(got, n) }) {
			t.Errorf("%s: read the blocks %v", name, got)
		}
	}
}

func TestEveryIDIsFoundAfterAMergeOfSeveralPasses(t *testing.T) {
	const blocks = bucketsPerPass * perBucket / part.MaxBlock * 2
	l, records := logOf(t, 0), make([]part.Record, part.MaxBlock)
	for n := range blocks {
		for i := range records {
			records[i] = part.Record{ID: fmt.Sprint(n*len(records) + i), Time: shift}
		}
		check(l.Append(part.EncodeBlock(part.Header{Node: "p01/l01/n1", Boot: 7, Seq: uint64(n), Sealed: shift}, records)))
	}
	check(errors.Join(l.RotateAfter(0), l.Append(block(blocks)), l.RotateAfter(0)))
	f := sealAll(t, l).files[0]
	stored, derived := must(f.keys(nil, 0, 1<<hashBits)), must(f.keysFromRecords(nil, 0, 1<<hashBits))
	slices.Sort(derived)
	if len(f.Segments) < 2 || len(derived) != blocks*part.MaxBlock || !slices.Equal(stored, slices.Compact(derived)) {
		t.Fatalf("%d segments have %d keys of %d", len(f.Segments), len(stored), len(derived))
	}
	for i := 0; i < len(stored); i += 97 {
		if k := stored[i]; !slices.Contains(must(f.keys(nil, k.hash(), k.hash()+1)), k) {
			t.Fatalf("key %d is in the wrong bucket", i)
		}
	}
}

func TestDamageAnywhereCostsAGroupAtMostAndNeverHidesAnID(t *testing.T) {
	sound := sealAll(t, logOf(t, 85))
	files, name, random := folderOf(sound), sound.files[0].name(), rand.New(rand.NewPCG(1, 2))
	size, table := len(files[name]), int(sound.files[0].table)
	places := []int{0, 20, size - 20, size - 1}
	for n := range sound.files[0].extents() {
		slot := files[name][table+n*slotSize:]
		places = append(places, table+n*slotSize+random.IntN(slotSize), int(order.Uint64(slot))+random.IntN(int(order.Uint32(slot[8:]))))
	}
	for _, at := range places {
		files[name][at]++
		l := files.open(t)
		files[name][at]--
		for range 2 {
			left := numbers(read(l, seglog.Position{}))
			holes := l.TakeHoles()
			vouched := coverage.Map{}.Lacking(must(l.Blocks(t.Context(), seglog.Position{}, holes)))
			if len(left) < 85-14 || (len(left) < 85) != (len(holes) == 1) || int(vouched) != len(left) {
				t.Fatalf("damage at %d leaves %d blocks and the holes %v, and the log vouches for %d", at, len(left), holes, vouched)
			}
			for i := 0; i < len(left); i += 9 {
				if !slices.Contains(search(t, l.Snapshot(), Query{Any: []Want{{ID: id(left[i] * perBlock)}}}), left[i]) {
					t.Fatalf("damage at %d hides block %d", at, left[i])
				}
			}
			check(l.Scrub(func(int) error { return nil }))
			if f := sealAll(t, l).files[0]; f.verify(f.Groups, func(int) error { return nil }) != nil {
				t.Fatalf("damage at %d has not been mended", at)
			}
		}
	}
}

func TestAFileThatIsRemovedWhileOpenIsWrittenAgain(t *testing.T) {
	l := sealAll(t, logOf(t, 85))
	want := read(l, seglog.Position{})
	check(errors.Join(os.Remove(l.files[0].path), l.Scrub(func(int) error { return nil })))
	if !same(read(folderOf(sealAll(t, l)).open(t), seglog.Position{}), want) {
		t.Error("the entries differ")
	}
}

func TestAPositionWithinAnEntryMakesNoHole(t *testing.T) {
	l := sealAll(t, logOf(t, 40))
	all := read(l, seglog.Position{})
	for _, i := range []int{3, 35} {
		within := all[i].Next
		within.Offset -= 100
		if got, holes := read(l, within), l.TakeHoles(); !same(got, all[i:]) || len(holes) > 0 {
			t.Errorf("entry %d leads to the blocks %v and the holes %v", i, numbers(got), holes)
		}
	}
}

func TestACopyOfALogIsWholeAlthoughItsFilesAreMergedMeanwhile(t *testing.T) {
	l := logOf(t, 115)
	check(l.Commit(nextDraft(t, l)))
	want, copied := read(l, seglog.Position{}), folder{}
	check(l.EachFile(func(name string, content *io.SectionReader) error {
		sealAll(t, l)
		copied[name] = must(io.ReadAll(content))
		return nil
	}))
	if !same(read(copied.open(t), seglog.Position{}), want) {
		t.Errorf("the files %v have other entries", slices.Sorted(maps.Keys(copied)))
	}
}

func TestAFileOfANewerReleaseIsRefused(t *testing.T) {
	dir := t.TempDir()
	check(os.WriteFile(filepath.Join(dir, fmt.Sprintf(nameLayout, 1, 1, 1, format+1)), nil, 0o600))
	if _, err := Open(dir, testSegment); err == nil || !strings.Contains(err.Error(), "run a newer kestrel") {
		t.Errorf("got %v", err)
	}
}

func TestAFileThatIsWrittenAgainClaimsOnlyTheBlocksThatAreLeft(t *testing.T) {
	l := sealAll(t, logOf(t, 85))
	check(errors.Join(os.Truncate(l.files[0].path, l.files[0].table+int64(l.files[0].extents()*slotSize)), l.Scrub(func(int) error { return nil })))
	holes, left := sealAll(t, l).TakeHoles(), numbers(read(l, seglog.Position{}))
	claimed := coverage.Map{}.Lacking(must(l.Blocks(t.Context(), seglog.Position{}, nil)))
	if len(left) == 85 || int(claimed) != len(left) || len(holes) == 0 {
		t.Errorf("the files claim %d blocks and have %d, and the holes are %v", claimed, len(left), holes)
	}
}
