package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"kestrel/internal/lab/bench"
)

func (a *app) benchStormCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "storm",
		Short: "Time many rollbacks at once, as many commands or as one",
		Example: `  kestrel lab bench storm --kill-leader
  kestrel lab bench storm --versions 500 --together`,
		Args: arguments(0, 0),
	}
	b := bench.Storm{Setup: bench.Setup{Plants: 2, Nodes: 10, Size: 1e6}}
	a.benchFlags(cmd, &b.Setup)
	cmd.Flags().IntVar(&b.Versions, "versions", 250, "how many versions go back; every node serves one of them")
	cmd.Flags().IntVar(&b.Runs, "runs", 1, "the number of storms")
	cmd.Flags().BoolVar(&b.Together, "together", false, "name them all in one command")
	cmd.Flags().IntVar(&b.HQCores, "hq-cores", 3, "the number of cores that HQ's replicas share")
	cmd.Flags().BoolVar(&b.KillLeader, "kill-leader", false, "kill HQ's leader just before the serving version's command")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		result, err := b.Run(cmd.Context())
		if err != nil {
			return err
		}
		return a.print(result, func(w io.Writer) {
			fmt.Fprintf(w, "%d nodes in %d plants; %d verdicts checked, no breach\n", b.Nodes, b.Plants, result.Verdicts)
			fmt.Fprintf(w, "%d commands failed; the last bad verdict came after %.0f ms at worst\n", result.Failed, result.WorstMS)
		})
	}
	return cmd
}
