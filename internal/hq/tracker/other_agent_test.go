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

func TestAnAgentHearsForHowLongTheLeaderHasListened(t *testing.T) {
	h := newShop(t)
	h.publish("v1", "shaft")
	h.makes("shaft", "v1")
	if c := h.tracker.Exchange(h.s, Arrival{Plant: "p01", Agent: 3}, h.now+time.Minute); c.Leading < time.Minute {
		t.Errorf("the leader has listened for %v", c.Leading)
	}
}
