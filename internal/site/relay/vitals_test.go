package relay

import (
	"strings"
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

func TestVitalsCrossOnceForEachLeaderAndBounded(t *testing.T) {
	a := New(0, 1, 2, 1, Memory{})
	a.Take(0, firstPlan(), &plan.Signed{})
	a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{Tenure: 1})
	vitals := health.Vitals{ID: "p01/l09/n9", Seq: 1, Failure: health.Failure{Version: "v2", Words: strings.Repeat("x", 5000)}}
	exchange := func(seen, answering uint64) []health.Vitals {
		a.Hear(0, poll.Poll{Statement: poll.Statement{Report: health.Node{ID: "p01/l01/n1", Boot: 1}}, Seen: poll.View{Tenure: seen}, Vitals: vitals})
		e := a.Begin(0, nil, nil)
		a.Confirmed(0, e, health.Confirmation{Tenure: answering})
		return e.Report.Vitals
	}
	if sent := exchange(1, 1); len(sent) != 1 || sent[0].ID != "p01/l01/n1" || len(sent[0].Failure.Words) != health.MaxFailureWords {
		t.Errorf("at first it sends %.80v", sent)
	}
	if sent := append(exchange(1, 2), exchange(1, 2)...); len(sent) > 0 {
		t.Error("it sends them again, before the node has heard of a new leader")
	}
	if sent := exchange(2, 2); len(sent) != 1 {
		t.Error("a new leader does not get them")
	}
	vitals.Seq, vitals.Failure.Version = 2, "unplanned"
	if sent := exchange(2, 2); len(sent) != 1 || sent[0].Failure != (health.Failure{}) {
		t.Errorf("of a version that no plan names it sends %.80v", sent)
	}
}
