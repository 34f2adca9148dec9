package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"kestrel/internal/node/runtime"
	"kestrel/internal/ui/words"
)

// sizeFlag is a flag such as 600MB.
type sizeFlag int64

func (s *sizeFlag) String() string { return words.Size(int64(*s)) }
func (s *sizeFlag) Type() string   { return "size" }

func (s *sizeFlag) Set(text string) error {
	n, err := humanize.ParseBytes(text)
	if err != nil || n > 64e9 {
		return errors.New("use a size such as 150kB or 600MB, up to 64GB")
	}
	*s = sizeFlag(n)
	return nil
}

func (a *app) labModelCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "model DIR",
		Short:   "Write a simulated model: random weights, and a model.json that says how well it judges",
		Example: "  kestrel lab model ./bad --size 600MB --recall 0.8",
		Args:    arguments(1, 1),
	}
	sim, size := runtime.DefaultSim(), sizeFlag(1e6)
	cmd.Flags().Var(&size, "size", "the size of the weights")
	cmd.Flags().StringVar(&sim.Seed, "seed", "", "any `text`, which decides the weights and the verdicts (default random)")
	cmd.Flags().Float64Var(&sim.Recall, "recall", sim.Recall, "the share of defective parts that it rejects")
	cmd.Flags().Float64Var(&sim.FalseRejectRate, "false-reject-rate", sim.FalseRejectRate, "the share of good parts that it rejects")
	cmd.Flags().IntVar(&sim.LoadMS, "load-ms", 0, "the least time that loading takes")
	cmd.Flags().IntVar(&sim.JudgeMS, "judge-ms", 0, "the least time that a verdict takes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if !cmd.Flags().Changed("seed") {
			sim.Seed = rand.Text()[:10]
		}
		if err := runtime.WriteSim(args[0], sim, int64(size)); err != nil {
			if _, fromDisk := errors.AsType[*fs.PathError](err); fromDisk {
				return err
			}
			return badInput(err)
		}
		return a.print(map[string]any{"dir": args[0], "size": size, "model": sim}, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %s: %s, recall %g, false reject rate %g.\n", args[0], &size, sim.Recall, sim.FalseRejectRate)
		})
	}
	return cmd
}
