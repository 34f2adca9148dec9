package replica

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"
)

// Give these a count, such as -benchtime 20x.

func benchCluster(b *testing.B, size, electionTicks int) *cluster {
	c := newCluster(b, size)
	c.tune = func(r *Replica) { r.tuning.electionTicks = electionTicks }
	c.start(c.all()...)
	c.settle()
	return c
}

func eachTimeout(b *testing.B, run func(b *testing.B, electionTicks int)) {
	for _, ticks := range []int{15, 30, 60} {
		b.Run(fmt.Sprint(time.Duration(ticks)*tickEvery), func(b *testing.B) { run(b, ticks) })
	}
}

type timings []time.Duration

func (t *timings) time(f func()) {
	began := time.Now()
	f()
	*t = append(*t, time.Since(began))
}

func (t timings) report(b *testing.B) {
	slices.Sort(t)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(t[len(t)/2].Seconds()*1000, "median-ms")
	b.ReportMetric(t[len(t)-1].Seconds()*1000, "worst-ms")
}

func BenchmarkCalls(b *testing.B) {
	for name, call := range map[string]func(c *cluster, leader int){
		"propose on the leader": func(c *cluster, leader int) { c.write(leader, "x") },
		"propose on a follower": func(c *cluster, leader int) { c.write(c.others(leader)[0], "x") },
		"barrier on a follower": func(c *cluster, leader int) { c.read(c.others(leader)[0]) },
	} {
		b.Run(name, func(b *testing.B) {
			c := benchCluster(b, 3, 30)
			var t timings
			for leader := c.settle(); b.Loop(); {
				t.time(func() { call(c, leader) })
			}
			t.report(b)
		})
	}
}

// BenchmarkRestart times from Open to the first current read, with 4 MB of state.
func BenchmarkRestart(b *testing.B) {
	c := benchCluster(b, 3, 30)
	c.write(1, numbered(string(slices.Repeat([]byte("x"), 100_000)), 42)...)
	var t timings
	for b.Loop() {
		n := 1 + len(t)%3
		c.stop(n)
		t.time(func() { c.start(n); c.read(n) })
	}
	t.report(b)
}

// BenchmarkFailover times a proposal handed to a follower just after its leader has failed.
func BenchmarkFailover(b *testing.B) {
	for _, size := range []int{3, 5} {
		for _, fault := range []string{"killed", "frozen"} {
			b.Run(fmt.Sprint(size, "/", fault), func(b *testing.B) {
				eachTimeout(b, func(b *testing.B, ticks int) { failOver(b, benchCluster(b, size, ticks), fault == "killed") })
			})
		}
	}
}

func failOver(b *testing.B, c *cluster, kill bool) {
	var t timings
	for b.Loop() {
		leader := c.settle()
		time.Sleep(200*time.Millisecond + rand.N(heartbeatTicks*tickEvery))
		t.time(func() {
			if kill {
				c.stop(leader)
			} else {
				c.isolate(leader)
			}
			c.write(c.others(leader)[rand.N(len(c.addrs)-1)], "x")
		})
		c.heal()
		if kill {
			c.start(leader)
		}
	}
	t.report(b)
}

// BenchmarkStalls counts elections, and times proposals, while something stalls.
// A pause holds the leader's lock, which stops all of its Raft, as a starved process or a heartbeat behind an fsync would.
func BenchmarkStalls(b *testing.B) {
	disks := func(pick func(c *cluster, leader int) []int) func(*cluster, int) {
		return func(c *cluster, leader int) {
			for _, n := range pick(c, leader) {
				defer c.stallDisk(n)()
			}
			time.Sleep(time.Second)
		}
	}
	pause := func(d time.Duration) func(*cluster, int) {
		return func(c *cluster, leader int) {
			c.at(leader).mu.Lock()
			defer c.at(leader).mu.Unlock()
			time.Sleep(d)
		}
	}
	for name, stall := range map[string]func(c *cluster, leader int){
		"nothing 1s":     func(*cluster, int) { time.Sleep(time.Second) },
		"leader disk 1s": disks(func(_ *cluster, leader int) []int { return []int{leader} }),
		"all disks 1s":   disks(func(c *cluster, _ int) []int { return c.all() }),
		"pause 200ms":    pause(200 * time.Millisecond),
		"pause 500ms":    pause(500 * time.Millisecond),
		"pause 1s":       pause(time.Second),
	} {
		b.Run(name, func(b *testing.B) {
			eachTimeout(b, func(b *testing.B, ticks int) { endure(b, benchCluster(b, 3, ticks), stall) })
		})
	}
}

func endure(b *testing.B, c *cluster, stall func(c *cluster, leader int)) {
	term := func() uint64 { return c.at(c.settle()).Status().Term }
	before := term()
	ctx, stop := context.WithCancel(b.Context())
	var t timings
	var client sync.WaitGroup
	client.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			t.time(func() { _, _ = c.at(1+len(t)%3).Propose(ctx, []byte("x")) })
		}
	})
	for b.Loop() {
		stall(c, c.settle())
		time.Sleep(200*time.Millisecond + rand.N(heartbeatTicks*tickEvery))
	}
	stop()
	client.Wait()
	t.report(b)
	b.ReportMetric(float64(term()-before), "elections")
}
