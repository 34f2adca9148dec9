package plan

import (
	"testing"

	"kestrel/internal/fleet"
)

func TestAnAlarmCoversItsFilesFromItsReleaseOn(t *testing.T) {
	p := &Plan{
		Models:      map[Version]Model{"v2": {Digest: Digest{2}}, "twin": {Digest: Digest{2}}, "again": {Digest: Digest{2}}, "v3": {Digest: Digest{3}}},
		Generations: map[Version]int{"v2": 1, "twin": 1, "again": 2, "v3": 1},
	}
	own := Release{Version: "v2", Since: 5}
	alarm := HoldRecord{Hold: Hold{Version: "v2", Since: 5, Scope: "p01"}, Ground: GroundSurge, Files: p.Files("v2")}
	wait := HoldRecord{Hold: alarm.Hold, Ground: GroundUntried}
	for r, want := range map[Release]bool{
		own: true, {Version: "v2", Since: 9}: true, {Version: "twin", Since: 9}: true,
		{Version: "v2", Since: 2}: false, {Version: "again", Since: 9}: false, {Version: "v3", Since: 9}: false,
	} {
		if alarm.Covers("p01/l01", r, p) != want || alarm.Covers("p02/l01", r, p) {
			t.Errorf("%+v: want %t, and only in the alarm's scope", r, want)
		}
		if wait.Covers("p01/l01", r, p) != (r == own) {
			t.Errorf("%+v: a wait for labels must cover its own release, and nothing else", r)
		}
	}
}

func TestALaterReleaseClearsAHoldOnlyOnceItsOwnIsGone(t *testing.T) {
	h := Hold{Version: "v2", Since: 5, Scope: "p01"}
	p := &Plan{Lines: []Line{
		{Line: fleet.Line{ID: "p01/l01"}, Good: []Release{{Version: "v2", Since: 5}}},
		{Line: fleet.Line{ID: "p01/l02"}, Candidate: &Candidate{Release: Release{Version: "v2", Since: 9}}},
	}}
	if p.MayClear(9, h) || !p.MayClear(5, h) {
		t.Error("only the labels of the release that was held may lift its hold")
	}
	p.Lines = p.Lines[1:]
	if !p.MayClear(9, h) {
		t.Error("no labels can lift the hold")
	}
}

func TestALinesOwnLabelsClearItsHoldOnTheWayBack(t *testing.T) {
	back := &Candidate{Release: Release{Version: "v2", Since: 9}}
	p := &Plan{Lines: []Line{{Line: fleet.Line{ID: "p01/l01"}, Good: []Release{{Version: "v3", Since: 7}, {Version: "v2", Since: 5}}, Candidate: back}}}
	if !p.MayClear(9, Hold{Version: "v2", Since: 5, Scope: "p01/l01"}) {
		t.Error("no labels can lift the hold")
	}
}

func TestALiftEndsNoLaterHold(t *testing.T) {
	h := Hold{Version: "v2", Since: 5, Scope: "p01", Round: 1}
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
