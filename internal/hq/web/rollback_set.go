package web

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// pathSet is apart from /rollbacks, where any word may be a version's name.
const pathSet = "/rollback-set"

// setPage is what the rollback of several versions would do, or how far it has come.
type setPage struct {
	// Named and Meta are what the visitor has typed.
	Named, Meta string
	// Versions is what that selects, and Preview is zero without a majority.
	Versions []plan.Version
	Preview  api.RollbackPreview
	// Open has the rollbacks that some node has yet to confirm.
	Open ui.Folded[api.RollbackStatus]
}

// Outlook is the preview, worded for the set.
func (s setPage) Outlook() api.RollbackPreview {
	p := s.Preview
	p.Version = "one of these versions"
	return p
}

// readSet takes versions with spaces or commas between them, and one KEY=VALUE.
func readSet(v *ui.Visit) (page setPage, set api.RollbackSet, _ error) {
	page = setPage{Named: strings.TrimSpace(v.FormValue("versions")), Meta: strings.TrimSpace(v.FormValue("meta"))}
	for name := range strings.FieldsSeq(strings.ReplaceAll(page.Named, ",", " ")) {
		version, err := plan.ParseVersion(name)
		if err != nil {
			return page, set, rpc.Errorf(http.StatusBadRequest, "%v", err)
		}
		set.Versions = append(set.Versions, version)
	}
	if key, value, ok := strings.Cut(page.Meta, "="); ok {
		set.Meta = map[string]string{key: value}
	} else if page.Meta != "" {
		return page, set, rpc.Errorf(http.StatusBadRequest, "give the metadata as KEY=VALUE, such as backbone=vit-3")
	}
	return page, set, nil
}

func (s setPage) path() string {
	return pathSet + "?" + url.Values{"versions": {s.Named}, "meta": {s.Meta}}.Encode()
}

func (p *pages) rollbackSet(v *ui.Visit) (ui.Page, error) {
	data, set, err := readSet(v)
	if err != nil || len(set.Versions)+len(set.Meta) == 0 {
		return ui.Page{Template: "choose-set", Title: "Roll back several versions"}, err
	}
	if v.NoMajority != "" {
		return p.confirmSetBlind(data, set), nil
	}
	data.Preview, err = share(p, v, "preview "+data.path(), usual, func(ctx context.Context, hq *hqclient.Client) (api.RollbackPreview, error) {
		return hq.PreviewRollbackSet(ctx, set)
	})
	data.Versions = data.Preview.Versions
	count := prose.Count(len(data.Versions), "version")
	if err != nil || !data.Preview.Withdrawn {
		return ui.Page{Template: "confirm-set", Title: "Roll back " + count + "?", Every: usual, Data: data}, err
	}
	progress, err := share(p, v, "rollback "+data.path(), urgent, func(ctx context.Context, hq *hqclient.Client) ([]api.RollbackStatus, error) {
		return hq.RollbacksProgress(ctx, data.Versions)
	})
	data.Open = ui.Fold(slices.DeleteFunc(slices.Clone(progress), func(r api.RollbackStatus) bool { return r.Done }))
	return ui.Page{Template: "rollback-set", Title: "Rollback of " + count, Every: usual, Data: data}, err
}

// confirmSetBlind goes by this replica's own catalogue, since HQ has no majority.
func (p *pages) confirmSetBlind(data setPage, set api.RollbackSet) ui.Page {
	data.Versions = slices.Clone(set.Versions)
	for _, m := range p.replica.Models() {
		for key, want := range set.Meta {
			if value, has := m.Metadata[key]; has && value == want && !slices.Contains(set.Versions, m.Version) {
				data.Versions = append(data.Versions, m.Version)
			}
		}
	}
	if orders := p.suspensionsOfSet(set); len(orders) > 0 {
		return ui.Page{Template: "suspended-set", Title: "The versions are suspended", Every: usual, Data: orders}
	}
	return ui.Page{Template: "confirm-set", Title: "Roll back " + prose.Count(len(data.Versions), "version") + "?", Every: usual, Data: data}
}

// suspensionsOfSet returns the first order of each standing rollback of the set.
func (p *pages) suspensionsOfSet(set api.RollbackSet) []Suspension {
	return slices.DeleteFunc(p.replica.Suspensions(), func(s Suspension) bool {
		return s.Set == nil || !s.Set.Asks(set.Versions, set.Meta)
	})
}

func (p *pages) rollBackSet(v *ui.Visit) (next string, _ error) {
	data, set, err := readSet(v)
	if err != nil {
		return "", err
	}
	set.WithoutFallback = v.PostFormValue("without-fallback") != ""
	// Like the rollback of one version, this is of use without a majority.
	_, err = hqclient.NewLocalClient(p.api, v.Token).RollbackSet(v.Context(), api.RollbackSetRequest{Options: api.Options{Reason: v.PostFormValue("reason")}, RollbackSet: set})
	if err != nil && !ui.IsRefusal(err) && slices.ContainsFunc(p.suspensionsOfSet(set), func(s Suspension) bool { return s.By == v.Name }) {
		err = nil
	}
	return data.path(), err
}
