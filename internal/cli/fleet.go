package cli

import (
	"context"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
)

func (a *app) fleetCommand() *cobra.Command {
	var dryRun bool
	var initial versionFlag
	apply := &cobra.Command{
		Use:   "apply FILE",
		Short: "Replace the roster of plants, lines and nodes",
		Long:  "Replaces the roster and the fleet's settings with those in the file. A new line inherits its plant's good versions.",
		Example: `  kestrel fleet apply fleet.yaml --dry-run
  kestrel fleet apply fleet.yaml --initial v1`,
		Args: arguments(1, 1),
	}
	apply.Flags().BoolVar(&dryRun, "dry-run", false, "show the differences and change nothing")
	apply.Flags().Var(&initial, "initial", "the good version of the lines that have none")
	options := changeFlags(apply, false)
	apply.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		file, err := readFile(args[0])
		if err != nil {
			return err
		}
		req := api.FleetRequest{Options: options(), File: file, Initial: initial.Version}
		if !dryRun {
			return a.showChange(hq.ApplyFleet(ctx, req))
		}
		result, err := hq.PreviewFleet(ctx, req)
		if err != nil {
			return err
		}
		return a.show(result, func(p *page) {
			if result.Changed {
				p.line(plain.of("Dry run. Applying %s would change:", file.Name))
			} else {
				p.line(plain.of("Dry run. The fleet is already as %s says.", file.Name))
			}
			drawDetails(p, result.Details)
		})
	})
	cmd := &cobra.Command{Use: "fleet", Short: "Say which plants, lines and nodes exist"}
	cmd.AddCommand(apply)
	return cmd
}
