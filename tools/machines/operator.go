package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// neverPassingGate keeps a rollout in its first wave.
const neverPassingGate = "gate: {min_soak: 24h, max_late_fraction: off}\n"

// operate sets the fleet up, and gives each round's commands.
func (h *host) operate(ctx context.Context, seen *results) error {
	if err := h.prepare(ctx); err != nil {
		return err
	}
	seen.Plants, seen.Nodes = len(h.plants), len(h.plants)*len(h.plants[0].nodes)
	for _, r := range h.rounds {
		h.clock.sleepUntil(ctx, r.rollout)
		// A failure voids its own round. The others may have taken half an hour.
		started := h.clock.now()
		failure := h.rollOut(ctx, r)
		c := h.rollBack(ctx, r)
		c.Version, c.Started = r.version, started
		h.clock.sleepUntil(ctx, r.watchEnd)
		if r.kind == unloaded {
			// HQ may have ended that rollout together with its baseline.
			_, _ = h.command(ctx, "rollout", "cancel", string(shadowVersion), "--reason", "benchmark")
			var err error
			if c.Load, err = loadTime(ctx, h.file(string(goodVersion))); err != nil {
				return err
			}
		}
		if err := errors.Join(failure, h.review(ctx, r, &c)); err != nil {
			c.Error = cmp.Or(c.Error, err.Error())
		}
		seen.Commands = append(seen.Commands, c)
	}
	return nil
}

// review asks HQ how far the round's rollout came, and what it has decided by itself.
func (h *host) review(ctx context.Context, r round, c *commandResult) error {
	var rollouts []api.RolloutStatus
	var history []api.Entry
	if err := errors.Join(h.ask(ctx, &rollouts, "rollout", "list"), h.ask(ctx, &history, "history", string(r.version), "--limit", "0")); err != nil {
		return err
	}
	for _, one := range rollouts {
		if one.Version == r.version {
			c.Allowed, c.Wave, c.Waves = one.Epoch, one.Wave, len(one.Waves)
		}
	}
	for _, entry := range history {
		// The gate may have withdrawn the version before the command did.
		if entry.Action == api.ActionRollback {
			c.Epoch = earlier(c.Epoch, entry.Epoch)
		}
		if r.kind == gated || r.kind == drop {
			c.History = append(c.History, event{At: entry.Time.Sub(h.start) - r.rollout, Summary: entry.Summary})
		}
	}
	return nil
}

func (h *host) ask(ctx context.Context, answer any, args ...string) error {
	out, err := h.command(ctx, append(args, "-o", "json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal([]byte(out), answer)
}

func (h *host) prepare(ctx context.Context) error {
	if err := errors.Join(h.publish(ctx, goodVersion, h.size), os.WriteFile(h.file("fleet.yaml"), []byte(h.fleetText()), 0o600)); err != nil {
		return err
	}
	if _, err := h.insist(ctx, "fleet", "apply", h.file("fleet.yaml"), "--initial", string(goodVersion)); err != nil {
		return err
	}
	for _, r := range h.rounds {
		if err := h.publish(ctx, r.version, h.newSize); err != nil {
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
	switch {
	case r.kind == gated && h.soak == 0:
		return h.startRollout(ctx, r.version, "")
	case r.kind == gated:
		return h.startRollout(ctx, r.version, fmt.Sprintf("gate: {min_soak: %s}", h.soak))
	}
	var canaries []string
	for _, p := range h.plants {
		canaries = append(canaries, string(p.nodes[0].id.Line()))
	}
	wave := "on: ['*'], require: [" + strings.Join(canaries, ", ") + "]"
	if err := h.startRollout(ctx, r.version, neverPassingGate+"waves: [{"+wave+"}]"); err != nil || r.kind != unloaded && r.kind != drop {
		return err
	}
	if _, err := h.command(ctx, "rollout", "advance", string(r.version), "--reason", "benchmark"); err != nil {
		return err
	}
	if _, err := h.command(ctx, "rollout", "wait", string(r.version), "--timeout", (r.rollback - r.rollout).String()); err != nil || r.kind == drop {
		return err
	}
	return h.startRollout(ctx, shadowVersion, neverPassingGate+"waves: [{"+wave+", shadow: true}, {"+wave+"}]")
}

func (h *host) startRollout(ctx context.Context, v plan.Version, fields string) error {
	path := h.file(string(v) + ".yaml")
	if err := os.WriteFile(path, fmt.Appendf(nil, "version: %s\n%s\n", v, fields), 0o600); err != nil {
		return err
	}
	_, err := h.command(ctx, "rollout", "start", path)
	return err
}

func (h *host) rollBack(ctx context.Context, r round) commandResult {
	args := []string{"rollback", string(r.version), "--reason", "benchmark"}
	if r.kind == wait {
		args = append(args, "--wait")
	}
	h.clock.sleepUntil(ctx, r.rollback)
	c := commandResult{Round: r.number, Case: r.kind, Due: r.rollback, Began: h.clock.now()}
	if r.kind == drop {
		// The cameras begin the drop. The command only clears the way for the next round.
		c.Began = r.rollback
		h.clock.sleepUntil(ctx, r.watchEnd)
	}
	var saved struct{ Epoch plan.Epoch }
	began := clock.Now()
	err := h.ask(ctx, &saved, args...)
	c.Took, c.Epoch = clock.Now()-began, saved.Epoch
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		c.Exit = exit.ExitCode()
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
