package hq

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/signon"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

const (
	// pathRevoked takes a token's hash from another replica, and says whether this one knows it to be revoked.
	pathRevoked = "/peer/v1/revoked"
	// pathEnded does the same for a session.
	pathEnded = "/peer/v1/ended"
)

// revokedPatience is how long a call without a majority waits for the other replicas to say whether its token is revoked.
const revokedPatience = time.Second

func errBadToken() error {
	return rpc.Errorf(http.StatusUnauthorized, "the token is missing, unknown or revoked")
}

// authorize returns the name of the request's token, if it has the role or a higher one. A session that another
// replica may take gives its name with signon.ErrEndedHere.
func (s *server) authorize(state *rollout.State, r *http.Request, need plan.Role) (string, error) {
	token, err := s.authenticate(state, r)
	switch {
	case allows(token.Role, need) && s.outlivesClosing(r, need):
		return "", signon.ErrBetweenRuns
	case allows(token.Role, need):
		return token.Name, err
	case errors.Is(err, signon.ErrEndedHere):
		return "", signon.ErrEnded
	case err != nil:
		return "", err
	}
	return "", rpc.Errorf(http.StatusForbidden, "this needs the role %s, and the token %s has the role %s", need, token.Name, token.Role)
}

// run returns the run of HQ that a new session begins in.
func (s *server) run() (_ plan.RunID, closed bool) {
	now := s.machine.current.Load()
	return now.Runs.Current, s.closed(now)
}

// outlivesClosing reports whether a session that began at a closed HQ asks the open one to make something lasting. If HQ then
// found a lost ending of the person's sessions, it would have to void that. The session goes on for all else, since a
// rollback that it has given to the closed HQ is decided only after the opening.
func (s *server) outlivesClosing(r *http.Request, need plan.Role) bool {
	bearer := pki.BearerToken(r.Header)
	if need != plan.Admin && need != plan.Publisher || !signon.IsSession(bearer) {
		return false
	}
	person, _ := s.signOn.Open(bearer)
	_, closed := s.run()
	return person.BetweenRuns && !closed
}

// authenticate returns the name and role behind the request's token or session. It asks the identity folder too, since
// the state may be from before a revocation.
func (s *server) authenticate(state *rollout.State, r *http.Request) (plan.Token, error) {
	// A token may revoke itself, and the other copies of that very request deserve the same answer as the first.
	revokesItself := func(name string) bool {
		e := state.MadeBy(r.Header.Get(api.HeaderRequestID))
		return e != nil && e.Action == api.ActionRevokeToken && e.By == name && r.Method == http.MethodDelete && r.PathValue("name") == name
	}
	bearer := pki.BearerToken(r.Header)
	if s.isFolderToken(bearer) {
		return plan.Token{Name: api.ByIdentity, Role: plan.Admin}, nil
	}
	if s.ended().Partial && !s.hasWholeLog() {
		return plan.Token{}, errEndingsLost
	}
	if signon.IsSession(bearer) {
		person, err := s.signOn.Open(bearer)
		token := plan.Token{Name: person.Name, Role: person.Role}
		switch {
		case person.Name == "" || revokesItself(person.Name):
		case state.SessionEnded(person.Name, person.Epoch):
			return plan.Token{}, signon.ErrEnded
		case s.sessionOver(person):
			// A replica that is behind may have issued an order that only a recorded refusal lifts.
			err = signon.ErrEndedHere
		}
		return token, err
	}
	hash := pki.HashToken(bearer)
	if token, ok := state.Authenticate(hash); ok && !s.ended().HasToken(hash) {
		return token.Token, nil
	}
	if token := state.Tokens[r.PathValue("name")]; token.Hash == hash && revokesItself(token.Name) {
		return token.Token, nil
	}
	return plan.Token{}, errBadToken()
}

// sessionsEnded reports whether an admin has ended the person's sessions, by either name. Without a leader, an ending that
// this replica lacks may just be one that it has missed.
func (s *server) sessionsEnded(p signon.Person) bool {
	present := s.lastEnding(p.Name, p.Claimed)
	return p.Epoch < present || p.Epoch > present && s.knowsLeader() && !s.log.Status().Booting
}

