package main

import (
	"context"
	"errors"
	"sort"
	"time"

	"github.com/prometheus/procfs"

	"kestrel/internal/platform/clock"
)

const (
	usagePace = 250 * time.Millisecond
	// A rollback can be over in 50 ms, so the host is read more often within a second of one.
	rollbackUsagePace = 20 * time.Millisecond
)

// usage is a reading of a host's counters. All but At and the bytes are in seconds, summed over the cores.
type usage struct {
	At time.Duration
	// Programs and Kernel are computing. Stolen is what the hypervisor gave to others, and Disk is idling while a task waits for one.
	Programs, Kernel, Stolen, Disk, Idle float32
	// Queued is the time in which some task waited for a core, not summed over the cores.
	Queued float32
	// Received and Sent leave out the traffic within the host.
	Received, Sent uint64
}

func readUsage(proc procfs.FS, at time.Duration) (usage, error) {
	stat, statErr := proc.Stat()
	devices, devicesErr := proc.NetDev()
	cpu := stat.CPUTotal
	u := usage{
		At: at, Programs: float32(cpu.User + cpu.Nice), Kernel: float32(cpu.System + cpu.IRQ + cpu.SoftIRQ),
		Stolen: float32(cpu.Steal), Disk: float32(cpu.Iowait), Idle: float32(cpu.Idle),
	}
	// The busiest device counts, since a tunnel's bytes pass two.
	for name, device := range devices {
		if name != "lo" {
			u.Received, u.Sent = max(u.Received, device.RxBytes), max(u.Sent, device.TxBytes)
		}
	}
	// Not every kernel keeps this figure.
	if pressure, err := proc.PSIStatsForResource("cpu"); err == nil && pressure.Some != nil {
		u.Queued = float32(pressure.Some.Total) / 1e6
	}
	return u, errors.Join(statErr, devicesErr)
}

// watchUsage reads the host's counters from the first round until ctx ends.
func (h *host) watchUsage(ctx context.Context) (readings []usage, _ error) {
	proc, err := procfs.NewDefaultFS()
	h.clock.sleepUntil(ctx, -time.Second)
	for err == nil && clock.Sleep(ctx, h.usagePaceAt(h.clock.now())) {
		var u usage
		u, err = readUsage(proc, h.clock.now())
		readings = append(readings, u)
	}
	return readings, err
}

func (s *setup) usagePaceAt(now time.Duration) time.Duration {
	if (now - s.rounds[s.roundAt(now)].rollback).Abs() < time.Second {
		return rollbackUsagePace
	}
	return usagePace
}

// spending is what some hosts did in a stretch of time.
type spending struct {
	programs, kernel, stolen, disk, idle, queued float64
	seconds, received, sent                      float64
}

// add counts the shortest stretch of the readings that covers from and to.
func (s *spending) add(readings []usage, from, to time.Duration) {
	if len(readings) == 0 {
		return
	}
	first := readings[max(0, sort.Search(len(readings), func(i int) bool { return readings[i].At > from })-1)]
	last := readings[min(len(readings)-1, sort.Search(len(readings), func(i int) bool { return readings[i].At >= to }))]
	s.programs += float64(last.Programs - first.Programs)
	s.kernel += float64(last.Kernel - first.Kernel)
	s.stolen += float64(last.Stolen - first.Stolen)
	s.disk += float64(last.Disk - first.Disk)
	s.idle += float64(last.Idle - first.Idle)
	s.queued += float64(last.Queued - first.Queued)
	s.seconds += (last.At - first.At).Seconds()
	s.received += float64(last.Received - first.Received)
	s.sent += float64(last.Sent - first.Sent)
}

// percent gives some of the cores' time as a share of all of it.
func (s *spending) percent(seconds float64) float64 {
	return 100 * seconds / (s.programs + s.kernel + s.stolen + s.disk + s.idle)
}

// mbps gives some bytes as one host's mean rate.
func (s *spending) mbps(bytes float64) float64 { return 8 * bytes / s.seconds / 1e6 }
