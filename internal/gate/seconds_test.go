package gate

import (
	"testing"
	"time"

	"kestrel/internal/plan"
)

func TestAnIdleLineThatRangByItsSecondsIsNotFreedWithItsPlant(t *testing.T) {
	for _, pause := range []time.Duration{0, 30 * time.Minute} {
		w := &Watch{}
		lines := []*line{newLine(w, "p01/l01"), newLine(w, "p01/l02"), newLine(w, "p01/l03")}
		for i, l := range lines {
			for round := range 220 {
				if round == 80 {
					l.next.Trial, l.next.Wave, l.next.Epoch = promoted, 0, 8
				}
				l.add(8, 2, caughtDefect)
				l.add(1, 2, droppedReject)
				l.add(1, 2, addedReject)
			}
			if i < 2 {
				l.add(65, 2, with(lostDefect, func(o *Observation) { o.Label = Unlabelled }))
			}
		}
		if v := w.verdict(isPromoted); len(v.Holds) != 1 || v.Holds[0].Scope != "p01" {
			t.Fatalf("two blind lines give %+v", v)
		}
		sound := lines[2]
		sound.next.Epoch, sound.next.Shadow, sound.next.At = 9, true, sound.next.At.Add(pause)
		w.Age(sound.next.At)
		sound.add(3000, 9, caughtDefect)
		v := w.verdict(isPromoted, func(r *Release) {
			r.Holds = []plan.HoldRecord{{Hold: plan.Hold{Scope: "p01"}, Ground: plan.GroundSurge, Began: 9}}
		})
		if len(v.Holds) != 2 || len(v.Lifts) > 0 {
			t.Errorf("after %v, the sound line's labels give %+v", pause, v)
		}
	}
}
