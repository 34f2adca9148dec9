package rollout

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Besides the models that some line may need, HQ keeps the newest few of two kinds under each model name.
const (
	// KeepRetired is for those that are no longer in use, which rollback --to and publish --from may still name.
	KeepRetired = 5
	// KeepUntried is for those that no rollout has brought anywhere yet.
	KeepUntried = 50
)

func unpublished(v plan.Version) error { return BadInput("no model %.80q has been published", v) }

// stored returns an ErrBadInput unless HQ holds the version's bytes.
func (s *State) stored(v plan.Version) error {
	m, ok := s.Models[v]
	switch {
	case !ok:
		return unpublished(v)
	case m.Deleted:
		return BadInput("HQ does not hold the files of %s: publish them again", v)
	}
	return nil
}

// available returns an ErrBadInput unless the version can be sent to lines.
func (s *State) available(v plan.Version) error {
	if s.IsWithdrawn(v) {
		return BadInput("%s was rolled back, which is for ever: after a false alarm, use model publish --from %s", v, v)
	}
	// Releases 1 and 2 rolled back one name at a time.
	if twins := s.twins(v); s.Models[v].From == "" && s.Models[v].Generation <= 1 {
		if i := slices.IndexFunc(twins, s.IsWithdrawn); i >= 0 {
			return BadInput("%s has the same files as %s, which was rolled back: after a false alarm, use model publish --from %[2]s", v, twins[i])
		}
	}
	return s.stored(v)
}

// undeleted leaves out the releases whose files HQ has deleted.
func (s *State) undeleted(releases []plan.Release) []plan.Release {
	return without(releases, func(r plan.Release) bool { return s.Models[r.Version].Deleted })
}

func (d *draft) saveModel(m api.ModelRecord) {
	if old := d.Models[m.Version]; old.Proven && old.Deleted != m.Deleted && !d.IsWithdrawn(m.Version) {
		d.raise() // plans list it as deleted
	}
	d.put(Patch{Models: map[plan.Version]api.ModelRecord{m.Version: m}})
}

func (c Publish) decide(d *draft) error { return PublishChecked{Publish: c}.decide(d) }

func (c PublishChecked) decide(d *draft) error {
	if _, known := d.Models[c.Version]; !known {
		for _, v := range d.withdrawals() {
			if m, ok := d.Models[v]; ok && m.Digest == c.Model.Digest && m.Name == c.Model.Name {
				return refused("these are the files of %s, which was rolled back: after a false alarm, use model publish --from %s", v, v)
			}
		}
	}
	sameFiles := func(m *api.ModelRecord) bool { return m.Digest == c.Model.Digest }
	if c.Needs.UnnamedDecoder && len(d.catalogue(sameFiles)) == 0 {
		return BadInput(`model.json takes pictures, and names no decoder: add "decoder": "strict", as kestrel model publish does`)
	}
	for _, line := range c.Needs.Revivals {
		// A model that was published so keeps its verdicts, and can still be tuned elsewhere.
		// A record of release 5 lists no such lines, but the same thresholds for the line and its plant show it too.
		plant := fleet.Scope(line.Plant())
		wasSo := func(m *api.ModelRecord) bool {
			samePlant := m.Needs.Tuning.Overrides[plant] == c.Needs.Tuning.Overrides[plant]
			return m.Needs.Tuning.SameOn(c.Needs.Tuning, line) && (samePlant || slices.Contains(m.Needs.Revivals, line))
		}
		if len(d.catalogue(wasSo)) == 0 {
			return BadInput(`in model.json, the one threshold of %s would turn on a class that its plant sets to "never": `+
				`name that class in the line's override, as {"CLASS": "never", "*": 0.5}`, line)
		}
	}
	return d.publish(api.ModelRecord{Model: c.Model, Version: c.Version, Needs: c.Needs, Metadata: c.Metadata})
}

