package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"syscall"

	"github.com/spf13/cobra"

	"kestrel/internal/config"
	"kestrel/internal/hq"
	"kestrel/internal/node"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/platform/build"
	"kestrel/internal/platform/durable"
	"kestrel/internal/platform/logs"
	"kestrel/internal/site"
)

// hqGCPercent trades a little CPU for a lower peak of memory, which comes when a large fleet's file or snapshot is at hand.
// GOGC replaces it. At 100 there are half as many collections, but one still fell into the busiest second, so no time was
// gained. Set it only on a replica with memory to spare and too few cores. See journal/the-leader-at-scale.md.
const hqGCPercent = 50

func (a *app) hqCommand() *cobra.Command {
	cmd := a.roleCommand("hq", "Run an HQ replica, or found a cluster", func(ctx context.Context, cfg config.Machine) error {
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(hqGCPercent)
		}
		return hq.Run(ctx, cfg, runtime.Needs)
	})
	cmd.AddCommand(a.hqInitCommand(), a.hqReplicasCommand(), a.hqBackupCommand(), a.hqVerifyCommand(), a.hqRestoreCommand(), a.hqForceStartCommand(),
		a.hqRejoinCommand(), a.hqAdminTokenCommand(), a.hqRotateKeyCommand(), a.hqRaiseLevelCommand())
	return cmd
}

func (a *app) siteCommand() *cobra.Command {
	return a.roleCommand("site", "Run one of a plant's site agents", site.Run)
}

func (a *app) nodeCommand() *cobra.Command {
	var cmd *cobra.Command
	cmd = a.roleCommand("node", "Run an inspection node", func(ctx context.Context, cfg config.Machine) error {
		return node.RunUntilFreeToStop(ctx, cmd.Context(), cfg)
	})
	cmd.Long += "\nAfter that signal it goes on judging until its line can spare it, for a minute and its model's load time at most.\n" +
		"A line's last node stays for as long as parts arrive, or until a second signal."
	cmd.AddCommand(a.nodeShowCommand(), a.nodeForgetScoresCommand())
	return cmd
}

func (a *app) roleCommand(role, short string, run func(context.Context, config.Machine) error) *cobra.Command {
	var level slog.Level
	cmd := &cobra.Command{
		Use:     role + " --config FILE",
		Short:   short,
		Long:    short + ".\nIt runs until SIGTERM or SIGINT, and logs to stderr: key=value pairs, or JSON with -o json.",
		Example: "  kestrel " + role + " --config /etc/kestrel/" + role + ".yaml",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			machine, path, err := a.machineConfig(pki.Role(role))
			if err != nil {
				return err
			}
			defer logs.Start(a.stderr, a.wantsJSON(), level)()
			slog.Info("starting", "role", role, "build", build.Version(), "config", path)
			// A rotation of logs or a closed terminal sends this to all of a line's nodes at once.
			signal.Ignore(syscall.SIGHUP)
			ctx := cmd.Context()
			if role == string(pki.Node) {
				ctx = context.WithoutCancel(ctx) // a node chooses its own moment
			}
			err = runOnItsDisk(ctx, machine, run)
			if stop := cmd.Context().Err(); err != nil && (stop == nil || !errors.Is(err, stop)) {
				return exitWith(exitFailed, err)
			}
			slog.Info("stopped")
			return nil
		},
	}
	cmd.Flags().TextVar(&level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	return cmd
}

// machineConfig reads the configuration of a machine with that role.
func (a *app) machineConfig(role pki.Role) (machine config.Machine, path string, err error) {
	if path, err = a.configFile(); err != nil {
		return machine, path, err
	}
	if machine, err = config.LoadMachine(path); err != nil {
		return machine, path, badInput(err)
	}
	if name, _ := pki.ParseName(machine.Name); name.Role != role {
		err = badInput(fmt.Errorf("%s is the configuration of %s: start it with 'kestrel %s'", path, name, name.Role))
	}
	return machine, path, err
}

// runOnItsDisk starts the role again if its data disk is mounted only after it has started, as happens after a power cut.
func runOnItsDisk(ctx context.Context, machine config.Machine, run func(context.Context, config.Machine) error) error {
	for {
		err := durable.WhileInPlace(ctx, machine.Data, func(ctx context.Context) error { return run(ctx, machine) })
		if !errors.Is(err, durable.ErrReplaced) {
			return err
		}
		slog.Warn("starting again on a new data folder", "path", machine.Data, "cause", err)
	}
}
