package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

const (
	// holdingGate keeps a rollout in its first wave.
	holdingGate = "gate: {min_soak: 24h, max_late_fraction: off}\n"
	// badSize is small, so that rounds can be short. The model that a node leaves has no part in a rollback.
	badSize = 1e6
)

// operate sets the fleet up, and gives each round's commands.
func (h *host) operate(ctx context.Context, seen *results) error {
	if err := h.prepare(ctx); err != nil {
		return err
	}
	seen.Plants, seen.Nodes = len(h.plants), len(h.plants)*len(h.plants[0].nodes)
	for _, r := range h.rounds {
		h.clock.sleepUntil(ctx, r.rollout)
		if err := h.rollOut(ctx, r); err != nil {
			return fmt.Errorf("round %d: %w", r.number, err)
		}
		h.clock.sleepUntil(ctx, r.rollback)
		c := h.rollBack(ctx, r)
		if r.kind == unloaded {
			h.clock.sleepUntil(ctx, r.watchEnd)
			// HQ may have ended that rollout together with its incumbent.
			_, _ = h.command(ctx, "rollout", "cancel", string(shadowVersion), "--reason", "benchmark")
			var err error
			if c.Load, err = loadTime(ctx, h.file(string(goodVersion))); err != nil {
				return err
			}
		}
		seen.Commands = append(seen.Commands, c)
	}
	return nil
}

func (h *host) prepare(ctx context.Context) error {
	if err := errors.Join(h.publish(ctx, goodVersion, h.size), os.WriteFile(h.file("fleet.yaml"), []byte(h.fleetText()), 0o600)); err != nil {
		return err
	}
	if _, err := h.insist(ctx, "fleet", "apply", h.file("fleet.yaml"), "--initial", string(goodVersion)); err != nil {
		return err
	}
	for _, r := range h.rounds {
		if err := h.publish(ctx, r.version, badSize); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(h.rounds, func(r round) bool { return r.kind == unloaded }) {
		return h.publish(ctx, shadowVersion, h.size)
	}
	return nil
}

func (h *host) publish(ctx context.Context, v plan.Version, size int64) error {
	if err := runtime.WriteSim(h.file(string(v)), model(v), size); err != nil {
		return err
	}
	_, err := h.insist(ctx, "model", "publish", h.file(string(v)), "--version", string(v))
	return err
}

func (h *host) rollOut(ctx context.Context, r round) error {
	var canaries []string
	for _, p := range h.plants {
		canaries = append(canaries, string(p.nodes[0].id.Line()))
	}
	wave := "on: ['*'], require: [" + strings.Join(canaries, ", ") + "]"
	if err := h.startRollout(ctx, r.version, "{"+wave+"}"); err != nil || r.kind != unloaded {
		return err
	}
	if _, err := h.command(ctx, "rollout", "advance", string(r.version), "--reason", "benchmark"); err != nil {
		return err
	}
	if _, err := h.command(ctx, "rollout", "wait", string(r.version)); err != nil {
		return err
	}
	return h.startRollout(ctx, shadowVersion, "{"+wave+", shadow: true}, {"+wave+"}")
}

func (h *host) startRollout(ctx context.Context, v plan.Version, waves string) error {
	path := h.file(string(v) + ".yaml")
	if err := os.WriteFile(path, fmt.Appendf(nil, "version: %s\nwaves: [%s]\n%s", v, waves, holdingGate), 0o600); err != nil {
		return err
	}
	_, err := h.command(ctx, "rollout", "start", path)
	return err
}

func (h *host) rollBack(ctx context.Context, r round) commandResult {
	args := []string{"rollback", string(r.version), "--reason", "benchmark", "-o", "json"}
	if r.kind == wait {
		args = append(args, "--wait")
	}
	c := commandResult{Round: r.number, Case: r.kind, Due: r.rollback, Began: h.clock.now()}
	out, err := h.command(ctx, args...)
	c.Took = h.clock.now() - c.Began
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		c.Exit = exit.ExitCode()
	}
	if err == nil {
		var saved struct{ Epoch plan.Epoch }
		err = json.Unmarshal([]byte(out), &saved)
		c.Epoch = saved.Epoch
	}
	if err != nil {
		c.Error = err.Error()
	}
	return c
}

// loadTime returns how long the runtime alone takes to load the model, on this host.
func loadTime(ctx context.Context, dir string) (time.Duration, error) {
	began := clock.Now()
	loaded, err := runtime.Load(ctx, dir, "")
	if err != nil {
		return 0, err
	}
	took := clock.Now() - began
	return took, loaded.Close()
}
