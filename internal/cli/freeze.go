package cli

import (
	"context"

	"github.com/spf13/cobra"

	"kestrel/internal/api/hqclient"
)

func (a *app) freezeCommands() []*cobra.Command {
	freeze := &cobra.Command{
		Use:   "freeze",
		Short: "Keep every wave from beginning",
		Long: `No wave begins and no version is promoted until 'kestrel fleet unfreeze'. Rollouts can still be started, and plants download their models.
Lines that have a candidate keep it, and its gate keeps watching. A rollback never waits.`,
		Example: `  kestrel fleet freeze --reason "customer audit until Friday"`,
		Args:    arguments(0, 0),
	}
	unfreeze := &cobra.Command{Use: "unfreeze", Short: "End a freeze", Example: "  kestrel fleet unfreeze", Args: arguments(0, 0)}
	for cmd, frozen := range map[*cobra.Command]bool{freeze: true, unfreeze: false} {
		options := changeFlags(cmd, frozen)
		cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
			return a.showChange(hq.SetFrozen(ctx, frozen, options()))
		})
	}
	return []*cobra.Command{freeze, unfreeze}
}
