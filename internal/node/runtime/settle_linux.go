package runtime

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// openForWriting finds a copy that has stalled: the kernel grants no read lease on a file that any process has open for
// writing. It answers only to the file's owner and root, and only for local disks.
func openForWriting(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close() // which ends the lease
	// NFS and SMB refuse a lease with the same error whenever their server has delegated none.
	var disk unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &disk) != nil {
		return false
	}
	switch uint32(disk.Type) {
	case unix.NFS_SUPER_MAGIC, unix.CIFS_SUPER_MAGIC, unix.SMB2_SUPER_MAGIC:
		return false
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	return errors.Is(err, unix.EAGAIN)
}
