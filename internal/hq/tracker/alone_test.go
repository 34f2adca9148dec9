package tracker

import (
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

func TestALastPersonsWeekIsTimedByLeadersAndNotByTheWallClock(t *testing.T) {
	s, wall := rollout.New("test", plan.Digest{1}), time.Unix(2e9, 0)
	try := func(c rollout.Command) (err error) {
		s, _, err = s.Enact(rollout.Request{By: rollout.FirstAdmin, Time: wall, Command: c})
		return err
	}
	apply := func(twoPeople string) rollout.Command {
		file, err := fleet.Parse("fleet.yaml", []byte("settings: {two_people: "+twoPeople+"}\nplants: [{id: p1, lines: [{id: l1, nodes: 2}]}]"))
		if err != nil {
			t.Fatal(err)
		}
		return rollout.ApplyFleet{File: file, Initial: "v1"}
	}
	for _, c := range []rollout.Command{
		rollout.Publish{Version: "v1", Model: plan.Model{Digest: plan.Digest{1}, Size: 1}},
		rollout.Trust(trust.CreateToken{Name: "bob", Role: plan.Operator, Hash: plan.Digest{2}}), apply("true"), rollout.Trust(trust.RevokeToken{Name: "bob"}),
	} {
		if err := try(c); err != nil {
			t.Fatal(err)
		}
	}
	wall = wall.AddDate(0, 0, 8)
	for day := range 8 {
		if try(apply("false")) == nil {
			t.Fatalf("one person has turned two_people off after %d days", day)
		}
		leader := New([32]byte{byte(day)}, 0)
		for now := time.Duration(0); now < 24*time.Hour; now += aloneStep {
			for _, chore := range leader.Step(s, now) {
				_ = try(chore.Command) // a leader drops those that are refused
			}
		}
	}
	if err := try(apply("false")); err != nil {
		t.Errorf("after eight days: %v", err)
	}
}
