// Package announce keeps the order of each line's announcements of changeovers at a site agent.
//
// Every call to a node has the line's whole list, with each announcement's age. So the order does not depend on which call
// arrives first, and a node can merge the lists of two agents, of which either may have missed some or restarted.
package announce

import (
	"crypto/rand"
	"net/http"
	"slices"
	"sync"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// Lists has each line's announcements, oldest first. The zero value is ready.
type Lists struct {
	// Agent is the name of the agent that keeps them.
	Agent string

	mu    sync.Mutex
	plan  *plan.Plan
	lines map[fleet.LineID][]entry
}

type entry struct {
	api.Prepare
	at time.Duration
	// madeID says that its sender gave no id. It is then repeated by the same names, but only until it is answered.
	madeID, answered bool
	// broadcast says that the other agent has probably heard the same message.
	broadcast bool
}

func (e entry) is(p api.Prepare) bool { return e.ID == p.ID && slices.Equal(e.Models, p.Models) }

// SetPlan says which lines and model names the plant has.
func (l *Lists) SetPlan(p *plan.Plan) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.plan = p
}

// Note puts an announcement from the broker at the end of its line's list, unless it is a repeat. It returns it as the other
// methods take it.
func (l *Lists) Note(now time.Duration, p api.Prepare) (api.Prepare, error) {
	return l.note(now, p, true)
}

// NoteCall is Note for an announcement that was sent to this agent alone.
func (l *Lists) NoteCall(now time.Duration, p api.Prepare) (api.Prepare, error) {
	return l.note(now, p, false)
}

func (l *Lists) note(now time.Duration, p api.Prepare, broadcast bool) (api.Prepare, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	p, _, err := l.check(p)
	if err != nil {
		return p, err
	}
	list := l.list(now, p.Line)
	sameUnnamed := func(e entry) bool { return p.ID == "" && e.madeID && slices.Equal(e.Models, p.Models) }
	if i := slices.IndexFunc(list, func(e entry) bool { return e.is(p) || sameUnnamed(e) && !e.answered }); i >= 0 {
		return list[i].Prepare, nil
	}
	list = slices.DeleteFunc(list, sameUnnamed)
	e := entry{Prepare: p, at: now, madeID: p.ID == "", broadcast: broadcast}
	if e.madeID {
		e.ID = rand.Text()
	}
	if len(list) > 0 {
		e.at = max(now, list[len(list)-1].at+1)
	}
	l.lines[p.Line] = append(list[max(0, len(list)+1-poll.MaxAnnouncements):], e)
	return e.Prepare, nil
}

// list drops what has lapsed. It needs l.mu.
func (l *Lists) list(now time.Duration, line fleet.LineID) []entry {
	if l.lines == nil {
		l.lines = map[fleet.LineID][]entry{}
	}
	l.lines[line] = slices.DeleteFunc(l.lines[line], func(e entry) bool { return now-e.at >= poll.AnnouncedFor })
	return l.lines[line]
}

// Answered notes that the announcement's sender has been told "ready" or "refused".
func (l *Lists) Answered(p api.Prepare) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.lines[p.Line], func(e entry) bool { return e.is(p) }); i >= 0 {
		l.lines[p.Line][i].answered = true
	}
}

// FollowsWithin reports whether the line had another announcement at most that long before this one.
func (l *Lists) FollowsWithin(p api.Prepare, gap time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	list := l.lines[p.Line]
	i := slices.IndexFunc(list, func(e entry) bool { return e.is(p) })
	return i > 0 && list[i].at-list[i-1].at <= gap
}

// Nodes returns those that are to prepare, or why they cannot.
func (l *Lists) Nodes(now time.Duration, p api.Prepare) ([]fleet.Node, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, nodes, err := l.check(p)
	if err == nil && !slices.ContainsFunc(l.list(now, p.Line), func(e entry) bool { return e.is(p) }) {
		err = rpc.Errorf(http.StatusConflict, "the announcement has lapsed, after ten minutes or %d later ones: send it again under a new id", poll.MaxAnnouncements)
	}
	return nodes, err
}

// Request returns the call that asks a node after an announcement.
func (l *Lists) Request(now time.Duration, p api.Prepare, to fleet.Node) poll.Prepare {
	l.mu.Lock()
	defer l.mu.Unlock()
	request := poll.Prepare{Line: p.Line, Check: p.Models}
	list := l.list(now, p.Line)
	asked := slices.IndexFunc(list, func(e entry) bool { return e.is(p) })
	if asked < 0 {
		return request
	}
	now = max(now, list[len(list)-1].at)
	for _, e := range list {
		a := poll.Announcement{Key: poll.AnnouncementKey(e.ID, e.Models), Models: e.Models, Age: now - e.at}
		if e.madeID && e.broadcast {
			a.Key, a.Copies = poll.AnnouncementKey("", e.Models), map[string]string{l.Agent: e.ID}
		}
		request.Announcements = append(request.Announcements, a)
	}
	request.Asked = asked

	// A node of release 5 gives its slots to whichever call came last. So it gets the later announcements' names too, and
	// only a question if they do not all fit.
	var names []fleet.ModelName
	for _, e := range list[asked:] {
		names = append(names, e.Models...)
	}
	if names = slices.Compact(slices.Sorted(slices.Values(names))); len(names) <= to.Budget() {
		request.Models, request.ID, request.Check = names, p.ID, nil
	}
	return request
}

// check returns the announcement with its names as the line spells them, in order. It needs l.mu.
func (l *Lists) check(p api.Prepare) (api.Prepare, []fleet.Node, error) {
	if l.plan == nil {
		return p, nil, rpc.Errorf(http.StatusServiceUnavailable, "this site agent has no plan yet")
	}
	line := l.plan.Line(p.Line)
	if line == nil {
		return p, nil, rpc.Errorf(http.StatusBadRequest, "plant %s has no line %.80q", l.plan.Plant, p.Line)
	}
	if len(p.Models) == 0 {
		return p, nil, rpc.Errorf(http.StatusBadRequest, "name a model to prepare: %s has %s", line.ID, prose.Some(fleet.Spell(line.Names())))
	}
	var models []fleet.ModelName
	for _, typed := range p.Models {
		model := line.Meant(typed)
		if !line.Lists(model) {
			return p, nil, rpc.Errorf(http.StatusBadRequest, "%s has no model %q: it has %s", line.ID, model, prose.Some(fleet.Spell(line.Names())))
		}
		models = append(models, model)
	}
	p.Models = slices.Compact(slices.Sorted(slices.Values(models)))
	nodes := slices.DeleteFunc(slices.Clone(line.Nodes), func(n fleet.Node) bool { return n.Maintenance })
	for _, node := range nodes {
		if node.Budget() < len(p.Models) {
			return p, nil, rpc.Errorf(http.StatusConflict, "%s has %s, too few for %d models", node.ID, prose.Count(node.Budget(), "slot"), len(p.Models))
		}
	}
	return p, nodes, nil
}
