package join

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/knownissue"
)

func TestALabelNeedsNoTimeForAPartThatSevenModelsViewTenTimes(t *testing.T) {
	const models = 7
	needsTime := func(views int) bool {
		c := newCounted()
		for n := range models * views {
			r := paired("A1", start.Add(time.Duration(n)*25*time.Millisecond), false, false)
			r.Model = fleet.ModelName(fmt.Sprint("m", n%models))
			if _, err := c.Judge(&r, 0); err != nil {
				t.Fatal(err)
			}
		}
		return c.take(t, part.Label{Part: "A1"}, start.Add(time.Minute)).Doubt == NoRest
	}
	if needsTime(9) {
		t.Fatal("a label needs its time after 63 views")
	}
	needs := needsTime(10)
	knownissue.Expect(t, !needs, "after 70 views, a label needs its time: %t", needs)
}