// lastEnding returns the number of the last ending of the sessions of one of the names, or with no names, of anybody's.
func (s *server) lastEnding(names ...string) (epoch plan.Epoch) {
	for person, ended := range s.ended().SignedOut {
		if len(names) == 0 || slices.ContainsFunc(names, func(name string) bool { return strings.ToLower(name) == person }) {
			epoch = max(epoch, ended)
		}
	}
	return epoch
}

// sessionOver is sessionsEnded, and also knows of a sign-out.
func (s *server) sessionOver(p signon.Person) bool {
	return s.sessionsEnded(p) || s.SignOuts().Has(signOnOf(p))
}

// roleOf returns the role of an admitted request.
func (s *server) roleOf(ctx context.Context) plan.Role {
	c := callerOf(ctx)
	if c.name == api.ByIdentity {
		return plan.Admin
	}
	if !api.IsPerson(c.name) {
		return s.machine.state().Tokens[c.name].Role
	}
	// A session that has expired since it was admitted still says what it was.
	person, _ := s.signOn.Open(pki.BearerToken(c.request.Header))
	return person.Role
}

// whileAuthorized returns a writer for a long answer, which fails once the caller's token or session has been ended.
func (s *server) whileAuthorized(ctx context.Context, need plan.Role, w io.Writer) io.Writer {
	return &authorizedWriter{server: s, request: callerOf(ctx).request, need: need, w: w}
}

type authorizedWriter struct {
	server  *server
	request *http.Request
	need    plan.Role
	w       io.Writer
	checked *committed
}

func (a *authorizedWriter) Write(p []byte) (int, error) {
	if now := a.server.machine.current.Load(); now != a.checked {
		if _, err := a.server.authorize(now.State, a.request, a.need); err != nil {
			return 0, err
		}
		a.checked = now
	}
	return a.w.Write(p)
}

// anyRole is what a call needs that every client makes, to find a replica that answers.
const anyRole plan.Role = "viewer or backup"

// allows reports whether a token with the role may make a call that needs another. A backup holds the webhooks' secrets,
// so that role stands apart from the ranks, and only an admin has it too.
func allows(role, need plan.Role) bool {
	switch need {
	case anyRole:
		return role == plan.Backup || allows(role, plan.Viewer)
	case plan.Backup:
		return role == plan.Backup || role == plan.Admin
	}
	return slices.Index(plan.Ranks, role) >= slices.Index(plan.Ranks, need)
}

// identify authorizes by this replica's state. Without a majority, the replicas within reach are asked too.
func (s *server) identify(r *http.Request, need plan.Role, stale bool) (string, error) {
	if !stale {
		return s.authorize(s.machine.state(), r, need)
	}
	return s.authorizeWithPeers(s.machine.state(), r, need)
}

// authorizeWithPeers is authorize, and also refuses a token or session that any replica within reach knows to have ended.
func (s *server) authorizeWithPeers(state *rollout.State, r *http.Request, need plan.Role) (string, error) {
	name, err := s.authorize(state, r, need)
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(r.Context(), revokedPatience)
	defer cancel()
	revoked := func(answers []peerAnswer[bool]) bool {
		return slices.ContainsFunc(answers, func(a peerAnswer[bool]) bool { return a.value })
	}
	if bearer := pki.BearerToken(r.Header); signon.IsSession(bearer) {
		if revoked(askAll(ctx, s, pathEnded, s.serveEnded, bearer, revoked)) {
			return "", signon.ErrEnded
		}
	} else if revoked(askAll(ctx, s, pathRevoked, s.serveRevoked, pki.HashToken(bearer), revoked)) {
		return "", errBadToken()
	}
	return name, nil
}

// serveRevoked asks the identity folder too: a replica whose disk lagged has applied revocations that its log lacks.
func (s *server) serveRevoked(_ context.Context, _ pki.Name, hash plan.Digest) (bool, error) {
	return s.ended().HasToken(hash), nil
}

func (s *server) serveEnded(_ context.Context, _ pki.Name, session string) (bool, error) {
	person, _ := s.signOn.Open(session) // its age is for the caller's clock to judge
	return person.Name != "" && s.sessionOver(person), nil
}
