package cli

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/hq"
)

func (a *app) hqRestoreCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "restore {FILE | --from-plant PLANT} --reason TEXT",
		Short: "Make a backup, or a plant's copy of the log, HQ's state",
		Long: `Makes a backup HQ's state. A majority of replicas must be running; their disks may be empty. If HQ has every change of the
backup already, it takes only the model files. Otherwise it catches up with its plants afterwards, the epoch jumps ahead, and
rollouts are paused. With --replace it drops its own changes that the backup lacks, but keeps all rollbacks,
revocations, versions, tokens and webhooks.`,
		Example: `  kestrel hq restore hq-monday.tar --reason "all three disks were lost"
  kestrel hq restore --from-plant p07 --replace --reason "p07 has the newer history"`,
		Args: arguments(0, 1),
	}
	reason := reasonFlag(cmd, true)
	replace := cmd.Flags().Bool("replace", false, "go ahead although HQ has changes that the backup lacks")
	drill := cmd.Flags().Bool("drill", false, "for a drill on an empty, spare HQ, which then serves no plant and sends no webhook")
	plant := cmd.Flags().String("from-plant", "", "take this `plant`'s copy of HQ's log, and no file")
	cmd.RunE = a.atHQ(func(ctx context.Context, client *hqclient.Client, args []string) error {
		query := api.RestoreQuery{Reason: *reason, Replace: *replace, Drill: *drill, FromPlant: fleet.PlantID(*plant)}
		if (len(args) == 0) == (*plant == "") {
			return badInput(errors.New("name either a backup's FILE, or a plant with --from-plant"))
		}
		if *plant != "" {
			return a.showChange(client.Restore(ctx, nil, query))
		}
		file, err := a.openBackup(args[0])
		if err != nil {
			return err
		}
		defer file.Close()
		return a.showChange(client.Restore(ctx, file, query))
	})
	return cmd
}

func (a *app) hqForceStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "force-start --reason TEXT",
		Short: "Start HQ without the replicas or plants that it waits for",
		Long: `While HQ waits for replicas, this starts it from the best log among those that answer, which must be a majority; empty
disks count. While it waits for plants, this opens it with the log that it has. Acknowledged changes may be lost either way, so
rollouts are paused. Use it only if those that it waits for cannot be brought back: 'kestrel hq replicas' names them.`,
		Example: `  kestrel hq force-start --reason "hq/3 burnt out during the power cut"`,
		Args:    arguments(0, 0),
	}
	reason := reasonFlag(cmd, true)
	cmd.RunE = a.atHQ(func(ctx context.Context, client *hqclient.Client, _ []string) error {
		return a.showChange(client.ForceStart(ctx, *reason))
	})
	return cmd
}

func (a *app) hqRejoinCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rejoin PLANT --reason TEXT",
		Short: "Move a plant that has diverged to HQ's plan",
		Long: `A plant has diverged if it has a plan from a history that HQ has lost. This lets HQ's plan replace it, and says what
that changes. It is refused if a line could stop or records would be deleted, unless a flag says that this is meant.`,
		Example: `  kestrel hq rejoin p07 --dry-run
  kestrel hq rejoin p07 --reason "HQ's fleet file is the current one"`,
		Args: arguments(1, 1),
	}
	dryRun := cmd.Flags().Bool("dry-run", false, "show the differences and change nothing")
	retire := cmd.Flags().StringSlice("retire", nil, "the running `lines` that are meant to stop or lose nodes")
	shorten := cmd.Flags().Bool("shorten-retention", false, "let HQ's plan delete records that the plant now keeps")
	options := changeFlags(cmd, false)
	cmd.RunE = a.onName(func(ctx context.Context, client *hqclient.Client, plant string, _ []string) error {
		req := api.RejoinRequest{Options: options(), ShortenRetention: *shorten}
		for _, scope := range *retire {
			req.Retire = append(req.Retire, fleet.Scope(scope))
		}
		result, err := client.Rejoin(ctx, fleet.PlantID(plant), req, *dryRun)
		if err != nil || !*dryRun || !result.Changed {
			return a.showChange(result, err)
		}
		return a.show(result, func(p *page) {
			p.line(plain.of("Dry run. %s would take HQ's plan.", plant))
			drawDetails(p, result.Details)
		})
	})
	return cmd
}

func (a *app) hqAdminTokenCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "admin-token --identity DIR",
		Short: "Make an admin token from a replica's identity folder",
		Long: `Prints an admin token that lasts 12 hours, for when no other is left. It needs no HQ, and works also while that is empty,
closed or without a majority. Make a lasting one with it: kestrel token create NAME --role admin.`,
		Example: "  kestrel hq admin-token --identity /safe/cluster/hq1",
		Args:    arguments(0, 0),
	}
	identity := cmd.Flags().String("identity", "", "a replica's identity `folder`, or the safe copy of one (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("identity"))
	cmd.RunE = func(*cobra.Command, []string) error {
		token, expires, err := hq.AdminToken(*identity)
		if err != nil {
			return badInput(fmt.Errorf("%s is not a replica's identity folder: %w", *identity, err))
		}
		a.notef("This token expires at %s.\n", expires.Format(time.RFC3339))
		return a.showLine(map[string]any{"token": token, "expires": expires}, "%s", token)
	}
	return cmd
}
