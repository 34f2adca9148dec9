package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/platform/yamlfile"
)

func (c Start) decide(d *draft) error {
	v := c.Spec.Version
	old := d.Rollouts[v]
	if old != nil && old.Phase.Active() && c.Spec.Emergency && !old.Spec.Emergency {
		return refused("%s already has a rollout, which is no emergency: cancel that first", v)
	}
	repeated := old != nil && old.File == c.Spec.file() && (old.Phase.Active() || old.Phase == api.Done) && !d.IsWithdrawn(v)
	if repeated && d.answerRepeat(old, c.Spec) {
		return nil
	}
	if old != nil && old.Phase.Active() {
		return refused("%s already has a rollout, from a different file: cancel that first", v)
	}
	if err := d.checkEmergency(c.Spec); err != nil {
		return err
	}
	r, t, err := d.Prepare(c.Spec)
	if err != nil {
		return err
	}
	if err := d.checkSendingBack(r, t); err != nil {
		return err
	}
	d.noteFirst(v)
	r.Since, r.Started, r.Again = d.raise(), d.entry.Time, old != nil
	d.save(r)
	d.saveTargets(v, t)
	d.sayStillHeld(r.Release)
	if note := d.leftOutNote(c.Spec); note != "" {
		d.detail("%s", note)
	}
	if why := d.Waiver(c.Spec); why != "" {
		d.detail("wave 1 waits for approval, since %s: another person must run kestrel rollout approve %s", why, v)
	}
	for _, note := range d.TuningNotes(r) {
		d.detail("%s", note)
	}
	if note := d.ParkedNote(r, t); note != "" {
		d.detail("%s", note)
	}
	if note := MaintenanceNote(&d.State, r, t); note != "" {
		d.detail("%s", note)
	}
	if note := UntestedNote(r, t); note != "" {
		d.detail("%s", note)
	}
	if opening := d.Opening(r, nil, d.clocks); !opening.Allowed() {
		d.detail("%s", opening)
	} else if !r.NeedsApproval() && !r.Unplanned {
		d.bases.recordFirstWave(&d.State, r)
		d.begin(*r, 1)
		d.holdClosedPlants(v)
	}
	d.say(api.ActionStart, v, "started the rollout of %s to %s in %s", v, prose.Count(len(t.Lines), "line"), prose.Count(len(r.Spec.Waves), "wave"))
	if lines := d.Fleet.Cover(func(line fleet.LineID) bool { return d.isHead(line, v) }); len(lines) > 0 && !r.SentBack {
		d.detail("%s is the good version of %s: a rollback, also one by the gate, withdraws it there too", v, prose.Some(lines))
	}
	return nil
}

// answerRepeat reports whether a file that has been started has nothing more to do, and if so says that.
func (d *draft) answerRepeat(old *Rollout, file Spec) bool {
	if !old.Phase.Active() {
		missing, offered := d.lacking(*old, file)
		// An offer ends by itself, unless a freeze, a window or the line's references are in its way.
		insists := file.Emergency || d.entry.Reason != "" && !d.startedFor(d.entry.Reason, old.Version)
		if missing || len(offered) > 0 && insists {
			return false
		}
		if len(offered) > 0 {
			d.detail("%s has yet to take it: to roll it out there again, give a new --reason", prose.Some(offered))
		}
	}
	d.say(api.ActionStart, old.Version, "the rollout of %s is already %s", old.Version, old.Phase)
	return true
}

// file identifies what the file says, without what the command adds.
func (s Spec) file() plan.Digest {
	s.Emergency = false
	return fingerprint(s)
}

// lacking reports whether the file of a finished rollout names a line that has another target, and could take this one.
// It also returns those that have this target, and have not taken it.
func (s *State) lacking(r Rollout, file Spec) (missing bool, offered []fleet.LineID) {
	if len(file.Waves) > 0 {
		r.Spec.Waves = file.Waves // a second run may have left some out
	}
	r.Spec.Emergency = file.Emergency
	l := s.layout(&r)
	for line := range l.Fleet.Lines(fleet.Everything) {
		switch _, wanted := l.place(line); {
		case !wanted, s.WithdrawnIn(line.ID.Plant(), r.Version):
		case l.hasFiles(s.Target(l.trackOn(line.ID))):
			offered = append(offered, line.ID)
		default:
			missing = true
		}
	}
	return missing, offered
}

