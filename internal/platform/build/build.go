// Package build says which build of kestrel is running.
package build

import (
	"runtime/debug"
	"sync"
)

// packaged is set by the linker when a package is built.
var packaged string

// Version returns the package's version, or else the tag or commit that the Go toolchain recorded.
var Version = sync.OnceValue(func() string {
	if packaged != "" {
		return packaged
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "unknown"
})
