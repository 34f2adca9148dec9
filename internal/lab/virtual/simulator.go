package virtual

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/netip"
	"os"
	"sync/atomic"
	"testing/synctest"
	"time"

	"kestrel/internal/cli"
	"kestrel/internal/lab"
	"kestrel/internal/lab/keeper"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/wire"
)

// uptime is the age of the boot clock when a test begins.
const uptime = time.Hour

// simulator is the lab.Simulator of this process.
type simulator struct {
	processes *processes
	// settling keeps two goroutines from waiting for each other to settle, which synctest forbids.
	settling clock.Mutex
}

var current lab.Simulator

// Current returns the simulator inside a test that Ran has started, and nil anywhere else.
func Current() lab.Simulator { return current }

// simulate puts the bubble's network, boot clock and logs in the place of this process's own, for good.
func simulate() {
	all := &processes{test: newProcess(os.Stderr), byLabel: map[string]*process{}}
	wire.Simulate(&network{processes: all, listeners: map[netip.AddrPort]*listener{}})
	http.DefaultTransport = &http.Transport{DialContext: wire.Dial}
	slog.SetDefault(slog.New(slog.NewTextHandler(all, nil)))
	// Each reading takes a nanosecond, so that an effect is later than its cause, as on a real clock.
	var readings atomic.Int64
	booted := time.Now().Add(-uptime)
	clock.Simulate(func() time.Duration { return time.Since(booted) + time.Duration(readings.Add(1)) })
	current = &simulator{processes: all}
}

func (s *simulator) Execute(ctx context.Context, config string, args []string, stdout, stderr io.Writer) int {
	_ = os.Setenv("KESTREL_CONFIG", config) // the name is valid
	p := s.processes.start("command", stderr, func(ctx context.Context, p *process) int { return cli.Run(ctx, args, stdout, p) })
	killed := context.AfterFunc(ctx, p.die)
	<-p.ended
	if !killed() {
		return -1
	}
	return p.status
}

func (s *simulator) Settle() {
	s.settling.Lock()
	defer s.settling.Unlock()
	synctest.Wait()
}

func (s *simulator) Family(programs []keeper.Program) keeper.Family {
	f := &family{simulator: s, members: map[string]*member{}}
	for _, program := range programs {
		f.members[program.Name] = &member{Program: program}
	}
	return f
}
