package web

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/plan"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

func (p *pages) chooseRollback(v *ui.Visit) (ui.Page, error) {
	if v.NoMajority != "" {
		return ui.Page{Template: "choose-blind", Title: "Roll back", Every: usual, Data: served(newestFirst(p.replica.Models()))}, nil
	}
	o, err := p.overview(v)
	if err != nil {
		return ui.Page{}, err
	}
	models, _ := p.published(v) // a rollback must not wait for this list
	planned := map[plan.Version]plan.Model{}
	for _, m := range served(models) {
		planned[m.Version] = m.Model
	}
	return ui.Page{Template: "choose", Title: "Roll back", Data: o.palette.Choices(words.Nodes(o.Status), planned)}, nil
}

// served returns the versions that have been in service or on trial, and are not withdrawn.
func served(models []api.Model) []api.Model {
	return slices.DeleteFunc(slices.Clone(models), func(m api.Model) bool {
		return m.Withdrawn || m.Deleted || m.Rollout == "" && !m.Proven && m.GoodOn == 0
	})
}

// confirmBlind offers a plain rollback while HQ has no majority, and so cannot say what it would do.
func (p *pages) confirmBlind(v *ui.Visit, name plan.Version) (ui.Page, error) {
	models := slices.DeleteFunc(p.replica.Models(), func(m api.Model) bool { return m.Withdrawn })
	i := slices.IndexFunc(models, func(m api.Model) bool { return m.Version == name })
	if i < 0 || v.FormValue("to") != "" {
		return ui.Page{}, v.LacksMajority()
	}
	known := api.RollbackPreview{Version: name}
	for _, m := range models {
		if m.Version != name && m.Digest == models[i].Digest {
			known.Twins = append(known.Twins, m.Version)
		}
	}
	return ui.Page{Template: "confirm-blind", Title: "Roll back " + string(name) + "?", Every: usual, Data: known}, nil
}

// rollbackPage is what a rollback would do, or how far it has come.
type rollbackPage struct {
	Preview  api.RollbackPreview
	Progress api.RollbackStatus
	// Entry is what HQ answered to the latest rollback of the version that changed anything.
	Entry *api.Entry
	// To is the version that the visitor has named to return to, and Targets has those that could be named.
	To      plan.Version
	Targets ui.Folded[api.Model]
}

// Serves says what each line will serve.
func (r rollbackPage) Serves() []string { return spellOut(r.Preview.Details) }

// Done says what followed from the rollback.
func (r rollbackPage) Done() []string { return spellOut(r.Entry.Details) }

// spellOut replaces the history's "*", which would read as a bullet.
func spellOut(details []string) (lines []string) {
	for _, detail := range details {
		if rest, all := strings.CutPrefix(detail, "* "); all {
			detail = "Every line " + rest
		}
		lines = append(lines, detail)
	}
	return lines
}

// rollback shows what a rollback would do, or once it is made, how far it has come. A version to return to can be named even then.
func (p *pages) rollback(v *ui.Visit) (ui.Page, error) {
	name, err := version(v)
	if err != nil {
		return ui.Page{}, err
	}
	if orders := p.suspensionsOf(name); len(orders) > 0 {
		return ui.Page{Template: "suspended", Title: string(name) + " is suspended", Every: usual, Data: orders}, nil
	}
	if v.NoMajority != "" {
		return p.confirmBlind(v, name)
	}
	models, err := p.published(v)
	if err != nil {
		return ui.Page{}, err
	}
	data := rollbackPage{To: plan.Version(v.FormValue("to"))}
	fits := p.replica.CanReplace(name)
	data.Targets = ui.Fold(slices.DeleteFunc(usable(models), func(m api.Model) bool { return m.Version == name || !m.Proven || m.Stopgap || !fits(m.Version) }))
	data.Preview, err = share(p, v, fmt.Sprintf("preview %s %.80q", name, data.To), usual, func(ctx context.Context, hq *hqclient.Client) (api.RollbackPreview, error) {
		return hq.PreviewRollback(ctx, name, data.To)
	})
	if preview := data.Preview; !preview.Withdrawn && preview.Serving+len(preview.Silent)+len(preview.Unheard) == 0 {
		data.Targets = ui.Folded[api.Model]{} // only a line that leaves the version would get one
	}
	if err != nil || !data.Preview.Withdrawn || data.To != "" {
		return ui.Page{Template: "confirm", Title: "Roll back " + string(name) + "?", Every: usual, Data: data}, err
	}
	data.Progress, err = share(p, v, "rollback "+string(name), urgent, func(ctx context.Context, hq *hqclient.Client) (api.RollbackStatus, error) {
		return hq.RollbackProgress(ctx, name)
	})
	if err == nil {
		// The progress must show even while HQ cannot read its archive.
		data.Entry, _ = share(p, v, "rollback's entry "+string(name), usual, func(ctx context.Context, hq *hqclient.Client) (*api.Entry, error) {
			entries, err := hq.History(ctx, api.HistoryQuery{Version: name, Brief: true})
			for _, e := range slices.Backward(entries) {
				if e.Action == api.ActionRollback {
					return e, nil
				}
			}
			return nil, err
		})
	}
	page := ui.Page{Template: "rollback", Title: "Rollback of " + string(name), Every: urgent, Data: data}
	if data.Progress.Done {
		page.Every = usual
	}
	return page, err
}

func (p *pages) rollBack(v *ui.Visit) (next string, _ error) {
	name, err := version(v)
	if err != nil {
		return "", err
	}
	// This is the one call that is of use without a majority.
	_, err = hqclient.NewLocalClient(p.api, v.Token).RollbackAs(v.Context(), name, api.RollbackRequest{
		Options: api.Options{Reason: v.PostFormValue("reason")}, To: plan.Version(v.PostFormValue("to")), WithoutFallback: v.PostFormValue("without-fallback") != "",
	})
	ordered := func(s Suspension) bool { return s.By == v.Name }
	if err != nil && !ui.IsRefusal(err) && v.PostFormValue("to") == "" && slices.ContainsFunc(p.suspensionsOf(name), ordered) {
		return "/rollbacks/" + string(name) + "?ordered=yes", nil
	}
	return "/rollbacks/" + string(name), err
}
