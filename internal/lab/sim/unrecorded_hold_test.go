package sim

import (
	"testing"

	"kestrel/internal/platform/knownissue"
)

// In this schedule a plant holds a line's first version, and a rollout is cancelled before HQ has recorded that.
func TestHQRecordsAPlantsHoldOfAFirstVersion(t *testing.T) {
	w := runReleases(658, nil)
	knownissue.Expect(t, w.breach == "", "%s", w.breach)
}
