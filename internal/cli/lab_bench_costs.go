package cli

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/lab/bench"
	"kestrel/internal/ui/words"
)

func (a *app) benchCommandsCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "commands",
		Short:   "Time commands, API calls and pages, with a fleet and years of history",
		Long:    "The first plant is real. The others are played by the benchmark, which enrols their machines and sends their reports.",
		Example: "  kestrel lab bench commands --plants 240 --nodes 30000 --weeks 260",
		Args:    arguments(0, 0),
	}
	b := bench.Commands{Setup: bench.Setup{Plants: 3, Nodes: 30, Size: 1e6}}
	a.benchFlags(cmd, &b.Setup)
	cmd.Flags().IntVar(&b.Weeks, "weeks", 1, "the length of the history, with a rollout a week")
	cmd.Flags().IntVar(&b.Runs, "runs", 3, "how often to make each call")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		result, err := b.Run(cmd.Context())
		if err != nil {
			return err
		}
		return a.show(result, func(p *page) {
			rows := [][]span{header("CALL", "MEDIAN MS", "WORST MS")}
			for _, t := range result.Timings {
				rows = append(rows, cells(t.Name, fmt.Sprintf("%9.1f", t.Median()), fmt.Sprintf("%8.1f", slices.Max(t.MS))))
			}
			p.table("", rows)
			p.line(plain.of("%d nodes in %d plants, %d entries of history, a backup of %.1f MB", b.Nodes, b.Plants, result.Entries, result.BackupMB))
			p.line(plain.of("HQ's leader meanwhile: %v", result.Leader))
		})
	}
	return cmd
}

func (a *app) benchLeaderCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "leader",
		Short:   "Measure HQ's leader through a rollout, the watch and a rollback, with a page open and metrics scraped",
		Long:    "The first plant is real. The others are played by the benchmark, which enrols their machines and sends their reports.",
		Example: "  kestrel lab bench leader --plants 1000 --nodes 100000",
		Args:    arguments(0, 0),
	}
	b := bench.Leader{Setup: bench.Setup{Plants: 3, Nodes: 30, Size: 10e3}}
	a.benchFlags(cmd, &b.Setup)
	cmd.Flags().DurationVar(&b.Hold, "hold", 10*time.Second, "how long the fleet stays at rest, in the last wave, and under watch")
	cmd.Flags().IntVar(&b.Runs, "runs", 1, "how many versions to roll out and back")
	cmd.Flags().IntVar(&b.Names, "names", 0, "how many model names the fleet has besides inspect; a line lists up to 100, and runs 1 to 8")
	cmd.Flags().IntVar(&b.Rollouts, "rollouts", 0, "how many other rollouts run meanwhile, of uneven size")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		results, err := b.Run(cmd.Context())
		if err != nil {
			return err
		}
		return a.print(results, func(w io.Writer) {
			fmt.Fprintf(w, "HQ's leader, with %d nodes in %d plants:\n", b.Nodes, b.Plants)
			for _, r := range results {
				for _, phase := range r.Phases {
					fmt.Fprintf(w, "  %s: %v\n", phase.Name, phase.Leader)
				}
				fmt.Fprintf(w, "status took %.0f ms\n", r.StatusMS)
				fmt.Fprintf(w, "every plant had the rollback after %.0f ms, and its plan after %.0f ms; --wait returned after %.0f ms\n",
					r.StoppedMS, r.WithdrawnMS, r.ConfirmedMS)
			}
		})
	}
	return cmd
}

func (a *app) benchNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "node",
		Short:   "Measure a node's own latency, memory and idle CPU",
		Example: "  kestrel lab bench node --busy 1m --idle 1m",
		Args:    arguments(0, 0),
	}
	b := bench.Node{Setup: bench.Setup{Plants: 1, Nodes: 12, Size: 10e3, ImageSize: 150e3}}
	a.benchFlags(cmd, &b.Setup)
	cmd.Flags().DurationVar(&b.Busy, "busy", 30*time.Second, "how long to watch the nodes under traffic")
	cmd.Flags().DurationVar(&b.Idle, "idle", 30*time.Second, "how long to watch them without any")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		r, err := b.Run(cmd.Context())
		if err != nil {
			return err
		}
		return a.print(r, func(w io.Writer) {
			fmt.Fprintf(w, "memory of the largest of %d nodes: %.1f MB PSS, %.1f MB private\n", b.Nodes, r.PSSMB, r.PrivateMB)
			fmt.Fprintf(w, "idle: %.3f%% of a core\n", r.IdlePercent)
			fmt.Fprintf(w, "%d parts of %s, with a second opinion: p50 %.2f ms, p99 %.2f ms\n", r.Parts, words.Size(b.ImageSize), r.P50MS, r.P99MS)
		})
	}
	return cmd
}
