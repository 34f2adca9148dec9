package node

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// taskTime is how long a node works on a task before it reports, and asks again whether a line mate is free.
	taskTime = time.Second
	// offerTimeout bounds the wait for an agent, and imageTimeout that for one reference.
	offerTimeout, imageTimeout = 2 * time.Second, 10 * time.Second
	// offerPause is how long a node that got no task waits before it asks again.
	offerPause = 500 * time.Millisecond
	// idleLook is how often a node that waits for a gap looks whether its line has stopped.
	idleLook = 100 * time.Millisecond
)

var errScoring = errors.New("this node's model is scoring a reference image; try another node of the line")

// scoring is what live parts must know of the node's work on references. It needs the node's mu.
type scoring struct {
	gaps gaps
	// slot is the model that has a reference in hand, or nil, and done is closed when it has finished.
	slot *slot
	done chan struct{}
	// began is when it was given that.
	began time.Duration
	// freeLineMates counts the line mates that were free when the task began. It is zero once one has asked to leave, or none answers.
	freeLineMates int
	// settled is signalled when the node has no live part left.
	settled chan struct{}
}

// scoreReferences works for the agents for as long as one of the node's versions has references left. It gives no verdict
// and leaves no record.
func (n *node) scoreReferences(ctx context.Context, due bool) {
	// The agent that gave the last task gets its answers, and the first that answers gives the next. So a line's nodes work
	// for the same one.
	offers := make([]reference.Offer, len(n.Config.Agents))
	// retry keeps an agent that has gone silent from costing every task its timeout.
	retry := make([]time.Duration, len(offers))
	n.mu.Lock()
	n.scoring.gaps.search = search{}
	n.mu.Unlock()
	// names has those that have yet to be offered in this pass. Each keeps the node for as long as it has tasks.
	var names []fleet.ModelName
	for due && ctx.Err() == nil {
		if len(names) == 0 {
			names = n.namesToScore()
		}
		var task reference.Task
		var from int
		began := clock.Now()
		for agent := range offers {
			if clock.Now() < retry[agent] {
				continue
			}
			var err error
			if task, err = n.offer(ctx, agent, names[0], offers[agent]); err != nil {
				retry[agent] = clock.Now() + 5*offerTimeout
				continue
			}
			offers[agent], from = reference.Offer{}, agent
			if task.Version != "" || task.Wait {
				break
			}
		}
		if task.Version != "" {
			offers[from] = n.work(ctx, n.Config.Agents[from], task)
			continue
		}
		names = names[1:]
		if len(names) == 0 {
			clock.Sleep(ctx, max(offerPause, swap.RestAfter(clock.Now()-began)))
		}
	}
	// Without the last word an agent would take the node for lost, and a reference for the cause.
	for agent, last := range offers {
		if last.Scored != (plan.Digest{}) {
			_, _ = n.sendOffer(context.WithoutCancel(ctx), agent, last) // the references are then scored again
		}
	}
}

// namesToScore returns the names that have references left. If the last has just gone, it returns the default one.
func (n *node) namesToScore() (names []fleet.ModelName) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, s := range n.slotsToScore() {
		names = append(names, s.name)
	}
	if len(names) == 0 {
		return []fleet.ModelName{""}
	}
	return slices.Compact(names)
}

// slotsToScore needs n.mu.
func (n *node) slotsToScore() (slots []*slot) {
	for _, v := range n.rules.ToScore() {
		if s := n.slots[v]; s != nil && !s.moved {
			slots = append(slots, s)
		}
	}
	return slots
}

