package watcher

import (
	"cmp"
	"context"
	"crypto/rand"
	"net/http"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// maxKey bounds an acceptance's key.
const maxKey = 100

// caller is a person whose token has been accepted.
type caller struct{ name, token string }

func forEngineers[In any](w *Watcher, serve func(context.Context, caller, In) (linewatch.Receipt, error)) http.Handler {
	return http.HandlerFunc(func(rw http.ResponseWriter, r *http.Request) {
		who, err := w.Authorize(r, plan.PlantQuality)
		if err != nil {
			rpc.WriteError(rw, err)
			return
		}
		rpc.Small(rpc.Handle(func(ctx context.Context, _ pki.Name, in In) (linewatch.Receipt, error) {
			return serve(ctx, caller{who, pki.BearerToken(r.Header)}, in)
		})).ServeHTTP(rw, r)
	})
}

func (w *Watcher) serveViews(rw http.ResponseWriter, r *http.Request) {
	var views []linewatch.View
	_, err := w.Authorize(r, plan.PlantViewer)
	if err == nil {
		views, err = w.Views(fleet.LineID(r.URL.Query().Get("line")))
	}
	if err != nil {
		rpc.WriteError(rw, err)
		return
	}
	rpc.WriteJSON(rw, http.StatusOK, views)
}

// check also names the model, if the line has only one. It needs w.mu, and a plan, as any token does.
func (w *Watcher) check(id *fleet.TrackID) error {
	switch line := w.plan.Line(id.Line); {
	case line == nil:
		return rpc.Errorf(http.StatusNotFound, "plant %s has no line %.80q; a line's full name is like %[1]s/l01", w.plan.Plant, id.Line)
	case id.Model == "" && !line.Parks():
		id.Model = line.Names()[0]
	case line.Lists(line.Meant(id.Model)):
		id.Model = line.Meant(id.Model)
	default:
		return rpc.Errorf(http.StatusNotFound, "line %s has no model %.80q: name one of %s", id.Line, id.Model, prose.List(fleet.Spell(line.Names()), 20))
	}
	return nil
}

func (w *Watcher) accept(ctx context.Context, by caller, a linewatch.Acceptance) (linewatch.Receipt, error) {
	if strings.TrimSpace(a.Reason) == "" || len(a.Reason) > plan.MaxReason || len(a.Key) > maxKey {
		return linewatch.Receipt{}, rpc.Errorf(http.StatusBadRequest, "give a reason of at most %d bytes, for the audit log, and a key of at most %d", plan.MaxReason, maxKey)
	}
	entry := linewatch.Entry{ID: "acceptance " + cmp.Or(a.Key, rand.Text()), By: by.name, Reason: a.Reason, Forgot: a.Forget}
	return w.record(ctx, a.TrackID, entry, func(t *track) error {
		alarms := t.shown()
		switch {
		case len(alarms) == 0 && !a.Forget:
			return rpc.Errorf(http.StatusConflict, "line %s has no alarm, so nothing was accepted", a.Line)
		case a.Seen != "" && a.Seen != linewatch.Stamp(alarms):
			return rpc.Errorf(http.StatusConflict, "the alarms of line %s have changed, so nothing was accepted; look at the line again", a.Line)
		}
		return nil
	})
}

// record logs an entry, unless it has been given before or may is against it, and returns once it is on a disk. A failed
// challenge also waits for a second machine.
func (w *Watcher) record(ctx context.Context, id fleet.TrackID, e linewatch.Entry, may func(*track) error) (linewatch.Receipt, error) {
	w.mu.Lock()
	err := w.check(&id)
	if err == nil {
		t := w.track(id)
		if _, given := t.Entry(e.ID); !given {
			if err = may(t); err == nil {
				t.endRecalled(clock.Now(), &e)
			}
		}
		if err == nil {
			e.Time = time.Now().UTC()
			e = t.Record(e)
		}
	}
	w.mu.Unlock()
	if err != nil {
		return linewatch.Receipt{}, err
	}
	disks, err := w.publish(ctx, id)
	if err != nil {
		return linewatch.Receipt{}, rpc.Errorf(http.StatusServiceUnavailable, "it is in force, but no disk has saved it; send it again: %v", err)
	}
	receipt := linewatch.Receipt{Entry: e, Passed: !e.Failed(), Disks: disks}
	if e.Failed() {
		receipt.OnlyHere = !w.awaitCopy(ctx, id, e.ID)
	}
	return receipt, nil
}
