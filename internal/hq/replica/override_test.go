package replica

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

func (c *cluster) force(n int, entry string) error {
	return c.at(n).Force(c.within(patience), &list{}, func() ([]byte, error) { return []byte(entry), nil })
}

func (c *cluster) refuseForce(n int, words string) {
	c.Helper()
	err := c.force(n, "refused")
	if !errors.Is(err, ErrNotApplied) || !strings.Contains(err.Error(), words) {
		c.Fatalf("Force: %v, want a refusal that says %q", err, words)
	}
}

func TestForceStartsTheSurvivors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.refuseForce(1, "needs no forced start")
	c.write(1, "x")
	c.expect("x")
	c.stop(c.all()...)

	c.start(1)
	c.refuseForce(1, "no answer from hq/2 and hq/3")
	c.start(2)
	c.awaitTrouble(2, "force a start")
	c.must(c.force(2, "forced"))
	c.write(1, "y")
	c.expect("x", "forced", "y")

	c.start(3)
	c.expect("x", "forced", "y")
}

func TestEntriesThatAForcedStartLostStayLost(t *testing.T) {
	t.Parallel()
	c, holder, rewound, behind := loseOneOfTwoCopies(t)
	c.start(rewound)
	c.must(c.force(behind, "forced"))
	c.stop(c.all()...)
	c.start(holder, rewound, behind)
	c.expect("before", "forced")
}

func TestLosingMostDisksNeedsAnOperator(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.write(1, "x")
	c.expect("x")
	c.stop(2, 3)
	c.setDisk(2, nil)
	c.setDisk(3, []byte("not a database"))
	c.start(2, 3)
	c.awaitTrouble(2, "missing or damaged on hq/2 and hq/3")
	c.must(c.force(2, "forced"))
	c.expect("x", "forced")
}

func fromBackup() (snapshot, entry []byte, err error) {
	return []byte(`["backup"]`), []byte("restored"), nil
}

func TestLoneDamagedReplicaWaitsForABackup(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	c.setDisk(1, []byte{})
	c.start(1)
	c.awaitTrouble(1, "from a backup")
	c.refuseForce(1, "from a backup")
	c.must(c.at(1).Seed(c.within(patience), &list{}, fromBackup))
	c.expect("backup", "restored")
}

func TestSeedBeatsALongerOlderHistory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	leader := c.settle()
	down, seeder := c.others(leader)[0], c.others(leader)[1]
	c.write(leader, numbered("old", 40)...)
	c.stop(down)
	c.isolate(leader)
	c.must(c.at(seeder).Seed(c.within(patience), &list{}, fromBackup))
	c.write(seeder, "new")

	old := c.copyDisk(down)
	c.heal()
	c.start(down)
	c.expect("backup", "restored", "new")

	c.stop(c.all()...)
	c.setDisk(down, old)
	c.start(c.all()...)
	c.expect("backup", "restored", "new")
}

func TestOverrideThatReachedOneReplicaUndoesNothing(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.tune = func(r *Replica) { r.tuning.trialTicks = 20 }
	c.start(c.all()...)
	c.settle() // with one replica still to boot, the override would leave a majority without the log
	c.write(1, "x")
	stray := founding([]byte(`["backup"]`))
	stray.History, stray.Term = history{Number: 99, Term: 50}, 50
	c.must(c.invite(3, pause{1, patience}, stray))
	c.await("it to take the override", func() bool {
		c.at(3).mu.Lock()
		defer c.at(3).mu.Unlock()
		return c.at(3).newest == 99
	})
	c.write(1, "y")
	c.expect("x", "y")
	if c.invite(3, pause{1, patience}, stray) == nil {
		t.Error("it took the same invitation twice")
	}
}

func (c *cluster) invite(n int, p pause, log image) error {
	r := c.at(n)
	r.mu.Lock()
	r.takePause(p)
	r.mu.Unlock()
	_, err := r.serveInvitation(c.within(patience), n, invitation{p.ID, log})
	return err
}

func TestReplicaThatHasGoneOnRefusesAnInvitation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	late := founding([]byte(`["backup"]`))
	late.History = history{Number: 99, Term: 1}
	if c.invite(1, pause{1, time.Nanosecond}, late) == nil {
		t.Error("it took an invitation after its pause")
	}
}

func TestSeedSeesEveryEntryThatIsAcknowledged(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		c := startCluster(t, size)
		leader := c.settle()
		ctx, stop := context.WithCancel(t.Context())
		var acknowledged []string
		var writer sync.WaitGroup
		writer.Go(func() {
			for i := 0; ctx.Err() == nil; i++ {
				if _, err := c.at(leader).Propose(ctx, []byte(strconv.Itoa(i))); err == nil {
					acknowledged = append(acknowledged, strconv.Itoa(i))
				}
			}
		})
		past, seeder := &list{}, c.at(leader%size+1)
		c.must(seeder.Seed(c.within(patience), past, func() ([]byte, []byte, error) {
			time.Sleep(200 * time.Millisecond) // the writer's chance
			snapshot, err := past.Snapshot()()
			return snapshot, []byte("restored"), err
		}))
		stop()
		writer.Wait()
		c.must(seeder.Barrier(c.within(patience)))
		if kept := seeder.list.read(); slices.ContainsFunc(acknowledged, func(e string) bool { return !slices.Contains(kept, e) }) {
			t.Errorf("%d replicas acknowledged %v, and kept %v", size, acknowledged, kept)
		}
	}
}

func TestOverrideThatIsRefusedEndsItsPause(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.refuseForce(2, "needs no forced start")
	for _, n := range c.all() {
		r := c.at(n)
		r.mu.Lock()
		if r.paused() {
			t.Errorf("hq/%d is still paused", n)
		}
		r.mu.Unlock()
	}
}

func TestSeedAsksASilentReplicaAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.stop(3)
	c.isolate(2)
	time.AfterFunc(silenceLimit+silenceLimit/4, c.heal)
	c.must(c.at(1).Seed(c.within(patience), &list{}, fromBackup))
	c.expect("backup", "restored")
}
