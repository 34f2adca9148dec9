package replica

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

var schedules = flag.Int("schedules", 4, "how many random fault schedules to run")

// witness checks clients' results. The machine only appends, so a history is linearizable if nobody sees the list
// shorter than it was known to be before they called, and all that anybody saw is in the final list.
type witness struct {
	mu     sync.Mutex
	length int
	seen   map[int]string
	never  []string
	faults []string
	// synced has, for each item that a client is proposing, the replicas whose disks have taken it.
	synced map[string]map[int]bool
}

// watchDisk notes after each of the replica's writes which of the items under way its file has.
func (w *witness) watchDisk(r *Replica) {
	guard := r.disk.guard
	r.disk.guard = func(write func() error) error {
		if err := guard(write); err != nil {
			return err
		}
		file, err := os.ReadFile(r.disk.path())
		w.mu.Lock()
		defer w.mu.Unlock()
		for item, disks := range w.synced {
			if bytes.Contains(file, []byte(item)) {
				disks[r.self] = true
			}
		}
		return err
	}
}

// propose wants a majority of the disks behind an acknowledgement.
func (w *witness) propose(ctx context.Context, p *process, item string) (any, error) {
	w.mu.Lock()
	w.synced[item] = map[int]bool{}
	w.mu.Unlock()
	place, err := p.Propose(ctx, []byte(item))
	w.mu.Lock()
	defer w.mu.Unlock()
	if err == nil && len(w.synced[item]) < majority(p.size()) {
		w.faults = append(w.faults, fmt.Sprintf("%s was acknowledged with only the disks %v", item, w.synced[item]))
	}
	delete(w.synced, item)
	return place, err
}

func (w *witness) begin() (floor int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.length
}

// saw records that the list held the items from the place on, and no more.
func (w *witness) saw(floor, place int, items ...string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if place+len(items) < floor {
		w.faults = append(w.faults, fmt.Sprintf("saw %d items after %d were known", place+len(items), floor))
	}
	w.length = max(w.length, place+len(items))
	for i, item := range items {
		if before, ok := w.seen[place+i]; ok && before != item {
			w.faults = append(w.faults, fmt.Sprintf("place %d held %s, then %s", place+i, before, item))
		}
		w.seen[place+i] = item
	}
}

func (w *witness) client(ctx context.Context, c *cluster, name int) {
	for i := 0; ctx.Err() == nil; i++ {
		time.Sleep(5 * time.Millisecond)
		p := c.at(1 + rand.N(len(c.addrs)))
		if p == nil {
			continue
		}
		call, cancel := context.WithTimeout(ctx, 150*time.Millisecond)
		floor, item := w.begin(), fmt.Sprint(name, "-", i)
		if i%2 == 0 {
			if p.Barrier(call) == nil {
				w.saw(floor, 0, p.list.read()...)
			}
		} else if place, err := w.propose(call, p, item); err == nil {
			w.saw(floor+1, place.(int), item)
		} else if errors.Is(err, ErrNotApplied) {
			w.mu.Lock()
			w.never = append(w.never, item)
			w.mu.Unlock()
		}
		cancel()
	}
}

func TestWitnessFindsBrokenHistories(t *testing.T) {
	for name, read := range map[string][]string{"lost or stale": {"a"}, "replaced": {"a", "c"}} {
		w := &witness{seen: map[int]string{}}
		w.saw(0, 0, "a", "b")
		if w.saw(w.begin(), 0, read...); len(w.faults) == 0 {
			t.Errorf("%s: no fault found", name)
		}
	}
}

// saboteur injects any faults at all, except that at most a minority are between losing a disk and finishing a boot.
// Any number of disks may be full, or hang for a while.
type saboteur struct {
	*cluster
	random *rand.Rand
	disks  map[int][][]byte
	lost   map[int]bool
	full   []atomic.Bool
	// hangs has, for each disk, how long its next write takes.
	hangs []atomic.Int64
}

// failWhenFull makes the replica's writes fail while its disk is full, some after they have reached it, as a sync can.
func (s *saboteur) failWhenFull(r *Replica) {
	guard := r.disk.guard
	r.disk.guard = func(write func() error) error {
		time.Sleep(time.Duration(s.hangs[r.self-1].Swap(0)))
		if !s.full[r.self-1].Load() {
			return guard(write)
		}
		if rand.IntN(4) == 0 && !r.Status().Booting { // a boot's write that fails closes its file
			_ = guard(write)
		}
		return syscall.ENOSPC
	}
}

