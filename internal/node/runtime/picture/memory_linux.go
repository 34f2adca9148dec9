package picture

import (
	"os"

	"golang.org/x/sys/unix"
)

// memoryFile returns a file that no disk holds.
func memoryFile() (*os.File, error) {
	fd, err := unix.MemfdCreate("pixels", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), "pixels"), nil
}
