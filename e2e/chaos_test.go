package e2e

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/skew"
	"kestrel/internal/lab/tap"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

func TestShortChaosRunKeepsEveryPromise(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	t.Cleanup(func() { checkLogs(t, dir) })
	out := runCommand(t, exec.CommandContext(t.Context(), binary, "lab", "chaos", "--seed", "1", "--duration", "25s", "--dir", dir), 0)
	t.Log(out.stdout)
	if left, _ := os.ReadDir(dir); strings.Count(out.stdout, "\nheld ") != 8 || len(left) > 0 {
		t.Fatalf("want eight promises held and no files left, got %v", left)
	}
}

// inLab runs a `kestrel lab` command on the rig's lab, and wants the exit status.
func (r *rig) inLab(want int, args ...string) output {
	r.t.Helper()
	return r.exits(want, slices.Concat([]string{"lab"}, args, []string{"--dir", r.Dir()})...)
}

func needsClocks(t *testing.T) {
	if !skew.Supported {
		t.Skip("the lab cannot shift clocks on this system")
	}
}

// awaitSkew waits until HQ says that the plant's clock is off, and measures about that much.
func (r *rig) awaitSkew(plant fleet.PlantID, want time.Duration) {
	r.t.Helper()
	r.awaitStatus(func(s api.FleetView) error {
		p := s.Plants[slices.IndexFunc(s.Plants, func(p api.PlantStatus) bool { return p.ID == plant })]
		if len(p.Agents) == 0 || (time.Duration(p.Agents[0].Skew)*time.Second-want).Abs() > time.Hour || !strings.Contains(p.Reason, "clock") {
			return fmt.Errorf("want %s off by %v, got %+v", plant, want, p)
		}
		return nil
	})
}

func TestWrongClocksAreReportedAndMakeNothingFresh(t *testing.T) {
	needsClocks(t)
	r := up(t, setup{fleet: twoPlants, maxAge: shortAge})
	r.publish("v2", goodModel)
	r.start("v2", "waves: [{on: [p01]}, {on: ['*']}]\n"+neverPassingGate)
	r.awaitServing("p01", "v2")

	r.step("a day passes on HQ's clocks in mid-soak, and an hour's soak is not over")
	r.inLab(0, "clock", "hq", "--set", "24h")
	r.awaitSkew("p01", -24*time.Hour)
	r.staysInWave(1, "p01")
	r.inLab(0, "clock", "hq", "--set", "0")

	r.step("the last reports of p01 come from a day ahead, and HQ's clocks then step back")
	r.inLab(0, "clock", "p01", "--set", "24h")
	r.awaitSkew("p01", 24*time.Hour)
	r.cut("p01")
	r.inLab(0, "clock", "hq", "p01", "--set", "-24h")
	r.awaitNodes("p01", health.Unknown)
	r.advance("v2")
	r.awaitServing("p01", "v1")
	r.staysInWave(1, "p01")

	r.step("p01 comes back in 1970, which may cost it its link, and not its inspection")
	r.inLab(0, "clock", "hq", "--set", "0")
	r.inLab(0, "clock", "p01", "--set", "1970-01-01")
	r.heal("p01")
	r.awaitParts("p01", 200)
	r.inLab(0, "clock", "p01/site", "--set", "0")
	r.awaitRollout("v2", api.Running, 2)
	r.awaitServing(fleet.Everything, "v2")
	r.inLab(2, "clock", "p01", "--set", "yesterday").says("1970-01-01")
	r.inLab(2, "clock", "p01", "--set", "1969-01-01").says("from 1970")
}

func TestSuspendDoesNotExtendACandidate(t *testing.T) {
	needsClocks(t)
	r := up(t, setup{fleet: twoPlants, maxAge: shortAge})
	r.trial("v2")
	endStall := r.allowStall("p01")
	r.cut("p01")
	r.inLab(0, "suspend", "p01")
	clock.Sleep(t.Context(), shortAge)
	resumed := clock.Now()
	r.thaw("p01")
	r.awaitServing("p01", "v1")
	endStall()
	r.neverServed("p01", "v2", resumed)
}

func TestReplayedMessagesMakeNothingFresh(t *testing.T) {
	r := up(t, setup{fleet: twoPlants, maxAge: shortAge})
	r.inLab(1, "replay", "p01").says("tap its link")
	r.inLab(2, "tap", "p09").says("no plant")
	seen := func(want func(tap.Message) bool) error {
		page, err := r.Tap(t.Context(), "p01", 0)
		if !slices.ContainsFunc(page.Messages, want) {
			return errors.Join(errors.New("no such message has passed the tap"), err)
		}
		return nil
	}
	r.await(func() error { return seen(func(m tap.Message) bool { return m.ToHQ }) })
	r.trial("v2")

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	watch, shown := r.Command(ctx, "lab", "tap", "p01", "--dir", r.Dir()), make([]byte, 4096)
	stdout, err := watch.StdoutPipe()
	must(t, errors.Join(err, watch.Start()))
	n, err := stdout.Read(shown)
	stop()
	if _ = watch.Wait(); err != nil || !strings.Contains(string(shown[:n]), "p01/site/") {
		t.Fatalf("the tap shows %q: %v", shown[:n], err)
	}

	// By then all that the tap would play confirms the candidate's epoch.
	r.awaitParts("p01", 200)
	r.inLab(0, "replay", "p01")
	began := clock.Now()
	r.inLab(0, "status").says("replay")
	r.awaitNodes("p01", health.Unknown)
	r.advance("v2")
	r.staysInWave(1, "p01")
	r.neverServed("p01", "v2", began+shortAge)
	must(t, seen(func(m tap.Message) bool { return m.Replayed && m.ToHQ && m.Path == rpc.PathExchange }))
	must(t, seen(func(m tap.Message) bool { return m.Replayed && !m.ToHQ && m.Path == rpc.PathPlan }))
	r.heal("p01")
	r.awaitRollout("v2", api.Done, 0)
}

func TestEveryRoleMendsAnOldDiskAndDamagedFiles(t *testing.T) {
	r := up(t, setup{fleet: onePlant})
	r.inLab(2, "rewind", "hq/1").says("no snapshot")
	r.inLab(2, "damage", "plan", "hq/1").says("no such file")
	r.inLab(2, "damage", "everything", "hq/1").says("models, plan or logs")
	machines := []string{"hq/1", "p01/site/1", "p01/l01/n1"}
	r.inLab(0, append([]string{"snapshot"}, machines...)...)
	r.trial("v2")
	r.promote("v2")
	for _, harm := range [][]string{{"rewind"}, {"damage", "logs", "--truncate"}, {"damage", "logs"}, {"damage", "models"}} {
		r.kill(machines...)
		r.inLab(0, slices.Concat(harm, machines)...)
		r.boot(machines...)
		r.awaitServing(fleet.Everything, "v2")
		r.awaitWhole()
	}
}
