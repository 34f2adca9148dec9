package archive

import (
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/site/backup"
)

// stored is a segment with some blocks. A restore gives a log another's segments, and parts of them.
type stored struct {
	number uint64
	tag    uint32
	blocks []int
}

// mergedLog returns a log whose first two segments are in one file.
func mergedLog(t *testing.T, segments ...stored) *Log {
	l := withSegments(logOf(t, 0), append(segments, stored{8, 1, []int{8}}, stored{9, 1, []int{9}})...)
	return sealAll(t, l)
}

func withSegments(l *Log, segments ...stored) *Log {
	for _, s := range segments {
		var blocks [][]byte
		for _, n := range s.blocks {
			blocks = append(blocks, block(n))
		}
		_, content := seglog.Encode(blocks)
		check(os.WriteFile(l.tail.Path(seglog.Position{Segment: s.number, Tag: s.tag}), content, 0o600))
	}
	return must(Open(l.dir, testSegment))
}

func hasBlocks(t *testing.T, dir string, want ...int) {
	t.Helper()
	if got := slices.Sorted(slices.Values(numbers(read(must(Open(dir, testSegment)), seglog.Position{})))); !slices.Equal(got, want) {
		t.Errorf("the log has the blocks %v, want %v", got, want)
	}
}

func TestACopyHasAllOfASegmentThatAMergedFileHasPartOf(t *testing.T) {
	l := withSegments(mergedLog(t, stored{1, 1, []int{1}}, stored{2, 1, []int{2}}), stored{2, 1, []int{2, 3}})
	dir := t.TempDir()
	check(l.EachFile(func(name string, content *io.SectionReader) error {
		return os.WriteFile(filepath.Join(dir, name), must(io.ReadAll(content)), 0o600)
	}))
	hasBlocks(t, dir, 1, 2, 3, 8, 9)
}

func TestARestoreKeepsBothOfTwoFilesWithOneName(t *testing.T) {
	own, saved := mergedLog(t, stored{1, 1, []int{1}}, stored{2, 1, []int{2}}), mergedLog(t, stored{1, 2, []int{3}}, stored{2, 1, []int{2}})
	for range 2 {
		staged := t.TempDir()
		check(os.CopyFS(staged, os.DirFS(saved.dir)))
		must(Mend(own.dir, staged, testSegment))
		check(backup.MoveIn(staged, own.dir))
		hasBlocks(t, own.dir, 1, 2, 3, 8, 9)
	}
}

func TestAMergeReplacesNoOtherFileWithItsName(t *testing.T) {
	l := withSegments(mergedLog(t, stored{1, 1, []int{1}}, stored{2, 1, []int{2}}), stored{1, 2, []int{4}}, stored{2, 1, []int{2, 3}})
	for d := must(l.Seal(t.Context())); d != nil; d = must(l.Seal(t.Context())) {
		check(l.Commit(d))
	}
	inputs := slices.DeleteFunc(slices.Clone(l.files), func(f *file) bool { return len(f.Segments) > 1 || f.end().Segment > 2 })
	check(l.Commit(must(l.merge(t.Context(), inputs))))
	hasBlocks(t, l.dir, 1, 2, 3, 4, 8, 9)
}
