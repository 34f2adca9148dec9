// Package preview works out what withdrawing a version would do to a plant, for HQ and for the plant's own operator alike.
package preview

import (
	"cmp"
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
	plant, names := memory.Plan, append([]plan.Version{p.Version}, p.Twins...)
	// The lines that would be held are listed under no version.
	moves := map[plan.Version][]fleet.Scope{}
	for _, line := range plant.Lines {
		before, after := memory.Track(model.On(line.ID)), next.Track(model.On(line.ID), names...)
		row := new(rowOf(line.Line)).Track(model, account.Intent{})
		working := func(f fence.Fence) []plan.Release {
			return slices.DeleteFunc(slices.Clone(f.Good()), func(r plan.Release) bool { return row.FailsOn(r.Version) || f.Held(r) || f.Deleted(r) })
		}
		if LosesLastFallback(working(before), working(after)) {
			p.LastFallback = append(p.LastFallback, fleet.Scope(line.ID))
		}
		serving, stuck := servers(line.Line, &row, plant.Settings, names)
		candidate, _ := before.Candidate()
		due := []plan.Version{candidate.Version, plan.Releases(before.Good()).Head().Version, head(working(before))}
		if serving == 0 && !slices.ContainsFunc(due, func(v plan.Version) bool { return slices.Contains(names, v) }) {
			continue
		}
		p.Serving += serving
		if why := unfit(before, after, working(after), &row); why != "" {
			p.Unfit = append(p.Unfit, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: why})
			continue
		}
		to := head(working(after))
		if to != "" && len(stuck) > 0 {
			p.Refused = append(p.Refused, api.Obstacle{Scope: fleet.Scope(line.ID), Reason: fmt.Sprintf("%s %s", prose.Some(stuck), health.LineMinimum.Words())})
			continue
		}
		if serving == 0 && to != "" && (row.Serves(to) || candidate.Shadow && to == head(working(before))) {
			p.InShadow++
			for i := range row.Nodes {
				// A node that waits for its line's references has the version loaded, whether or not that gets any parts.
				r := &row.Nodes[i].Report
				if slices.Contains(names, r.Second) || r.Cause == health.ScoringReferences && slices.Contains(names, r.About) {
					p.Shadowing++
				}
			}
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

// unfit says why a line cannot count on any of the good versions that it has left, or returns "". working lacks those that have failed there.
func unfit(before, after fence.Fence, working []plan.Release, row *account.Line) string {
	switch left, to, target := after.Good(), head(working), after.Releases().Target().Version; {
	case to != "" && before.Suspended(to):
		return fmt.Sprintf("would fall back to %s, which HQ has suspended", to)
	case to == "" && len(left) > 0 && after.Deleted(left[0]):
		return fmt.Sprintf("would fall back to %s, whose files HQ has deleted", head(left))
	case to == "" && len(left) > 0 && after.Held(left[0]):
		return fmt.Sprintf("would fall back to %s, which is held there, and mark every verdict", head(left))
	case to == "" && (len(left) > 0 || target != "" && row.FailsOn(target)):
		return fmt.Sprintf("would fall back to %s, which has failed there", cmp.Or(head(left), target))
	case to == "" && after.IsFormer(target):
		return fmt.Sprintf("would fall back to %s, which is for its former product, and mark every verdict", target)
	case to == "" && target != "":
		return fmt.Sprintf("would fall back to %s, which it has not taken, and mark every verdict", target)
	}
	return ""
}

func head(releases plan.Releases) plan.Version { return releases.BeforeReturn().Version }

// LosesLastFallback reports, from a line's taken releases before and after a rollback, whether it keeps its version and
// has nothing left to fall back to. No node swaps, so nothing else shows that the next rollback would hold the line.
func LosesLastFallback(before, after []plan.Release) bool {
	return head(before) == head(after) && len(before) > 1 && len(after) == 1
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
