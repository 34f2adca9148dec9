package tracker

import (
	"testing"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/plan"
)

func TestStatusSaysThatALineMarksEverythingOnlyAsFarAsItsNodesDo(t *testing.T) {
	node := func(second plan.Version, uncapped, heard bool) (n account.Node) {
		n.Contact = account.Contact{Heard: heard, Limit: time.Minute}
		n.Report.Serving, n.Report.Second, n.Report.Uncapped = "v2", second, uncapped
		return n
	}
	marksEverything := node("v1", true, true)
	for name, c := range map[string]struct {
		nodes []account.Node
		want  blindSpot
	}{
		"both nodes do":           {[]account.Node{marksEverything, marksEverything}, blindSpot{marksAll, "v1"}},
		"one has no second slot":  {[]account.Node{node("", false, true), marksEverything}, blindSpot{someMarks, "v1"}},
		"the line has its cap":    {[]account.Node{node("v1", false, true)}, blindSpot{}},
		"the report is not fresh": {[]account.Node{node("v1", true, false)}, blindSpot{}},
	} {
		if got := uncapped(&account.Line{Nodes: c.nodes}); got != c.want {
			t.Errorf("if %s, status says %+v", name, got)
		}
	}
}
