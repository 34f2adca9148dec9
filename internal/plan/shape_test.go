package plan

import (
	"testing"

	"kestrel/internal/fleet"
)

func TestTheBaselineIsTheNewestEarlierTakenReleaseThatIsNotStopped(t *testing.T) {
	p := &Plan{Lines: []Line{{Line: fleet.Line{ID: "p01/l01"}, Tracks: []Track{{Releases: []Release{
		{Version: "v4", Since: 4, Taken: true}, {Version: "v3", Since: 3}, {Version: "v2", Since: 2, Taken: true}, {Version: "v1", Since: 1, Taken: true},
	}}}}}}
	for _, tc := range []struct {
		since         Epoch
		stopped, want Version
	}{{5, "", "v4"}, {5, "v4", "v2"}, {4, "", "v2"}, {4, "v2", "v1"}, {2, "v1", ""}, {1, "", ""}} {
		got, ok := p.Track(fleet.TrackID{Line: "p01/l01"}).Baseline(Release{Since: tc.since}, func(r Release) bool { return r.Version == tc.stopped })
		if got.Version != tc.want || ok != (tc.want != "") {
			t.Errorf("since %d, with %q stopped: got %q, want %q", tc.since, tc.stopped, got.Version, tc.want)
		}
	}
	if p.Track(fleet.TrackID{Line: "p01/l01", Model: "bore"}) != nil || p.Track(fleet.TrackID{Line: "p01/l02"}) != nil {
		t.Error("the plan has a track that it does not list")
	}
}

func TestAHoldCoversOneReleaseAndALiftEndsNoLaterHold(t *testing.T) {
	h, r := Hold{Version: "v2", Since: 5, Scope: "p01", Round: 1}, Release{Version: "v2", Since: 5}
	if !h.Covers("p01/l01", r) || h.Covers("p02/l01", r) || h.Covers("p01/l01", Release{Version: "v2", Since: 9}) {
		t.Error("a hold must cover its own release in its own scope, and nothing else")
	}
	for other, want := range map[Hold]bool{
		h:                                       true,
		{Version: "v2", Since: 5, Scope: "p01"}: true,
		{Version: "v2", Since: 5, Scope: "p01", Round: 2}:       false,
		{Version: "v2", Since: 5, Scope: "p01/l01"}:             false,
		{Version: "v2", Since: 5, Scope: "p01", Class: "crack"}: false,
	} {
		if h.Lifts(other) != want {
			t.Errorf("%+v: want %t", other, want)
		}
	}
}
