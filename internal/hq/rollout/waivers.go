package rollout

import (
	"errors"
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// HQ cannot always tell who has started a rollout or published a version, as when CI did. Under two_people, two persons must
// then ask for whatever takes it past a gate.

// Ask notes in the history that a person wants a gate waived. It holds for one wave of one run, until the next pause or resume.
type Ask struct {
	Version plan.Version
	What    string
	Scope   fleet.Scope
	Since   plan.Epoch
	Wave    int
	// Lines covers those that are to get the version with no rollout, and Fleet is the hash of their fleet file.
	Lines []fleet.Scope `json:",omitempty"`
	Fleet plan.Digest   `json:",omitzero"`
	// Runner identifies an allowance of a runner.
	Runner plan.Digest `json:",omitzero"`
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
	// The approval of a first wave is a waiver, since only a file that asks for less than the defaults needs it.
	w.routine = !r.Phase.Active() || approves && (r.Wave() > 0 || !r.NeedsApproval())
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

// unseconded is the refusal of a request that a second person must make too.
type unseconded struct {
	ask Ask
	error
}

func (u unseconded) Unwrap() error { return u.error }

// NeedsSecond reports whether HQ refuses a request only until another person makes it too, and so notes it.
func NeedsSecond(err error) bool { return errors.As(err, new(unseconded)) }

// askedBefore returns another person's request for the same, if one stands.
func (d *draft) askedBefore(w Ask) *api.Entry {
	asked := fingerprint(w).String()[:16]
	for _, e := range slices.Backward(d.History) {
		if e.Epoch < w.Since || slices.ContainsFunc(e.Moves, func(m api.Move) bool { return m.Version == w.Version }) {
			break
		}
		if e.Command == asked && d.twoPersons(authorOf(e), d.author()) {
			return e
		}
	}
	return nil
}

// AskFor returns what to commit ahead of a request that will be refused for want of a second person.
func (s *State) AskFor(req Request) (Request, bool) {
	if _, isToken := s.Tokens[req.By]; !s.Fleet.Settings.TwoPeople || !isToken && !api.IsPerson(req.By) && req.By != api.ByIdentity {
		return Request{}, false
	}
	var refusal unseconded
	if _, _, err := s.Decide(req); !errors.As(err, &refusal) {
		return Request{}, false
	}
	req.ID, req.Command = fingerprint("ask "+req.ID).String(), refusal.ask
	return req, s.MadeBy(req.ID) == nil
}

func (w Ask) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.say(api.ActionNote, w.Version, "the rollout of %s waits for a second person to %s", w.Version, w.What)
	if w.Version == "" {
		d.say(api.ActionNote, "", "a second person must %s", w.What)
	}
	if len(w.Lines) > 0 {
		d.say(api.ActionNote, w.Version, "for %s, a second person must %s", prose.Some(w.Lines), w.What)
	}
	if w.Scope != "" {
		d.entry.Summary += fmt.Sprintf(": %.200s", w.Scope)
	}
	return nil
}

// voidRevokedConsents takes back the approvals and waivers that have yet to act, if the change revokes one of their authors.
func (d *draft) voidRevokedConsents() {
	revokes := func(p Patch) bool { return len(p.Tokens)+len(p.SignedOut) > 0 }
	if !d.Fleet.Settings.TwoPeople || !slices.ContainsFunc(d.patches, revokes) {
		return
	}
	revoked := func(action api.Action, v plan.Version) bool {
		e := d.latest(action, v)
		return e != nil && (!d.inForce(authorOf(e)) || e.Seconded != 0 && !d.inForce(authorOf(d.History.At(e.Seconded))))
	}
	for _, active := range d.Active() {
		r := *active
		if r.Approved > r.Wave() && revoked(api.ActionApprove, r.Version) {
			r.Approved = r.Wave()
			d.save(new(r))
			d.detail("wave %d of %s needs another approval", r.Wave()+1, r.Version)
		}
		if r.Waived > 0 && r.Waived == r.Wave() && revoked(api.ActionAdvance, r.Version) {
			r.Waived, r.WaivedBy, r.WaivedAt, r.WaivedLosses, r.WaivedReferenceDoubts = 0, "", 0, nil, nil
			d.save(new(r))
			d.detail("wave %d of %s is no longer waived", r.Wave(), r.Version)
		}
	}
}
