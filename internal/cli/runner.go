package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/platform/prose"
)

func (a *app) runnerCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "runner", Short: "Allow, forbid and list the runners that versions bring"}
	cmd.AddCommand(a.runnerAllowCommand(), a.runnerForbidCommand(), a.runnerListCommand())
	return cmd
}

func (a *app) runnerAllowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "allow DIR --name NAME",
		Short: "Let new versions bring a runner",
		Long: `The folder holds linux-amd64/kestrel-RUNTIME, linux-arm64/kestrel-RUNTIME or both, with their libraries. HQ records only its digest.
A model brings the runner by holding an exact copy of the folder, which its model.json names as "runner".
A runner can do all that a node can, so this needs the role admin. With two_people, two admins must each give this command.`,
		Example: `  kestrel runner allow ./ort --name onnx-1.26 --reason "built by CI run 4711"`,
		Args:    arguments(1, 1),
	}
	name := cmd.Flags().String("name", "", "the runner's `name` (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("name"))
	options := changeFlags(cmd, true)
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		digest, err := runtime.ScanRunner(args[0])
		if err := cmp.Or(fleet.CheckName(*name), err); err != nil {
			return badInput(err)
		}
		return a.showChange(hq.AllowRunner(ctx, *name, api.AllowRunnerRequest{Options: options(), Digest: digest}))
	})
	return cmd
}

func (a *app) runnerForbidCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "forbid NAME",
		Short:   "Keep new versions from bringing a runner",
		Long:    "Versions that already bring the runner stay in service. To stop it, roll those back.",
		Example: `  kestrel runner forbid onnx-1.24 --reason "replaced by 1.26"`,
		Args:    arguments(1, 1),
	}
	options := changeFlags(cmd, true)
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		if err := fleet.CheckName(args[0]); err != nil {
			return badInput(err)
		}
		return a.showChange(hq.ForbidRunner(ctx, args[0], options()))
	})
	return cmd
}

func (a *app) runnerListCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "list",
		Short: "List the runners, and the versions that bring each",
		Args:  arguments(0, 0),
		RunE: a.atHQ(func(ctx context.Context, hq *hqclient.Client, _ []string) error {
			return showing(a, drawRunners)(hq.Runners(ctx))
		}),
	}
}

func drawRunners(p *page, runners []api.Runner) {
	rows := [][]span{header("NAME", "DIGEST", "ALLOWED", "BY", "VERSIONS")}
	for _, r := range runners {
		allowed := alarm.of("no")
		if r.Allowed {
			allowed = well.of("yes")
		}
		rows = append(rows, []span{plain.of("%s", r.Name), faint.of("%.12s", r.Digest), allowed, plain.of("%s", r.By), plain.of("%s", prose.Some(r.Versions))})
	}
	p.table("", rows)
}
