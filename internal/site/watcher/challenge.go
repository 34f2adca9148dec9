package watcher

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

const (
	// challengeAge is how lately a challenge's parts must have been judged. They often have the same ids in every shift.
	challengeAge = time.Hour
	// viewsWithin is how far apart the verdicts of a part's cameras may be. Earlier ones are from another run of the part.
	viewsWithin = 30 * time.Second
	// searchesAtOnce leaves the agent's disk some time for labels.
	searchesAtOnce = 4
	// self is the agent's name in calls to its own API.
	self = "agent"
)

func (w *Watcher) challenge(ctx context.Context, by caller, c linewatch.Challenge) (linewatch.Receipt, error) {
	var search *runSearch
	checks, err := checksOf(c)
	if err == nil {
		w.mu.Lock()
		if err = w.check(&c.TrackID); err == nil {
			line := w.plan.Line(c.Line)
			search = &runSearch{alone: w.Alone, track: c.TrackID, log: slices.Clone(w.track(c.TrackID).Log), nodes: line.Nodes, views: line.Cameras.ViewsOf(c.Model)}
		}
		w.mu.Unlock()
	}
	if err != nil {
		return linewatch.Receipt{}, err
	}
	client := rpc.Loopback(w.api, by.token)
	search.client, search.token, search.named = client, by.token, slices.Clone(checks)
	if err := search.fillAll(ctx, checks); err != nil {
		return linewatch.Receipt{}, err
	}
	entry := linewatch.Entry{By: by.name, Reason: c.Note, Checks: checks}
	if !entry.Failed() {
		entry.Assumed = slices.Sorted(slices.Values(search.assumed))
	}
	entry.ID = challengeID(entry, c.Key)
	fresh := func(t *track) error { return unused(t.Log, entry) }
	w.mu.Lock()
	err = fresh(w.track(c.TrackID))
	w.mu.Unlock()
	if err != nil {
		return linewatch.Receipt{}, err
	}
	var batch part.Batch
	for _, check := range checks {
		batch.Labels = append(batch.Labels, part.Label{Part: check.Part, Line: string(c.Line), Defective: check.Defective, Judged: check.Judged, Challenge: true})
	}
	if _, err := rpc.Call[part.Saved](ctx, client, self, part.PathLabels, batch); err != nil {
		return linewatch.Receipt{}, fmt.Errorf("take the parts out of the rates: %w", err)
	}
	return w.record(ctx, c.TrackID, entry, fresh)
}

// challengeID is the same for a repeat at either agent. A pass is repeated only under its key: whoever comes with another
// has run the parts again, and must hear that this left no verdict.
func challengeID(e linewatch.Entry, key string) string {
	text := fmt.Append(nil, e.Checks)
	if !e.Failed() {
		text = append(text, cmp.Or(key, rand.Text())...)
	}
	return fmt.Sprintf("challenge %.12x", sha256.Sum256(text))
}

func checksOf(c linewatch.Challenge) (checks []linewatch.Check, _ error) {
	switch {
	case len(c.Bad) == 0:
		return nil, rpc.Errorf(http.StatusBadRequest, "a challenge needs a known bad part, since a blind line passes every good one")
	case len(c.Bad)+len(c.Good) > linewatch.MaxChecks:
		return nil, rpc.Errorf(http.StatusBadRequest, "a challenge has at most %d parts", linewatch.MaxChecks)
	case len(c.Note) > plan.MaxReason:
		return nil, rpc.Errorf(http.StatusBadRequest, "the note may have at most %d bytes", plan.MaxReason)
	}
	for i, id := range slices.Concat(c.Bad, c.Good) {
		id = part.NormalID(id)
		if err := (part.Label{Part: id, Line: string(c.Line)}).Check(); err != nil {
			return nil, rpc.Errorf(http.StatusBadRequest, "%v", err)
		}
		if slices.ContainsFunc(checks, func(other linewatch.Check) bool { return other.Part == id }) {
			return nil, rpc.Errorf(http.StatusBadRequest, "the part %.80q is named twice", id)
		}
		checks = append(checks, linewatch.Check{Part: id, Defective: i < len(c.Bad)})
	}
	return checks, nil
}

func used(e linewatch.Entry, partID string, judged time.Time) bool {
	return slices.ContainsFunc(e.Checks, func(c linewatch.Check) bool { return c.Part == partID && c.Judged.Equal(judged) })
}

// unused refuses a verdict that another challenge has had, or a line could pass one that it was never given.
func unused(log []linewatch.Entry, e linewatch.Entry) error {
	for _, c := range e.Checks {
		if slices.ContainsFunc(log, func(earlier linewatch.Entry) bool { return earlier.ID != e.ID && used(earlier, c.Part, c.Judged) }) {
			return rpc.Errorf(http.StatusBadRequest, "the last verdict on %.80q was in an earlier challenge: run the part through the line again", c.Part)
		}
	}
	return nil
}
