package quality

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Plant is a plant's running totals of one version. Both of its agents count the same parts, so the fuller tally counts.
type Plant struct {
	Total health.Tally `json:"total"`
	// Forgotten has, by agent, what its tallies lack for good: after the loss of a disk, it has counted again from only
	// the records that the plant still keeps. Those from release 2 are not Recounted, which its agents never say.
	Forgotten map[int]health.Tally `json:"forgotten,omitempty"`
	// Restarted is the epoch at which the totals last lost a rollout, and with it all that the plant had counted of that.
	Restarted plan.Epoch `json:"restarted,omitempty"`
	// Cancelled is the sum of the trials that the agents have dropped since. It stays in the totals, so that those do not fall.
	Cancelled *health.Tally `json:"cancelled,omitempty"`
	// Breaks counts the times at which the totals were replaced by ones that may cover other parts. The difference is then
	// that of two samples, and no evidence.
	Breaks int64 `json:"breaks,omitempty"`
	// Runs has each agent's latest run that is known to count the same labels as the totals.
	Runs map[int]Run `json:"runs,omitempty"`
}

// Run is a health.Tally's, with the labels that it last had.
type Run struct {
	ID     uint64 `json:"id"`
	Labels int64  `json:"labels,omitempty"`
}

// continues reports whether an agent's totals go on from the plant's. A new run that began with fewer labels may have lost
// some for good. It need not have had the other agent's very latest, only its own and the committed ones.
func (p *Plant) continues(agent int, total *health.Tally, committed int64) bool {
	last := p.Runs[agent]
	same := total.Labels == p.Total.Labels && total.Sums.Recall == p.Total.Sums.Recall
	return total.Run == 0 || total.Run == last.ID || total.Resumed >= max(last.Labels, committed) || same
}

func (p *Plant) noteRun(agent int, total *health.Tally) {
	if run := (Run{total.Run, total.Labels}); run.ID != 0 && run != p.Runs[agent] {
		runs := map[int]Run{}
		maps.Copy(runs, p.Runs)
		runs[agent], p.Runs = run, runs
	}
}

// losesRollout reports whether the tally is from a plan that has ended one of the rollouts in the totals.
func (p *Plant) losesRollout(t *health.Tally) bool {
	return t.AsOf > p.Total.AsOf && slices.ContainsFunc(p.Total.Rollouts, func(r plan.Epoch) bool { return !slices.Contains(t.Rollouts, r) })
}

// keepTrial reports whether the running rollout is the only one that the tally has lost, and if so keeps its counts.
func (p *Plant) keepTrial(t *health.Tally) bool {
	trial := p.Total.Trial
	if trial == nil || slices.ContainsFunc(p.Total.Rollouts, func(r plan.Epoch) bool { return r != trial.Rollout && !slices.Contains(t.Rollouts, r) }) {
		return false
	}
	p.Cancelled, p.Restarted = new(p.withCancelled(trial)), t.AsOf
	p.Total.Trial, p.Total.Rollouts, p.Total.AsOf = nil, t.Rollouts, t.AsOf
	return true
}

func (p *Plant) withCancelled(t *health.Tally) health.Tally {
	total := *t
	if p.Cancelled != nil {
		total.Add(p.Cancelled, 1)
		total.Resumed += p.Cancelled.Labels
	}
	return total
}

// trailingLimit is how long the totals may stand still while those of an agent that has counted again move, before that
// agent is taken to have forgotten the difference.
const trailingLimit = 30 * time.Second

// Collector is what a leader has heard since it began from the log. The zero value is ready. It is not safe for concurrent use.
type Collector struct {
	versions map[plan.Version]*collected
	// served has what the log may lack of withdrawn versions.
	served  []Withdrawal
	savedAt time.Duration
}

type collected struct {
	Totals
	// trailing has each agent's first tally that did not reach its plant's totals, since they last moved.
	trailing map[fleet.PlantID]map[int]trailer
	// short has, for the same stretch, when each agent was first and last heard with fewer labels.
	short map[fleet.PlantID]map[int]span
	// unseen says that the watch has not seen the latest totals, and lookedAt when it last looked.
	unseen   bool
	lookedAt time.Duration
	decision gate.Decision
}

