package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/plan"
)

// These part one replica from the others, and send a rollback to it alone. It still reaches the plants.
var (
	deposedLeader = kind{name: "rollback at a deposed leader", aims: []aim{allOfHQ}, wires: true, begin: blow.depose, end: blow.heal}
	staleReplica  = kind{name: "rollback at a stale replica", aims: []aim{allOfHQ}, wires: true, begin: blow.partOne, end: blow.askStale}
)

func (b blow) depose() error {
	leader := b.desk.leader(b.ctx)
	if err := b.Split(b.ctx, b.style(), leader); err != nil {
		return err
	}
	return b.rollBackRecentAt(leader)
}

// one returns the same one of the targets each time.
func (b blow) one() string { return b.names[b.dice%uint64(len(b.names))] }

func (b blow) partOne() error { return b.Split(b.ctx, b.style(), b.one()) }

func (b blow) askStale() error { return errors.Join(b.rollBackRecentAt(b.one()), b.heal()) }

func (b blow) rollBackRecentAt(replica string) error {
	r, ok := b.desk.recent(b.random, "")
	if !ok || b.desk.holding.Load() {
		return nil
	}
	if b.dice%3 > 0 {
		_, err := b.desk.rollBackAt(b.ctx, replica, "", r.Version)
		return err
	}
	hq, err := b.desk.lab.Replica(replica, "")
	if err != nil {
		return err
	}
	defer hq.Close()
	b.desk.rollBackNewest(b.ctx, hq, "")
	return nil
}

// rollBackNewest rolls back both of the versions that recent draws from, as one change.
func (d *desk) rollBackNewest(ctx context.Context, hq *hqclient.Client, of fleet.ModelName) {
	var set api.RollbackSet
	d.shelf.Lock()
	for _, r := range d.releases[of][max(0, len(d.releases[of])-2):] {
		set.Versions = append(set.Versions, r.Version)
	}
	d.shelf.Unlock()
	c := d.begin(api.ActionRollback, set.Versions[0])
	c.Versions = set.Versions
	result, err := hq.RollbackSet(ctx, api.RollbackSetRequest{Options: api.Options{Reason: c.ID}, RollbackSet: set})
	d.finishChange(c, result.Result, err)
}

// rollBackAt sends a plain rollback to one replica. revoked, if set, is a token that the majority has revoked.
func (d *desk) rollBackAt(ctx context.Context, replica, revoked string, v plan.Version) (check.Call, error) {
	hq, err := d.lab.Replica(replica, revoked)
	if err != nil {
		return check.Call{}, err
	}
	defer hq.Close()
	c := d.begin(api.ActionRollback, v)
	c.Revoked = revoked != ""
	result, err := hq.Rollback(ctx, v, "", api.Options{Reason: c.ID})
	return d.finishChange(c, result, err), nil
}

// suspendWithRevokedToken has a replica that is behind suspend a version that every node serves. HQ must lift that.
func (r *run) suspendWithRevokedToken(ctx context.Context, v plan.Version) error {
	const name = "leaver"
	secret, _, err := r.desk.hq.CreateToken(ctx, name, plan.Operator, "", api.Options{})
	if err != nil {
		return err
	}
	stale, err := r.followerThatKnows(ctx, secret)
	if err != nil {
		return err
	}
	if err := r.lab.Split(ctx, lab.Reset, stale); err != nil {
		return err
	}
	err = lab.Await(ctx, patience, func(ctx context.Context) error {
		_, err := r.desk.hq.RevokeToken(ctx, name, api.Options{})
		return err
	})
	if err != nil {
		return err
	}
	r.Logf("%s has missed the revocation of a token, and is asked with it to roll back %s", stale, v)
	lifted, err := r.awaitDecision(ctx, stale, secret, v, api.ActionLift)
	if err != nil {
		return err
	}
	return r.awaitJudging(ctx, func(serving plan.Version, epoch plan.Epoch) bool { return serving == v && epoch >= lifted })
}

func (r *run) followerThatKnows(ctx context.Context, token string) (string, error) {
	follower := r.processes[0].Name
	if follower == r.leader(ctx) {
		follower = r.processes[1].Name
	}
	hq, err := r.lab.Replica(follower, token)
	if err != nil {
		return "", err
	}
	defer hq.Close()
	return follower, lab.Await(ctx, patience, func(ctx context.Context) error {
		if views := hq.Replicas(ctx); views[0].Trouble != "" {
			return errors.New(views[0].Trouble)
		}
		return nil
	})
}

// rollBackAtDeposedLeader returns the epoch at which the new leader, who hears of it from the plants, has withdrawn the version.
func (r *run) rollBackAtDeposedLeader(ctx context.Context, v plan.Version) (plan.Epoch, error) {
	leader := r.leader(ctx)
	if err := r.lab.Split(ctx, lab.Blackhole, leader); err != nil {
		return 0, err
	}
	r.Logf("%s is parted from the other replicas, and is asked to roll back %s", leader, v)
	return r.awaitDecision(ctx, leader, "", v, api.ActionRollback)
}

// awaitDecision sends a rollback to a replica that is parted from the rest, and heals that once they have decided it.
func (r *run) awaitDecision(ctx context.Context, replica, revoked string, v plan.Version, want api.Action) (epoch plan.Epoch, err error) {
	call, err := r.desk.rollBackAt(ctx, replica, revoked, v)
	if err != nil {
		return 0, err
	}
	err = lab.Await(ctx, patience, func(ctx context.Context) error {
		page, err := r.desk.hq.History(ctx, api.HistoryQuery{Limit: api.MaxPage})
		i := slices.IndexFunc(page, func(e *api.Entry) bool { return e.Reason == call.ID && e.Action == want })
		if i < 0 {
			return errors.Join(fmt.Errorf("HQ's history has no %s for %s, to which %s answered: %s", want, call.ID, replica, call.Text), err)
		}
		epoch = page[i].Epoch
		return nil
	})
	return epoch, errors.Join(err, r.lab.Heal(ctx, "hq"))
}

// suspends reports whether an answer says that a replica has issued a stop order, which HQ will decide.
func suspends(err error) bool {
	return errors.Is(err, hqclient.ErrOutcomeUnknown) && strings.Contains(err.Error(), "is suspended")
}
