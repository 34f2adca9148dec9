package rollout

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// takeLines settles what each of the plant's lines runs. known is the plant as HQ had it before the merge, or nil.
func (m merger) takeLines(known *fleet.Plant) {
	m.takePromotions()
	moved := m.takeGood(known)
	for _, r := range m.Active() {
		if r.Since <= m.parted {
			m.catchUp(r)
		} else {
			m.spare(r, moved)
		}
	}
	for _, theirs := range m.plan.Rollouts {
		m.cancelForgotten(theirs)
	}
	m.widenRollbacks()
}

// takePromotions ends the rollouts that the plan shows to have passed. It promotes nothing: lines may have left such a
// rollout since HQ last knew it, so only each plant's own plan says which of its lines have the version.
func (m merger) takePromotions() {
	why := fmt.Sprintf("it had passed every wave, as the plan of %s shows", m.plan.Plant)
	firstGood := map[plan.Version]plan.Epoch{}
	for i, v := range first(slices.Sorted(maps.Keys(m.plan.Models)), len(m.plan.FirstGood)) {
		firstGood[v] = m.plan.FirstGood[i]
	}
	for _, line := range m.plan.Lines {
		for _, good := range line.Good {
			if m.IsWithdrawn(good.Version) {
				continue
			}
			switch r := m.Rollouts[good.Version]; {
			case r == nil || !sameRun(r.Release, good) && !m.passedLater(r, good):
			case r.Phase.Active() && r.Since <= m.parted, r.Phase == api.Cancelled:
				m.end(*r, api.Done, why)
				m.detail("the rollout of %s had passed: start its file again for any plant that was cut off by then", r.Version)
			}
			m.noteGood(good.Version, cmp.Or(firstGood[good.Version], good.Since))
			if model := m.Models[good.Version]; !model.Proven || model.Stopgap {
				model.Proven, model.Stopgap = true, slices.Contains(m.plan.Stopgaps, good.Version)
				m.saveModel(model)
			}
		}
	}
}

// passedLater reports whether the plan's release is from a later run than the one that HQ has. One that a rollback has
// named is from none.
func (m merger) passedLater(r *Rollout, good plan.Release) bool {
	named := slices.Contains(m.plan.Stopgaps, good.Version) || good.Unwatched && !r.Unwatched
	return r.Since <= m.parted && good.Since > m.parted && !named
}

// takeGood gives each line the plant's good versions, unless only HQ has changed them. It returns the lines that run
// another than HQ thought.
func (m merger) takeGood(known *fleet.Plant) map[fleet.LineID]bool {
	before := m.Good
	copied, moved, overruled := map[fleet.LineID]bool{}, map[fleet.LineID]bool{}, map[fleet.LineID]string{}
	for _, line := range m.plan.Lines {
		theirs, ours := m.usable(m.plan.Plant, m.withoutOverruledWaits(line.Good)), m.Fallbacks(line.ID)
		listed := known != nil && slices.ContainsFunc(known.Lines, func(l fleet.Line) bool { return l.ID == line.ID })
		bothHeld := len(theirs)+len(ours) == 0
		if listed && !bothHeld && (slices.Equal(theirs, ours) || m.hqIsAhead(line, theirs, ours)) {
			continue
		}
		copied[line.ID], moved[line.ID] = true, !slices.EqualFunc(first(theirs, 1), first(ours, 1), equivalent)
		switch has, had := newestTaken(theirs), newestTaken(ours); {
		case had == "":
		case has == "":
			overruled[line.ID] = fmt.Sprintf("without a good version, where HQ had %s", had)
		case has != had:
			overruled[line.ID] = fmt.Sprintf("on %s, where HQ had %s", has, had)
		}
	}
	m.setGood(func(line fleet.Line) []plan.Release {
		if !copied[line.ID] {
			return m.Good[line.ID]
		}
		theirs := m.withoutOverruledWaits(m.plan.Line(line.ID).Good)
		if good := m.newest(line.ID, theirs, nil); len(good) > 0 {
			return good
		}
		// The withdrawn ones stay listed, so that the line counts as held, and a rollback of one can name its next version.
		ours := without(m.Good[line.ID], func(r plan.Release) bool {
			return slices.Contains(m.Fallbacks(line.ID), r) || slices.ContainsFunc(theirs, named(r.Version))
		})
		return first(slices.Concat(theirs, ours), plan.MaxGood)
	})
	m.noteFormerProducts()
	m.keepFormer()
	m.noteRetooling(in(moved))
	for _, id := range m.repeatRedirects(before) {
		delete(overruled, id)
	}
	for words, lines := range groupLines(m.Fleet, func(id fleet.LineID) string { return overruled[id] }) {
		m.detail("%s stays %s", prose.Some(lines), words)
	}
	return moved
}

