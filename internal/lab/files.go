package lab

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/goccy/go-yaml"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/hq"
	"kestrel/internal/lab/network"
	"kestrel/internal/pki"
	"kestrel/internal/platform/durable"
)

// The contents of a machine's folder, besides its log.
const (
	configFile  = "config.yaml"
	identityDir = "identity"
	dataDir     = "data"
)

// files returns all that the lab makes in its folder, which it may share with the user's own files.
// The layout comes last, so that a removal which is cut short can be repeated.
func (l *Lab) files() []string {
	all := []string{l.machinesDir(), l.ownDir(), l.CA(), l.OperatorConfig()}
	for _, p := range l.layout.Plants {
		all = append(all, l.PlantConfig(p.ID))
	}
	return append(all, l.layoutFile())
}

// clearFolder removes the files of an earlier lab that is down, and refuses to overwrite anything else.
func (l *Lab) clearFolder() error {
	old, err := Open(l.dir)
	switch {
	case errors.Is(err, ErrBadInput):
	case err != nil:
		return err
	case old.running():
		return fmt.Errorf("a lab is running in %s: stop it with kestrel lab down, or use another folder", l.dir)
	default:
		for _, path := range old.files() {
			if err := os.RemoveAll(path); err != nil {
				return err
			}
		}
	}
	for _, path := range l.files() {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			return BadInput("the lab would overwrite %s: use another folder", path)
		}
	}
	return nil
}

func (l *Lab) saveLayout() error { return durable.Save(l.layoutFile(), layoutFormat, l.layout) }

// found founds the cluster, and writes the replicas' configurations and the operator's.
func (l *Lab) found() error {
	replicas := addrs(l.layout.Replicas)
	token, err := hq.Init(l.ownDir(), replicas)
	if err != nil {
		return err
	}
	if err := l.configure(l.layout.Replicas, ""); err != nil {
		return err
	}
	for i, m := range l.layout.Replicas {
		if err := os.Rename(filepath.Join(l.ownDir(), fmt.Sprintf("hq%d", i+1)), l.machineFile(m.Name.ID, identityDir)); err != nil {
			return err
		}
		if err := hq.MarkNew(l.machineConfig(m).Data); err != nil {
			return err
		}
	}
	return errors.Join(
		os.Rename(filepath.Join(l.ownDir(), pki.CAFile), l.CA()),
		writeYAML(l.OperatorConfig(), config.Operator{Replicas: replicas, CA: l.CA(), Token: token}),
	)
}

// invite gives machines of one role and plant a join token, with which each enrols at its first start.
func (l *Lab) invite(ctx context.Context, client *hqclient.Client, tokenName string, machines []machine) error {
	name := machines[0].Name
	token, _, err := client.CreateJoinToken(ctx, tokenName, name.Role.JoinRole(), name.Plant(), time.Hour, api.Options{})
	if err != nil {
		return err
	}
	return l.configure(machines, token)
}

func (l *Lab) configure(machines []machine, joinToken string) error {
	for _, m := range machines {
		c := l.machineConfig(m)
		c.Join = joinToken
		parent := filepath.Dir(l.machineFile(m.Name.ID, ""))
		if err := os.MkdirAll(parent, 0o755); err != nil {
			return err
		}
		spreadChildren(parent)
		if err := os.MkdirAll(l.machineFile(m.Name.ID, ""), 0o755); err != nil {
			return err
		}
		if err := writeYAML(l.machineFile(m.Name.ID, configFile), c); err != nil {
			return err
		}
	}
	return nil
}

func (l *Lab) machineConfig(m machine) config.Machine {
	c := config.Machine{
		Name: m.Name.ID, Identity: l.machineFile(m.Name.ID, identityDir), Data: l.machineFile(m.Name.ID, dataDir), Listen: m.Addr, Camera: m.Camera,
	}
	if m.Name.Role != pki.Node {
		c.Replicas = addrs(l.layout.Replicas)
		c.Proxy = network.ProxyURL(l.layout.endpoint(l.layout.WAN), m.Name.ID).String()
	}
	if p := l.layout.plant(m.Name.Plant()); p != nil {
		c.Agents = addrs(p.Agents)
		if l.layout.hasLAN() {
			c.PlantProxy = network.ProxyURL(l.layout.endpoint(p.LAN), m.Name.ID).String()
		}
	}
	return c
}

func writeYAML(path string, v any) error {
	text, err := yaml.Marshal(v)
	if err != nil {
		return err
	}
	return os.WriteFile(path, text, 0o600)
}
