package gate

import (
	"testing"
	"time"

	"kestrel/internal/plan"
)

// partAt returns a line's part. One in 50 is a defect. Of each 50 defects the incumbent misses one, and the candidate
// misses so many others.
func partAt(position, misses int64) Observation {
	p := Observation{Line: "p01/l01", Wave: 1, At: time.Unix(0, 0).Add(time.Duration(position) * partTime), Candidate: Pass, Incumbent: Pass}
	if position%50 != 0 {
		return p
	}
	turn := position / 50 * 7 % 50
	p.Candidate, p.Incumbent = OpinionOf(turn >= misses), OpinionOf(turn != 49)
	return p
}

func TestTripwireIsQuietForLongAndThenQuick(t *testing.T) {
	for name, tc := range map[string]struct {
		candidate Opinion
		within    int64
		want      plan.Ground
	}{"passes everything": {Pass, 1500, plan.GroundPassesRejects}, "rejects everything": {Reject, 30, plan.GroundExtraRejects}} {
		t.Run(name, func(t *testing.T) {
			const sound = 500000
			var w Tripwire
			for at := range sound + tc.within {
				p := partAt(at, 1)
				if at >= sound {
					p.Candidate = tc.candidate
				}
				if w.Judge(&p, 1); len(w.Trips) > 0 {
					if d := w.Trips[0].Doubt; at < sound || d.Line != p.Line || d.Ground != tc.want {
						t.Errorf("at part %d: %+v", at, d)
					}
					return
				}
			}
			t.Errorf("no alarm within %d parts", tc.within)
		})
	}
}
