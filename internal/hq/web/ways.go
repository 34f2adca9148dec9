package web

import (
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/ui"
	"kestrel/internal/ui/words"
)

// wayOut is something that holds a wave back, with the scopes that a person could excuse or skip to end that.
type wayOut struct {
	ui.Concern
	Excuse, Skip fleet.Scope
	// Refusals has HQ's reasons for the ways that are not offered.
	Refusals []string
}

// dropRefused takes out the ways that HQ would refuse the visitor.
func (p *pages) dropRefused(v *ui.Visit, name plan.Version, ways []wayOut) {
	for i := range ways {
		way := &ways[i]
		ask := func(scope *fleet.Scope, command rollout.Command) {
			if *scope == "" {
				return
			}
			if why := p.refusal(v, command); why != "" {
				*scope, way.Refusals = "", append(way.Refusals, why)
			}
		}
		ask(&way.Excuse, rollout.Excuse{Version: name, Scope: way.Excuse})
		ask(&way.Skip, rollout.Skip{Version: name, Scope: way.Skip})
	}
}

// waysOut lists a running wave's blockers, and the lines that its gate holds back. A plant that is silent stands for its nodes.
func waysOut(e api.Explanation, plants []api.PlantStatus) (ways []wayOut) {
	listed := fleet.Scopes{}
	add := func(way wayOut) {
		if !listed[way.Scope] {
			listed[way.Scope], ways = true, append(ways, way)
		}
	}
	for _, blocker := range ui.Obstacles(words.Wary, e.Blockers) {
		i := slices.IndexFunc(plants, func(p api.PlantStatus) bool { return fleet.Scope(p.ID).Covers(string(blocker.Scope)) })
		if i >= 0 && plants[i].State == health.Unknown {
			blocker = ui.Concern{Scope: fleet.Scope(plants[i].ID), Note: plantNote(plants[i])}
		}
		way := wayOut{Concern: blocker, Excuse: blocker.Scope, Skip: blocker.Scope}
		if blocker.Scope.Kind() == "node" {
			way.Skip = fleet.Scope(fleet.NodeID(blocker.Scope).Line())
		}
		add(way)
	}
	if e.Evidence == nil {
		return ways
	}
	for _, basis := range e.Evidence.Bases {
		for _, line := range basis.Lines {
			if scope := fleet.Scope(line); basis.NeedsPerson {
				add(wayOut{Concern: ui.Concern{Scope: scope, Note: words.Alarm.Of("%s", basis.Words)}, Skip: scope})
			}
		}
	}
	return ways
}
