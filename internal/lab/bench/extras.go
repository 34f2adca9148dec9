package bench

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// agentsPerPlant is as in a real plant.
const agentsPerPlant = 2

// extra stands in for a plant. It exists only as what its site agents say to HQ.
type extra struct {
	agents []*extraAgent
	// enrolNodes enrols them through one of the agents.
	enrolNodes func(context.Context) error

	mu sync.Mutex
	// stopped has when either agent first heard that a version must stop, and withdrawn when one had a plan that says so.
	stopped, withdrawn map[plan.Version]time.Duration
}

// newExtra enrols the plant's agents.
func (r *rig) newExtra(ctx context.Context, hq *hqclient.Client, operator config.Operator, p fleet.Plant, sparse *atomic.Bool) (*extra, error) {
	siteToken, _, err1 := hq.CreateJoinToken(ctx, "agents-"+string(p.ID), pki.Site.JoinRole(), p.ID, time.Hour, api.Options{})
	nodeToken, _, err2 := hq.CreateJoinToken(ctx, "nodes-"+string(p.ID), pki.Node.JoinRole(), p.ID, time.Hour, api.Options{})
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	e := &extra{stopped: map[plan.Version]time.Duration{}, withdrawn: map[plan.Version]time.Duration{}}
	var cfg config.Machine
	for number := 1; number <= agentsPerPlant; number++ {
		name := pki.AgentName(p.ID, number).ID
		cfg = config.Machine{
			Name: name, Join: siteToken, Identity: filepath.Join(r.dir, "extras", name),
			Replicas: operator.Replicas, Agents: []string{"127.0.0.1:0", "127.0.0.1:0"},
		}
		identity, err := enrol.Ensure(ctx, cfg)
		if err != nil {
			return nil, err
		}
		e.agents = append(e.agents, newExtraAgent(e, identity, operator.Replicas, sparse))
	}
	e.enrolNodes = func(ctx context.Context) error {
		var group errgroup.Group
		for _, line := range p.Lines {
			for _, node := range line.Nodes {
				group.Go(func() error { return enrolNode(ctx, cfg, e.agents[0].link, node.ID, nodeToken) })
			}
		}
		if err := group.Wait(); err != nil {
			return fmt.Errorf("enrol the nodes of %s: %w", p.ID, err)
		}
		return nil
	}
	return e, nil
}

func enrolNode(ctx context.Context, agent config.Machine, link *http.Client, node fleet.NodeID, token string) error {
	key, err := pki.TrialKey(filepath.Join(agent.Identity, string(node)), pki.NodeName(node))
	if err != nil {
		return err
	}
	application, err := pki.Apply(key, pki.NodeName(node), nil)
	if err != nil {
		return err
	}
	return lab.Await(ctx, time.Minute, func(ctx context.Context) error {
		_, err := enrol.UpstreamOf(agent, pki.Site).Ask(ctx, link, rpc.Enrolment{Application: application, Token: token})
		return err
	})
}

// note keeps the first time at which each version is named in one of the extra's maps.
func (e *extra) note(times map[plan.Version]time.Duration, versions ...plan.Version) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, v := range versions {
		if _, known := times[v]; !known {
			times[v] = clock.Now()
		}
	}
}

// heard returns when the plant first heard that the version must stop, and when it had a plan that withdraws it.
func (e *extra) heard(v plan.Version) (stopped, withdrawn time.Duration, ok bool) {
	e.mu.Lock()
	defer e.mu.Unlock()
	withdrawn, ok = e.withdrawn[v]
	return e.stopped[v], withdrawn, ok
}
