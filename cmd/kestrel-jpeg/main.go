//go:build cgo

// Command kestrel-jpeg decodes JPEG frames for a node, which starts it. It is apart from kestrel because it needs cgo.
// With --version it names its libjpeg-turbo.
package main

// #cgo LDFLAGS: -ljpeg
// #include "decode.h"
import "C"

import (
	"errors"
	"fmt"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"kestrel/internal/node/runtime/picture"
	"kestrel/runner"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "kestrel-jpeg:", err)
		os.Exit(1)
	}
}

func run(args []string) error {
	if len(args) == 0 {
		return runner.Serve(start)
	}
	if len(args) > 1 || args[0] != "--version" {
		return fmt.Errorf("a node starts this program; its only option is --version, not %q", args)
	}
	const version = int(C.LIBJPEG_TURBO_VERSION_NUMBER)
	fmt.Printf("kestrel-jpeg: libjpeg-turbo %d.%d.%d\n", version/1e6, version/1e3%1e3, version%1e3)
	return nil
}

func start(order runner.Load) (runner.Infer, error) {
	if order.File != string(picture.Turbo) {
		return nil, fmt.Errorf("kestrel-jpeg is the decoder %s, and no runner of %q", picture.Turbo, order.File)
	}
	shared, err := unix.Mmap(picture.SharedFile, 0, picture.SharedSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, fmt.Errorf("map the shared memory: %w", err)
	}
	return func(file []byte) ([]float32, error) {
		var result C.struct_result
		C.decode((*C.uchar)(unsafe.Pointer(&file[0])), C.size_t(len(file)), (*C.uchar)(unsafe.Pointer(&shared[0])), picture.MaxPixels, &result)
		if fault := C.GoString(&result.fault[0]); fault != "" {
			return nil, errors.New(fault)
		}
		var doubtful float32
		if result.arithmetic {
			doubtful = picture.DoubtArithmetic
		} else if result.doubtful {
			doubtful = picture.DoubtLeftOver
		}
		return []float32{float32(result.height), float32(result.width), float32(result.channels), doubtful}, nil
	}, nil
}
