package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/ui/words"
)

func (a *app) qualityCommand() *cobra.Command {
	var q api.QualityQuery
	var by []string
	var asCSV bool
	cmd := &cobra.Command{
		Use:   "quality [VERSION]",
		Short: "Show recall and false rejects over time",
		Long: `Shows each version's audited recall, during its rollout and after, and compares it with the version before on the
defects that either caught, and on false rejects.
--csv and -o json give the counts and 95% intervals too. Older periods are longer.`,
		Example: `  kestrel quality v2 --every 1h
  kestrel quality v2 --by plant --every all
  kestrel quality --by plant,class --csv > quality.csv`,
		Args: arguments(0, 1),
	}
	cmd.Flags().StringVar((*string)(&q.Plant), "plant", "", "only this plant")
	cmd.Flags().StringVar(&q.Model, "model", "", "only the versions of this model `name`")
	cmd.Flags().StringSliceVar(&by, "by", nil, "a row for each `plant`, each class, or both")
	cmd.Flags().StringVar(&q.Every, "every", "", "join periods to this `length`, such as 1h or 7d, or all")
	cmd.Flags().BoolVar(&asCSV, "csv", false, "print CSV, with times in UTC")
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) (err error) {
		if len(args) > 0 {
			if q.Version, err = plan.ParseVersion(args[0]); err != nil {
				return badInput(err)
			}
		}
		for _, what := range by {
			q.ByPlant, q.ByClass = q.ByPlant || what == "plant", q.ByClass || what == "class"
			if what != "plant" && what != "class" {
				return badInput(fmt.Errorf("--by takes plant, class, or plant,class, and not %.80q", what))
			}
		}
		if asCSV && a.wantsJSON() {
			return badInput(errors.New("give either --csv or -o json"))
		}
		rows, err := hq.Quality(ctx, q)
		switch {
		case err != nil:
			return err
		case asCSV:
			return api.WriteQualityCSV(a.stdout, rows)
		}
		return a.show(rows, func(p *page) { drawQuality(p, rows, q.ByClass) })
	})
	return cmd
}

func drawQuality(p *page, rows []api.Quality, byClass bool) {
	if len(rows) == 0 && byClass {
		p.line(plain.of("No label has named a class of defect. The fleet file's classes lists those that may be named."))
		return
	}
	if len(rows) == 0 {
		p.line(plain.of("No plant has sent counts. They come while a version is on trial, and after that while the one before it gives second opinions."))
		return
	}
	rate := func(i *gate.Interval) string {
		if i == nil {
			return "-"
		}
		return words.Percent(i.Value)
	}
	// Audits do not tell classes apart.
	audited := func(text string) string {
		if byClass {
			return ""
		}
		return text
	}
	table := [][]span{header("VERSION", "STAGE", "FROM", "FOR", "WHERE", "CLASS", audited("AUDITED RECALL"), "DEFECTS", "OF CAUGHT", "BEFORE", "FALSE REJECTS", "BEFORE")}
	for _, r := range rows {
		recall := "no audits"
		if r.AuditedRecall != nil {
			recall = rate(r.AuditedRecall)
		}
		table = append(table, cells(r.Version, r.Stage, localTime(r.From), words.Duration(r.To.Sub(r.From).Round(time.Minute)), r.Scope, cmp.Or(r.Class, "all"),
			audited(recall), fmt.Sprintf("%.0f", r.Defects), rate(r.Recall), rate(r.OldRecall), rate(r.FalseRejects), rate(r.OldFalseRejects)))
	}
	switch {
	case byClass:
		p.line(wary.of("Audited recall is not kept by class. These figures leave out the defects that both versions miss."))
	case !slices.ContainsFunc(rows, func(r api.Quality) bool { return r.AuditedRecall != nil }):
		p.line(wary.of("%s", words.NoAudits))
	}
	p.gap()
	p.table("", table)
	p.gap()
	p.line(faint.of("BEFORE is the version before, on the same parts. %s", words.QualityCaveat))
}
