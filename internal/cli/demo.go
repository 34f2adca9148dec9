package cli

import (
	"os"

	"github.com/spf13/cobra"

	"kestrel/internal/lab/demo"
)

func (a *app) demoCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "demo",
		Short: "Watch a small fleet take a good model, refuse a bad one and survive a cut link",
		Args:  arguments(0, 0),
	}
	exit := cmd.Flags().Bool("exit", false, "end after the story, instead of leaving the fleet running to play with")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		binary, err := os.Executable()
		if err != nil {
			return err
		}
		return demo.Run(cmd.Context(), demo.Options{Binary: binary, Stay: !*exit, Printf: a.printf})
	}
	return cmd
}
