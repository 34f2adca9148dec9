package cli

import (
	"errors"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"kestrel/internal/lab/gatebench"
)

const mostGateRuns = 1_000_000

func (a *app) benchGateCommand() *cobra.Command {
	o := gatebench.Options{Workers: runtime.GOMAXPROCS(0)}
	cmd := &cobra.Command{
		Use: "gate", Short: "Measure how often and how soon the gate decides rightly, on simulated parts", Args: arguments(0, 0),
		Example: "  kestrel lab bench gate --runs 1000 --match 0.96",
	}
	cmd.Flags().IntVar(&o.Runs, "runs", 200, "runs of each case")
	cmd.Flags().Uint64Var(&o.Seed, "seed", 1, "the same seed gives the same figures")
	cmd.Flags().StringVar(&o.Match, "match", "", "run only the cases whose name holds this text")
	cmd.Flags().BoolVar(&o.Calibrated, "calibrated", false, "use models that are fitted to real ones: recall 0.52, and equal ones disagree on 11% of defects")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if o.Runs < 1 || o.Runs > mostGateRuns {
			return badInput(fmt.Errorf("--runs must be from 1 to %d", mostGateRuns))
		}
		// The runs keep little and drop much, so at the usual pace the collector would take a third of the time.
		defer debug.SetGCPercent(debug.SetGCPercent(200))
		var results []gatebench.Result
		err := gatebench.Run(cmd.Context(), o, func(r gatebench.Result) {
			a.notef("done: %s\n", r.Case)
			results = append(results, r)
		})
		if err != nil {
			return err
		}
		if len(results) == 0 {
			return badInput(errors.New("no case has a name that holds the text of --match"))
		}
		return a.show(results, func(p *page) { drawGateResults(p, results) })
	}
	return cmd
}

func drawGateResults(p *page, results []gatebench.Result) {
	rows := [][]span{header("CASE", "FIGURE", "KESTREL", "THRESHOLD GATE", "TARGET", "")}
	missed := 0
	for _, r := range results {
		figure := func(v *float64) span {
			if v == nil {
				return faint.of("-")
			}
			return plain.of("%.4g%s", *v, r.Unit)
		}
		note := plain.of("")
		if r.Missed {
			note, missed = alarm.of("missed"), missed+1
		}
		rows = append(rows, []span{plain.of("%s", r.Case), plain.of("%s", r.Figure), figure(r.Paired), figure(r.Threshold), figure(r.Target), note})
	}
	p.table("", rows)
	p.line(strong.of("targets missed: %d", missed))
}
