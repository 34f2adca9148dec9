package tracker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/prose"
)

// Rollout returns the view of a version's latest rollout.
func (t *Tracker) Rollout(s *rollout.State, v plan.Version, now time.Duration) (api.RolloutStatus, error) {
	t.follow(s)
	r, err := s.Rollout(v)
	if err != nil {
		return api.RolloutStatus{}, err
	}
	return t.rollout(s, r, t.standingHolds(s, now), now), nil
}

func (t *Tracker) rollouts(s *rollout.State, now time.Duration) []api.RolloutStatus {
	const latestEnded = 20
	views, ended, holds := []api.RolloutStatus{}, 0, t.standingHolds(s, now)
	for _, r := range slices.Backward(slices.SortedFunc(maps.Values(s.Rollouts), rollout.ByStart)) {
		if !r.Phase.Active() {
			if ended++; ended > latestEnded {
				continue
			}
		}
		views = append(views, t.rollout(s, r, holds, now))
	}
	return views
}

func (t *Tracker) rollout(s *rollout.State, r *rollout.Rollout, holds []api.Hold, now time.Duration) api.RolloutStatus {
	view := api.RolloutStatus{
		Version: r.Version, Model: s.NameOf(r.Version), State: r.Phase, Wave: max(1, r.Wave()), Reason: r.Why,
		Emergency: r.Spec.Emergency, Excused: r.Excused, Skipped: r.Skipped, Except: r.Spec.Except, Epoch: r.Since, Started: r.Started, Ended: r.Ended,
	}
	for _, h := range holds {
		if s.SameFiles(h.Version, r.Version) {
			view.Holds = append(view.Holds, h)
		}
	}
	promoted := s.Promoted(r)
	for i, w := range r.Spec.Waves {
		view.Waves = append(view.Waves, api.WaveStatus{
			On: w.On, Shadow: w.Shadow, Approve: w.Approve, Approved: w.Approve && i < r.Approved, State: waveState(r, i+1, promoted),
		})
	}
	if r.Phase == api.Done {
		if failures := t.lag(s, r.Version, t.linesConcerned(r.Version), now).failures(); failures != "" {
			view.Reason += "; " + failures
		}
		if unheard := s.MayHaveRolledBack(r.Release); len(unheard) > 0 {
			view.Reason += fmt.Sprintf("; no further line takes it until HQ hears %s, which may have a rollback that HQ has lost: "+
				"to go on without that, start its file again with a new --reason", prose.Some(unheard))
		}
		if on := s.StoppedOffers(r.Release); len(on) > 0 {
			view.Reason += fmt.Sprintf("; %s will not take it while the same weights and threshold are rolled back or held there", prose.Some(on))
		}
	}
	if !r.Phase.Active() {
		return view
	}
	a, _ := t.lately(s, r, now)
	targets := s.Targets[r.Version]
	view.Blockers, view.Blocked, view.NeedsApproval = a.blockers(), a.blocked, r.NeedsApproval()
	view.Awaited = a.awaited > 0 && a.silence == 0
	d := t.judge(s, r, a, now)
	view.NeedsPerson = cmp.Or(needsPerson(s, r, a, d, t.watch(r).wave.age(now)), t.getsNoLabels(s, r, d, now))
	switch r.Consequence(d.Outcome) {
	case gate.Wait:
		view.Reason = d.Reason
	case gate.Advance:
		view.Reason = "about to advance: " + d.Reason
	case gate.Pause:
		view.Reason = "about to pause: " + d.Reason
	case gate.Cancel:
		view.Reason = "about to be cancelled: " + d.Reason
	case gate.RollBack:
		view.Reason = "about to roll back: " + d.Reason
	}
	if r.Waived == r.Wave() && r.Wave() > 0 && r.Consequence(d.Outcome) == gate.Wait {
		view.Reason += "; an operator has waived this wave's soak and evidence"
	}
	if o := s.Opening(r, nil, t.Clocks(s, now)); !o.Allowed() {
		view.WindowOpens = o.At
	}
	if view.NeedsPerson == "" && r.Wave() > 0 {
		view.Left = t.left(s, r, d, now)
	}
	lines := map[rollout.Place]int{}
	for _, place := range targets.Lines {
		lines[place]++
	}
	for i := range view.Waves {
		w := &view.Waves[i]
		w.Required = len(targets.Required[i])
		if i < r.Wave() {
			w.Running = a.running[i]
		}
		for place, n := range lines {
			if place.In(i + 1) {
				w.Lines += n
			}
		}
	}
	return view
}

