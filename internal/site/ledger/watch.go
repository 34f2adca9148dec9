package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// trial is a version in one rollout, or outside any if Rollout is zero. A part that only the incumbent scored has the
// rollout and no candidate.
type trial struct {
	Candidate plan.Version `json:"candidate"`
	Rollout   plan.Epoch   `json:"rollout"`
}

// key names the trial's watch. A rollout's epoch is name enough.
func (t trial) key() trial {
	if t.Rollout != 0 {
		t.Candidate = ""
	}
	return t
}

// releases returns the trial's release on each line that still has it.
func (t trial) releases(p *plan.Plan) (found []plan.Release) {
	for i := range p.Lines {
		found = append(found, t.releasesOn(&p.Lines[i])...)
	}
	return found
}

func (t trial) releasesOn(line *plan.Line) (found []plan.Release) {
	note := func(r plan.Release) {
		if t.Rollout == 0 && r.Version == t.Candidate || t.Rollout != 0 && r.Since == t.Rollout {
			found = append(found, r)
		}
	}
	if line.Candidate != nil {
		note(line.Candidate.Release)
	}
	for _, r := range line.Good {
		note(r)
	}
	return found
}

// compared returns a release whose loss the trial's counts would prove, if a line still has one.
func (t trial) compared(p *plan.Plan) (_ plan.Release, ok bool) {
	releases := t.releases(p)
	// A rollout pools its lines, so one that it sent back spoils the counts of all.
	pooled := t.Rollout != 0 && slices.ContainsFunc(releases, func(r plan.Release) bool { return r.SentBack })
	if i := slices.IndexFunc(releases, plan.Release.Compared); i >= 0 && !pooled {
		return releases[i], true
	}
	return plan.Release{}, false
}

// evidence holds the gate's watch on each trial. It takes every part whatever the plan says, since a wiped agent may
// get parts before a plan. Its lock is never held during I/O. The zero value is ready.
type evidence struct {
	mu      sync.Mutex
	watches map[trial]*gate.Watch
	// shipped has the time on the plant's clock up to which each node has sent all of its records.
	shipped map[fleet.NodeID]time.Time
	// uncounted has the versions some of whose records expired before they could be counted.
	uncounted []plan.Version
	// run names the counts since they were last loaded, and resumed has the labels that each version had at first.
	run     uint64
	resumed map[plan.Version]int64
}

func (e *evidence) noteUncounted(services map[plan.Version]*service) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.uncounted = slices.DeleteFunc(slices.Collect(maps.Keys(services)), func(v plan.Version) bool { return !services[v].Uncounted })
}

func (e *evidence) noteShipped(node fleet.NodeID, until time.Time) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.shipped == nil {
		e.shipped = map[fleet.NodeID]time.Time{}
	}
	e.shipped[node] = until
}

// follow tells each watch what the plan and the nodes' shipments mean for it. It needs the lock.
func (e *evidence) follow(p *plan.Plan) {
	byTime := func(a, b fleet.Node) int { return e.shipped[a.ID].Compare(e.shipped[b.ID]) }
	complete := make(map[fleet.LineID]time.Time, len(p.Lines))
	for _, line := range p.Lines {
		if working := slices.DeleteFunc(slices.Clone(line.Nodes), func(n fleet.Node) bool { return n.Maintenance }); len(working) > 0 {
			complete[line.ID] = e.shipped[slices.MinFunc(working, byTime).ID]
		}
	}
	var latest time.Time
	for _, until := range e.shipped {
		if until.After(latest) {
			latest = until
		}
	}
	for t, w := range e.watches {
		w.Retain(p.Site.Retention, latest)
		releases := t.releases(p)
		if len(releases) == 0 {
			continue // it is over, or this agent's plan is behind its nodes'
		}
		var allowed float64
		for _, r := range releases {
			allowed = max(allowed, r.AllowedLoss)
		}
		w.Follow(allowed, func(id fleet.LineID) gate.LineTerms {
			terms := gate.LineTerms{Complete: complete[id]}
			if line := p.Line(id); line != nil {
				for _, r := range t.releasesOn(line) {
					terms.Has, terms.AllowedLoss = true, max(terms.AllowedLoss, r.AllowedLoss)
				}
			}
			return terms
		})
	}
}

