package tracker_test

import (
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
)

func (s *script) rolloutOfV2(t *testing.T) api.RolloutStatus {
	return must[api.RolloutStatus](t)(s.tracker.Rollout(s.state, "v2", s.now))
}

func TestTheTimeLeftIsThatOfAllWaves(t *testing.T) {
	s := begun(t, "waves: [{on: p01/l01}, {on: p01}, {on: '*'}], gate: {min_soak: 10m}")
	promised := map[time.Duration]float64{}
	for s.play(t, "sim run 1m"); s.rolloutOfV2(t).State.Active(); s.play(t, "sim run 1m") {
		left := s.rolloutOfV2(t).Left
		if left == nil || left.Seconds == nil || s.now > 24*time.Hour {
			t.Fatalf("after %s it has %+v left", s.now, left)
		}
		promised[s.now] = *left.Seconds
	}
	for at, seconds := range promised {
		if took := (s.now - at).Seconds(); seconds > took+60 || seconds < took-120 {
			t.Errorf("%.0f s before the end, the estimate was %.0f s", took, seconds)
		}
	}
	if left := s.rolloutOfV2(t).Left; left != nil || len(promised) < 25 {
		t.Errorf("it ended after %d minutes, with %+v left", len(promised), left)
	}
}

func TestTheLabelsLeftFollowTheDisagreementThatHasBeenSeen(t *testing.T) {
	for disputed, want := range map[int64][2]int{20: {0, 0}, 200: {1500, 3000}, 400: {8000, 12000}} {
		s := begun(t, "waves: [{on: p01/l01}], gate: {min_soak: 24h}")
		s.play(t, "sim fault idle *", "sim run 5s")
		s.giveDefects("p01/l01", disputed, disputed)
		s.play(t, "sim run 10s")
		left := s.rolloutOfV2(t).Left
		if share := float64(disputed) / 1000; left.Defects < want[0] || left.Defects > want[1] || left.Disagreement < share-0.002 || left.Disagreement > share+0.002 {
			t.Errorf("with %d lost and gained of 2,000 defects, it has %+v left", disputed, left)
		}
	}
}

func TestAPlanGoesByTheDisagreementOfTheLastRollout(t *testing.T) {
	s := begun(t, "waves: [{on: p01/l01}], gate: {min_soak: 1m}")
	needs := func() int {
		spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: v3, waves: [{on: p02/l01}]}"))
		if err != nil {
			t.Fatal(err)
		}
		return must[api.Preview](t)(s.tracker.Preview(s.state, spec, s.now)).Waves[0].Defects
	}
	before := needs()
	s.play(t, "sim run 30m")
	if after := needs(); before < 4000 || after > before/3 {
		t.Errorf("a wave needs %d defects at first, and %d after versions that seldom disagreed", before, after)
	}
}

func TestABetterVersionThatWaitsForSomethingElseNeedsNoMoreDefects(t *testing.T) {
	s := begun(t, "waves: [{on: p01/l01}], gate: {max_false_reject_rate: 0.000001}")
	s.play(t, "sim fault idle *", "sim run 5s")
	s.giveDefects("p01/l01", 100, 300)
	s.play(t, "sim run 10s")
	if e := must[api.Explanation](t)(s.tracker.Explain(s.state, "v2", s.now)); e.Evidence.Whole.Passed || e.Left.Defects > 0 {
		t.Errorf("it has %+v left, and %s", e.Left, e.Reason)
	}
}
