package ledger

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func (l *Ledger) serveLabels(w http.ResponseWriter, r *http.Request) {
	saved, err := l.postLabels(w, r)
	if err != nil {
		rpc.WriteError(w, err)
		return
	}
	rpc.WriteJSON(w, http.StatusOK, saved)
}

func (l *Ledger) postLabels(w http.ResponseWriter, r *http.Request) (part.Saved, error) {
	if _, err := l.Authorize(r, plan.Labels, plan.PlantOperator); err != nil {
		return part.Saved{}, err
	}
	p := l.plan.Load()
	if p == nil {
		return part.Saved{}, errors.New("this site agent has no plan yet")
	}
	body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, part.MaxBatchBytes))
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return part.Saved{}, rpc.Errorf(http.StatusRequestEntityTooLarge, "a batch may have at most %d MiB", part.MaxBatchBytes>>20)
	} else if err != nil {
		return part.Saved{}, err
	}
	batch, err := parseBatch(body, p)
	labels := batch.Labels
	if err != nil || len(labels) == 0 {
		return part.Saved{}, err
	}
	now := time.Now().UnixMilli()
	for i := range labels {
		labels[i].Received = now
	}
	saved, err := l.takeLabels(r.Context(), p, labels)
	if err != nil {
		return saved, fmt.Errorf("send the batch again: %w", err)
	}
	if refused := saved.Refused; len(refused) > 0 && !batch.Partial {
		return saved, rpc.Errorf(http.StatusConflict, "label %d: %s. Refused: %d of the batch's %d labels; any others are saved",
			refused[0].Label, refused[0].Why, len(refused), len(labels))
	}
	return saved, nil
}

// takeLabels returns once two disks have all of the labels that it does not refuse.
func (l *Ledger) takeLabels(ctx context.Context, p *plan.Plan, labels []part.Label) (saved part.Saved, err error) {
	behind, err := l.catchUp(ctx, p, labels)
	if err != nil {
		return saved, err
	}
	err = l.withTurn(ctx, func() (err error) {
		if labels, err = l.place(labels, behind, &saved); err != nil {
			return err
		}
		if saved.Contradicted, err = l.correct(labels); err != nil {
			return err
		}
		saved.Saved = len(labels)
		return l.addLabels(labels)
	})
	if err == nil && len(labels) > 0 {
		err = l.copyLabels(ctx, labels)
	}
	return saved, err
}

// parseBatch returns a request's batch, with its lines' short names, if every label is right.
func parseBatch(body []byte, p *plan.Plan) (part.Batch, error) {
	var batch struct {
		Labels  []json.RawMessage `json:"labels"`
		Partial bool              `json:"partial"`
	}
	const form = `{"labels": [{"part": "A-1041", "line": "l01", "defective": true}]}`
	if err := json.Unmarshal(body, &batch); err != nil || batch.Labels == nil {
		return part.Batch{}, rpc.Errorf(http.StatusBadRequest, "the body must be JSON like %s: %v", form, cmp.Or(plainly(err), errors.New(`"labels" is missing`)))
	}
	if len(batch.Labels) > part.MaxBatch {
		return part.Batch{}, rpc.Errorf(http.StatusRequestEntityTooLarge, "the batch has %d labels, and the limit is %d", len(batch.Labels), part.MaxBatch)
	}
	labels := make([]part.Label, len(batch.Labels))
	for i, raw := range batch.Labels {
		var err error
		if labels[i], err = parseLabel(raw, p); err != nil {
			return part.Batch{}, rpc.Errorf(http.StatusBadRequest, "label %d: %v; nothing was saved", i+1, err)
		}
	}
	return part.Batch{Labels: labels, Partial: batch.Partial}, nil
}

func parseLabel(raw []byte, p *plan.Plan) (part.Label, error) {
	var in struct {
		part.Label
		Defective *bool `json:"defective"` // left out, it must not pass for a good part
	}
	if err := json.Unmarshal(raw, &in); err != nil {
		return part.Label{}, plainly(err)
	}
	label := in.Label
	label.Defective = in.Defective == nil || *in.Defective
	if err := label.Check(); err != nil {
		return part.Label{}, err
	}
	if in.Defective == nil {
		return part.Label{}, errors.New(`"defective" is missing`)
	}
	line := findLine(p, in.Line)
	if line == "" {
		return part.Label{}, fmt.Errorf("plant %s has no line %.80q", p.Plant, in.Line)
	}
	label.Line, label.Judged = line, label.Judged.UTC()
	return label, nil
}

