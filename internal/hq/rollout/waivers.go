package rollout

import (
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// HQ cannot tell who has set off a CI job. So under two_people, two persons must ask for whatever waives a gate of its rollout.

// Ask notes in the history that a person wants a gate waived. It holds for one wave of one run, until the next pause or resume.
type Ask struct {
	Version plan.Version
	What    string
	Scope   fleet.Scope
	Since   plan.Epoch
	Wave    int
	// routine marks an approval that waives nothing.
	routine bool
}

// steering describes a command that the starter of its rollout may not give.
func (s *State) steering(command Command) (Ask, bool) {
	var w Ask
	approves := false
	switch c := command.(type) {
	case Approve:
		w, approves = Ask{Version: c.Version, What: "approve it"}, true
	case ApproveWave:
		w, approves = Ask{Version: c.Version, What: "approve it"}, true
	case Advance:
		w = Ask{Version: c.Version, What: "advance it"}
	case Excuse:
		w = Ask{Version: c.Version, What: "excuse nodes from it", Scope: c.Scope}
	case Skip:
		w = Ask{Version: c.Version, What: "skip lines", Scope: c.Scope}
	case Lift:
		return s.lifting(c)
	case Resume:
		if r := s.Rollouts[c.Version]; r != nil && r.Phase == api.Paused && !r.OwnPause {
			w = Ask{Version: c.Version, What: "undo a pause that is not only the starter's"}
		}
	}
	r := s.Rollouts[w.Version]
	if r == nil {
		return w, false
	}
	w.Since, w.Wave = r.Since, r.Wave()
	if _, waives := command.(Advance); waives {
		holds, _ := s.HoldsOn(r.Release)
		for _, h := range holds {
			w.Since = max(w.Since, h.Began) // a request answers no later hold
		}
	}
	// The approval of a first wave is a waiver if the file has asked for less than the defaults.
	w.routine = !r.Phase.Active() || approves && (r.Wave() > 0 || r.DefaultWaves && r.Spec.Gate.Loosened() == "")
	return w, true
}

// lifting describes a lift, which frees the files under any name, and also after their rollout. The latest one counts.
func (s *State) lifting(c Lift) (Ask, bool) {
	w := Ask{What: "lift its hold", Scope: c.Scope, routine: true}
	for _, r := range s.Rollouts {
		if r.Since > w.Since && s.SameFiles(r.Version, c.Version) {
			w.Version, w.Since = r.Version, r.Since
		}
	}
	for _, h := range s.unlifted(c.Version) {
		// A request answers no later hold.
		if c.Scope.Covers(string(h.Scope)) {
			w.Since, w.routine = max(w.Since, h.Began), false
		}
	}
	return w, w.Version != ""
}

// seconded reports whether the request needs no further person.
func (s *State) seconded(w Ask, by string) bool {
	if w.routine || s.Tokens[s.starter(w.Version)].Role != plan.Publisher {
		return true
	}
	asked := fingerprint(w).String()[:16]
	for _, e := range slices.Backward(s.History) {
		if e.Epoch < w.Since || slices.ContainsFunc(e.Moves, func(m api.Move) bool { return m.Version == w.Version }) {
			break
		}
		if e.Command == asked && s.Person(e.By) != s.Person(by) && s.Tokens[e.By].Revoked.IsZero() {
			return true
		}
	}
	return false
}

func (d *draft) checkSeconded(w Ask) error {
	if d.seconded(w, d.entry.By) {
		return nil
	}
	return refused("two_people is on, and HQ cannot tell who set off %s, which started the rollout of %s: "+
		"the history has your request, and it takes effect when another person gives the same command", d.starter(w.Version), w.Version)
}

// AskFor returns what to commit ahead of a request that will be refused for want of a second person.
func (s *State) AskFor(req Request) (Request, bool) {
	w, steers := s.steering(req.Command)
	if !s.Fleet.Settings.TwoPeople || !steers || s.seconded(w, req.By) || s.MadeBy(req.ID) != nil {
		return Request{}, false
	}
	req.ID, req.Command = fingerprint("ask "+req.ID).String(), w
	return req, true
}

func (w Ask) decide(d *draft) error {
	if err := d.notAlone(d.starter(w.Version), "started the rollout of "+string(w.Version), w.What); err != nil {
		return err
	}
	d.say(api.ActionNote, w.Version, "the rollout of %s waits for a second person to %s", w.Version, w.What)
	if w.Scope != "" {
		d.entry.Summary += fmt.Sprintf(": %.200s", w.Scope)
	}
	return nil
}
