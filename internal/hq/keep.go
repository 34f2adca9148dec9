package hq

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/modelstore"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// pathKeep takes a keepRequest from the leader, and gives a holding.
	pathKeep = "/peer/v1/hold"
	// keepPatience is how long one call waits for a copy to finish. It leaves time to commit within api.Patience.
	keepPatience = 3 * time.Second
	// sweepInterval is the time between clean-ups. The first is as long after the start, since pins do not survive one.
	sweepInterval = time.Minute
)

type keepRequest struct {
	plan.Model
	// Reread asks for every byte to be read first. A copy that is there already may have gone bad.
	Reread bool `json:"reread,omitempty"`
	// Segment says that it is a part of the archive, and so needs no check as a model.
	Segment bool `json:"segment,omitempty"`
}

// onDisk says whether a replica has a model's verified bytes on its disk, and if not, what keeps it from copying them.
type onDisk struct {
	Has     bool   `json:"has"`
	Trouble string `json:"trouble,omitempty"`
	// Reading says that it has a copy, and has yet to finish reading that.
	Reading bool `json:"reading,omitempty"`
	// Needs comes from here because the leader need not be among the replicas that hold the bytes.
	Needs api.ModelNeeds `json:"needs,omitzero"`
}

func (s *server) serveKeep(ctx context.Context, _ pki.Name, in keepRequest) (onDisk, error) {
	ctx, cancel := context.WithTimeout(ctx, keepPatience)
	defer cancel()
	model := in.Model
	s.shelf.pin(model)
	if in.Reread && s.shelf.store.Has(model.Digest) {
		select {
		case <-s.shelf.reread(model):
		case <-ctx.Done():
			return onDisk{Reading: true}, nil
		}
	}
	if !s.shelf.awaitCopy(ctx, model.Digest) {
		err := s.shelf.trouble(model.Digest)
		// A holder that is only slow to answer, as on a busy machine, must not fail the publish.
		if lack, _ := errors.AsType[modelstore.NoSourceError](err); err == nil || lack.Slow {
			return onDisk{}, nil
		}
		return onDisk{Trouble: err.Error()}, nil
	}
	if !s.shelf.matches(model) {
		return onDisk{Trouble: "its copy has another index or size"}, nil
	}
	if in.Segment {
		return onDisk{Has: true}, nil
	}
	needs, err := s.shelf.check(model)
	// A later release may refuse what an earlier one has published. Those files are not lost, and nodes check them at each load.
	for _, published := range s.machine.state().Models {
		if errors.Is(err, modelstore.ErrBadModel) && published.Digest == model.Digest {
			needs, err = published.Needs, nil
		}
	}
	if err != nil {
		return onDisk{Trouble: err.Error()}, nil //nolint:nilerr // the trouble is the answer
	}
	return onDisk{Has: true, Needs: needs}, nil
}

// secure has all replicas copy the model, and returns its needs once a majority has just checked its copies.
func (s *server) secure(ctx context.Context, model plan.Model) (api.ModelNeeds, error) {
	return judgeHoldings(len(s.replicas), s.askToKeep(ctx, keepRequest{Model: model, Reread: true}, len(s.replicas)/2+1))
}

// askToKeep returns the replicas' answers, as soon as the wanted number of them hold the model.
func (s *server) askToKeep(ctx context.Context, in keepRequest, wanted int) []peerAnswer[onDisk] {
	ctx, cancel := context.WithTimeout(ctx, keepPatience+2*time.Second)
	defer cancel()
	return askAll(ctx, s, pathKeep, s.serveKeep, in, func(answers []peerAnswer[onDisk]) bool { return countCopies(answers) >= wanted })
}

func countCopies(answers []peerAnswer[onDisk]) (n int) {
	for _, a := range answers {
		if a.value.Has {
			n++
		}
	}
	return n
}

// judgeHoldings returns the model's needs if a majority of the replicas hold it, and otherwise what the publisher should do.
func judgeHoldings(replicas int, answers []peerAnswer[onDisk]) (needs api.ModelNeeds, err error) {
	majority, silent := replicas/2+1, 0
	var troubles []string
	for _, a := range answers {
		if a.value.Has {
			needs = a.value.Needs
		}
		if a.err != nil {
			silent++
			troubles = append(troubles, a.silence())
		} else if a.value.Trouble != "" {
			troubles = append(troubles, fmt.Sprintf("%s: %s", a.replica, a.value.Trouble))
		}
	}
	switch held := countCopies(answers); {
	case held >= majority:
		return needs, nil
	case replicas-silent < majority:
		// The leader has just heard from a majority, so some of these are only slow. If they are gone, the next call says so.
		return needs, rpc.Errorf(http.StatusTooEarly, "most replicas are slow to say whether they hold the model: ask again")
	case slices.ContainsFunc(answers, func(a peerAnswer[onDisk]) bool { return a.value.Reading }):
		return needs, rpc.Errorf(http.StatusTooEarly, "the replicas are checking their copies of the model: ask again")
	case held == 0:
		return needs, rpc.Errorf(http.StatusPreconditionFailed, "no replica that answers holds these files: upload them first")
	case replicas-len(troubles) < majority:
		return needs, rpc.Errorf(http.StatusInsufficientStorage, "a majority of replicas cannot store the model: %s", strings.Join(troubles, "; "))
	default:
		return needs, rpc.Errorf(http.StatusTooEarly, "%d of the %d replicas needed hold the model, and others are copying it: ask again", held, majority)
	}
}

func (s *server) sweep(ctx context.Context) error {
	for clock.Sleep(ctx, sweepInterval) {
		s.sweepOnce(ctx)
	}
	return nil
}

// sweepOnce removes the models that HQ no longer needs, and completes the records of the others.
func (s *server) sweepOnce(ctx context.Context) {
	// A stale state would not name the newest models, and a blank one may be that of an HQ which has lost its log.
	if s.barrier(ctx, api.Patience) != nil || s.machine.state().Blank() {
		return
	}
	if err := s.shelf.tidy(clock.Now()); err != nil {
		slog.Error("cannot remove old models", "error", err)
	}
	if t, _ := s.leading(); t != nil {
		weights := s.shelf.unnotedWeights(s.machine.state())
		ctx, cancel := context.WithTimeout(ctx, api.Patience)
		defer cancel()
		_, _ = s.commit(ctx, proposal{Request: rollout.Request{By: api.ByGate, Command: weights}}) // the next sweep tries again
	}
}

// unnotedWeights returns those of the stored models whose records, from an earlier release, have none.
func (s *shelf) unnotedWeights(state *rollout.State) rollout.NoteWeights {
	note := rollout.NoteWeights{Weights: map[plan.Version]plan.Digest{}, Tunings: map[plan.Version]api.Tuning{}}
	for v, m := range state.Models {
		if m.Needs.Weights == (plan.Digest{}) && s.store.Has(m.Digest) {
			needs, _ := s.check(m.Bytes()) // one that fails today's checks stays without
			note.Weights[v], note.Tunings[v] = needs.Weights, needs.Tuning
		}
	}
	return note
}

// scrub starts the shelf's once there are models to name, which on an empty log is only after the boot.
func (s *server) scrub(ctx context.Context) error {
	_ = s.awaitState(ctx, func(now *committed) bool { return !now.Blank() && !s.log.Status().Booting }) // the shelf sees the end too
	return s.shelf.scrub(ctx)
}
