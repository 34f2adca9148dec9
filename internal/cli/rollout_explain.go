package cli

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

// shownLines is how many lines an explanation lists for people. They come with the lowest recall first.
const shownLines = 15

func (a *app) rolloutExplainCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "explain VERSION",
		Short: "Show the evidence behind a rollout's gate",
		Long: `Shows both versions' recall and false rejects with 95% intervals, by plant and line; how far each test has come;
what each line's promotion rests on; what is still missing and roughly how long that will take;
or why the rollout ended.`,
		Example: "  kestrel rollout explain v2",
		Args:    arguments(1, 1),
		RunE: a.onVersion(func(ctx context.Context, hq *hqclient.Client, v plan.Version, _ []string) error {
			return showing(a, drawExplanation)(hq.Explain(ctx, v))
		}),
	}
}

func drawExplanation(p *page, e api.Explanation) {
	drawRollout(p, e.RolloutStatus)
	if !strings.Contains(e.Reason, e.GateReason) {
		p.line(plain.of("  the counts say: %s", e.GateReason))
	}
	drawVariants(p, e.Variants)
	if e.Evidence != nil {
		drawEvidence(p, e.Version, *e.Evidence)
	}
	if e.State.Active() {
		drawNeeds(p, e)
	}
	p.gap()
	p.line(strong.of("Decisions"))
	drawHistory(p, e.Decisions)
}

func drawNeeds(p *page, e api.Explanation) {
	soak := fmt.Sprintf("soaked %s of %s", words.Seconds(e.Soaked), words.Seconds(e.Soak))
	if e.Soaked >= e.Soak {
		soak = "min_soak is over"
	}
	p.gap()
	p.line(strong.of("Still needed"), plain.of("  time left in this wave: %s; %s", words.Estimate(e.Remaining), soak))
	if e.Evidence == nil {
		return
	}
	var rows [][]span
	for _, f := range append([]gate.Finding{e.Evidence.Whole}, e.Evidence.Strata...) {
		name := plain.of("%s", words.Stratum(f.Scope))
		if i := slices.IndexFunc(e.Missing, func(m api.Shortfall) bool { return m.Scope == f.Scope }); i >= 0 {
			rows = append(rows, []span{name, plain.of("%s", shortfall(e.Missing[i], f.Lacks))})
		} else if f.Lacks != "" {
			rows = append(rows, []span{name, plain.of("%s", f.Lacks)})
		}
	}
	p.table("  ", rows)
}

// shortfall gives the time that the missing labels will take, or else what stands in their way.
func shortfall(m api.Shortfall, lacks string) string {
	text := fmt.Sprintf("~%d more labelled defects", m.Defects)
	if m.Defects == 1 {
		text = "~1 more labelled defect"
	}
	switch {
	case m.Seconds != nil:
		return fmt.Sprintf("%s, which takes %s at %.0f an hour", text, words.Estimate(m.Seconds), math.Ceil(m.PerHour))
	case lacks == "" || strings.Contains(lacks, "more labelled defect"):
		return text + ", at a rate that is not known yet"
	}
	return text + ": it " + lacks
}

func drawEvidence(p *page, candidate plan.Version, e gate.Evidence) {
	p.gap()
	if e.Wave == 0 {
		p.line(strong.of("%s", words.EvidenceTitle(e)))
		p.line(plain.of("  %s", words.WatchEvidence(candidate, e)))
		return
	}
	p.line(strong.of("%s", words.EvidenceTitle(e)), faint.of("  percentages, with 95%% intervals; OLD is the baseline, on the same parts"))
	for _, alert := range e.Alerts {
		p.line(alarm.of("  %s", alert))
	}
	drawRates(p, candidate, words.Rates(e, shownLines))
	if len(e.Lines) > shownLines {
		p.line(faint.of("  and %d lines with higher recall: -o json has all", len(e.Lines)-shownLines))
	}
	drawClasses(p, e.Classes)
	drawReferenceFindings(p, e.References)
	drawTests(p, e)
	drawBases(p, e.Bases)
}

func drawClasses(p *page, classes []gate.Class) {
	if len(classes) == 0 {
		return
	}
	rows := [][]span{header("CLASS", "DEFECTS", "ONLY OLD CAUGHT", "ONLY NEW CAUGHT")}
	for _, c := range classes {
		rows = append(rows, []span{plain.of("%s", c.Name), plain.of("%d", c.Defects), plain.of("%d", c.Lost), plain.of("%d", c.Gained)})
	}
	p.gap()
	p.table("  ", rows)
}

func drawReferenceFindings(p *page, found *gate.ReferenceFindings) {
	if found == nil {
		return
	}
	rows := [][]span{header("REFERENCES", "DEFECTS", "ONLY OLD CAUGHT", "ONLY NEW CAUGHT", "GOOD", "ONLY OLD REJECTED", "ONLY NEW REJECTED", "")}
	for _, f := range append([]gate.ReferenceFinding{found.Whole}, found.Worst...) {
		d, g := f.Defective, f.Good
		row := cells(words.ReferenceScope(f), d.Total(), d.OnlyBaseline, d.OnlyCandidate, g.Total(), g.OnlyBaseline, g.OnlyCandidate)
		rows = append(rows, append(row, noted(words.ReferenceResult(found, f))))
	}
	p.gap()
	p.table("  ", rows)
}

func drawBases(p *page, bases []gate.Basis) {
	if len(bases) == 0 {
		return
	}
	p.gap()
	p.line(strong.of("Each line's promotion"))
	for _, b := range bases {
		what := plain.of("  %s: ", b.Words)
		if b.NeedsPerson {
			what = alarm.of("  %s: ", b.Words)
		}
		p.line(what, plain.of("%s", prose.List(b.Lines, shownLines)))
	}
	if slices.ContainsFunc(bases, func(b gate.Basis) bool { return len(b.Lines) > shownLines }) {
		p.line(faint.of("  -o json names every line"))
	}
}

func drawRates(p *page, candidate plan.Version, rates []gate.Rates) {
	rows := [][]span{header("SCOPE", "PARTS", "LABELS", "DEFECTS", "RECALL "+string(candidate), "RECALL OLD", "FALSE REJ. "+string(candidate), "FALSE REJ. OLD")}
	partial := false
	for _, r := range rates {
		name := words.Stratum(r.Scope)
		if r.OfCaught && r.Candidate.Recall != nil {
			name, partial = name+" *", true
		}
		rows = append(rows, []span{
			plain.of("%s", name), plain.of("%d", r.Judged), plain.of("%d", r.Labelled), plain.of("%d", r.LabelledDefects),
			interval(r.Candidate.Recall), interval(r.Baseline.Recall), interval(r.Candidate.FalseRejects), interval(r.Baseline.FalseRejects),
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
	rows := [][]span{header("TEST", "SCOPE", "SO FAR", "", "")}
	for _, f := range words.Findings(e) {
		rows = append(rows, []span{
			plain.of("%s", f.Criterion), plain.of("%s", words.Stratum(f.Scope)), plain.of("%s", words.Percent(f.Harm)),
			faint.of("%s", words.Harm(f.Criterion)), noted(words.Test(f.Test)),
		})
	}
	if len(rows) > 1 {
		p.gap()
		p.table("  ", rows)
	}
}
