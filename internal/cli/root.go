// Package cli holds kestrel's commands and their output.
package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"kestrel/internal/config"
	"kestrel/internal/platform/build"
)

// app is what all commands share. Results go to stdout; progress and errors go to stderr.
type app struct {
	stdout, stderr io.Writer
	output         format
	configPath     string
	started        time.Time
}

// Main runs the command in os.Args and returns its exit status.
func Main() int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The first signal asks for a clean stop. The second then ends a command that is slow about it.
	context.AfterFunc(ctx, stop)
	return Run(ctx, os.Args[1:], os.Stdout, os.Stderr)
}

// Run runs one command line and returns its exit status.
func Run(ctx context.Context, args []string, stdout, stderr io.Writer) int {
	a := &app{stdout: stdout, stderr: stderr, output: formatText, started: time.Now()}
	root := a.rootCommand()
	root.SetArgs(append([]string{}, args...)) // cobra would read nil as os.Args
	root.SetOut(stdout)
	root.SetErr(stderr)
	classifyErrors(root)
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitDone
	}
	a.notef("kestrel: %s\n", strings.TrimSpace(err.Error()))
	if exit, ok := errors.AsType[*exitError](err); ok {
		return exit.status
	}
	a.notef("Run '%s --help' for usage.\n", cmd.CommandPath())
	return exitBadInput
}

func (a *app) rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "kestrel",
		Short: "Roll inspection models out to plants, and back, while every line keeps judging",
		Long: `Kestrel rolls inspection models out to plants in gated waves, and takes bad ones back, while every line keeps judging.

Exit status: 0 done, 1 failed or refused, 2 bad usage or input, 3 timed out or outcome unknown.`,
		Example: `  kestrel demo
  kestrel model publish ./model --version v2
  kestrel rollout start rollout.yaml
  kestrel status --watch
  kestrel rollback v2 --reason "misses cracks" --wait`,
		Version:       build.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.SetVersionTemplate("kestrel {{.Version}}\n")
	root.PersistentFlags().VarP(&a.output, "output", "o", "how to print results: text or json")
	root.PersistentFlags().StringVar(&a.configPath, "config", "", "configuration `file` (default $KESTREL_CONFIG)")
	addGroup(root, "At HQ:", a.statusCommand(), a.rollbackCommand(), a.rolloutCommand(), a.modelCommand(), a.runnerCommand(), a.fleetCommand(),
		a.historyCommand(), a.qualityCommand(), a.webCommand(), a.loginCommand(), a.logoutCommand(), a.tokenCommand(), a.machineCommand(), a.webhookCommand())
	addGroup(root, "In a plant:", a.plantCommand())
	addGroup(root, "On a machine:", a.hqCommand(), a.siteCommand(), a.nodeCommand(), a.doctorCommand())
	addGroup(root, "To try it out:", a.demoCommand(), a.labCommand())
	root.AddCommand(a.versionCommand())
	return root
}

// addGroup adds commands under a heading of the help.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
		root.AddCommand(cmd)
	}
}

// configFile returns the path that --config or KESTREL_CONFIG gives.
func (a *app) configFile() (string, error) {
	path := cmp.Or(a.configPath, os.Getenv("KESTREL_CONFIG"))
	if path == "" {
		return "", badInput(errors.New("no configuration: pass --config FILE or set KESTREL_CONFIG; 'lab up' and 'hq init' write one, as operator.yaml"))
	}
	return path, nil
}

// operator reads the configuration of an operator's command.
func (a *app) operator() (config.Operator, error) {
	operator, err := a.operatorFile()
	if err == nil && operator.Token == "" {
		operator.Token, err = savedSession(operator)
	}
	return operator, err
}

func (a *app) operatorFile() (config.Operator, error) {
	path, err := a.configFile()
	if err != nil {
		return config.Operator{}, err
	}
	operator, err := config.LoadOperator(path)
	return operator, badInput(err)
}
