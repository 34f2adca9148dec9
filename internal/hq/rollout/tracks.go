package rollout

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// ByTrack has a value for each track, by name first, so that a change to one name copies nothing of the others' lines.
type ByTrack[V any] map[fleet.ModelName]map[fleet.LineID]V

// Of returns a track's value.
func (m ByTrack[V]) Of(t fleet.TrackID) V { return m[t.Model][t.Line] }

// Set changes a map that is no part of a State.
func (m ByTrack[V]) Set(t fleet.TrackID, value V) {
	if m[t.Model] == nil {
		m[t.Model] = map[fleet.LineID]V{}
	}
	m[t.Model][t.Line] = value
}

// with is overlay for tracks.
func (m ByTrack[V]) with(set ByTrack[V], drop ...fleet.TrackID) ByTrack[V] {
	dropped, changed := map[fleet.ModelName][]fleet.LineID{}, ByTrack[V]{}
	for _, t := range drop {
		dropped[t.Model] = append(dropped[t.Model], t.Line)
	}
	var emptied []fleet.ModelName
	for _, model := range slices.AppendSeq(slices.Collect(maps.Keys(set)), maps.Keys(dropped)) {
		if len(set[model])+len(dropped[model]) == 0 {
			continue
		}
		changed[model] = overlay(m[model], set[model], dropped[model]...)
		if len(changed[model]) == 0 {
			emptied = append(emptied, model)
		}
	}
	return overlay(m, changed, emptied...)
}

// MarshalJSON writes keys such as "p01/l01:shaft". Those of the default name are just lines, as releases 1 to 3 have them.
func (m ByTrack[V]) MarshalJSON() ([]byte, error) {
	if m == nil {
		return []byte("null"), nil
	}
	flat := map[string]V{}
	for model, lines := range m {
		for line, value := range lines {
			flat[strings.TrimSuffix(string(line)+":"+string(model), ":")] = value
		}
	}
	return json.Marshal(flat)
}

// UnmarshalJSON reads what MarshalJSON wrote.
func (m *ByTrack[V]) UnmarshalJSON(data []byte) error {
	var flat map[string]V
	if err := json.Unmarshal(data, &flat); err != nil || flat == nil {
		return err
	}
	*m = ByTrack[V]{}
	for key, value := range flat {
		line, model, _ := strings.Cut(key, ":")
		m.Set(fleet.ModelName(model).On(fleet.LineID(line)), value)
	}
	return nil
}

// NameOf returns the model name that a version belongs to.
func (s *State) NameOf(v plan.Version) fleet.ModelName { return s.Models[v].Name }

// HasHad reports whether HQ has ever given the track a release.
func (s *State) HasHad(t fleet.TrackID) bool { return len(s.Good.Of(t))+len(s.RetiredGood.Of(t)) > 0 }

// Concerns reports whether a withdrawal under the track's name is any of its line's business. The default name's always is,
// since a version that HQ has no record of counts as that name's.
func (s *State) Concerns(t fleet.TrackID) bool { return t.Model == "" || s.HasHad(t) }

// ConcernsPlant is Concerns for any line that the plant has, or has had.
func (s *State) ConcernsPlant(plant fleet.PlantID, model fleet.ModelName) bool {
	for _, lines := range [...]map[fleet.LineID][]plan.Release{s.Good[model], s.RetiredGood[model]} {
		for line := range lines {
			if fleet.Scope(plant).Covers(string(line)) {
				return true
			}
		}
	}
	return model == ""
}
