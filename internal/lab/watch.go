package lab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/lab/check"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
)

// drainLimit is far longer than a station waits for a node.
const drainLimit = 30 * time.Second

// Watched is a lab under traffic, whose verdicts are all checked. The checker learns of the changes made through it.
type Watched struct {
	*Lab
	Verdicts *check.Verdicts
	Meter    traffic.Meter

	stop func() error
}

// Watch starts the traffic on a lab that still runs the simulated model in firstModel as v1.
func (l *Lab) Watch(firstModel string, options traffic.Options, others ...traffic.Observer) (*Watched, error) {
	sim, err := runtime.ReadSim(firstModel)
	if err := errors.Join(err, options.Check()); err != nil {
		return nil, err
	}
	w := &Watched{Lab: l, Verdicts: check.NewVerdicts()}
	w.Verdicts.Publish(FirstVersion, sim)
	w.Verdicts.Allow(FirstVersion, 1)
	for name, dir := range l.firsts {
		if name == "" {
			continue
		}
		if sim, err = runtime.ReadSim(dir); err != nil {
			return nil, err
		}
		w.Verdicts.PublishAs(name, FirstVersionOf(name), sim)
		w.Verdicts.Allow(FirstVersionOf(name), 1)
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() {
		done <- traffic.Run(ctx, options, append(others, w.Verdicts.Observer(), w.Meter.Observer())...)
	}()
	w.stop = sync.OnceValue(func() error {
		cancel()
		select {
		case err := <-done:
			return err
		case <-time.After(drainLimit):
			return fmt.Errorf("parts are still under way %v after the traffic ended: this machine is overloaded", drainLimit)
		}
	})
	return w, nil
}

// Stop ends the traffic, and leaves the lab running.
func (w *Watched) Stop() error { return w.stop() }

// UntilBreach does the work, and ends it at the first breach.
func (w *Watched) UntilBreach(ctx context.Context, work func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	done := make(chan struct{})
	group.Go(func() error {
		select {
		case err := <-w.Verdicts.FirstBreach():
			return err
		case <-done:
			return nil
		}
	})
	group.Go(func() error {
		defer close(done)
		return work(ctx)
	})
	return group.Wait()
}

// Publish publishes the simulated model in dir.
func (w *Watched) Publish(ctx context.Context, dir string, version plan.Version) error {
	return w.PublishAs(ctx, "", dir, version)
}

// PublishAs is Publish for a version of the given model name.
func (w *Watched) PublishAs(ctx context.Context, name fleet.ModelName, dir string, version plan.Version) error {
	sim, err := runtime.ReadSim(dir)
	if err != nil {
		return err
	}
	w.Verdicts.PublishAs(name, version, sim)
	_, err = w.Run(ctx, "model", "publish", dir, "--version", string(version), "--model", name.String())
	return err
}

// StartRollout starts a rollout of a published version. The text is its file without the version.
func (w *Watched) StartRollout(ctx context.Context, version plan.Version, text string) (api.Result, error) {
	path, err := w.WriteRollout(version, text)
	if err != nil {
		return api.Result{}, err
	}
	result, err := w.change(ctx, "rollout", "start", path)
	if err == nil {
		w.Verdicts.Allow(version, result.Epoch)
	}
	return result, err
}

// WriteRollout writes the version's rollout file into the lab's folder, and returns its path.
func (l *Lab) WriteRollout(version plan.Version, text string) (string, error) {
	path := filepath.Join(l.dir, fmt.Sprintf("rollout-%s.yaml", version))
	return path, os.WriteFile(path, fmt.Appendf(nil, "version: %s\n%s", version, text), 0o644)
}

// Rollback withdraws a published version, and does not wait for the nodes.
func (w *Watched) Rollback(ctx context.Context, version plan.Version, reason string) (api.Result, error) {
	result, err := w.change(ctx, "rollback", string(version), "--reason", reason)
	if err == nil {
		w.Verdicts.Withdraw(version, result.Epoch)
	}
	return result, err
}

// AwaitServing waits until the cameras have seen each of the nodes serve the version, at the epoch or later.
func (w *Watched) AwaitServing(ctx context.Context, limit time.Duration, nodes []fleet.NodeID, version plan.Version, epoch plan.Epoch) error {
	return Await(ctx, limit, func(context.Context) error {
		for len(nodes) > 0 && w.Verdicts.Serves(nodes[0], version, epoch) {
			nodes = nodes[1:]
		}
		if len(nodes) > 0 {
			return fmt.Errorf("the cameras have not seen %s serve %s", nodes[0], version)
		}
		return nil
	})
}

func (l *Lab) change(ctx context.Context, args ...string) (result api.Result, err error) {
	out, err := l.Run(ctx, append(args, "-o", "json")...)
	if err != nil {
		return result, err
	}
	return result, json.Unmarshal(out, &result)
}
