// Package tracker is what HQ's leader knows beyond the committed state: the plants' reports and how old they are.
// From the two it works out when a rollout moves, and the views that people read. It does no I/O and reads no clock.
//
// None of it is replicated, but for who has confirmed a rollback and the plants' totals of each version.
// A new leader treats every node as unknown until a report
// names one of its own beacons.
package tracker

import (
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// Tracker is what one leader has heard during one tenure. Make a new one for each tenure. It is not safe for concurrent
// use. Each call takes the newest committed state, and now from clock.Now.
type Tracker struct {
	born time.Duration
	// stepped is the time of the latest step.
	stepped time.Duration
	alone   aloneTimer
	// wallAtZero is what the wall clock showed when now was zero.
	wallAtZero time.Time
	tenure     uint64
	beacons    beacons
	// seq and roster are those of the newest state seen. The maps hold only what that state names.
	seq    uint64
	roster *fleet.File
	nodes  map[fleet.NodeID]*node
	// byLine has the same nodes in the roster's order, and resting those in maintenance.
	byLine  map[fleet.LineID][]node
	resting []*node
	// marked has them by the marks of their reports.
	marked map[fleet.PlantID]map[health.Mark]*node
	// served counts the nodes whose reports show each version at work.
	served map[plan.Version]int
	// concerned has the nodes whose reports name a version as the one that they wait for, or have failed on.
	concerned map[plan.Version]map[*node]bool
	plants    map[fleet.PlantID]*plant
	watches   map[plan.Epoch]*watch
	// evidence has what the gate had on each running rollout at the last step.
	evidence atomic.Pointer[map[plan.Version]*gate.Evidence]
	// paces has what the last waves of ended rollouts measured. The state has only the waves that passed, and so
	// nothing on a line that could not decide.
	paces rollout.ByTrack[rollout.Pace]
	// pendingTakes has the Since of each passed release that a node served on HQ's lease, in a report that a newer one has replaced.
	pendingTakes  rollout.ByTrack[plan.Epoch]
	unsound       unsound
	lifted        liftedHolds
	sums          sums
	totals        totals
	references    map[fleet.PlantID]referenceReports
	confirmations confirmations
	enrolled      *enrolment
	// holdsWholeAt is the Seq of a state in which no hold needs to be extended.
	holdsWholeAt uint64
}

// New returns a tracker that knows nothing. The seed must be random: beacons and the tenure come from it.
func New(seed [32]byte, now time.Duration) *Tracker {
	random := rand.NewChaCha8(seed)
	return &Tracker{
		born: now, tenure: random.Uint64()>>1 | 1,
		beacons: beacons{random: random, issued: map[health.Beacon]time.Duration{}},
		plants:  map[fleet.PlantID]*plant{}, watches: map[plan.Epoch]*watch{}, paces: rollout.ByTrack[rollout.Pace]{},
		references: map[fleet.PlantID]referenceReports{}, pendingTakes: rollout.ByTrack[plan.Epoch]{},
	}
}

// Arrival is one agent's exchange.
type Arrival struct {
	// Plant and Agent come from the certificate. Agents count from 1.
	Plant  fleet.PlantID
	Agent  int
	Report health.Report
	// Plan is the plan that the agent showed, once its signature has been checked.
	Plan *plan.Plan
	// Wall is the leader's wall clock. It serves only to find an agent's skew.
	Wall time.Time
}

// Exchange takes in a report and answers it. The state must come from a linearizable read begun after it arrived.
func (t *Tracker) Exchange(s *rollout.State, a Arrival, now time.Duration) health.Confirmation {
	t.follow(s)
	if !s.Knows(a.Plant, a.Report.Agent.Plans()...) {
		return t.answerDiverged(s, a, now)
	}
	c := health.Confirmation{Tenure: t.tenure, ClockUnix: max(0, a.Wall.Unix())}
	if roster := s.Planned(a.Plant); roster != nil {
		c.Renews, c.Unknown = true, t.take(s, a, now)
		unheard := s.Unheard(a.Plant, t.plant(a.Plant).unheard)
		c.Recorded = len(a.Report.Locals) > 0 && len(unheard) == 0
		// The next step changes such a plant's plan, and the present one may serve the very files that it has rolled back.
		if !slices.ContainsFunc(unheard, func(l plan.Local) bool { return rollout.HitsRepublished(s, l) }) {
			c.Epoch = rollout.CurrentEpoch(s, a.Plant, a.Report.Agent.Epoch)
			t.giveLease(&c, s, roster, now)
		}
		c.Record, c.Alarms, c.Leading = t.record(s, roster), s.LineAlarms[a.Plant], now-t.born
		t.plant(a.Plant).confirmTotals(&c, a.Agent, now)
	} else {
		// It gets no plan, and its nodes may be judging parts all the same.
		c.Withdrawn, c.Withdrawals = slices.Sorted(maps.Keys(s.Withdrawn)), s.WithdrawnFiles()
	}
	c.Beacon = t.beacons.issue(now, s.Fleet.Settings.HealthMaxAge)
	return c
}

// follow drops what the state no longer names. Callers that run side by side may bring states out of order.
func (t *Tracker) follow(s *rollout.State) {
	if t.roster != nil && s.Seq <= t.seq {
		return
	}
	t.seq = s.Seq
	for since, w := range t.watches {
		if w.running(s) == nil {
			if t.paces[w.model] == nil {
				t.paces[w.model] = map[fleet.LineID]rollout.Pace{}
			}
			w.pace.addPaces(t.paces[w.model])
			delete(t.watches, since)
		}
	}
	for _, r := range s.Active() {
		t.watch(r).model = s.NameOf(r.Version)
	}
	if s.Fleet != t.roster {
		t.setRoster(s.Fleet)
	}
}

// take returns the marks that it has no report for.
func (t *Tracker) take(s *rollout.State, a Arrival, now time.Duration) (unknown []health.Mark) {
	p := t.plant(a.Plant)
	t.plants[a.Plant] = p
	p.take(s, a, t.beacons.date(a.Report.Agent.Beacon), now)
	unknown = t.takeNodes(s, a, now)
	t.takeVitals(a)
	t.takeTallies(s, a, now)
	t.takeReferences(s, a, now)
	t.takeTotals(s, t.redated(a))
	t.noteClones(s, a, now)
	if a.Report.NewMisses {
		t.hurry(a)
	}
	return unknown
}

// admits reports whether a rollout has reached the plant. An advance can commit long after it was decided, so the required nodes of the
// waves before the plant's own must be fresh now as well.
func (t *Tracker) admits(s *rollout.State, r *rollout.Rollout, p *fleet.Plant, now time.Duration) bool {
	// The plant drops a hold with the rollout that it was for, and relies on the next plan to have it.
	holdsFiles := func(l plan.Local) bool {
		return l.Kind == plan.Held && l.Rollout != r.Since && s.SameFiles(l.Version, r.Version)
	}
	if slices.ContainsFunc(s.Unheard(p.ID, t.plant(p.ID).unheard), holdsFiles) {
		return false
	}
	wave := 0
	for _, line := range p.Lines {
		place := s.Targets[r.Version].Lines[line.ID]
		for _, w := range [...]int{place.First, place.Live} {
			if w <= r.WaveIn(p.ID) {
				wave = max(wave, min(w, r.Wave()))
			}
		}
	}
	return wave > 0 && t.freshBefore(s, r, wave, now)
}

// freshBefore reports whether the required nodes of all waves before the given one are known. Reports only get newer, so
// an earlier look stays true until the first of them runs out.
func (t *Tracker) freshBefore(s *rollout.State, r *rollout.Rollout, wave int, now time.Duration) bool {
	const pausePerNode = 10 * time.Microsecond
	look := &t.watch(r).oldest
	if look.seq != s.Seq || look.before[wave-1] <= now && now >= look.next {
		look.seq, look.next, look.before = s.Seq, now, []time.Duration{forever}
		for i, nodes := range s.Targets[r.Version].Required[:r.Wave()-1] {
			until := look.before[i]
			for _, id := range nodes {
				if n := t.Node(s, id, now); n.Known() {
					until = min(until, now+n.Limit-n.Age)
				} else {
					until = never
				}
			}
			look.before = append(look.before, until)
			look.next += time.Duration(len(nodes)) * pausePerNode
		}
	}
	return look.before[wave-1] > now
}

// node returns what is known of a node, which may be nothing.
func (t *Tracker) node(id fleet.NodeID) *node {
	if n := t.nodes[id]; n != nil {
		return n
	}
	return new(unheardNode)
}

// plant returns what is known of a plant, which may be nothing.
func (t *Tracker) plant(id fleet.PlantID) *plant {
	if p := t.plants[id]; p != nil {
		return p
	}
	return &plant{}
}

// age returns how old something of the given date is. What has no date is at least as old as this tenure.
func (t *Tracker) age(date, now time.Duration) time.Duration { return max(0, now-max(date, t.born)) }

// oldestCounts is the age past which no counts pass a wave, however long health_max_age lets a candidate outlast a cut link.
const oldestCounts = 5 * time.Minute

// freshSince returns the date after which counts are fresh. Whether a machine is, the account says.
func freshSince(s *rollout.State, now time.Duration) time.Duration {
	return now - min(s.Fleet.Settings.HealthMaxAge, oldestCounts)
}
