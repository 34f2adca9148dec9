package rollout

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// PublishChecked is a Publish of files that replicas have read.
type PublishChecked struct {
	Publish
	Needs api.ModelNeeds
}

// isFor reports whether the line lists the version's model name, and its model.json lets it run there.
func (s *State) isFor(v plan.Version, line fleet.Line) bool {
	return s.Models[v].Needs.Tags.Fits(line.Tags) && line.Lists(s.NameOf(v))
}

// otherLines returns the lines that the version is not for.
func (s *State) otherLines(v plan.Version) map[fleet.LineID]bool {
	others := map[fleet.LineID]bool{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		if !s.isFor(v, line) {
			others[line.ID] = true
		}
	}
	return others
}

func (s *State) onlyFor(v plan.Version) string {
	if len(s.Models[v].Needs.Tags) == 0 {
		return fmt.Sprintf("%s is only for lines that list the model %s", v, s.NameOf(v))
	}
	if model := s.NameOf(v); model != "" {
		return fmt.Sprintf("%s is only for lines with %s that list the model %s", v, s.Models[v].Needs.Tags, model)
	}
	return fmt.Sprintf("%s is only for lines with %s", v, s.Models[v].Needs.Tags)
}

// excepted returns what a rollout leaves out: the file's exceptions, and the lines that its model is not for.
func (s *State) excepted(spec Spec) fleet.Scopes {
	except := s.Fleet.Select(spec.Except...)
	for line := range s.otherLines(spec.Version) {
		except[fleet.Scope(line)] = true
	}
	return except
}

// CheckTag returns an ErrBadInput if the scope is a tag that no line has.
func (s *State) CheckTag(scope fleet.Scope) error {
	if _, _, tagged := scope.Tag(); tagged && !s.Fleet.Has(scope) {
		return BadInput("no line of the fleet has the tag %s", scope)
	}
	return nil
}

// checkTags refuses a file that names a tag which no line has, or a place with no line for its model.
// A wider scope, such as a plant that makes several products, stands for its lines that the model is for.
func (s *State) checkTags(spec Spec) error {
	v := spec.Version
	fits := func(scope fleet.Scope) bool {
		return slices.ContainsFunc(slices.Collect(s.Fleet.Lines(scope)), func(line fleet.Line) bool { return s.isFor(v, line) })
	}
	if len(s.Fleet.Plants) > 0 && !fits(fleet.Everything) {
		field := "tags"
		if len(s.Models[v].Needs.Tags) == 0 {
			field = "models"
		}
		return spec.fault(mention{field: "version"}, "%s, and the fleet has none: give them %s in the fleet file", s.onlyFor(v), field)
	}
	var named []mention
	for i, w := range spec.Waves {
		for _, scope := range w.On {
			named = append(named, mention{i + 1, "on", scope})
		}
		for _, scope := range w.Require {
			named = append(named, mention{i + 1, "require", scope})
		}
	}
	for _, scope := range spec.Except {
		named = append(named, mention{0, "except", scope})
	}
	for _, m := range named {
		if err := s.CheckTag(m.scope); err != nil {
			return spec.fault(m, "%v", err)
		}
		if m.wave > 0 && s.Fleet.Has(m.scope) && !fits(m.scope) {
			return spec.fault(m, "%s, which leaves none of %s", s.onlyFor(v), m.scope)
		}
	}
	return nil
}

// checkRetagging refuses new tags that would leave a candidate on a line that it is not for.
//
// A good version stays where it is, and the result says so: a slip in a tag must not stop a line, and a line that is being
// retooled needs a version to fall back to while its new one is rolled out.
func (d *draft) checkRetagging(before *State) error {
	was := map[fleet.LineID]fleet.Line{}
	for line := range before.Fleet.Lines(fleet.Everything) {
		was[line.ID] = line
	}
	outcomes := map[fleet.LineID]string{}
	for line := range d.Fleet.Lines(fleet.Everything) {
		old, listed := was[line.ID]
		if !listed || maps.Equal(old.Tags, line.Tags) && slices.Equal(old.Models, line.Models) {
			continue
		}
		lost := func(v plan.Version) bool { return d.isFor(v, old) && !d.isFor(v, line) }
		for _, model := range old.Names() {
			if r, _ := d.Occupant(model.On(line.ID)); r != nil && lost(r.Version) {
				return refused("%s is in the rollout of %s, and %s: skip the line or cancel the rollout first", line.ID, r.Version, d.onlyFor(r.Version))
			}
			if good := d.Fallbacks(model.On(line.ID)); len(good) > 0 && lost(good[0].Version) {
				outcomes[line.ID] = fmt.Sprintf("will go on serving %s until a rollout replaces it, though %s", good[0].Version, d.onlyFor(good[0].Version))
			}
		}
	}
	for words, on := range groupLines(d.Fleet, func(line fleet.LineID) string { return outcomes[line] }) {
		d.detail("%s %s", prose.List(on, mostNamed), words)
	}
	return nil
}
