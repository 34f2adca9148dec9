package cli

import (
	"context"
	"math"

	"github.com/spf13/cobra"

	"kestrel/internal/lab"
)

func (a *app) labProcessCommands() []*cobra.Command {
	command := func(verb, done, short string, act func(*lab.Lab, context.Context, ...string) error) *cobra.Command {
		cmd := &cobra.Command{
			Use: verb + " PROCESS... --dir DIR", Short: short, Args: arguments(1, math.MaxInt),
			Long: short + ".\n\nA PROCESS is hq/1, hq/leader, p01/site/1 or p01/l01/n1, or all of hq, p01, p01/site or p01/l01.",
		}
		return onLab(cmd, func(ctx context.Context, l *lab.Lab, args []string) error {
			names, err := l.Resolve(ctx, args...)
			if err != nil {
				return err
			}
			if err := act(l, ctx, names...); err != nil {
				return err
			}
			return a.labDone(done, names...)
		})
	}
	return []*cobra.Command{
		command("kill", "killed", "End processes with SIGKILL", (*lab.Lab).Kill),
		command("start", "started", "Start stopped processes again, on their old ports", (*lab.Lab).Start),
		command("pause", "paused", "Freeze processes, leaving their ports open", (*lab.Lab).Pause),
		command("suspend", "suspended", "Freeze processes and stop their clocks, until they are resumed", (*lab.Lab).Suspend),
		command("resume", "resumed", "Let paused processes go on", (*lab.Lab).Resume),
		command("wipe", "wiped and stopped", "Kill processes and empty their data folders", (*lab.Lab).Wipe),
		command("snapshot", "snapshot taken", "Copy the processes' data folders, for a later rewind", (*lab.Lab).Snapshot),
		command("rewind", "rewound and stopped", "Kill processes and put their snapshots back, as old disks", (*lab.Lab).Rewind),
		a.labDamageCommand(), a.labClockCommand(), a.labTapCommand(), a.labReplayCommand(),
	}
}

func cutStyleFlag(cmd *cobra.Command) *lab.Style {
	return (*lab.Style)(cmd.Flags().String("style", string(lab.Blackhole), "blackhole holds bytes until the heal; reset ends connections and refuses new ones"))
}

func (a *app) labCutCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "cut PLANT_OR_PROCESS --dir DIR",
		Short: "Cut a plant's link, or cut a replica off; with lab.lan, also a line or any process",
		Args:  arguments(1, 1),
	}
	direction := cmd.Flags().String("direction", string(lab.Both), "both, to-plant or to-hq; to-hq is what a replica receives, and what a plant's machine sends")
	style := cutStyleFlag(cmd)
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, args []string) (err error) {
		if args[0] == lab.LeaderName {
			if args, err = l.Resolve(ctx, args[0]); err != nil {
				return err
			}
		}
		if err := l.Cut(ctx, args[0], lab.Direction(*direction), *style); err != nil {
			return err
		}
		return a.labDone("cut", args...)
	})
}

func (a *app) labSplitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "split LINE_OR_PROCESS... --dir DIR",
		Short: "Part these from the rest of HQ or, with lab.lan, of their plant, until that is healed",
		Args:  arguments(1, math.MaxInt),
	}
	style := cutStyleFlag(cmd)
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, args []string) error {
		if err := l.Split(ctx, *style, args...); err != nil {
			return err
		}
		return a.labDone("split off", args...)
	})
}

func (a *app) labHealCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "heal PLANT_OR_PROCESS --dir DIR",
		Short: "End its cut or replay, and every cut inside it; '*' ends all",
		Args:  arguments(1, 1),
	}
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, args []string) error {
		if err := l.Heal(ctx, args[0]); err != nil {
			return err
		}
		if err := l.HealSplit(ctx, args[0]); err != nil {
			return err
		}
		return a.labDone("healed", args...)
	})
}
