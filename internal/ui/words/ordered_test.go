package words

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
)

func TestContainmentCountsFromTheFirstOrderHoweverLateItReachedTheLeader(t *testing.T) {
	saved := &api.Entry{Time: time.Unix(100, 0)}
	for ordered, want := range map[int64]string{60: "within 42s of the order", 101: "within 2.0s of the decision"} {
		r := api.Report{Decision: saved, Events: []*api.Entry{saved, {Ordered: time.Unix(ordered, 0)}}, Confirmed: time.Unix(102, 0)}
		r.Rollback.Done, r.Rollback.Nodes = true, 2
		if got := Containment(r).Text; !strings.HasSuffix(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}
