package web

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/ui"
)

// slow is the pause between live updates of figures that move by the minute.
const slow = 5 * usual

// qualityPage is one version's recall and false rejects: in the fleet or a plant, for all defects or a class.
type qualityPage struct {
	Version plan.Version
	Plant   fleet.PlantID
	Class   string
	Stages  []stageCharts
	// Versions, Plants and Classes have a row for each of those and each stage.
	Versions            ui.Folded[api.Quality]
	Plants, Classes     []api.Quality
	Unwatched, Uncapped []api.Unwatched
}

// Link returns the address of the page with one choice changed. An empty value takes the choice back.
func (q qualityPage) Link(name string, value any) string {
	query := url.Values{"version": {string(q.Version)}, "plant": {string(q.Plant)}, "class": {q.Class}}
	query.Set(name, fmt.Sprint(value))
	return "/quality?" + query.Encode()
}

func (p *pages) qualityRows(v *ui.Visit, q api.QualityQuery) ([]api.Quality, error) {
	return share(p, v, fmt.Sprintf("quality %#v", q), slow, func(ctx context.Context, hq *hqclient.Client) ([]api.Quality, error) {
		return hq.Quality(ctx, q)
	})
}

func (p *pages) quality(v *ui.Visit) (ui.Page, error) {
	page := qualityPage{Version: plan.Version(v.FormValue("version")), Plant: fleet.PlantID(v.FormValue("plant")), Class: v.FormValue("class")}
	o, err := p.overview(v)
	if err != nil {
		return ui.Page{}, err
	}
	page.Unwatched, page.Uncapped = o.Unwatched, o.Uncapped
	// rows keeps the first error, and the chosen class if the rows are to be of that.
	rows := func(q api.QualityQuery, ofClass bool) []api.Quality {
		q.ByClass = q.ByClass || ofClass && page.Class != ""
		found, failure := p.qualityRows(v, q)
		err = cmp.Or(err, failure)
		return slices.DeleteFunc(slices.Clone(found), func(r api.Quality) bool { return ofClass && r.Class != page.Class })
	}
	versions := newestFirst(rows(api.QualityQuery{Plant: page.Plant, Every: api.EveryAll}, true))
	page.Versions = ui.Fold(versions)
	if page.Version == "" && len(versions) > 0 {
		page.Version = versions[0].Version
	}
	if page.Version != "" {
		page.Stages = chartsOf(rows(api.QualityQuery{Version: page.Version, Plant: page.Plant, Every: api.EveryEven}, true))
		page.Plants = rows(api.QualityQuery{Version: page.Version, ByPlant: true, Every: api.EveryAll}, true)
		page.Classes = rows(api.QualityQuery{Version: page.Version, Plant: page.Plant, ByClass: true, Every: api.EveryAll}, false)
		slices.SortStableFunc(page.Plants, func(a, b api.Quality) int { return cmp.Compare(a.Scope, b.Scope) })
		slices.SortStableFunc(page.Classes, func(a, b api.Quality) int { return cmp.Compare(a.Class, b.Class) })
	}
	return ui.Page{Template: "quality", Title: "Quality", Section: "Quality", Every: slow, Data: page}, err
}

// charts returns the fleet's charts of a version.
func (p *pages) charts(v *ui.Visit, name plan.Version) ([]stageCharts, error) {
	rows, err := p.qualityRows(v, api.QualityQuery{Version: name, Every: api.EveryEven})
	return chartsOf(rows), err
}

func (p *pages) downloadQuality(w http.ResponseWriter, v *ui.Visit) error {
	name, err := version(v)
	hq, unavailable := p.client(v)
	if err = cmp.Or(err, unavailable); err != nil {
		return err
	}
	q := api.QualityQuery{Version: name, ByPlant: true, ByClass: v.FormValue("by") == "class"}
	rows, err := hq.Quality(v.Context(), q)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/csv; charset=utf-8")
	w.Header().Set("Content-Disposition", fmt.Sprintf(`attachment; filename="%s-quality.csv"`, name))
	_ = api.WriteQualityCSV(w, rows) // the browser has gone away
	return nil
}
