package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"net/http"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
)

// ServeLabelsOf answers a GET of part.PathLabels.
func (l *Ledger) ServeLabelsOf(w http.ResponseWriter, r *http.Request) {
	var found part.Labels
	_, err := l.Authorize(r, plan.PlantViewer)
	if err == nil {
		found, err = l.LabelsOf(r.Context(), r.URL.Query().Get("part"))
	}
	if err == nil && found.Partial && r.URL.Query().Get("partial") != "true" {
		err = errors.New("this site agent has yet to copy the other's labels: ask that one")
	}
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	rpc.WriteJSON(w, http.StatusOK, found)
}

// LabelsOf returns the latest labels for an id on any line, in the order in which they came. It reads the log, since the
// index has them only by line and time.
func (l *Ledger) LabelsOf(ctx context.Context, text string) (part.Labels, error) {
	found, ids := part.Labels{Labels: []part.Label{}, Partial: l.neverCopied.Load()}, part.IDsMeant(text)
	if len(ids) == 0 {
		return found, rpc.Errorf(http.StatusBadRequest, "name the part")
	}
	var stored [][]byte
	for _, id := range ids {
		quoted, _ := json.Marshal(id) // a string always encodes
		stored = append(stored, quoted[1:len(quoted)-1])
	}
	byID := map[string][]part.Entry{}
	for entry, err := range l.labels.Read(seglog.Position{}) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return found, err
		}
		var entries []part.Entry
		if !slices.ContainsFunc(stored, func(id []byte) bool { return bytes.Contains(entry.Data, id) }) || json.Unmarshal(entry.Data, &entries) != nil {
			continue
		}
		for _, e := range entries {
			if id := part.NormalID(e.Part); slices.Contains(ids, id) {
				// A label can have several entries, so more are kept than are listed.
				byID[id] = append(byID[id][max(0, len(byID[id])+1-4*part.MaxOthers):], e)
			}
		}
	}
	found.Labels = part.Listed(slices.Concat(slices.Collect(maps.Values(byID))...))
	found.Labels = found.Labels[max(0, len(found.Labels)-part.MaxOthers):]
	l.markDisputes(ctx, found.Labels)
	return found, nil
}
