package check

import "regexp"

var crashReport = regexp.MustCompile(`(?ms)(^WARNING: DATA RACE|^panic: |^fatal error: |a handler panicked).*`)

// Crash returns a process's log from its first race or panic on, or "" if it has none.
func Crash(log string) string { return crashReport.FindString(log) }