// needsPerson says what will not end by itself, or not unless a plant acts. age is the wave's.
func needsPerson(s *rollout.State, r *rollout.Rollout, a assessment, d gate.Decision, age time.Duration) string {
	const day = 24 * time.Hour
	bases, unwaived := d.Evidence.Bases, heldSinceWaiver(s, r, d.Blocking)
	switch held := slices.IndexFunc(bases, func(b gate.Basis) bool { return b.NeedsPerson }); {
	case r.Phase == api.Paused:
		return "it is paused: resume it, or cancel it"
	case a.silence > 0 && a.heard:
		return "required nodes are silent: bring them back, or excuse them"
	case a.silence > 0:
		return "all required nodes are silent: bring them back, or cancel the rollout and start it again with their lines under except"
	case a.person != "":
		return a.person
	case unwaived != "":
		return unwaived
	case held >= 0 && r.Waived != r.Wave():
		lines := bases[held].Lines
		return fmt.Sprintf("the gate holds back %s: unless more labels clear that, waive the wave, or %s", prose.Some(lines), wayWithout(s, r, fleet.Scope(lines[0]), "skip it"))
	case r.NeedsApproval() && r.Spec.Emergency:
		return fmt.Sprintf("wave %d needs approval, as an emergency that no window or freeze holds", r.Wave()+1)
	case r.NeedsApproval():
		return fmt.Sprintf("wave %d needs approval", r.Wave()+1)
	case d.Outcome == gate.Wait && r.Wave() > 0 && age >= r.Spec.Soak(r.Wave())+day:
		return fmt.Sprintf("wave %d has waited for over a day: give it what kestrel rollout explain says it lacks, or waive or cancel it", r.Wave())
	}
	return ""
}

// getsNoLabels says what a person must do if the gate waits for labels that cannot come, or returns "".
func (t *Tracker) getsNoLabels(s *rollout.State, r *rollout.Rollout, d gate.Decision, now time.Duration) string {
	if d.Outcome != gate.Wait || r.Waived == r.Wave() {
		return ""
	}
	in := t.watch(r).gate.given
	if !in.PassedBefore && !slices.ContainsFunc(in.Waves[in.Wave-1].Strata, func(s gate.Stratum) bool { return !s.NoLabels }) {
		return "no required line is in a plant that sends labels: waive the wave, or cancel the rollout"
	}
	awaited := map[fleet.Scope]bool{}
	for _, f := range d.Evidence.Strata {
		awaited[f.Scope] = !f.Passed
	}
	for _, b := range d.Evidence.Bases {
		for _, line := range b.Lines {
			awaited[fleet.Scope(line)] = awaited[fleet.Scope(line)] || b.BlocksWave
		}
	}
	unjudgeable, _ := s.Unjudgeable(r, s.Targets[r.Version], in.Wave)
	for _, scope := range unjudgeable {
		if awaited[scope] {
			return fmt.Sprintf("no node of %s can compare two versions: put one with two slots to work there, waive the wave, or %s", scope, wayWithout(s, r, scope, "skip it"))
		}
	}
	if scope := sentBackByHolds(s, r, d, in.Lines); scope != "" {
		return fmt.Sprintf("a hold has sent %s back to %s already, so nothing there can be compared with it: waive the wave, or cancel the rollout", scope, r.Version)
	}
	for _, line := range in.Lines {
		waits := awaited[fleet.Scope(line.ID)] || awaited[fleet.Scope(line.ID.Plant())]
		if waits && !line.Optional && s.StandingOf(s.NameOf(r.Version).On(line.ID)).LastResort == fence.Held {
			return fmt.Sprintf("every earlier version of %s is held, so nothing there can be compared with %s: waive the wave, or lift that hold", line.ID, r.Version)
		}
		places := s.Targets[r.Version].Lines
		pooledWith := func(other gate.Line) bool {
			return other.ID.Plant() == line.ID.Plant() && !other.Excused && !places[line.ID].Lag.Less(places[other.ID].Lag)
		}
		if line.Excused && awaited[fleet.Scope(line.ID.Plant())] && !slices.ContainsFunc(in.Lines, pooledWith) {
			return fmt.Sprintf("%s is excused, but its plant is judged on its labels, since the other lines have missed a release: skip it", line.ID)
		}
	}
	for _, id := range slices.Concat(s.Targets[r.Version].Required[r.Wave():]...) {
		waits := slices.Contains(d.Evidence.Next, id.Plant()) && (awaited[fleet.Scope(id.Plant())] || awaited[fleet.Scope(id.Line())])
		if waits && new(t.Node(s, id, now)).Silent() {
			return fmt.Sprintf("%s is silent, and the next wave waits for labels from there: bring it back, or excuse it", id)
		}
	}
	return ""
}

