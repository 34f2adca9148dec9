package tracker

import (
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

// invitedTo reports whether a node serves the release on HQ's lease.
func invitedTo(n health.Track, r plan.Release) bool {
	return serves(n, r) && n.Invited
}

// serves reports whether a node serves the release, and knows of its last lift.
func serves(n health.Track, r plan.Release) bool {
	return n.Serving == r.Version && n.Since == r.Since && n.Epoch >= r.Lifted
}

// isOn reports whether the line is on a release that it has taken, so that a node which lags may follow. One node shows that,
// even if it has fallen silent since. After a lift it takes them all, as on a line that could never leave the release.
func (t *Tracker) isOn(s *rollout.State, line fleet.Line, r plan.Release) bool {
	on := func(listed fleet.Node) bool { return serves(t.node(listed.ID).Track(s.NameOf(r.Version)), r) }
	off := func(listed fleet.Node) bool { return !listed.Maintenance && !on(listed) }
	return slices.ContainsFunc(line.Nodes, on) && (r.Lifted == 0 || !slices.ContainsFunc(line.Nodes, off))
}

// hasBegun reports whether a node of the line is known to serve the release on HQ's lease, and to have missed no hold of it.
func (t *Tracker) hasBegun(s *rollout.State, line fleet.Line, r plan.Release, now time.Duration) bool {
	return slices.ContainsFunc(line.Nodes, func(listed fleet.Node) bool {
		n := t.node(listed.ID).Track(s.NameOf(r.Version))
		return invitedTo(n, r) && new(t.Node(s, listed.ID, now)).Known() && !t.lifted.after(s, line.ID, r, n.Epoch)
	})
}

// takers returns the lines that serve a rollout's release at its promotion.
func (t *Tracker) takers(s *rollout.State, r *rollout.Rollout, now time.Duration) map[fleet.LineID]plan.Epoch {
	takers := map[fleet.LineID]plan.Epoch{}
	for line := range s.Fleet.Lines(fleet.Everything) {
		if live(s, r, line.ID) && t.hasBegun(s, line, r.Release, now) {
			takers[line.ID] = r.Since
		}
	}
	return takers
}

// live reports whether the line's wave has it serve the rollout's release.
func live(s *rollout.State, r *rollout.Rollout, line fleet.LineID) bool {
	place, member := s.Targets[r.Version].Lines[line]
	return member && place.Live <= r.WaveIn(line.Plant())
}

// untaken returns the lines that have something to take under the name, or whose releases are still as release 3 left them.
func untaken(s *rollout.State, model fleet.ModelName) (lines []fleet.LineID) {
	for line, good := range s.Good[model] {
		if slices.ContainsFunc(good, plan.Release.AwaitsTake) || model == "" && !s.Recorded[line] {
			lines = append(lines, line)
		}
	}
	return lines
}

// Takes returns the changes that record the passed releases which lines have been heard to serve. Commit them before a wave
// begins: its candidate ends a line's late offer, and a node leaves an offer that has ended untaken.
func (t *Tracker) Takes(s *rollout.State, now time.Duration) []rollout.Request {
	t.follow(s)
	return slices.DeleteFunc(t.releasesDue(s, now), func(req rollout.Request) bool {
		_, takes := req.Command.(rollout.Take)
		return !takes
	})
}

// keepTakes remembers the takes that a node's last report shows and its next does not, since they may not be committed yet.
func (t *Tracker) keepTakes(s *rollout.State, n *node, next *health.Node) {
	for last := range n.EachTrack {
		if !last.Invited || invitedTo(next.Track(last.Model), plan.Release{Version: last.Serving, Since: last.Since}) {
			continue
		}
		if r, passed := s.MayTake(*n.line, last.Model, last.Since); passed && invitedTo(last, r) {
			track := last.Model.On(n.line.ID)
			t.pendingTakes.Set(track, max(r.Since, t.pendingTakes.Of(track)))
		}
	}
}

// forgetTakes drops the pending takes that the state no longer lacks.
func (t *Tracker) forgetTakes(s *rollout.State) {
	for model, lines := range t.pendingTakes {
		maps.DeleteFunc(lines, func(line fleet.LineID, since plan.Epoch) bool {
			return !slices.ContainsFunc(s.Good[model][line], func(r plan.Release) bool { return r.Since == since && !r.Taken() })
		})
	}
}

// releasesDue returns the changes that record what lines have taken.
func (t *Tracker) releasesDue(s *rollout.State, now time.Duration) (due []rollout.Request) {
	t.forgetTakes(s)
	convert := rollout.Convert{Lines: map[fleet.LineID]plan.Version{}}
	taken, woken := rollout.ByTrack[plan.Epoch]{}, map[plan.Epoch]rollout.Wake{}
	open := map[fleet.LineID][]fleet.ModelName{}
	for model, name := range t.counted(s).names {
		for _, line := range name.untaken {
			open[line] = append(open[line], model)
		}
	}
	if len(open) == 0 {
		return nil
	}
	for line := range s.Fleet.Lines(fleet.Everything) {
		if open[line.ID] == nil {
			continue
		}
		for _, model := range slices.DeleteFunc(slices.Clone(t.loaded(line)), func(m fleet.ModelName) bool { return !slices.Contains(open[line.ID], m) }) {
			track := model.On(line.ID)
			if model == "" && !s.Recorded[line.ID] && len(s.Good.Of(track)) > 0 {
				if v := t.reached(s, line, now); v != "" {
					convert.Lines[line.ID] = v
				}
			} else if since := t.taken(s, line, model); since != 0 {
				taken.Set(track, since)
			} else if r := s.Target(track); r.Stage() == plan.Parked && t.uses(line, model) {
				woken[r.Since] = rollout.Wake{Release: r, Lines: append(woken[r.Since].Lines, line.ID)}
			}
		}
	}
	if len(convert.Lines) > 0 {
		due = append(due, rollout.Request{By: api.ByNodes, Command: convert})
	}
	for _, model := range slices.Sorted(maps.Keys(taken)) {
		due = append(due, rollout.Request{By: api.ByNodes, Command: rollout.Take{Model: model, Lines: taken[model]}})
	}
	for _, since := range slices.Sorted(maps.Keys(woken)) {
		due = append(due, rollout.Request{By: api.ByNodes, Command: woken[since]})
	}
	return due
}

// taken returns the Since of a passed release that a node of the line has served on HQ's lease, or zero. That stays true
// however old the report.
func (t *Tracker) taken(s *rollout.State, line fleet.Line, model fleet.ModelName) plan.Epoch {
	for _, listed := range line.Nodes {
		n := t.node(listed.ID).Track(model)
		r, passed := s.MayTake(line, model, n.Since)
		if passed && invitedTo(n, r) {
			return r.Since
		}
	}
	r, _ := s.MayTake(line, model, t.pendingTakes[model][line.ID])
	return r.Since
}

// reached returns the newest of a line's good versions of release 3 that its nodes run, or "" while HQ cannot tell.
func (t *Tracker) reached(s *rollout.State, line fleet.Line, now time.Duration) plan.Version {
	nodes := t.track(nil, s, line, "", now).Nodes
	if slices.ContainsFunc(nodes, func(n account.Node) bool { return n.Awaited() }) {
		return ""
	}
	for _, r := range s.Good[""][line.ID] {
		runs := func(n account.Node) bool {
			onTrial := n.Report.Serving != "" && !slices.ContainsFunc(s.Good[""][line.ID], func(good plan.Release) bool { return good.Version == n.Report.Serving })
			// A node on a candidate came from the version that gives its second opinion, or else the newest that it holds.
			cameFrom := n.Report.Second == r.Version || n.Report.Second == "" && slices.Contains(n.Report.OnDisk, r.Version) && n.Report.FailedOn != r.Version
			return n.Known() && (n.Report.Serving == r.Version || onTrial && cameFrom)
		}
		if r.Stage() != plan.Passed && slices.ContainsFunc(nodes, runs) {
			return r.Version
		}
	}
	if slices.ContainsFunc(nodes, func(n account.Node) bool { return n.Known() && n.Report.Serving != "" }) {
		return s.Good[""][line.ID][0].Version
	}
	return ""
}