// update takes a change to one part, as gate.Watch.Update does.
func (e *evidence) update(t trial, before, after gate.Observation) {
	if t == (trial{}) {
		return
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	w := e.watches[t.key()]
	if w == nil {
		if before.Line != "" {
			return // a late label, on a trial that is over
		}
		if e.watches == nil {
			e.watches = map[trial]*gate.Watch{}
		}
		w = &gate.Watch{}
		// A rebuild counts all records before the plan is asked, and their labels must still find them.
		w.Retain(math.MaxInt64, time.Time{})
		e.watches[t.key()] = w
	}
	w.Update(before, after)
}

// forget drops the trials that the plan, if there is one, shows to be over.
func (e *evidence) forget(p *plan.Plan) {
	e.mu.Lock()
	defer e.mu.Unlock()
	maps.DeleteFunc(e.watches, func(t trial, _ *gate.Watch) bool {
		return p != nil && t.Rollout <= p.Epoch && len(t.releases(p)) == 0
	})
}

// tallies returns what may leave the plant of its running rollouts, and its totals of each version. Every name in it is one of the plan's.
func (e *evidence) tallies(p *plan.Plan) (all []health.Tally) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.follow(p)
	var tallies []health.Tally
	for _, r := range p.Rollouts {
		if w := e.watches[trial{Rollout: r.Since}]; w != nil {
			tallies = append(tallies, w.Tallies(r.Since, r.Criteria)...)
		}
	}
	for _, t := range append(tallies, e.versionTallies(p)...) {
		if t.Scope != fleet.Scope(p.Plant) && p.Line(fleet.LineID(t.Scope)) == nil {
			continue
		}
		dropUnlistedClasses(p, &t)
		unlisted := func(line fleet.LineID) bool { return p.Line(line) == nil }
		t.Doubts = slices.DeleteFunc(slices.Clone(t.Doubts), func(d health.Doubt) bool { return d.Line != "" && unlisted(d.Line) })
		for i, d := range t.Doubts {
			t.Doubts[i] = withListedClass(p, d)
		}
		t.Labelled, t.Unclear = slices.DeleteFunc(slices.Clone(t.Labelled), unlisted), slices.DeleteFunc(slices.Clone(t.Unclear), unlisted)
		all = append(all, t)
	}
	return all
}

func dropUnlistedClasses(p *plan.Plan, t *health.Tally) {
	t.Classes = slices.DeleteFunc(slices.Clone(t.Classes), func(c health.ClassSums) bool { return !slices.Contains(p.Site.Classes, c.Class) })
	t.Accepted = slices.DeleteFunc(t.Accepted, func(c health.ClassSums) bool { return c.Class != "" && !slices.Contains(p.Site.Classes, c.Class) })
	if t.Trial != nil {
		dropUnlistedClasses(p, t.Trial)
	}
}

// versionTallies needs the lock. A rollout's watch counts for its version after the promotion too, as late labels come.
func (e *evidence) versionTallies(p *plan.Plan) (tallies []health.Tally) {
	watches, accepted := map[plan.Version][]*gate.Watch{}, map[plan.Version][]*gate.Watch{}
	for t, w := range e.watches {
		releases := t.releases(p)
		if len(releases) == 0 {
			continue
		}
		v := releases[0].Version
		watches[v] = append(watches[v], w)
		// After a promotion only the lines that compare the version give counts, so only a rollout's can be accepted.
		if _, compared := t.compared(p); t.Rollout != 0 && !compared {
			accepted[v] = append(accepted[v], w)
		}
	}
	for _, v := range slices.Sorted(maps.Keys(watches)) {
		t := versionTally(p.Plant, v, watches[v], accepted[v])
		t.Recounted = slices.Contains(e.uncounted, v)
		t.Rollouts, t.AsOf = rolloutsOf(p, v), p.Epoch
		for _, r := range p.Rollouts {
			if w := e.watches[trial{Rollout: r.Since}]; r.Version == v && len(t.Rollouts) > 1 && slices.Contains(watches[v], w) {
				others := func(other *gate.Watch) bool { return other != w }
				t.Trial = new(versionTally(p.Plant, v, []*gate.Watch{w}, slices.DeleteFunc(accepted[v], others)))
				t.Trial.Rollout = r.Since
			}
		}
		if t.Labels+t.Counts.Parts() > 0 {
			tallies = append(tallies, t)
		}
	}
	e.markRun(p, tallies)
	return tallies
}

// versionTally sums the watches, of which some are accepted.
func versionTally(plant fleet.PlantID, v plan.Version, watches, accepted []*gate.Watch) health.Tally {
	t := gate.VersionTally(plant, v, watches...)
	if len(accepted) > 0 {
		rollouts := gate.VersionTally(plant, v, accepted...)
		t.Accepted = append([]health.ClassSums{{Recall: rollouts.Sums.Recall}}, rollouts.Classes...)
	}
	return t
}

// markRun says in each version's tally what this run began with. It needs the lock.
func (e *evidence) markRun(p *plan.Plan, tallies []health.Tally) {
	resumed := map[plan.Version]int64{}
	for _, v := range p.Versions() {
		resumed[v] = e.resumed[v]
	}
	for i := range tallies {
		t := &tallies[i]
		labels, known := e.resumed[t.Version]
		if !known {
			labels = t.Labels
		}
		t.Run, t.Resumed, resumed[t.Version] = e.run, labels, labels
	}
	e.resumed = resumed
}

// rolloutsOf returns the rollouts by which the plant's lines have the version, in order.
func rolloutsOf(p *plan.Plan, v plan.Version) (rollouts []plan.Epoch) {
	for _, r := range (trial{Candidate: v}).releases(p) {
		rollouts = append(rollouts, r.Since)
	}
	slices.Sort(rollouts)
	return slices.Compact(rollouts)
}

