package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/goccy/go-yaml"

	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
)

// service is a replica, an agent or a node on this host.
type service struct {
	kestrel, role, dir string
	env                []string
	cmd                *exec.Cmd
}

// startService writes the machine's file, with its folders under the host's, and starts it.
func (h *host) startService(role string, c config.Machine, env ...string) (*service, error) {
	s := &service{kestrel: h.kestrel, role: role, dir: h.file(c.Name), env: env}
	c.Identity, c.Data = "identity", "data"
	text, err := yaml.Marshal(c)
	if err := errors.Join(err, os.MkdirAll(s.dir, 0o700), os.WriteFile(filepath.Join(s.dir, "config.yaml"), text, 0o600)); err != nil {
		return nil, err
	}
	return s, s.start()
}

func (s *service) start() error {
	log, err := os.OpenFile(filepath.Join(s.dir, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	s.cmd = exec.Command(s.kestrel, s.role, "--config", filepath.Join(s.dir, "config.yaml"))
	s.cmd.Env, s.cmd.Stdout, s.cmd.Stderr = append(os.Environ(), s.env...), log, log
	return s.cmd.Start()
}

func (s *service) kill() {
	if s.cmd.Process != nil {
		_ = s.cmd.Process.Kill() // it may have ended already
		_ = s.cmd.Wait()
	}
}

// strike kills or freezes the service just before the round's command, and brings it back once the round has been watched.
func (h *host) strike(ctx context.Context, s *service, r round) error {
	if !h.clock.sleepUntil(ctx, r.rollback-strikeLead) {
		return nil
	}
	if r.kind == freeze {
		err := s.cmd.Process.Signal(syscall.SIGSTOP)
		h.clock.sleepUntil(ctx, r.watchEnd)
		return errors.Join(err, s.cmd.Process.Signal(syscall.SIGCONT))
	}
	s.kill()
	h.clock.sleepUntil(ctx, r.watchEnd)
	return s.start()
}

func (h *host) runReplica(ctx context.Context, number int) error {
	c := config.Machine{Name: fmt.Sprintf("hq/%d", number), Listen: h.replicas[number-1], Replicas: h.replicas}
	if err := os.CopyFS(h.file(c.Name, "identity"), os.DirFS(filepath.Join(h.cluster, fmt.Sprintf("hq%d", number)))); err != nil {
		return err
	}
	replica, err := h.startService("hq", c)
	if err != nil {
		return err
	}
	defer replica.kill()
	for _, r := range h.rounds {
		if !slices.Contains([]string{kill, freeze, headless, gated, minority}, r.kind) || !h.clock.sleepUntil(ctx, r.rollback-time.Second/2) {
			continue
		}
		leader, err := h.leader(ctx, number)
		if err != nil {
			return fmt.Errorf("round %d: %w", r.number, err)
		}
		behindLeader := (number - leader + len(h.replicas)) % len(h.replicas)
		if behindLeader == 0 || r.kind == minority && behindLeader <= len(h.replicas)/2 {
			if err := h.strike(ctx, replica, r); err != nil {
				return err
			}
		}
	}
	<-ctx.Done()
	return nil
}

// leader returns the number of the replica that this one follows.
func (h *host) leader(ctx context.Context, number int) (int, error) {
	operator, err := config.LoadOperator(h.operatorFile())
	if err != nil {
		return 0, err
	}
	client, err := hqclient.NewClient(operator)
	if err != nil {
		return 0, err
	}
	defer client.Close()
	view := client.Replicas(ctx)[number-1]
	if view.Leader == 0 {
		return 0, fmt.Errorf("hq/%d follows no leader: %s", number, view.Trouble)
	}
	return view.Leader, nil
}

// token makes a token for this host, once the operator has applied the fleet.
func (h *host) token(ctx context.Context, p plant, role string, flags ...string) (string, error) {
	name := fmt.Sprintf("%s-%s-%d", p.id, role, slices.Index(p.hosts, h.host))
	return h.insist(ctx, append([]string{"token", "create", name, "--role", role, "--plant", string(p.id)}, flags...)...)
}

func (h *host) runAgents(ctx context.Context, p plant) error {
	var flags []string
	for _, addr := range p.agents() {
		host, _, _ := net.SplitHostPort(addr)
		flags = append(flags, "--host", host)
	}
	join, err := h.token(ctx, p, "join-site", flags...)
	if err != nil {
		return err
	}
	var agents []*service
	for i, addr := range p.agents() {
		c := config.Machine{Name: fmt.Sprintf("%s/site/%d", p.id, i+1), Join: join, Listen: addr, Replicas: h.replicas, Agents: p.agents()}
		agent, err := h.startService("site", c)
		if err != nil {
			return err
		}
		defer agent.kill()
		agents = append(agents, agent)
	}
	for _, r := range h.rounds {
		if r.kind != kill && r.kind != freeze {
			continue
		}
		// The agents take turns, since one of the two may matter more.
		if err := h.strike(ctx, agents[r.number%len(agents)], r); err != nil {
			return err
		}
	}
	<-ctx.Done()
	return nil
}

func (h *host) runNodes(ctx context.Context, p plant) error {
	join, err := h.token(ctx, p, "join-node")
	if err != nil {
		return err
	}
	mine := slices.DeleteFunc(slices.Clone(p.nodes), func(n node) bool { return n.host != h.host })
	cores := fmt.Sprintf("GOMAXPROCS=%d", max(1, runtime.NumCPU()/len(mine)))
	for _, n := range mine {
		c := config.Machine{Name: string(n.id), Join: join, Listen: n.listen, Camera: n.camera, Agents: p.agents()}
		s, err := h.startService("node", c, cores)
		if err != nil {
			return err
		}
		defer s.kill()
	}
	<-ctx.Done()
	return nil
}
