package gate

import (
	"testing"

	"kestrel/internal/platform/knownissue"
)

// curedLineIsAccused plays a week without second looks. The version has cured one line's 60 false rejects in ten minutes, and
// 5% of their labels are wrong. On the other line 0.5% are. It catches the given numbers of true defects on each.
func curedLineIsAccused(caught, caughtOnOther int64) bool {
	w := &Watch{}
	cured, other := newLine(w, "p01/l01"), newLine(w, "p01/l02")
	added := with(gainedDefect, func(o *Observation) { o.Label = Good })
	for range 7 * dayOfWindows {
		cured.shift(lot{3, lostDefect}, lot{57, droppedReject}, lot{caught, caughtDefect}, lot{24000, cleanPass})
		other.shift(lot{caughtOnOther, caughtDefect}, lot{3, lostDefect}, lot{600, droppedReject}, lot{3, gainedDefect}, lot{600, added}, lot{24000, cleanPass})
	}
	return w.Loss() != nil
}

func TestALineThatCatchesItsDefectsIsNotHeldToOtherLinesInspectors(t *testing.T) {
	if curedLineIsAccused(1, 1000) {
		t.Error("the version is withdrawn")
	}
}

// The plant's test pools both lines' wrong labels. The line's own borrows them only if it has no true defect, and then a
// blind version gives the same counts where the inspectors err alike.
func TestOneLinesCarelessInspectorWithdrawsNoBetterVersion(t *testing.T) {
	inPlant, onLine := curedLineIsAccused(1, 100), curedLineIsAccused(0, 1000)
	knownissue.Expect(t, !inPlant && !onLine, "it is withdrawn by the plant's test: %t, and by the line's: %t", inPlant, onLine)
}
