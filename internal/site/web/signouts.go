package web

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"time"

	"kestrel/internal/pki"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// pathSignOuts takes another agent's sign-outs.
const pathSignOuts = "/v1/sign-outs"

// sharePatience is how long a sign-out waits for the other agent. One that is down is told when it is back.
const sharePatience = 2 * time.Second

// sharedSignOuts keeps the agent's sign-outs on its disk, and passes them on to the plant's other agents.
type sharedSignOuts struct {
	*ui.SignOutFile
	others []string
	client *http.Client
	// unshared has room for one, and says that some agent may lack a sign-out.
	unshared chan struct{}
}

func signOutsPath(id *pki.Identity) string { return filepath.Join(id.Dir(), "sign-outs.json") }

// CheckFiles refuses an identity folder in which a later release has written the pages' files.
func CheckFiles(id *pki.Identity) error { return ui.CheckSignOutFile(signOutsPath(id)) }

func mountSignOuts(mux *http.ServeMux, agent Agent) *sharedSignOuts {
	s := &sharedSignOuts{
		SignOutFile: ui.OpenSignOutFile(signOutsPath(agent.Identity)), others: agent.Others,
		client: agent.LAN, unshared: make(chan struct{}, 1),
	}
	if len(s.SignOuts()) > 0 {
		s.unshared <- struct{}{}
	}
	mux.Handle("POST "+pathSignOuts, rpc.Only(rpc.Handle(func(_ context.Context, _ pki.Name, theirs ui.SignOuts) (struct{}, error) {
		return struct{}{}, s.Add(theirs)
	}), pki.Site))
	return s
}

// SignOut implements ui.SignOutStore.
func (s *sharedSignOuts) SignOut(ctx context.Context, session ui.Session) error {
	err := s.SignOutFile.SignOut(ctx, session)
	if s.share(ctx) != nil {
		select {
		case s.unshared <- struct{}{}:
		default:
		}
	}
	return err
}

func (s *sharedSignOuts) share(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, sharePatience)
	defer cancel()
	var failures []error
	for _, addr := range s.others {
		_, err := rpc.Call[struct{}](ctx, s.client, addr, pathSignOuts, s.SignOuts())
		failures = append(failures, err)
	}
	return errors.Join(failures...)
}

// keepShared tells the other agents what they have missed, until ctx ends.
func (s *sharedSignOuts) keepShared(ctx context.Context) {
	for {
		select {
		case <-s.unshared:
		case <-ctx.Done():
			return
		}
		for backoff := (clock.Backoff{}); s.share(ctx) != nil; {
			if !backoff.Wait(ctx) {
				return
			}
		}
	}
}