// noteFormerProducts takes the plan's word on the versions whose files HQ lacks.
func (m merger) noteFormerProducts() {
	m.setGood(func(line fleet.Line) []plan.Release {
		good, theirs := slices.Clone(m.Good[line.ID]), m.plan.Line(line.ID)
		for i, r := range good {
			if theirs != nil && slices.Contains(theirs.Former, r.Version) && m.Models[r.Version].Deleted {
				good[i].Former = true
			}
		}
		return good
	})
}

// keepFormer lists a withdrawn successor again on the plant's lines that are left with a former product's version, since
// the marks on its verdicts follow from that. If the plan's line names none, the last to be tried stands for it.
func (m merger) keepFormer() {
	m.setGood(func(line fleet.Line) []plan.Release {
		good, theirs, left := m.Good[line.ID], m.plan.Line(line.ID), plan.Serving(m.Fallbacks(line.ID))
		fits := slices.ContainsFunc(without(good, m.notFor(line)), named(left))
		if theirs == nil || !slices.Contains(theirs.Former, left) || fits || slices.Contains(m.formerProduct(line), left) {
			return good
		}
		var tried []plan.Release
		for i, v := range first(m.plan.Withdrawn, len(m.plan.First)) {
			tried = append(tried, plan.Release{Version: v, Since: m.plan.First[i]})
		}
		slices.SortFunc(tried, func(a, b plan.Release) int { return byAge(b, a) })
		successors := without(slices.Concat(without(theirs.Good, among(m.usable(m.plan.Plant, theirs.Good))), tried), func(r plan.Release) bool {
			return !m.isFor(r.Version, line) || slices.ContainsFunc(good, named(r.Version))
		})
		return first(slices.Concat(first(successors, 1), good), plan.MaxGood)
	})
}

// repeatRedirects gives a held line the version that a rollback named while HQ did not know that the line had the one
// that it withdrew. before is Good as it was before the merge. It returns those lines.
func (m merger) repeatRedirects(before map[fleet.LineID][]plan.Release) (redirected []fleet.LineID) {
	lines := map[plan.Version][]fleet.LineID{}
	for line := range m.Fleet.Lines(fleet.Scope(m.plan.Plant)) {
		if !m.Held(line.ID) {
			continue
		}
		from := m.Good[line.ID][0].Version
		to := m.Withdrawn[from].To
		if !slices.ContainsFunc(before[line.ID], named(from)) && m.available(to) == nil && m.isFor(to, line) && !m.WithdrawnIn(m.plan.Plant, to) {
			lines[to], redirected = append(lines[to], line.ID), append(redirected, line.ID)
		}
	}
	for _, to := range slices.Sorted(maps.Keys(lines)) {
		m.standIn(plan.Release{Version: to, Since: oldest, Unwatched: true}, among(lines[to]))
		m.detail("%s will serve %s, which a rollback has named", prose.Some(lines[to]), to)
	}
	return redirected
}

// hqIsAhead reports whether HQ's list is the plant's, with versions on top that became good there too late for its plan.
func (m merger) hqIsAhead(line plan.Line, theirs, ours []plan.Release) bool {
	if len(ours) == 0 {
		return false
	}
	unseen := func(r plan.Release) bool {
		return r.Since > m.parted || line.Prefetch == r.Version || line.Candidate != nil && sameRun(line.Candidate.Release, r)
	}
	if len(theirs) == 0 {
		namedByRollback := ours[0].Since == oldest && ours[0].Unwatched
		return (unseen(ours[0]) || namedByRollback || m.Initialised[line.ID] > m.parted) && m.isFor(ours[0].Version, line.Line)
	}
	i := slices.IndexFunc(ours, func(r plan.Release) bool { return equivalent(r, theirs[0]) })
	return i > 0 && len(without(ours[:i], unseen)) == 0
}

