package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// Load is a station's announcement of a changeover.
func (w wholePort) Load(ctx context.Context, name string) error {
	model, err := fleet.ParseModelName(name)
	if err != nil {
		return err
	}
	w.update(func(now time.Duration) { w.rules.Prepare(now, model) })
	for ctx.Err() == nil {
		switch p := w.awaitPrepared(ctx, onThisNode, model); p.State {
		case api.PrepareReady:
			return nil
		case api.PrepareRefused:
			return errors.New(p.Reason)
		}
	}
	return ctx.Err()
}

// servePrepare takes the same from a site agent.
func (n *node) servePrepare(ctx context.Context, _ pki.Name, p poll.Prepare) (api.PreparedNode, error) {
	if p.Line != n.id.Line() {
		return api.PreparedNode{}, rpc.Errorf(http.StatusConflict, "this is %s", n.id)
	}
	var asked poll.Announcement
	switch {
	case p.Asked >= 0 && p.Asked < len(p.Announcements):
		asked = p.Announcements[p.Asked]
		n.update(func(now time.Duration) { n.rules.Announce(now, p.Announcements, asked.Ref()) })
	case len(p.Check) > 0:
		return n.prepared(onTheLine, p.Check), nil
	default:
		n.update(func(now time.Duration) { asked = n.rules.PrepareProduct(now, p.ID, p.Models) })
	}
	answer := n.awaitPrepared(ctx, onTheLine, asked.Models...)
	n.mu.Lock()
	defer n.mu.Unlock()
	if answer.State == api.PrepareRefused && n.rules.Replaced(asked) {
		answer.Reason = fmt.Sprintf("%s has no slot, since a later announcement comes first. To put it first, announce it again under a new id", prose.Some(fleet.Spell(asked.Models)))
	}
	return answer, nil
}

// reach says where a name must be loaded for the node to call it ready.
type reach int

const (
	onThisNode reach = iota
	// onTheLine lets a line mate have a name for which this node has no slot.
	onTheLine
)

// lineMatesEvery is how often a preparation looks at what the line mates have said.
const lineMatesEvery = 100 * time.Millisecond

// awaitPrepared returns once all the names are loaded, and otherwise says after poll.PrepareWait how far it has come.
func (n *node) awaitPrepared(ctx context.Context, where reach, models ...fleet.ModelName) api.PreparedNode {
	ctx, cancel := context.WithTimeout(ctx, poll.PrepareWait)
	defer cancel()
	for {
		_, unchanged := n.statement.Get()
		if p := n.prepared(where, models); p.State == api.PrepareReady || ctx.Err() != nil {
			return p
		}
		select {
		case <-ctx.Done():
		case <-unchanged.Done():
		case <-time.After(lineMatesEvery):
		}
	}
}

// hopeless has the causes, besides refusals, that no wait for a load ends.
var hopeless = []health.Cause{health.NoPlan, health.NotInRoster, health.SourceFailing}

func (n *node) prepared(where reach, models []fleet.ModelName) api.PreparedNode {
	n.mu.Lock()
	defer n.mu.Unlock()
	p := api.PreparedNode{ID: n.id, State: api.PrepareReady}
	var holders []fleet.ModelName
	for _, other := range n.rules.Announced() {
		switch shared, _ := n.rules.SharedOut(other); {
		case slices.Contains(models, other), shared:
		case n.rules.Outranked(other), n.rules.Standing(other).Cause == health.NoFreeSlot && n.duty(other).Version == "":
			p.Displaced = append(p.Displaced, other)
		default:
			holders = append(holders, other)
		}
	}
	for _, model := range models {
		if n.duty(model).Version != "" {
			continue
		}
		if shared, loaded := n.rules.SharedOut(model); shared && where == onTheLine {
			p.OnLineMates = append(p.OnLineMates, model)
			if !loaded {
				p.State, p.Reason = api.PrepareLoading, fmt.Sprintf("a line mate is loading %s", model)
			}
			continue
		}
		p.State, p.Reason = api.PrepareLoading, n.notServing(model).Error()
		t := n.rules.Standing(model)
		if t.Parked() {
			p.Reason = fmt.Sprintf("%s is not loaded: no announcement of it stands on this node, as after a correction", model)
		}
		if (t.Cause == health.NoFreeSlot || n.rules.Outranked(model)) && len(holders) > 0 {
			p.Reason = fmt.Sprintf("%s is not loaded: this node has no free slot, and keeps the announced %s. To replace that announcement, use kestrel plant prepare",
				model, prose.Some(fleet.Spell(holders)))
		}
		if t.Cause == health.NoFreeSlot && n.rules.SlotMayComeFree() && !n.rules.Outranked(model) {
			continue
		}
		if t.State != health.Pending || t.FailedOn != "" || slices.Contains(hopeless, t.Cause) {
			p.State = api.PrepareRefused
			break
		}
	}
	return p
}

// notServing says why a name has no duty. It needs n.mu.
func (n *node) notServing(model fleet.ModelName) error {
	line, _ := n.rules.Line()
	if cause := n.rules.Standing(model).Cause; line.Parks() && cause != "" {
		return fmt.Errorf("%s is not loaded: this node %s", model, cause.Words())
	}
	return errNotServing
}