// sentBackByHolds returns a line or plant whose comparison the wave waits for, and that has nothing to compare, or "".
func sentBackByHolds(s *rollout.State, r *rollout.Rollout, d gate.Decision, lines []gate.Line) fleet.Scope {
	for _, f := range d.Evidence.Strata {
		if !f.Passed && r.Spec.Gate.MinRecall == nil && allSentBack(s, r, f.Scope, lines) {
			return f.Scope
		}
	}
	return ""
}

// allSentBack reports whether holds of newer versions have left each of the scope's lines on the rollout's version.
func allSentBack(s *rollout.State, r *rollout.Rollout, scope fleet.Scope, lines []gate.Line) (sentBack bool) {
	for _, line := range lines {
		if !scope.Covers(string(line.ID)) || s.StaysOn(line.ID, r.Version) {
			continue
		}
		standing := s.StandingOf(s.NameOf(r.Version).On(line.ID))
		lifted := slices.ContainsFunc(standing.Barred, func(b fence.Bar) bool { return b.Why == fence.AwaitsLease })
		if sentBack = standing.Fallback.Version == r.Version && !lifted; !sentBack {
			break
		}
	}
	return sentBack
}

func waveState(r *rollout.Rollout, wave int, promoted bool) api.WaveState {
	switch {
	case wave > r.Wave():
		return api.WaveAhead
	case wave < r.Wave(), promoted:
		return api.WavePassed
	case r.Phase.Active():
		return api.WaveCurrent
	}
	return api.WaveStopped
}

