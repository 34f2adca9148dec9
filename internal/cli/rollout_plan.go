package cli

import (
	"context"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/gate"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

func (a *app) rolloutPlanCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "plan FILE",
		Short:   "Show what a rollout would do, and change nothing",
		Long:    "Shows the waves, the required and refused lines, the whole gate with its defaults, and the time on each plant's link.",
		Example: "  kestrel rollout plan rollout.yaml",
		Args:    arguments(1, 1),
		RunE: a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
			file, err := readRolloutFile(args[0])
			if err != nil {
				return err
			}
			return showing(a, drawPreview)(hq.Preview(ctx, file))
		}),
	}
}

func drawPreview(p *page, v api.Preview) {
	p.line(strong.of("Plan for %s", v.Version), plain.of("  %s in %s", words.Size(v.Size), prose.Count(len(v.Waves), "wave")))
	p.gap()
	rows := [][]span{header("WAVE", "ON", "", "LINES", "NODES", "DEFECTS NEEDED", "TAKES", "REQUIRED")}
	for i, w := range v.Waves {
		rows = append(rows, []span{
			plain.of("%d", i+1), plain.of("%s", prose.List(w.On, 4)), faint.of("%s", words.WaveKind(w.Shadow, w.Approve)),
			plain.of("%d", w.Lines), plain.of("%d", w.Nodes), plain.of("%s", words.DefectsNeeded(w)), plain.of("%s", words.Estimate(w.Seconds)),
			plain.of("%s on %s", prose.Count(w.RequiredNodes, "node"), prose.List(w.RequiredLines, 4)),
		})
	}
	p.table("", rows)
	for _, note := range words.PlanNotes(v) {
		p.line(faint.of("%s", note))
	}
	drawVariants(p, v.Variants)
	drawSchedule(p, v.Waves)
	drawGate(p, v.Gate)
	drawLimits(p, v.Gate.Rules)
	drawLinks(p, v.Links)
	if len(v.Refused)+len(v.LeftOut)+len(v.Warnings) > 0 {
		p.gap()
	}
	drawSection(p, alarm.of("Lines that would refuse the swap"), v.Refused, len(v.Refused))
	drawSection(p, wary.of("Nodes that no gate would wait for"), v.LeftOut, shownPlants)
	for _, warning := range v.Warnings {
		p.line(wary.of("Warning: %s", warning))
	}
}

func drawGate(p *page, c api.Criteria) {
	var rows [][]span
	for _, setting := range words.Gate(c) {
		rows = append(rows, cells(setting.Name+":", setting.Value))
	}
	p.section(rows, strong.of("Gate after every wave"))
}

func drawLimits(p *page, rules []gate.Rule) {
	rows := [][]span{header("HARM", "PASSES IF PROVEN BELOW", "IF PROVEN ABOVE", "THEN")}
	for _, limit := range words.Limits(rules) {
		rows = append(rows, cells(limit.Harm, limit.Pass, limit.Fail, limit.Then))
	}
	p.section(rows, strong.of("Limits"), faint.of("  for the whole wave / for one line or plant"))
	if alarm := words.DisagreementAlarm(rules); alarm != "" {
		p.line(faint.of("  %s", alarm))
	}
}

func drawLinks(p *page, links []api.LinkPreview) {
	var rows [][]span
	for _, link := range words.LinkTimes(links) {
		rows = append(rows, cells(prose.List(link.Plants, 6), link.Time))
	}
	p.section(rows, strong.of("Time on each plant's link"))
}