// catchUp brings a rollout that both histories have to where the plan shows it.
func (m merger) catchUp(r *Rollout) {
	t, wave, waits := m.Targets[r.Version], 0, false
	for _, line := range m.plan.Lines {
		place, member := t.Lines[line.ID]
		switch c := line.Candidate; {
		case c != nil && sameRun(c.Release, r.Release):
			wave, waits = c.Wave, waits || c.Shadow && place.Live == c.Wave
		case member && (c != nil || line.Prefetch != r.Version):
			m.end(*r, api.Cancelled, fmt.Sprintf("cancelled because it had ended or left %s, as the plan of %s shows", line.ID, m.plan.Plant))
			return
		}
	}
	if wave < max(1, r.Wave()) || wave > len(r.Spec.Waves) {
		return
	}
	next := *r
	if wave > r.Wave() {
		if r.Spec.queues() && wave > canariesServe && wave < len(r.Spec.Waves) {
			// The gate chose that wave's plants, and one plan does not show which.
			m.end(*r, api.Cancelled, "cancelled because HQ had forgotten which plants it had reached: start its file again")
			return
		}
		// Any of the wave's plants may have been waiting for its window, so each waits until its own plan shows the wave.
		next.Waiting = t.ChangedBy(&m.Fleet.Fleet, wave, len(r.Spec.Waves))
	}
	lacksWave := func(line plan.Line) bool { return line.Candidate == nil && t.Lines[line.ID].First == wave }
	if !waits && !slices.ContainsFunc(m.plan.Lines, lacksWave) {
		next.Waiting = without(next.Waiting, among([]fleet.PlantID{m.plan.Plant}))
	}
	m.begin(next, wave)
}

// spare takes lines out of a rollout that was started in the belief that they ran something else. If the plant's history
// has used the rollout's epoch too, all of its lines go, since their counts would mix with those of another rollout.
func (m merger) spare(r *Rollout, moved map[fleet.LineID]bool) {
	targets := *m.Targets[r.Version]
	var lines []fleet.LineID
	for _, line := range m.plan.Lines {
		if _, member := targets.Lines[line.ID]; member && (moved[line.ID] || r.Since <= m.plan.Epoch) {
			lines = append(lines, line.ID)
		}
	}
	if len(lines) == 0 {
		return
	}
	spared := among(lines)
	scopes := m.Fleet.Cover(spared)
	targets.Lines = overlay(targets.Lines, nil, lines...)
	targets.Required = slices.Clone(targets.Required)
	for i, nodes := range targets.Required {
		targets.Required[i] = without(nodes, func(n fleet.NodeID) bool { return spared(n.Line()) })
	}
	m.saveTargets(r.Version, &targets)
	next := *r
	next.Spec.Except = slices.Concat(r.Spec.Except, scopes)
	m.pause(next, fmt.Sprintf("paused because HQ had forgotten what %s had been through, and has left it out", prose.Some(scopes)))
	m.detail("paused the rollout of %s, and left out %s", r.Version, prose.Some(scopes))
}

// cancelForgotten records a rollout that only plants know. HQ lacks its file, so it cannot go on.
func (m merger) cancelForgotten(theirs plan.Rollout) {
	ours := m.Rollouts[theirs.Version]
	switch {
	case m.IsWithdrawn(theirs.Version), ours != nil && sameRun(ours.Release, theirs.Release) && ours.Since <= m.parted:
		return
	case ours != nil:
		again := *ours
		again.Again = true
		m.save(&again)
	default:
		on := []fleet.Scope{fleet.Scope(m.plan.Plant)}
		m.save(&Rollout{
			Release: theirs.Release, Spec: Spec{Version: theirs.Version, Gate: theirs.Criteria, Waves: []WaveSpec{{On: on}}},
			Phase: api.Cancelled, Why: "cancelled because HQ had forgotten it: start its file again",
			Again: true, Began: []plan.Epoch{m.Epoch}, Started: m.entry.Time, Ended: m.entry.Time,
		})
		m.retell(m.Rollouts[theirs.Version])
	}
	m.detail("cancelled the rollout of %s that %s was in, which HQ had forgotten", theirs.Version, m.plan.Plant)
}

// widenRollbacks makes a rollback wait for the plant, if it turns out to have had the version.
func (m merger) widenRollbacks() {
	plant := fleet.Scope(m.plan.Plant)
	widened := map[plan.Version]Withdrawal{}
	for v := range m.plan.Models {
		w, withdrawn := m.Withdrawn[v]
		if !withdrawn || slices.Contains(w.Exposed, fleet.Everything) || slices.Contains(w.Exposed, plant) {
			continue
		}
		inPlant := func(s fleet.Scope) bool { return plant.Covers(string(s)) }
		w.Exposed = append(without(w.Exposed, inPlant), plant)
		w.Confirmed = without(w.Confirmed, func(s fleet.Scope) bool { return inPlant(s) || s == fleet.Everything })
		w.Finished = 0
		widened[v] = w
	}
	if len(widened) > 0 {
		m.put(Patch{Withdrawn: widened})
	}
}
