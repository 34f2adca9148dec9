package cli

import (
	"runtime"

	"github.com/spf13/cobra"

	"kestrel/internal/platform/build"
)

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			version, platform := build.Version(), runtime.GOOS+"/"+runtime.GOARCH
			return a.showLine(map[string]string{"version": version, "go": runtime.Version(), "platform": platform}, "kestrel %s (%s, %s)", version, runtime.Version(), platform)
		},
	}
}
