package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/check"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// Gates. Neither tests lateness, which on a loaded machine says nothing about a model.
const (
	// quickGate is the default gate with a short soak.
	quickGate = "gate: {min_soak: 1s, max_late_fraction: off}\n"
	// neverPassingGate never passes by itself, so that the version stays a candidate.
	neverPassingGate = "gate: {min_soak: 1h, max_late_fraction: off}\n"
	// oneSlotGate is neverPassingGate for nodes that can give no second opinion.
	oneSlotGate = "gate: {min_soak: 1h, max_late_fraction: off, min_recall: 0.5}\n"
	// atOnce is one wave for the whole fleet.
	atOnce = "waves: [{on: ['*']}]\n"
)

// output is what a command printed.
type output struct {
	t              *testing.T
	stdout, stderr string
}

// says fails unless each of the words was printed, on either stream.
func (o output) says(words ...string) output {
	o.t.Helper()
	for _, word := range words {
		if !strings.Contains(o.stdout+o.stderr, word) {
			o.t.Fatalf("want %q in:\n%s%s", word, o.stdout, o.stderr)
		}
	}
	return o
}

// decode reads the JSON on a command's stdout.
func decode[T any](o output) (v T) {
	o.t.Helper()
	if err := json.Unmarshal([]byte(o.stdout), &v); err != nil {
		o.t.Fatalf("%v in:\n%s", err, o.stdout)
	}
	return v
}

// runCommand runs a command that must end with the exit status.
func runCommand(t *testing.T, cmd *exec.Cmd, want int) output {
	t.Helper()
	var stdout, stderr strings.Builder
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := cmd.Run()
	return output{t, stdout.String(), stderr.String()}.ended(cmd.Args[1:], want, cmd.ProcessState.ExitCode(), err)
}

// ended fails if the command has crashed, or has another exit status than the wanted one.
func (o output) ended(args []string, want, status int, err error) output {
	o.t.Helper()
	if status != want || check.Crash(o.stderr) != "" {
		o.t.Fatalf("kestrel %s: want exit status %d, got %v\n%s%s", strings.Join(args, " "), want, err, o.stdout, o.stderr)
	}
	return o
}

// exits runs kestrel as HQ's admin, and wants the exit status.
func (r *rig) exits(want int, args ...string) output {
	r.t.Helper()
	r.step("kestrel %s", strings.ReplaceAll(strings.Join(args, " "), r.Dir()+"/", ""))
	return r.exitsQuietly(want, args...)
}

// exitsQuietly is exits without a step in the log.
func (r *rig) exitsQuietly(want int, args ...string) output {
	r.t.Helper()
	ctx, cancel := context.WithTimeout(r.t.Context(), patience)
	defer cancel()
	var stdout, stderr strings.Builder
	status, err := r.Execute(ctx, &stdout, &stderr, args...)
	return output{r.t, stdout.String(), stderr.String()}.ended(args, want, status, err)
}

// try runs kestrel as HQ's admin, and returns what it printed on both streams. It may fail.
func (r *rig) try(args ...string) ([]byte, error) {
	var stdout, stderr bytes.Buffer
	_, err := r.Execute(r.t.Context(), &stdout, &stderr, args...)
	return append(stdout.Bytes(), stderr.Bytes()...), err
}

// run runs kestrel as HQ's admin, and wants it to succeed.
func (r *rig) run(args ...string) output {
	r.t.Helper()
	return r.exits(0, args...)
}

// inPlant runs a `kestrel plant` command as that plant's operator, and wants the exit status.
func (r *rig) inPlant(plant fleet.PlantID, want int, args ...string) output {
	r.t.Helper()
	return r.exits(want, slices.Concat([]string{"plant"}, args, []string{"--config", r.PlantConfig(plant)})...)
}

// change runs a command that changes the plan.
func (r *rig) change(args ...string) api.Result {
	r.t.Helper()
	return decode[api.Result](r.run(append(args, "-o", "json")...))
}

