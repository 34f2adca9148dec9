package rollout

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Unmerged reports whether HQ has been restored, and has yet to see the plant's own newest plan.
func (s *State) Unmerged(plant fleet.PlantID) bool {
	if s.Recovery == nil {
		return false
	}
	_, merged := s.Recovery.Merged[plant]
	return !merged
}

// WantsPlan reports whether a plant whose agent is at the given epoch must show its plan. That is also so for a plant
// that the backup lacks, and for one whose second agent has a newer plan than the first one showed.
func (s *State) WantsPlan(plant fleet.PlantID, epoch plan.Epoch) bool {
	r := s.Recovery
	if r == nil || r.FleetApplied && s.Fleet.Plant(plant) == nil {
		return false
	}
	return s.Unmerged(plant) || epoch > max(r.Backup, r.Merged[plant]) && (epoch < r.Epoch || epoch > s.Epoch)
}

func (s *State) recovering() bool {
	return s.Recovery != nil && slices.ContainsFunc(s.Fleet.Plants, func(p fleet.Plant) bool { return s.Unmerged(p.ID) })
}

func (c Merge) decide(d *draft) error {
	p := c.Plan
	if p == nil {
		p = &plan.Plan{Cluster: d.Cluster, Plant: c.Plant}
	}
	if p.Cluster != d.Cluster || p.Plant != c.Plant {
		return BadInput("%s showed a plan that is not its own", c.Plant)
	}
	d.say(api.ActionMerge, "", "caught up with the plan that %s had at epoch %d", c.Plant, p.Epoch)
	if !d.WantsPlan(c.Plant, p.Epoch) {
		return nil
	}
	if p.Epoch > d.Epoch {
		d.Epoch = p.Epoch + epochLead // the clock was wrong at the restore
	}
	d.raise()
	if p.Epoch > d.Recovery.Backup {
		d.noteForgotten(p.Versions()...)
		d.mergeRoster(p)
		d.mergeModels(p)
		d.mergeGood(p)
		d.mergeRollouts(p)
		d.mergeTokens(p)
		d.mergeTrust(p)
		for _, r := range d.retarget() {
			d.end(*r, api.Cancelled, "cancelled because none of its required nodes is left in the fleet")
		}
	}
	r := *d.Recovery
	r.Merged = overlay(r.Merged, map[fleet.PlantID]plan.Epoch{c.Plant: p.Epoch})
	d.put(Patch{Recovery: &r})
	return nil
}

// mergeRoster takes the plant's lines from its plan, or the nodes added since the backup would stop judging.
func (d *draft) mergeRoster(p *plan.Plan) {
	if d.Recovery.FleetApplied {
		return
	}
	next := *d.Fleet
	next.Plants = slices.Clone(next.Plants)
	if next.Plant(p.Plant) == nil {
		next.Plants = append(next.Plants, fleet.Plant{ID: p.Plant})
	}
	plant := next.Plant(p.Plant)
	plant.Site, plant.Lines = p.Site, nil
	for _, line := range p.Lines {
		plant.Lines = append(plant.Lines, line.Line)
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(d.Recovery.Merged)), func(e plan.Epoch) bool { return e > p.Epoch }) {
		next.Settings = p.Settings
	}
	if diff := d.Fleet.Diff(&next); len(diff) > 0 {
		d.entry.Details = append(d.entry.Details, diff...)
		d.setFleet(&next)
	}
}

// mergeModels learns the plan's versions and withdrawals.
func (d *draft) mergeModels(p *plan.Plan) {
	withdrawn := slices.Clone(p.Withdrawn)
	for _, v := range slices.Sorted(maps.Keys(p.Models)) {
		old, known := d.Models[v]
		switch {
		case known && old.Digest == p.Models[v].Digest:
		case known && (old.Proven || d.Rollouts[v] != nil):
			// The name was published again since the restore, and both meanings have reached lines.
			withdrawn = append(withdrawn, v)
			d.detail("%s names other files in %s than at HQ, so it is withdrawn", v, p.Plant)
		default:
			d.saveModel(api.ModelRecord{Model: p.Models[v], Version: v, By: string(p.Plant), Used: d.entry.Seq, Deleted: true})
			d.detail("learned of %s: publish its files again, so that HQ can send them to new machines", v)
		}
	}
	for _, v := range withdrawn {
		if !d.IsWithdrawn(v) {
			d.withdraw(v, fmt.Sprintf("rolled back, as the plan of %s shows", p.Plant))
			d.detail("rolled back %s", v)
		}
	}
}

