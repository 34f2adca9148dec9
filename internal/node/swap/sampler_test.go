package swap

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestSamplerKeepsToItsCapAndItsWeightsAddUp(t *testing.T) {
	const parts, limit = 1_000_000, 0.005
	for _, rate := range []float64{0.001, 0.01, 0.3, 0.95} {
		var s Sampler
		random := rand.New(rand.NewPCG(1, 2))
		var disagreements, marks, weighted, alerts float64
		for range parts {
			disagrees := random.Float64() < rate
			mark, weight := s.Part(limit, disagrees, random.Float64())
			if disagrees {
				disagreements++
			}
			if mark {
				marks++
				weighted += float64(max(1, weight))
			}
			if s.Sampling() {
				alerts++
			}
		}
		if marks > 1.02*limit*parts || marks < 0.95*min(disagreements, limit*parts) {
			t.Errorf("at a rate of %v, %v of %v disagreements were marked", rate, marks, disagreements)
		}
		if math.Abs(weighted/disagreements-1) > 0.05 {
			t.Errorf("at a rate of %v, the weights add up to %v for %v disagreements", rate, weighted, disagreements)
		}
		if share := alerts / parts; rate < limit && share > 0.01 || rate > limit && share < 0.5 {
			t.Errorf("at a rate of %v, it says that it samples for %.2f of the time", rate, share)
		}
	}
}

func TestSamplerMarksAShortRunInFull(t *testing.T) {
	var s Sampler
	for range 10_000 {
		s.Part(0.005, false, 0.99)
	}
	for i := range 40 {
		if mark, weight := s.Part(0.005, true, 0.99); !mark || weight != 0 {
			t.Fatalf("disagreement %d: mark %v, weight %d", i, mark, weight)
		}
	}
}

func TestSamplerWithoutACapMarksEveryDisagreement(t *testing.T) {
	var s Sampler
	for range 1000 {
		if mark, weight := s.Part(0, true, 0.99); !mark || weight != 0 || s.Sampling() {
			t.Fatalf("mark %v, weight %d", mark, weight)
		}
	}
}
