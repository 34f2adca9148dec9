package cli

import (
	"context"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/status"
	"kestrel/internal/words"
)

// shownLines is how many lines an explanation lists for people. They come with the lowest recall first.
const shownLines = 15

func (a *app) rolloutExplainCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "explain VERSION",
		Short: "Show the evidence behind a rollout's gate",
		Long: `Shows both versions' recall and false rejects with 95% intervals, by plant and line; how far each test has come;
what is still missing and roughly how long that will take; or why the rollout ended.`,
		Example: "  kestrel rollout explain v2",
		Args:    arguments(1, 1),
		RunE: a.onVersion(func(ctx context.Context, hq *api.Client, v plan.Version, _ []string) error {
			explanation, err := hq.Explain(ctx, v)
			if err != nil {
				return err
			}
			return a.show(explanation, func(p *page) { drawExplanation(p, explanation) })
		}),
	}
}

func drawExplanation(p *page, e status.Explanation) {
	drawRollout(p, e.RolloutStatus)
	if e.GateReason != "" && e.GateReason != e.Reason {
		p.line(plain.of("  the counts say: %s", e.GateReason))
	}
	if e.Evidence != nil {
		drawEvidence(p, e.Version, *e.Evidence)
	}
	if e.State.Active() {
		p.gap()
		p.line(strong.of("Still needed"), plain.of("  time left in this wave: %s; soaked %s of %s",
			words.Estimate(e.Remaining), words.Seconds(e.Soaked), words.Duration(e.Gate.MinSoak)))
		var rows [][]span
		for _, m := range e.Missing {
			rows = append(rows, []span{
				plain.of("%s", words.Stratum(m.Scope)), plain.of("~%d more labelled defects", m.Defects),
				plain.of("%.0f an hour", m.PerHour), plain.of("time: %s", words.Estimate(m.Seconds)),
			})
		}
		p.table("  ", rows)
	}
	p.gap()
	p.line(strong.of("Decisions"))
	drawHistory(p, e.Decisions)
}

func drawEvidence(p *page, candidate plan.Version, e gate.Evidence) {
	p.gap()
	p.line(strong.of("Evidence of wave %d", e.Wave), faint.of("  percentages, with 95%% intervals"))
	for _, alert := range e.Alerts {
		p.line(alarm.of("  %s", alert))
	}
	drawRates(p, candidate, words.Rates(e, shownLines))
	if len(e.Lines) > shownLines {
		p.line(faint.of("  and %d lines with higher recall: -o json has all", len(e.Lines)-shownLines))
	}
	drawTests(p, e)
}

func drawRates(p *page, candidate plan.Version, rates []gate.Rates) {
	rows := [][]span{header("SCOPE", "PARTS", "DEFECTS", "RECALL "+string(candidate), "INCUMBENT", "FALSE REJECTS "+string(candidate), "INCUMBENT")}
	partial := false
	for _, r := range rates {
		name := words.Stratum(r.Scope)
		if r.OfCaught {
			name, partial = name+" *", true
		}
		rows = append(rows, []span{
			plain.of("%s", name), plain.of("%d", r.Judged), plain.of("%d", r.LabelledDefects),
			interval(r.Candidate.Recall), interval(r.Incumbent.Recall), interval(r.Candidate.FalseRejects), interval(r.Incumbent.FalseRejects),
		})
	}
	p.table("  ", rows)
	if partial {
		p.line(faint.of("  * %s", words.OfCaught))
	}
}

func interval(i *gate.Interval) span {
	if i == nil {
		return faint.of("-")
	}
	return plain.of("%s", words.Interval(*i))
}

func drawTests(p *page, e gate.Evidence) {
	rows := [][]span{header("TEST", "SCOPE", "HARM", "")}
	for _, f := range words.Findings(e) {
		rows = append(rows, []span{
			plain.of("%s", f.Criterion), plain.of("%s", words.Stratum(f.Scope)), plain.of("%s", words.Percent(f.Harm)), noted(words.Test(f.Test)),
		})
	}
	if len(rows) > 1 {
		p.gap()
		p.table("  ", rows)
	}
}
