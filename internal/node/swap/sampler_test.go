package swap

import (
	"math/rand/v2"
	"testing"
)

func TestSamplerKeepsToItsCapAndMarksTheHighestScoresFirst(t *testing.T) {
	const parts, limit = 1_000_000, 0.005
	one := map[bool]float64{true: 1}
	for _, rate := range []float64{0.001, 0.01, 0.3, 0.95} {
		var s Sampler
		random := rand.New(rand.NewPCG(1, 2))
		var disagreements, marks, highest, highestMarked, alerts float64
		for i := range parts {
			disagrees, score := random.Float64() < rate, random.Float32()
			mark := s.Part(limit, disagrees, score, random.Float64())
			high := disagrees && float64(1-score)*rate < limit/2 // these would fill half of the cap
			disagreements += one[disagrees]
			marks += one[mark]
			highest += one[high]
			highestMarked += one[high && mark]
			alerts += one[s.Sampling()]
			if marks > limit*float64(i+1)+burst {
				t.Fatalf("at a rate of %v, %v of the first %d parts were marked", rate, marks, i+1)
			}
		}
		if marks < 0.95*min(disagreements, limit*parts) {
			t.Errorf("at a rate of %v, %v of %v disagreements were marked", rate, marks, disagreements)
		}
		if highestMarked < 0.95*highest {
			t.Errorf("at a rate of %v, %v of the %v highest scores were marked", rate, highestMarked, highest)
		}
		if share := alerts / parts; rate < limit && share > 0.01 || rate > limit && share < 0.5 {
			t.Errorf("at a rate of %v, it says that it samples for %.2f of the time", rate, share)
		}
	}
}

func TestSamplerDrawsAFairSampleOfEqualScores(t *testing.T) {
	var s Sampler
	random := rand.New(rand.NewPCG(1, 2))
	var marks [4]float64
	for i := range 4_000_000 {
		// Disagreements come four in a row, and each place must have the same chance.
		if s.Part(0.005, i%100 < 4, 0, random.Float64()) {
			marks[i%100]++
		}
	}
	if marks[3] < 0.85*marks[0] || marks[0] < 4500 {
		t.Errorf("the marks by place are %v", marks)
	}
}

func TestSamplerMarksABurstInFullFromItsFirstPartAndAgainAfterARest(t *testing.T) {
	var s Sampler
	for round := range 3 {
		for i := range 2 * burst {
			if mark := s.Part(0.005, true, float32(-i), 0.99); mark != (i < burst) {
				t.Fatalf("burst %d, disagreement %d: the mark is %v", round, i, mark)
			}
		}
		for range 10_000 {
			s.Part(0.005, false, 0, 0.99)
		}
	}
}

func TestSamplerWithoutACapMarksEveryDisagreement(t *testing.T) {
	var s Sampler
	for range 1000 {
		if !s.Part(0, true, 0, 0.99) || s.Sampling() {
			t.Fatal("a disagreement went unmarked")
		}
	}
}

func TestSamplerHasItsWholeBurstAgainOnceTheCapComesBack(t *testing.T) {
	var s Sampler
	for range 1000 {
		s.Part(0.005, true, 1, 0.99)
	}
	s.Part(0, false, 0, 0.99)
	for i := range burst {
		if !s.Part(0.005, true, 0, 0.99) || s.Sampling() {
			t.Fatalf("disagreement %d still pays for those under the last cap", i)
		}
	}
}
