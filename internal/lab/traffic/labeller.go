package traffic

import (
	"context"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net/http"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	labelInterval = 250 * time.Millisecond
	// A batch gets twice as long after each try that runs out of time. On a starved machine, one that needs longer than
	// labelTimeout would otherwise be sent for ever, and keep all later labels from the gate.
	labelTimeout    = 3 * time.Second
	maxLabelTimeout = 8 * labelTimeout
	maxBatch        = 2000
	// maxWaiting bounds a plant's unsent labels. While its agents take none, further parts go unlabelled.
	maxWaiting = 500_000
)

// labeller is the quality lab of one plant.
type labeller struct {
	*factory
	plant  Plant
	client *http.Client

	mu      sync.Mutex
	waiting []waitingLabel
}

type waitingLabel struct {
	Label
	due time.Duration
}

func (f *factory) newLabeller(plant Plant) (*labeller, error) {
	l := &labeller{factory: f, plant: plant}
	if len(plant.Agents) == 0 {
		return l, nil
	}
	config, err := pki.OperatorTLS(f.CA, pki.Site)
	if err != nil {
		return nil, err
	}
	l.client = rpc.NewClient(config, nil)
	return l, nil
}

// consider decides whether a part gets a label. It goes by the verdict alone, since nobody knows the truth before looking.
func (l *labeller) consider(part Part) {
	how := l.Passes
	if part.Reinspect {
		how = Labelling{Share: 1, Delay: l.Rejects.Delay}
	} else if part.Reject {
		how = l.Rejects
	}
	if l.client == nil || rand.Float64() >= how.Share {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) < maxWaiting {
		label := Label{Part: part.ID, Line: path.Base(string(part.Line)), Defective: part.Defective}
		l.waiting = append(l.waiting, waitingLabel{label, part.Done + how.Delay})
	}
}

// takeDue removes and returns a batch of the labels that are due.
func (l *labeller) takeDue() []Label {
	now := clock.Now()
	l.mu.Lock()
	defer l.mu.Unlock()
	var batch []Label
	l.waiting = slices.DeleteFunc(l.waiting, func(w waitingLabel) bool {
		take := w.due <= now && len(batch) < maxBatch
		if take {
			batch = append(batch, w.Label)
		}
		return take
	})
	return batch
}

// run stays with an agent until it fails, and sends a batch again until some agent acknowledges it or answers 409.
func (l *labeller) run(ctx context.Context) {
	if l.client == nil {
		return
	}
	defer l.client.CloseIdleConnections()
	agent := rand.N(len(l.plant.Agents))
	for pause := rand.N(labelInterval); clock.Sleep(ctx, pause); {
		batch := l.takeDue()
		for timeout := labelTimeout; len(batch) > 0; {
			began := clock.Now()
			if l.deliver(ctx, l.plant.Agents[agent], batch, timeout) {
				break
			}
			timeout = min(max(timeout, 2*(clock.Now()-began)), maxLabelTimeout)
			agent = (agent + 1) % len(l.plant.Agents)
			if !clock.Sleep(ctx, labelInterval) {
				return
			}
		}
		if pause = labelInterval; len(batch) == maxBatch {
			pause = 0
		}
	}
}

func (l *labeller) deliver(ctx context.Context, agent string, batch []Label, timeout time.Duration) bool {
	sent := clock.Now()
	err := l.post(ctx, agent, batch, timeout)
	if err != nil && ctx.Err() != nil {
		return false
	}
	event := Labels{Plant: l.plant.ID, Agent: agent, Sent: sent, Received: clock.Now(), Labels: batch, Error: errorText(err)}
	for _, o := range l.observers {
		if o.Labels != nil {
			o.Labels(event)
		}
	}
	return err == nil || rpc.StatusOf(err) == http.StatusConflict // it has saved all that it ever will
}

func (l *labeller) post(ctx context.Context, agent string, batch []Label, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	body, err := json.Marshal(map[string][]Label{"labels": batch})
	if err != nil {
		return err
	}
	resp, err := rpc.SendAs(ctx, l.client, l.plant.LabelToken, http.MethodPost, strings.TrimPrefix(agent, "https://"), "/v1/labels", "application/json", body)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body) // the status was the acknowledgement
	return nil
}
