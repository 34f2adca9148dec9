package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

func (a *app) plantRollbackCommand() *cobra.Command {
	var withoutFallback bool
	cmd := a.orderCommand(&cobra.Command{
		Use:   "rollback VERSION...",
		Short: "Withdraw versions in this plant, without HQ",
		Long: `Withdraws a version in this plant for ever. Each line returns to its last good version.
Several versions go back together: each line takes its newest good version that is not among them.
When HQ hears of it, it holds the version's rollout; it does not roll back other plants.`,
		Example: `  kestrel plant rollback v2 --reason "passes cracked hubs on line 3"`,
	}, func(_ context.Context, _ *plantClient, args []string) (api.Order, error) {
		order := api.Order{Kind: plan.OperatorRollback, WithoutFallback: withoutFallback}
		versions, err := parseVersions(args)
		if len(versions) == 1 {
			order.Version = versions[0]
		} else {
			order.Versions = versions
		}
		return order, err
	})
	cmd.Args = versionsToRollBack(cmd, new([]string))
	cmd.Flags().BoolVar(&withoutFallback, "without-fallback", false, "withdraw it although none of its lines has another good version")
	return cmd
}

func (a *app) plantAllowStopCommand() *cobra.Command {
	return a.orderCommand(&cobra.Command{
		Use:   "allow-stop LINE",
		Short: "Let a line stop judging so that it can leave a withdrawn version",
		Long: `A line refuses a swap that would leave it too few serving nodes, even to leave a withdrawn version.
This lets it swap all the same, this once. Parts get no verdict until a node is back.
Each node stops for one model name. If another name waits too, give the order again after that swap.`,
		Example: `  kestrel plant allow-stop l03 --reason "belt is stopped"`,
	}, func(ctx context.Context, client *plantClient, args []string) (api.Order, error) {
		id, err := client.qualify(ctx, args[0], "PLANT/LINE")
		return api.Order{Kind: plan.AllowStop, Line: fleet.LineID(id)}, err
	})
}

// orderCommand completes a command that turns its arguments into an audited order.
func (a *app) orderCommand(cmd *cobra.Command, makeOrder func(context.Context, *plantClient, []string) (api.Order, error)) *cobra.Command {
	reason := reasonFlag(cmd, true)
	cmd.Args = arguments(1, 1)
	cmd.RunE = a.inPlant(func(ctx context.Context, client *plantClient, args []string) error {
		order, err := makeOrder(ctx, client, args)
		if err != nil {
			return err
		}
		order.Reason = *reason
		var entry api.Receipt
		if err := client.order(ctx, api.PathPlantOrder, order, &entry); err != nil {
			return err
		}
		named, bad := cmp.Or(string(order.Version), "one of these versions"), cmp.Or(order.Version, "BAD")
		return a.show(entry, func(p *page) {
			p.line(plain.of("Saved: %s %s. Follow it with 'kestrel plant status'.", entry.By, words.Order(entry.Order)))
			if entry.AuditDisks < 2 {
				p.line(wary.of("The record of who gave the order and why is on %d of 2 disks so far. Only site agents keep it.", entry.AuditDisks))
			}
			if len(entry.Twins) > 0 {
				p.line(wary.of("Also withdrawn, because the files are the same: %s.", prose.Some(entry.Twins)))
			}
			if len(entry.SameFiles) > 0 {
				p.line(alarm.of("HQ had withdrawn %s already, and has published the same files again as %s. They stay in service: to stop them, roll that name back too.",
					named, prose.Some(entry.SameFiles)))
			}
			if len(entry.SameWeights) > 0 {
				p.line(wary.of("Still in service, with the same weights: %s. Roll each back too, unless the fault was in the other files of %s.",
					prose.Some(entry.SameWeights), named))
			}
			if len(entry.LastFallback) > 0 {
				p.line(wary.of("No version to fall back to is left on %s, should the one in service there be rolled back too.", prose.Some(entry.LastFallback)))
			}
			for _, line := range entry.Unfit {
				p.line(alarm.of("%s %s.", line.Scope, line.Reason))
			}
			if len(entry.Unfit) > 0 {
				p.line(alarm.of("That may leave %s with no version that works. Have HQ name one with 'kestrel rollback %s --to VERSION'.",
					prose.Count(len(entry.Unfit), "line"), bad))
			}
			if len(entry.NoGoodVersion) > 0 {
				p.line(alarm.of("No good version is left on %s. Have HQ name one with 'kestrel rollback %s --to VERSION'.", prose.Some(entry.NoGoodVersion), bad))
			}
		})
	})
	return cmd
}

// qualify returns a name in the full form, which the people of a plant may give without their plant.
func (c *plantClient) qualify(ctx context.Context, name, form string) (string, error) {
	if _, err := fleet.ParseScope(name); err != nil {
		return "", badInput(err)
	}
	switch strings.Count(form, "/") - strings.Count(name, "/") {
	case 0:
		return name, nil
	case 1:
		status, err := c.status(ctx)
		return string(status.Plant) + "/" + name, err
	}
	return "", badInput(fmt.Errorf("%q must have the form %s, with or without the plant", name, form))
}
