package node

import (
	"testing"

	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
)

func TestARestartMakesNoFirstLoadUnderAChangedRunnerTrusted(t *testing.T) {
	const right, wrong = 0.8, 0.4
	identity := t.TempDir()
	var o *ownScores
	// A version that is rolled back leaves the plan before the next one loads.
	restart := func() { o = openOwnScores(identity, func(plan.Digest) bool { return false }) }
	loads := func(when, files string, score float32, wantMoved bool) {
		t.Helper()
		var load swap.Load
		copy(load.Model.Digest[:], files)
		moved := o.check(load, warmedUp{scores: runtime.SampleScores{score}})
		if err := o.save(); err != nil {
			t.Fatal(err)
		}
		if (moved != nil) != wantMoved {
			t.Fatalf("%s, the load of %s gives %v", when, files, moved)
		}
	}
	restart()
	loads("at first", "new", right, false)
	restart()
	loads("under the changed runner", "new", wrong, true)
	loads("after a rollback", "old", wrong, true)
	restart()
	loads("after a restart", "old", wrong, true)
	loads("after a changeover", "other", wrong, true)
	restart()
	loads("once the change is undone", "old", right, false)
	loads("once the change is undone", "other", right, false)
	restart()
	loads("after the next restart", "old", right, false)
	restart()
	loads("under the next change", "old", wrong, true)
}
