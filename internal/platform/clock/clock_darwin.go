package clock

import "golang.org/x/sys/unix"

const throughSuspend = unix.CLOCK_MONOTONIC_RAW

func read(ts *unix.Timespec) error { return unix.ClockGettime(throughSuspend, ts) }
