package rollout

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/hq/replica"
	"kestrel/internal/platform/knownissue"
)

func TestTheNotesOfALongLostHistoryFitTheLog(t *testing.T) {
	lost, o := parted(t, founded(t, grid(1, 1)))
	long := *lost.State
	long.History = slices.Clone(long.History)
	for i := range 100_000 {
		long.Seq++
		long.History = append(long.History, &api.Entry{
			Seq: long.Seq, Epoch: long.Epoch, Time: lost.now, By: FirstAdmin, Summary: fmt.Sprint("change ", i), Reason: strings.Repeat("why ", 50),
		})
	}
	change, _, err := o.Decide(request(Bury{Plant: "p1", Copy: &long}))
	if err != nil {
		t.Fatal(err)
	}
	encoded, err := change.Encode()
	if err != nil {
		t.Fatal(err)
	}
	knownissue.Expect(t, len(encoded) <= replica.MaxEntry, "the change has %d bytes", len(encoded))
}
