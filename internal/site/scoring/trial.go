package scoring

import (
	"cmp"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/poll"
	"kestrel/internal/plant/reference"
)

// Trial compares a track's offer with its baseline.
type Trial struct {
	Line  fleet.LineID
	Model fleet.ModelName
	// Set is the line's references. Partial says instead that another agent may have more of them.
	Set     reference.Set
	Partial bool
	// Baseline is the good version that the line runs. It is zero if the line has none but the candidate, or no node can try one.
	Baseline plan.Item
	// Candidate is zero while a rollout has yet to reach the line. The baseline's answers are then got ahead of time.
	Candidate plan.Item
	Offered   plan.Candidate
	Criteria  plan.Criteria
	// Loaded has the versions that nodes of the line have in memory.
	Loaded map[plan.Version]bool
	// Boots has the boot of each node of the line that is heard. OnlyNode says that no second one is in service.
	Boots    []uint64
	OnlyNode bool
	// Parked says that no node has or wants a version of the model, so that nobody waits for the trial.
	Parked bool
	// Models is the plan's, and Earlier lists the versions from before the baseline.
	Models  map[plan.Version]plan.Model
	Earlier []plan.Version
	// kinds is set in a line's trial if either version has variants, and kind in the trial of one of them.
	kinds []kind
	kind  kindID
}

// TrialOf returns what a track has to score, without its set. nodes is what its line's running nodes last said.
func TrialOf(m *fence.Memory, id fleet.TrackID, nodes []poll.Statement) Trial {
	f, p := m.Track(id), m.Plan
	if p == nil {
		return Trial{Line: id.Line, Model: id.Model}
	}
	t := Trial{Line: id.Line, Model: id.Model, Loaded: map[plan.Version]bool{}, Models: p.Models}
	t.OnlyNode = slices.ContainsFunc(f.Roster().Nodes, func(n fleet.Node) bool { return f.Roster().LineMates(n.ID) == 0 })
	t.Parked = Parked(f.Roster(), id.Model, nodes)
	for _, n := range nodes {
		t.Boots = append(t.Boots, n.Report.Boot)
		for _, v := range n.Loaded {
			t.Loaded[v] = true
		}
	}
	item := func(v plan.Version) plan.Item { return plan.Item{Version: v, Model: p.Models[v]} }
	offer, _ := f.Candidate()
	next := offer.Release
	if i := slices.IndexFunc(p.Rollouts, func(r plan.Rollout) bool { return r.Since == offer.Since }); i >= 0 {
		t.Candidate, t.Offered, t.Criteria = item(offer.Version), offer, p.Rollouts[i].Criteria
		if _, lag := f.Tolerance(next); t.Criteria.MaxRecallDrop != nil {
			t.Criteria.MaxRecallDrop = new(*t.Criteria.MaxRecallDrop + lag.Allowance)
		}
		if drop := t.Criteria.MaxRecallDrop; drop != nil && *drop >= 1 {
			t.Criteria.MaxRecallDrop = nil
		}
	} else {
		next = plan.Release{Version: f.Prefetch(), Since: p.Epoch + 1}
	}
	canTry := slices.ContainsFunc(f.Roster().Nodes, func(n fleet.Node) bool { return f.Roster().CanSwap(n, p.Settings) })
	// An offer of the version that the line runs changes nothing there.
	if baseline, ok := f.Baseline(next); ok && canTry && next.Version != "" && next.Version != f.Releases().Head().Version {
		t.Baseline, t.Earlier = item(baseline.Version), earlier(p, f.Good(), baseline)
		t.kinds = kindsOf(&t, p, f.Roster(), nodes)
	}
	return t
}

// Parked reports whether none of the line's nodes has or wants a version of the model.
func Parked(line fleet.Line, model fleet.ModelName, nodes []poll.Statement) bool {
	for i := range nodes {
		if !nodes[i].Report.Track(model).Parked() {
			return false
		}
	}
	return line.Parks()
}

// earlier returns the versions that came before the baseline, withdrawn ones too.
func earlier(p *plan.Plan, good []plan.Release, baseline plan.Release) (versions []plan.Version) {
	for _, r := range good {
		if r.Since < baseline.Since {
			versions = append(versions, r.Version)
		}
	}
	for i, v := range p.Withdrawn {
		if i < len(p.First) && p.First[i] < baseline.Since {
			versions = append(versions, v)
		}
	}
	return versions
}

// Track returns the one on trial.
func (t *Trial) Track() fleet.TrackID { return fleet.TrackID{Line: t.Line, Model: t.Model} }

func (t *Trial) sheet(of plan.Item) SheetID {
	variant := t.kind.baseline
	if of == t.Candidate {
		variant = t.kind.candidate
	}
	return SheetID{t.Line, cmp.Or(variant, of.Model.Digest)}
}

// sides returns the trial's versions.
func (t *Trial) sides() []plan.Item {
	if t.Candidate.Version == "" {
		return []plan.Item{t.Baseline}
	}
	return []plan.Item{t.Baseline, t.Candidate}
}

func (t *Trial) other(than plan.Item) plan.Item {
	if than == t.Baseline {
		return t.Candidate
	}
	return t.Baseline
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
	case t.is(r.CaughtBy, t.Baseline):
		return gate.CaughtByBaseline
	case t.is(r.CaughtBy, t.Candidate):
		return gate.CaughtByCandidate
	case t.is(r.MissedBy, t.Baseline) && (!slices.Contains(t.Earlier, r.CaughtBy) || t.is(r.JudgedBy, t.Baseline)):
		// A cancelled candidate or a second opinion is credited only with what the baseline missed. Any version gains on those.
		return gate.CaughtByCandidate
	case t.is(r.JudgedBy, t.Baseline):
		return gate.CaughtByBaseline
	}
	return gate.CaughtEarlier
}

// counts reports whether the gate would use the reference.
func (t *Trial) counts(r reference.Reference) bool { return t.origin(r) != gate.CaughtByCandidate }
