package ui

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/platform/durable"
)

const (
	// maxSignOuts is how many ended sessions of one token are remembered one by one.
	maxSignOuts = 32
	// signOutPatience covers an election at HQ.
	signOutPatience = 5 * time.Second
	signOutsFormat  = 1
)

// Session names one sign-in.
type Session struct {
	// Name is that of the token, with the machine at which the session began.
	Name string `json:"name"`
	// Expires is in Unix nanoseconds, and tells the token's sessions apart.
	Expires int64 `json:"expires"`
}

func sessionName(token, machine string) string { return token + " at " + machine }

// SignOuts has, by name and in order, the latest sessions that have been ended. Those before a full list count as
// ended too, which bounds it without a clock. It is never modified.
type SignOuts map[string][]int64

// Has reports whether the session has been ended.
func (s SignOuts) Has(session Session) bool {
	list := s[session.Name]
	i, listed := slices.BinarySearch(list, session.Expires)
	return listed || i == 0 && len(list) == maxSignOuts
}

// Elsewhere returns a number that changes whenever a session of the token ends that began at another machine.
// A browser has a cookie for each machine's host, and nothing tells which of them belong to one browser. So a sign-out
// ends all of the token's sessions at the other machines.
func (s SignOuts) Elsewhere(token, machine string) (mark int64) {
	for name, list := range s {
		if strings.HasPrefix(name, sessionName(token, "")) && name != sessionName(token, machine) {
			for _, expires := range list {
				mark ^= expires
			}
		}
	}
	return mark
}

// With adds a session.
func (s SignOuts) With(session Session) SignOuts {
	list := append(slices.Clone(s[session.Name]), session.Expires)
	slices.Sort(list)
	list = slices.Compact(list)
	next := SignOuts{}
	maps.Copy(next, s)
	next[session.Name] = list[max(0, len(list)-maxSignOuts):]
	return next
}

// WithAll adds the sessions that the list lacks.
func (s SignOuts) WithAll(more SignOuts) SignOuts {
	for name, list := range more {
		for _, expires := range list {
			if session := (Session{name, expires}); !s.Has(session) {
				s = s.With(session)
			}
		}
	}
	return s
}

// SignOutStore keeps the sign-outs for all machines that serve the same room.
type SignOutStore interface {
	// SignOuts is called after Options.Identify, and must be as current as that was.
	SignOuts() SignOuts
	// SignOut returns once the session's end is saved.
	SignOut(context.Context, Session) error
}

// SignOutFile is a SignOutStore on one machine's disk.
type SignOutFile struct {
	path string
	mu   sync.Mutex
	all  SignOuts
}

// CheckSignOutFile refuses a file that a later release wrote. Without its sign-outs, ended sessions would work again.
func CheckSignOutFile(path string) error {
	if err := durable.Load(path, signOutsFormat, new(SignOuts)); errors.Is(err, durable.ErrNewerFormat) {
		return err
	}
	return nil
}

// OpenSignOutFile returns a store that keeps its sign-outs at the path.
func OpenSignOutFile(path string) *SignOutFile {
	f := &SignOutFile{path: path}
	if err := durable.Load(path, signOutsFormat, &f.all); err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Error("cannot read which browser sessions have been ended", "error", err)
	}
	return f
}

// SignOuts implements SignOutStore.
func (f *SignOutFile) SignOuts() SignOuts {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.all
}

// SignOut implements SignOutStore.
func (f *SignOutFile) SignOut(_ context.Context, session Session) error {
	return f.Add(SignOuts{session.Name: {session.Expires}})
}

// Add saves more sign-outs, such as another machine's.
func (f *SignOutFile) Add(more SignOuts) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.all = f.all.WithAll(more)
	return durable.Save(f.path, signOutsFormat, f.all)
}

// signOut takes the browser's cookie in any case, and says so if a copy of it would still work.
func (room *Room) signOut(w http.ResponseWriter, r *http.Request) {
	gone := room.sessions.cookie("")
	gone.MaxAge = -1
	http.SetCookie(w, gone)
	// Whoever signs out may well close the browser at once.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(r.Context()), signOutPatience)
	defer cancel()
	v, err := room.visit(r.WithContext(ctx))
	if err == nil {
		err = room.SignOuts.SignOut(ctx, v.session)
	}
	if err != nil && !refusesEntry(err) {
		room.askToken(w, r, http.StatusServiceUnavailable, signInForm{
			Refusal: "This browser is signed out, but a copy of its cookie may work until the session expires or the token is revoked: " + err.Error(),
		})
		return
	}
	http.Redirect(w, r, pathSignIn, http.StatusSeeOther)
}
