package node

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestOnlyManyLatePartsAreReportedAndOnlyWhileTheyLast(t *testing.T) {
	var i impairments
	var now time.Duration
	for _, c := range []struct {
		parts, lateEvery int
		want             health.Impairment
	}{
		{10, 1, ""}, {1000, 1000, ""}, {1000, 20, ""}, {200, 6, health.LateVerdicts}, {1000, 1, health.LateVerdicts}, {400, 1000, ""}, {20, 1, health.LateVerdicts},
	} {
		for part := range c.parts {
			now += 50 * time.Millisecond
			i.add(now, (part+1)%c.lateEvery == 0, false)
		}
		if got := i.standing(now); fmt.Sprint(got) != fmt.Sprintf("[%s]", c.want) {
			t.Errorf("after %+v: %q", c, got)
		}
	}
	if got := i.standing(now + 2*sharesLast); got != nil {
		t.Errorf("a line at rest: %q", got)
	}
}

func TestMatesThatDisagreeHideNoOtherImpairment(t *testing.T) {
	for _, other := range []health.Impairment{health.LateVerdicts, health.DoubtfulFrames, health.StandIn} {
		t.Run(string(other), func(t *testing.T) {
			n := node{slots: map[plan.Version]*slot{"v1": {}}, streams: map[fleet.ModelName]*stream{"": {}}}
			for range recentWeight {
				n.stream("").impairments.add(0, other == health.LateVerdicts, other == health.DoubtfulFrames)
			}
			reports := func(kind health.Impairment) bool {
				report := health.Node{Default: health.Track{Serving: "v1", Impairments: []health.Impairment{health.StandIn}}}
				n.addImpairments(0, &report)
				return strings.Contains(fmt.Sprint(report), string(kind))
			}
			alone := reports(other)
			n.slots["v1"].votes.differ = 1
			if !alone || !reports(health.LineMatesDisagree) {
				t.Fatalf("the node does not report %s, and then that its mate disagrees", other)
			}
			if !reports(other) {
				t.Errorf("%s is no longer reported", other)
			}
		})
	}
}
