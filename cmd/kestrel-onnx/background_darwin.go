//go:build cgo

package main

// inBackground runs load at normal priority, since niceness here belongs to the whole process.
func inBackground(_ int, load func()) { load() }
