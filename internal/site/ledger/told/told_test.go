package told

import (
	"testing"
	"time"

	"kestrel/internal/health"
)

const s = time.Second

func TestARecordIsWholeOnlyByAReceipt(t *testing.T) {
	const loaded = 5
	newLeader := &health.Confirmation{Epoch: 1}
	heard := func(serial uint64) *health.Confirmation {
		return &health.Confirmation{Epoch: 1, EarlierTotals: &serial}
	}
	for name, c := range map[string]struct {
		hq          *health.Confirmation
		shipments   []uint64
		first, last Record
	}{
		"a restart":                         {heard(loaded), nil, Whole, Whole},
		"a restart, and a node":             {heard(loaded), []uint64{loaded}, Confirmed, Confirmed},
		"a restart of release 5":            {heard(0), []uint64{loaded}, Whole, Whole},
		"a node that knows more than HQ":    {heard(loaded), []uint64{loaded + 1}, Old, Confirmed},
		"an image, beside an idle node":     {heard(loaded + 1), []uint64{loaded}, Old, Confirmed},
		"no answer of HQ":                   {&health.Confirmation{Closed: true}, []uint64{loaded}, Unsure, Unsure},
		"a new leader, and a node":          {newLeader, []uint64{loaded - 1}, Old, Whole},
		"a node that knows of later totals": {newLeader, []uint64{loaded + 1}, Old, Whole},
		"a node on a new disk":              {newLeader, []uint64{0, loaded}, Old, Whole},
		"nodes that are off":                {newLeader, nil, Old, Whole},
	} {
		r := New(loaded)
		r.Reached(loaded + 3) // by totals of later parts
		for _, serial := range c.shipments {
			r.NodeShipped("p01/l01/n1", serial)
		}
		r.HQAnswered(c.hq, s)
		first := r.Record()
		r.HQAnswered(c.hq, time.Minute)
		if last := r.Record(); first != c.first || last != c.last {
			t.Errorf("%s: the record is %d, and a minute later %d", name, first, last)
		}
	}
}

func TestTheOtherAgentCountsAsSilentOnlyWhileHQHasListened(t *testing.T) {
	const copied, now = 100 * s, 130 * s
	for name, c := range map[string]struct {
		// The agent has answers from that time on. The leader was elected at elected, and last heard the other agent at told.
		from, elected, told time.Duration
		restarted           bool
		atLeast, atMost     time.Duration
	}{
		"it died at the last copy":      {from: copied, told: copied + s, atLeast: time.Hour},
		"it tells on":                   {from: copied, told: now - s, atMost: s},
		"it told on, and then died":     {from: copied, told: copied + 10*s, atLeast: 10 * s, atMost: 20 * s},
		"this one restarted since":      {from: 120 * s, told: copied + 10*s, restarted: true, atLeast: 10 * s, atMost: 20 * s},
		"a leader came during a cut":    {from: 121 * s, elected: 120 * s, atLeast: 10 * s, atMost: 10 * s},
		"a leader came at the last one": {from: copied + 3*s, elected: copied + 2*s, atLeast: time.Hour},
	} {
		r := New(1)
		if !c.restarted {
			r.Copied(copied)
		}
		if _, ok := r.OtherKnownFor(now); ok {
			t.Errorf("%s: it knows without an answer", name)
		}
		for sent := c.from; sent <= now; sent += 3 * s {
			answer := health.Confirmation{Epoch: 1, Leading: sent - c.elected}
			if c.told != 0 {
				answer.OtherTold = max(sent-c.told, s)
			}
			r.HQAnswered(&answer, sent)
		}
		if known, ok := r.OtherKnownFor(now); !ok || c.atLeast > 0 && known < c.atLeast || c.atMost > 0 && known > c.atMost {
			t.Errorf("%s: known for %v, %t", name, known, ok)
		}
	}
}

func TestAnImageDoesNotPassForNewerThanARecordThatHasBegunAgain(t *testing.T) {
	const earlyImage, lateImage = 5, 900
	begun := New(earlyImage)
	begun.HQAnswered(&health.Confirmation{Epoch: 1}, s)
	r := New(lateImage)
	r.HQAnswered(&health.Confirmation{Epoch: 1, EarlierTotals: new(begun.Serial())}, s)
	if record := r.Record(); record != Old {
		t.Errorf("the record is %d", record)
	}
}