func (c Republish) decide(d *draft) error {
	if err := cmp.Or(d.needReason(), d.stored(c.From)); err != nil {
		return err
	}
	if c.From == c.Version {
		return BadInput("the files of %s need a new name", c.From)
	}
	from := d.Models[c.From]
	return d.publish(api.ModelRecord{Model: from.Model, Version: c.Version, From: c.From, Needs: from.Needs, Metadata: from.Metadata})
}

func (d *draft) publish(m api.ModelRecord) error {
	v := m.Version
	if _, err := plan.ParseVersion(string(v)); err != nil {
		return BadInput("%w", err)
	}
	if err := checkMetadata(m.Metadata); err != nil {
		return err
	}
	old, known := d.Models[v]
	// A version that HQ has lost the files of is not new, and lines may need it as their fallback.
	if !known {
		if err := d.Runners.admit(m); err != nil {
			return err
		}
	}
	switch {
	case known && old.Digest != m.Digest:
		return BadInput("%s already names other files, and a version never changes: choose a new name", v)
	case known && old.Name != m.Name:
		return BadInput("%s is a version of the model %s, and no two models share a version's name: choose a new one", v, old.Name)
	case !known && d.IsWithdrawn(v):
		return BadInput("%s was rolled back, which is for ever: choose a new name", v)
	case known && !old.Deleted && (m.From == "" || old.From != "" || d.IsWithdrawn(v)):
		d.say(api.ActionPublish, v, "%s is already published", v)
		if d.IsWithdrawn(v) {
			d.detail("it stays rolled back")
		}
		if len(m.Metadata) > 0 && !maps.Equal(m.Metadata, old.Metadata) {
			d.detail("it keeps the metadata that it was published with")
		}
		return nil
	case known && (old.Model != m.Model || !reflect.DeepEqual(old.Needs.Variants, m.Needs.Variants) || old.Needs.Bundled.Digest != m.Needs.Bundled.Digest ||
		old.Proven && !maps.EqualFunc(old.Needs.Tags, m.Needs.Tags, slices.Equal)):
		d.raise() // plans may name it, and its chunks are now cut differently, or its tags show it to be a former product's
	}
	d.needLevel(m.Needs.Level(), "a version with a runner or variants")
	m.Published, m.By, m.Used = d.entry.Time, d.entry.By, d.entry.Seq
	m.Proven, m.Stopgap, m.Bases = old.Proven, old.Stopgap, old.Bases
	if m.Generation = max(1, d.Files(v).Generation); m.From != "" && old.From == "" && !d.IsWithdrawn(v) {
		m.Generation = max(m.Generation, d.nextGeneration(m.From))
	}
	if known && m.Generation != d.Files(v).Generation {
		d.raise()
	}
	m.From, m.SameFolderAs = cmp.Or(old.From, m.From), old.SameFolderAs
	if len(old.Metadata) > 0 {
		m.Metadata = old.Metadata
	}
	d.saveModel(m)
	d.say(api.ActionPublish, v, "published %s", v)
	if m.From != "" {
		d.say(api.ActionPublish, v, "published the files of %s again as %s", m.From, v)
	}
	if twins := without(d.twins(v), d.IsWithdrawn); len(twins) > 0 {
		d.detail("%s has the same files as %s: a rollback of either withdraws both", v, prose.Some(twins))
	}
	if !d.IsWithdrawn(v) && d.Buried.End(d.Files(v)) {
		d.withdrawOnly(v, "its files were rolled back under another name")
		d.detail("its files were rolled back under another name, so it is too: after a false alarm, use model publish --from %s", v)
	}
	d.carryHolds(v)
	d.cleanUp(m.Name)
	return nil
}

// InUse returns, for each version of a model name that some line may need, one such line.
func (s *State) InUse(model fleet.ModelName) map[plan.Version]fleet.LineID {
	used := map[plan.Version]fleet.LineID{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		track := model.On(line.ID)
		if len(s.Good.Of(track)) == 0 {
			continue
		}
		releases := s.Releases(track)
		for _, r := range slices.Concat(s.stocked(s.Good.Of(track)), releases.Stocked(), s.unheld(line.ID, releases).Stocked(), s.nextOffers(line, releases)) {
			used[r.Version] = line.ID
		}
		if r, _ := s.Occupant(track); r != nil {
			used[r.Version] = line.ID
		}
	}
	return used
}

