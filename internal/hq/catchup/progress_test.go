package catchup

import (
	"strings"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

func TestHQWaitsForALargeCopyForAsLongAsItsPartsArrive(t *testing.T) {
	s, sender := founded(), Agent{"p3", 1}
	h := closedHQ{s, NewRoll()}
	h.hear("p1", s)
	h.hear("p2", s)
	h.Hear(sender, health.Agent{Copy: &plan.LogPosition{Head: after(s, publish("v2")).Head()}})
	h.waiting(0)
	h.Note(sender, Progress{Have: 30e6, Size: 90e6, At: time.Hour})
	if got := h.waiting(time.Hour + time.Minute); !strings.Contains(got, "30 of 90 MB") {
		t.Errorf("while the copy arrives, it says %q", got)
	}
	h.Note(sender, Progress{Trouble: "the disk is full", At: 2 * time.Hour})
	if got := h.waiting(2 * time.Hour); !strings.Contains(got, "the disk is full") {
		t.Errorf("while it cannot store the copy, it says %q", got)
	}
	if got := h.waiting(2*time.Hour + showPatience); got != "" {
		t.Errorf("after the plant has fallen silent, it says %q", got)
	}
}
