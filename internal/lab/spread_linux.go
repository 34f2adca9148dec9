package lab

import (
	"os"

	"golang.org/x/sys/unix"
)

// spreadChildren asks ext4 to keep the folder's subfolders far apart, as 'chattr +T' does. Without a journal, it looks through
// all inodes that were lately freed nearby before it makes a file, so each machine would pay for the deletions of all the others.
func spreadChildren(dir string) {
	const topDir = 0x20000 // FS_TOPDIR_FL
	f, err := os.Open(dir)
	if err != nil {
		return
	}
	defer f.Close()
	if flags, err := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS); err == nil {
		_ = unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(flags|topDir)) // other file systems refuse it
	}
}
