package rollout

import (
	"strings"
	"testing"
)

func TestALinesViewsNeedLevel1(t *testing.T) {
	s := founded(t, grid(1, 1))
	for cameras, level := range map[string]int{"spare_bytes: true": 0, "views: 2": 1, "views: {inspect: 2}": 1} {
		file := fleetFile(t, strings.Replace(grid(1, 1), "nodes:", "cameras: {"+cameras+"}, nodes:", 1))
		if change, _, err := s.Decide(request(ApplyFleet{File: file})); err != nil || change.Needs.Level != level {
			t.Errorf("%s needs %+v (%v)", cameras, change.Needs, err)
		}
	}
}
