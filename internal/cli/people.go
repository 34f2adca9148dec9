package cli

import (
	"context"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
)

func (a *app) fleetApproveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "approve FILE",
		Short: "Approve a fleet file for another person to apply",
		Long: `With the setting two_people, it takes two to turn that setting off, or to make the gate of one's own rollout easier.
The approval is for this very file, and ends with the next change to the fleet.`,
		Example: "  kestrel fleet approve fleet.yaml",
		Args:    arguments(1, 1),
	}
	options := changeFlags(cmd, false)
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		file, err := readFile(args[0])
		if err != nil {
			return err
		}
		return a.showChange(hq.ApproveFleet(ctx, api.FleetApproval{Options: options(), File: file}))
	})
	return cmd
}

func (a *app) tokenVouchCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "vouch NAME",
		Short:   "Say that a token is held by a person of its own",
		Long:    "A token that is made while the setting two_people is on counts as its maker, until another person has vouched for it.",
		Example: `  kestrel token vouch dana --reason "she joined the release team"`,
		Args:    arguments(1, 1),
	}
	options := changeFlags(cmd, false)
	cmd.RunE = a.onName(func(ctx context.Context, hq *hqclient.Client, name string, _ []string) error {
		return a.showChange(hq.Vouch(ctx, name, options()))
	})
	return cmd
}