// startedFor reports whether a start of the version's files has given that reason. A job that runs again repeats it.
func (s *State) startedFor(reason string, v plan.Version) bool {
	return slices.ContainsFunc(s.History, func(e *api.Entry) bool {
		return e.Action == api.ActionStart && e.Reason == reason && s.SameFiles(e.Version, v)
	})
}

// Prepare returns the rollout that the spec would start, or why it cannot. It overlooks a rollout of the same version.
func (s *State) Prepare(spec Spec) (*Rollout, *Targets, error) {
	spec.allRun = s.awaitsRunning(spec)
	r, t, err := s.prepare(spec)
	if err != nil {
		spec.allRun = true
		r, t, err = s.prepare(spec)
	}
	if note := s.leftOutNote(spec); err != nil && note != "" {
		err = withNotes(err, note)
	}
	return r, t, err
}

func withNotes(err error, notes ...string) error {
	for _, note := range notes {
		err = fmt.Errorf("%w; %s", err, note)
	}
	return err
}

// refusingPlants returns those that have rolled back the files by themselves, and so would never pass a wave.
func (s *State) refusingPlants(spec Spec) (plants []fleet.Scope) {
	for _, p := range s.Fleet.Plants {
		if s.WithdrawnIn(p.ID, spec.Version) && !s.IsWithdrawn(spec.Version) && !slices.Contains(spec.Except, fleet.Scope(p.ID)) {
			plants = append(plants, fleet.Scope(p.ID))
		}
	}
	return plants
}

func (s *State) leftOutNote(spec Spec) string {
	var notes []string
	var plants []fleet.Scope
	for _, scope := range s.refusingPlants(spec) {
		if plant := fleet.PlantID(scope); s.HasNamesake(plant, spec.Version) {
			notes = append(notes, fmt.Sprintf("the rollout leaves out %s: %s", plant, WhyNamesake(plant, spec.Version)))
		} else {
			plants = append(plants, scope)
		}
	}
	if len(plants) > 0 {
		notes = append(notes, fmt.Sprintf("the rollout leaves out %s, where %s was rolled back: after a false alarm, use model publish --from %s",
			prose.Some(plants), s.withTwins(spec.Version), spec.Version))
	}
	return strings.Join(notes, "; ")
}

func (s *State) prepare(spec Spec) (*Rollout, *Targets, error) {
	if err := s.available(spec.Version); err != nil {
		return nil, nil, spec.fault(mention{field: "version"}, "%v", err)
	}
	if err := cmp.Or(s.checkTags(spec), s.checkScopes(spec)); err != nil && !spec.started {
		return nil, nil, err
	}
	release := plan.Release{Version: spec.Version, Unwatched: spec.Gate.MaxRecallDrop == nil, ReinspectCap: spec.ReinspectCap}
	release.AllowedLoss = gate.AllowedLoss(spec.Gate)
	r := &Rollout{Release: release, Spec: spec, File: spec.file(), Phase: api.Running, Unplanned: spec.allRun}
	r.Spec.Except = slices.Concat(spec.Except, s.refusingPlants(spec))
	old := s.Rollouts[spec.Version]
	r.PassedBefore = old != nil && (old.Phase == api.Done || old.PassedBefore)
	if len(spec.Waves) == 0 {
		r.DefaultWaves = true
		if r.Spec.Waves = s.layout(r).defaultWaves(); len(r.Spec.Waves) == 0 {
			return nil, nil, withNotes(s.noCanary(r), s.TuningNotes(r)...)
		}
	}
	again := old != nil && old.File == r.File && s.Models[spec.Version].Proven
	if (again || spec.started) && !r.DefaultWaves {
		s.dropFinishedWaves(r)
	}
	if s.Waiver(spec) != "" {
		r.Spec.Waves = slices.Clone(r.Spec.Waves)
		r.Spec.Waves[0].Approve = true
	}
	l := s.layout(r)
	t := l.targets(&Targets{}, func(fleet.LineID) bool { return true })
	if err := checkFit(s, r.Version, t); err != nil && !spec.started {
		return nil, nil, err
	}
	checks := []func(*Targets, int) error{l.checkLines, l.checkRequire, l.checkStrata}
	if again || spec.started {
		// The file was sound. Where its required lines are finished or gone, the plant's others in the wave take their place.
		checks = []func(*Targets, int) error{l.checkLines, l.checkStrata}
	}
	for i := range r.Spec.Waves {
		for _, check := range checks {
			if err := check(t, i+1); err != nil {
				return nil, nil, withNotes(err, s.TuningNotes(r)...)
			}
		}
	}
	askForUntested(s, r, t)
	r.Spec.at, r.Spec.Running, r.Spec.allRun, r.Spec.started = nil, nil, false, false
	r.SentBack = len(l.goingBack(t)) > 0 || s.reliedOn(r.Version) || spec.ByPublisher && spec.Gate.OwnLimits() && s.proven(r.Version)
	return r, t, s.checkVacant(r, t)
}

