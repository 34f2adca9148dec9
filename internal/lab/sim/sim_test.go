package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

var (
	schedules   = flag.Uint64("schedules", 200, "how many schedules to run")
	firstSeed   = flag.Uint64("first", 1, "the seed of the first schedule")
	oneSeed     = flag.Uint64("seed", 0, "replay this schedule alone, with its trace")
	maxBreaches = flag.Int("breaches", 10, "stop after this many breaches")
)

// run plays one schedule: a fleet comes up, suffers operators and faults, is healed, and must converge.
func run(seed uint64, log func(string, ...any)) *world {
	return (&world{Rand: rand.New(rand.NewPCG(seed, 0)), log: log, seen: map[string]int{}}).play(seed)
}

func (w *world) play(seed uint64) *world {
	w.found()
	w.runFor(20 * time.Second)
	if wrong := w.unconverged(); wrong != "" {
		w.fail("a new fleet did not come up: %s", wrong)
	}

	// One schedule in eight has operators only, which shows the promises that hold when nothing fails.
	faulty := seed%8 != 0
	w.stormy = faulty
	for range 40 {
		if faulty && w.chance(0.55) {
			w.fault()
		} else {
			w.operate()
		}
		if w.mixed && w.chance(0.15) {
			w.retag()
		}
		w.runFor(w.between(0, pick(w, []time.Duration{50 * time.Millisecond, 2 * time.Second, 15 * time.Second})))
	}
	if seed%500 == 100 {
		w.longCut()
	}

	w.heal()
	for _, r := range w.hq.state().Active() {
		w.hq.command(pick(w, []rollout.Command{rollout.Cancel{Version: r.Version}, rollout.Rollback{Version: r.Version}}))
	}
	w.converge()
	if seed%4 == 1 {
		w.retireByMistake()
		w.converge()
	}
	if seed%8 == 7 {
		w.cloneDisk()
	}
	if seed%8 == 3 {
		w.loseEveryDisk()
	}
	if seed%8 == 4 {
		w.reviveAtHQ(false)
	}
	if seed%8 == 5 {
		w.changeKeys()
	}
	if seed%4 == 2 {
		w.putHQBack()
		w.converge()
	}
	return w
}

// retireByMistake takes a line out of the fleet and puts it back, behind a cut that delivers the first plan at once or later.
func (w *world) retireByMistake() {
	// The timers that end the storm's cuts would end this one early, while the retirement still stands.
	w.runFor(3 * w.settings.HealthMaxAge)
	whole, p := w.hq.state().Fleet, w.plants[0]
	less := *whole
	less.Plants = slices.Clone(whole.Plants)
	less.Plants[0].Lines = whole.Plants[0].Lines[1:]
	p.cutUp, p.cutDown = true, w.chance(0.5)
	w.runFor(w.between(0, time.Second))
	if w.hq.command(rollout.ApplyFleet{File: &less, Retire: []fleet.Scope{fleet.Everything}}) {
		w.seen["retirement"]++
		w.runFor(w.between(0, 5*time.Second))
		if !w.hq.command(rollout.ApplyFleet{File: whole}) {
			w.fail("the whole fleet was refused")
		}
	}
	w.runFor(window)
	w.heal()
}

// longCut has a plant miss six hours, and whatever the operators do meanwhile.
func (w *world) longCut() {
	w.heal()
	w.runFor(3 * w.settings.HealthMaxAge)
	w.startRollout()
	w.runFor(w.between(0, 10*time.Second))
	w.seen["six-hour cut"]++
	p := pick(w, w.plants)
	p.cutUp, p.cutDown = true, true
	for range 6 {
		w.operate()
		w.runFor(time.Hour)
	}
}

// converge allows the five minutes that a rollback may take, after the last pause has run out.
func (w *world) converge() {
	deadline := w.now + 3*w.settings.HealthMaxAge + 5*time.Minute
	for calm := 0; calm < 3 && w.breach == ""; {
		w.runFor(5 * time.Second)
		wrong := w.unconverged()
		if calm++; wrong != "" {
			calm = 0
		}
		if wrong != "" && w.now > deadline {
			for _, n := range w.nodes() {
				r := n.report()
				w.trace("%s: %s %s %s, on %q with %v on disk, under %+v", n.ID, r.State, r.Cause, r.About, r.Serving, r.OnDisk, w.hq.state().Good[""][n.ID.Line()])
			}
			w.fail("no convergence: %s", wrong)
		}
	}
}

