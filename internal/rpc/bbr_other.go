//go:build !linux

package rpc

import "syscall"

func setBBR(syscall.RawConn) {}
