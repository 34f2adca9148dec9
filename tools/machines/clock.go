package main

import (
	"cmp"
	"context"
	"encoding/binary"
	"net"
	"slices"
	"sync"
	"time"

	"kestrel/internal/platform/clock"
)

const (
	probePace = 200 * time.Millisecond
	// probesKept covers ten seconds, in which two clocks drift apart by far less than a millisecond.
	probesKept = 50
)

// sharedClock tells the time since the setup's start, as the operator's host has it.
type sharedClock struct {
	mu     sync.Mutex
	probes []probe
}

// probe is one reading. offset turns this host's clock into the shared one, if both ways took equally long.
type probe struct{ roundTrip, offset time.Duration }

// newSharedClock goes by this host's wall clock until it has a better reading.
func newSharedClock(start time.Time) *sharedClock {
	return &sharedClock{probes: []probe{{roundTrip: time.Hour, offset: time.Since(start) - clock.Now()}}}
}

// best returns the probe that has waited in the fewest queues.
func (c *sharedClock) best() probe {
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.MinFunc(c.probes, func(a, b probe) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
}

func (c *sharedClock) now() time.Duration { return clock.Now() + c.best().offset }

// sleepUntil reports false if ctx ends first.
func (c *sharedClock) sleepUntil(ctx context.Context, moment time.Duration) bool {
	// A better probe may come meanwhile.
	for c.now() < moment && ctx.Err() == nil {
		clock.Sleep(ctx, min(moment-c.now(), time.Second))
	}
	return ctx.Err() == nil
}

// serve answers each probe with its own eight bytes and the time.
func (c *sharedClock) serve(ctx context.Context, addr string) error {
	conn, err := net.ListenPacket("udp", addr)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	for packet := make([]byte, 16); ctx.Err() == nil; {
		if n, from, err := conn.ReadFrom(packet); err == nil && n == len(packet) {
			binary.BigEndian.PutUint64(packet[8:], uint64(c.now()))
			_, _ = conn.WriteTo(packet, from) // the next probe will do
		}
	}
	return nil
}

// follow probes the operator's clock until ctx ends.
func (c *sharedClock) follow(ctx context.Context, addr string) error {
	conn, err := net.Dial("udp", addr)
	if err != nil {
		return err
	}
	defer conn.Close()
	for packet := make([]byte, 16); clock.Sleep(ctx, probePace); {
		binary.BigEndian.PutUint64(packet, uint64(clock.Now()))
		_, _ = conn.Write(packet) // the read then fails too
		_ = conn.SetReadDeadline(time.Now().Add(5 * time.Second))
		if _, err := conn.Read(packet); err != nil {
			continue
		}
		sent, theirs := time.Duration(binary.BigEndian.Uint64(packet)), time.Duration(binary.BigEndian.Uint64(packet[8:]))
		roundTrip := clock.Now() - sent
		c.mu.Lock()
		c.probes = append(c.probes[max(0, len(c.probes)-probesKept):], probe{roundTrip, theirs - sent - roundTrip/2})
		c.mu.Unlock()
	}
	return nil
}
