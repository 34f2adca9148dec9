package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

func (a *app) fleetCommand() *cobra.Command {
	var dryRun, shorten bool
	var initials, retire []string
	apply := &cobra.Command{
		Use:   "apply FILE",
		Short: "Replace the roster of plants, lines and nodes",
		Long: `Replaces the roster and the fleet's settings with those in the file, and names the version of each new line.
Without --initial, a new line inherits its plant's good versions, and one that is listed again gets its own back.
A file that would stop a running line or drop a plant is refused, unless --retire names it.`,
		Example: `  kestrel fleet apply fleet.yaml --dry-run
  kestrel fleet apply fleet.yaml --initial v1
  kestrel fleet apply fleet.yaml --initial knuckle-1,shaft-1
  kestrel fleet apply fleet.yaml --retire p01/l03`,
		Args: arguments(1, 1),
	}
	apply.Flags().BoolVar(&dryRun, "dry-run", false, "show the differences and change nothing")
	apply.Flags().StringSliceVar(&initials, "initial", nil, "the good `version` of the new lines, and of those that have none; one for each model name")
	apply.Flags().StringSliceVar(&retire, "retire", nil, "the running `lines` and plants that the file is meant to stop")
	apply.Flags().BoolVar(&shorten, "shorten-retention", false, "let the file delete records that a plant now keeps")
	options := changeFlags(apply, false)
	apply.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		file, err := readFile(args[0])
		if err != nil {
			return err
		}
		req := api.FleetRequest{Options: options(), File: file, ShortenRetention: shorten}
		for i, text := range initials {
			v, err := plan.ParseVersion(text)
			switch {
			case err != nil:
				return badInput(fmt.Errorf("--initial: %w", err))
			case i == 0:
				req.Initial = v
			default:
				req.Initials = append(req.Initials, v)
			}
		}
		if len(initials) == 0 && apply.Flags().Changed("initial") {
			return badInput(errors.New("--initial names no version"))
		}
		for _, scope := range retire {
			req.Retire = append(req.Retire, fleet.Scope(scope))
		}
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
	cmd := &cobra.Command{Use: "fleet", Short: "Say which plants, lines and nodes exist, and freeze them"}
	cmd.AddCommand(apply, a.fleetGetCommand(), a.fleetApproveCommand())
	cmd.AddCommand(a.freezeCommands()...)
	return cmd
}

func (a *app) fleetGetCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "get",
		Short: "Print the fleet file that is in force",
		Long: `Prints the roster and settings as a file that 'kestrel fleet apply' takes with no change.
HQ keeps what a file says, and not its comments or its lab section.`,
		Example: "  kestrel fleet get >fleet.yaml",
		Args:    arguments(0, 0),
		RunE: a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
			applied, err := hq.Fleet(ctx)
			if err != nil {
				return err
			}
			return a.print(applied, func(w io.Writer) { fmt.Fprint(w, applied.File.Text) })
		}),
	}
}
