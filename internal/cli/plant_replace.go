package cli

import (
	"context"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
)

func (a *app) plantReplaceNodeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replace-node NODE --reason TEXT",
		Short: "Let a spare machine take a dead node's place, with or without HQ",
		Long: `Lets one new machine enrol under the name of a node that is silent. The spare needs one of the plant's join tokens
for nodes. The old machine is shut out when the spare joins, and HQ ratifies the change once it hears of it.
The command takes up to 15 s, to be sure that the node is silent. Repeating it leaves a working spare alone.`,
		Example: `  kestrel plant replace-node l01/n1 --reason "its board died"`,
		Args:    arguments(1, 1),
	}
	reason := reasonFlag(cmd, true)
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
		id, err := client.qualify(ctx, args[0], "PLANT/LINE/NODE")
		if err != nil {
			return err
		}
		var order api.Replacement
		if err := client.order(ctx, api.PathPlantReplace, api.ReplaceRequest{Node: fleet.NodeID(id), Reason: *reason}, &order); err != nil {
			return err
		}
		return a.show(order, func(p *page) {
			if order.Done {
				p.line(plain.of("A spare has already taken the place of %s, and answers. Nothing was changed.", id))
			} else {
				p.line(plain.of("Saved: a spare may now enrol as %s. Start it with that name and a join token, and follow it with 'kestrel plant status'.", id))
			}
		})
	})
	return cmd
}
