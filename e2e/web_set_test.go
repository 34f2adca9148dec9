package e2e

import (
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/platform/clock"
)

func TestControlRoomRollsBackASet(t *testing.T) {
	r, b := webLab(t, setup{fleet: twoPlants})
	r.shipOnBackbone("vit-3", "v2", "v3")
	r.shipOnBackbone("vit-4", "v4", "v5")
	room := b.signIn(r.webLink())
	choose := func(field, text string) {
		b.open(room + "/rollbacks")
		b.press("#several a")
		b.enter("#choose-set input[name="+field+"]", text+"\r")
	}

	choose("versions", "v5 v9")
	b.sees("main", "v9")
	b.look("set-unknown")
	choose("versions", "v1, v2, v3, v4, v5")
	b.sees("#without-fallback", "no line has another version")
	b.look("set-without-fallback")

	asked := clock.Now()
	choose("meta", "backbone=vit-4")
	b.sees("#confirm", "Roll back 2 versions everywhere?", "v4", "v5", "v3")
	b.look("set")
	b.enter("#reason input", "blind to cracks\r")
	b.sees("#progress", "Out of service: 2 versions")
	b.look("set-done")
	r.awaitServing(fleet.Everything, "v3")
	r.neverServed(fleet.Everything, "v4", asked)

	r.kill("hq/2", "hq/3")
	asked = clock.Now()
	b.reloadsUntil(room+"/rollback-set?versions=v3+v2", "#no-majority")
	b.look("set-blind")
	b.enter("#reason input", "this one too\r")
	b.sees("#suspended", "The rollback of 2 versions is ordered, but not saved")
	b.look("set-suspended")
	r.goesStraightToV1(fleet.Everything, asked)
	r.boot("hq/2", "hq/3")
	b.sees("#progress", "Out of service: 2 versions")
	if all := r.entries(api.ActionRollback); len(all) != 2 || all[0].Reason != "blind to cracks" || all[1].Reason != "this one too" {
		t.Errorf("the history has %+v", all)
	}
}
