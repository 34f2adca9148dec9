package cli

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/ui/words"
)

func (a *app) rolloutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "rollout",
		Short: "Take a version to the fleet in gated waves",
		Long:  "A rollout takes a published version to the fleet wave by wave, with a gate after each. It is named by its version.",
	}
	cmd.AddCommand(
		a.rolloutPlanCommand(),
		a.rolloutStartCommand(),
		a.rolloutListCommand(),
		a.rolloutWaitCommand(),
		a.rolloutExplainCommand(),
		a.rolloutReportCommand(),
		a.rolloutExcuseCommand(),
		a.rolloutSkipCommand(),
		a.rolloutLiftCommand(),
		a.steerCommand(hqclient.Pause, "Keep a rollout from advancing", "Its gate keeps watching, and can still roll it back."),
		a.steerCommand(hqclient.Resume, "Let a paused rollout go on", "It advances once its gate passes."),
		a.rolloutApproveCommand(),
		a.steerCommand(hqclient.Cancel, "End a rollout, and return its lines to their good version",
			"The version is not withdrawn, and may start again. To take a bad version back for good, use 'kestrel rollback'."),
		a.steerCommand(hqclient.Advance, "Waive the current wave's soak and evidence, for an urgent fix",
			"It also ends the holds for which the wave waits, and names them. A later hold needs another waiver.\n"+
				"The wave still needs fresh reports from its required nodes, and its gate can still roll it back."),
	)
	return cmd
}

func (a *app) rolloutStartCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "start FILE",
		Short: "Start the rollout in a file",
		Long:  "Starts a rollout and returns once HQ has saved it. Starting the same file again changes nothing.",
		Example: `  echo 'version: v2' > rollout.yaml    # the default waves and gate
  kestrel rollout start rollout.yaml && kestrel rollout wait v2`,
		Args: arguments(1, 1),
	}
	options := changeFlags(cmd, false)
	emergency := cmd.Flags().Bool("emergency", false, "go on outside change windows and in a freeze; needs --reason, and waives no gate")
	cmd.RunE = a.atHQ(func(ctx context.Context, hq *hqclient.Client, args []string) error {
		file, err := readRolloutFile(args[0])
		if err != nil {
			return err
		}
		return a.showChange(hq.StartAs(ctx, api.StartRequest{Options: options(), File: file, Emergency: *emergency}))
	})
	return cmd
}

// readRolloutFile has a hint for those who give a version, as every other rollout command wants.
func readRolloutFile(path string) (api.File, error) {
	file, err := readFile(path)
	if _, notVersion := plan.ParseVersion(path); errors.Is(err, fs.ErrNotExist) && notVersion == nil && !slices.Contains([]string{".yaml", ".yml"}, filepath.Ext(path)) {
		return file, badInput(fmt.Errorf("there is no file %s: this command takes a rollout file, which may be just the line \"version: %[1]s\"", path))
	}
	return file, err
}

func (a *app) steerCommand(verb hqclient.Verb, short, more string) *cobra.Command {
	cmd := &cobra.Command{
		Use:     string(verb) + " VERSION",
		Short:   short,
		Long:    short + ".\n" + more,
		Example: fmt.Sprintf(`  kestrel rollout %s v2 --reason "agreed with the quality lab"`, verb),
		Args:    arguments(1, 1),
	}
	options := changeFlags(cmd, verb == hqclient.Advance)
	cmd.RunE = a.onVersion(func(ctx context.Context, hq *hqclient.Client, v plan.Version, _ []string) error {
		return a.showChange(hq.Steer(ctx, verb, v, options()))
	})
	return cmd
}

func (a *app) rolloutApproveCommand() *cobra.Command {
	var wave int
	cmd := &cobra.Command{
		Use:   "approve VERSION",
		Short: "Approve the next wave",
		Long: `Approves the next wave, which begins once the current one has passed its gate.
With --wave it approves that wave or nothing, so a repeat, or a colleague's approval a moment earlier, cannot approve the one after it.`,
		Example: `  kestrel rollout approve v2 --wave 3 --reason "agreed with the quality lab"`,
		Args:    arguments(1, 1),
	}
	cmd.Flags().IntVar(&wave, "wave", 0, "the wave to approve, counted from 1")
	options := changeFlags(cmd, false)
	cmd.RunE = a.onVersion(func(ctx context.Context, hq *hqclient.Client, v plan.Version, _ []string) error {
		if cmd.Flags().Changed("wave") {
			return a.showChange(hq.ApproveWave(ctx, v, wave, options()))
		}
		return a.showChange(hq.Steer(ctx, hqclient.Approve, v, options()))
	})
	return cmd
}

