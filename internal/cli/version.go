package cli

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func (a *app) versionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's version",
		Args:  arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			version, platform := buildVersion(), runtime.GOOS+"/"+runtime.GOARCH
			return a.show(map[string]string{"version": version, "go": runtime.Version(), "platform": platform}, func(p *page) {
				p.line(plain.of("kestrel %s (%s, %s)", version, runtime.Version(), platform))
			})
		},
	}
}

// packaged is set by the linker when a package is built.
var packaged string

// buildVersion returns the package's version, or else the tag or commit that the Go toolchain recorded.
func buildVersion() string {
	if packaged != "" {
		return packaged
	}
	if build, ok := debug.ReadBuildInfo(); ok && build.Main.Version != "" {
		return build.Main.Version
	}
	return "unknown"
}
