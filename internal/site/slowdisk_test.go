package site

import (
	"testing"
	"time"
)

func TestADiskIsTooSlowOnlyWhileItsSyncsStaySlowOrOneHangs(t *testing.T) {
	var p diskProbe
	now := time.Hour
	syncs := func(count int, each time.Duration, want bool) {
		t.Helper()
		for range count {
			p.begin(now)
			p.end(now + each)
			now += each + probeEvery
		}
		if got := p.tooSlow(now); got != want {
			t.Fatalf("after %d syncs of %s, too slow is %t", count, each, got)
		}
	}
	syncs(10, 50*time.Millisecond, false)
	syncs(1, 8*time.Second, false)
	syncs(1, 0, false)
	syncs(4, 2*time.Second, true)
	syncs(1, 0, true)
	syncs(5, 0, false)
	if p.begin(now); p.tooSlow(now+time.Second) || !p.tooSlow(now+time.Minute) {
		t.Error("a sync that hangs is misjudged")
	}
}
