package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// read makes a raw call, since unix.ClockGettime would wake the runtime's monitor thread.
func read(ts *unix.Timespec) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(ts)), 0); errno != 0 {
		return errno
	}
	return nil
}
