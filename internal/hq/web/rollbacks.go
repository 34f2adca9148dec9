package web

import (
	"cmp"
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
	o, err := p.overview(v)
	if err != nil {
		return ui.Page{}, err
	}
	models, _ := p.published(v) // a rollback must not wait for this list
	var served []plan.Version
	for _, m := range models {
		if !m.Withdrawn && !m.Deleted && (m.Rollout != "" || m.Proven) {
			served = append(served, m.Version)
		}
	}
	return ui.Page{Template: "choose", Title: "Roll back", Data: o.palette.Choices(words.Nodes(o.Status), served)}, nil
}

// rollbackPage is what a rollback would do, or how far it has come.
type rollbackPage struct {
	Preview  api.RollbackPreview
	Progress api.RollbackStatus
	// To is the version that the visitor has named to return to, and Targets has those that could be named.
	To      plan.Version
	Targets ui.Folded[api.Model]
}

// Serves says what each line will serve. The history's "*" would read as a bullet.
func (r rollbackPage) Serves() (lines []string) {
	for _, detail := range r.Preview.Details {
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
	models, err := p.published(v)
	if err != nil {
		return ui.Page{}, err
	}
	data := rollbackPage{To: plan.Version(v.FormValue("to"))}
	data.Targets = ui.Fold(slices.DeleteFunc(usable(models), func(m api.Model) bool { return m.Version == name }))
	data.Preview, err = share(p, v, fmt.Sprintf("preview %s %.80q", name, data.To), usual, func(ctx context.Context, hq *hqclient.Client) (api.RollbackPreview, error) {
		return hq.PreviewRollback(ctx, name, data.To)
	})
	if err != nil || !data.Preview.Withdrawn || data.To != "" {
		return ui.Page{Template: "confirm", Title: "Roll back " + string(name) + "?", Every: usual, Data: data}, err
	}
	data.Progress, err = share(p, v, "rollback "+string(name), urgent, func(ctx context.Context, hq *hqclient.Client) (api.RollbackStatus, error) {
		return hq.RollbackProgress(ctx, name)
	})
	page := ui.Page{Template: "rollback", Title: "Rollback of " + string(name), Every: urgent, Data: data}
	if data.Progress.Done {
		page.Every = usual
	}
	return page, err
}

func (p *pages) rollBack(v *ui.Visit) (next string, _ error) {
	name, err := version(v)
	hq, unavailable := p.client(v)
	if err = cmp.Or(err, unavailable); err != nil {
		return "", err
	}
	_, err = hq.RollbackAs(v.Context(), name, api.RollbackRequest{
		Options: api.Options{Reason: v.PostFormValue("reason")}, To: plan.Version(v.PostFormValue("to")), WithoutFallback: v.PostFormValue("without-fallback") != "",
	})
	return "/rollbacks/" + string(name), err
}
