// Package inferencepb holds the gRPC messages of the camera port.
package inferencepb

// This needs protoc, and protoc-gen-go of the version in go.mod.
//go:generate protoc -I ../../.. --go_out=../../.. --go_opt=paths=source_relative oip/internal/inferencepb/inference.proto
