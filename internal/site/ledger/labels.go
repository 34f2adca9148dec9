package ledger

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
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
	who, err := l.Authorize(r, plan.Labels, plan.PlantOperator)
	if err != nil {
		return part.Saved{}, err
	}
	p, err := l.currentPlan()
	if err != nil {
		return part.Saved{}, err
	}
	body, done, err := l.readBatch(w, r)
	defer done()
	if err != nil {
		return part.Saved{}, err
	}
	batch, err := parseBatch(body, p)
	labels := batch.Labels
	if err != nil || len(labels) == 0 {
		return batch.answer(part.Saved{}), err
	}
	entries, now := make([]part.Entry, len(labels)), l.Now().UnixMilli()
	for i, label := range labels {
		label.By, label.Received = who, now
		entries[i].Label = label
		for _, model := range p.Site.ClassModels[label.Class] {
			if p.Line(l.lineOf(label)).Lists(model) {
				entries[i].Owners = append(entries[i].Owners, model)
			}
		}
	}
	markSending(entries, cmp.Or(batch.Key, r.Header.Get("Idempotency-Key")))
	saved, err := l.takeLabels(r.Context(), p, entries)
	if err != nil {
		return saved, fmt.Errorf("send the batch again: %w", err)
	}
	if refused := saved.Refused; len(refused) > 0 && !batch.Partial {
		return saved, rpc.Errorf(http.StatusConflict, "label %d: %s. Refused: %d of the batch's %d labels; any others are saved",
			refused[0].Label, refused[0].Why, len(refused), len(labels))
	}
	return batch.answer(saved), nil
}

// markSending gives each correction a number that only its copies share, if the batch has a key.
func markSending(labels []part.Entry, key string) {
	if key == "" {
		return
	}
	sum, earlier := sha256.Sum256([]byte(key)), map[[2]string]uint64{}
	for i, label := range labels {
		if label.Correction {
			id := [2]string{label.Line, part.NormalID(label.Part)}
			labels[i].Sending = (binary.BigEndian.Uint64(sum[:]) + 2*earlier[id]) | 1
			earlier[id]++
		}
	}
}

// firstCopyPatience is for how long after its start an agent holds labels back while it has not copied the other's.
const firstCopyPatience = 3 * time.Second

// awaitEarlierLabels fetches what the plant has acknowledged while this agent was away, from the other agent or else from
// the nodes. Without those, an opposite label would dispute an earlier one, and not give way to it.
func (l *Ledger) awaitEarlierLabels(ctx context.Context) error {
	if !l.freshness.isCopying() {
		return nil
	}
	var until time.Duration
	if err := l.withTurn(ctx, func() error { until = l.loadedAt + firstCopyPatience; return nil }); err != nil {
		return err
	}
	for l.freshness.isCopying() && clock.Now() < until && ctx.Err() == nil {
		clock.Sleep(ctx, tick/50)
	}
	if !l.freshness.isCopying() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	l.refill(ctx)
	return l.freshness.checkHeard()
}

// takeLabels returns once two disks have all of the labels that it does not refuse.
func (l *Ledger) takeLabels(ctx context.Context, p *plan.Plan, labels []part.Entry) (saved part.Saved, err error) {
	arrived := clock.Now()
	if err := l.awaitEarlierLabels(ctx); err != nil {
		return saved, err
	}
	sure, err := l.checkNotPutBack(ctx)
	if err != nil {
		return saved, err
	}
	if err := l.restoreAhead(ctx, labels); err != nil {
		return saved, err
	}
	silent, err := l.catchUp(ctx, p, labels)
	if err != nil {
		return saved, err
	}
	err = l.withTurn(ctx, func() (err error) {
		if err := errors.Join(l.bindPending(), l.restoreParts(labels)); err != nil { // so that the new labels meet all earlier ones
			return err
		}
		labels, saved, err = l.place(labels, silent, arrived, sure)
		if err != nil {
			return err
		}
		return l.admitLabels(labels)
	})
	if err != nil {
		return saved, err
	}
	for some := range slices.Chunk(labels, maxCopy) {
		if err := l.copyLabels(ctx, p, some); err != nil {
			return saved, err
		}
	}
	if l.References != nil {
		err = l.References.CommitLate(ctx)
	}
	return saved, err
}

// checkFolder fails if a disk has been mounted over the ledger's folder. The open files would take labels that no later
// start could see.
func (l *Ledger) checkFolder() error {
	now, err := os.Stat(l.Dir)
	switch {
	case l.folder == nil && err == nil: // it could not be made at the start
		l.folder = now
	case err != nil || !os.SameFile(now, l.folder):
		return fmt.Errorf("%s is not the folder that this site agent opened: was its disk mounted late?", l.Dir)
	}
	return nil
}