type span struct{ first, last time.Duration }

type trailer struct {
	tally health.Tally
	since time.Duration
}

func (c *Collector) version(log Log, v plan.Version) *collected {
	if c.versions[v] == nil {
		if c.versions == nil {
			c.versions = map[plan.Version]*collected{}
		}
		saved := log.Versions[v]
		totals := Totals{Plants: map[fleet.PlantID]Plant{}, Watch: saved.Watch}
		maps.Copy(totals.Plants, saved.Plants)
		c.versions[v] = &collected{Totals: totals, trailing: map[fleet.PlantID]map[int]trailer{}, short: map[fleet.PlantID]map[int]span{}, unseen: true}
	}
	return c.versions[v]
}

// Take takes a version's tally from an agent of the plant that is its scope. stage is the version's.
func (c *Collector) Take(log Log, stage api.Stage, agent int, t *health.Tally, now time.Duration) {
	v, id := c.version(log, t.Version), fleet.PlantID(t.Scope)
	v.Stage = cmp.Or(v.Stage, stage)
	plant := v.Plants[id]
	switch {
	case t.AsOf != 0 && t.AsOf < plant.Restarted:
		return // this agent has yet to get that plan
	case !plant.losesRollout(t):
	case plant.keepTrial(t):
		v.Plants[id] = plant
		delete(v.trailing, id)
	default:
		plant = Plant{Total: *t, Restarted: t.AsOf, Breaks: plant.Breaks + 1, Runs: plant.Runs}
		plant.noteRun(agent, t)
		v.Plants[id], v.unseen = plant, true
		delete(v.trailing, id)
		delete(v.short, id)
		return
	}
	t = new(plant.withCancelled(t))
	// A backlog may bring back some of what the agent had forgotten, so that is measured again afterwards.
	if forgotten := plant.Forgotten[agent]; forgotten.Recounted && (!t.Recounted || t.RefillMark != forgotten.RefillMark) {
		plant.Forgotten = maps.Clone(plant.Forgotten)
		delete(plant.Forgotten, agent)
		v.Plants[id] = plant
	}
	total := plant.restore(agent, t)
	continues := plant.continues(agent, &total, log.Versions[t.Version].Plants[id].Total.Labels)
	if continues {
		plant.noteRun(agent, &total)
		v.Plants[id] = plant
	}
	short := v.short[id][agent]
	// An agent that has long had fewer labels may also have lost some for good, and have caught up with new ones.
	replaces := !continues || short.last-short.first >= trailingLimit
	if plant.Total.Fuller(&total) {
		if total.Labels < plant.Total.Labels {
			v.noteShort(id, agent, now)
		}
		if !t.Recounted {
			delete(v.trailing[id], agent)
			return // what it lacks is still to come, from the nodes or the other agent
		}
		first, trails := v.trailing[id][agent]
		trails = trails && first.tally.RefillMark == t.RefillMark
		if !trails {
			v.trail(id, agent, trailer{*t, now})
		}
		if !trails || now-first.since < trailingLimit {
			return
		}
		plant.forget(agent, &first.tally)
		total, replaces = plant.restore(agent, t), false
		plant.noteRun(agent, &total)
	}
	delete(v.trailing, id)
	delete(v.short, id)
	if total.Fuller(&plant.Total) {
		if replaces {
			plant.Breaks++
		}
		plant.Total, v.unseen = total, true
		plant.noteRun(agent, &total)
	}
	v.Plants[id] = plant
}

func (v *collected) noteShort(id fleet.PlantID, agent int, now time.Duration) {
	if v.short[id] == nil {
		v.short[id] = map[int]span{}
	}
	short, known := v.short[id][agent]
	if !known {
		short.first = now
	}
	v.short[id][agent] = span{short.first, now}
}

func (v *collected) trail(id fleet.PlantID, agent int, t trailer) {
	if v.trailing[id] == nil {
		v.trailing[id] = map[int]trailer{}
	}
	v.trailing[id][agent] = t
}

