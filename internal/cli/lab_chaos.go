package cli

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/lab/chaos"
)

func (a *app) labChaosCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "chaos",
		Short:   "Run a small fleet through random faults, under traffic and racing operators, and check every promise",
		Example: "  kestrel lab chaos --seed 1 --duration 5m",
		Args:    arguments(0, 0),
	}
	options := chaos.Options{Logf: a.progressf}
	cmd.Flags().Uint64Var(&options.Seed, "seed", 0, "decides the faults; an odd one runs 3 replicas, an even one 5 (default random)")
	cmd.Flags().DurationVar(&options.Duration, "duration", 2*time.Minute, "for how long new storms of faults begin")
	cmd.Flags().StringVar(&options.Dir, "dir", "", "the `folder` in which to make the run's (default $TMPDIR)")
	cmd.RunE = func(cmd *cobra.Command, _ []string) (err error) {
		if !cmd.Flags().Changed("seed") {
			options.Seed = rand.Uint64N(1e6)
		}
		if options.Binary, err = os.Executable(); err != nil {
			return err
		}
		result, err := chaos.Run(cmd.Context(), options)
		if err != nil {
			return err
		}
		if err := a.print(result, func(w io.Writer) { writeChaos(w, result) }); err != nil || result.Passed() {
			return err
		}
		return fmt.Errorf("seed %d did not pass; the record and every machine's files are in %s", result.Seed, result.Kept)
	}
	return cmd
}

func writeChaos(w io.Writer, result chaos.Result) {
	var faults []string
	for _, kind := range slices.Sorted(maps.Keys(result.Faults)) {
		faults = append(faults, fmt.Sprintf("%s %d", kind, result.Faults[kind]))
	}
	fmt.Fprintf(w, "seed %d, %d replicas, %d storms: %s\n", result.Seed, result.Replicas, result.Storms, strings.Join(faults, ", "))
	for _, f := range result.Findings {
		outcome := "held"
		if f.Breaches > 0 {
			outcome = "BREACHED"
		} else if !f.Kept() {
			outcome = "UNTESTED"
		}
		fmt.Fprintf(w, "%-8s  %s: %s\n", outcome, f.Promise, f.Checked)
		for _, example := range f.Examples {
			fmt.Fprintf(w, "            %s\n", example)
		}
		if more := f.Breaches - len(f.Examples); more > 0 {
			fmt.Fprintf(w, "            and %d more\n", more)
		}
		for _, what := range f.Untested {
			fmt.Fprintf(w, "            the run had no %s\n", what)
		}
	}
	if result.Trouble != "" {
		fmt.Fprintf(w, "FAILED    %s\n", result.Trouble)
	}
}
