package web

import (
	"crypto/rand"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// watchPage is one line's watch, and what can be done about it.
type watchPage struct {
	linewatch.View
	// Tracks has all of the line's, if it has several.
	Tracks []linewatch.View
	// Key and Seen tie an acceptance to this page.
	Key, Seen string
	Shown     time.Time
	// OnlyHere is that of the receipt for the challenge that has led here.
	OnlyHere bool
}

// Challenged reports whether one of the alarms is that of a failed challenge.
func (page watchPage) Challenged() bool {
	return slices.ContainsFunc(page.Alarms, func(a linewatch.Alarm) bool { return a.Sign == health.ChallengeFailed })
}

func (p *pages) watches(*ui.Visit) (ui.Page, error) {
	views, err := p.Watches("")
	return ui.Page{Template: "watches", Title: "Watch", Section: "Watch", Every: time.Second, Data: views}, err
}

// watch is not live, so that what its button accepts cannot change under the visitor's hand.
func (p *pages) watch(v *ui.Visit) (ui.Page, error) {
	id := trackOf(v)
	views, err := p.Watches(id.Line)
	if err != nil {
		return ui.Page{}, err
	}
	i := slices.IndexFunc(views, func(view linewatch.View) bool { return view.TrackID == id })
	if i < 0 && v.FormValue("model") != "" {
		return ui.Page{}, rpc.Errorf(http.StatusNotFound, "line %s has no model %.80q", id.Line, v.FormValue("model"))
	}
	// An address with the line alone leads to its first model.
	view := views[max(0, i)]
	page := watchPage{View: view, Key: rand.Text(), Seen: linewatch.Stamp(view.Alarms), Shown: time.Now()}
	page.OnlyHere = v.FormValue("only_here") != "" && page.Challenged()
	if len(views) > 1 {
		page.Tracks = views
	}
	slices.Reverse(page.Log)
	return ui.Page{Template: "watch", Title: "Watch of " + page.Name(), Section: "Watch", Data: page}, nil
}

// trackOf leaves it to the watcher to refuse a name that the line lacks.
func trackOf(v *ui.Visit) fleet.TrackID {
	model, err := fleet.ParseModelName(v.FormValue("model"))
	if err != nil {
		model = fleet.ModelName(v.FormValue("model"))
	}
	return fleet.TrackID{Line: fleet.LineID(v.PathValue("plant") + "/" + v.PathValue("line")), Model: model}
}

func watchAddress(id fleet.TrackID) string {
	if id.Model == "" {
		return "/watch/" + string(id.Line)
	}
	return "/watch/" + string(id.Line) + "?" + url.Values{"model": {string(id.Model)}}.Encode()
}

func (p *pages) accept(v *ui.Visit) (next string, _ error) {
	a := linewatch.Acceptance{TrackID: trackOf(v), Key: v.PostFormValue("key"), Seen: v.PostFormValue("seen"), Reason: v.PostFormValue("reason")}
	_, err := post[linewatch.Receipt](p, v, linewatch.PathAccept, a)
	return watchAddress(a.TrackID), err
}

func (p *pages) challenge(v *ui.Visit) (next string, _ error) {
	ids := func(field string) []string {
		return slices.DeleteFunc(strings.Split(v.PostFormValue(field), "\n"), func(id string) bool { return strings.TrimSpace(id) == "" })
	}
	c := linewatch.Challenge{TrackID: trackOf(v), Key: v.PostFormValue("key"), Bad: ids("bad"), Good: ids("good"), Note: v.PostFormValue("note")}
	receipt, err := post[linewatch.Receipt](p, v, linewatch.PathChallenge, c)
	if receipt.OnlyHere {
		return "/watch/" + string(c.Line) + "?" + url.Values{"model": {string(c.Model)}, "only_here": {"yes"}}.Encode(), err
	}
	return watchAddress(c.TrackID), err
}
