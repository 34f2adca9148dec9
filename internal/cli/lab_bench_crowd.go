package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/lab/bench"
)

func (a *app) benchCrowdCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "crowd",
		Short:   "Count late parts through a rollout and its rollback, while nodes and agents nearly fill their cores",
		Example: "  kestrel lab bench crowd --nodes 100 --cores 1 --dir /dev/shm",
		Args:    arguments(0, 0),
	}
	b := bench.Crowd{Setup: bench.Setup{Plants: 1, Nodes: 100, Size: 1e6}}
	a.benchFlags(cmd, &b.Setup)
	cmd.Flags().IntVar(&b.Cores, "cores", 1, "how many cores the nodes and agents get; HQ and the cameras have the others")
	cmd.Flags().IntVar(&b.Runs, "runs", 1, "the number of rollouts")
	cmd.Flags().DurationVar(&b.Patience, "patience", time.Minute, "how long to wait for each rollout and each rollback")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		result, err := b.Run(cmd.Context())
		if err != nil {
			return err
		}
		return a.print(result, func(w io.Writer) {
			fmt.Fprintf(w, "%d nodes; %d verdicts checked, no breach\n", b.Nodes, result.Verdicts)
			for _, stage := range result.Stages {
				fmt.Fprintln(w, stage)
			}
		})
	}
	return cmd
}
