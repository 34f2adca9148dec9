package relay

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Lines take a small model a few at a time. Each that finishes makes room for two more, as long as the agent copes. It does if
// its own timers run on time, which also shows whether nodes that share its machine have cores to spare.
// Either agent's word is enough for a line. See journal/slowness-makes-no-work.md.

const (
	// LagEvery is how often to call Lagged while Admitting.
	LagEvery = 20 * time.Millisecond
	// copingLag is the mean lateness of the agent's timers up to which it copes.
	copingLag = 8 * time.Millisecond
	// longestMove is for how long a line counts as moving. It may be waiting for something that costs the plant nothing.
	longestMove = time.Second
	// longestLull is how long an agent that does not cope admits nobody. It may be slow for good.
	longestLull = 2 * time.Second
)

// move is a line's step to a version.
type move struct {
	line    fleet.LineID
	version plan.Version
}

type admissions struct {
	waiting map[move]bool
	// moving has when each of the admitted began, or zero until the agent has its model.
	// moved has when each finished, for its line mates that ask late.
	moving, moved map[move]time.Duration
	// spare is how many may move at once besides the first.
	spare int
	lag   time.Duration
	// lastMoved is when a line last finished.
	lastMoved time.Duration
}

func newAdmissions() admissions {
	return admissions{waiting: map[move]bool{}, moving: map[move]time.Duration{}, moved: map[move]time.Duration{}}
}

func (q *admissions) admitted(m move) bool {
	_, moving := q.moving[m]
	_, moved := q.moved[m]
	return moving || moved
}

// Admitting reports whether some line waits for its turn, or is taking it, at a model that has reached the agent.
func (a *Agent) Admitting() bool {
	for m := range a.admissions.moving {
		if !a.arriving(m.version) {
			return true
		}
	}
	for m := range a.admissions.waiting {
		if !a.arriving(m.version) {
			return true
		}
	}
	return false
}

func (a *Agent) arriving(v plan.Version) bool { return a.lists(v) && !a.onDisk(v) }

// Lagged reports how late a timer has run.
func (a *Agent) Lagged(now, late time.Duration) {
	a.admissions.lag += (late - a.admissions.lag) / 4
	a.admit(now)
}

func (a *Agent) hearQueued(now time.Duration, s poll.Statement) {
	q, line := &a.admissions, s.Report.ID.Line()
	if !a.Admitting() {
		q.spare, q.lag = 0, 0
	}
	for _, v := range s.Queued {
		if m := (move{line, v}); a.lists(v) && !q.admitted(m) {
			q.waiting[m] = true
		}
	}
	if m := (move{line, s.Report.Fetch.Version}); q.waiting[m] {
		a.beginMove(now, m) // the other agent has admitted it
	}
	a.admit(now)
}

func (a *Agent) beginMove(now time.Duration, m move) {
	delete(a.admissions.waiting, m)
	a.admissions.moving[m] = now
	a.news++
}

func (a *Agent) admit(now time.Duration) {
	q := &a.admissions
	copes := q.lag <= copingLag
	for m, since := range q.moved {
		if now-since > poll.MaxPollWait {
			delete(q.moved, m)
		}
	}
	// A line whose model is still on its way to the plant has all of its work before it, and takes no other model's turn.
	arriving := map[plan.Version]bool{}
	for m, since := range q.moving {
		switch {
		case a.arriving(m.version):
			q.moving[m], arriving[m.version] = 0, true
		case since == 0:
			q.moving[m] = now
		case now-since >= longestMove || a.hasMoved(now, m):
			delete(q.moving, m)
			q.moved[m], q.lastMoved = now, now
			if copes {
				q.spare++
			} else {
				q.spare /= 2
			}
		}
	}
	busy := 0
	for m := range q.moving {
		if !arriving[m.version] {
			busy++
		}
	}
	mayAdmit := func() bool { return copes && busy <= q.spare || busy == 0 && now-q.lastMoved >= longestLull }
	if len(q.waiting) == 0 || !mayAdmit() {
		return
	}
	// Both agents go in this order, so that they mostly admit the same lines.
	for _, m := range q.inOrder() {
		switch {
		case !a.lists(m.version):
			delete(q.waiting, m)
		case arriving[m.version] || !mayAdmit():
		case a.onDisk(m.version):
			a.beginMove(now, m)
			busy++
		default:
			a.beginMove(0, m)
			arriving[m.version] = true
		}
	}
}

func (q *admissions) inOrder() []move {
	all := make([]move, 0, len(q.waiting))
	for m := range q.waiting {
		all = append(all, m)
	}
	slices.SortFunc(all, func(x, y move) int { return cmp.Or(cmp.Compare(x.line, y.line), cmp.Compare(x.version, y.version)) })
	return all
}

// hasMoved reports whether none of the line's nodes has anything left to do for the version.
func (a *Agent) hasMoved(now time.Duration, m move) bool {
	return !slices.ContainsFunc(a.Statements(now, m.line), func(s poll.Statement) bool {
		pending := func(t health.Track) bool { return t.State == health.Pending && t.About == m.version }
		return slices.Contains(s.Queued, m.version) || s.Report.Fetch.Version == m.version || slices.ContainsFunc(s.Report.AllTracks(), pending)
	})
}

// admittedOf returns those of the versions that a node has queued for which its line has had its turn.
func (a *Agent) admittedOf(s poll.Statement) (versions []plan.Version) {
	for _, v := range s.Queued {
		if a.admissions.admitted(move{s.Report.ID.Line(), v}) {
			versions = append(versions, v)
		}
	}
	return versions
}