// model writes a simulated model, tells the checker how the version judges, and returns the folder.
func (r *rig) model(version plan.Version, sim runtime.Sim, size int64) string {
	r.t.Helper()
	dir := filepath.Join(r.Dir(), "models", string(version))
	must(r.t, runtime.WriteSim(dir, seeded(sim, version), size))
	r.Verdicts.Publish(version, seeded(sim, version))
	return dir
}

// publish publishes a small simulated model.
func (r *rig) publish(version plan.Version, sim runtime.Sim) {
	r.t.Helper()
	r.publishSized(version, sim, smallModel)
}

func (r *rig) publishSized(version plan.Version, sim runtime.Sim, size int64) {
	r.t.Helper()
	r.run("model", "publish", r.model(version, sim, size), "--version", string(version))
}

// rolloutFile writes a rollout file. The text is all but its version.
func (r *rig) rolloutFile(version plan.Version, text string) string {
	r.t.Helper()
	path, err := r.WriteRollout(version, text)
	must(r.t, err)
	return path
}

// start starts a rollout, and returns its epoch.
func (r *rig) start(version plan.Version, text string) plan.Epoch {
	r.t.Helper()
	epoch := r.change("rollout", "start", r.rolloutFile(version, text)).Epoch
	if r.Verdicts != nil && !r.started[version] {
		r.started[version] = true
		r.Verdicts.Allow(version, epoch)
	}
	return epoch
}

// trial publishes a good model and starts it as a candidate everywhere. It returns once every node serves it.
func (r *rig) trial(version plan.Version) {
	r.t.Helper()
	r.publish(version, goodModel)
	r.start(version, atOnce+neverPassingGate)
	r.awaitServing(fleet.Everything, version)
}

// advance waives the current wave's soak and evidence.
func (r *rig) advance(version plan.Version) {
	r.t.Helper()
	r.run("rollout", "advance", string(version), "--reason", "an urgent fix")
}

// promote ends a rollout that is in its last wave, and returns once every node knows that the version is good.
func (r *rig) promote(version plan.Version) {
	r.t.Helper()
	r.advance(version)
	r.run("rollout", "wait", string(version))
	r.awaitWhole()
}

// rollBackAndWait withdraws a version, and checks that no node stamps it once the command has said so.
func (r *rig) rollBackAndWait(version plan.Version, flags ...string) {
	r.t.Helper()
	r.run(append([]string{"rollback", string(version), "--wait"}, flags...)...)
	confirmed := clock.Now()
	r.Verdicts.Withdraw(version, r.withdrawnAt(version))
	r.awaitParts(fleet.Everything, 40)
	r.neverServed(fleet.Everything, version, confirmed)
}

// history returns the whole audit history, oldest first.
func (r *rig) history() []api.Entry {
	r.t.Helper()
	return decode[[]api.Entry](r.run("history", "--limit", "0", "-o", "json"))
}

// rollBack withdraws a version without waiting for the nodes, and returns the epoch.
func (r *rig) rollBack(version plan.Version, flags ...string) plan.Epoch {
	r.t.Helper()
	epoch := r.change(append([]string{"rollback", string(version)}, flags...)...).Epoch
	if r.Verdicts != nil {
		r.Verdicts.Withdraw(version, epoch)
	}
	return epoch
}

// awaitStatus waits until HQ's view passes the check, and returns that view.
func (r *rig) awaitStatus(check func(api.FleetView) error) (seen api.FleetView) {
	r.t.Helper()
	must(r.t, r.AwaitFleet(r.t.Context(), patience, func(s api.FleetView) error {
		seen = s
		return check(s)
	}))
	return seen
}

// view returns HQ's view, once it has a majority.
func (r *rig) view() api.FleetView {
	r.t.Helper()
	s := r.awaitStatus(func(api.FleetView) error { return nil })
	r.views.Store(s.Epoch, s)
	return s
}

// planEpoch returns the epoch of a plant's newest plan. An HQ of release 5 has one for all.
func planEpoch(s api.FleetView, plant fleet.PlantID) plan.Epoch {
	if i := slices.IndexFunc(s.Plants, func(p api.PlantStatus) bool { return p.ID == plant && p.PlanEpoch != 0 }); i >= 0 {
		return s.Plants[i].PlanEpoch
	}
	return s.Epoch
}

