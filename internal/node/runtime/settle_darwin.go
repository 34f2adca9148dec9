package runtime

// openForWriting cannot tell on macOS, which leaves a stalled copy to settleTime.
func openForWriting(string) bool { return false }
