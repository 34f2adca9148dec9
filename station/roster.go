package station

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"kestrel/oip"
)

// How long a node goes to the back of the queue. Trying a silent or slow node costs a part some of its deadline, and trying
// one that refuses costs almost nothing.
const (
	avoidSilent   = 2 * time.Second
	avoidRefusing = 200 * time.Millisecond
)

// probeEvery is how long a probe is waited for, and how often a node that answers none gets one.
const probeEvery = time.Second

// partsPerHedge limits hedging in the long run. When all nodes stall, hedges only add load, and unlimited ones keep the
// line from ever catching up.
const partsPerHedge = 5

// roster is what a line remembers about its nodes.
type roster struct {
	deadline time.Duration

	mu    sync.Mutex
	nodes []*node // the next to get a part comes first
	// typical is a moving average of the time that a verdict takes, over the last timings of them.
	typical time.Duration
	timings int
	// debt is the number of parts that have yet to pay for recent hedges.
	debt int
}

type node struct {
	url  string
	pool *pool
	// The rest needs the roster's mu. out counts the parts that the node has not answered.
	out int
	// avoidUntil is set while it refuses or is silent, and slowUntil after a verdict that came past the deadline.
	avoidUntil, slowUntil time.Time
	// silentSince is when a part first lost patience with it, if it has answered nothing since, not even a probe.
	// No such probe is sent before nextProbe.
	silentSince, nextProbe time.Time
	// probing says that a probe is out. There is never more than one.
	probing bool
	// heard is when it last answered a part or a probe, and judged when it last gave a verdict.
	heard, judged time.Time
}

func (n *node) silent() bool { return !n.silentSince.IsZero() }

func (n *node) silentFor(now time.Time) time.Duration {
	if !n.silent() {
		return 0
	}
	return now.Sub(n.silentSince)
}

func (n *node) usable(now time.Time) bool { return !n.silent() && !n.avoidUntil.After(now) }

// order returns every node in the order in which to try them, and how long to wait for one before asking the next too.
func (r *roster) order(now time.Time) (nodes []*node, patience time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	nodes = slices.Clone(r.nodes)
	// A slow node is passed over only while the others can take its parts in time. On a line that is short of capacity,
	// one late verdict would otherwise overload the rest.
	spare := slices.ContainsFunc(nodes, func(n *node) bool {
		return n.usable(now) && !n.slowUntil.After(now) && time.Duration(n.out+1)*r.typical <= r.deadline
	})
	place := func(n *node) time.Duration {
		switch {
		case n.silentFor(now) > r.deadline:
			return 3 * avoidSilent // the same for all, so that a line that is silent all over still takes turns
		case n.silent():
			return 2 * avoidSilent // it may yet answer its probe
		case n.avoidUntil.After(now):
			return 1 + n.avoidUntil.Sub(now)
		case spare && n.slowUntil.After(now):
			return 1
		}
		return 0
	}
	slices.SortStableFunc(nodes, func(a, b *node) int { return cmp.Compare(place(a), place(b)) })
	r.debt = max(0, r.debt-1)
	r.toBack(nodes[0])
	// A line on which every node is slow must not double its own load.
	return nodes, max(r.deadline/4, r.typical*3/2)
}

// mayHedge takes one hedge from the budget, which holds enough for two parts to try every node.
func (r *roster) mayHedge() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.debt >= 2*len(r.nodes)*partsPerHedge {
		return false
	}
	r.debt += partsPerHedge
	return true
}

func (r *roster) silentFor(n *node, now time.Time) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return n.silentFor(now)
}

// anyAnswers reports whether one of the nodes has not been silent for longer than a probe may take.
func (r *roster) anyAnswers(nodes []*node, now time.Time, patience time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.silentFor(now) < patience })
}

// avoid notes that a part has lost patience with the node. One that has been heard lately needs no probe.
func (r *roster) avoid(n *node, now time.Time, patience time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// A node that goes on judging has only let timely parts go first. Passing it over would bunch them up at its line mates.
	if until := now.Add(avoidSilent); until.After(n.avoidUntil) && now.Sub(n.judged) >= patience {
		n.avoidUntil = until
	}
	if !n.silent() && now.Sub(n.heard) > patience/2 {
		n.silentSince = now
	}
}

// toProbe returns the silent nodes that are due for a probe. A lone node gets every part anyway.
func (r *roster) toProbe(now time.Time) (due []*node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range r.nodes {
		if len(r.nodes) > 1 && n.silent() && !n.probing && !n.nextProbe.After(now) {
			n.probing, n.nextProbe, due = true, now.Add(probeEvery), append(due, n)
		}
	}
	return due
}

// toCheck returns those of the nodes that have not been heard since then, and have no probe out. Each must now get one.
func (r *roster) toCheck(nodes []*node, since time.Time) (due []*node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range nodes {
		if !n.probing && n.heard.Before(since) {
			n.probing, due = true, append(due, n)
		}
	}
	return due
}

// probed notes how a probe ended. The model of a node that has answered may still be stuck, so avoidUntil stands.
func (r *roster) probed(n *node, now time.Time, answered bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n.probing = false
	if answered {
		n.heard, n.silentSince, n.nextProbe = now, time.Time{}, time.Time{}
	}
}

// heardSince counts those of the nodes that have answered anything since then.
func (r *roster) heardSince(nodes []*node, since time.Time) (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range nodes {
		if !n.heard.Before(since) {
			count++
		}
	}
	return count
}

// judgedSince reports whether the node has given another part its verdict since then, and whether its last one was late.
func (r *roster) judgedSince(n *node, since time.Time) (judged, late bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return n.judged.After(since), n.slowUntil.After(n.judged)
}

// usable counts those of the nodes that are neither refusing nor silent.
func (r *roster) usable(nodes []*node, now time.Time) (count int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range nodes {
		if n.usable(now) {
			count++
		}
	}
	return count
}

func (r *roster) sending(n *node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n.out++
	// A node that takes a part in a line mate's place has had its turn. The next part would otherwise wait behind that one.
	r.toBack(n)
}

// toBack needs r.mu.
func (r *roster) toBack(n *node) {
	if i := slices.Index(r.nodes, n); i >= 0 {
		r.nodes = append(slices.Delete(r.nodes, i, i+1), n)
	}
}

// answered notes how a request ended.
func (r *roster) answered(n *node, now time.Time, took time.Duration, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n.out--
	works := err == nil || errors.Is(err, oip.ErrBadInput)
	// Such a refusal concerns one part. Passing the node over for it would only make the next ones late.
	well := errors.Is(err, oip.ErrBusy) || errors.Is(err, oip.ErrLineMateMayRead)
	if works || well {
		n.heard, n.silentSince = now, time.Time{}
	}
	switch until := now.Add(avoidRefusing); {
	case works && took <= r.deadline:
		n.judged, n.avoidUntil, n.slowUntil = now, time.Time{}, time.Time{}
	case works:
		n.judged, n.avoidUntil, n.slowUntil = now, time.Time{}, now.Add(avoidSilent)
	case !well && until.After(n.avoidUntil):
		n.avoidUntil = until
	}
}

// timed notes how long a verdict took. The cap keeps one long stall from delaying the hedges of the parts that follow.
func (r *roster) timed(took time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.timings = min(r.timings+1, 8)
	r.typical += (min(took, r.deadline) - r.typical) / time.Duration(r.timings)
}