func rolloutOf(s api.FleetView, version plan.Version) api.RolloutStatus {
	if i := slices.IndexFunc(s.Rollouts, func(r api.RolloutStatus) bool { return r.Version == version }); i >= 0 {
		return s.Rollouts[i]
	}
	return api.RolloutStatus{}
}

// awaitRollout waits until the rollout is in the state and wave, and its reason has the words. Wave 0 is any wave.
func (r *rig) awaitRollout(version plan.Version, state api.Phase, wave int, words ...string) {
	r.t.Helper()
	var got api.RolloutStatus
	var unlike error
	r.awaitStatus(func(s api.FleetView) error {
		got, unlike = rolloutOf(s, version), nil
		if got.State != state || wave != 0 && got.Wave != wave || !hasAll(got.Reason, words) {
			unlike = fmt.Errorf("%s is %s in wave %d: %s\nwant %s in wave %d with %q", version, got.State, got.Wave, got.Reason, state, wave, words)
		}
		if !got.Ended.IsZero() && state != api.RolledBack || got.State == api.RolledBack {
			return nil // no waiting will change it
		}
		return unlike
	})
	must(r.t, unlike)
	if state == api.RolledBack && r.Verdicts != nil {
		r.Verdicts.Withdraw(version, r.withdrawnAt(version))
	}
	r.step("%s is %s in wave %d: %s", version, got.State, got.Wave, got.Reason)
}

// staysInWave checks that the rollout of v2 does not move while the scope judges five seconds' worth of a line's parts.
func (r *rig) staysInWave(wave int, scope fleet.Scope) {
	r.t.Helper()
	r.awaitParts(scope, 200)
	if got := rolloutOf(r.view(), "v2"); got.Wave != wave || !got.Ended.IsZero() {
		r.t.Fatalf("v2 has left wave %d: it is %s in wave %d: %s", wave, got.State, got.Wave, got.Reason)
	}
}

// withdrawnAt returns the epoch at which HQ withdrew the version.
func (r *rig) withdrawnAt(version plan.Version) (epoch plan.Epoch) {
	r.t.Helper()
	hq, err := r.HQ()
	must(r.t, err)
	r.await(func() error {
		for rollback, err := range hq.WatchRollback(r.t.Context(), version) {
			epoch = rollback.Epoch
			return err
		}
		return r.t.Context().Err()
	})
	return epoch
}

// awaitNodes waits until HQ shows every node of the scope in the state, with the words in its reason.
func (r *rig) awaitNodes(scope fleet.Scope, state health.State, words ...string) api.FleetView {
	r.t.Helper()
	s := r.awaitStatus(func(s api.FleetView) error {
		err := errors.New("HQ knows no such node")
		for _, n := range s.Nodes {
			if !scope.Covers(string(n.ID)) {
				continue
			}
			if err = nil; n.State != state || !hasAll(n.Reason, words) {
				return fmt.Errorf("%s is %s (%s), want %s with %q", n.ID, n.State, n.Reason, state, words)
			}
		}
		return err
	})
	r.step("HQ shows %s as %s", scope, state)
	return s
}

func hasAll(text string, words []string) bool {
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}

// hasOnDisk reports whether HQ knows that every node of the plant has the version on disk.
func (r *rig) hasOnDisk(plant fleet.PlantID, version plan.Version) error {
	if d := deliveryOf(r.view(), plant, version); d.Nodes == 0 || d.OnDisk < d.Nodes {
		return fmt.Errorf("%s does not hold %s yet: %+v", plant, version, d)
	}
	return nil
}

func deliveryOf(s api.FleetView, plant fleet.PlantID, version plan.Version) api.Delivery {
	for _, p := range s.Plants {
		for _, d := range p.Deliveries {
			if p.ID == plant && d.Version == version {
				return d
			}
		}
	}
	return api.Delivery{}
}
