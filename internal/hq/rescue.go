package hq

import (
	"archive/tar"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

const (
	// rescuePatience bounds the opening of a running HQ by force.
	rescuePatience = 30 * time.Second
	// openingPatience is how long either then waits to be able to say that HQ has opened.
	openingPatience = catchup.Grace + 5*time.Second
)

// newStep checks what a restore and a forced start both need.
func (s *server) newStep(c caller, reason, what string) (rollout.RescueStep, error) {
	if strings.TrimSpace(reason) == "" || len(reason) > rollout.MaxReason {
		return rollout.RescueStep{}, rollout.BadInput("this needs a reason of at most %d bytes for the audit history: give --reason", rollout.MaxReason)
	}
	// The id has a random end, since one that the history has already would leave the step out of it.
	return rollout.RescueStep{Request: stepKey(c) + rand.Text(), By: c.name, Reason: reason, What: what}, nil
}

// stepKey begins the id of a step, and is the same for each repeat of the call.
func stepKey(c caller) string { return pki.HashToken(c.name + " " + c.id).String()[:16] }

func (s *server) restore(ctx context.Context, in *api.RestoreQuery) (api.Result, error) {
	c := callerOf(ctx)
	step, err := s.newStep(c, in.Reason, "")
	if err != nil {
		return api.Result{}, err
	}
	var backup *committed
	sealed := true // as a plant's copy is
	over := func(current *committed) (*committed, error) {
		if err := checkUnsealed(current, backup, c.name); err != nil && !sealed {
			return nil, err
		}
		return s.restoreOver(current, backup, step, in)
	}
	if in.FromPlant != "" {
		if backup, err = s.borrow(ctx, in); err == nil {
			err = s.checkRestoredLevel(ctx, backup.State)
		}
	} else {
		// A refusal comes before the models, which can take hours.
		err = s.receiveBackup(ctx, tar.NewReader(c.stream), in, func(read *committed, seal bool) error {
			backup, sealed = read, seal
			if _, err := over(s.machine.current.Load()); err != nil {
				return err
			}
			return s.checkRestoredLevel(ctx, backup.State)
		})
	}
	if err != nil {
		return api.Result{}, err
	}
	switch step.What = fmt.Sprintf("restored from a backup at epoch %d", backup.Epoch); {
	case in.FromPlant != "":
		step.What = fmt.Sprintf("restored from the copy that %s had at epoch %d", in.FromPlant, backup.Epoch)
	case in.Drill:
		step.What = fmt.Sprintf("restored, for a drill, from a backup at epoch %d", backup.Epoch)
	}
	if s.majority(ctx, stalePatience) == nil && s.machine.state().Continues(backup.Head()) && !in.Drill && !s.picks(s.machine.current.Load(), in) {
		if in.FromPlant != "" && s.machine.state().HasDiverged(in.FromPlant) {
			return api.Result{}, rpc.Errorf(http.StatusConflict, "%s has no copy of the history that its plan is from: restore a backup that has it, "+
				"or see 'kestrel hq rejoin %[1]s --dry-run'", in.FromPlant)
		}
		nudge(s.shelf.wake)
		return api.Result{Epoch: s.machine.state().Epoch, Summary: "HQ has every change of that already, and has taken only the model files that it lacked"}, nil
	}
	err = s.seed(ctx, func(current *committed) (*committed, error) {
		// During the upload HQ may have taken changes, or revoked the token.
		if _, err := s.authorizeWithPeers(current.State, c.request, plan.Admin); err != nil {
			return nil, err
		}
		next, err := over(current)
		if err == nil {
			slog.Warn("restoring HQ", "by", c.name, "backup_epoch", backup.Epoch, "replaced_epoch", current.Epoch)
		}
		return next, err
	})
	if err != nil {
		return api.Result{}, err
	}
	return s.outcomeOf(ctx, step), nil
}

// receiveBackup hands a backup's state to check, and then stores its models and fills in the rest.
func (s *server) receiveBackup(ctx context.Context, archive *tar.Reader, in *api.RestoreQuery, check func(_ *committed, sealed bool) error) error {
	label, state, err := readBackupState(archive)
	if err != nil {
		return err
	}
	if own := s.identity.Cluster(); label.Cluster != own && !in.Drill {
		return rollout.BadInput("the backup is of cluster %.80q, and this is %s: the replicas need the identity folders of that cluster", label.Cluster, own)
	}
	backup := &committed{State: state, backedUp: label.Time}
	if err := check(backup, hmac.Equal([]byte(label.seal), []byte(s.sealOf(label)))); err != nil {
		return err
	}
	backup.starts, err = storeBackupRest(ctx, archive, label, state, s.shelf)
	return err
}

// picks reports whether the restore chooses a plant's history for a closed HQ, which may have taken that copy already.
func (s *server) picks(current *committed, in *api.RestoreQuery) bool {
	return in.FromPlant != "" && in.Replace && s.closed(current)
}

// restoreOver returns the closed HQ that a restore leaves.
func (s *server) restoreOver(current, backup *committed, step rollout.RescueStep, in *api.RestoreQuery) (*committed, error) {
	next := *backup
	next.opened = opening{}
	if in.Drill {
		if !current.Drill() && !s.seemsNew(current) {
			return nil, rpc.Errorf(http.StatusConflict, "a drill needs a new, empty HQ of its own, which no plant has reached: see 'A drill' in docs/recover.md")
		}
		next.State = backup.ForDrill(current.State, step)
		return &next, nil
	}
	if !s.closed(current) {
		step.Interrupts = current.Runs.Current
	}
	if current.Continues(backup.Head()) {
		next = *current
		next.State, next.opened = current.Rescued(step), opening{}
		if s.picks(current, in) {
			next.State = current.Pick(backup.Head(), step)
		}
		return &next, nil
	}
	state, err := current.feeds.Mark(current.State).Restore(backup.State, step, in.Replace)
	if err != nil {
		return nil, err
	}
	next.State, next.signOuts, next.starts = state, backup.signOuts.WithAll(current.signOuts), backup.starts.over(current.starts, max(current.Epoch, backup.Epoch))
	return &next, nil
}

func (s *server) forceStart(ctx context.Context, in *forceQuery) (api.Result, error) {
	c := callerOf(ctx)
	step, err := s.newStep(c, in.Reason, "started by force")
	if err != nil {
		return api.Result{}, err
	}
	running, state := s.majority(ctx, stalePatience) == nil, s.machine.state()
	key := stepKey(c)
	if i := slices.IndexFunc(state.History, func(e *api.Entry) bool { return strings.HasPrefix(e.Request, key) }); i >= 0 {
		return state.History[i].Result(), nil
	}
	if running {
		// A repeat must not take the second step, which opens HQ without its plants.
		for _, taken := range cmp.Or(state.Rescue, &rollout.Rescue{}).Steps {
			if strings.HasPrefix(taken.Request, key) {
				return s.outcomeOf(ctx, taken), nil
			}
		}
		step.What, step.Opens = "opened by force", true
		err = s.forceOpen(ctx, step)
	} else {
		past := newMachine(s.founded)
		err = s.log.Force(ctx, past, func() ([]byte, error) {
			// The replica with the best log may have been too slow to say, when the call was admitted, that the token is revoked.
			// If its disk lagged, only its identity folder knows.
			if _, err := s.authorizeWithPeers(past.state(), c.request, plan.Admin); err != nil {
				return nil, err
			}
			return json.Marshal(entry{Format: formatOf(past.state()), Seq: past.state().Seq, Epoch: past.state().Epoch, Rescue: &step})
		})
	}
	if err != nil {
		return api.Result{}, err
	}
	slog.Warn("HQ was "+step.What, "by", c.name, "reason", in.Reason)
	return s.outcomeOf(ctx, step), nil
}

func (s *server) forceOpen(ctx context.Context, step rollout.RescueStep) error {
	ctx, cancel := context.WithTimeout(ctx, rescuePatience)
	defer cancel()
	for {
		now := s.machine.current.Load()
		if !s.shut(now) {
			return rpc.Errorf(http.StatusConflict, "HQ has a majority and is open, so there is nothing to force")
		}
		if err := s.propose(ctx, &entry{Seq: now.Seq, Epoch: now.Epoch, Rescue: &step}); !errors.Is(err, rollout.ErrStale) {
			return err
		}
	}
}

// outcomeOf returns the entry by which HQ opened after the step, or else says what it waits for.
func (s *server) outcomeOf(ctx context.Context, step rollout.RescueStep) api.Result {
	ctx, cancel := context.WithTimeout(ctx, openingPatience)
	defer cancel()
	_ = s.awaitOpen(ctx) // the state says how it ended
	state := s.machine.state()
	if e := state.MadeBy(step.Request); e != nil {
		return e.Result()
	}
	result := api.Result{Epoch: state.Epoch, Changed: true, Summary: "HQ was " + step.What}
	if why := s.whyClosed(); why != "" {
		result.Details = []string{why}
	}
	return result
}
