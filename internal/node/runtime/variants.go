package runtime

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/modelstore"
	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
)

const minVariants, maxVariants = 2, 8

// variant is a model as one kind of node runs it.
type variant struct {
	name plan.VariantName
	tags fleet.TagFilter
	at   yamlfile.Position
	spec spec
}

// readVariants reads the list. read gets each variant's place and fields, of which own names those besides its name and tags.
func readVariants(v yamlfile.Value, own []string, read func(i int, fields map[string]yamlfile.Value) spec) (variants []variant) {
	items := v.List()
	if v.Present() && (len(items) < minVariants || len(items) > maxVariants) {
		v.Failf("give %d to %d variants, or leave variants out", minVariants, maxVariants)
		return nil
	}
	for i, item := range items {
		f := item.Fields(append([]string{"name", "tags"}, own...)...)
		next := variant{name: plan.VariantName(f["name"].Required().Text("")), tags: fleet.ReadTagFilter(f["tags"]), at: item.Position()}
		f["name"].Check(fleet.CheckName(string(next.name)))
		if len(next.tags) == 0 && i < len(items)-1 {
			item.Failf("the variant %q has no tags, so no node would reach those after it: give it tags, or put it last", next.name)
		}
		item.Check(next.follows(variants))
		next.spec = read(i, f)
		variants = append(variants, next)
	}
	return variants
}

// follows says why the variant cannot come after the earlier ones. A node runs the first that it fits, so a variant may be a
// special case of a later one. Two that name the same tags are meant for different machines.
func (v variant) follows(earlier []variant) error {
	for _, other := range earlier {
		overlaps := func(ours, theirs []string) bool {
			return slices.ContainsFunc(ours, func(value string) bool { return slices.Contains(theirs, value) })
		}
		switch {
		case other.name == v.name:
			return fmt.Errorf("two variants have the name %q", v.name)
		case maps.EqualFunc(v.tags, other.tags, overlaps):
			return fmt.Errorf("the variants %q (%s) and %q (%s) overlap: give each value to only one", other.name, other.tags, v.name, v.tags)
		}
	}
	if !v.reachable(earlier) {
		return fmt.Errorf("no node would run the variant %q, since each with %s fits an earlier one: put it before those", v.name, v.tags)
	}
	return nil
}

// reachable reports whether some node with just the variant's tags fits no earlier one.
func (v variant) reachable(earlier []variant) bool {
	those := func(fits func(fleet.TagFilter) bool) (set uint) {
		for i, other := range earlier {
			if fits(other.tags) {
				set |= 1 << i
			}
		}
		return set
	}
	asksNoMore := those(func(tags fleet.TagFilter) bool {
		return !slices.ContainsFunc(slices.Collect(maps.Keys(tags)), func(key string) bool { return v.tags[key] == nil })
	})
	// Each set has the earlier variants that some choice of values has fitted so far. There are far fewer sets than choices.
	sets := map[uint]bool{asksNoMore: true}
	for key, values := range v.tags {
		next := map[uint]bool{}
		for _, value := range values {
			fitted := those(func(tags fleet.TagFilter) bool { return tags[key] == nil || slices.Contains(tags[key], value) })
			for set := range sets {
				next[set&fitted] = true
			}
		}
		sets = next
	}
	return sets[0]
}

// readChildVariants returns the first variant, which stands for what all have in common, with the list.
func readChildVariants(common map[string]yamlfile.Value, text []byte) *childSpec {
	var raw struct {
		Options  json.RawMessage
		Variants []struct{ Options json.RawMessage }
	}
	_ = json.Unmarshal(text, &raw) // the fields' readers find any fault, and know its line
	if !common["variants"].Present() {
		return readChildFields(common, raw.Options, text)
	}
	own := []string{"file", "runtime", "runner", "options"}
	variants := readVariants(common["variants"], own, func(i int, f map[string]yamlfile.Value) spec {
		fields, options := maps.Clone(common), raw.Options
		for _, name := range own {
			if f[name].Present() || !common[name].Present() {
				fields[name] = f[name]
			}
		}
		if f["options"].Present() && i < len(raw.Variants) {
			options = raw.Variants[i].Options
		}
		return readChildFields(fields, options, text)
	})
	if len(variants) == 0 {
		return &childSpec{}
	}
	first := *variants[0].spec.(*childSpec)
	first.all = variants
	return &first
}

// filesOf checks a model with all of its variants, and returns the paths of their files.
func filesOf(s spec, dir string) (files []string, _ error) {
	variants := s.variants()
	if len(variants) == 0 {
		return s.files(dir)
	}
	entries, err := os.ReadDir(filepath.Join(dir, modelstore.VariantsFolder))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		name := plan.VariantName(entry.Name())
		switch path := modelstore.VariantFolder(name); {
		case path == modelstore.ChosenFile:
			return nil, fmt.Errorf("%s is a node's copy of one variant: publish the whole model, which kestrel model get downloads", dir)
		case entry.IsDir() && !slices.ContainsFunc(variants, func(v variant) bool { return v.name == name }):
			return nil, variants[0].at.Errorf("no variant is named %.80q, so no node would get the folder %s: name a variant so, or remove the folder", name, path)
		}
	}
	for _, v := range variants {
		own, err := v.spec.files(dir)
		if err != nil {
			return nil, fmt.Errorf("%w (in the variant %q)", err, v.name)
		}
		for _, path := range own {
			if other := modelstore.VariantOf(path); other != "" && other != v.name {
				return nil, v.at.Errorf("the variant %q needs %s, which only nodes of %q get: move it out of %s", v.name, path, other, modelstore.VariantFolder(other))
			}
		}
		files = append(files, own...)
	}
	return files, nil
}

func variantNeeds(whole *modelstore.Upload, variants []variant) (all []api.VariantNeeds, _ error) {
	for _, v := range variants {
		files, err := whole.Variant(v.name)
		if err != nil {
			return nil, err
		}
		needs, err := runNeeds(files, v.spec)
		if err != nil {
			return nil, err
		}
		needs.Name, needs.Tags, needs.Model = v.name, v.tags, files.Model
		all = append(all, needs)
	}
	return all, nil
}

// readToRun reads what a node runs of the model in dir.
func readToRun(dir string) (spec, error) {
	s, err := readSpec(filepath.Join(dir, SpecFile))
	if err != nil {
		return nil, err
	}
	if len(s.variants()) == 0 {
		return s, nil
	}
	chosen, err := os.ReadFile(filepath.Join(dir, modelstore.ChosenFile))
	for _, v := range s.variants() {
		if string(v.name) == string(chosen) {
			return v.spec, nil
		}
	}
	return nil, errors.Join(errors.New("the model has variants, and this is no copy of one of them"), err)
}
