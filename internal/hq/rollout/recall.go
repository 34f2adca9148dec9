package rollout

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/past"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Recall brings versions back from the archive, with the entries about them.
type Recall struct {
	Versions []Archived   `json:"versions,omitempty"`
	Entries  []*api.Entry `json:"entries,omitempty"`
}

func (c Recall) decide(d *draft) error { //nolint:unparam // Command needs the result
	var lacking Recall
	var names []plan.Version
	for _, a := range c.Versions {
		if _, known := d.Models[a.Model.Version]; !known {
			lacking.Versions, names = append(lacking.Versions, a), append(names, a.Model.Version)
		}
	}
	for _, e := range c.Entries {
		if d.History.At(e.Seq) == nil {
			lacking.Entries = append(lacking.Entries, withoutEvidence(e))
		}
	}
	if lacking.Empty() {
		return nil
	}
	d.put(Patch{Past: &PastPatch{Recalled: lacking}})
	d.say(api.ActionArchive, "", "took an earlier change out of the archive")
	if len(names) > 0 {
		d.raise()
		d.say(api.ActionArchive, "", "took %s out of the archive", prose.Some(names))
	}
	return nil
}

// Empty reports whether there is nothing to bring back.
func (c Recall) Empty() bool { return len(c.Versions)+len(c.Entries) == 0 }

// View returns the state with what is recalled, for reading only.
func (c Recall) View(s *State) *State {
	if c.Empty() {
		return s
	}
	view := *s
	c.addTo(&view)
	return &view
}

// PastPatch moves things between the state and the archive.
type PastPatch struct {
	// Sealed replaces the pending segments, and Released the count of the others.
	Sealed   []past.Segment `json:"sealed,omitempty"`
	Released int            `json:"released,omitempty"`
	// Versions and Entries leave the state, and so does the evidence of the entries in Evidence.
	Versions []plan.Version `json:"versions,omitempty"`
	Entries  []uint64       `json:"entries,omitempty"`
	Evidence []uint64       `json:"evidence,omitempty"`
	Recalled Recall         `json:"recalled,omitzero"`
}

func (p *PastPatch) assignTo(s *State) {
	if p.Sealed != nil {
		s.Past.Segments = slices.Concat(s.Past.Out(), p.Sealed)
		return
	}
	s.Past.Released = max(s.Past.Released, p.Released)
	leaving, good := plan.SetOf(p.Versions...), ByTrack[[]plan.Release]{}
	for _, v := range p.Versions {
		if model := s.NameOf(v); good[model] == nil {
			for line, releases := range s.Good[model] {
				good.Set(model.On(line), without(releases, func(r plan.Release) bool { return leaving[r.Version] }))
			}
		}
	}
	s.Good = s.Good.with(good)
	s.Models, s.Rollouts = overlay(s.Models, nil, p.Versions...), overlay(s.Rollouts, nil, p.Versions...)
	s.First, s.FirstGood = overlay(s.First, nil, p.Versions...), overlay(s.FirstGood, nil, p.Versions...)
	s.Holds = without(s.Holds, func(h plan.HoldRecord) bool { return leaving[h.Version] })

	gone := plan.SetOf(p.Entries...)
	s.History, s.index.historyUsed = slices.DeleteFunc(slices.Clone(s.History), func(e *api.Entry) bool { return gone[e.Seq] }), nil
	for _, seq := range p.Evidence {
		s.History.replace(withoutEvidence(s.History.At(seq)))
	}
	p.Recalled.addTo(s)
}

func (c Recall) addTo(s *State) {
	for _, a := range c.Versions {
		v := a.Model.Version
		s.Models = overlay(s.Models, map[plan.Version]api.ModelRecord{v: a.Model})
		if a.Rollout != nil {
			s.Rollouts = overlay(s.Rollouts, map[plan.Version]*Rollout{v: a.Rollout})
		}
		if a.First != nil {
			s.First = overlay(s.First, map[plan.Version]plan.Epoch{v: *a.First})
		}
		if a.FirstGood != nil {
			s.FirstGood = overlay(s.FirstGood, map[plan.Version]plan.Epoch{v: *a.FirstGood})
		}
		s.Holds = slices.Concat(s.Holds, a.Holds)
		good := ByTrack[[]plan.Release]{}
		for _, g := range a.Good {
			for _, line := range g.Lines {
				addRelease(good, s.Good, g.Model.On(line), g.Releases[0])
			}
		}
		s.Good = s.Good.with(good)
	}
	s.History, s.index.historyUsed = s.History.with(c.Entries), nil
}

// addRelease sets in changed the track's list with one more release. It left from below all that the line can fall back to,
// so a list without that many newer ones is that of a line which has begun anew, and must not come to serve it.
func addRelease(changed, all ByTrack[[]plan.Release], track fleet.TrackID, r plan.Release) {
	list := changed.Of(track)
	if list == nil {
		list = all.Of(track)
	}
	i := slices.IndexFunc(list, func(other plan.Release) bool { return other.Since < r.Since })
	if i < 0 {
		i = len(list)
	}
	if i > plan.StockedTaken {
		changed.Set(track, slices.Insert(slices.Clone(list), i, r))
	}
}
