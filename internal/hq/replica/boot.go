package replica

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

const (
	// surveyPause separates the attempts of a boot.
	surveyPause = 50 * time.Millisecond
	// stragglerWait is how long a boot waits for the other answers once a running replica's shows that there
	// may be a leader. It doubles with each attempt, in case there is none and they are only slow.
	stragglerWait = 50 * time.Millisecond
)

// boot follows the boot rule until it has taken a log to vote with. It returns false if ctx ends first.
func (r *Replica) boot(ctx context.Context) bool {
	var earlier []report
	logged, patience := time.Now(), stragglerWait
	for ctx.Err() == nil {
		reports, refusals := r.survey(ctx, patience, pause{})
		v := decide(r.size(), earlier, reports, uint64(max(0, time.Now().UnixMilli())))
		v.refusals, earlier = refusals, reports
		if v.step == confirm {
			continue
		}
		r.mu.Lock()
		r.waiting = v
		sourceNonce := r.peerNonces[v.from.Number]
		r.mu.Unlock()

		var err error
		log := r.genesis
		if v.step == join || v.step == adopt {
			log, err = r.fetch(ctx, v.from, v.step == join)
		}
		if err == nil && v.step != wait && v.step != stuck && r.takeFrom(v, sourceNonce, log) {
			return true
		}
		patience = min(2*patience, silenceLimit/2)
		if time.Since(logged) > 10*time.Second {
			logged = time.Now()
			slog.Warn("this replica cannot take part yet", "reason", bootTrouble(r.self, r.size(), v), "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(surveyPause):
		}
	}
	return false
}

// takeFrom takes the log that the verdict has chosen, unless a new process has called in its source's name since the one
// with sourceNonce. That process may be on an old disk, and has been told that this replica lacks the log.
func (r *Replica) takeFrom(v verdict, sourceNonce uint64, log image) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now := r.peerNonces[v.from.Number]; now != sourceNonce && now != v.from.Nonce {
		return false
	}
	log.Term = max(log.Term, v.term)
	if v.step != found {
		slog.Info("took the log", "from", names(v.from.Number), "term", log.Term, "index", log.last().Index)
	}
	r.take(log)
	return true
}

// survey asks every replica for its report, and returns them in order of number, with the reasons of any that refused.
// After a running replica's answer, it waits only for patience for the rest. Each takes the pause before it reports.
func (r *Replica) survey(ctx context.Context, patience time.Duration, p pause) (reports []report, refusals []string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		mu    sync.Mutex
		calls sync.WaitGroup
	)
	for _, peer := range r.peers() {
		calls.Go(func() {
			answer, err := call[report](ctx, r, peer, reportPath, reportRequest{Nonce: r.nonce, To: peer, Size: r.size(), Pause: p}, silenceLimit)
			mu.Lock()
			defer mu.Unlock()
			if refusal, ok := errors.AsType[*rpc.Error](err); ok {
				refusals = append(refusals, fmt.Sprintf("%s answers: %s.", r.addrs[peer-1], refusal))
			} else if errors.Is(err, pki.ErrStranger) {
				refusals = append(refusals, fmt.Sprintf("%s is %v; correct that address, and give every replica the same list.", r.addrs[peer-1], err))
			} else if err == nil {
				reports = append(reports, answer)
			}
			if answer.Running {
				time.AfterFunc(patience, cancel)
			}
		})
	}
	calls.Wait()
	r.mu.Lock()
	r.takePause(p)
	reports = append(reports, r.report())
	r.mu.Unlock()
	slices.SortFunc(reports, func(a, b report) int { return cmp.Compare(a.Number, b.Number) })
	slices.Sort(refusals)
	return reports, refusals
}

// report needs the lock.
func (r *Replica) report() report {
	answer := report{Number: r.self, Nonce: r.nonce, Damaged: r.damaged}
	if s := r.session; s != nil {
		answer.History, answer.Term, answer.Last = s.history, s.term, s.last()
		answer.Running, answer.Leading = true, r.leadership.Self
	} else {
		answer.History, answer.Term, answer.Last = r.held.History, r.held.Term, r.held.last()
	}
	return answer
}

// image returns the replica's log. It needs the lock.
func (r *Replica) image() image {
	if r.session != nil {
		return r.session.image()
	}
	return r.held
}

// fetch copies the whole log of the replica that made the report. With mark, that replica first commits an entry.
func (r *Replica) fetch(ctx context.Context, from report, mark bool) (image, error) {
	r.mu.Lock()
	own := r.image()
	r.mu.Unlock()
	if from.Number == r.self {
		return own, nil
	}
	request := logRequest{Reported: from, Mark: mark, Snapshot: sha256.Sum256(own.Snapshot.Data)}
	answer, err := call[logAnswer](ctx, r, from.Number, logPath, request, transferSilenceLimit)
	if answer.SameSnapshot {
		answer.Log.Snapshot.Data = own.Snapshot.Data
	}
	return answer.Log, err
}
