package tracker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// Rollback returns the progress of a version's withdrawal.
func (t *Tracker) Rollback(s *rollout.State, v plan.Version, now time.Duration) (api.RollbackStatus, error) {
	t.follow(s)
	if !s.IsWithdrawn(v) {
		return api.RollbackStatus{}, rollout.BadInput("%.80q has not been rolled back", v)
	}
	return t.rollback(s, v, now), nil
}

// latestRollbacks is how many a node that joins the fleet must confirm, although they had finished. It may be one that
// left unheard. To ask it for all would put every rollback ever made on show until a new node is switched on.
const latestRollbacks = 3

// followed returns the rollbacks that may be open, newest first: those that never finished, the latest few, and any
// whose version is reported.
func followed(s *rollout.State, served map[plan.Version]int) (versions []plan.Version) {
	newestFirst := slices.SortedFunc(maps.Keys(s.Withdrawn), func(a, b plan.Version) int {
		return cmp.Or(cmp.Compare(s.Withdrawn[b].Epoch, s.Withdrawn[a].Epoch), cmp.Compare(a, b))
	})
	for i, v := range newestFirst {
		if s.Withdrawn[v].Finished == 0 || i < latestRollbacks || served[v] > 0 {
			versions = append(versions, v)
		}
	}
	return versions
}

// rollbacks returns those that are not done.
func (t *Tracker) rollbacks(s *rollout.State, now time.Duration) []api.RollbackStatus {
	if len(s.Withdrawn) == 0 {
		return nil
	}
	var open []api.RollbackStatus
	for _, v := range followed(s, t.served) {
		if view := t.rollback(s, v, now); !view.Done {
			open = append(open, view)
		}
	}
	return open
}

// survey is one pass over the nodes for a rollback.
type survey struct {
	*Tracker
	api.RollbackStatus
	s     *rollout.State
	model fleet.ModelName
	// remembered covers those that the state has as confirmed.
	exposed, remembered fleet.Scopes
	now                 time.Duration
	// awaited counts the nodes that have not confirmed, and are not overdue with their first report to this leader.
	awaited int
	// line is the row that is being counted.
	line account.Line
	// invited is filled once it is needed.
	invited map[fleet.PlantID]bool
}

func (t *Tracker) survey(s *rollout.State, v plan.Version, now time.Duration) *survey {
	w := s.Withdrawn[v]
	return &survey{
		Tracker: t, RollbackStatus: api.RollbackStatus{Version: v, Epoch: w.Epoch}, s: s, model: s.NameOf(v), now: now,
		exposed: fleet.NewScopes(w.Exposed...), remembered: fleet.NewScopes(w.Confirmed...),
	}
}

// mayHaveRun reports whether HQ may have given the line the version.
func (u *survey) mayHaveRun(line fleet.LineID) bool {
	return u.exposed.CoversLine(line) && u.s.Concerns(u.model.On(line))
}

// confirmed goes by the node's report to this leader, and without one by what it has told an earlier leader.
func (u *survey) confirmed(n *account.Node) bool {
	n.Focus(u.model)
	if n.Report.ID == "" && !n.Cloned {
		// Those that were not exposed are remembered without their word.
		return u.remembered.CoversNode(n.ID) && u.mayHaveRun(n.ID.Line())
	}
	if n.CopiedSince(u.s.First[u.Version]) && !u.remembered.CoversNode(n.ID) {
		return false
	}
	for theirs, own := range u.s.Namesakes[n.ID.Plant()] {
		if u.s.Takes(u.Version, own) && !n.Left(theirs, u.Epoch) {
			return false
		}
	}
	return n.Left(u.Version, u.Epoch) && !u.s.Takes(u.Version, n.Report.Serving)
}

func (t *Tracker) rollback(s *rollout.State, v plan.Version, now time.Duration) api.RollbackStatus {
	u := t.survey(s, v, now)
	for _, p := range s.Fleet.Plants {
		u.countPlant(p)
	}
	for _, plant := range slices.Sorted(maps.Keys(t.enrolment(s).unlisted)) {
		u.countUnlisted(plant)
	}
	u.countForgotten()
	u.Done = u.Confirmed == u.Nodes
	u.Awaited = !u.Done && u.awaited == u.Nodes-u.Confirmed
	return u.RollbackStatus
}

