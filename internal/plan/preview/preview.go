// Package preview works out what withdrawing a version would do to a plant, for HQ and for the plant's own operator alike.
package preview

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/prose"
)

// InPlant returns what a plant's own rollback would do, by the rows of its site agent.
func InPlant(v plan.Version, twins []plan.Version, memory fence.Memory, rows []account.Line) api.RollbackPreview {
	p, byLine := api.RollbackPreview{Version: v, Twins: twins}, map[fleet.LineID]account.Line{}
	for _, row := range rows {
		byLine[row.ID] = row
		p.Unheard = append(p.Unheard, row.Unheard()...)
	}
	AddPlant(&p, memory.Plan.Models[v].Name, memory, memory, func(line fleet.Line) account.Line { return byLine[line.ID] })
	return p
}

// AddPlant adds the lines of a plant that would have to leave the version or one of its twins, which the preview must list
// already. next is the plant's memory with any version that the rollback names in its place, and rowOf gives what was last heard of a line.
func AddPlant(p *api.RollbackPreview, model fleet.ModelName, memory, next fence.Memory, rowOf func(fleet.Line) account.Line) {
	plant, names := memory.Plan, slices.Concat([]plan.Version{p.Version}, p.Versions, p.Twins)
	names = slices.DeleteFunc(names, func(v plan.Version) bool { m, listed := plant.Models[v]; return listed && m.Name != model })
	// The lines that would be held are listed under no version.
	moves := map[plan.Version][]fleet.Scope{}
	for _, line := range plant.Lines {
		before, after := memory.Track(model.On(line.ID)), next.Track(model.On(line.ID), names...)
		row := new(rowOf(line.Line)).Track(model, account.Intent{})
		unusable := func(r plan.Release) fence.Why {
			switch {
			case before.Deleted(r):
				return fence.Deleted
			case row.FailsOn(r.Version):
				return fence.Failed
			}
			return fence.Sound
		}
		working := func(f fence.Fence) []plan.Release {
			return slices.DeleteFunc(slices.Clone(f.Good()), func(r plan.Release) bool { return unusable(r) != fence.Sound || f.Held(r) })
		}
		if LosesLastFallback(working(before), working(after)) {
			p.LastFallback = append(p.LastFallback, fleet.Scope(line.ID))
		}
		serving, stuck := servers(line.Line, &row, plant.Settings, names)
		was, will := before.StandingWithout(unusable), after.StandingWithout(unusable)
		due := []plan.Version{was.Offer.Version, plan.Releases(before.Good()).Head().Version, was.Fallback.Version}
		if serving == 0 && !slices.ContainsFunc(due, func(v plan.Version) bool { return slices.Contains(names, v) }) {
			continue
		}
		p.Serving += serving
		to, why := will.Fallback.Version, will.LastResort
		if why == fence.Sound && to != "" && before.Suspended(to) {
			why = fence.Suspended // it would be the last good version, which no suspension takes
		}
		if why != fence.Sound {
			p.Unfit = append(p.Unfit, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: fmt.Sprintf("would fall back to %s, %s", to, unfit[why])})
			continue
		}
		if to != "" && len(stuck) > 0 {
			p.Refused = append(p.Refused, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: fmt.Sprintf("%s %s", prose.Some(stuck), health.LineMinimum.Words())})
			continue
		}
		if serving == 0 && to != "" && (row.Serves(to) || was.Offer.Shadow && to == was.Fallback.Version) {
			p.InShadow++
			p.Shadowing += shadowing(&row, names)
		}
		if to == "" && serving == 0 {
			p.Uninspected = append(p.Uninspected, fleet.Scope(line.ID))
		}
		moves[to] = append(moves[to], fleet.Scope(line.ID))
	}
	for _, to := range slices.Sorted(maps.Keys(moves)) {
		on := moves[to]
		if len(on) == len(plant.Lines) {
			on = []fleet.Scope{fleet.Scope(plant.Plant)}
		}
		addMove(p, to, len(moves[to]), on)
	}
}

// unfit says why a line cannot count on the version that it would fall back to.
var unfit = map[fence.Why]string{
	fence.Suspended:     "which HQ has suspended",
	fence.Deleted:       "whose files HQ has deleted",
	fence.Failed:        "which has failed there",
	fence.Held:          "which is held there, and mark every verdict",
	fence.FormerProduct: "which is for its former product, and mark every verdict",
	fence.NotTaken:      "which it has not taken, and mark every verdict",
}

func head(releases plan.Releases) plan.Version { return releases.BeforeReturn().Version }

// LosesLastFallback reports, from a line's taken releases before and after a rollback, whether it keeps its version and
// has nothing left to fall back to. No node swaps, so nothing else shows that the next rollback would hold the line.
func LosesLastFallback(before, after []plan.Release) bool {
	return head(before) == head(after) && len(before) > 1 && len(after) == 1
}

// shadowing counts the line's nodes that run one of the versions in shadow.
func shadowing(row *account.Line, versions []plan.Version) (count int) {
	for i := range row.Nodes {
		// A node that waits for its line's references has the version loaded, whether or not that gets any parts.
		r := &row.Nodes[i].Report
		if slices.Contains(versions, r.Second) || r.Cause == health.ScoringReferences && slices.Contains(versions, r.About) {
			count++
		}
	}
	return count
}

// servers counts the line's nodes that serve one of the versions, and lists those that could not swap.
func servers(line fleet.Line, row *account.Line, settings fleet.Settings, versions []plan.Version) (count int, stuck []fleet.NodeID) {
	var heard fleet.Line
	var serving []fleet.Node
	for i := range row.Nodes {
		n, status := row.Nodes[i].Node, row.Nodes[i].Status()
		if status.State != health.Unknown || status.Awaited {
			heard.Nodes = append(heard.Nodes, n)
		}
		if slices.Contains(versions, status.Version) {
			n.OneSlot = n.OneSlot || row.Nodes[i].LacksSlotToFallBack()
			serving = append(serving, n)
		}
	}
	for _, n := range serving {
		// A node that is heard has only the line mates that are heard too. Of a silent one's line mates, only the roster tells.
		mates := line
		if slices.ContainsFunc(heard.Nodes, func(m fleet.Node) bool { return m.ID == n.ID }) {
			mates = heard
		}
		if !mates.CanSwap(n, settings) {
			stuck = append(stuck, n.ID)
		}
	}
	return len(serving), stuck
}

func addMove(p *api.RollbackPreview, to plan.Version, lines int, on []fleet.Scope) {
	i := slices.IndexFunc(p.Fallbacks, func(f api.Fallback) bool { return f.To == to })
	switch {
	case to == "":
		p.NoGoodVersion = append(p.NoGoodVersion, on...)
	case i < 0:
		p.Fallbacks = append(p.Fallbacks, api.Fallback{To: to, Lines: lines, On: on})
	default:
		f := &p.Fallbacks[i]
		f.Lines, f.On = f.Lines+lines, append(f.On, on...)
	}
}