// restore returns an agent's tally with what the agent has forgotten, unless it has got most of that back from its fellow.
func (p *Plant) restore(agent int, t *health.Tally) health.Tally {
	forgotten, total := p.Forgotten[agent], *t
	lacks, lacked := p.Total.Labels-t.Labels, forgotten.Labels
	if lacked == 0 {
		lacks, lacked = p.Total.Counts.Parts()-t.Counts.Parts(), forgotten.Counts.Parts()
	}
	if 2*lacks > lacked {
		total.Add(&forgotten, 1)
		total.Resumed += forgotten.Labels
	}
	return total
}

// forget notes that the agent's tally stood for the plant's totals as they are.
func (p *Plant) forget(agent int, t *health.Tally) {
	forgotten := p.Total
	forgotten.Add(t, -1)
	forgotten.Labelled, forgotten.Unclear, forgotten.Recounted = nil, nil, true
	forgotten.RefillMark = t.RefillMark
	p.Forgotten = maps.Clone(p.Forgotten)
	if p.Forgotten == nil {
		p.Forgotten = map[int]health.Tally{}
	}
	p.Forgotten[agent] = forgotten
}

// Watch returns the fleet-wide watch's decision on a promoted version. It looks at most once a second.
// allowed has the most loss that the version's files allow in each plant.
func (c *Collector) Watch(log Log, version plan.Version, allowed map[fleet.PlantID]float64, now time.Duration) gate.Decision {
	v := c.version(log, version)
	if !v.unseen || now < v.lookedAt+time.Second || v.decision.Outcome == gate.RollBack {
		return v.decision
	}
	var tallies []health.Tally
	for _, id := range slices.Sorted(maps.Keys(v.Plants)) {
		total := v.Plants[id].Total
		// Like a line that leaves, a break makes the move of the sums no news. No count of lines can offset it.
		total.Left += v.Plants[id].Breaks << 16
		tallies = append(tallies, total)
	}
	v.decision = v.Watch.Look(gate.PromotedTotals(allowed, tallies...), now)
	v.unseen, v.lookedAt = false, now
	return v.decision
}

// Total returns a plant's latest totals of a version, which are the committed ones until it has sent any to this leader.
func (c *Collector) Total(log Log, v plan.Version, plant fleet.PlantID) health.Tally {
	return c.version(log, v).Plants[plant].Total
}

// Unsaved returns what the log lacks. Its time is for the caller to set.
func (c *Collector) Unsaved(log Log) Update {
	u := Update{Format: Format, Versions: map[plan.Version]Totals{}, Withdrawals: c.unsavedServed(log)}
	for version, v := range c.versions {
		changed := Totals{Stage: v.Stage, Plants: map[fleet.PlantID]Plant{}, Watch: v.Watch}
		for id, plant := range v.Plants {
			if saved := log.Versions[version].Plants[id]; !saved.Total.Equal(&plant.Total) {
				changed.Plants[id] = plant
			}
		}
		if len(changed.Plants) > 0 {
			u.Versions[version] = changed
		}
	}
	return u
}

// Due returns the update to commit, if there is one: after each pause, and as soon as a version's stage has ended.
// stages has the versions that are still counted.
func (c *Collector) Due(log Log, stages map[plan.Version]api.Stage, pause, now time.Duration) (_ Update, due bool) {
	moved := false
	for version, v := range c.versions {
		moved = moved || v.Stage != "" && v.Stage != stages[version]
	}
	if !moved && now < c.savedAt+pause {
		return Update{}, false
	}
	c.savedAt = now
	u := c.Unsaved(log)
	for _, known := range [...]iter.Seq[plan.Version]{maps.Keys(log.Versions), maps.Keys(c.versions)} {
		for version := range known {
			if stages[version] == "" && !slices.Contains(u.Ended, version) {
				u.Ended = append(u.Ended, version)
			}
		}
	}
	for version, v := range c.versions {
		v.Stage = stages[version]
		if v.Stage == "" {
			delete(c.versions, version)
		}
	}
	return u, len(u.Versions)+len(u.Ended)+len(u.Withdrawals) > 0
}
