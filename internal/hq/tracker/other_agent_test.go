package tracker

import (
	"testing"
	"time"

	"kestrel/internal/health"
)

func TestAnAgentHearsWhenTheOtherLastSentCounts(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	first, second := Arrival{Plant: "p01", Agent: 1}, Arrival{Plant: "p01", Agent: 2}
	second.Report.Agent.Beacon = h.tracker.Exchange(h.s, second, h.now).Beacon
	second.Report.Tallies = []health.Tally{{}}
	if own := h.tracker.Exchange(h.s, second, h.now).OtherTold; own != 0 {
		t.Errorf("an agent's own counts are told to it as %v old", own)
	}
	if age := h.tracker.Exchange(h.s, first, h.now+time.Minute).OtherTold; age < time.Minute || age > time.Minute+5*time.Second {
		t.Errorf("counts of a minute ago are %v old", age)
	}
}

func TestAnAgentHearsHowFarTheTotalsOfItsEarlierBootsHadCome(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	exchange := func(boot, serial uint64) health.Confirmation {
		a := Arrival{Plant: "p01", Agent: 3}
		a.Report.Agent.Boot, a.Report.Agent.TotalsSerial = boot, serial
		return h.tracker.Exchange(h.s, a, h.now+time.Minute)
	}
	exchange(1, 3)
	if c := exchange(1, 7); c.EarlierTotals != nil || c.Leading < time.Minute {
		t.Errorf("its first boot hears %v, from a leader of %v", c.EarlierTotals, c.Leading)
	}
	for _, serial := range []uint64{3, 9} {
		if earlier := exchange(2, serial).EarlierTotals; earlier == nil || *earlier != 7 {
			t.Errorf("its second boot hears %v", earlier)
		}
	}
}