// findLine returns the short name of the line that a name means, or "". Case matters only if it must.
func findLine(p *plan.Plan, name string) string {
	var alike []string
	for _, line := range p.Lines {
		_, short, _ := strings.Cut(string(line.ID), "/")
		if name == short || name == string(line.ID) {
			return short
		}
		if strings.EqualFold(name, short) || strings.EqualFold(name, string(line.ID)) {
			alike = append(alike, short)
		}
	}
	if len(alike) == 1 {
		return alike[0]
	}
	return ""
}

// plainly keeps the names of Go's types out of a message.
func plainly(err error) error {
	if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		field := wrong.Field[strings.LastIndexByte(wrong.Field, '.')+1:]
		return fmt.Errorf("%s cannot be a JSON %s", cmp.Or(field, "it"), wrong.Value)
	}
	return err
}

func (l *Ledger) lineOf(label part.Label) fleet.LineID {
	return fleet.LineID(string(l.Self.Plant()) + "/" + label.Line)
}

// correct turns the labels that contradict a part's first into repeats of it, since a copy of one could reach an agent
// that lacks the first.
func (l *Ledger) correct(labels []part.Label) (contradicted int, err error) {
	err = l.index.view(func(f *finder) {
		inBatch := map[string]finding{}
		for i, label := range labels {
			slot, e, _ := f.labelledBy(label) // place has refused those in doubt
			key := cmp.Or(slot, slotOf(keyOf(label.Line, label.Part), e.Window))
			first := cmp.Or(inBatch[key], e.label, findingOf(label))
			if inBatch[key] = first; first != findingOf(label) {
				contradicted, labels[i].Defective = contradicted+1, first == defective
			}
		}
	})
	return contradicted, err
}

// addLabels syncs the labels that the log lacks, and then counts them. So a label in the index is always on disk.
// It keeps even one that it cannot count: the agent that acknowledged it may have had another view of its id.
func (l *Ledger) addLabels(labels []part.Label) error {
	var news []part.Label
	err := l.index.view(func(f *finder) {
		inBatch := map[string]bool{}
		for _, label := range labels {
			slot, e, ok := f.labelledBy(label)
			if mark := markOf(label); !inBatch[mark] && (ok && awaits(slot, e) || !f.logged(label, e)) {
				news, inBatch[mark] = append(news, label), true
			}
		}
	})
	if err != nil || len(news) == 0 {
		return err
	}
	if err := l.makeRoom(); err != nil {
		return err
	}
	if err := part.SaveLabels(l.labels, news); err != nil {
		return err
	}
	l.state.Labels = l.labels.End()
	return l.countLabels(news)
}

// countLabels takes labels that are in the log.
func (l *Ledger) countLabels(labels []part.Label) error {
	l.unsaved = true
	return l.index.view(func(f *finder) {
		for _, label := range labels {
			line := l.lineOf(label)
			slot, e, ok := f.labelledBy(label)
			if ok && awaits(slot, e) {
				e.label = cmp.Or(e.label, findingOf(label))
				if f.put(keyOf(label.Line, label.Part), slot, e); e.Candidate != "" {
					l.countLabel(line, e)
				}
			}
			if !f.logged(label, e) {
				f.unsaved[markOf(label)] = entry{label: findingOf(label)}
			}
		}
	})
}

// awaits reports whether a label would give its part a finding, or a waiting label its time.
func awaits(slot string, e entry) bool { return slot == "" || e.label == unlabelled }

// markOf is the key that says that the log has a label. Without it the agents would pass one to and fro for ever.
func markOf(label part.Label) string {
	return keyOf(label.Line, label.Part) + "#" + strconv.FormatInt(label.Judged.UnixMilli(), 10) + strconv.FormatBool(label.Defective)
}

// logged reports whether the log has a label that leads to e. The usual one, with a time, needs no mark: its part's
// entry shows it, unless the finding there may have come from a label without a time, and so be another part's.
func (f *finder) logged(label part.Label, e entry) bool {
	marked := func(label part.Label) bool { return f.find(markOf(label)) != entry{} }
	undated := label
	undated.Judged = time.Time{}
	return !label.Judged.IsZero() && e.label == findingOf(label) && !marked(undated) || marked(label)
}

// countLabel takes a part that has just got both its judgement and its label.
func (l *Ledger) countLabel(line fleet.LineID, e entry) {
	labelled := e.observation(line)
	labelled.Label = gate.LabelOf(e.label == defective)
	l.evidence.update(e.trial, e.observation(line), labelled)
}
