package tracker

import (
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/hq/rollout"
)

func TestPlanForecastsWhatAWeeksLabelsWillShow(t *testing.T) {
	for _, c := range []struct {
		perHour      float64
		scarce, want string
	}{
		{100, "ask", ""},
		{5, "ask", "a week's labels of all lines together would rule out only a loss of over 6%: a person must then decide, unless the file says"},
		{5, "relax", "the file settles for that"},
		{0.001, "relax", "no loss at all: a person must then decide"},
	} {
		h := shopOnV1(t)
		h.publish("v2", "shaft")
		h.tracker.follow(h.s)
		h.tracker.paces = rollout.ByTrack[rollout.Pace]{"": {"p01/l01": {Parts: 100_000, Defects: c.perHour}}}
		spec, err := rollout.ParseSpec("rollout.yaml", fmt.Appendf(nil, "{version: v2, waves: [{on: p01}], gate: {scarce_defects: %s}}", c.scarce))
		if err != nil {
			t.Fatal(err)
		}
		p, err := h.tracker.Preview(h.s, spec, h.now)
		warnings := strings.Join(p.Warnings, "\n")
		if err != nil || !strings.Contains(warnings, c.want) || c.want == "" && strings.Contains(warnings, "a week's") {
			t.Fatalf("%+v: %v, %s", c, err, warnings)
		}
		if settles := strings.Contains(c.want, "settles"); settles != (*p.Waves[0].Seconds == hopeless.Seconds()) {
			t.Errorf("%+v: the wave takes %.0f s", c, *p.Waves[0].Seconds)
		}
	}
}
