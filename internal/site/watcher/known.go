package watcher

import (
	"context"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/platform/clock"
)

// An agent misses the alarms that begin while it is off, frozen or cut off. So it knows a line's alarms only while it hears
// the line's nodes, which repeat them in each call, or another agent that does. On any other line, no alarm means nothing.

const (
	// pathKnown gives another agent a knownLine for each line whose alarms this one knows.
	pathKnown = "/watch/v1/known"
	// knownFor is for how long a line stays known after a node's call.
	knownFor = 3*linewatch.CountEvery + time.Second
	// roundsForOthers is how many more rounds of calls one node makes before the agent stops waiting for its line mates, which
	// may be dead. A node makes its first two at once.
	roundsForOthers = 3
)

type knownLine struct {
	Line fleet.LineID  `json:"line"`
	For  time.Duration `json:"for"`
}

// hearing is what an agent has heard from one line.
type hearing struct {
	// knownUntil is zero if the line has not been known since the agent's start.
	knownUntil time.Duration
	// callers has the nodes that have called while the line is unknown, and lastCall dates the latest call.
	callers  map[fleet.NodeID]*calls
	lastCall time.Duration
	// toldUntil has for how long each node's latest word on its alarms holds.
	toldUntil map[fleet.NodeID]time.Duration
}

// calls counts one node's by model name. alarmed has the names under which it keeps an alarm.
type calls struct {
	count   map[fleet.ModelName]int
	alarmed []fleet.ModelName
}

// rounds returns how often the node has told all of its alarms. It always calls under the default name.
func (c *calls) rounds() int {
	if c == nil {
		return 0
	}
	rounds := c.count[""]
	for _, model := range c.alarmed {
		rounds = min(rounds, c.count[model])
	}
	return rounds
}

// hear takes a node's call. Any one node may have been off when an alarm began, so an unknown line waits for all of them.
func (h *hearing) hear(now time.Duration, line fleet.Line, from fleet.NodeID, c linewatch.Counts) {
	if len(c.Alarmed) == 0 || slices.Contains(c.Alarmed, c.Model) {
		if h.toldUntil == nil {
			h.toldUntil = map[fleet.NodeID]time.Duration{}
		}
		h.toldUntil[from] = now + knownFor
	}
	if now >= h.knownUntil {
		h.count(now, from, c)
		needed := 1
		if h.knownUntil > 0 {
			needed = 2 // a node's first call may have waited in a socket since a freeze or a cut began
		}
		awaited := func(n fleet.Node) bool { return !n.Maintenance && h.callers[n.ID].rounds() < needed }
		if slices.ContainsFunc(line.Nodes, awaited) {
			needed += roundsForOthers
		}
		if h.callers[from].rounds() < needed {
			return
		}
	}
	h.knownUntil, h.callers = now+knownFor, nil
}

func (h *hearing) count(now time.Duration, from fleet.NodeID, c linewatch.Counts) {
	if h.callers == nil || now-h.lastCall > knownFor {
		h.callers = map[fleet.NodeID]*calls{}
	}
	if h.callers[from] == nil {
		h.callers[from] = &calls{count: map[fleet.ModelName]int{}}
	}
	h.callers[from].count[c.Model]++
	h.callers[from].alarmed, h.lastCall = c.Alarmed, now
}

// hearing needs w.mu.
func (w *Watcher) hearing(line fleet.LineID) *hearing {
	if w.hearings[line] == nil {
		w.hearings[line] = &hearing{}
	}
	return w.hearings[line]
}

// knows needs w.mu.
func (w *Watcher) knows(line fleet.LineID, now time.Duration) bool {
	return now < w.hearing(line).knownUntil && !w.wasFrozen(now)
}

// noteRunning is called every second. What an agent knew before a freeze lapses, since an alarm can have come out meanwhile.
func (w *Watcher) noteRunning(now time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.wasFrozen(now) {
		for _, h := range w.hearings {
			h.knownUntil = min(h.knownUntil, now)
		}
	}
	w.ran = now
}

// wasFrozen needs w.mu.
func (w *Watcher) wasFrozen(now time.Duration) bool {
	return w.ran > 0 && now-w.ran > time.Second+linewatch.CountEvery
}

// unknown needs w.mu.
func (w *Watcher) unknown(now time.Duration) (lines []fleet.LineID) {
	if w.plan == nil {
		return nil
	}
	for _, line := range w.plan.Lines {
		if !w.knows(line.ID, now) {
			lines = append(lines, line.ID)
		}
	}
	return lines
}

func (w *Watcher) serveKnown(context.Context, pki.Name, struct{}) (lines []knownLine, _ error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := clock.Now()
	for line, h := range w.hearings {
		if w.knows(line, now) {
			lines = append(lines, knownLine{line, h.knownUntil - now})
		}
	}
	return lines, nil
}

// takeKnown follows the merge of all that the other agent had to tell. It counts from the question, so that two agents cannot
// keep a line known by telling each other.
func (w *Watcher) takeKnown(asked time.Duration, lines []knownLine) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sharedUntil = asked + knownFor
	for _, known := range lines {
		h := w.hearing(known.Line)
		h.knownUntil = max(h.knownUntil, asked+min(known.For, knownFor))
	}
}
