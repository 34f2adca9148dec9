package tracker

import (
	"testing"

	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

func TestHQConfirmsNoFilesToTheReportThatRollsThemBack(t *testing.T) {
	h := newWorks(t)
	cut := h.s.Plan("p02").Point()
	h.do(rollout.Rollback{Version: "c1", WithoutFallback: true})
	h.do(rollout.Republish{From: "c1", Version: "c1b"})
	h.do(rollout.Rollback{Version: "c1", To: "c1b"})
	waiting := h.s.Plan("p02")
	if head := waiting.Line("p02/l01").AllTracks()[0].Releases().Head(); head.Version != "c1b" {
		t.Fatalf("the plan that waits for p02 names %s", head.Version)
	}

	arrival := Arrival{Plant: "p02", Agent: 1}
	arrival.Report.Agent = health.Agent{Epoch: cut.Epoch, Mark: cut.Mark, Run: cut.Run}
	arrival.Report.Locals = plan.Locals{{Kind: plan.OperatorRollback, Version: "c1"}}
	answer := h.tracker.Exchange(h.s, arrival, h.now)
	for _, request := range h.tracker.Step(h.s, h.now) {
		h.do(request.Command)
	}
	if !h.s.WithdrawnIn("p02", "c1b") {
		t.Fatal("the plant's rollback does not end c1b there")
	}
	if answer.Epoch == waiting.Epoch {
		t.Errorf("HQ confirms epoch %d, whose plan serves c1b", answer.Epoch)
	}
	if answer := h.tracker.Exchange(h.s, arrival, h.now); answer.Epoch != h.s.Epoch {
		t.Errorf("once it has committed the rollback, HQ answers with epoch %d", answer.Epoch)
	}
}