// dropFinishedWaves leaves out of a file that is laid out again the waves whose lines all have the version or have left,
// unless no other remains. The approval that one of them asks for passes to the next that stays.
func (s *State) dropFinishedWaves(r *Rollout) {
	whole := *r
	whole.Spec.allRun = r.Spec.allRun || r.Spec.started // a canary that is not running yet is waited for
	places := slices.Collect(maps.Values(s.layout(&whole).targets(&Targets{}, func(fleet.LineID) bool { return true }).Lines))
	var waves []WaveSpec
	approve := false
	for i, w := range r.Spec.Waves {
		approve = approve || w.Approve
		if slices.ContainsFunc(places, func(p Place) bool { return p.In(i + 1) }) {
			w.Approve = approve
			waves, approve = append(waves, w), false
		}
	}
	if 0 < len(waves) && len(waves) < len(r.Spec.Waves) {
		r.PastFirst = !slices.ContainsFunc(places, func(p Place) bool { return p.In(1) })
		// The file's lines no longer go with the waves' numbers.
		r.Spec.Waves, r.Spec.at = waves, map[mention]yamlfile.Position{{field: "version"}: r.Spec.at[mention{field: "version"}]}
	}
}

func (s *State) checkScopes(spec Spec) error {
	var err error
	check := func(wave int, field string, scopes []fleet.Scope) {
		if i := slices.IndexFunc(scopes, func(scope fleet.Scope) bool { return !s.Fleet.Has(scope) }); i >= 0 && err == nil {
			err = spec.fault(mention{wave, field, scopes[i]}, "%v", s.CheckScope(scopes[i]))
		}
	}
	for i, w := range spec.Waves {
		check(i+1, "on", w.On)
		check(i+1, "require", w.Require)
	}
	check(0, "except", spec.Except)
	return err
}

// CheckScope returns an ErrBadInput unless the scope covers some node of the fleet.
func (s *State) CheckScope(scope fleet.Scope) error {
	if _, err := fleet.ParseScope(string(scope)); err != nil {
		return BadInput("%w", err)
	}
	switch {
	case len(s.Fleet.Plants) == 0:
		return BadInput("the fleet is empty: apply a fleet file first")
	case !s.Fleet.Has(scope):
		return BadInput("the fleet has no %s %s", scope.Kind(), scope)
	}
	return nil
}

func (s *State) noCanary(r *Rollout) error {
	at, l := mention{field: "version"}, s.layout(r)
	if len(s.Fleet.Plants) == 0 {
		return s.CheckScope(fleet.Everything)
	}
	if len(s.Fleet.Cover(l.wants)) == 0 {
		return r.Spec.fault(at, "every line is excepted, or already has %s as its good version", s.withTwins(r.Version))
	}
	if r.Spec.Gate.MinRecall == nil {
		return r.Spec.fault(at, "no line can be a canary: that takes a plant that sends labels, and a node with two slots, two nodes that can swap, or else min_recall in the gate")
	}
	return r.Spec.fault(at, "no line can be a canary: that takes a plant that sends labels, and a node that can swap")
}

func (l layout) checkLines(t *Targets, wave int) error {
	spec, on := l.rollout.Spec, mention{wave: wave, field: "on"}
	if spec.Waves[wave-1].Shadow && spec.Gate.MaxRecallDrop == nil {
		return spec.fault(on, "wave %d is a shadow wave, which compares two versions, but max_recall_drop is off", wave)
	}
	lines, parked := 0, false
	for _, p := range l.Fleet.Plants {
		for _, line := range p.Lines {
			place := t.Lines[line.ID]
			switch {
			case !place.In(wave):
				parked = parked || place.Parked() && l.on[wave-1].CoversLine(line.ID)
				continue
			case wave == 1 && p.NoLabels && !l.rollout.PassedBefore:
				return spec.fault(on, "%s sends no labels, so it cannot be in the first wave", p.ID)
			case place.Live > len(spec.Waves):
				return spec.fault(on, "%s is only in a shadow wave: name it in a later wave too", line.ID)
			}
			lines++
		}
	}
	if lines == 0 && parked && wave > 1 {
		return nil // the wave before it decides
	}
	if lines == 0 {
		return spec.fault(on, "wave %d adds no line: all that it names is in an earlier wave, is excepted, or already has %s", wave, l.withTwins(spec.Version))
	}
	if len(t.Required[wave-1]) == 0 {
		return spec.fault(on, "wave %d has no node to require: each is in maintenance, can never swap, or has one slot in a shadow wave", wave)
	}
	return nil
}

