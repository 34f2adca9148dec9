package modelstore

import (
	"math"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// shares lets two greedy streams send for a minute of virtual time, and returns each one's Mbps.
func shares(streams [2][]Limit) (mbps [2]float64) {
	const size = 128 << 10
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		for i, limits := range streams {
			if admit(limits, now, size) == 0 {
				mbps[i] += size * 8 / 60e6
			}
		}
	}
	return mbps
}

func TestAStreamThatYieldsGetsWhatIsLeft(t *testing.T) {
	for uplink, want := range map[fleet.BitRate][2]float64{50e6: {0, 50}, 130e6: {30, 100}, 300e6: {100, 100}, 0: {100, 100}} {
		shared := new(Meter)
		got := shares([2][]Limit{
			{{Meter: new(Meter), Rate: 100e6}, {Meter: shared, Rate: uplink, Yield: true}},
			{{Meter: new(Meter), Rate: 100e6}, {Meter: shared, Rate: uplink}},
		})
		if math.Abs(got[0]-want[0]) > 1 || math.Abs(got[1]-want[1]) > 1 {
			t.Errorf("uplink %v: the streams got %.1f Mbps, want %v", uplink, got, want)
		}
	}
}

func TestACappedSourceIsNotTakenForFrozenOrSlow(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	capped, other, m := r.holder(pki.Site), r.holder(pki.Site), r.machine(pki.Site)
	capped.limits = []Limit{{Meter: new(Meter), Rate: 8 * chunkSize / 4}}
	m.times.stall, m.times.window = 3*time.Second, 2*time.Second
	start := time.Now()
	m.fetch(capped, other).succeeds()
	if other.sentAbout(0); time.Since(start) < 3800*time.Millisecond {
		t.Errorf("the second chunk came after %v, and the cap allows one in four seconds", time.Since(start))
	}
}

// A reader that saw no queue would ask for megabytes at once, and all of those cross the link twice if it freezes.
func TestAShortWaitForACapHoldsBackTheAnswersFirstByte(t *testing.T) {
	r := newRig(t, 2)
	capped := r.holder(pki.HQ)
	capped.times.beat = time.Hour
	waited := false
	onceFull := func(*http.Request, plan.Digest) []Limit {
		if waited {
			return nil
		}
		waited = true
		return []Limit{{Meter: &Meter{spent: clock.Now() + time.Second}, Rate: 1e6}}
	}
	answer := httptest.NewRecorder()
	request := httptest.NewRequestWithContext(t.Context(), http.MethodGet, PathPrefix+r.model.Digest.String()+"/chunks?from=0&to=1&skip=0", nil)
	capped.Handler(onceFull).ServeHTTP(answer, request)
	if answer.Code != http.StatusOK || !waited || answer.Flushed {
		t.Errorf("status %d; met the cap: %v; answered before the chunk: %v", answer.Code, waited, answer.Flushed)
	}
}
