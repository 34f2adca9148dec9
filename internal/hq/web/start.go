package web

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

// published returns every version, newest first.
func (p *pages) published(v *ui.Visit) ([]api.Model, error) {
	return share(p, v, "models", usual, func(ctx context.Context, hq *hqclient.Client) ([]api.Model, error) {
		models, err := hq.Models(ctx)
		return newestFirst(models), err
	})
}

// usable returns the versions that could be given to a line.
func usable(models []api.Model) []api.Model {
	return slices.DeleteFunc(slices.Clone(models), func(m api.Model) bool { return m.Withdrawn || m.Deleted || m.Rollout.Active() })
}

func (p *pages) chooseStart(v *ui.Visit) (ui.Page, error) {
	models, err := p.published(v)
	return ui.Page{Template: "choose-start", Title: "Start a rollout", Section: "Rollouts", Data: ui.Fold(usable(models))}, err
}

// startPage is a rollout file with what it would do.
type startPage struct {
	Version plan.Version
	File    string
	// Plan is nil if HQ would refuse the file, and Refusal then says why.
	Plan    *planView
	Refusal string
	// Planned is the hash of File, by which a form shows that its sender has seen the plan of what it starts.
	Planned, Request string
	// Ended is the epoch of the version's latest rollout if that had ended, or zero.
	Ended plan.Epoch
}

type planView struct {
	api.Preview
	Notes             []string
	Settings          []words.Setting
	Limits            []words.Limit
	DisagreementAlarm string
	Times             []words.LinkTime
}

// rolloutFile returns the visit's file, which is at first that of the version's last rollout, or the one for the default waves and gate.
func (p *pages) rolloutFile(v *ui.Visit, name plan.Version) (file api.File, hash string) {
	text := strings.ReplaceAll(cmp.Or(v.FormValue("file"), p.replica.Ended(name), fmt.Sprintf("version: %s\n", name)), "\r\n", "\n")
	sum := sha256.Sum256([]byte(text))
	return api.File{Name: "rollout.yaml", Text: text}, hex.EncodeToString(sum[:8])
}

// endedRollout returns the version's latest rollout if that has ended, and otherwise the zero value.
func endedRollout(ctx context.Context, hq *hqclient.Client, name plan.Version) (api.RolloutStatus, error) {
	r, err := hq.Rollout(ctx, name)
	if rpc.IsRefusal(err) || err == nil && r.State.Active() {
		return api.RolloutStatus{}, nil
	}
	return r, err
}

func (p *pages) plan(v *ui.Visit) (ui.Page, error) {
	name, err := version(v)
	hq, unavailable := p.client(v)
	if err = cmp.Or(err, unavailable); err != nil {
		return ui.Page{}, err
	}
	file, hash := p.rolloutFile(v, name)
	page := startPage{Version: name, File: file.Text, Planned: hash, Request: rand.Text()}
	last, err := endedRollout(v.Context(), hq, name)
	if err != nil {
		return ui.Page{}, err
	}
	page.Ended = last.Epoch
	preview, err := hq.Preview(v.Context(), file)
	switch {
	case rpc.IsRefusal(err):
		page.Refusal = err.Error()
	case err != nil:
		return ui.Page{}, err
	case preview.Version != name:
		page.Refusal = fmt.Sprintf("this page starts %s, and the file names %s", name, preview.Version)
	default:
		rules := preview.Gate.Rules
		page.Plan = &planView{preview, words.PlanNotes(preview), words.Gate(preview.Gate), words.Limits(rules), words.DisagreementAlarm(rules), words.LinkTimes(preview.Links)}
	}
	return ui.Page{Template: "start", Title: "Plan for " + string(name), Section: "Rollouts", Data: page}, nil
}

func (p *pages) start(v *ui.Visit) (next string, _ error) {
	name, err := version(v)
	hq, unavailable := p.client(v)
	if err = cmp.Or(err, unavailable); err != nil {
		return "", err
	}
	file, hash := p.rolloutFile(v, name)
	if reason := v.PostFormValue("reason"); hash != v.PostFormValue("planned") {
		return "/start/" + string(name) + "?" + url.Values{"file": {file.Text}, "reason": {reason}, "edited": {"yes"}}.Encode(), nil
	}
	last, err := endedRollout(v.Context(), hq, name)
	if err != nil {
		return "", &ui.Problem{Status: http.StatusServiceUnavailable, Title: "Nothing was changed", Cause: err.Error()}
	}
	if seen := v.PostFormValue("ended"); last.Epoch != 0 && seen != "" && seen != fmt.Sprint(last.Epoch) {
		return "", rpc.Errorf(http.StatusConflict, "a rollout of %s has been %s since that plan was shown: look at it before you start another", name, last.State)
	}
	result, err := hq.Start(hqclient.WithRequestID(v.Context(), v.PostFormValue("request")), file, api.Options{Reason: v.PostFormValue("reason")})
	return "/rollouts/" + string(cmp.Or(result.Version, name)), err
}
