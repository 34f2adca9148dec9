package archive

import (
	"context"
	"maps"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/hq/past"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// For returns what must be recalled before the request is decided: the versions that it names by name or by their files,
// and those of the change that it repeats. It reads nothing for a request that names only what the state has.
func (a Archive) For(ctx context.Context, s *rollout.State, req rollout.Request) (rollout.Recall, error) {
	switch req.Command.(type) {
	case rollout.Seal, rollout.Release, rollout.Recall:
		return rollout.Recall{}, nil
	}
	if s.Past.Released == 0 {
		return rollout.Recall{}, nil
	}
	r := &reading{Archive: a, state: s, read: map[int]*rollout.Segment{}}
	wanted := past.MentionsIn(req.Command)
	// A rollback by metadata takes the archive's versions afterwards, but would be refused if it selected none at first.
	if c, isRollback := req.Command.(rollout.Rollback); isRollback && len(c.Meta) > 0 && len(rollout.Rollback{Meta: c.Meta}.Members(s)) == 0 {
		old, err := a.PublishedWith(ctx, s, c.Meta)
		if err != nil {
			return rollout.Recall{}, err
		}
		maps.Copy(wanted.Versions, plan.SetOf(old[:min(1, len(old))]...))
	}
	var repeated []*api.Entry
	if req.ID != "" && s.MadeBy(req.ID) == nil {
		err := r.each(ctx, []string{req.ID}, func(g *rollout.Segment) {
			if i := slices.IndexFunc(g.Entries, func(e *api.Entry) bool { return e.Request == req.ID }); i >= 0 {
				repeated = append(repeated, g.Entries[i])
				maps.Copy(wanted.Versions, plan.SetOf(rollout.Subjects(g.Entries[i])...))
			}
		})
		if err != nil {
			return rollout.Recall{}, err
		}
	}
	versions, err := r.versions(ctx, wanted)
	if err != nil {
		return rollout.Recall{}, err
	}
	recall, err := r.withEntries(ctx, versions)
	recall.Entries = append(recall.Entries, repeated...)
	return recall, err
}

// Version returns what a reader of the version needs from the archive, which is nothing if the state has it.
func (a Archive) Version(ctx context.Context, s *rollout.State, v plan.Version) (rollout.Recall, error) {
	if _, known := s.Models[v]; known {
		return rollout.Recall{}, nil
	}
	return a.Evidence(ctx, s, v)
}

// Evidence is Version for a reader that also needs the evidence of old entries. A running rollout's is all in the state.
func (a Archive) Evidence(ctx context.Context, s *rollout.State, v plan.Version) (rollout.Recall, error) {
	if v == "" || s.Past.Released == 0 || s.Targets[v] != nil {
		return rollout.Recall{}, nil
	}
	r := &reading{Archive: a, state: s, read: map[int]*rollout.Segment{}}
	versions, err := r.versions(ctx, past.MentionsIn(v))
	if err != nil {
		return rollout.Recall{}, err
	}
	return r.withEntries(ctx, versions, v)
}

// PublishedWith returns the versions outside the state that have all of the metadata, sorted.
func (a Archive) PublishedWith(ctx context.Context, s *rollout.State, metadata map[string]string) ([]plan.Version, error) {
	pairs, found := rollout.MetadataPairs(metadata), map[plan.Version]bool{}
	for _, g := range s.Past.Out() {
		if len(pairs) == 0 || slices.ContainsFunc(pairs, func(pair string) bool { return !g.MayKnow(pair) }) {
			continue
		}
		contents, err := a.Read(ctx, &g)
		if err != nil {
			return nil, err
		}
		for _, old := range contents.Versions {
			if _, known := s.Models[old.Model.Version]; !known && rollout.HasMetadata(&old.Model, metadata) {
				found[old.Model.Version] = true
			}
		}
	}
	return slices.Sorted(maps.Keys(found)), nil
}

// reading reads each segment at most once.
type reading struct {
	Archive
	state *rollout.State
	read  map[int]*rollout.Segment
}

// each visits the released segments that may know one of the names, newest first.
func (r *reading) each(ctx context.Context, names []string, visit func(*rollout.Segment)) (err error) {
	for i := r.state.Past.Released - 1; i >= 0; i-- {
		g := &r.state.Past.Segments[i]
		if !g.MayKnow(names...) {
			continue
		}
		if r.read[i] == nil {
			if r.read[i], err = r.Read(ctx, g); err != nil {
				return err
			}
		}
		visit(r.read[i])
	}
	return nil
}

// versions returns the newest records of those of the wanted that the state lacks, with the other names of their files.
func (r *reading) versions(ctx context.Context, wanted past.Mentions) (found []rollout.Archived, _ error) {
	have := map[plan.Version]bool{}
	lacks := func(v plan.Version) bool {
		_, known := r.state.Models[v]
		return !known && !have[v]
	}
	var names []string
	for v := range wanted.Versions {
		if lacks(v) {
			names = append(names, string(v))
		} else {
			delete(wanted.Digests, r.state.Models[v].Digest) // no other name of these files has left
		}
	}
	for digest := range wanted.Digests {
		names = append(names, digest.String())
	}
	err := r.each(ctx, names, func(g *rollout.Segment) {
		for _, a := range g.Versions {
			if wanted.Versions[a.Model.Version] && lacks(a.Model.Version) {
				wanted.Digests[a.Model.Digest] = true
			}
		}
		for _, a := range g.Versions {
			if wanted.Digests[a.Model.Digest] && lacks(a.Model.Version) {
				found, have[a.Model.Version] = append(found, a), true
			}
		}
	})
	return found, err
}

// withEntries adds the entries about the versions, and about some more.
func (r *reading) withEntries(ctx context.Context, versions []rollout.Archived, more ...plan.Version) (rollout.Recall, error) {
	recall, subjects := rollout.Recall{Versions: versions}, plan.SetOf(more...)
	for _, a := range versions {
		subjects[a.Model.Version] = true
	}
	var names []string
	withdrawals := map[plan.Epoch]bool{}
	for v := range subjects {
		names = append(names, string(v))
		if w, withdrawn := r.state.Withdrawn[v]; withdrawn {
			withdrawals[w.Epoch] = true
		}
	}
	err := r.each(ctx, names, func(g *rollout.Segment) {
		for _, e := range g.Entries {
			if withdrawals[e.Epoch] || slices.ContainsFunc(rollout.Subjects(e), func(v plan.Version) bool { return subjects[v] }) {
				recall.Entries = append(recall.Entries, e)
			}
		}
	})
	return recall, err
}
