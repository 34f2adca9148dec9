package tracker

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// forecast is a Preview being made.
type forecast struct {
	api.Preview
	criteria plan.Criteria
	s        *rollout.State
	targets  *rollout.Targets
	paces    map[fleet.LineID]rollout.Pace
	// typical stands in for the lines that no rollout has measured.
	typical float64
	// disagreement is the share of the caught defects that only one version is expected to reject.
	disagreement float64
}

func (t *Tracker) newForecast(s *rollout.State, r *rollout.Rollout, targets *rollout.Targets) *forecast {
	f := &forecast{criteria: r.Spec.Gate, s: s, targets: targets, paces: t.recentPaces(s, targets.Model)}
	f.Variants = rollout.DescribeVariants(s, r.Version)
	f.Measured = len(f.paces) > 0
	for line := range s.Fleet.Lines(fleet.Everything) {
		f.typical += f.paces[line.ID].Defects / float64(max(1, len(f.paces)))
	}
	f.disagreement = lastDisagreement(s, targets.Model)
	return f
}

// Preview says what starting the rollout would do, or why it would be refused.
func (t *Tracker) Preview(s *rollout.State, spec rollout.Spec, now time.Duration) (api.Preview, error) {
	t.follow(s)
	r, targets, err := s.Prepare(spec)
	if err != nil {
		return api.Preview{}, err
	}
	f := t.newForecast(s, r, targets)
	f.Version, f.Size, f.Gate = r.Version, s.Models[r.Version].Size, criteriaOf(r)
	enough := gate.ReferencesNeeded(r.Spec.Gate)
	f.References = api.ReferencesPreview{Of: len(targets.Lines), Defects: enough}
	for line := range s.Fleet.Lines(fleet.Everything) {
		f.checkLine(line)
		if f.reaches(line) && enough > 0 && t.referenceDefects(targets.Model.On(line.ID)) >= int64(enough) {
			f.References.Lines++
		}
	}
	for i, w := range r.Spec.Waves {
		f.addWave(i+1, w)
		silent := slices.DeleteFunc(slices.Clone(targets.Required[i]), func(id fleet.NodeID) bool { return new(t.Node(s, id, now)).Known() })
		if len(silent) > 0 {
			f.warn("wave %d would wait for required nodes with no fresh report: %s", i+1, prose.Some(silent))
		}
	}
	f.Left = f.estimate(r, progress{})
	f.schedule(r.Spec, t.wall(now))
	for _, p := range s.Fleet.Plants {
		if slices.ContainsFunc(p.Lines, f.reaches) {
			f.addLink(p.ID, t.plant(p.ID).rate)
		}
	}
	for _, held := range rollout.AlarmsOn(s, r.Version) {
		f.warn("%s is still held on %s, and gives no verdicts there until labels or 'kestrel rollout lift' end that: %s", r.Version, held.Scope, held.Reason)
	}
	t.warnOfSlowLines(f)
	for _, note := range s.TuningNotes(r) {
		f.warn("%s", note)
	}
	if note := s.ParkedNote(r, targets); note != "" {
		f.warn("%s", note)
	}
	if note := rollout.MaintenanceNote(s, r, targets); note != "" {
		f.warn("%s", note)
	}
	if note := rollout.UntestedNote(r, targets); note != "" {
		f.warn("%s", note)
	}
	if back := s.MaySendBack(r, targets); len(back) > 0 {
		f.warn("this may send %s back from a newer version, which needs a reason if %s has had a rollout", prose.Some(back), r.Version)
	}
	if why := s.Waiver(spec); why != "" {
		f.warn("wave 1 would wait for another person's approval, since %s", why)
	}
	if old := s.Rollouts[r.Version]; old != nil && old.Phase.Active() {
		f.warn("%s already has a rollout, which is %s", r.Version, old.Phase)
	}
	return f.Preview, nil
}

// recentPaces returns the latest that is known of each line.
func (t *Tracker) recentPaces(s *rollout.State, model fleet.ModelName) map[fleet.LineID]rollout.Pace {
	paces := map[fleet.LineID]rollout.Pace{}
	maps.Copy(paces, s.Paces[model])
	maps.Copy(paces, t.paces[model])
	for _, w := range t.watches {
		if w.model == model {
			w.pace.addPaces(paces)
		}
	}
	return paces
}

func (f *forecast) warn(format string, args ...any) {
	f.Warnings = append(f.Warnings, fmt.Sprintf(format, args...))
}

func (f *forecast) reaches(line fleet.Line) bool {
	_, ok := f.targets.Lines[line.ID]
	return ok
}

func (f *forecast) checkLine(line fleet.Line) {
	if !f.reaches(line) {
		return
	}
	for _, id := range f.targets.Kept(line) {
		f.LeftOut = append(f.LeftOut, api.Obstacle{Scope: fleet.Scope(id),
			Reason: "keeps the old version until the rollout ends: no node of its line gives a second opinion, so the gate compares its halves"})
	}
	var stuck []fleet.NodeID
	for _, n := range line.Nodes {
		if why := rollout.LeftOut(line, n, f.s.Fleet.Settings, false); why != "" {
			f.LeftOut = append(f.LeftOut, api.Obstacle{Scope: fleet.Scope(n.ID), Reason: why})
		}
		if !line.CanSwap(n, f.s.Fleet.Settings) {
			stuck = append(stuck, n.ID)
		}
	}
	if len(stuck) > 0 {
		f.Refused = append(f.Refused, api.Obstacle{Scope: fleet.Scope(line.ID),
			Reason: fmt.Sprintf("%s would keep the old version: one slot, and too few line mates for min_serving_per_line", prose.Some(stuck))})
	}
}

func (f *forecast) addWave(wave int, spec rollout.WaveSpec) {
	w := api.WavePreview{
		On: spec.On, Shadow: spec.Shadow, Approve: spec.Approve,
		RequiredLines: f.targets.RequiredLines(wave), RequiredNodes: len(f.targets.Required[wave-1]),
	}
	for _, p := range f.s.Fleet.Plants {
		before := w.Lines
		for _, line := range p.Lines {
			if f.targets.Lines[line.ID].In(wave) {
				w.Lines, w.Nodes = w.Lines+1, w.Nodes+len(line.Nodes)
			}
		}
		w.Plants += min(1, w.Lines-before)
	}
	f.Waves = append(f.Waves, w)
}

func (f *forecast) addLink(plant fleet.PlantID, measured fleet.BitRate) {
	link := api.LinkPreview{Plant: plant, Rate: f.s.Fleet.LinkRates[plant]}
	if link.Rate == 0 && measured > 0 {
		link.Rate, link.Measured = measured, true
	}
	if capped := link.Rate.Capped(f.s.Fleet.Plant(plant).LinkCap); capped != link.Rate {
		link.Rate, link.Measured = capped, false
	}
	if link.Rate > 0 {
		link.Seconds = 8 * float64(plantSize(f.s, f.Version, f.s.Fleet.Plant(plant))) / float64(link.Rate)
	}
	f.Links = append(f.Links, link)
	if f.s.HasNamesake(plant, f.Version) {
		f.warn("%s", rollout.WhyNamesake(plant, f.Version))
	} else if f.s.WithdrawnIn(plant, f.Version) {
		f.warn("%s has rolled back %s by itself, and will not run it: list it under except", plant, f.Version)
	}
}
