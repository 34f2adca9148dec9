package cli

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"github.com/spf13/cobra"

	"kestrel/internal/lab/traffic"
	"kestrel/internal/plant/reference"
)

func (a *app) labReferencesCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "references DIR",
		Short: "Write reference images for simulated models, into DIR/defective and DIR/good",
		Example: `  kestrel lab references ./masters --defective 1500
  kestrel plant references add ./masters/defective --line l01 --defective --config ./lab/p01.yaml`,
		Args: arguments(1, 1),
	}
	defective := cmd.Flags().Int("defective", 1500, "how many images of defective parts")
	good := cmd.Flags().Int("good", 0, "how many images of good parts")
	cmd.RunE = func(_ *cobra.Command, args []string) error {
		if min(*defective, *good) < 0 || max(*defective, *good) > reference.MaxImported {
			return badInput(fmt.Errorf("--defective and --good must be from 0 to %d", reference.MaxImported))
		}
		dir, prefix := args[0], rand.Text()[:6]
		err := errors.Join(
			traffic.WriteReferences(filepath.Join(dir, "defective"), prefix, *defective, true),
			traffic.WriteReferences(filepath.Join(dir, "good"), prefix, *good, false))
		if err != nil {
			return err
		}
		return a.print(map[string]any{"dir": dir, "defective": *defective, "good": *good}, func(w io.Writer) {
			fmt.Fprintf(w, "Wrote %d images to %s, and %d to %s.\n", *defective, filepath.Join(dir, "defective"), *good, filepath.Join(dir, "good"))
		})
	}
	return cmd
}
