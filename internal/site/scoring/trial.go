package scoring

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
	"kestrel/internal/plant/reference"
)

// Trial compares one version that a line has yet to serve with the one that it runs.
type Trial struct {
	Line fleet.LineID
	// Set is the line's references. Partial says instead that another agent may have more of them.
	Set     reference.Set
	Partial bool
	// Incumbent is the good version that the line runs. It is zero if the line has none but the candidate, or no node can try one.
	Incumbent plan.Item
	// Candidate is zero while a rollout has yet to reach the line. The incumbent's answers are then got ahead of time.
	Candidate plan.Item
	Offered   plan.Candidate
	Criteria  plan.Criteria
	// Promoted says that Candidate has become good before the line served it. Skips says that the incumbent is not the
	// version just before it, or that a newer one has followed it.
	Promoted, Skips bool
	// ReliedOn says that some line of the plant has no good version but the promoted one's files.
	ReliedOn bool
	// Loaded has the versions that nodes of the line have in memory.
	Loaded map[plan.Version]bool
	// Boots has the boot of each node of the line that is heard. OnlyNode says that no second one is in service.
	Boots    []uint64
	OnlyNode bool
	// Models is the plan's, and Earlier lists the versions from before the incumbent.
	Models  map[plan.Version]plan.Model
	Earlier []plan.Version
}

// Trials returns what a line has to score, without its set, in the order in which its nodes move: the good versions that
// are newer than the one that it runs, and last its candidate. That last one is always there, and may have no candidate.
// nodes is what they last said.
func Trials(m *fence.Memory, id fleet.LineID, nodes []poll.Statement) (trials []Trial) {
	f, p := m.Line(id), m.Plan
	candidate, offered := f.Candidate()
	good := slices.DeleteFunc(slices.Clone(f.Good()), func(r plan.Release) bool { return r.Version == candidate.Version })
	base := Trial{Line: id, Loaded: map[plan.Version]bool{}}
	base.OnlyNode = slices.ContainsFunc(f.Roster().Nodes, func(n fleet.Node) bool { return f.Roster().Mates(n.ID) == 0 })
	for _, n := range nodes {
		if n.Report.Boot != 0 {
			base.Boots = append(base.Boots, n.Report.Boot)
		}
		for _, v := range n.Loaded {
			base.Loaded[v] = true
		}
	}
	canTry := slices.ContainsFunc(f.Roster().Nodes, func(n fleet.Node) bool { return f.Roster().CanSwap(n, p.Settings) })
	item := func(v plan.Version) plan.Item { return plan.Item{Version: v, Model: p.Models[v]} }
	if canTry && len(good) > 0 {
		runs := running(good, nodes)
		base.Incumbent, base.Models, base.Earlier = item(good[runs].Version), p.Models, earlier(p, good[runs:])
		candidate.Back = candidate.Back && !neverReached(p, f.Good(), candidate.Version, good[runs].Version, nodes)
		if at := running(f.Good(), nodes); f.Good()[at].Version == candidate.Version {
			// The line lags on the version that is being rolled out again, and has yet to try those after it.
			good, runs = f.Good(), at
			if slices.ContainsFunc(nodes, func(n poll.Statement) bool { return n.Served.Version == candidate.Version }) {
				base.Incumbent = plan.Item{} // the candidate changes nothing there
			}
		}
		for _, r := range good[:runs] {
			// A rollback chooses an Unwatched version, and must wait for nothing.
			if r.Compared() || !r.Unwatched && missedFirstTime(r, good[runs], nodes) {
				t := base
				t.Incumbent, t.Earlier = item(good[runs].Version), earlier(p, good[runs:])
				t.Candidate, t.Offered, t.Criteria = item(r.Version), plan.Candidate{Release: r}, plan.DefaultCriteria()
				t.Criteria.MaxRecallDrop = new(*t.Criteria.MaxRecallDrop + r.AllowedLoss)
				t.Promoted, t.Skips, t.ReliedOn = true, runs > 1, reliedOn(m, r.Version)
				trials = append(trials, t)
			}
		}
	}
	if offered {
		if i := slices.IndexFunc(p.Rollouts, func(r plan.Rollout) bool { return r.Since == candidate.Since }); i >= 0 {
			base.Candidate, base.Offered, base.Criteria = item(candidate.Version), candidate, p.Rollouts[i].Criteria
		}
	} else if f.Prefetch() == "" {
		base.Incumbent = plan.Item{}
	}
	return append(trials, base)
}

// reliedOn reports whether some line of the plant has no good version but these files.
func reliedOn(m *fence.Memory, v plan.Version) bool {
	other := func(r plan.Release) bool { return m.Plan.Models[r.Version].Digest != m.Plan.Models[v].Digest }
	return slices.ContainsFunc(m.Plan.Lines, func(line plan.Line) bool {
		good := m.Line(line.ID).Good()
		return len(good) > 0 && !slices.ContainsFunc(good, other)
	})
}

