package serials

import (
	"math/rand/v2"
	"testing"
	"time"
)

const name = "p01/agent/1"

func TestAnAgentHearsHowFarTheTotalsOfItsEarlierBootsHadCome(t *testing.T) {
	h := Heard{}
	take := func(boot, serial uint64, checked bool) *uint64 {
		earlier, _ := h.Take(nil, name, Report{Boot: boot, TotalsSerial: serial, TotalsChecked: checked}, 0)
		return earlier
	}
	take(9, 3, false)
	if earlier := take(1, 3, false); earlier != nil {
		t.Errorf("a boot that had no answer vouches for %d", *earlier)
	}
	if earlier := take(1, 7, true); earlier != nil {
		t.Errorf("its first boot hears %d", *earlier)
	}
	for _, serial := range []uint64{3, 9} {
		if earlier := take(2, serial, false); earlier == nil || *earlier != 7 {
			t.Errorf("its second boot hears %v", earlier)
		}
	}
}

// Entries are committed late and in any order, or lost with their leader.
func TestANewLeaderHasTheExactNumberOrNone(t *testing.T) {
	exact := 0
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		h, saved := Heard{}, Saved{}
		var pending []Saved
		var now time.Duration
		var serial, taken uint64 = 1, 0
		for range 200 {
			switch random.IntN(6) {
			case 0:
				serial++
			case 1:
				if _, first := h.Take(saved, name, Report{Boot: 1, TotalsSerial: serial, TotalsChecked: true}, now); first != nil {
					pending = append(pending, first)
				} else {
					taken = serial
				}
			case 2:
				now += silence
				pending = append(pending, h.Unsaved(saved, now))
			case 3, 4:
				if len(pending) > 0 {
					i := random.IntN(len(pending))
					saved, pending = saved.With(pending[i]), append(pending[:i], pending[i+1:]...)
				}
			case 5:
				h, pending = Heard{}, nil
			}
			if earlier, _ := (Heard{}).Take(saved, name, Report{Boot: 2, TotalsSerial: 1}, now); earlier != nil {
				exact++
				if *earlier != taken {
					t.Fatalf("seed %d: HQ has taken number %d, and a new leader says %d", seed, taken, *earlier)
				}
			}
		}
	}
	if exact == 0 {
		t.Error("no new leader had a number")
	}
}
