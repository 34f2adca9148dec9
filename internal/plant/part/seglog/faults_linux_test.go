package seglog

import (
	"os"
	"testing"
)

// withLastSegment opens the log again, with another file in the place of its last segment.
func withLastSegment(t *testing.T, l *Log, target string) *Log {
	last := l.Path(l.End())
	check(t, os.Remove(last))
	check(t, os.Symlink(target, last))
	return open(t, l.dir, "x")
}

func TestASegmentThatCannotBeReadIsDamageAndNoTornTail(t *testing.T) {
	// Nothing is mapped at address 0, so reading there gives an I/O error.
	expect(t, withLastSegment(t, open(t, t.TempDir(), "abcd"), "/proc/self/mem"), Position{}, "abc?x")
}

func TestALogOpensAlthoughItsTailCannotBeCutOrSynced(t *testing.T) {
	expect(t, withLastSegment(t, open(t, t.TempDir(), "abcd"), os.DevNull), Position{}, "abcx")
}
