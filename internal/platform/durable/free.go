package durable

import "golang.org/x/sys/unix"

// FreeBytes measures the room on a folder's disk, and is negative if that is unknown. Tests of whole machines replace it,
// so that they do not depend on the disk that they run on.
var FreeBytes = func(dir string) int64 {
	var disk unix.Statfs_t
	if unix.Statfs(dir, &disk) != nil {
		return -1
	}
	return int64(disk.Bavail * uint64(disk.Bsize))
}