func (u *survey) countPlant(p fleet.Plant) {
	before := u.RollbackStatus
	for _, line := range p.Lines {
		u.countLine(line)
	}
	if _, epoch := u.plant(p.ID).newest(); (epoch < u.Epoch || u.diverged(u.s, p.ID)) && u.Confirmed == before.Confirmed && len(u.Waiting) > len(before.Waiting) {
		whole := api.Obstacle{Scope: fleet.Scope(p.ID), Reason: unconfirmed(u.plantContact(u.s, p.ID, u.now).Age)}
		if u.diverged(u.s, p.ID) {
			whole.Reason = "has diverged, so its nodes' word does not count: " + rollout.WhyDiverged(p.ID)
		} else if u.notBuilt(u.s, p.ID) {
			whole.Reason = "has a join token, so it may have been built: if it has not, put its nodes in maintenance"
		}
		u.Waiting = append(u.Waiting[:len(before.Waiting)], whole)
	}
}

func (u *survey) countLine(roster fleet.Line) {
	if !u.s.Concerns(u.model.On(roster.ID)) && !u.s.MayRunAnything(roster.ID) {
		return
	}
	u.line = u.track(u.line.Nodes, u.s, roster, u.model, u.now)
	line, exposed, before := &u.line, u.mayHaveRun(roster.ID) || u.s.MayRunAnything(roster.ID), u.RollbackStatus
	var waiting []*account.Node
	refusal := ""
	for i := range line.Nodes {
		n := &line.Nodes[i]
		reported := n.Report.Serving == u.Version || u.s.SameFiles(u.s.NameIn(n.ID.Plant(), n.Report.Serving), u.Version)
		byRoster := !u.s.MayHaveOtherRoster(n.ID.Plant())
		if !exposed && !reported || byRoster && u.unbuilt(n) {
			continue
		}
		if byRoster && takenOff(u.s, n) && (!reported || !n.Fresh()) {
			if !n.NotBuilt && !u.confirmed(n) {
				u.TakenOff = append(u.TakenOff, api.Obstacle{Scope: fleet.Scope(n.ID), Reason: "is in maintenance, and has not been heard since"})
			}
			continue
		}
		u.Nodes++
		if u.confirmed(n) {
			u.Confirmed++
			continue
		}
		n.CountServing(&u.RollbackStatus, u.s.First[u.Version])
		if n.Awaited() {
			u.awaited++
		}
		switch {
		case reported && u.s.NoGoodVersion(u.model.On(line.ID)):
			refusal = noGoodVersionReason(u.s, u.model.On(line.ID))
		case reported && n.State() == health.Refused && n.Report.Cause == health.LineMinimum && !u.overtaken(roster, n.Node) && !u.outdated(n):
			refusal = lately(n, n.Trouble())
		default:
			waiting = append(waiting, n)
		}
	}
	if refusal != "" {
		u.Refused = append(u.Refused, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: refusal})
	}
	if len(waiting) > 1 && len(waiting) == u.Nodes-before.Nodes {
		u.Waiting = append(u.Waiting, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: u.why(waiting[0])})
		return
	}
	for _, n := range waiting {
		u.Waiting = append(u.Waiting, api.Obstacle{Scope: fleet.Scope(n.ID), Reason: u.why(n)})
	}
}

// unbuilt reports whether no machine can have the node's name. Enrolling raises no epoch, so an HQ that has been put back in
// time cannot know that it has forgotten one, and a cut-off plant can admit one by itself. A plant that has the rollback would report such a node.
func (u *survey) unbuilt(n *account.Node) bool {
	if !n.NotBuilt {
		return false
	}
	plant := n.ID.Plant()
	if _, epoch := u.plant(plant).newest(); epoch >= u.Epoch || u.s.Withdrawn[u.Version].Finished != 0 {
		return true
	}
	if u.invited == nil {
		u.invited = invited(u.s)
	}
	return !u.invited[plant]
}

// invited returns the plants that have ever had a join token for nodes.
func invited(s *rollout.State) map[fleet.PlantID]bool {
	plants := map[fleet.PlantID]bool{}
	for _, token := range s.Tokens {
		if token.Role == plan.JoinNode {
			plants[token.Plant] = true
		}
	}
	return plants
}

