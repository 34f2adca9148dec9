package site

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plan/preview"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/prose"
	"kestrel/internal/rpc"
)

// versionsOf returns those that a rollback names.
func versionsOf(o api.Order) []plan.Version {
	if len(o.Versions) > 0 {
		return o.Versions
	}
	return []plan.Version{o.Version}
}

// rollBack withdraws the versions, and those with the same files, since falling back to one of them would change nothing.
// It needs s.mu.
func (s *site) rollBack(o api.Order, receipt *api.Receipt) (decisions []plan.Decision, _ error) {
	if len(o.Versions) > 0 && o.Version != "" || len(o.Versions) > api.MaxRollbackSet {
		return nil, rpc.Errorf(http.StatusBadRequest, "give either version, or up to %d versions", api.MaxRollbackSet)
	}
	memory, named := s.rules.Memory(), versionsOf(o)
	*receipt = api.Receipt{}
	byModel := map[fleet.ModelName][]plan.Version{}
	var unknown []string
	for _, v := range named {
		if _, known := s.rules.Files(v); known || slices.Contains(memory.Withdrawn, v) {
			decisions = append(decisions, s.decisionsFor(o.Kind, v, named, byModel, receipt)...)
		} else {
			unknown = append(unknown, fmt.Sprintf("%.80q", v))
		}
	}
	if len(unknown) > 0 {
		return nil, rpc.Errorf(http.StatusBadRequest, "nothing was rolled back: plant %s has no version %s", s.plan.Plant, strings.Join(unknown, ", "))
	}
	affected, bare := s.weighLines(byModel, receipt)
	repeat := !slices.ContainsFunc(named, func(v plan.Version) bool { return !memory.WithdrawnHere(v) })
	if affected == 0 || bare < affected || o.WithoutFallback || repeat {
		return decisions, nil
	}
	return nil, errNoFallback(s.plan.Plant, named)
}

// decisionsFor returns those that withdraw one of the named versions and its twins, and notes them by model name.
func (s *site) decisionsFor(kind plan.LocalKind, v plan.Version, named []plan.Version, byModel map[fleet.ModelName][]plan.Version, receipt *api.Receipt) (decisions []plan.Decision) {
	files, _ := s.rules.Files(v)
	rollback, memory := s.plan.Informed(plan.Local{Kind: kind, Version: v}), s.rules.Memory()
	if rollback.Kind == plan.RepeatedRollback {
		stopped := func(later plan.Version) bool { return memory.WithdrawnHere(later) || slices.Contains(named, later) }
		receipt.SameFiles = append(receipt.SameFiles, slices.DeleteFunc(s.plan.RepublishedAs(v), stopped)...)
	}
	for _, name := range append([]plan.Version{v}, twinsOf(s.plan, rollback, files)...) {
		if slices.Contains(byModel[files.Model], name) {
			continue
		}
		byModel[files.Model] = append(byModel[files.Model], name)
		decisions = append(decisions, plan.Decision{Local: plan.Local{Kind: kind, Version: name}})
		if !slices.Contains(named, name) {
			receipt.Twins = append(receipt.Twins, name)
		}
	}
	return decisions
}

func errNoFallback(plant fleet.PlantID, named []plan.Version) error {
	if len(named) > 1 {
		return rpc.Errorf(http.StatusConflict,
			"nothing was rolled back: no line of %s has a good version besides %s that is not held or deleted. "+
				"Leave out a version to go back to, or give --without-fallback", plant, prose.Some(named))
	}
	return rpc.Errorf(http.StatusConflict,
		"nothing was rolled back: no line of %s has another good version that is not held or deleted. To go back to %s, roll back the version that replaced it; "+
			"to withdraw %[2]s all the same, give --without-fallback", plant, named[0])
}

// weighLines says in the receipt what the versions' withdrawal does to the lines. It counts the tracks that have one of them,
// and those among them that are left with no sound version.
func (s *site) weighLines(byModel map[fleet.ModelName][]plan.Version, receipt *api.Receipt) (affected, bare int) {
	memory, rows := s.rules.Memory(), s.rules.Account(clock.Now())
	for _, model := range slices.Sorted(maps.Keys(byModel)) {
		versions := byModel[model]
		for _, line := range s.plan.Lines {
			t := line.Track(model)
			isGood := slices.ContainsFunc(t.Good, func(r plan.Release) bool { return slices.Contains(versions, r.Version) })
			if !isGood && (t.Candidate == nil || !slices.Contains(versions, t.Candidate.Version)) {
				continue
			}
			affected++
			after := memory.Track(model.On(line.ID), versions...)
			left := slices.DeleteFunc(slices.Clone(after.Good()), after.Deleted)
			if isGood && len(left) == 0 && !slices.Contains(receipt.NoGoodVersion, line.ID) {
				receipt.NoGoodVersion = append(receipt.NoGoodVersion, line.ID)
			}
			if isGood && !slices.ContainsFunc(left, func(r plan.Release) bool { return !after.Held(r) }) {
				bare++
			}
		}
		outcome := preview.InPlant(versions[0], versions[1:], memory, rows)
		receipt.Unfit = append(receipt.Unfit, outcome.Unfit...)
		for _, line := range outcome.LastFallback {
			if !slices.Contains(receipt.LastFallback, fleet.LineID(line)) {
				receipt.LastFallback = append(receipt.LastFallback, fleet.LineID(line))
			}
		}
	}
	return affected, bare
}

// twinsOf returns the plan's other versions that a plant's rollback of those files stops.
func twinsOf(p *plan.Plan, rollback plan.Local, files plan.Files) []plan.Version {
	if _, listed := p.Models[rollback.Version]; listed {
		return p.Twins(rollback.Version)
	}
	stays := func(v plan.Version) bool { return !files.Ends(p.Files(v)) && !p.Reaches(rollback, v) }
	return slices.DeleteFunc(slices.Sorted(maps.Keys(p.Models)), stays)
}