// offer adds what the node could score to the answers of its last task, and returns the agent's next task.
func (n *node) offer(ctx context.Context, agent int, model fleet.ModelName, o reference.Offer) (reference.Task, error) {
	if o.Model != model {
		o = reference.Offer{Model: model} // the agent has missed those answers, and has them scored again
	}
	n.mu.Lock()
	serving := n.duty(model).Version
	for _, s := range n.slotsToScore() {
		if s.version == serving {
			o.Serving = s.version
		} else if s.name == model {
			o.Others = append(o.Others, s.version)
		}
	}
	mates, onlyNode := n.rules.LineMatesByName(), n.rules.OnlyNode()
	n.scoring.freeLineMates = len(mates) // a line mate may ask to leave just after it has said that it is free
	n.mu.Unlock()
	// Most offers get no task, so the node counts on its line mates at first, and asks them only once it has one.
	o.Alone = onlyNode
	task, err := n.sendOffer(context.WithoutCancel(ctx), agent, o)
	free := 0
	if task.Version != "" {
		free = n.freeLineMates(mates, hazard{Model: model})
	}
	if task.Version != "" && free == 0 && !onlyNode {
		// A reference may crash the serving version, and with it the line.
		task, err = n.sendOffer(context.WithoutCancel(ctx), agent, reference.Offer{Model: model, Others: o.Others, Alone: true})
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.scoring.freeLineMates = min(n.scoring.freeLineMates, free)
	if t := n.rules.Track(model); t != nil && free > 0 && task.Version != "" {
		t.Scoring(clock.Now())
	}
	return task, err
}

func (n *node) sendOffer(ctx context.Context, agent int, o reference.Offer) (reference.Task, error) {
	ctx, cancel := context.WithTimeout(ctx, offerTimeout)
	defer cancel()
	o.Boot = n.Boot
	return rpc.Call[reference.Task](ctx, n.LAN, n.Config.Agents[agent], reference.PathScore, o)
}

// fetched is a reference with its images.
type fetched struct {
	reference.Reference
	images reference.Frame
}

// work does as much of a task as there is time for, and returns the answers.
func (n *node) work(ctx context.Context, agent string, task reference.Task) reference.Offer {
	n.mu.Lock()
	model := n.rules.Model(task.Version)
	if s := n.slots[task.Version]; s != nil {
		model.Digest = s.files
	}
	n.mu.Unlock()
	done := reference.Offer{Model: model.Name, Scored: model.Digest, Answers: map[reference.Key]reference.Answer{}}
	ctx, cancel := context.WithCancel(ctx)
	images := make(chan fetched)
	go n.fetchReferences(ctx, agent, task.References, images)
	defer func() {
		cancel()
		for range images {
		}
	}()
	var ends time.Duration
	var logged bool
	for r := range images {
		if ends == 0 {
			ends = clock.Now() + taskTime
		}
		s := n.awaitGap(ctx, task.Version, ends)
		if s == nil {
			break
		}
		answer, err := n.scoreReference(s, r)
		if answer == reference.Fails && !logged {
			// The agents get only the answer. One cause a task is enough, since a whole set may fail alike.
			logged = true
			slog.Warn("a version cannot score a reference image", "version", task.Version, "error", err)
		}
		if answer != reference.Unscored {
			done.Answers[r.Key] = answer
		}
		if answer <= reference.Crashes {
			break
		}
	}
	return done
}

// fetchReferences keeps one image ahead of the model, and closes the channel when it ends.
func (n *node) fetchReferences(ctx context.Context, agent string, references []reference.Reference, out chan<- fetched) {
	defer close(out)
	for _, r := range references {
		call, cancel := context.WithTimeout(ctx, imageTimeout)
		images, err := reference.Fetch(call, n.LAN, agent, r)
		cancel()
		if err != nil {
			if ctx.Err() == nil {
				slog.Warn("cannot get a reference image", "agent", agent, "error", err)
			}
			return
		}
		select {
		case out <- fetched{r, images}:
		case <-ctx.Done():
			return
		}
	}
}

// awaitGap waits until live parts leave time for one reference, and takes the version's model for it. It returns nil if
// the task ends first.
func (n *node) awaitGap(ctx context.Context, v plan.Version, ends time.Duration) *slot {
	look := time.NewTicker(idleLook)
	defer look.Stop()
	for ctx.Err() == nil && clock.Now() < ends {
		if s, possible := n.takeGap(v); s != nil || !possible {
			return s
		}
		select {
		case <-n.scoring.settled:
		case <-look.C:
		case <-ctx.Done():
		}
	}
	return nil
}

func (n *node) takeGap(v plan.Version) (s *slot, possible bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	duties := n.duties()
	if s = n.slots[v]; s == nil || s.death != nil || !slices.Contains(n.rules.ToScore(), v) {
		return nil, false
	}
	duty := duties[s.name]
	// A candidate in shadow holds no verdict up, and takes no more of the machine than its second opinions would.
	inShadow := v != duty.Version && v == duty.Newer && n.scoring.gaps.usual() <= duty.Deadline*7/8
	now := clock.Now()
	if v == duty.Version && n.scoring.freeLineMates == 0 && !n.rules.OnlyNode() {
		// Since the node took the task, it has begun to serve the version or can no longer count on its line mates.
		return nil, false
	}
	if duty.Version != "" && !inShadow && !n.scoring.gaps.open(now, duty.Deadline, n.scoring.freeLineMates) {
		return nil, true
	}
	s.users++
	n.scoring.slot, n.scoring.done, n.scoring.began = s, make(chan struct{}), now
	return s, true
}

// scoreReference gives a reference to the model that takeGap took, and lets go of that. The error is the model's.
func (n *node) scoreReference(s *slot, r fetched) (reference.Answer, error) {
	n.mu.Lock()
	frame := runtime.NewFrame(r.images...).From(n.cameras())
	n.mu.Unlock()
	// A model that is interrupted is killed, so only its supervisor limits the time.
	result, err := s.model.Judge(context.Background(), r.ID, frame)
	frame.Close()

	n.mu.Lock()
	defer n.mu.Unlock()
	defer n.clearAway()
	s.users--
	close(n.scoring.done)
	n.scoring.slot, n.scoring.gaps.lastReference = nil, clock.Now()-n.scoring.began
	switch {
	case errors.Is(err, runtime.ErrCrashed):
		n.died(s, err)
		if !errors.Is(err, runtime.ErrMidPart) {
			return reference.Unscored, err
		}
		// The agents see to it that no model of the line gets this image next, and give up after a few such.
		s.excused = true
		slog.Warn("a model died on a reference image", "version", s.version)
		return reference.Crashes, err
	case errors.Is(err, runtime.ErrBusy):
		return reference.Unscored, err
	}
	n.counters.References.Add(1)
	switch {
	case err != nil:
		return reference.Fails, err
	case result.Reject:
		return reference.Rejects, nil
	}
	return reference.Passes, nil
}

// passReference lets a live part through at once, unless the serving model has a reference in hand, as when the line has
// just started again. The part then waits if it can spare the time, and otherwise goes to a line mate.
func (n *node) passReference(model fleet.ModelName, upload time.Duration) error {
	n.mu.Lock()
	now, duty, s := clock.Now(), n.duty(model), &n.scoring
	s.gaps.arrived(now)
	s.gaps.inHand++
	if s.slot == nil || s.slot.version != duty.Version {
		n.mu.Unlock()
		return nil
	}
	done := s.done
	patience := s.gaps.patience(now-s.began, duty.Deadline-upload)
	n.mu.Unlock()
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case <-done:
	case <-timer.C:
		if n.leaveToLineMate(model, done) {
			n.counters.SentOn.Add(1)
			return errScoring
		}
	}
	return nil
}

// leaveToLineMate reports whether a line mate says that it is free before the reference is done. One that was may have died since.
func (n *node) leaveToLineMate(model fleet.ModelName, done <-chan struct{}) bool {
	n.mu.Lock()
	// The mark comes before the question, so a line mate that says yes gets no turn to leave with the part in hand.
	n.rules.SentToLineMate(clock.Now())
	mates := n.rules.LineMatesByName()
	n.mu.Unlock()
	// The first answer decides, since a silent line mate takes longer than the part has.
	answers := make(chan bool, len(mates)+1)
	n.background.Go(func() { answers <- n.tell(mates, hazard{Model: model, Scoring: true}, func() { answers <- true }) })
	select {
	case <-done:
		return false
	case free := <-answers:
		if !free {
			n.mu.Lock()
			defer n.mu.Unlock()
			n.scoring.freeLineMates = 0
		}
		return free
	}
}

// leavePort ends what passReference began.
func (n *node) leavePort() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.partLeft()
}

// partLeft undoes one rise of the parts in hand. It needs n.mu.
func (n *node) partLeft() {
	if n.scoring.gaps.inHand--; n.scoring.gaps.inHand == 0 {
		select {
		case n.scoring.settled <- struct{}{}:
		default:
		}
	}
}