// loseACluster runs a cluster through several terms and wipes it. Its disks may turn up later.
func (s *saboteur) loseACluster() {
	s.start(s.all()...)
	for round := range 2 {
		leader := s.settle()
		s.write(leader, numbered(fmt.Sprint("lost", round, "-"), 1+s.random.IntN(20))...)
		s.stop(leader)
		s.settle()
		s.start(leader)
	}
	s.settle()
	s.stop(s.all()...)
	for _, n := range s.all() {
		s.disks[n] = [][]byte{s.copyDisk(n)}
		s.setDisk(n, nil)
	}
}

func (s *saboteur) makeRoom() {
	for i := range s.full {
		s.full[i].Store(false)
	}
}

func (s *saboteur) crash(n int) {
	if p := s.at(n); p != nil && !p.Status().Booting {
		delete(s.lost, n)
	}
	s.stop(n)
	s.disks[n] = append(s.disks[n], s.copyDisk(n))
}

func (s *saboteur) spoilDisk(n int) {
	maps.DeleteFunc(s.lost, func(m int, _ bool) bool { return s.at(m) != nil && !s.at(m).Status().Booting })
	if !s.lost[n] && len(s.lost) == len(s.addrs)/2 {
		return
	}
	s.lost[n] = true
	disk := slices.Clone(s.disks[n][s.random.IntN(len(s.disks[n]))])
	switch s.random.IntN(5) {
	case 0:
		disk = nil
	case 2:
		disk = s.disks[n][0] // of the lost cluster
	case 1:
		clear(disk[len(disk)/8:])
	}
	s.setDisk(n, disk)
}

func (s *saboteur) restart(n int) {
	if s.at(n) == nil {
		s.start(n)
	}
}

func (s *saboteur) strike() {
	n := 1 + s.random.IntN(len(s.addrs))
	if p := s.at(n); p != nil && p.Status().Leader != 0 && s.random.IntN(3) == 0 {
		n = max(1, p.Status().Leader)
	}
	// Disks fill up beside the other faults, and take none of their turns.
	switch s.random.IntN(24) {
	case 0, 1:
		s.full[n-1].Store(true)
	case 2:
		for i := range s.full {
			s.full[i].Store(true)
		}
	case 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14:
		s.makeRoom()
	case 15, 16, 17:
		s.hangs[n-1].Store(s.random.Int64N(int64(time.Second)))
	}
	switch s.random.IntN(12) {
	case 0:
		s.crash(n)
	case 1, 2, 3:
		s.crash(n)
		s.spoilDisk(n)
		s.start(n)
	case 4:
		s.isolate(n)
	case 5:
		s.cutOneWay(n, 1+s.random.IntN(len(s.addrs)))
	case 6:
		for _, m := range s.others(n)[s.random.IntN(len(s.addrs)-1):] {
			s.crash(m)
		}
		s.spoilDisk(s.others(n)[len(s.addrs)-2])
		fallthrough
	case 7, 8:
		for _, m := range s.all() {
			s.restart(m)
		}
	default:
		s.heal()
	}
}

func watchedCluster(t *testing.T, size int, seed uint64) (*cluster, *saboteur, *witness) {
	c := newCluster(t, size)
	s := &saboteur{c, rand.New(rand.NewPCG(seed, 0)), map[int][][]byte{}, map[int]bool{}, make([]atomic.Bool, size), make([]atomic.Int64, size)}
	w := &witness{seen: map[int]string{}, synced: map[string]map[int]bool{}}
	c.tune = func(r *Replica) {
		r.tuning.snapshotEntries, r.tuning.electionTicks = 16, 12
		w.watchDisk(r)
		s.failWhenFull(r)
	}
	return c, s, w
}

