package ledger

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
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
	for entry, err := range l.labels.Read(seglog.Position{}) {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return found, err
		}
		var labels []part.Label
		if !slices.ContainsFunc(stored, func(id []byte) bool { return bytes.Contains(entry.Data, id) }) || json.Unmarshal(entry.Data, &labels) != nil {
			continue
		}
		for _, label := range labels {
			if slices.Contains(ids, part.NormalID(label.Part)) {
				found.Labels = withListed(found.Labels, label)
			}
		}
	}
	for i := range found.Labels {
		found.Labels[i].Sending, found.Labels[i].Clocks = 0, [2]int64{}
	}
	found.Labels = part.InOrder(found.Labels)
	return found, nil
}

// withListed lists a label once, although both agents may have taken it, and the log may have it twice after damage.
func withListed(listed []part.Label, label part.Label) []part.Label {
	repeats := func(other part.Label) bool { return join.Repeats(other, label) }
	if i := slices.IndexFunc(listed, repeats); i >= 0 {
		// A correction can repeat both its copy from release 2, which lacks the Sending, and a late copy, which has it.
		first := &listed[i]
		first.Received, first.Sending = min(first.Received, label.Received), cmp.Or(first.Sending, label.Sending)
		return append(listed[:i+1], slices.DeleteFunc(listed[i+1:], repeats)...)
	}
	return append(listed[max(0, len(listed)+1-part.MaxOthers):], label)
}
