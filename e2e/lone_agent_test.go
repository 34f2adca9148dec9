package e2e

import (
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/durable"
)

func TestAnAgentThatRestartsAloneStillTakesARollout(t *testing.T) {
	r := up(t, setup{fleet: onePlant, model: probe{}.folder(t)})
	r.run(importFrames(t, r.Lab, defectFrame, 0, 400)...)
	r.await(func() error {
		var marks reference.Marks
		err := durable.Load(filepath.Join(r.process("p01/l01/n1").Data, "reference-marks.json"), 1, &marks)
		if len(marks[1].Edits) == 0 || len(marks[2].Edits) == 0 {
			return errors.Join(err, fmt.Errorf("the node has the marks %v", marks))
		}
		return nil
	})
	r.kill("p01")
	r.boot("p01/site/1", "p01/l01")
	r.publishProbe("v2", probe{})
	r.run("rollout", "start", r.rolloutFile("v2", atOnce+neverPassingGate))
	if s := r.awaitScoring("p01/l01", passed); s.Counts.Scored() != 400 {
		t.Errorf("the line passed on %+v", s.Counts)
	}
}