// nextOffers returns the missed releases that rollbacks would offer a line, as many as it keeps fallbacks.
func (s *State) nextOffers(line fleet.Line, releases plan.Releases) (missed plan.Releases) {
	taken := 0
	for _, r := range releases {
		switch {
		case taken == plan.StockedTaken, len(missed) == plan.StockedTaken:
			return missed
		case r.Taken():
			taken++
		case s.isFor(r.Version, line):
			missed = append(missed, r)
		}
	}
	return missed
}

// Keep returns the models whose bytes HQ must hold. It may remove all others.
func (s *State) Keep() []plan.Model {
	var keep []plan.Model
	seen := map[plan.Model]bool{}
	for _, m := range s.Catalogue() {
		if !seen[m.Bytes()] {
			keep, seen[m.Bytes()] = append(keep, m.Bytes()), true
		}
	}
	return keep
}

// KeepUnordered is Keep in any order and with repeats, for a replica that asks every second. It adds the variants, which
// derive from those.
func (s *State) KeepUnordered() []plan.Model {
	keep := make([]plan.Model, 0, len(s.Models))
	for _, m := range s.Models {
		if !m.Deleted {
			keep = append(keep, m.Bytes())
			for _, variant := range m.Needs.Variants {
				keep = append(keep, variant.Model)
			}
		}
	}
	return keep
}

// Catalogue returns the versions whose bytes HQ must hold.
func (s *State) Catalogue() []api.ModelRecord {
	return s.catalogue(func(m *api.ModelRecord) bool { return !m.Deleted })
}

// Lacking returns those of the Catalogue whose files a replica does not have.
func (s *State) Lacking(has func(plan.Digest) bool) (versions []plan.Version) {
	for _, m := range s.catalogue(func(m *api.ModelRecord) bool { return !m.Deleted && !has(m.Digest) }) {
		versions = append(versions, m.Version)
	}
	return versions
}

// catalogue returns the chosen versions, the most recently published or promoted first.
func (s *State) catalogue(chosen func(*api.ModelRecord) bool) (list []api.ModelRecord) {
	var m api.ModelRecord
	for _, m = range s.Models {
		if chosen(&m) {
			list = append(list, m)
		}
	}
	slices.SortFunc(list, func(a, b api.ModelRecord) int {
		return cmp.Or(cmp.Compare(b.Used, a.Used), cmp.Compare(a.Version, b.Version))
	})
	return list
}

// cleanUp bounds the versions of a model name that HQ holds.
func (d *draft) cleanUp(model fleet.ModelName) {
	used := d.InUse(model)
	retired, untried := KeepRetired, KeepUntried
	for _, m := range d.catalogue(func(m *api.ModelRecord) bool { return m.Name == model }) {
		if m.Deleted || used[m.Version] != "" {
			continue
		}
		room := &untried
		if m.Proven || d.Rollouts[m.Version] != nil || d.IsWithdrawn(m.Version) {
			room = &retired
		}
		if *room--; *room < 0 {
			m.Deleted = true
			d.saveModel(m)
			d.detail("deleted the files of %s, which no line needs", m.Version)
		}
	}
}

func (c DeleteModel) decide(d *draft) error {
	m, ok := d.Models[c.Version]
	if !ok {
		return unpublished(c.Version)
	}
	d.say(api.ActionDeleteModel, m.Version, "the files of %s are deleted", m.Version)
	if m.Deleted {
		return nil
	}
	if line := d.InUse(m.Name)[m.Version]; line != "" {
		return refused("%s is a candidate, good version or fallback of %s, so HQ keeps it", m.Version, line)
	}
	m.Deleted = true
	d.saveModel(m)
	return nil
}
