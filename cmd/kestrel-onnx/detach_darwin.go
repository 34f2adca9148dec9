//go:build cgo

package main

// detachFromDisk does nothing, since macOS has no way to move a mapping. Only labs run there.
func detachFromDisk() error { return nil }
