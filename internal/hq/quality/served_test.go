package quality

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func (h *hq) hearServed(v plan.Version, withdrawn plan.Epoch, lines ...health.Served) {
	h.TakeServed(h.log, withdrawn, &health.Tally{Key: health.Key{Scope: "p01", Version: v, Withdrawn: true}, Served: lines})
}

func TestEachLineKeepsItsHighestFigures(t *testing.T) {
	h := newHQ(t)
	first, second := health.Served{Line: "p01/l01", Epoch: 7, Minutes: 90, Passed: 900, Suspect: 50}, health.Served{Line: "p01/l02", Epoch: 9, Minutes: 5, Passed: 40}
	h.hearServed("v3", 12, first, second)
	h.wait(time.Minute)
	h.failOver()
	// This agent has lost the oldest records, and no longer names l02. The version that agreed on l01 has been withdrawn too.
	h.hearServed("v3", 12, health.Served{Line: "p01/l01", Epoch: 8, Minutes: 60, Passed: 600, Suspect: 600}, health.Served{Epoch: 9, Minutes: 5, Passed: 40})
	h.wait(time.Minute)
	first.Suspect = 600
	if got := h.log.Served("v3")["p01"]; !slices.Equal(got, []health.Served{first, second}) {
		t.Errorf("the lines are %+v", got)
	}
	h.hearServed("v3", 12, first, second)
	if _, due := h.Due(h.log, h.counted, 0, h.now); due {
		t.Error("a repeat is saved again")
	}
}

func TestAPlantThatServedNothingIsNotUnknownAndOldWithdrawalsGo(t *testing.T) {
	h := newHQ(t)
	for i := range plan.Epoch(2 * mostWithdrawals) {
		h.hearServed(plan.Version(fmt.Sprint("w", i)), i+1)
		h.wait(time.Minute)
	}
	h.hearServed("w0", 1)
	h.wait(time.Minute)
	h.failOver()
	if _, heard := h.log.Served("w47")["p01"]; !heard || len(h.log.Withdrawals) != mostWithdrawals || h.log.Served("w0") != nil {
		t.Errorf("the log has %+v", h.log.Withdrawals)
	}
}

func TestALineIsWholeOnceEitherAgentSaysSoAndAProofIsKept(t *testing.T) {
	h := newHQ(t)
	whole, proof := health.Served{Line: "p01/l01", Epoch: 7, Minutes: 9, Passed: 900, Whole: true}, health.Proof{Scope: "p01", Defects: 90, Lost: 30}
	h.hearServed("v3", 12, health.Served{Line: "p01/l01"})
	h.hearServed("v3", 12, whole)
	h.wait(time.Minute)
	h.TakeServed(h.log, 12, &health.Tally{Key: health.Key{Scope: "p01", Version: "v3", Withdrawn: true}, Served: []health.Served{whole}, Proof: proof})
	h.wait(time.Minute)
	h.failOver()
	h.hearServed("v3", 12, health.Served{Line: "p01/l01"})
	h.wait(time.Minute)
	if got := h.log.Withdrawal("v3"); !slices.Equal(got.Plants["p01"], []health.Served{whole}) || got.Proofs["p01"] != proof {
		t.Errorf("the log has %+v", got)
	}
}

func TestASecondLineThatLosesItsNameIsNotCountedTwice(t *testing.T) {
	h := newHQ(t)
	named, unnamed := health.Served{Line: "p01/l01", Epoch: 7, Minutes: 90, Passed: 900}, health.Served{Epoch: 7, Minutes: 5, Passed: 40}
	h.hearServed("v3", 12, named, unnamed)
	h.wait(time.Minute)
	h.hearServed("v3", 12, health.Served{Epoch: 7, Minutes: 95, Passed: 940})
	h.wait(time.Minute)
	if got := h.log.Served("v3")["p01"]; !slices.Equal(got, []health.Served{named, unnamed}) {
		t.Errorf("940 parts were passed, and the lines are %+v", got)
	}
}

func TestALineThatIsListedAgainIsNotCountedTwice(t *testing.T) {
	served := func(line fleet.LineID, passed int64) health.Served {
		return health.Served{Line: line, Epoch: 7, Minutes: 5, Passed: passed, Suspect: passed}
	}
	for _, last := range [][]health.Served{{served("p01/l02", 330)}, {served("p01/l02", 300), served("", 30)}} {
		for _, first := range [][]health.Served{nil, {served("p01/l02", 200)}} {
			h := newHQ(t)
			for _, lines := range [][]health.Served{first, {served("", 330)}, last, {served("", 330)}} {
				h.hearServed("v3", 12, lines...)
				h.wait(time.Minute)
			}
			if got := h.log.Served("v3")["p01"]; !slices.Equal(got, last) {
				t.Errorf("330 parts were passed, and the lines are %+v", got)
			}
		}
	}
}
