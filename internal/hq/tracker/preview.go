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

// hopeless is the time past which a stratum is said to be unable to decide.
const hopeless = 7 * 24 * time.Hour

// forecast is a Preview being made.
type forecast struct {
	api.Preview
	criteria plan.Criteria
	s        *rollout.State
	targets  *rollout.Targets
	paces    map[fleet.LineID]rollout.Pace
	// typical stands in for the lines that no rollout has measured.
	typical float64
}

// Preview says what starting the rollout would do, or why it would be refused.
func (t *Tracker) Preview(s *rollout.State, spec rollout.Spec, now time.Duration) (api.Preview, error) {
	t.follow(s)
	r, targets, err := s.Prepare(spec)
	if err != nil {
		return api.Preview{}, err
	}
	f := forecast{Preview: api.Preview{Version: r.Version, Size: s.Models[r.Version].Size, Gate: criteriaOf(r)}, criteria: r.Spec.Gate, s: s, targets: targets}
	f.paces = t.recentPaces(s)
	f.Measured = len(f.paces) > 0
	for line := range s.Fleet.Lines(fleet.Everything) {
		f.typical += f.paces[line.ID].Defects / float64(max(1, len(f.paces)))
		f.checkLine(line)
	}
	for i, w := range targets.GateWaves(&s.Fleet.Fleet, r.Spec) {
		f.addWave(i+1, r.Spec.Waves[i], w)
		silent := slices.DeleteFunc(slices.Clone(targets.Required[i]), func(id fleet.NodeID) bool { return new(t.Node(s, id, now)).Known() })
		if len(silent) > 0 {
			f.warn("wave %d would wait for required nodes with no fresh report: %s", i+1, prose.Some(silent))
		}
	}
	for _, p := range s.Fleet.Plants {
		if slices.ContainsFunc(p.Lines, f.reaches) {
			f.addLink(p.ID, t.plant(p.ID).rate)
		}
	}
	t.warnOfSlowLines(&f)
	if old := s.Rollouts[r.Version]; old != nil && old.Phase.Active() {
		f.warn("%s already has a rollout, which is %s", r.Version, old.Phase)
	}
	return f.Preview, nil
}

// recentPaces returns the latest that is known of each line.
func (t *Tracker) recentPaces(s *rollout.State) map[fleet.LineID]rollout.Pace {
	paces := map[fleet.LineID]rollout.Pace{}
	maps.Copy(paces, s.Paces)
	maps.Copy(paces, t.paces)
	for _, w := range t.watches {
		w.wave.addPaces(paces)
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
	for _, id := range f.targets.Lines[line.ID].Kept(line) {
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

func (f *forecast) addWave(wave int, spec rollout.WaveSpec, seen gate.Wave) {
	w := api.WavePreview{
		On: spec.On, Shadow: spec.Shadow, Approve: spec.Approve,
		RequiredLines: f.targets.RequiredLines(wave), RequiredNodes: len(f.targets.Required[wave-1]),
	}
	rates := defectRates{}
	for _, p := range f.s.Fleet.Plants {
		before := w.Lines
		for _, line := range p.Lines {
			place, ok := f.targets.Lines[line.ID]
			if place.In(wave) {
				w.Lines, w.Nodes = w.Lines+1, w.Nodes+len(line.Nodes)
			}
			if ok && place.First <= wave && !p.NoLabels {
				rates.add(line.ID, f.defectRate(line.ID))
			}
		}
		w.Plants += min(1, w.Lines-before)
	}
	// A wave on the same lines as the one before passes on that one's labels.
	strata := slices.DeleteFunc(seen.Strata, func(s gate.Stratum) bool { return s.NoLabels || seen.SameLines })
	each, all := gate.Needed(f.criteria, len(strata))
	w.Defects = all
	if f.Measured {
		needs := []api.Shortfall{rates.shortfall(fleet.Everything, all)}
		for _, s := range strata {
			need := rates.shortfall(s.Scope, each)
			f.checkPace(wave, need)
			needs = append(needs, need)
		}
		w.Seconds = longest(f.criteria.MinSoak, needs)
	}
	f.Waves = append(f.Waves, w)
}

func (f *forecast) defectRate(line fleet.LineID) float64 {
	if pace, measured := f.paces[line]; measured {
		return pace.Defects
	}
	return f.typical
}

func (f *forecast) checkPace(wave int, need api.Shortfall) {
	if need.Seconds == nil {
		f.warn("%s could never decide wave %d: it had no labelled defects when a rollout last measured it", need.Scope, wave)
	} else if *need.Seconds > hopeless.Seconds() {
		f.warn("%s would take %.0f days to decide wave %d: it needs %d labelled defects, and gets %.2g an hour",
			need.Scope, *need.Seconds/(24*time.Hour).Seconds(), wave, need.Defects, need.PerHour)
	}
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
		link.Seconds = 8 * float64(f.Size) / float64(link.Rate)
	}
	f.Links = append(f.Links, link)
	if f.s.Locals[plant].Withdrawn(f.Version) {
		f.warn("%s has rolled back %s by itself, and will not run it: list it under except", plant, f.Version)
	}
}