func (a *app) rolloutExcuseCommand() *cobra.Command {
	return a.scopeCommand((*hqclient.Client).Excuse, &cobra.Command{
		Use:     "excuse VERSION SCOPE",
		Short:   "Stop waiting for a plant, line or node",
		Long:    "Frees the nodes in the scope from being required, in this wave and later ones. They still get the version.",
		Example: `  kestrel rollout excuse v2 p01/l01/n2 --reason "power supply failed"`,
	})
}

func (a *app) rolloutSkipCommand() *cobra.Command {
	return a.scopeCommand((*hqclient.Client).Skip, &cobra.Command{
		Use:     "skip VERSION SCOPE",
		Short:   "Take a plant or line out of a rollout",
		Long:    "Leaves the lines in the scope on their good version, or sends them back to it. They are then free for another rollout.",
		Example: `  kestrel rollout skip v2 p01/l03 --reason "needs the hotfix first"`,
	})
}

func (a *app) rolloutLiftCommand() *cobra.Command {
	return a.scopeCommand((*hqclient.Client).Lift, &cobra.Command{
		Use:   "lift VERSION SCOPE",
		Short: "Let a held version serve again, without the labels that the hold waits for",
		Long: `Ends the version's hold on a line, a plant or '*', during its rollout or after it. 'kestrel status' lists the holds.
Those within the scope stay, unless it has never had one of its own.
The alarm then rings again only for a greater loss than the hold has seen, and labels can still withdraw the version.`,
		Example: `  kestrel rollout lift v2 p01/l03 --reason "the lab has looked: the parts are good"`,
	})
}

// scopeChange is a call that changes what a rollout does with a scope.
type scopeChange func(*hqclient.Client, context.Context, plan.Version, fleet.Scope, api.Options) (api.Result, error)

func (a *app) scopeCommand(change scopeChange, cmd *cobra.Command) *cobra.Command {
	cmd.Args = arguments(2, 2)
	options := changeFlags(cmd, true)
	cmd.RunE = a.onVersion(func(ctx context.Context, hq *hqclient.Client, v plan.Version, rest []string) error {
		scope, err := fleet.ParseScope(rest[0])
		if err != nil {
			return badInput(err)
		}
		return a.showChange(change(hq, ctx, v, scope, options()))
	})
	return cmd
}

func (a *app) rolloutWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "wait VERSION",
		Short:   "Follow a rollout until it ends",
		Long:    "Shows what the rollout waits for. Exits 0 when it is done, 1 when it was rolled back or cancelled, and 3 if the wait ends first, as at the timeout.",
		Example: "  kestrel rollout wait v2 --timeout 10m",
		Args:    arguments(1, 1),
	}
	withTimeout := timeoutFlag(cmd, 0)
	ended := false
	wait := a.onVersion(func(ctx context.Context, hq *hqclient.Client, v plan.Version, _ []string) error {
		ctx, cancel := withTimeout(ctx)
		defer cancel()
		last, err := follow(a.stderr, hq.WatchRollout(ctx, v), rolloutViewer{}, func(r api.RolloutStatus) bool { return !r.State.Active() })
		if last == nil {
			return err
		}
		if err := a.show(last, func(p *page) { drawRollout(p, *last) }); err != nil {
			return err
		}
		switch {
		case err != nil:
			return outcomeUnknown(fmt.Errorf("stopped waiting for %s after %s: %w", v, words.Duration(time.Since(a.started)), err))
		case last.State != api.Done:
			ended = true
			return errors.New(string(v) + " was " + words.Phase(last.State).Text)
		}
		return nil
	})
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		err := withStatus(wait(cmd, args))
		// A job takes status 1 for the rollout's own end, and may roll the version back for it.
		if exit, ok := errors.AsType[*exitError](err); ok && exit.status == exitFailed && !ended {
			return outcomeUnknown(err)
		}
		return err
	}
	return cmd
}

type rolloutViewer struct{}

func (rolloutViewer) draw(p *page, r api.RolloutStatus) { drawRollout(p, r) }
func (rolloutViewer) facts(r api.RolloutStatus) []fact  { return []fact{rolloutFact(r)} }