// found makes a fleet of two plants with uneven lines, and starts it on v1.
func (w *world) found() {
	var text strings.Builder
	fmt.Fprintf(&text, "settings: {health_max_age: %s, min_serving_per_line: %d, max_unavailable_per_line: %d}\nplants:\n",
		pick(w, []string{"10s", "20s", "40s"}), pick(w, []int{1, 1, 1, 2}), pick(w, []int{1, 1, 2}))
	for p := range 2 {
		fmt.Fprintf(&text, "- id: p%d\n  lines:\n", p+1)
		for l := range 2 - p {
			fmt.Fprintf(&text, "  - id: l%d\n    nodes:\n", l+1)
			oneSlot := pick(w, []float64{0, 0.5, 1})
			for n := range pick(w, []int{1, 2, 2, 3, 3, 4}) {
				fmt.Fprintf(&text, "    - {id: n%d, slots: %d}\n", n+1, map[bool]int{true: 1, false: 2}[w.chance(oneSlot)])
			}
		}
	}
	w.foundOn(text.String())
}

func (w *world) foundOn(text string) {
	file, err := fleet.Parse("fleet.yaml", []byte(text))
	if err != nil {
		panic(err)
	}
	w.trace("%s", text)
	w.settings = file.Settings
	w.hq = &hq{
		process: process{w: w, name: "hq"}, states: []*rollout.State{rollout.New("sim", plan.Digest{})}, since: []time.Duration{0},
		signed: map[planKey]*plan.Signed{}, opened: map[*plan.Signed]*plan.Plan{}, checked: map[*plan.Signed]*rollout.State{},
	}
	w.foundReplicas()
	apply := rollout.ApplyFleet{File: file}
	if w.cell != nil {
		apply.Initials = w.cell.firstVersions()
	} else {
		apply.Initial = w.hq.publish()
	}
	if !w.hq.command(apply) {
		w.fail("the fleet file was refused")
	}
	for _, listed := range file.Plants {
		w.plants = append(w.plants, w.newPlant(listed))
	}
	w.heal()
}

func (w *world) newPlant(listed fleet.Plant) *plant {
	p := &plant{id: listed.ID}
	for number := 1; number <= 2; number++ {
		a := &agent{process: process{w: w, name: fmt.Sprintf("%s/site/%d", p.id, number), plant: p}, number: number}
		a.disk.models = map[plan.Digest]bool{}
		p.agents = append(p.agents, a)
	}
	for _, line := range listed.Lines {
		for _, entry := range line.Nodes {
			n := &node{process: process{w: w, name: string(entry.ID), plant: p}, Node: entry}
			n.disk.models, n.witness.showed, n.witness.sent = map[plan.Digest]bool{}, map[plan.Version]time.Duration{}, map[reportID]moment{}
			p.nodes = append(p.nodes, n)
		}
	}
	return p
}

func (w *world) nodes() []*node {
	var all []*node
	for _, p := range w.plants {
		all = append(all, p.nodes...)
	}
	return all
}

// playSchedules runs schedules side by side, and returns how often each kind of event came up in them. That is nil after a
// breach or a replay.
func playSchedules(t *testing.T, count uint64, run func(uint64, func(string, ...any)) *world) map[string]int {
	if *oneSeed != 0 {
		if w := run(*oneSeed, func(format string, args ...any) { fmt.Printf(format+"\n", args...) }); w.breach != "" {
			t.Fatal(w.breach)
		}
		return nil
	}
	var next atomic.Uint64
	var mu sync.Mutex
	var wg sync.WaitGroup
	seen, breaches := map[string]int{}, 0
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for i := next.Add(1) - 1; i < count; i = next.Add(1) - 1 {
				w := run(*firstSeed+i, nil)
				mu.Lock()
				for what, times := range w.seen {
					seen[what] += times
				}
				if w.breach != "" {
					t.Errorf("breach in -seed %d: %s", *firstSeed+i, w.breach)
					if breaches++; breaches >= *maxBreaches {
						next.Store(count)
					}
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	t.Logf("%d schedules: %v", count, seen)
	if t.Failed() {
		return nil
	}
	return seen
}

func TestSchedules(t *testing.T) {
	seen := playSchedules(t, *schedules, run)
	for _, what := range []string{"start", "fall-back", "turn", "local", "amnesia", "six-hour cut", "retirement", "HQ put back", "hq_started", "plant_diverged", "clone", "pass_wave", "rollback",
		"cold start", "old disk", "allow-stop", "suspension", "every disk lost", "stale replica's order", "deposed leader", "exit 3",
		"keys changed", "untouched plant", "revived at HQ"} {
		if seen != nil && seen[what] == 0 {
			t.Errorf("no schedule had a %q, so its rules went untested", what)
		}
	}
}

// TestSeedsThatOnceBreached replays what long runs have found.
func TestSeedsThatOnceBreached(t *testing.T) {
	for _, seed := range []uint64{16876, 242, 2367, 554} {
		if w := run(seed, nil); w.breach != "" {
			t.Errorf("-seed %d: %s", seed, w.breach)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	for seed := uint64(2); seed < 12; seed++ {
		if a, b := run(seed, nil), run(seed, nil); a.digest != b.digest || a.serial != b.serial {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}