// countForgotten counts one node for each such plant, since HQ cannot know how many it has.
func (u *survey) countForgotten() {
	for _, id := range u.forgotten(u.s) {
		u.Nodes++
		u.Serving++
		u.Unheard++
		u.Waiting = append(u.Waiting, forgottenPlant(id))
	}
}

// countUnlisted counts the plant's nodes that left the fleet file when they may have had the version, and may still run.
func (u *survey) countUnlisted(plant fleet.PlantID) {
	var running []fleet.NodeID
	if !u.remembered[fleet.Scope(plant)] || u.s.Fleet.Plant(plant) == nil {
		running = u.stillRunning(u.s, plant)
	}
	for _, id := range u.enrolment(u.s).unlisted[plant] {
		if left, known := u.s.Left[id]; known && (left < u.s.First[u.Version] || !u.s.Concerns(u.model.On(id.Line()))) {
			continue
		}
		if u.retiresWithIt(id) {
			account.CountRetiring(&u.RollbackStatus, id)
			continue
		}
		if !slices.Contains(running, id) {
			if u.mayHaveRun(id.Line()) {
				u.TakenOff = append(u.TakenOff, api.Obstacle{Scope: fleet.Scope(id), Reason: "has left the fleet file, and stops when it hears of that"})
			}
			continue
		}
		u.Nodes++
		u.Serving++
		u.Unheard++
		u.Waiting = append(u.Waiting, api.Obstacle{Scope: fleet.Scope(id), Reason: unlistedReason(u.s, plant)})
	}
}

// retiresWithIt reports whether an agent hears the unlisted node serve the version. A silent agent's word stands until
// another has a newer one.
func (u *survey) retiresWithIt(id fleet.NodeID) bool {
	p := u.plant(id.Plant())
	newest, _ := p.newest()
	return slices.ContainsFunc(p.agents, func(g *agent) bool {
		serves := slices.ContainsFunc(g.Retiring, func(n health.Retiring) bool {
			return n.Node == id && u.s.SameFiles(u.s.NameIn(id.Plant(), n.Serving), u.Version)
		})
		return serves && (g.taken == newest || u.contact(u.s, p, g.taken, u.now).Fresh())
	})
}

// overtaken reports whether a line mate has come into service since the node, which refuses to swap, last asked around.
func (u *survey) overtaken(line fleet.Line, refuser fleet.Node) bool {
	// noticeWithin is the longest that such a node takes to find a line mate.
	const noticeWithin = 2 * time.Second
	asked := u.node(refuser.ID).taken - noticeWithin
	return line.CanSwap(refuser, u.s.Fleet.Settings) && slices.ContainsFunc(line.Nodes, func(roster fleet.Node) bool {
		mate := u.node(roster.ID)
		return roster.ID != refuser.ID && mate.Track(u.model).Serving != "" && mate.moved > asked
	})
}

// outdated reports whether the node's refusal may be from before a later --to, since it is about another version than that.
// Its epoch cannot tell: a node that refuses goes on reporting the one from before the rollback.
func (u *survey) outdated(n *account.Node) bool {
	good := u.s.Fallbacks(u.model.On(n.ID.Line()))
	return len(good) > 0 && good[0].Since > u.Epoch && n.Report.About != "" && n.Report.About != good[0].Version
}

func (u *survey) why(n *account.Node) string {
	switch {
	case n.Cloned:
		return account.ClonedAlarm(string(n.ID)).Reason
	case n.CopiedSince(u.s.First[u.Version]):
		return n.CopyTrouble()
	case n.Serves(u.Version) && n.Report.Cause == health.LineMinimum && u.outdated(n):
		return lately(n, n.Trouble())
	case n.Serves(u.Version) && n.Report.Cause == health.LineMinimum:
		return "has yet to notice that a line mate is back"
	case n.Known() && n.Report.State == health.Pending && n.Report.Cause.Words() != "":
		return lately(n, n.Trouble())
	case n.Maintenance && !n.Fresh():
		return unconfirmed(n.Age) + "; it was running in maintenance: if it is off now, take it out of maintenance and put it in again"
	}
	return unconfirmed(n.Age)
}

func unconfirmed(age time.Duration) string {
	const usual = 3 * time.Second
	if age > usual {
		return "has not confirmed; no report for " + roughly(age)
	}
	return "has not confirmed yet"
}
