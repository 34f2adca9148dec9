package tracker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/platform/yamlfile"
)

// maxChores bounds the requests of one step that are not rollbacks, so that the next rollback never waits long.
const maxChores = 16

// Step returns the changes that HQ should make by itself, in order. Set each one's Time, then decide and commit it like
// an operator's. Drop those that are refused or fail: the next step repeats what is still due. Call it a few times a second.
func (t *Tracker) Step(s *rollout.State, now time.Duration) []rollout.Request {
	t.follow(s)
	if s.Seq < t.seq {
		return nil
	}
	t.stepped = now
	rollbacks, chores := t.news(s, now)
	urgent, lifts := t.watchFleet(s, now)
	rollbacks, chores = append(rollbacks, urgent...), slices.Concat(chores, lifts, t.liftsDue(s, now), t.extensionsDue(s), t.alone.due(s, now))
	if len(rollbacks) == 0 {
		chores = append(chores, t.confirmationsDue(s, now)...)
	}
	var advances []rollout.Request
	evidence := map[plan.Version]*gate.Evidence{}
	for _, r := range s.Active() {
		a, present := t.lately(s, r, now)
		w := t.watch(r)
		w.wave.tick(a.lines, now)
		w.pace.tick(now)
		if t.mayOpen(s, r, now) {
			chores = append(chores, rollout.Request{By: api.ByGate, Command: rollout.OpenPlants{Rollout: r.Release}})
		}
		if r.Phase != api.Running || !s.Opening(r, nil, t.Clocks(s, now)).Allowed() || w.wave.began == never {
			w.wave.began = now
		}
		decision := t.judge(s, r, a, now)
		if decision.Outcome != gate.Wait && !present {
			a = t.reassess(s, r, now)
			decision = t.judge(s, r, a, now)
		}
		if renewed := !w.gate.outdated && w.gate.next == now+w.gate.pause; decision.Outcome == gate.Advance && r.Wave() > 0 && !renewed {
			// Only the counts that came with the fresh reports may pass a wave.
			t.renew(s, r, now)
			decision = t.judge(s, r, a, now)
		}
		if r.Wave() > 0 && !w.gate.unheard {
			evidence[r.Version] = &decision.Evidence
		}
		chores = slices.Concat(chores, t.referenceDoubtsToClear(s, r), t.wavesDue(s, r, now), t.parkingDue(s, r, a, now), w.ageDue(r, now))
		j := rollout.Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: s.Seq, Decision: decision}
		switch decision.Outcome {
		case gate.RollBack, gate.Cancel, gate.Pause:
			rollbacks = append(rollbacks, rollout.Request{By: api.ByGate, Command: j})
		case gate.Advance:
			j.Paces = w.pace.paces()
			if r.Wave() == len(r.Spec.Waves) {
				j.Taken = t.takers(s, r, now)
			}
			advances = append(advances, rollout.Request{By: api.ByGate, Command: j})
		case gate.Wait:
		}
	}
	t.evidence.Store(&evidence)
	if len(advances) > 0 && len(rollbacks)+len(chores) == 0 {
		chores = t.Takes(s, now)
	}
	if len(rollbacks)+len(chores) > 0 {
		return append(rollbacks, chores[:min(len(chores), maxChores)]...)
	}
	// An advance holds only for the state that it was decided on, so a second one has to wait for the next step.
	return advances[:min(len(advances), 1)]
}

// mayOpen reports whether the wave is due to begin in plants that have waited for their window.
func (t *Tracker) mayOpen(s *rollout.State, r *rollout.Rollout, now time.Duration) bool {
	if len(r.Waiting) == 0 || r.Phase != api.Running {
		return false
	}
	o := s.Opening(r, nil, t.Clocks(s, now))
	if o.Wave != r.Wave() || !o.Allowed() || t.blockedAtWindow(s, r, o, t.decide(s, r, now), now) != "" {
		return false
	}
	t.renew(s, r, now)
	return t.blockedAtWindow(s, r, o, t.watch(r).gate.Decision, now) == ""
}

