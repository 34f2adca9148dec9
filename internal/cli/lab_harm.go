package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/tap"
	"kestrel/internal/platform/clock"
)

func (a *app) labDamageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "damage models|plan|logs PROCESS... --dir DIR",
		Short: "Flip a bit in one such file of each process, or cut the file short",
		Args:  arguments(2, math.MaxInt),
	}
	var harm lab.Harm
	cmd.Flags().BoolVar(&harm.Truncate, "truncate", false, "cut the file short")
	cmd.Flags().Uint64Var(&harm.Seed, "seed", 0, "picks the file and the place (default random)")
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, args []string) error {
		if harm.Files = lab.Files(args[0]); !cmd.Flags().Changed("seed") {
			harm.Seed = rand.Uint64()
		}
		paths, err := l.Damage(ctx, harm, args[1:]...)
		if err != nil {
			return err
		}
		return a.labDone("damaged", paths...)
	})
}

func (a *app) labClockCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "clock PROCESS... --set TIME --dir DIR",
		Short:   "Step the processes' wall clocks, until they restart",
		Example: "  kestrel lab clock p01 --set -24h --dir ./lab\n  kestrel lab clock hq/leader --set 1970-01-01 --dir ./lab",
		Args:    arguments(1, math.MaxInt),
	}
	set := cmd.Flags().String("set", "", "a date, or how far ahead of the true `time`; 0 sets a clock right (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("set"))
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, args []string) error {
		ahead, err := time.ParseDuration(*set)
		if err != nil {
			date, err := time.Parse(time.DateOnly, *set)
			if err != nil {
				return lab.BadInput("--set takes a date such as 1970-01-01 or a time such as -24h, not %.80q", *set)
			}
			ahead = time.Until(date)
		}
		names, err := l.Resolve(ctx, args...)
		if err != nil {
			return err
		}
		if err := l.SetClock(ctx, ahead, names...); err != nil {
			return err
		}
		return a.labDone("clock set", names...)
	})
}

func (a *app) labTapCommand() *cobra.Command {
	const pace = 100 * time.Millisecond
	cmd := &cobra.Command{Use: "tap PLANT --dir DIR", Short: "Show the plain text that crosses a plant's link, until Ctrl-C", Args: arguments(1, 1)}
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, args []string) error {
		for next := math.MaxInt; clock.Sleep(ctx, pace); {
			page, err := l.Tap(context.WithoutCancel(ctx), fleet.PlantID(args[0]), next)
			if err != nil {
				return err
			}
			if page.First > next {
				a.progressf("missed %d messages", page.First-next)
			}
			for _, m := range page.Messages {
				if err := a.print(m, func(w io.Writer) { writeMessage(w, m) }); err != nil {
					return err
				}
			}
			next = page.First + len(page.Messages)
		}
		return nil
	})
}

func writeMessage(w io.Writer, m tap.Message) {
	first, _, _ := strings.Cut(m.Head, "\r\n")
	if m.Replayed {
		first += " (replayed)"
	}
	// Quoting keeps a binary body from steering the terminal.
	fmt.Fprintf(w, "%s > %s  %s  %#q\n", m.From, m.To, first, strings.TrimSpace(string(m.Body)))
}

func (a *app) labReplayCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "replay PLANT --dir DIR",
		Short: "Play old messages from the plant's tap in place of new ones, until the plant is healed",
		Args:  arguments(1, 1),
	}
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, args []string) error {
		if err := l.Replay(ctx, fleet.PlantID(args[0])); err != nil {
			return err
		}
		return a.labDone("replaying", args...)
	})
}
