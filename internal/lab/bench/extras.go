package bench

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/lab"
	"kestrel/internal/pki"
	"kestrel/internal/pki/enrol"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// The pause between an extra's reports doubles from the first to the last, and starts again with each plan.
const (
	firstPause = 40 * time.Millisecond
	lastPause  = 3 * time.Second
	// refreshTurns spreads the reports of unchanged nodes as real ones are spread.
	refreshTurns = 3
	callLimit    = rpc.MaxHold + 5*time.Second
)

// extra stands in for a plant. It enrols and talks to HQ as one site agent, and reports nodes that obey at once.
type extra struct {
	identity *pki.Identity
	client   *http.Client
	replicas []string
	// sparse leaves out all but the first line, so that years of rollouts pass in minutes.
	sparse *atomic.Bool
	plans  chan signedPlan
}

type signedPlan struct {
	*plan.Plan
	signed *plan.Signed
}

// newExtra enrols the plant's first agent and all its nodes.
func (r *rig) newExtra(ctx context.Context, hq *hqclient.Client, operator config.Operator, p fleet.Plant, sparse *atomic.Bool) (*extra, error) {
	siteToken, _, err1 := hq.CreateJoinToken(ctx, "agents-"+string(p.ID), pki.Site.JoinRole(), p.ID, time.Hour, api.Options{})
	nodeToken, _, err2 := hq.CreateJoinToken(ctx, "nodes-"+string(p.ID), pki.Node.JoinRole(), p.ID, time.Hour, api.Options{})
	if err := errors.Join(err1, err2); err != nil {
		return nil, err
	}
	cfg := config.Machine{
		Name: pki.AgentName(p.ID, 1).ID, Join: siteToken, Identity: filepath.Join(r.dir, "extras", string(p.ID)),
		Replicas: operator.Replicas, Agents: []string{"127.0.0.1:0"},
	}
	identity, err := enrol.Ensure(ctx, cfg)
	if err != nil {
		return nil, err
	}
	e := &extra{identity, rpc.NewClient(identity.ClientTLS(pki.HQ), nil), operator.Replicas, sparse, make(chan signedPlan)}
	var group errgroup.Group
	for _, line := range p.Lines {
		for _, node := range line.Nodes {
			group.Go(func() error {
				key, err := pki.TrialKey(filepath.Join(cfg.Identity, string(node.ID)), pki.NodeName(node.ID))
				if err != nil {
					return err
				}
				application, err := pki.Apply(key, pki.NodeName(node.ID), nil)
				if err != nil {
					return err
				}
				return lab.Await(ctx, time.Minute, func(ctx context.Context) error {
					_, err := enrol.UpstreamOf(cfg, pki.Site).Ask(ctx, e.client, rpc.Enrolment{Application: application, Token: nodeToken})
					return err
				})
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, fmt.Errorf("enrol the nodes of %s: %w", p.ID, err)
	}
	return e, nil
}

// call tries the replica at *turn, and moves on to the next if that fails.
func call[Out any](ctx context.Context, e *extra, turn *int, path string, in any) (Out, error) {
	bounded, cancel := context.WithTimeout(ctx, callLimit)
	defer cancel()
	out, err := rpc.Call[Out](bounded, e.client, e.replicas[*turn%len(e.replicas)], path, in)
	if err != nil {
		*turn++
		clock.Sleep(ctx, 5*firstPause)
	}
	return out, err
}

func (e *extra) pollPlans(ctx context.Context) {
	var request rpc.PlanRequest
	for turn := rand.IntN(len(e.replicas)); ctx.Err() == nil; {
		answer, err := call[rpc.PlanAnswer](ctx, e, &turn, rpc.PathPlan, request)
		if err != nil || answer.Plan == nil {
			continue
		}
		opened, err := e.identity.OpenPlan(answer.Plan, e.identity.Name.Plant())
		if err != nil {
			clock.Sleep(ctx, lastPause) // the plant then shows as behind, which ends the benchmark
			continue
		}
		request.After = opened.Epoch
		select {
		case e.plans <- signedPlan{opened, answer.Plan}:
		case <-ctx.Done():
		}
	}
}

func (e *extra) report(ctx context.Context) {
	defer e.client.CloseIdleConnections()
	var current signedPlan
	var last health.Confirmation
	// HQ lacks the reports of all nodes until one exchange with a beacon of its tenure has brought them.
	pause, owed, leader := lastPause, true, 0
	for seq := uint64(1); ; seq++ {
		select {
		case current = <-e.plans:
			pause, owed = firstPause, true
		case <-time.After(pause):
			pause = min(2*pause, lastPause)
		case <-ctx.Done():
			return
		}
		if current.Plan == nil {
			continue
		}
		exchange := rpc.Exchange{Report: e.describe(current.Plan, last.Beacon, seq, owed)}
		if last.WantPlan {
			exchange.Plan = current.signed
		}
		answer, err := call[health.Confirmation](ctx, e, &leader, rpc.PathExchange, exchange)
		if owed = err != nil || answer.Tenure != last.Tenure; owed {
			pause = firstPause
		}
		if err == nil {
			last = answer
		}
	}
}

// describe always reports the first line, which is the canary, and the others in turns unless all are owed.
func (e *extra) describe(p *plan.Plan, beacon health.Beacon, seq uint64, all bool) health.Report {
	holds := slices.Sorted(maps.Keys(p.Models))
	report := health.Report{Agent: health.Agent{Beacon: beacon, Epoch: p.Epoch, Holds: holds, ClockUnix: time.Now().Unix()}}
	var candidate *plan.Candidate
	counts := map[fleet.LineID]health.Counts{}
	for i, line := range p.Lines {
		if i > 0 && (e.sparse.Load() || !all && (uint64(i)+seq)%refreshTurns != 0) || len(line.Good) == 0 {
			continue
		}
		node := health.Node{Boot: 1, Seq: seq, Beacon: beacon, Counted: beacon, Epoch: p.Epoch, State: health.Current, Serving: line.Good[0].Version, Holds: holds}
		if c := line.Candidate; c != nil {
			if node.Second = c.Version; !c.Shadow {
				node.Serving, node.Second = node.Second, node.Serving
			}
			candidate, counts[line.ID] = c, betterCounts(int64(seq))
		}
		for _, listed := range line.Nodes {
			node.ID = listed.ID
			report.Nodes = append(report.Nodes, node)
		}
	}
	if candidate != nil {
		report.Tallies = gate.Summarize(candidate.Since, candidate.Wave, counts)
	}
	return report
}

// betterCounts proves a candidate better than its incumbent. The parts that grow show that the line is at work.
func betterCounts(grown int64) health.Counts {
	return health.Counts{
		Both:          health.Cell{Judged: 3300, Labelled: 3300, Defective: 1500},
		OnlyIncumbent: health.Cell{Judged: 400, Labelled: 400, Defective: 10},
		OnlyCandidate: health.Cell{Judged: 250, Labelled: 250, Defective: 50},
		Neither:       health.Cell{Judged: 200_000 + grown, Labelled: 200_000, Defective: 10},
	}
}
