package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// leaderLimit outlasts an election on a loaded machine.
const leaderLimit = 15 * time.Second

// HQ returns the lab's client for HQ's API, with an admin's token. Down closes it.
func (l *Lab) HQ() (*hqclient.Client, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.hq != nil {
		return l.hq, nil
	}
	operator, err := config.LoadOperator(l.OperatorConfig())
	if err == nil {
		l.hq, err = hqclient.NewClient(operator)
	}
	return l.hq, err
}

// view returns a status that has a majority behind it.
func (l *Lab) view(ctx context.Context, scope fleet.Scope) (api.Status, error) {
	client, err := l.HQ()
	if err != nil {
		return api.Status{}, fatal{err}
	}
	view, err := client.Status(ctx, scope)
	if err == nil && view.Stale {
		err = fmt.Errorf("HQ has no majority: %s", view.HQ.Trouble)
	}
	return view, err
}

// Leader returns the name of the replica that leads HQ. It waits out an election.
func (l *Lab) Leader(ctx context.Context) (name string, err error) {
	err = Await(ctx, leaderLimit, func(ctx context.Context) error {
		view, err := l.view(ctx, fleet.Scope(l.layout.Plants[0].Nodes[0].Name.ID))
		if err == nil && view.HQ.Leader == 0 {
			return errors.New("HQ has no leader")
		}
		name = pki.ReplicaName(view.HQ.Leader).ID
		return err
	})
	return name, err
}

// AwaitFleet is Await for a check of HQ's view of the fleet.
func (l *Lab) AwaitFleet(ctx context.Context, limit time.Duration, check func(api.FleetView) error) error {
	return Await(ctx, limit, func(ctx context.Context) error {
		view, err := l.view(ctx, fleet.Everything)
		if err != nil {
			return err
		}
		return check(view.FleetView)
	})
}

// AwaitReplicas waits until every replica follows the same leader.
func (l *Lab) AwaitReplicas(ctx context.Context) error { return Await(ctx, stepLimit, l.replicasWhole) }

// AwaitWhole waits until every replica takes part, every agent has its plant's plan and has copied the other's data, and
// HQ sees every node as current.
func (l *Lab) AwaitWhole(ctx context.Context) error {
	return l.AwaitWholeBut(ctx, func(api.NodeStatus) bool { return false })
}

// AwaitWholeBut is AwaitWhole, except that a node which may lag need only have the plan.
func (l *Lab) AwaitWholeBut(ctx context.Context, mayLag func(api.NodeStatus) bool) error {
	if err := l.AwaitReplicas(ctx); err != nil {
		return err
	}
	return l.AwaitFleet(ctx, stepLimit, func(s api.FleetView) error {
		due := map[fleet.PlantID]plan.Epoch{}
		for _, p := range s.Plants {
			due[p.ID] = cmp.Or(p.PlanEpoch, s.Epoch) // an HQ of release 5 has one epoch for all
			if made := l.layout.plant(p.ID); made != nil && agentsAt(p, due[p.ID]) < len(made.Agents) {
				return fmt.Errorf("not every agent of %s has reported epoch %d", p.ID, due[p.ID])
			}
		}
		for _, w := range s.Warnings {
			if w.Kind == "catching_up" {
				return fmt.Errorf("%s: %s", w.Scope, w.Reason)
			}
		}
		for _, node := range s.Nodes {
			lags := mayLag(node) && node.State != health.Unknown && node.Epoch >= due[node.ID.Plant()]
			if node.State != health.Current && !lags {
				return fmt.Errorf("HQ sees %s as %s: %s", node.ID, node.State, node.Reason)
			}
		}
		return nil
	})
}

func agentsAt(p api.PlantStatus, epoch plan.Epoch) (n int) {
	for _, agent := range p.Agents {
		if agent.Epoch >= epoch {
			n++
		}
	}
	return n
}

// AwaitCopies waits until every agent has all of HQ's history in its copy of the log.
func (l *Lab) AwaitCopies(ctx context.Context) error {
	return l.AwaitFleet(ctx, stepLimit, func(s api.FleetView) error {
		for _, p := range s.Plants {
			for _, g := range p.Agents {
				if g.CopyLacks > 0 {
					return fmt.Errorf("the copy of agent %d of %s lacks %d changes", g.Number, p.ID, g.CopyLacks)
				}
			}
		}
		return nil
	})
}

func (l *Lab) replicasWhole(ctx context.Context) error {
	client, err := l.HQ()
	if err != nil {
		return fatal{err}
	}
	views := client.Replicas(ctx)
	for _, view := range views {
		if view.Booting || view.Leader == 0 || view.Leader != views[0].Leader {
			return fmt.Errorf("%s does not follow a leader yet: %s", pki.ReplicaName(view.Number), view.Trouble)
		}
	}
	return nil
}

// failsToLoad reports a node that has told HQ of a failed load, which no waiting will mend.
func (l *Lab) failsToLoad(ctx context.Context, m machine) error {
	view, err := l.view(ctx, fleet.Scope(m.Name.ID))
	if err == nil && len(view.Nodes) == 1 && strings.Contains(view.Nodes[0].Reason, health.LoadFailed.Words()) {
		return fatal{fmt.Errorf("%s %s%s", m.Name, health.LoadFailed.Words(), l.logTail(m.Name.ID))}
	}
	return nil
}