// Explain returns the evidence on a version's latest rollout.
func (t *Tracker) Explain(s *rollout.State, v plan.Version, now time.Duration) (api.Explanation, error) {
	const mostDecisions = 1000
	view, err := t.Rollout(s, v, now)
	if err != nil {
		return api.Explanation{}, err
	}
	r := s.Rollouts[v]
	e := api.Explanation{RolloutStatus: view, Gate: criteriaOf(r), Variants: rollout.DescribeVariants(s, r.Version)}
	e.Decisions = slices.DeleteFunc(s.Entries(v, 0, mostDecisions), func(entry *api.Entry) bool { return entry.Epoch < r.Since })
	if r.Phase.Active() && r.Wave() == 0 {
		e.Soak = seconds(r.Spec.Soak(1))
	}
	if !r.Phase.Active() || r.Wave() == 0 {
		for _, entry := range e.Decisions {
			if entry.Version == v { // another version's rollback can have cancelled this one
				e.Evidence = cmp.Or(entry.Evidence, e.Evidence)
			}
		}
		return e, nil
	}
	w := t.watch(r)
	d := t.decide(s, r, now)
	e.Evidence, e.GateReason, e.Soaked = &d.Evidence, d.Reason, seconds(w.wave.soaked)
	waiver := t.Waiver(s, v, 0)
	e.Waived, e.Losses, e.ReferenceDoubts = r.Waived == r.Wave(), waiver.Losses, waiver.ReferenceDoubts
	if !e.Waived {
		e.Soak = seconds(r.Spec.Soak(r.Wave()))
		e.Missing = shortfalls(d.Evidence, w.pace.paces())
	}
	switch {
	case view.Blocked > 0 || view.NeedsApproval || !s.Opening(r, nil, t.Clocks(s, now)).Allowed() || r.Phase == api.Paused:
		// No clock runs for what a person or a silent node must end.
	case e.Waived:
		e.Remaining = new(0.0)
	case d.Outcome == gate.Advance || d.OnlyLacksLabels():
		e.Remaining = longest(r.Spec.Soak(r.Wave())-w.wave.soaked, e.Missing)
	}
	return e, nil
}

func shortfalls(e gate.Evidence, paces map[fleet.LineID]rollout.Pace) []api.Shortfall {
	rates := defectRates{}
	for _, line := range slices.Sorted(maps.Keys(paces)) {
		rates.add(line, paces[line].Defects)
	}
	var missing []api.Shortfall
	if e.Missing > 0 {
		missing = append(missing, rates.shortfall(fleet.Everything, e.Missing))
	}
	for _, f := range e.Strata {
		if f.Missing > 0 {
			missing = append(missing, rates.shortfall(f.Scope, f.Missing))
		}
	}
	var lines []api.Shortfall
	for _, line := range slices.Sorted(maps.Keys(e.Short)) {
		if !slices.ContainsFunc(missing, func(s api.Shortfall) bool { return s.Scope == fleet.Scope(line) }) {
			lines = append(lines, defectRates{fleet.Scope(line): ownRate(paces[line])}.shortfall(fleet.Scope(line), e.Short[line]))
		}
	}
	if len(lines) == 0 {
		return missing
	}
	// Hundreds of lines may be short. The slowest sets the time.
	hours := func(s api.Shortfall) float64 { return float64(s.Defects) / s.PerHour }
	return append(missing, slices.MaxFunc(lines, func(a, b api.Shortfall) int { return cmp.Compare(hours(a), hours(b)) }))
}

// ownRate returns what an hour of a line's labels is worth in ruling out a gross loss there, in labelled defects.
func ownRate(p rollout.Pace) float64 { return p.Defects + gate.GoodPartWorth*p.Parts }

// defectRates holds labelled defects an hour for each line, each plant and the whole.
type defectRates map[fleet.Scope]float64

func (r defectRates) add(line fleet.LineID, perHour float64) {
	for _, scope := range [...]fleet.Scope{fleet.Everything, fleet.Scope(line.Plant()), fleet.Scope(line)} {
		r[scope] += perHour
	}
}

func (r defectRates) shortfall(scope fleet.Scope, defects int) api.Shortfall {
	s := api.Shortfall{Scope: scope, Defects: defects, PerHour: r[scope]}
	if s.PerHour > 0 {
		s.Seconds = new(float64(defects) / s.PerHour * time.Hour.Seconds())
	}
	return s
}

// longest returns the seconds until the soak is over and every shortfall is made up, or nil if one may never be.
func longest(soak time.Duration, missing []api.Shortfall) *float64 {
	most := max(0, seconds(soak))
	for _, s := range missing {
		if s.Seconds == nil {
			return nil
		}
		most = max(most, *s.Seconds)
	}
	return &most
}