func (d *draft) mergeGood(p *plan.Plan) {
	for _, line := range p.Lines {
		for _, good := range line.Good {
			if r := d.Rollouts[good.Version]; r != nil && r.Release == good && r.Phase.Active() {
				d.promote(*r, fmt.Sprintf("it had passed every wave, as the plan of %s shows", p.Plant))
			}
			if m := d.Models[good.Version]; !m.Proven || m.Stopgap {
				m.Proven, m.Stopgap = true, slices.Contains(p.Stopgaps, good.Version)
				d.saveModel(m)
			}
		}
	}
	d.setGood(func(id fleet.LineID) []plan.Release {
		if id.Plant() != p.Plant || p.Line(id) == nil {
			return nil
		}
		return d.newest(id, slices.Concat(p.Line(id).Good, d.Good[id]))
	})
}

// mergeRollouts brings the backup's rollouts to where the plan shows them, and takes on those that began after it.
func (d *draft) mergeRollouts(p *plan.Plan) {
	for _, r := range d.Active() {
		if r.Since <= d.Recovery.Backup {
			d.catchUp(p, r)
		}
	}
	for _, theirs := range p.Rollouts {
		if theirs.Since > d.Recovery.Backup && !d.IsWithdrawn(theirs.Version) {
			d.adopt(p, theirs)
		}
	}
}

func (d *draft) catchUp(p *plan.Plan, r *Rollout) {
	for _, line := range p.Lines {
		_, member := d.Targets[r.Version].Lines[line.ID]
		switch c := line.Candidate; {
		case c != nil && c.Release == r.Release:
			if c.Wave > r.Wave() && c.Wave <= len(r.Spec.Waves) {
				d.begin(*r, c.Wave)
				return
			}
		case member && (c != nil || line.Prefetch != r.Version):
			d.end(*r, api.Cancelled, fmt.Sprintf("it had ended, as the plan of %s shows", p.Plant))
			return
		}
	}
}

// adopt keeps a candidate that HQ has forgotten on the lines where it gives verdicts. It does so in a paused rollout of
// one wave, so that a gate watches it and an operator decides.
func (d *draft) adopt(p *plan.Plan, theirs plan.Rollout) {
	r := Rollout{
		Release: theirs.Release, Spec: Spec{Version: theirs.Version, Gate: theirs.Criteria},
		Phase: api.Paused, Why: "paused because it started after the backup that HQ was restored from",
		Again: true, Began: []plan.Epoch{d.Epoch}, Started: d.entry.Time,
	}
	var on []fleet.Scope
	if old := d.Rollouts[r.Version]; old != nil && old.Since >= r.Since {
		if old.Since > r.Since || !old.Phase.Active() {
			return
		}
		r, on = *old, slices.Clone(old.Spec.Waves[0].On)
	}
	before := len(on)
	for _, line := range p.Lines {
		if c := line.Candidate; c != nil && c.Release == r.Release && !c.Shadow && d.mayJoin(line.ID, r.Release) {
			on = append(on, fleet.Scope(line.ID))
		}
	}
	if len(on) == before {
		return
	}
	r.Spec.Waves = []WaveSpec{{On: on}}
	unbegun := r
	unbegun.Began = nil
	d.saveTargets(r.Version, nil)
	t := d.layout(&unbegun).targets(&Targets{}, func(line fleet.LineID) bool { return d.mayJoin(line, r.Release) })
	d.save(&r)
	d.saveTargets(r.Version, t)
	d.detail("%s stays a candidate in %s, in a paused rollout", r.Version, p.Plant)
}

// mergeTokens follows the plan for the plant's tokens, except for those made after it or since the restore.
func (d *draft) mergeTokens(p *plan.Plan) {
	for _, t := range d.plantTokens(p.Plant) {
		if held := d.Tokens[t.Name]; held.Since < min(p.Epoch, d.Recovery.Epoch) && !slices.Contains(p.Tokens, t) {
			d.revoke(held)
		}
	}
	for _, t := range p.Tokens {
		if _, known := d.Tokens[t.Name]; !known {
			d.saveToken(api.Token{Token: t, Plant: p.Plant, Created: d.entry.Time, Since: p.Epoch})
		}
	}
}

// mergeTrust learns the rotations and revocations that a plant has seen since the backup.
func (d *draft) mergeTrust(p *plan.Plan) {
	revoked := map[plan.KeyID]Revocation{}
	for _, key := range p.Revoked {
		if _, known := d.Revoked[key]; !known {
			revoked[key] = Revocation{Plant: p.Plant, Epoch: d.Epoch, Time: d.entry.Time}
		}
	}
	d.put(Patch{Revoked: revoked, PlanKey: p.Key})
}
