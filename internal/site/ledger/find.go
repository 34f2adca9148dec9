package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
	"kestrel/internal/site/ledger/join"
)

// ServeLabelsOf answers a GET of part.PathLabels.
func (l *Ledger) ServeLabelsOf(w http.ResponseWriter, r *http.Request) {
	var found part.Labels
	_, err := l.Authorize(r, plan.PlantViewer)
	if err == nil {
		found.Labels, err = l.LabelsOf(r.Context(), r.URL.Query().Get("part"))
	}
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	rpc.WriteJSON(w, http.StatusOK, found)
}

// LabelsOf returns the latest labels for an id on any line, in the order in which they came. It reads the log, since the
// index has them only by line and time.
func (l *Ledger) LabelsOf(ctx context.Context, id string) ([]part.Label, error) {
	id = part.NormalID(id)
	if id == "" {
		return nil, rpc.Errorf(http.StatusBadRequest, "name the part")
	}
	quoted, _ := json.Marshal(id) // a string always encodes
	found := []part.Label{}
	for entry, err := range l.labels.Read(seglog.Position{}) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		var labels []part.Label
		if !bytes.Contains(entry.Data, quoted[1:len(quoted)-1]) || json.Unmarshal(entry.Data, &labels) != nil {
			continue
		}
		for _, label := range labels {
			// After damage, the log has some labels twice.
			same := func(other part.Label) bool { return join.Key(other) == join.Key(label) }
			if part.NormalID(label.Part) == id && !slices.ContainsFunc(found, same) {
				found = append(found[max(0, len(found)+1-part.MaxOthers):], label)
			}
		}
	}
	slices.SortStableFunc(found, func(a, b part.Label) int { return cmp.Compare(a.Received, b.Received) })
	return found, nil
}
