package replica

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// brief is how long a test tries something that must not succeed.
const brief = 700 * time.Millisecond

func (c *cluster) awaitTrouble(n int, words string) {
	c.Helper()
	c.await("a status that says "+words, func() bool { return strings.Contains(c.at(n).Status().Trouble, words) })
}

func TestEntriesSurviveATotalPowerCut(t *testing.T) {
	for _, size := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, size)
			items := numbered("x", 40)
			for i, item := range items {
				place, err := c.at(i%size+1).Propose(c.within(patience), []byte(item))
				if err != nil || place != i {
					t.Fatalf("Propose(%s) = %v, %v", item, place, err)
				}
			}
			c.stop(c.all()...)
			c.start(c.all()...)
			c.expect(items...)
		})
	}
}

func TestCallsOutliveTheirLeader(t *testing.T) {
	for name, fail := range map[string]func(*cluster, int){
		"killed": func(c *cluster, n int) { c.stop(n) },
		"frozen": func(c *cluster, n int) { c.isolate(n) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 3)
			leader := c.settle()
			survivors := c.others(leader)
			_, changed := c.at(survivors[0]).Leader()
			fail(c, leader)
			read := make(chan error)
			go func() { read <- c.at(survivors[1]).Barrier(c.within(patience)) }()
			c.write(survivors[0], "x")
			c.must(<-read)
			<-changed
			c.heal()
			c.expect("x")
		})
	}
}

func TestOutcomesWithoutAMajority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.tune = func(r *Replica) { r.tuning.electionTicks = 200 } // so that the leader is sure to take the first entry
	c.start(c.all()...)
	n := c.settle()
	cutOff := c.at(n)
	c.isolate(n)
	if _, err := cutOff.Propose(c.within(brief), []byte("maybe")); !errors.Is(err, ErrUnknown) {
		t.Errorf("an entry that a leader took: %v", err)
	}
	if err := cutOff.Barrier(c.within(brief)); !errors.Is(err, ErrNoMajority) {
		t.Errorf("a read: %v", err)
	}
	c.write(c.others(n)[0], "x")
	c.awaitTrouble(n, "waits for "+names(c.others(n)...))
	if _, err := cutOff.Propose(c.within(brief), []byte("never")); !errors.Is(err, ErrNotApplied) {
		t.Errorf("an entry with no leader: %v", err)
	}
	c.heal()
	c.expect("x")
}

func TestEntrySizes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	follower := c.others(c.settle())[0]
	if _, err := c.at(follower).Propose(c.within(patience), make([]byte, MaxEntry+1)); !errors.Is(err, ErrNotApplied) {
		t.Errorf("an entry past the limit: %v", err)
	}
	large := strings.Repeat("x", snapshotBytes+1)
	c.write(follower, "", large)
	c.stop(follower)
	c.start(follower)
	if !slices.Equal(c.read(follower), []string{"", large}) {
		t.Error("the entries changed")
	}
}

func TestFollowerFarBehindGetsASnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.settle()
	behind := c.others(leader)[0]
	c.isolate(behind)
	c.await("its queued messages to be dropped", func() bool { return slices.Contains(c.at(leader).Status().Silent, behind) })
	items := numbered("x", 80)
	c.write(leader, items...)
	c.await("the stream that holds the entries to be given up", func() bool {
		return len(c.at(leader).session.links[behind][bulk].queue) == 0
	})
	c.heal()
	c.expect(items...)

	c.awaitShortLogs()
}

func TestEntriesDoNotWaitForASnapshot(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader, items := c.settle(), numbered("x", 80)
	func() {
		for _, n := range c.all() {
			machine := c.at(n).machine.(*list)
			machine.encoding.Lock()
			defer machine.encoding.Unlock()
		}
		c.write(leader, items...)
	}()
	c.awaitShortLogs()
	c.stop(c.all()...)
	c.start(c.all()...)
	c.expect(items...)
}

// awaitShortLogs waits until a snapshot has taken the place of most entries on every disk.
func (c *cluster) awaitShortLogs() {
	for _, n := range c.all() {
		c.awaitDisk(n, "a snapshot", func(log image) bool { return len(log.Entries) <= 48 })
	}
}

func (c *cluster) awaitDisk(n int, what string, holds func(image) bool) {
	c.await(what+" on disk", func() bool {
		copied := &disk{dir: c.TempDir(), size: len(c.addrs)}
		c.must(os.WriteFile(copied.path(), c.copyDisk(n), 0o600))
		log, err := copied.read()
		return err == nil && holds(log)
	})
}

func TestOnlySyncedDisksCountTowardsAMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.settle()
	c.stallDisk(leader)
	c.write(leader, "without the leader's disk")

	resume := c.stallDisk(c.others(leader)[0])
	if _, err := c.at(leader).Propose(c.within(brief), []byte("x")); err == nil {
		t.Error("an entry was acknowledged with one disk")
	}
	resume()
	c.write(leader, "x")
	c.expect("without the leader's disk", "x")
}

func TestRestartNeedsNoAnswerFromAFrozenPeerWhenThereIsALeader(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	leader := c.settle()
	frozen, replaced := c.others(leader)[0], c.others(leader)[1]
	items := numbered("x", 20)
	c.write(leader, items...)
	c.isolate(frozen)
	c.stop(replaced)
	c.setDisk(replaced, nil)
	c.start(replaced)
	if got := c.read(replaced); !slices.Equal(got, items) {
		t.Errorf("the new replica holds %q", got)
	}
}

