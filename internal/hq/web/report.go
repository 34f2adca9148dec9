package web

import (
	"cmp"
	"context"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

// reportPage is the report on a rollback. It is not live, so that what is printed is what was read.
type reportPage struct {
	api.Report
	When, Decider, Caveat string
	Containment, Exposure words.Note
	Grounds               []string
	Proof                 *proof
	Stages                []stageCharts
}

func (p *pages) report(v *ui.Visit) (ui.Page, error) {
	name, err := version(v)
	if err != nil {
		return ui.Page{}, err
	}
	r, err := share(p, v, "report "+string(name), usual, func(ctx context.Context, hq *hqclient.Client) (api.Report, error) {
		return hq.Report(ctx, name)
	})
	if err != nil {
		return ui.Page{}, err
	}
	page := reportPage{
		Report: r, When: words.Withdrawal(r, ui.When), Decider: words.Decider(r), Caveat: strings.ReplaceAll(words.ReportCaveat, "VERSION", string(name)),
		Containment: words.Containment(r), Exposure: words.Exposure(r), Proof: newProof(name, cmp.Or(r.LastJudged, r.Decision).Evidence),
	}
	page.Grounds = words.Grounds(r, ui.When)
	page.Stages, err = p.charts(v, name)
	return ui.Page{Template: "report", Title: "Report on the rollback of " + string(name), Section: "Rollouts", Data: page}, err
}

// releasePage is the report on a version that passed its rollout.
type releasePage struct {
	api.ReleaseReport
	Facts  []words.Fact
	Proofs []*proof
	Stages []stageCharts
}

func (p *pages) releaseReport(v *ui.Visit) (ui.Page, error) {
	name, err := version(v)
	if err != nil {
		return ui.Page{}, err
	}
	r, err := share(p, v, "release "+string(name), usual, func(ctx context.Context, hq *hqclient.Client) (api.ReleaseReport, error) {
		return hq.ReleaseReport(ctx, name)
	})
	if err != nil {
		return ui.Page{}, err
	}
	page := releasePage{ReleaseReport: r, Facts: words.Release(r, ui.When)}
	for _, e := range r.Evidence() {
		page.Proofs = append(page.Proofs, newProof(name, e))
	}
	page.Stages, err = p.charts(v, name)
	return ui.Page{Template: "release", Title: "Report on the release of " + string(name), Section: "Rollouts", Data: page}, err
}
