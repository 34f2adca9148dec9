package ledger

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// A first tray of 100 parts through five cameras leaves the very same records, so only a setting could tell the two apart.
func TestACounterInItsFifthLapCountsEachVerdictAsAPart(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	a, start := p.agents[0], time.Now().Add(-5*time.Minute)
	for lap := range 5 {
		p.judge(0, 100, at(start.Add(time.Duration(lap)*time.Minute)))
	}
	p.expect(500, 0, 0, a)
}

func (p *plant) setCameras(cameras fleet.Cameras) {
	p.setPlan(func(next *plan.Plan) {
		next.Lines = slices.Clone(next.Lines)
		next.Lines[0].Cameras = cameras
	})
}

func TestWithItsViewsALineCountsEachPartOfAFirstTrayOnce(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.setCameras(fleet.Cameras{Views: 5})
	a, start := p.agents[0], time.Now().Add(-5*time.Minute)
	for camera := range 5 {
		p.judge(0, 100, at(start.Add(time.Duration(camera)*time.Minute)))
	}
	p.settle(a)
	p.label(a, allDefective(0, 100, time.Time{}))
	p.expect(100, 100, 100, a)
}

func TestIDsThatAreKnownToComeRoundCountFromTheirSecondLapAndTakeOnlyExactLabels(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.setCameras(fleet.Cameras{Views: 1, IDsComeRound: true})
	a, start := p.agents[0], time.Now().Add(-5*time.Minute)
	p.judge(0, 100, at(start))
	p.settle(a)
	p.expectRefusal(allDefective(0, 10, time.Time{}), "ids come round")
	p.expectRefusal(allDefective(0, 10, start.Add(time.Second)), "ids come round")
	p.label(a, allDefective(0, 10, start))
	p.judge(0, 100, at(start.Add(time.Minute)))
	p.expect(200, 10, 10, a)
}

func TestWithoutItsViewsALineSaysThatItCannotTellCamerasFromLaps(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	start := time.Now().Add(-5 * time.Minute)
	for camera := range 4 {
		p.judge(0, 100, at(start.Add(time.Duration(camera)*time.Minute)))
	}
	p.settle(p.agents...)
	p.expectRefusal(allDefective(0, 10, time.Time{}), "cannot tell")
	p.expectRefusal(allDefective(0, 10, time.Time{}), "cameras: {views: N}")
}

// A challenge's refusal asks for the views, and whoever gives them may not think of ids_come_round.
func TestALineWithItsViewsStillNoticesIDsThatComeRound(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.setCameras(fleet.Cameras{Views: 1})
	a, start := p.agents[0], time.Now().Add(-5*time.Minute)
	for lap := range 5 {
		p.judge(0, 100, at(start.Add(time.Duration(lap)*time.Minute)))
	}
	p.settle(a)
	p.expectRefusal(allDefective(0, 10, time.Time{}), "ids_come_round")
	p.expect(500, 0, 0, a)
}
