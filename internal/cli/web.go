package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"kestrel/internal/ui"
)

func (a *app) webCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "web",
		Short: "Print a link that signs you in to the control room",
		Long: `Prints a link to HQ's control room, or with a plant's configuration, to that plant's own.
Whoever opens it first is signed in with the configuration's token.`,
		Example: "  kestrel web\n  kestrel web --config p01.yaml",
		Args:    arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			operator, err := a.operator()
			if err != nil {
				return err
			}
			link, err := ui.SignInLink(cmd.Context(), operator)
			if err != nil {
				return err
			}
			if !a.wantsJSON() {
				defer a.notef("%s\n", ui.LinkNote(operator.CA))
			}
			return a.print(map[string]string{"link": link}, func(w io.Writer) { fmt.Fprintln(w, link) })
		},
	}
}
