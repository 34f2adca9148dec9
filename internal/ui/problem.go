package ui

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/rpc"
)

// Problem is what stands in the place of a page, or above one that can no longer be updated.
type Problem struct {
	Status       int
	Title, Cause string
}

func (p *Problem) Error() string { return p.Title + ": " + p.Cause }

// IsRefusal reports whether a change that ended in this error is known to have done nothing. One that failed, as on a
// full disk, may be in force all the same.
func IsRefusal(err error) bool {
	if errors.Is(err, hqclient.ErrOutcomeUnknown) {
		return false
	}
	return errors.Is(err, hqclient.ErrUnavailable) || rpc.IsRefusal(err)
}

// LacksMajority returns the problem if HQ has none, and otherwise nil.
func (v *Visit) LacksMajority() error {
	cause := strings.TrimSuffix(v.NoMajority, ".")
	switch {
	case cause == "":
		return nil
	case v.Method == http.MethodPost:
		// The answer to a form stays on show, whatever becomes of HQ.
		was := strings.NewReplacer(" is ", " was ", " has ", " had ").Replace(v.Outage())
		return &Problem{http.StatusServiceUnavailable, "Nothing was changed", was + " when the form was sent: " + cause + "."}
	}
	return NoMajority(v.Caller)
}

// NoMajority returns the problem of a page that needs a majority of HQ.
func NoMajority(c api.Caller) error {
	return &Problem{http.StatusServiceUnavailable, c.Outage(), "HQ cannot see the fleet or save a change: " + strings.TrimSuffix(c.NoMajority, ".") +
		". Nodes keep inspecting. A rollback still suspends its version, and each plant can roll back by itself."}
}

func problemOf(v *Visit, err error) *Problem {
	if p, ok := errors.AsType[*Problem](err); ok {
		return p
	}
	p := &Problem{cmp.Or(rpc.StatusOf(err), http.StatusServiceUnavailable), "This cannot be shown now", err.Error()}
	switch {
	case v.Method == http.MethodPost && strings.Contains(p.Cause, api.AwaitsSecond):
		p.Title = "Your request is noted"
	case v.Method == http.MethodPost && IsRefusal(err):
		p.Title = "Nothing was changed"
	case v.Method == http.MethodPost:
		p.Title = "This may or may not have been done"
	case p.Status == http.StatusNotFound:
		p.Title = "There is no such page"
	case p.Status < http.StatusInternalServerError:
		p.Title = "This cannot be shown"
	}
	return p
}

func (room *Room) fail(w http.ResponseWriter, v *Visit, err error) {
	problem := problemOf(v, err)
	page := Page{Template: "problem", Title: problem.Title, Data: problem}
	switch {
	case v.Live:
		page.Template = "banner"
	case v.Method != http.MethodGet || problem.Status < http.StatusInternalServerError:
	case slices.Contains(room.files, v.Pattern):
		// The script cannot put a file in this page's place, so the page stays, and must not speak of the present.
		page.Title = "The file could not be made"
		page.Data = &Problem{problem.Status, page.Title, "Reload this page to try again. The answer was: " + problem.Cause}
	default:
		page.Every = time.Second
	}
	room.render(w, v, problem.Status, page)
}
