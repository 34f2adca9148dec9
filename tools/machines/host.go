package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/platform/clock"
)

// host is this machine's part of a run.
type host struct {
	*setup
	clock *sharedClock
}

// runHost plays every role that the setup gives this host, and writes what it has seen.
func runHost(ctx context.Context, s *setup) error {
	if err := os.Mkdir(s.work, 0o700); err != nil {
		return err
	}
	h := &host{setup: s, clock: newSharedClock(s.start)}
	var seen results
	roles := h.roles(&seen)
	if len(roles) == 0 {
		return fmt.Errorf("%s is neither the operator nor a host of HQ or a plant", s.host)
	}
	group, ctx := errgroup.WithContext(ctx)
	ctx, finish := context.WithCancel(ctx)
	defer finish()
	own := &timeline{Host: h.host}
	group.Go(func() (err error) {
		own.Usage, err = h.watchUsage(ctx)
		return err
	})
	for _, role := range append(roles, h.keepTime, h.playFirewall) {
		group.Go(func() error { return role(ctx) })
	}
	// No host may stop its services while another is still busy with the last round.
	whole := h.clock.sleepUntil(ctx, s.rounds[len(s.rounds)-1].watchEnd+5*time.Second)
	finish()
	if err := group.Wait(); err != nil || !whole {
		return errors.Join(errors.New("the run was cut short"), err)
	}
	ended, err := readPhases(os.DirFS(h.work), time.Now().Add(-h.clock.now()))
	if err != nil {
		return err
	}
	own.Ended, seen.Timelines = ended, []*timeline{own}
	text, err := json.Marshal(&seen)
	return errors.Join(err, os.WriteFile(s.results, text, 0o644))
}

func (h *host) roles(seen *results) (roles []func(context.Context) error) {
	if h.host == h.operator {
		roles = append(roles, func(ctx context.Context) error { return h.operate(ctx, seen) })
	}
	for i, addr := range h.replicas {
		if name, _, _ := net.SplitHostPort(addr); name == h.host {
			roles = append(roles, func(ctx context.Context) error { return h.runReplica(ctx, i+1) })
		}
	}
	for _, p := range h.plants {
		if p.hosts[0] == h.host {
			roles = append(roles,
				func(ctx context.Context) error { return h.runAgents(ctx, p) },
				func(ctx context.Context) error { return h.watchLines(ctx, p, seen) })
		}
		if slices.ContainsFunc(p.nodes, func(n node) bool { return n.host == h.host }) {
			roles = append(roles, func(ctx context.Context) error { return h.runNodes(ctx, p) })
		}
	}
	return roles
}

func (h *host) keepTime(ctx context.Context) error {
	if h.host == h.operator {
		return h.clock.serve(ctx, address(h.operator, clockPort))
	}
	return h.clock.follow(ctx, address(h.operator, clockPort))
}

// command runs kestrel as HQ's operator, and returns its output.
func (h *host) command(ctx context.Context, args ...string) (string, error) {
	cmd := exec.CommandContext(ctx, h.kestrel, append(args, "--config", h.operatorFile())...)
	out, err := cmd.Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("kestrel %s: %w: %s", strings.Join(args, " "), err, bytes.TrimSpace(exit.Stderr))
	}
	return strings.TrimSpace(string(out)), err
}

// insist repeats a command of the set-up, which may be waiting for another host, until the first round is due.
func (h *host) insist(ctx context.Context, args ...string) (string, error) {
	for {
		out, err := h.command(ctx, args...)
		if err == nil || h.clock.now() > 0 || !clock.Sleep(ctx, 500*time.Millisecond) {
			return out, err
		}
	}
}

func (h *host) file(name ...string) string { return filepath.Join(h.work, filepath.Join(name...)) }
