package lab

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/pki"
)

// Clone starts a second machine from an image of a running node's or site agent's disks, key and all. It runs on a bench:
// no camera knows it, and no cut affects it. It ends with ctx, or when stop is called.
func (l *Lab) Clone(ctx context.Context, name string) (stop func(), err error) {
	original, err := l.plantMachine(ctx, name)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp(l.ownDir(), "spare")
	if err != nil {
		return nil, err
	}
	c := l.machineConfig(original)
	identity, data := c.Identity, c.Data
	c.Identity, c.Data, c.Listen, c.PlantProxy = filepath.Join(dir, identityDir), filepath.Join(dir, dataDir), "127.0.0.1:0", ""
	if c.Camera != "" {
		c.Camera = c.Listen
	}
	if err := l.Pause(ctx, name); err != nil {
		return nil, err
	}
	err = errors.Join(replaceFolder(c.Identity, identity), replaceFolder(c.Data, data), l.Resume(context.WithoutCancel(ctx), name))
	if err := errors.Join(err, writeYAML(filepath.Join(dir, configFile), c)); err != nil {
		return nil, err
	}
	spare := l.Command(ctx, string(original.Name.Role), "--config", filepath.Join(dir, configFile))
	if err := spare.Start(); err != nil {
		return nil, err
	}
	return func() {
		_ = spare.Process.Kill() // it may have ended with ctx
		_ = spare.Wait()
		_ = os.RemoveAll(dir) // or it goes with the lab
	}, nil
}

// Replace revokes a node or site agent, and puts a machine with empty disks and a new join token in its place. That one
// stays stopped.
func (l *Lab) Replace(ctx context.Context, name string) error {
	m, err := l.plantMachine(ctx, name)
	if err != nil {
		return err
	}
	hq, err := l.HQ()
	if err != nil {
		return err
	}
	if _, err := hq.RevokeMachines(ctx, []string{name}, api.Options{Reason: "replaced in the lab"}); err != nil {
		return err
	}
	if err := errors.Join(l.Wipe(ctx, name), os.RemoveAll(l.machineFile(name, identityDir))); err != nil {
		return err
	}
	return l.invite(ctx, hq, "spare-"+strings.ToLower(rand.Text()[:8]), []machine{m})
}

func (l *Lab) plantMachine(ctx context.Context, name string) (machine, error) {
	machines, err := l.resolve(ctx, []string{name})
	if err != nil {
		return machine{}, err
	}
	if len(machines) != 1 || machines[0].Name.Role == pki.HQ {
		return machine{}, BadInput("%.80q is not one node or site agent", name)
	}
	return machines[0], nil
}