func (l layout) checkRequire(t *Targets, wave int) error {
	spec := l.rollout.Spec
	require := spec.Waves[wave-1].Require
	for _, scope := range require {
		within := false
		for line := range l.Fleet.Lines(scope) {
			_, ok := t.Lines[line.ID]
			within = within || ok && l.on[wave-1].CoversLine(line.ID)
		}
		if !within {
			return spec.fault(mention{wave, "require", scope}, "wave %d requires %s, which is not in that wave", wave, scope)
		}
	}
	var lacking []fleet.PlantID
	for _, p := range l.Fleet.Plants {
		if len(require) > 0 && len(l.canaries(t, p, wave)) == 0 && len(l.required(t, p, wave)) > 0 {
			lacking = append(lacking, p.ID)
		}
	}
	if len(lacking) > 0 {
		return spec.fault(mention{wave: wave, field: "require"},
			"wave %d must require a line that can run the candidate in each of its plants, and has none in %s", wave, prose.Some(lacking))
	}
	return nil
}

func (l layout) checkStrata(t *Targets, wave int) error {
	spec := l.rollout.Spec
	// Maintenance ends, so the default waves start, and ask for a person if it outlasts the waves before the line's.
	compares := func(line fleet.Line) bool {
		return l.canRun(line, true) || l.rollout.DefaultWaves && hasSecondSlot(line)
	}
	if scopes, why := l.unjudgeable(l.rollout, t, wave, compares); why != nil {
		return spec.fault(mention{wave: wave, field: "on"}, "nothing can judge recall on %s: %v", scopes[0], why)
	}
	return nil
}

// Unjudgeable returns the wave's strata that no labels could pass with the nodes now at work, and what the file lacks for them.
func (s *State) Unjudgeable(r *Rollout, t *Targets, wave int) (scopes []fleet.Scope, why error) {
	return s.unjudgeable(r, t, wave, func(line fleet.Line) bool { return s.canRun(line, true) && !s.StaysOn(line.ID, r.Version) })
}

func (s *State) unjudgeable(r *Rollout, t *Targets, wave int, compares func(fleet.Line) bool) (scopes []fleet.Scope, why error) {
	if r.Spec.Gate.MinRecall != nil {
		return nil, nil
	}
	for _, stratum := range s.GateWaves(r, t)[wave-1].Strata {
		second := false
		for line := range s.Fleet.Lines(stratum.Scope) {
			place, ok := t.Lines[line.ID]
			second = second || ok && place.First <= wave && (place.Split || compares(line))
		}
		if err := gate.CanJudge(r.Spec.Gate, second); err != nil && !stratum.NoLabels {
			scopes, why = append(scopes, stratum.Scope), err
		}
	}
	return scopes, why
}

// canRun reports whether any node of the line could be required, in shadow or else live.
func (s *State) canRun(line fleet.Line, shadow bool) bool {
	return slices.ContainsFunc(line.Nodes, func(n fleet.Node) bool { return LeftOut(line, n, s.Fleet.Settings, shadow) == "" })
}

func (s *State) checkVacant(r *Rollout, t *Targets) error {
	for line := range s.Fleet.Lines(fleet.Everything) {
		if _, ok := t.Lines[line.ID]; !ok {
			continue
		}
		if other, _ := s.Occupant(t.Model.On(line.ID)); other != nil && other.Version != r.Version {
			return refused("%s is in the rollout of %s: wait for that, cancel it, or list the line under except", line.ID, other.Version)
		}
		if len(s.Releases(t.Model.On(line.ID))) == 0 {
			return refused("%s has no good version%s to fall back to: give it one with fleet apply --initial", line.ID, ofModel(t.Model))
		}
	}
	return nil
}
