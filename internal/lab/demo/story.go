package demo

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/prose"
)

const (
	// patience bounds each step, with room for a machine that is badly overloaded.
	patience       = 3 * time.Minute
	longestSilence = 4 * time.Second
	cutPlant       = "p03"
	// weakLine is where v5 misses defects. It is no canary. Two of its four nodes run the shadow, since one node's loss withdraws nothing.
	weakLine = "p02/l02"
	masters  = 1500
)

func (d *demo) tell(ctx context.Context) error {
	d.say("Six lines judge with v1, and a seventh makes knuckles. Cameras send 40 parts a second on each line, and labels follow.")
	d.say("To save you hours, 3 parts in 10 are defective, and soaks last seconds.")
	for _, scene := range []func(context.Context) error{d.goodModel, d.badModel, d.cutLink, d.references, d.changeover} {
		if err := scene(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) goodModel(ctx context.Context) error {
	d.Printf("\n1. A good model goes to two canary lines, then plant by plant.\n")
	if err := d.start(ctx, "v2", plantByPlant+quickGate); err != nil {
		return err
	}
	if _, err := d.follow(ctx, "v2", api.Done); err != nil {
		return err
	}
	return d.awaitServing(ctx, fleet.Everything, "v2")
}

func (d *demo) badModel(ctx context.Context) error {
	d.Printf("\n2. A bad model is caught by its gate. Nobody lifts a finger.\n")
	if err := d.start(ctx, "v3", plantByPlant+quickGate); err != nil {
		return err
	}
	epoch, err := d.follow(ctx, "v3", api.RolledBack)
	if err != nil {
		return err
	}
	d.Verdicts.Withdraw("v3", epoch)
	return d.awaitServing(ctx, fleet.Everything, "v2")
}

func (d *demo) cutLink(ctx context.Context) error {
	d.Printf("\n3. A plant loses its link, blocks a wave, misses a rollback and returns safely.\n")
	if err := d.start(ctx, "v4", canaryInP03); err != nil {
		return err
	}
	if err := d.awaitServing(ctx, cutPlant+"/l01", "v4"); err != nil {
		return err
	}
	d.command("lab", "cut", cutPlant)
	if err := d.Cut(ctx, cutPlant, lab.Both, lab.Blackhole); err != nil {
		return err
	}
	if err := d.awaitBlocked(ctx, "v4"); err != nil {
		return err
	}
	d.say("Without word from HQ, %s gives up the candidate by itself.", cutPlant)
	if err := d.awaitServing(ctx, cutPlant, "v2"); err != nil {
		return err
	}

	const reason = "second thoughts"
	d.command("rollback", "v4", "--reason", reason)
	result, err := d.Rollback(ctx, "v4", reason)
	if err != nil {
		return err
	}
	if err := d.awaitOnlyCutPlantLags(ctx, "v4"); err != nil {
		return err
	}
	return d.heal(ctx, result.Epoch)
}

func (d *demo) heal(ctx context.Context, rolledBack plan.Epoch) error {
	d.command("lab", "heal", cutPlant)
	healed := clock.Now()
	if err := errors.Join(d.Heal(ctx, cutPlant), d.AwaitWhole(ctx)); err != nil {
		return err
	}
	d.say("The link delivers its old messages, and %s catches up with epoch %d.", cutPlant, rolledBack)
	if err := d.awaitServing(ctx, fleet.Everything, "v2"); err != nil {
		return err
	}
	if d.Verdicts.Last(cutPlant, "v4") > healed {
		return fmt.Errorf("%s served v4 after its return", cutPlant)
	}
	d.say("Since its return, %s has judged no part with v4.", cutPlant)
	return nil
}

func (d *demo) references(ctx context.Context) error {
	d.Printf("\n4. A model that is bad on one line is held by that line's reference images, and withdrawn on its labels.\n")
	d.command("plant", "references", "add", "masters", "--line", weakLine, "--defective")
	if err := d.AddReferences(ctx, weakLine, masters); err != nil {
		return err
	}
	d.say("%s now has %d images of known defects. They never leave the plant.", weakLine, masters)
	if err := d.start(ctx, "v5", "waves: [{on: ['*'], shadow: true}, {on: ['*']}]\n"+quickGate); err != nil {
		return err
	}
	epoch, err := d.follow(ctx, "v5", api.RolledBack)
	if err != nil {
		return err
	}
	d.Verdicts.Withdraw("v5", epoch)
	if d.Verdicts.Last(fleet.Everything, "v5") != 0 {
		return errors.New("v5 gave a verdict")
	}
	d.say("No camera has had a verdict from v5.")
	return nil
}

func (d *demo) start(ctx context.Context, version plan.Version, text string) error {
	d.command("model", "publish", "models/"+string(version), "--version", string(version))
	if err := d.Publish(ctx, d.modelDir(version), version); err != nil {
		return err
	}
	d.command("rollout", "start", fmt.Sprintf("rollout-%s.yaml", version))
	_, err := d.StartRollout(ctx, version, text)
	return err
}

// follow narrates a rollout's waves until it ends, and returns an epoch by which it had ended in the expected way.
func (d *demo) follow(ctx context.Context, version plan.Version, expected api.Phase) (epoch plan.Epoch, err error) {
	var r api.RolloutStatus
	told := 0
	err = d.AwaitFleet(ctx, patience, func(s api.FleetView) error {
		r, epoch = rolloutOf(s, version), s.Epoch
		for ; told < r.Wave; told++ {
			passed := ""
			if told > 0 {
				passed = "The gate passes. "
			}
			d.say("%sWave %d of %d: %s goes to %s.", passed, told+1, len(r.Waves), version, join(r.Waves[told].On))
		}
		if r.State != api.Done && r.State != api.RolledBack {
			if time.Since(d.spoke) > longestSilence {
				d.say("The gate waits: %s.", r.Reason)
			}
			return fmt.Errorf("%s is %s: %s", version, r.State, r.Reason)
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	d.say("The rollout of %s ends: %s.", version, r.Reason)
	if r.State != expected {
		return 0, fmt.Errorf("the rollout of %s ended as %s", version, r.State)
	}
	return epoch, nil
}

func (d *demo) awaitBlocked(ctx context.Context, version plan.Version) error {
	return d.AwaitFleet(ctx, patience, func(s api.FleetView) error {
		r := rolloutOf(s, version)
		silent := slices.ContainsFunc(s.Plants, func(p api.PlantStatus) bool { return p.ID == cutPlant && p.State == health.Unknown })
		if !silent || r.Wave != 1 || !strings.Contains(r.Reason, cutPlant) {
			return fmt.Errorf("%s does not block wave %d: %s", cutPlant, r.Wave, r.Reason)
		}
		d.say("HQ does not take silence for health. Wave 1 is blocked: %s.", r.Reason)
		return nil
	})
}

func (d *demo) awaitOnlyCutPlantLags(ctx context.Context, version plan.Version) error {
	return d.AwaitFleet(ctx, patience, func(s api.FleetView) error {
		for _, r := range s.Rollbacks {
			if r.Version == version && len(r.Waiting) == 1 && fleet.Scope(cutPlant).Covers(string(r.Waiting[0].Scope)) {
				d.say("The connected nodes have confirmed. %s %s.", r.Waiting[0].Scope, r.Waiting[0].Reason)
				return nil
			}
		}
		return fmt.Errorf("the rollback should wait for %s alone: %+v", cutPlant, s.Rollbacks)
	})
}

// awaitServing waits until the cameras see the version on every node in the scope that has the default model name.
func (d *demo) awaitServing(ctx context.Context, scope fleet.Scope, version plan.Version) error {
	nodes := slices.DeleteFunc(d.Nodes(scope), func(node fleet.NodeID) bool { return node.Line() == mixedLine })
	if err := d.AwaitServing(ctx, patience, nodes, version, 0); err != nil {
		return err
	}
	where := "of " + string(scope)
	if scope == fleet.Everything {
		where = "of the fleet"
	}
	d.say("The cameras see %s on all %d nodes %s that use this model.", version, len(nodes), where)
	return nil
}

func rolloutOf(s api.FleetView, version plan.Version) api.RolloutStatus {
	if i := slices.IndexFunc(s.Rollouts, func(r api.RolloutStatus) bool { return r.Version == version }); i >= 0 {
		return s.Rollouts[i]
	}
	return api.RolloutStatus{}
}

func join(scopes []fleet.Scope) string {
	words := make([]string, len(scopes))
	for i, scope := range scopes {
		words[i] = string(scope)
	}
	return strings.Join(words, " and ")
}

func (d *demo) say(format string, args ...any) {
	d.spoke = time.Now()
	d.Printf("%5.0fs  %s\n", d.spoke.Sub(d.began).Seconds(), fmt.Sprintf(format, args...))
}

// command shows what an operator would type for the next step.
func (d *demo) command(args ...string) { d.say("$ kestrel %s", prose.ShellLine(args...)) }
