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
	if _, err := l.Authorize(r, plan.Labels, plan.PlantOperator); err != nil {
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
		return part.Saved{}, err
	}
	now := l.Now().UnixMilli()
	for i := range labels {
		labels[i].Received = now
	}
	markSending(labels, cmp.Or(batch.Key, r.Header.Get("Idempotency-Key")))
	saved, err := l.takeLabels(r.Context(), p, batch)
	if err != nil {
		return saved, fmt.Errorf("send the batch again: %w", err)
	}
	if refused := saved.Refused; len(refused) > 0 && !batch.Partial {
		return saved, rpc.Errorf(http.StatusConflict, "label %d: %s. Refused: %d of the batch's %d labels; any others are saved",
			refused[0].Label, refused[0].Why, len(refused), len(labels))
	}
	return saved, nil
}

// markSending gives each correction a number that only its copies share, if the batch has a key.
func markSending(labels []part.Label, key string) {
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
// the nodes. Without those, only clocks could say which label came first.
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
	if l.freshness.isCopying() {
		ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
		defer cancel()
		l.refill(ctx)
	}
	return nil
}

// takeLabels returns once two disks have all of the labels that it does not refuse.
func (l *Ledger) takeLabels(ctx context.Context, p *plan.Plan, batch part.Batch) (saved part.Saved, err error) {
	labels := batch.Labels
	if err := l.awaitEarlierLabels(ctx); err != nil {
		return saved, err
	}
	silent, err := l.catchUp(ctx, p, batch)
	if err != nil {
		return saved, err
	}
	err = l.withTurn(ctx, func() (err error) {
		labels, saved, err = l.place(labels, silent)
		if err != nil {
			return err
		}
		return l.admitLabels(labels)
	})
	if err == nil && len(labels) > 0 {
		err = l.copyLabels(ctx, p, labels)
	}
	return saved, err
}

// admitLabels is addLabels for labels that have not been acknowledged yet, and so can still be refused.
func (l *Ledger) admitLabels(labels []part.Label) error {
	if l.tooFullForLabels() {
		return errors.New("this site agent has no room for more labels")
	}
	return l.addLabels(labels)
}

// addLabels syncs the labels that the log lacks, and then counts them. So a label in the index is always on disk.
// It keeps even one that it cannot count: the agent that acknowledged it may have had another view of its id.
func (l *Ledger) addLabels(labels []part.Label) error {
	if len(labels) == 0 {
		return nil
	}
	news, err := l.unknown(labels)
	if err = errors.Join(err, l.checkFolder()); err != nil || len(news) == 0 {
		return err
	}
	if err := l.makeRoom(); err != nil {
		return err
	}
	if err := part.SaveLabels(l.labels, news); err != nil {
		return err
	}
	if err := l.countLabels(news); err != nil {
		return err
	}
	l.state.Labels = l.labels.End()
	return nil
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
