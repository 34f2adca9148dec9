package web

import (
	"crypto/rand"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/ui"
)

// watchPage is one line's watch, and what can be done about it.
type watchPage struct {
	linewatch.View
	// Key and Seen tie an acceptance to this page.
	Key, Seen string
	Shown     time.Time
}

func (p *pages) watches(*ui.Visit) (ui.Page, error) {
	views, err := p.Watches("")
	return ui.Page{Template: "watches", Title: "Watch", Section: "Watch", Every: time.Second, Data: views}, err
}

// watch is not live, so that what its button accepts cannot change under the visitor's hand.
func (p *pages) watch(v *ui.Visit) (ui.Page, error) {
	views, err := p.Watches(lineOf(v))
	if err != nil {
		return ui.Page{}, err
	}
	page := watchPage{View: views[0], Key: rand.Text(), Seen: linewatch.Stamp(views[0].Alarms), Shown: time.Now()}
	slices.Reverse(page.Log)
	return ui.Page{Template: "watch", Title: "Watch of " + string(page.Line), Section: "Watch", Data: page}, nil
}

func lineOf(v *ui.Visit) fleet.LineID {
	return fleet.LineID(v.PathValue("plant") + "/" + v.PathValue("line"))
}

func (p *pages) accept(v *ui.Visit) (next string, _ error) {
	a := linewatch.Acceptance{TrackID: fleet.TrackID{Line: lineOf(v)}, Key: v.PostFormValue("key"), Seen: v.PostFormValue("seen"), Reason: v.PostFormValue("reason")}
	_, err := post[linewatch.Receipt](p, v, linewatch.PathAccept, a)
	return "/watch/" + string(a.Line), err
}

func (p *pages) challenge(v *ui.Visit) (next string, _ error) {
	ids := func(field string) []string {
		return slices.DeleteFunc(strings.Split(v.PostFormValue(field), "\n"), func(id string) bool { return strings.TrimSpace(id) == "" })
	}
	c := linewatch.Challenge{TrackID: fleet.TrackID{Line: lineOf(v)}, Bad: ids("bad"), Good: ids("good"), Note: v.PostFormValue("note")}
	_, err := post[linewatch.Receipt](p, v, linewatch.PathChallenge, c)
	return "/watch/" + string(c.Line), err
}