// news returns what plants have brought that the state lacks.
func (t *Tracker) news(s *rollout.State, now time.Duration) (rollbacks, chores []rollout.Request) {
	for _, id := range slices.Sorted(maps.Keys(t.plants)) {
		p := t.plants[id]
		p.unheard = s.Unheard(id, p.unheard)
		for _, l := range p.unheard {
			if t.awaitsPlan(s, id, l) {
				continue
			}
			request := rollout.Request{By: api.ByPlant(id), Command: rollout.Heard{Plant: id, Local: l, Evidence: t.evidenceFor(s, l, now)}}
			if l.Withdraws() || l.Kind == plan.Held {
				rollbacks = append(rollbacks, request)
			} else {
				chores = append(chores, request)
			}
		}
		chores = append(chores, t.standingDue(s, id)...)
	}
	return rollbacks, chores
}

// evidenceFor returns HQ's counts at a plant's own rollback of a running rollout. It returns nil if they have no labels yet.
func (t *Tracker) evidenceFor(s *rollout.State, l plan.Local, now time.Duration) *gate.Evidence {
	r := s.Rollouts[l.Version]
	if l.Kind != plan.CountsRollback || r == nil || !r.Phase.Active() || r.Wave() == 0 {
		return nil
	}
	t.renew(s, r, now)
	w := t.watch(r)
	evidence := w.pool.AllWaves(t.gateInput(s, r, now))
	if evidence.Whole.Labelled == 0 {
		return nil
	}
	evidence.References = w.gate.Evidence.References
	return &evidence
}

// judge decides a rollout's next move. Its rollback tests come first, so that nothing that holds back an advance can
// hold back a rollback.
func (t *Tracker) judge(s *rollout.State, r *rollout.Rollout, a assessment, now time.Duration) gate.Decision {
	w := t.watch(r)
	counts := gate.Decision{Outcome: gate.Advance, Reason: "it no longer waits for an approval or a window"}
	if r.Wave() > 0 {
		counts = t.decide(s, r, now)
	}
	decided := func(outcome gate.Outcome, reason string) gate.Decision {
		return gate.Decision{Outcome: outcome, Reason: reason, Evidence: counts.Evidence, Blocking: counts.Blocking, Untried: counts.Untried, Owing: counts.Owing}
	}
	opening := s.Opening(r, counts.Evidence.Next, t.Clocks(s, now))
	switch {
	case counts.Outcome == gate.RollBack, counts.Outcome == gate.Cancel:
		return counts
	case 2*len(a.failed) > a.deciding:
		return decided(gate.Cancel, fmt.Sprintf("%d of the wave's %s failed to load or run it (%s): kestrel node show NODE says why",
			len(a.failed), prose.Count(a.deciding, "required line"), prose.Some(a.failed)))
	case r.Phase == api.Paused:
		return decided(gate.Wait, r.Why)
	case r.Unplanned:
		return decided(gate.Wait, s.ParkedNote(r, s.Targets[r.Version])+w.unplannable)
	case counts.Outcome == gate.Pause:
		return counts
	case a.blocked > 0:
		return decided(gate.Wait, a.reason())
	case opening.Wave == r.Wave():
		return decided(gate.Wait, cmp.Or(t.blockedAtWindow(s, r, opening, counts, now), opening.String()))
	}
	var waits []string
	if r.Waived == r.Wave() && r.Wave() > 0 {
		counts.Reason = "an operator waived soak and evidence"
		if held := heldSinceWaiver(s, r, counts.Blocking); held != "" {
			waits = append(waits, held)
		}
	} else if r.Wave() > 0 {
		if counts.Outcome != gate.Advance {
			waits = append(waits, counts.Reason)
		}
		if soak := r.Spec.Soak(r.Wave()); w.wave.soaked < soak {
			waits = append(waits, fmt.Sprintf("it has soaked for %s of %s", roughly(w.wave.soaked), yamlfile.FormatDuration(soak)))
		}
	}
	if r.NeedsApproval() {
		waits = append(waits, fmt.Sprintf("wave %d waits for approval: kestrel rollout approve %s", r.Wave()+1, r.Version))
	}
	if !opening.Allowed() {
		waits = append(waits, opening.String())
	}
	if len(waits) > 0 {
		return decided(gate.Wait, strings.Join(waits, "; "))
	}
	return decided(gate.Advance, cmp.Or(counts.Reason, "its gate has passed"))
}
