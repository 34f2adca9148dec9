// Package fleetmetrics turns the views of an HQ replica into Prometheus series.
package fleetmetrics

import (
	"slices"
	"strconv"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/metrics"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// recent is how long a rollback that all have confirmed keeps its series.
const recent = 24 * time.Hour

// Replica adds one replica's own view. majority says that one has just vouched for it.
func Replica(o metrics.Out, r api.Replica, majority bool) {
	o.Gauge("kestrel_hq_has_majority", "1 if a majority of replicas answered this one during the scrape.", metrics.Flag(majority))
	o.Gauge("kestrel_hq_replicas_silent", "Replicas that do not answer this one.", float64(len(r.Silent)))
	o.Gauge("kestrel_hq_epoch", "The newest epoch that this replica has applied.", float64(r.Epoch))
	o.Gauge("kestrel_hq_models_missing", "Models and parts of the archive that this replica has yet to copy from the others.", float64(len(r.Lacks)+r.LacksArchive))
}

// Webhooks adds the leader's view of the webhooks.
func Webhooks(o metrics.Out, hooks []api.Webhook) {
	for _, h := range hooks {
		o.Gauge("kestrel_webhook_failing", "1 while the webhook's events do not arrive.", metrics.Flag(h.Trouble != ""), "webhook", h.Name)
	}
}

// Fleet is the leader's views at one moment.
type Fleet struct {
	state  *rollout.State
	view   api.FleetView
	active []api.Explanation
	wall   time.Time
}

// Take takes the views. It is apart from Out.Fleet so that the tracker is not locked while samples are made.
func Take(t *tracker.Tracker, s *rollout.State, now time.Duration, wall time.Time) Fleet {
	f := Fleet{state: s, wall: wall}
	f.view = t.Summary(s, now)
	for _, r := range s.Active() {
		if e, err := t.Explain(s, r.Version, now); err == nil {
			f.active = append(f.active, e)
		}
	}
	return f
}

// lately counts the history's entries of one kind in the last hour.
func (f Fleet) lately(action api.Action) (count float64) {
	for _, e := range slices.Backward(f.state.History) {
		if f.wall.Sub(e.Time) > time.Hour {
			break
		}
		if e.Action == action {
			count++
		}
	}
	return count
}

// Add adds plants, rollouts and rollbacks. Only the leader has them.
func (f Fleet) Add(o metrics.Out) {
	o.Gauge("kestrel_fleet_plants", "Plants in the fleet file. Only the leader has this.", float64(len(f.view.Plants)))
	o.Gauge("kestrel_fleet_suspensions_lifted", "Rollbacks that HQ refused in the last hour after a replica had suspended their version.", f.lately(api.ActionLift))
	o.Gauge("kestrel_fleet_nodes_gone_back", "Nodes that reported in the last hour that they had stamped a lower epoch than before.", f.lately(api.ActionWentBack))
	tallies := map[fleet.PlantID]*plantTally{}
	for _, p := range f.view.Plants {
		tallies[p.ID] = &plantTally{states: map[health.State]int{}, causes: map[health.Cause]int{}, lines: map[api.LineState]int{}}
	}
	// A line that only sits out a rollout is as the fleet file made it, and is no cause for an alert.
	stuck := map[fleet.LineID]bool{}
	for _, n := range f.view.Nodes {
		tallies[n.ID.Plant()].add(n)
		if n.State == health.Refused && n.Cause != health.LineTooSmall {
			stuck[n.ID.Line()] = true
		}
	}
	for _, line := range f.view.Refused {
		if id := fleet.LineID(line.Scope); stuck[id] {
			tallies[id.Plant()].refused++
		}
	}
	resting := map[fleet.LineID]bool{}
	for _, line := range f.view.Lines {
		tallies[line.ID.Plant()].lines[line.State]++
		resting[line.ID] = line.State.Resting()
	}
	for _, line := range f.view.NoGoodVersion {
		if id := fleet.LineID(line.Scope); !resting[id] {
			tallies[id.Plant()].held++
		}
	}
	addAlarms(o, f.view)
	for _, p := range f.view.Plants {
		addLink(o, f, p)
		addPlant(o, f.state, p, tallies[p.ID])
	}
	for _, e := range f.active {
		addRollout(o, e, f.wall)
		if e.Evidence != nil {
			addEvidence(o, e.Version, e.Evidence)
		}
	}
	addRollbacks(o, f)
}

// addAlarms names the lines and machines that need a person. There is no series for one that is well.
func addAlarms(o metrics.Out, view api.FleetView) {
	for _, line := range view.Lines {
		state := line.State
		if line.Silent {
			state = api.LineStopped // it must raise the same alert
		}
		if line.Alarming() {
			o.Gauge("kestrel_line_without_verdicts", "1 for a line that is stalled, with parts arriving, or stopped, as a silent one is taken to be.", 1,
				"plant", string(line.ID.Plant()), "line", string(line.ID), "state", string(state))
		}
	}
	for _, machine := range view.Cloned {
		o.Gauge("kestrel_machine_cloned", "1 for a name under which two machines have run at once.", 1, "name", string(machine.Scope))
	}
	held, called := map[[2]string]bool{}, map[[2]string]bool{} // a scope can be held for several classes, and the longest comes first
	for _, h := range view.Holds {
		key := [...]string{string(h.Version), string(h.Scope)}
		if !held[key] && (!h.Routine || h.NeedsPerson) {
			held[key] = true
			o.Gauge("kestrel_hold_age_seconds", "How long a version has been set aside on a line, in a plant or in the fleet.", h.Age, "version", key[0], "scope", key[1])
		}
		if h.NeedsPerson && !called[key] {
			called[key] = true
			o.Gauge("kestrel_hold_needs_person", "1 for a hold that labels have not decided in time, or that nodes ignore.", 1, "version", key[0], "scope", key[1])
		}
	}
	o.Warnings(view.Warnings)
	o.LineAlarms(view.Alarms)
	unlisted := map[fleet.PlantID]int{}
	for _, node := range view.Unlisted {
		unlisted[fleet.NodeID(node.Scope).Plant()]++
	}
	for plant, n := range unlisted {
		o.Gauge("kestrel_plant_nodes_unlisted", "Enrolled nodes that may be running, although the fleet file lacks them.", float64(n), "plant", string(plant))
	}
}

// These stand in for the state of a node that is expected to be away.
const (
	maintenance health.State = "maintenance"
	notBuilt    health.State = "not_built"
)

type plantTally struct {
	states        map[health.State]int
	causes        map[health.Cause]int
	lines         map[api.LineState]int
	refused, held int
}

func (t *plantTally) add(n api.NodeStatus) {
	if n.Maintenance {
		t.states[maintenance]++
		return
	}
	if n.NotBuilt {
		t.states[notBuilt]++
		return
	}
	t.states[n.State] += n.Count()
	if n.Cause != "" {
		t.causes[n.Cause]++
	}
}

func addLink(o metrics.Out, f Fleet, p api.PlantStatus) {
	plant := string(p.ID)
	silent := p.State == health.Unknown && !p.NotBuilt && !p.Maintenance
	o.Gauge("kestrel_plant_silent", "1 for a plant in service from which this leader has no fresh report.", metrics.Flag(silent), "plant", plant)
	o.Gauge("kestrel_plant_report_age_seconds", "The age of the plant's newest report, or of this leadership if it has had none.", p.Age, "plant", plant)
	o.Gauge("kestrel_plant_epoch", "The newest epoch that an agent of the plant has reported.", float64(p.Epoch), "plant", plant)
	o.Gauge("kestrel_plant_plan_epoch", "The epoch of the plant's newest plan. The plant lags only while it is below this.", float64(p.PlanEpoch), "plant", plant)
	reporting := 0
	for _, a := range p.Agents {
		if a.State == health.Unknown {
			continue
		}
		reporting++
		agent := strconv.Itoa(a.Number)
		o.Gauge("kestrel_agent_clock_skew_seconds", "How far the agent's clock is ahead of the leader's.", a.Skew, "plant", plant, "agent", agent)
		o.Gauge("kestrel_agent_disk_full", "1 while the agent has no room for a model.", metrics.Flag(a.Trouble == health.DiskFull), "plant", plant, "agent", agent)
		if m, ok := f.state.Machines[pki.AgentName(p.ID, a.Number).ID]; ok {
			o.Gauge("kestrel_agent_certificate_expiry_timestamp_seconds", "When the newest certificate that HQ gave the agent expires.",
				float64(m.Expires.Unix()), "plant", plant, "agent", agent)
		}
	}
	o.Gauge("kestrel_plant_agents_reporting", "The plant's site agents with a recent report.", float64(reporting), "plant", plant)
}

func addPlant(o metrics.Out, s *rollout.State, p api.PlantStatus, t *plantTally) {
	plant := string(p.ID)
	for _, state := range [...]health.State{health.Current, health.Pending, health.Refused, health.Unknown, maintenance, notBuilt} {
		o.Gauge("kestrel_plant_nodes", "The plant's nodes by state.", float64(t.states[state]), "plant", plant, "state", string(state))
	}
	for state, n := range t.lines {
		o.Gauge("kestrel_plant_lines", "The plant's lines by state.", float64(n), "plant", plant, "state", string(state))
	}
	for cause, n := range t.causes {
		o.Gauge("kestrel_plant_nodes_hindered", "Nodes that are not current, by the cause in a fresh report.", float64(n), "plant", plant, "cause", string(cause))
	}
	for v, n := range p.Totals.Serving {
		o.Gauge("kestrel_plant_nodes_serving", "Nodes with a fresh report, by the version that stamps their verdicts.", float64(n), "plant", plant, "version", string(v))
	}
	o.Gauge("kestrel_plant_lines_refused", "Lines on which a swap would break the minimum.", float64(t.refused), "plant", plant)
	o.Gauge("kestrel_plant_lines_held", "Lines with no good version.", float64(t.held), "plant", plant)
	withdrawn := slices.Compact(slices.Sorted(slices.Values(p.Withdrawn)))
	for _, v := range withdrawn {
		// A local rollback lasts for ever, but matters only while the version is in use elsewhere.
		if s.Targets[v] != nil || inUse(s, v) {
			o.Gauge("kestrel_plant_local_rollback", "1 for a version in use that the plant has rolled back and HQ has not.", 1, "plant", plant, "version", string(v))
		}
	}
	for _, d := range p.Deliveries {
		labels := []string{"plant", plant, "version", string(d.Version)}
		o.Gauge("kestrel_plant_delivery_missing_bytes", "Bytes of a candidate that have yet to cross the link.", float64(d.Size-d.Have), labels...)
	}
}

// inUse reports whether some line's newest good version is v, or would be but for its plant's own rollback.
func inUse(s *rollout.State, v plan.Version) bool {
	for _, good := range s.Good[s.NameOf(v)] {
		if i := slices.IndexFunc(good, func(r plan.Release) bool { return !s.IsWithdrawn(r.Version) }); i >= 0 && good[i].Version == v {
			return true
		}
	}
	return false
}

func addRollout(o metrics.Out, e api.Explanation, wall time.Time) {
	version, began := string(e.Version), e.Started
	for _, d := range e.Decisions {
		if d.Action == api.ActionPass {
			began = d.Time
		}
	}
	o.Gauge("kestrel_rollout_wave", "The current wave of a rollout that has not ended.", float64(e.Wave), "version", version)
	o.Gauge("kestrel_rollout_wave_age_seconds", "The time since that wave began.", wall.Sub(began).Seconds(), "version", version)
	o.Gauge("kestrel_rollout_paused", "1 while the rollout is paused.", metrics.Flag(e.State == api.Paused), "version", version)
	o.Gauge("kestrel_rollout_blockers", "Required nodes and lines that hold the wave back.", float64(e.Blocked), "version", version)
}

func addEvidence(o metrics.Out, v plan.Version, e *gate.Evidence) {
	version := string(v)
	o.Gauge("kestrel_rollout_label_faults", "Plants that label only defects, and lines many of whose references the old version cannot score.", float64(len(e.Alerts)), "version", version)
	for model, p := range map[string]gate.Performance{"candidate": e.Whole.Candidate, "incumbent": e.Whole.Baseline} {
		if p.Recall != nil {
			o.Gauge("kestrel_wave_recall_ratio", "The estimate of recall in the current wave.", p.Recall.Value, "version", version, "model", model)
		}
		if p.FalseRejects != nil {
			o.Gauge("kestrel_wave_false_reject_ratio", "The estimate of false rejects in the current wave.", p.FalseRejects.Value, "version", version, "model", model)
		}
	}
	sums := map[fleet.PlantID]gate.Rates{}
	for _, line := range e.Lines {
		plant := fleet.LineID(line.Scope).Plant()
		sum := sums[plant]
		sums[plant] = gate.Rates{
			Judged: sum.Judged + line.Judged, Labelled: sum.Labelled + line.Labelled,
			LabelledDefects: sum.LabelledDefects + line.LabelledDefects, Late: sum.Late + line.Late,
		}
	}
	for plant, sum := range sums {
		for kind, n := range map[string]int64{"judged": sum.Judged, "labelled": sum.Labelled, "defective": sum.LabelledDefects, "late": sum.Late} {
			o.Gauge("kestrel_wave_parts", "The plant's counts in the current wave.", float64(n), "version", version, "plant", string(plant), "kind", kind)
		}
	}
}

func addRollbacks(o metrics.Out, f Fleet) {
	open := map[plan.Version]api.RollbackStatus{}
	for _, r := range f.view.Rollbacks {
		open[r.Version] = r
	}
	for v, w := range f.state.Withdrawn {
		r, isOpen := open[v]
		if age := f.wall.Sub(w.Time); isOpen || age < recent {
			o.Gauge("kestrel_rollback_age_seconds", "The time since a rollback that is recent or not confirmed.", age.Seconds(), "version", string(v))
			o.Gauge("kestrel_rollback_unconfirmed_nodes", "Nodes that have not confirmed it.", float64(r.Nodes-r.Confirmed), "version", string(v))
			o.Gauge("kestrel_rollback_refused_lines", "Lines that cannot leave the version, for want of a serving line mate or of a good version.", float64(len(r.Refused)), "version", string(v))
		}
	}
}
