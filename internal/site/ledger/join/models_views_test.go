package join

import (
	"fmt"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/part"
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
		return c.take(t, part.Label{Part: "A1"}, start.Add(time.Minute)).LabelDoubt == NoRest
	}
	for views, want := range map[int]bool{9: false, 10: false, maxViews: false, maxViews + 1: true} {
		if needs := needsTime(views); needs != want {
			t.Errorf("after %d views by each model, a label needs its time: %t", views, needs)
		}
	}
}

func TestAFindingCountsTheViewsOfAllModels(t *testing.T) {
	c := newCounted()
	var last part.Finding
	c.Changed = func(change Change) {
		if f, news := change.Finding(); news && f.Model == "top" {
			last = f
		}
	}
	for n, model := range []fleet.ModelName{"top", "bore", "bore"} {
		r := paired("A1", start.Add(time.Duration(n)*time.Second), false, false)
		r.Model = model
		if _, err := c.Judge(&r, 0); err != nil {
			t.Fatal(err)
		}
		c.take(t, part.Label{Part: "A1", Defective: true}, start.Add(time.Minute))
		if last.Views != n+1 || last.OnlyViews != (n == 2) {
			t.Errorf("after %d views the finding is %+v", n+1, last)
		}
	}
}