// withListedClass returns the doubt without the name of its class, unless the plan has that. It is a lab's free text.
func withListedClass(p *plan.Plan, d health.Doubt) health.Doubt {
	if d.Class == "" || slices.Contains(p.Site.Classes, d.Class) {
		return d
	}
	d.Class = ""
	if d.Ground == plan.GroundRecall {
		d.Ground = plan.GroundUnlistedClass
	}
	return d
}

// decisions returns what the plant must do on its own evidence.
func (e *evidence) decisions(p *plan.Plan) (due []decision) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.follow(p)
	add := func(r plan.Release, a *gate.Alarm) {
		if a.Kind == plan.CountsRollback && r.SentBack {
			return
		}
		if a.Line != "" && p.Line(a.Line) == nil {
			return
		}
		d, proof := withListedClass(p, a.Doubt), a.Proof
		if d != a.Doubt {
			proof = health.Proof{}
		}
		l := plan.Local{Kind: a.Kind, Version: r.Version, Line: d.Line, Class: d.Class, Ground: d.Ground}
		if a.Kind == plan.Tripwire {
			l.Rollout, l.Wave = r.Since, a.Wave
		}
		due = append(due, decision{l, a.Reason, proof})
	}
	for t, w := range e.watches {
		// Late labels must not withdraw a version whose rollout was cancelled, nor one that was accepted without a comparison.
		release, compared := t.compared(p)
		if !compared {
			continue
		}
		if alarm := w.Loss(); alarm != nil {
			add(release, alarm)
		}
	}
	for _, r := range p.Rollouts {
		w := e.watches[trial{Rollout: r.Since}]
		i := slices.IndexFunc(p.Lines, func(l plan.Line) bool { return l.Candidate != nil && l.Candidate.Since == r.Since })
		if w == nil || i < 0 {
			continue
		}
		for _, alarm := range w.Check(r.Criteria, p.Lines[i].Candidate.Wave) {
			add(r.Release, alarm)
		}
	}
	return due
}

type savedWatch struct {
	trial
	Watch []byte `json:"watch"`
}

// MarshalJSON implements json.Marshaler.
func (e *evidence) MarshalJSON() ([]byte, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	saved := []savedWatch{}
	for t, w := range e.watches {
		data, err := w.MarshalBinary()
		if err != nil {
			return nil, err
		}
		saved = append(saved, savedWatch{t, data})
	}
	return json.Marshal(saved)
}

// UnmarshalJSON replaces all that e holds.
func (e *evidence) UnmarshalJSON(data []byte) error {
	var saved []savedWatch
	if err := json.Unmarshal(data, &saved); err != nil {
		return err
	}
	watches := map[trial]*gate.Watch{}
	for _, s := range saved {
		watches[s.trial] = &gate.Watch{}
		if err := watches[s.trial].UnmarshalBinary(s.Watch); err != nil {
			return fmt.Errorf("read a saved watch: %w", err)
		}
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	e.watches, e.run, e.resumed = watches, rand.Uint64(), nil
	return nil
}

// alarms holds the decisions that the evidence leads to.
type alarms struct {
	mu      sync.Mutex
	raised  map[plan.Local]bool
	pending chan decision
	// proofs has the counts behind each rollback that was raised on a loss.
	proofs map[plan.Version]health.Proof
}

type decision struct {
	local    plan.Local
	evidence string
	proof    health.Proof
}

func newAlarms() *alarms {
	return &alarms{raised: map[plan.Local]bool{}, pending: make(chan decision, 64), proofs: map[plan.Version]health.Proof{}}
}

// raise queues a decision once. One that finds the queue full is raised again later.
func (a *alarms) raise(d decision) {
	a.mu.Lock()
	defer a.mu.Unlock()
	key := d.local
	if key.Kind == plan.CountsRollback { // one proof is enough
		key = plan.Local{Kind: key.Kind, Version: key.Version}
	}
	if a.raised[key] {
		return
	}
	select {
	case a.pending <- d:
		a.raised[key] = true
		a.proofs[key.Version] = cmp.Or(a.proofs[key.Version], d.proof)
	default:
	}
}

func (a *alarms) proof(v plan.Version) health.Proof {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.proofs[v]
}

func (a *alarms) deliver(ctx context.Context, decide func(plan.Local, string)) {
	for {
		select {
		case <-ctx.Done():
			return
		case d := <-a.pending:
			decide(d.local, d.evidence)
		}
	}
}

// check acts on the evidence. Call it about once a second. It waits for a replay or a backlog, which has yet to reach the corrections.
func (l *Ledger) check() {
	l.counting.Lock()
	defer l.counting.Unlock()
	if p := l.plan.Load(); p != nil && !l.freshness.isBehind() {
		for _, d := range l.evidence.decisions(p) {
			l.alarms.raise(d)
		}
	}
}
