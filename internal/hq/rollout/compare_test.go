package rollout

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

var (
	diffMu sync.Mutex
	diffs  = map[string]int{}
)

func TestMain(m *testing.M) {
	code := m.Run()
	for _, k := range slices.Sorted(maps.Keys(diffs)) {
		fmt.Printf("%8d %s\n", diffs[k], k)
	}
	os.Exit(code)
}

func count(format string, args ...any) {
	diffMu.Lock()
	diffs[fmt.Sprintf(format, args...)]++
	diffMu.Unlock()
}

func compareHolds(s *State, req Request) {
	held := func(old bool) (map[plan.Hold]bool, *State) {
		oldRules = old
		defer func() { oldRules = false }()
		next, _, _ := s.Enact(req)
		set := map[plan.Hold]bool{}
		for _, h := range next.Holds {
			if h.Ended == 0 && !slices.Contains(s.Holds, h) && !h.Alarm() {
				set[h.Hold] = true
			}
		}
		return set, next
	}
	old, _ := held(true)
	now, next := held(false)
	count("commands")
	both := maps.Clone(old)
	maps.Copy(both, now)
	for h := range both {
		count("waits")
		if old[h] == now[h] {
			continue
		}
		line := fleet.LineID(h.Scope)
		r, place := s.Occupant(fleet.TrackID{Line: line})
		if r == nil {
			r, place = next.Occupant(fleet.TrackID{Line: line})
		}
		why := "other"
		switch {
		case place.Back:
			why = "way back"
		case next.WithdrawnIn(line.Plant(), h.Version):
			why = "withdrawn in plant"
		case r == nil:
			why = "no rollout"
		case s.SameFiles(s.StandingOf(fleet.TrackID{Line: line}).Fallback.Version, h.Version):
			why = "serves the files"
		default:
			why = fmt.Sprintf("wave=%d/%d waived=%d place=%d,%d finished=%t/%t", r.Wave(), len(r.Spec.Waves), r.Waived, place.First, place.Live, slices.Contains(next.Rollouts[r.Version].Finished, line.Plant()), len(next.Rollouts[r.Version].Finished) > 0)
		}
		count("WAIT old=%t %T: %s", old[h], req.Command, why)
	}
}