func TestLeaderCannotVouchAlone(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	c.tune = func(r *Replica) { r.tuning.electionTicks = 1000 } // it goes on believing that it leads
	c.start(c.all()...)
	leader := c.settle()
	c.write(leader, "x")
	dead, restarted := c.others(leader)[0], c.others(leader)[1]
	c.stop(dead, restarted)
	c.start(restarted)
	c.awaitTrouble(restarted, "waits for the leader")
	time.Sleep(brief)
	if !c.at(restarted).Status().Booting {
		t.Fatal("it joined although no majority had committed anything without it")
	}
	c.start(dead)
	c.expect("x")
}

// loseOneOfTwoCopies commits "x" on two of three replicas, stops both, and gives one of them an old disk.
func loseOneOfTwoCopies(t *testing.T) (c *cluster, holder, rewound, behind int) {
	c = startCluster(t, 3)
	holder, rewound, behind = 1, 2, 3
	c.write(holder, "before")
	c.expect("before")
	c.stop(rewound)
	old := c.copyDisk(rewound)
	c.start(rewound)
	c.settle()
	c.route(behind, "")
	c.isolate(behind)
	c.await("its streams to close", func() bool {
		return slices.Contains(c.at(holder).Status().Silent, behind) && slices.Contains(c.at(rewound).Status().Silent, behind)
	})
	time.Sleep(2 * silenceLimit) // a stream that was being opened is given up too, so that the heal brings it nothing
	c.write(holder, "x")
	c.stop(holder, rewound)
	c.setDisk(rewound, old)
	c.route(behind, c.at(behind).addr)
	c.heal()
	return c, holder, rewound, behind
}

func TestOldDiskLosesAnEntryWithoutTheBootRule(t *testing.T) {
	t.Parallel()
	c, _, rewound, _ := loseOneOfTwoCopies(t)
	c.tune = func(r *Replica) { r.invited = invitation{Log: r.held} } // it starts from its own disk, as in plain Raft
	c.start(rewound)
	c.expect("before")
}

func TestOldDiskLosesNothingWithTheBootRule(t *testing.T) {
	t.Parallel()
	c, holder, rewound, behind := loseOneOfTwoCopies(t)
	c.start(rewound)
	c.awaitTrouble(rewound, "waits for "+names(holder))
	for _, n := range []int{rewound, behind} {
		if err := c.at(n).Barrier(c.within(brief)); !errors.Is(err, ErrNoMajority) {
			t.Fatalf("hq/%d served a read: %v", n, err)
		}
	}
	c.start(holder)
	c.expect("before", "x")
}

func TestWaitingReplicaShowsItsStaleState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.settle()
	items := numbered("x", 20)
	c.write(leader, items...)
	// The other two disks are enough for a commit.
	c.awaitDisk(leader, "the entries", func(log image) bool { return log.last().Index > uint64(len(items)) })
	c.stop(c.all()...)
	c.start(leader)
	if got := c.at(leader).list.read(); len(got) < 16 || !slices.Equal(got, items[:len(got)]) {
		t.Errorf("it holds %q", got)
	}
	if status := c.at(leader).Status(); !status.Booting || status.Leader != 0 || status.Trouble == "" {
		t.Errorf("its status is %+v", status)
	}
}

func TestListsThatDisagreeAreNamed(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	swapped := c.options(1)
	swapped.Replicas = []string{c.addrs[0], c.addrs[2], c.addrs[1]}
	c.startWith(swapped)
	c.start(2, 3)
	c.awaitTrouble(1, "give every replica the same list")
}

func TestOpenRefusesBadOptions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.stop(c.all()...)
	for words, addrs := range map[string][]string{
		"1, 3 or 5":             {"a:1", "b:1"},
		"twice":                 {"a:1", "b:1", "a:1"},
		"not one of the 1":      {"a:1"},
		"cluster of 3 replicas": {"a:1", "b:1", "c:1", "d:1", "e:1"},
	} {
		o := c.options(2)
		o.Replicas = addrs
		if _, err := Open(o); err == nil || !strings.Contains(err.Error(), words) {
			t.Errorf("Open with %v: %v", addrs, err)
		}
	}
}

func TestOnlyReplicasMayCall(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	agent := rpc.NewClient(c.identity(pki.AgentName("p01", 1)).ClientTLS(pki.HQ), nil)
	for _, path := range []string{reportPath, logPath, invitePath, streamPath} {
		_, err := rpc.Call[any](c.within(patience), agent, c.at(1).addr, path, nil)
		if refusal, ok := errors.AsType[*rpc.Error](err); !ok || refusal.Status != http.StatusForbidden {
			t.Errorf("an agent's call to %s: %v", path, err)
		}
	}
}

func TestOnlyAReplicaThatNoElectionCanHelpIsStranded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	leader := c.settle()
	left, other := c.others(leader)[0], c.others(leader)[1]
	c.await("all links", func() bool { return len(c.at(left).Status().Silent) == 0 })
	c.stop(leader)
	if status := c.at(left).Status(); status.Stranded && !slices.Contains(status.Silent, other) {
		t.Errorf("stranded beside a peer that answers: %+v", status)
	}
	c.stop(other)
	c.await("the last replica to be stranded", func() bool { return c.at(left).Status().Stranded })
	c.start(other)
	c.await("a restart without a leader to be stranded", func() bool { return c.at(other).Status().Stranded })
}

func TestAStallOfTheWholeNetworkCostsOnlyTime(t *testing.T) {
	c := startCluster(t, 3)
	c.write(c.settle(), "before")
	c.isolate(1)
	c.isolate(2)
	c.await("each replica to lose both others", func() bool {
		return !slices.ContainsFunc(c.all(), func(n int) bool { return len(c.at(n).Status().Silent) < 2 })
	})
	c.heal()
	c.write(c.settle(), "after")
	c.expect("before", "after")
}
