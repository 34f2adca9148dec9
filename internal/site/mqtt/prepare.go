package mqtt

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/yamlfile"
	"kestrel/internal/rpc"
)

const (
	maxCommand = 4096
	// maxPreparations bounds the announcements that an agent follows at once.
	maxPreparations = 1000
	// prepareTimeout is how long the agent follows a line's loads.
	prepareTimeout = 10 * time.Minute
)

// Readiness answers the announcement of a changeover.
type Readiness struct {
	// ID and Models repeat the announcement's.
	ID     string            `json:"id"`
	Line   fleet.LineID      `json:"line"`
	Models []fleet.ModelName `json:"models"`
	// State is loading, and then ready or refused.
	State  api.PrepareState   `json:"state"`
	Reason string             `json:"reason,omitempty"`
	Nodes  []api.PreparedNode `json:"nodes,omitempty"`
	Agent  string             `json:"agent"`
	Time   time.Time          `json:"time"`
}

// preparation is an announcement that has no final answer yet.
type preparation struct {
	Readiness
	cancel context.CancelFunc
	// noted is the announcement as its line's list has it.
	noted api.Prepare
}

func (r Readiness) sameCommand(other Readiness) bool {
	return r.Line == other.Line && r.ID == other.ID && slices.Equal(r.Models, other.Models)
}

// parseCommand returns a refusal for a bad one.
func parseCommand(payload []byte) Readiness {
	r := Readiness{Models: []fleet.ModelName{}, State: api.PrepareLoading}
	if len(payload) > maxCommand {
		return r.refused(fmt.Errorf("the message is longer than %d bytes", maxCommand))
	}
	root, _, err := yamlfile.ParseJSON("message", bytes.TrimRight(payload, "\x00")) // a PLC sends its whole buffer
	if err == nil {
		f := root.Fields("id", "models")
		r.ID = f["id"].Text("")
		for _, item := range f["models"].Required().List() {
			name, err := fleet.ParseModelName(item.Text(""))
			item.Check(errors.Join(err, nonEmpty(item.Text(""))))
			r.Models = append(r.Models, name)
		}
		err = root.Err()
	}
	if err != nil {
		return r.refused(fmt.Errorf(`send JSON such as {"id": "order-7", "models": ["shaft-top"]}: %w`, err))
	}
	return r
}

// nonEmpty keeps a variable that the sender has not set from meaning the default name.
func nonEmpty(name string) error {
	if name == "" {
		return errors.New("a model's name is empty")
	}
	return nil
}

func (r Readiness) refused(err error) Readiness {
	r.State, r.Reason = api.PrepareRefused, err.Error()
	return r
}

// hearCommand starts on an announcement, beside any of the line's other stations. Both agents pass it on to the nodes, for
// whom a repeat changes nothing.
func (s *session) hearCommand(ctx context.Context, now time.Duration, line fleet.LineID, payload []byte) {
	// An agent that was frozen finds commands of any age in its socket. An empty message only clears a retained one.
	if now-s.looked > heartbeat || s.awake > 0 && now-s.awake < time.Second || len(payload) == 0 {
		return
	}
	r := parseCommand(payload)
	r.Line, r.Agent = line, s.Self.ID
	if slices.ContainsFunc(s.preparations, func(p *preparation) bool { return p.sameCommand(r) && p.State == r.State }) {
		return
	}
	if len(s.preparations) >= maxPreparations {
		r = r.refused(fmt.Errorf("%d announcements wait for their answers already", maxPreparations))
	}
	var noted api.Prepare
	if r.State == api.PrepareLoading {
		var err error
		// It is noted here, and not by its worker, since only this call comes in the broker's order.
		if noted, err = s.Announcements.Note(now, api.Prepare{Line: line, Models: r.Models, ID: r.ID}); err != nil {
			r = r.refused(err)
		}
	}
	current, cancel := context.WithCancel(ctx)
	p := &preparation{r, cancel, noted}
	s.preparations = append(s.preparations, p)
	s.workers.Go(func() {
		defer cancel()
		s.follow(current, p)
	})
}

// forget ends the work on an announcement. It needs s.mu.
func (s *session) forget(p *preparation) {
	s.preparations = slices.DeleteFunc(s.preparations, func(other *preparation) bool { return other == p })
	s.Announcements.Answered(p.noted)
}

// hearReadiness leaves the last word on an announcement to the agent that has it first.
func (s *session) hearReadiness(ctx context.Context, r Readiness) {
	i := slices.IndexFunc(s.preparations, func(p *preparation) bool { return p.sameCommand(r) })
	if i < 0 || r.State == api.PrepareLoading || r.Agent == s.Self.ID {
		return
	}
	p := s.preparations[i]
	p.cancel()
	s.forget(p)
	// Without ids, nodes of release 5 cannot tell that two agents mean the same announcement. If this one is behind, it may
	// have made the one before look new, so they must get this one from it too.
	if r.ID == "" && s.Announcements.FollowsWithin(p.noted, heartbeat) {
		s.workers.Go(func() { _, _ = s.Prepare(ctx, p.noted) }) // it has its answer
	}
}

// follow says "loading" only if the answer takes a while, so that a line which is ready stays so when a command is repeated.
func (s *session) follow(ctx context.Context, p *preparation) {
	tell := func(r Readiness) {
		r.Time = wallTime()
		if err := s.publish(ctx, message{topic: lineTopic(r.Line, "preparation"), payload: r, retain: lifetime}); ctx.Err() == nil {
			s.note("answer a changeover through", err)
		}
	}
	outcome := make(chan Readiness, 1)
	s.workers.Go(func() { outcome <- s.awaitLoads(ctx, p.Readiness, p.noted) })
	for wait := time.Second; ; wait = heartbeat {
		select {
		case <-time.After(wait):
			tell(p.Readiness)
		case r := <-outcome:
			s.mu.Lock()
			s.forget(p)
			s.mu.Unlock()
			tell(r)
			return
		}
	}
}

// awaitLoads does not give up on a line that it cannot reach: the other agent may.
func (s *session) awaitLoads(ctx context.Context, r Readiness, noted api.Prepare) Readiness {
	for began := clock.Now(); r.State == api.PrepareLoading; {
		result, err := s.Prepare(ctx, noted)
		r.Nodes = result.Nodes
		refusing := slices.IndexFunc(r.Nodes, func(n api.PreparedNode) bool { return n.State == api.PrepareRefused })
		switch {
		case result.Ready:
			r.State = api.PrepareReady
		case rpc.IsRefusal(err):
			return r.refused(err)
		case refusing >= 0:
			return r.refused(fmt.Errorf("%s: %s", r.Nodes[refusing].ID, r.Nodes[refusing].Reason))
		case clock.Now()-began > prepareTimeout || !clock.Sleep(ctx, tick):
			return r.refused(errors.Join(fmt.Errorf("the line is not ready after %s", prepareTimeout), err))
		}
	}
	return r
}
