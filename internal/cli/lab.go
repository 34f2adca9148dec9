package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/lab"
	"kestrel/internal/platform/prose"
	"kestrel/internal/ui/words"
)

func (a *app) labCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "lab",
		Short: "Run a whole fleet on this machine, with shaped links and faults on demand",
		Example: `  kestrel lab model ./m1 --size 10MB
  kestrel lab up fleet.yaml --dir ./lab --model ./m1
  kestrel lab cut p01 --dir ./lab
  kestrel lab down --dir ./lab`,
	}
	cmd.AddCommand(
		a.labUpCommand(), a.labDownCommand(), a.labStatusCommand(), a.labServeCommand(),
		a.labCutCommand(), a.labSplitCommand(), a.labHealCommand(), a.labModelCommand(), a.labReferencesCommand(), a.labTrafficCommand(), a.labBenchCommand(),
		a.labChaosCommand(), a.labProductsCommand(),
	)
	cmd.AddCommand(a.labProcessCommands()...)
	return cmd
}

// labDirFlag adds the required --dir.
func labDirFlag(cmd *cobra.Command) *string {
	dir := cmd.Flags().String("dir", "", "the lab's `folder` (required)")
	cobra.CheckErr(cmd.MarkFlagRequired("dir"))
	return dir
}

// onLab makes the command run on the lab that its --dir names.
func onLab(cmd *cobra.Command, run func(ctx context.Context, l *lab.Lab, args []string) error) *cobra.Command {
	dir := labDirFlag(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		l, err := lab.Open(*dir)
		if err != nil {
			return err
		}
		return run(cmd.Context(), l, args)
	}
	return cmd
}

func (a *app) progressf(format string, args ...any) { a.notef(format+"\n", args...) }

func (a *app) labUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up FLEET_FILE --dir DIR --model MODEL_DIR",
		Short: "Start HQ, agents and nodes, and return once every node judges with the model as v1",
		Args:  arguments(1, 1),
	}
	dir := labDirFlag(cmd)
	model := cmd.Flags().String("model", "", "the first model's `folder` (required); kestrel lab model writes one")
	cobra.CheckErr(cmd.MarkFlagRequired("model"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		binary, err := os.Executable()
		if err != nil {
			return err
		}
		l, err := lab.Up(cmd.Context(), lab.Options{Binary: binary, Dir: *dir, Fleet: args[0], Model: *model, Detach: true, Logf: a.progressf})
		if err != nil {
			return err
		}
		status, err := l.Status(cmd.Context())
		invitation, noLink := l.Invitation(cmd.Context())
		if err = errors.Join(err, noLink); err != nil {
			return errors.Join(err, l.Down())
		}
		kestrel := os.Args[0]
		if l.Binary() != binary {
			kestrel = l.Binary()
		}
		return a.print(status, func(w io.Writer) {
			fmt.Fprintf(w, "The lab is up: %d processes, and every node judges with %s. No parts flow until you send some.\n\n", len(status.Processes), lab.FirstVersion)
			fmt.Fprintf(w, "  %s\n", prose.ShellLine(kestrel, "lab", "traffic", "--dir", l.Dir()))
			fmt.Fprintf(w, "  %s\n", prose.ShellLine(kestrel, "status", "--config", l.OperatorConfig()))
			fmt.Fprintf(w, "  %s\n", prose.ShellLine(kestrel, "lab", "down", "--dir", l.Dir()))
			fmt.Fprintf(w, "\n%s\n", invitation)
		})
	}
	return cmd
}

func (a *app) labDownCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "down --dir DIR", Short: "End every process of the lab, and keep its files", Args: arguments(0, 0)}
	return onLab(cmd, func(_ context.Context, l *lab.Lab, _ []string) error {
		if err := l.Down(); err != nil {
			return err
		}
		return a.labDone("down", l.Dir())
	})
}

// labDone prints what a command has done, and to what.
func (a *app) labDone(done string, targets ...string) error {
	return a.print(map[string]any{"done": done, "targets": targets}, func(w io.Writer) {
		fmt.Fprintf(w, "%s: %s\n", done, strings.Join(targets, ", "))
	})
}

func (a *app) labServeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "serve NAME --dir DIR", Short: "Run one of the lab's own processes", Hidden: true, Args: arguments(1, 1)}
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, args []string) error { return l.Serve(ctx, args[0]) })
}

func (a *app) labStatusCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "status --dir DIR", Short: "Show the lab's processes, links and cuts", Args: arguments(0, 0)}
	return onLab(cmd, func(ctx context.Context, l *lab.Lab, _ []string) error {
		return showing(a, drawLabStatus)(l.Status(ctx))
	})
}

func drawLabStatus(p *page, status lab.Status) {
	processes := [][]span{header("PROCESS", "STATE", "URL")}
	for _, process := range status.Processes {
		detail := process.Ended
		if process.PID != 0 {
			detail = fmt.Sprintf("pid %d", process.PID)
		}
		processes = append(processes, cells(process.Name, fmt.Sprintf("%s (%s)", process.State, detail), process.URL))
	}
	p.table("", processes)
	links := [][]span{header("LINK", "TO PLANT", "TO HQ")}
	for _, plant := range status.Plants {
		links = append(links, cells(plant.ID, words.Size(plant.BytesToPlant), words.Size(plant.BytesToHQ)))
	}
	p.gap()
	p.table("", links)
	cuts := [][]span{header("CUT", "DIRECTION", "STYLE")}
	for _, cut := range status.Cuts {
		cuts = append(cuts, cells(cut.Name, cut.Direction, cut.Style))
	}
	if len(status.Cuts) > 0 {
		p.gap()
		p.table("", cuts)
	}
}