// running returns the place of the good version that a line runs: the newest that any node runs, so that one that is off
// or lags does not count. A node that has moved on to a candidate stands for the newest that works on it, unless it loaded
// that one only to score it. That holds too for a candidate that is an older good version, and has been cancelled.
func running(good []plan.Release, nodes []poll.Statement) int {
	runs := func(n poll.Statement, r plan.Release) bool {
		// A node that serves a version which it still passes over does so only while its own has failed.
		own := func(g plan.Release) bool {
			return g.Since < n.Served.Since && !g.PassedOver && !slices.ContainsFunc(n.PassedOver, g.Same)
		}
		if i := slices.IndexFunc(good, own); i >= 0 && slices.ContainsFunc(n.PassedOver, n.Served.Same) {
			return r.Same(good[i])
		}
		if slices.ContainsFunc(good, func(g plan.Release) bool { return g.Version == n.Served.Version && g.Since >= n.Served.Since }) {
			return r.Version == n.Served.Version
		}
		return r.Since <= n.Served.Since && slices.Contains(n.Works, r.Version) && !r.PassedOver && !slices.ContainsFunc(n.PassedOver, r.Same)
	}
	inUse := func(r plan.Release) bool {
		return slices.ContainsFunc(nodes, func(n poll.Statement) bool { return runs(n, r) })
	}
	// A node may be on a version that the line has passed over for want of another. Its mates must not follow.
	if i := slices.IndexFunc(good, func(r plan.Release) bool { return !r.PassedOver && inUse(r) }); i >= 0 {
		return i
	}
	return max(0, slices.IndexFunc(good, inUse))
}

// neverReached reports whether the line lags behind the place that the candidate's files have among its good versions. HQ then
// takes for a way back what is a move forward.
func neverReached(p *plan.Plan, good []plan.Release, candidate, runs plan.Version, nodes []poll.Statement) bool {
	same := func(v plan.Version) bool { return p.Models[v].Digest == p.Models[candidate].Digest }
	newer := good[:slices.IndexFunc(good, func(r plan.Release) bool { return r.Version == runs })]
	return slices.ContainsFunc(newer, func(r plan.Release) bool { return same(r.Version) }) &&
		!slices.ContainsFunc(nodes, func(n poll.Statement) bool { return same(n.Served.Version) })
}

// missedFirstTime reports whether a line never had the good version that it was sent back to in its absence: it runs one
// from before that version's earlier place, or has passed the version over since.
func missedFirstTime(r, runs plan.Release, nodes []poll.Statement) bool {
	return runs.FirstPlace() < r.Before || r.PassedOver ||
		slices.ContainsFunc(nodes, func(n poll.Statement) bool { return slices.ContainsFunc(n.PassedOver, r.Same) })
}

// earlier returns the versions that came before the first of the good ones, withdrawn ones too.
func earlier(p *plan.Plan, good []plan.Release) (versions []plan.Version) {
	for _, r := range good[1:] {
		versions = append(versions, r.Version)
	}
	for i, v := range p.Withdrawn {
		if i < len(p.First) && p.First[i] < good[0].Since {
			versions = append(versions, v)
		}
	}
	return versions
}

func (t *Trial) sheet(of plan.Item) SheetID { return SheetID{t.Line, of.Model.Digest} }

// sides returns the trial's versions.
func (t *Trial) sides() []plan.Item {
	if t.Candidate.Version == "" {
		return []plan.Item{t.Incumbent}
	}
	return []plan.Item{t.Incumbent, t.Candidate}
}

func (t *Trial) other(than plan.Item) plan.Item {
	if than == t.Incumbent {
		return t.Candidate
	}
	return t.Incumbent
}

// is reports whether the version has the files of one side of the trial.
func (t *Trial) is(v plan.Version, side plan.Item) bool {
	model, listed := t.Models[v]
	return v != "" && v == side.Version || listed && model.Digest == side.Model.Digest
}

func (t *Trial) origin(r reference.Reference) gate.Origin {
	switch {
	case !r.Live():
		return gate.Imported
	case t.is(r.CaughtBy, t.Incumbent):
		return gate.CaughtByIncumbent
	case t.is(r.CaughtBy, t.Candidate):
		return gate.CaughtByCandidate
	case t.is(r.MissedBy, t.Incumbent) && !slices.Contains(t.Earlier, r.CaughtBy):
		// What a cancelled candidate caught is credited to it only where the incumbent missed it. Any version gains on those.
		return gate.CaughtByCandidate
	}
	return gate.CaughtEarlier
}

// counts reports whether the gate would use the reference.
func (t *Trial) counts(r reference.Reference) bool { return t.origin(r) != gate.CaughtByCandidate }
