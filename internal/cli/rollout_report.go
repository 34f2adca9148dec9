package cli

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
	"kestrel/internal/ui/words"
)

func (a *app) rolloutReportCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "report VERSION",
		Short: "Report on a version that passed its rollout, or was rolled back",
		Long: `For a version that passed, gives what an auditor asks for: who published, started and approved it, the gate's criteria,
each wave's evidence, and every waiver.
For one that was rolled back, gives what a corrective-action report asks for: who decided on what evidence, which lines ran it
for how long, and how many parts it passed and how many are suspect in each plant. The control room has both as pages to print.`,
		Example: "  kestrel rollout report v2",
		Args:    arguments(1, 1),
		RunE: a.onVersion(func(ctx context.Context, hq *hqclient.Client, v plan.Version, _ []string) error {
			report, err := hq.Report(ctx, v)
			if rpc.StatusOf(err) == http.StatusBadRequest {
				release, noRelease := hq.ReleaseReport(ctx, v)
				if noRelease != nil {
					return fmt.Errorf("%w; %s", noRelease, err.Error())
				}
				return a.show(release, func(p *page) { drawReleaseReport(p, release) })
			}
			if err != nil {
				return err
			}
			return a.show(report, func(p *page) { drawRollbackReport(p, report) })
		}),
	}
}

func asOf(made time.Time) span {
	return faint.of("  as of %s; times are in %s", localTime(made), made.Local().Format("MST (UTC-07:00)"))
}

func drawReleaseReport(p *page, r api.ReleaseReport) {
	p.line(strong.of("Release of %s", r.Model.Version), asOf(r.Made))
	var rows [][]span
	for _, fact := range words.Release(r, localTime) {
		rows = append(rows, []span{faint.of("%s", fact.Name), plain.of("%s", fact.Text)})
	}
	p.table("  ", rows)
	p.gap()
	p.line(strong.of("Rollout file"))
	for line := range strings.SplitSeq(strings.TrimSpace(r.File), "\n") {
		p.line(plain.of("  %s", line))
	}
	for _, e := range r.Evidence() {
		drawEvidence(p, r.Model.Version, *e)
	}
	if len(r.Quality) > 0 {
		p.gap()
		drawQuality(p, r.Quality, false)
	}
	p.gap()
	p.line(strong.of("What happened"))
	drawHistory(p, r.Events)
}

func drawRollbackReport(p *page, r api.Report) {
	p.line(strong.of("Rollback of %s", r.Version()), asOf(r.Made))
	model := "published in a history that HQ has lost"
	if !r.Model.Published.IsZero() {
		model = fmt.Sprintf("published %s by %s", localTime(r.Model.Published), r.Model.By)
	}
	if r.Model.Version != "" {
		model = fmt.Sprintf("%s, %s", r.Model.Digest, model)
	}
	rows := [][]span{
		{faint.of("Model"), plain.of("%s", model)},
		{faint.of("Withdrawn"), plain.of("%s by %s", words.Withdrawal(r, localTime), words.Decider(r))},
		{faint.of("Reason"), plain.of("%s", cmp.Or(r.Decision.Reason, "none was given"))},
		{faint.of("Containment"), noted(words.Containment(r))},
		{faint.of("Parts"), noted(words.Exposure(r))},
	}
	p.table("  ", rows)
	drawStragglers(p, r.Rollback, math.MaxInt)
	drawTakenOff(p, r.Rollback)
	drawServices(p, r)
	if len(r.Quality) > 0 {
		p.gap()
		drawQuality(p, r.Quality, false)
	}
	p.gap()
	for _, sentence := range words.Grounds(r, localTime) {
		p.line(plain.of("%s", sentence))
	}
	if e := cmp.Or(r.LastJudged, r.Decision).Evidence; e != nil {
		drawEvidence(p, r.Version(), *e)
	}
	p.gap()
	p.line(strong.of("What happened"))
	drawHistory(p, r.Events)
}

func drawServices(p *page, r api.Report) {
	if len(r.Plants) == 0 {
		return
	}
	row := func(t tone, name string, s api.Service, open bool) []span {
		from, note := "-", span{}
		if !s.From.IsZero() {
			from = localTime(s.From)
		}
		if s.Incomplete {
			note = alarm.of("incomplete")
		} else if open {
			note = wary.of("may rise")
		}
		passed, suspect := words.Parts(s.Passed, s.Incomplete), words.Parts(s.Suspect, s.Incomplete)
		return []span{t.of("%s", name), t.of("%s", from), t.of("%s", words.Minutes(s.Minutes)), t.of("%s", passed), t.of("%s", suspect), note}
	}
	rows := [][]span{header("WHERE", "NOT BEFORE", "RAN FOR", "PASSED", "SUSPECT")}
	for _, plant := range r.Plants {
		rows = append(rows, row(strong, string(plant.ID), plant.Service, plant.Open))
		for _, line := range plant.Lines {
			rows = append(rows, row(plain, "  "+words.ReportLine(line), line.Service, false))
		}
	}
	for _, id := range r.Unreported {
		rows = append(rows, row(strong, string(id), api.Service{Incomplete: true}, false))
	}
	p.gap()
	p.table("", rows)
	p.line(faint.of("%s", strings.ReplaceAll(words.ReportCaveat, "VERSION", string(r.Version()))))
}
