package knownissue

import "testing"

type outcome struct{ failed, skipped bool }

func (o *outcome) Helper()               {}
func (o *outcome) Fatalf(string, ...any) { o.failed = true }
func (o *outcome) Skipf(string, ...any)  { o.skipped = true }

func TestABugThatShowsIsSkippedAndOneThatIsGoneFails(t *testing.T) {
	for right, want := range map[bool]outcome{false: {skipped: true}, true: {failed: true}} {
		var got outcome
		Expect(&got, right, "seen")
		if got != want {
			t.Errorf("right=%v: %+v, want %+v", right, got, want)
		}
	}
}