func (w *witness) startClients(c *cluster) (stop func()) {
	ctx, cancel := context.WithCancel(c.Context())
	var clients sync.WaitGroup
	for name := range 6 {
		clients.Go(func() { w.client(ctx, c, name) })
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

func TestRandomFaultsLoseNothing(t *testing.T) {
	for i := range *schedules {
		seed, size := rand.Uint64(), 3+i%2*2
		t.Run(fmt.Sprintf("%d replicas, seed %d", size, seed), func(t *testing.T) {
			t.Parallel()
			c, s, w := watchedCluster(t, size, seed)
			s.loseACluster()
			c.start(c.all()...)
			c.settle()
			stopClients := w.startClients(c)
			for range 60 {
				s.strike()
				time.Sleep(time.Duration(s.random.ExpFloat64() * float64(100*time.Millisecond)))
			}
			c.heal()
			s.makeRoom()
			for _, n := range c.all() {
				s.restart(n)
			}
			c.await("the clients to get through", func() bool { return w.begin() > 0 })
			stopClients()

			c.write(1, "last")
			for _, n := range c.all() {
				final := c.read(n)
				w.saw(w.begin(), 0, final...)
				if slices.ContainsFunc(final, func(item string) bool { return strings.HasPrefix(item, "lost") }) {
					t.Errorf("hq/%d holds entries of the lost cluster", n)
				}
				if i := slices.IndexFunc(w.never, func(item string) bool { return slices.Contains(final, item) }); i >= 0 {
					t.Errorf("%s was applied after ErrNotApplied", w.never[i])
				}
			}
			if len(w.faults) > 0 {
				t.Error(len(w.faults), "faults; the first:", w.faults[0])
			}
			t.Log(w.length, "entries")
		})
	}
}

// insist has so many items taken through one replica.
func (w *witness) insist(c *cluster, through int, prefix string, count int) {
	for _, item := range numbered(prefix, count) {
		c.await(item+" to be taken", func() bool {
			// Each try is an item of its own, since the disks may have an earlier one already.
			_, err := w.propose(c.within(patience), c.at(through), fmt.Sprintf("%s, try %x.", item, rand.Uint64()))
			return err == nil
		})
	}
}

// putMostBack gives all replicas but one an old or empty disk, while that one's is full or hangs. Its log is the longest.
func (s *saboteur) putMostBack(w *witness, spared int) {
	for _, n := range s.all() {
		s.crash(n)
	}
	s.start(s.all()...)
	w.insist(s.cluster, s.others(spared)[0], "since the images ", 10+s.random.IntN(20))
	booting := s.random.IntN(3) > 0
	if booting {
		s.stop(spared)
	}
	if s.random.IntN(2) == 0 {
		s.full[spared-1].Store(true)
	} else {
		s.hangs[spared-1].Store(int64(time.Second))
	}
	if booting {
		w.insist(s.cluster, s.others(spared)[0], "without one ", 10+s.random.IntN(20))
		s.start(spared)
		s.await("the log to be taken", func() bool {
			r := s.at(spared)
			r.mu.Lock()
			defer r.mu.Unlock()
			return r.vetted
		})
	}
	s.stop(s.others(spared)...)
	for _, n := range s.others(spared) {
		s.setDisk(n, s.disks[n][s.random.IntN(len(s.disks[n]))])
	}
	// With a majority of empty disks, the replicas rightly wait for a person.
	for _, n := range s.others(spared)[:s.random.IntN(majority(len(s.addrs)))] {
		s.setDisk(n, nil)
	}
	s.start(s.others(spared)...)
	time.Sleep(time.Duration(s.random.Int64N(int64(time.Second))))
	s.makeRoom()
}

// Once most disks have gone back, what was acknowledged before may be lost. What is acknowledged afterwards must not be.
func TestAMajorityHoldsEachChangeAfterMostDisksGoBack(t *testing.T) {
	for seed := range *schedules {
		size := 3 + seed%2*2
		t.Run(fmt.Sprintf("%d replicas, seed %d", size, seed), func(t *testing.T) {
			t.Parallel()
			c, s, w := watchedCluster(t, size, uint64(seed))
			c.start(c.all()...)
			for range 2 {
				spared := 1 + s.random.IntN(size)
				c.settle()
				s.putMostBack(w, spared)
				c.await("all to run", func() bool {
					return !slices.ContainsFunc(c.all(), func(n int) bool { return c.at(n).Status().Booting })
				})
				// Now there is no majority without the spared disk.
				down := c.others(spared)[:size/2]
				c.stop(down...)
				if w.insist(c, c.others(spared)[size-2], "afterwards ", 5); len(w.faults) > 0 {
					t.Fatal(w.faults[0])
				}
				c.start(down...)
			}
		})
	}
}
