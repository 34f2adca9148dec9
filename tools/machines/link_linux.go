package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// link passes frames between two TAP devices until ctx ends, each after the delay. It stands in for netem, which
// many virtual machines' kernels lack.
func link(ctx context.Context, near, far string, delay time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	var ends [2]*os.File
	for i, name := range []string{near, far} {
		end, err := openTap(name)
		if err != nil {
			return fmt.Errorf("open %s: %w", name, err)
		}
		defer context.AfterFunc(ctx, func() { _ = end.Close() })()
		ends[i] = end
	}
	for i, from := range ends {
		// The queue is far longer than a delay's worth of frames, so none is lost.
		queue := make(chan frame, 1<<16)
		group.Go(func() error { return receive(ctx, from, queue, delay) })
		group.Go(func() error {
			for f := range queue {
				time.Sleep(time.Until(f.due))
				_, _ = ends[1-i].Write(f.data) // as on a wire, the sender finds out
			}
			return nil
		})
	}
	return group.Wait()
}

type frame struct {
	due  time.Time
	data []byte
}

func receive(ctx context.Context, from *os.File, queue chan<- frame, delay time.Duration) error {
	defer close(queue)
	for {
		data := make([]byte, 2048)
		n, err := from.Read(data)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		queue <- frame{time.Now().Add(delay), data[:n]}
	}
}

func openTap(name string) (*os.File, error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return nil, err
	}
	request.SetUint16(unix.IFF_TAP | unix.IFF_NO_PI)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		_ = unix.Close(fd)
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}
