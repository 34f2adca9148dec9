package cli

import (
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/lab/products"
	"kestrel/internal/platform/prose"
)

func (a *app) labProductsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "products",
		Short:   "Run many rollouts at once in a fleet with many model names, and check their ends and every verdict",
		Example: "  kestrel lab products\n  kestrel lab products --plants 2 --lines 4 --names 300 --rollouts 12",
		Args:    arguments(0, 0),
	}
	o, flags := products.Options{Logf: a.progressf}, cmd.Flags()
	flags.IntVar(&o.Plants, "plants", 4, "the number of plants")
	flags.IntVar(&o.Lines, "lines", 24, "the number of lines in all plants together, of two nodes each")
	flags.IntVar(&o.Names, "names", 2000, "the number of model names")
	flags.IntVar(&o.Listed, "listed", 100, "how many of them each line lists")
	flags.IntVar(&o.Cameras, "cameras", 8, "the most that a line uses at a time")
	flags.IntVar(&o.Rollouts, "rollouts", 100, "the number of rollouts; every fourth is of a bad version")
	flags.Float64Var(&o.Rate, "rate", 20, "the mean of the parts a second at a line's busiest camera")
	flags.DurationVar(&o.MeanRun, "changeover", 2*time.Minute, "the mean time between a camera's changeovers, which end after three times that")
	flags.DurationVar(&o.Timeout, "timeout", time.Hour, "how long the rollouts may take")
	flags.StringVar(&o.Dir, "dir", "", "the `folder` in which to make the run's (default $TMPDIR)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if o.Binary, err = os.Executable(); err != nil {
			return err
		}
		result, err := products.Run(cmd.Context(), o)
		if err != nil {
			return err
		}
		return a.print(result, func(w io.Writer) { writeProducts(w, o, result) })
	}
	return cmd
}

func writeProducts(w io.Writer, o products.Options, result products.Result) {
	fmt.Fprintf(w, "%d names on %s, up to %s at once\n", o.Names, prose.Count(o.Lines, "line"), prose.Count(result.AtOnce, "rollout"))
	ends := func(kind, how string, times []time.Duration) {
		if sorted := slices.Sorted(slices.Values(times)); len(sorted) > 0 {
			median, slowest := sorted[len(sorted)/2].Round(time.Second), sorted[len(sorted)-1].Round(time.Second)
			fmt.Fprintf(w, "%s %s: the median in %v, the slowest in %v\n", prose.Count(len(times), kind+" version"), how, median, slowest)
		}
	}
	ends("good", "shipped", result.Shipped)
	ends("bad", "stopped", result.Stopped)
	c := result.Changeovers
	fmt.Fprintf(w, "%d runs of a product began prepared, and no line refused a part of theirs\n", c.Prepared)
	fmt.Fprintf(w, "%d began unprepared (%d announced in vain), and lost %s; the slowest was judged after %v\n",
		c.Unprepared, c.Refused, prose.Count(c.Missed, "part"), c.Slowest.Round(time.Millisecond))
	fmt.Fprintf(w, "%d verdicts checked, no breach; %s ran out of time\n", result.Verdicts, prose.Count(result.TimedOut, "part"))
}
