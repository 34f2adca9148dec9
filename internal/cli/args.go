package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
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
