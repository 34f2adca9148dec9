package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"kestrel/internal/fleet"
)

// arguments checks the number of arguments, and answers a mistake with the command's form.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < least:
			return fmt.Errorf("an argument is missing: %s", cmd.UseLine())
		case len(args) > most:
			return fmt.Errorf("%q is one argument too many (quote text with spaces, and '*'): %s", args[most], cmd.UseLine())
		}
		return nil
	}
}

// optionalScope reads a command's only argument, which is the whole fleet if it is left out.
func optionalScope(args []string, parse func(string) (fleet.Scope, error)) (fleet.Scope, error) {
	if len(args) == 0 {
		return fleet.Everything, nil
	}
	scope, err := parse(args[0])
	return scope, badInput(err)
}

// reasonFlag adds --reason.
func reasonFlag(cmd *cobra.Command, required bool) *string {
	usage := "why, as `text` for the audit history"
	if !required {
		return cmd.Flags().String("reason", "", usage)
	}
	reason := cmd.Flags().String("reason", "", usage+" (required)")
	cmd.PreRunE = func(*cobra.Command, []string) error {
		if strings.TrimSpace(*reason) == "" {
			return fmt.Errorf("%s is audited, so it needs --reason TEXT", cmd.Name())
		}
		return nil
	}
	return reason
}

// mistaken names the commands that people look for in the wrong group.
var mistaken = map[string]string{
	"rollout status":   "'kestrel status', or 'kestrel rollout explain VERSION'",
	"rollout rollback": "'kestrel rollback VERSION'",
	"model rollback":   "'kestrel rollback VERSION'",
	"fleet status":     "'kestrel status'",
}

func missingSubcommand(cmd *cobra.Command, args []string) error {
	var names []string
	for _, sub := range cmd.Commands() {
		names = append(names, sub.Name())
	}
	if len(args) == 0 {
		return fmt.Errorf("%s needs one of: %s", cmd.Name(), strings.Join(names, ", "))
	}
	if meant, ok := mistaken[cmd.Name()+" "+args[0]]; ok {
		return fmt.Errorf("%s has no command %q: use %s", cmd.Name(), args[0], meant)
	}
	return fmt.Errorf("%s has no command %q: use one of %s", cmd.Name(), args[0], strings.Join(names, ", "))
}
