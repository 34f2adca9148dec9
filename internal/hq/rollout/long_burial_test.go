//go:build !race

// The race detector would take minutes over this history.

package rollout

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/hq/replica"
	"kestrel/internal/plan"
)

// buryInChanges does as an open HQ, which asks for a plant's copy until it has buried that copy's last change.
func buryInChanges(t *testing.T, s, long *State) *State {
	t.Helper()
	for changes := 0; !s.Supersedes(long.Head()); changes++ {
		change, _, err := s.Decide(request(Bury{Plant: "p1", Copy: long}))
		if err != nil || changes > 20 {
			t.Fatalf("after %d changes: %v", changes, err)
		}
		if encoded, err := change.Encode(); err != nil || len(encoded) > replica.MaxEntry {
			t.Fatalf("the change has %d bytes: %v", len(encoded), err)
		}
		if s, err = s.Apply(change); err != nil || !s.IsWithdrawn("v2") {
			t.Fatalf("the lost rollback waits for the notes: %v", err)
		}
	}
	return s
}

func TestTheNotesOfALongLostHistoryFitTheLog(t *testing.T) {
	lost, o := parted(t, founded(t, grid(1, 1)))
	lost.later(FirstAdmin, publish("v2"), Rollback{Version: "v2"})
	long := *lost.State
	long.History = slices.Clone(long.History)
	for i := range 100_000 {
		long.Seq++
		long.History = append(long.History, &api.Entry{
			Seq: long.Seq, Epoch: long.Epoch, Time: lost.now, By: FirstAdmin, Summary: fmt.Sprint("change ", i), Reason: strings.Repeat("why ", 50),
		})
	}
	s := buryInChanges(t, o.State, &long)
	notes, want := without(s.Beyond(o.State), func(e *api.Entry) bool { return e.Action != api.ActionNote }), long.Beyond(o.State)
	if !slices.EqualFunc(notes, want, func(note, e *api.Entry) bool { return note.Summary == notePrefix+e.Summary && note.Reason == e.Reason }) {
		t.Errorf("%d notes differ from the %d changes", len(notes), len(want))
	}
	if len(s.BuriedHeads) != len(want) {
		t.Errorf("%d changes are buried, of %d", len(s.BuriedHeads), len(want))
	}
}

func TestTheRolledBackVersionsOfALongLostHistoryFitTheLog(t *testing.T) {
	lost, o := parted(t, founded(t, grid(1, 1)))
	lost.later(FirstAdmin, publish("v2"), Rollback{Version: "v2"})
	long, notes := *lost.State, map[string]string{"notes": strings.Repeat("sixteen letters ", 1000)}
	long.Models, long.Withdrawn = maps.Clone(long.Models), maps.Clone(long.Withdrawn)
	for i := range 2400 {
		m := long.Models["v2"]
		m.Version, m.Metadata = plan.Version(fmt.Sprint("old", i)), notes
		long.Models[m.Version], long.Withdrawn[m.Version] = m, long.Withdrawn["v2"]
	}
	if s := buryInChanges(t, o.State, &long); len(s.Models) != len(long.Models) || len(s.Withdrawn) != len(long.Withdrawn) {
		t.Errorf("HQ has %d of %d records, and %d of %d rollbacks", len(s.Models), len(long.Models), len(s.Withdrawn), len(long.Withdrawn))
	}
}
