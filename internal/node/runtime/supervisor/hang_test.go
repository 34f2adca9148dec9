package supervisor

import (
	"testing"
	"time"
)

func TestOnlyARunnersOwnTimeCountsTowardsAHang(t *testing.T) {
	before := activity{busy: true, cpu: time.Second}
	for name, c := range map[string]struct {
		after activity
		want  time.Duration
	}{
		"asleep or frozen":         {activity{cpu: time.Second}, lookInterval},
		"computing on four cores":  {activity{busy: true, cpu: time.Second + 4*lookInterval}, lookInterval},
		"given half a processor":   {activity{busy: true, cpu: time.Second + lookInterval/2}, lookInterval / 2},
		"starved, or at the disk":  {activity{busy: true, cpu: time.Second}, 0},
		"a busy thread has exited": {activity{busy: true}, 0},
	} {
		if got := ownTime(before, c.after); got != c.want {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
