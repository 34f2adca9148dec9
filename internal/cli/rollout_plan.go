package cli

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/platform/yamlfile"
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
			preview, err := hq.Preview(ctx, file)
			if err != nil {
				return err
			}
			return a.show(preview, func(p *page) { drawPreview(p, preview) })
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
			plain.of("%d", w.Lines), plain.of("%d", w.Nodes), defectsNeeded(w), plain.of("%s", words.Estimate(w.Seconds)),
			plain.of("%s on %s", prose.Count(w.RequiredNodes, "node"), prose.List(w.RequiredLines, 4)),
		})
	}
	p.table("", rows)
	p.line(faint.of("DEFECTS NEEDED counts labelled defects, for a candidate as good as the incumbent."))
	if r := v.References; r.Defects > 0 {
		p.line(faint.of("%d of %s can pass on reference images, which takes about %d defective ones. A plant whose lines all do needs no labels of its own.",
			r.Lines, prose.Count(r.Of, "line"), r.Defects))
	}
	if seconds := total(v.Waves); seconds != nil {
		p.line(plain.of("All waves take %s, once the plants have the model.", words.Estimate(seconds)))
	}
	if !v.Measured {
		p.line(faint.of("No rollout has measured the label rates yet. Once this one runs, kestrel rollout explain gives the time."))
	}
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

// total returns the time of all waves, or nil if that of one is unknown.
func total(waves []api.WavePreview) *float64 {
	var sum float64
	for _, w := range waves {
		if w.Seconds == nil {
			return nil
		}
		sum += *w.Seconds
	}
	return &sum
}

func defectsNeeded(w api.WavePreview) span {
	if w.Defects == 0 {
		return faint.of("no more")
	}
	return plain.of("~%d", w.Defects)
}

// drawGate uses the names and notation of a rollout file.
func drawGate(p *page, c api.Criteria) {
	limit := func(x *float64) any {
		if x == nil {
			return "off"
		}
		return *x
	}
	row := func(name string, value any) []span { return []span{plain.of("%s:", name), plain.of("%v", value)} }
	p.gap()
	p.line(strong.of("Gate after every wave"))
	p.table("  ", [][]span{
		row("min_soak", yamlfile.FormatDuration(time.Duration(math.Round(c.MinSoak*float64(time.Second))))),
		row("min_labelled_defects", c.MinLabelledDefects),
		row("confidence", c.Confidence),
		row("max_recall_drop", limit(c.MaxRecallDrop)),
		row("min_recall", limit(c.MinRecall)),
		row("max_false_reject_rate", limit(c.MaxFalseRejectRate)),
		row("max_false_reject_rise", limit(c.MaxFalseRejectRise)),
		row("max_late_fraction", limit(c.MaxLateFraction)),
	})
}

// drawLimits shows every limit that the gate applies, including those that follow from the file's.
func drawLimits(p *page, rules []gate.Rule) {
	pair := func(wave, stratum float64) span {
		if wave == 0 {
			return faint.of("-")
		}
		return plain.of("%.3g%% / %.3g%%", 100*wave, 100*stratum)
	}
	rows := [][]span{header("HARM", "PASSES IF PROVEN BELOW", "IF PROVEN ABOVE", "THEN")}
	for _, r := range rules {
		rows = append(rows, []span{
			plain.of("%s", words.Harm(r.Criterion)), pair(r.Wave.Pass, r.Stratum.Pass), pair(r.Wave.Fail, r.Stratum.Fail), plain.of("%s", words.Consequence(r)),
		})
	}
	p.gap()
	p.line(strong.of("Limits"), faint.of("  for the whole wave / for one line or plant"))
	p.table("  ", rows)
	if slices.ContainsFunc(rules, func(r gate.Rule) bool { return r.Criterion == gate.RecallDrop }) {
		p.line(faint.of("  Tripwire, without labels: a line or plant goes back to shadow if the new version %s,", plan.GroundPassesRejects.Words("")))
		p.line(faint.of("  or %s.", plan.GroundExtraRejects.Words("")))
	}
}

// drawLinks gives one row to all plants whose links are alike.
func drawLinks(p *page, links []api.LinkPreview) {
	var times []string
	plants := map[string][]string{}
	for _, link := range links {
		time := "unknown until a download has taken a few seconds, or the fleet file gives link_rate"
		if link.Rate > 0 {
			time = fmt.Sprintf("%s at %.4g Mbps", words.Seconds(link.Seconds), float64(link.Rate)/1e6)
			if link.Measured {
				time += ", as last measured"
			}
		}
		if plants[time] == nil {
			times = append(times, time)
		}
		plants[time] = append(plants[time], string(link.Plant))
	}
	var rows [][]span
	for _, time := range times {
		rows = append(rows, []span{plain.of("%s", prose.List(plants[time], 6)), plain.of("%s", time)})
	}
	p.gap()
	p.line(strong.of("Time on each plant's link"))
	p.table("  ", rows)
}
