package tracker

import (
	"reflect"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// Nearly all lines are calm: their nodes are current and serve, and nothing about them needs words. A view of the whole
// fleet takes their sums from the last one, and works out only the other lines.

// sums has the calm lines of all plants.
type sums struct {
	// of is the last state seen. Its roster, machines and releases are those of every plantSums.
	of     *rollout.State
	plants map[fleet.PlantID]*plantSums
	// unwatched and uncapped are the last lists of each kind.
	unwatched, uncapped spotList
}

// plantSums holds for one plan of the plant, and until the plant names other lines as labelled or other machines as cloned.
type plantSums struct {
	epoch    plan.Epoch
	labelled uint64
	clones   int
	// lines is in the roster's order.
	lines []lineSum
}

// lineSum is what a calm line adds to a view, while its nodes' reports are the same and fresh.
type lineSum struct {
	calm bool
	// reports is the sum of its nodes' numbers of reports.
	reports uint64
	state   api.LineState
	// nodes has a row for each run of nodes that are alike.
	nodes               []api.NodeStatus
	builds              []buildCount
	unwatched, uncapped []spot
}

type buildCount struct {
	build string
	nodes int
}

// spot is a line with one of its blind spots.
type spot struct {
	why  blindSpot
	line fleet.LineID
}

// spotList spares a view the gathering of spots that have not changed.
type spotList struct {
	spots, next []spot
	view        []api.Unwatched
}

func (l *spotList) finish(roster *fleet.File) []api.Unwatched {
	if !slices.Equal(l.spots, l.next) {
		gathered := blindSpots{}
		for _, s := range l.next {
			gathered.add(s.why, s.line)
		}
		l.view = gathered.view(roster)
	}
	l.spots, l.next = l.next, l.spots[:0]
	return slices.Clone(l.view)
}

// sumsOf returns the plant's, without any that the state has outdated.
func (t *Tracker) sumsOf(s *rollout.State, roster *fleet.Plant) *plantSums {
	if old := t.sums.of; old == nil || old.Fleet != s.Fleet || !sameMap(old.Machines, s.Machines) || !sameMap(old.Namesakes, s.Namesakes) || !sameMap(old.Good, s.Good) {
		t.sums = sums{plants: map[fleet.PlantID]*plantSums{}}
	}
	t.sums.of = s
	p, kept := t.plant(roster.ID), t.sums.plants[roster.ID]
	if epoch := rollout.PlanEpoch(s, roster.ID); kept == nil || kept.epoch != epoch || kept.labelled != p.labelled || kept.clones != len(p.clones) {
		kept = &plantSums{epoch, p.labelled, len(p.clones), make([]lineSum, len(roster.Lines))}
		t.sums.plants[roster.ID] = kept
	}
	return kept
}

// addSums adds all of a plant's lines to a view. With rows, the calm ones get a row for each run of alike nodes. It
// overwrites row.
func (t *Tracker) addSums(view *api.FleetView, plant *api.PlantStatus, s *rollout.State, roster *fleet.Plant, row *account.Line, rows bool, now time.Duration) {
	kept, limit := t.sumsOf(s, roster), t.contact(s, t.plant(roster.ID), never, now).Limit
	for i := range roster.Lines {
		line, sum := &roster.Lines[i], &kept.lines[i]
		reports, oldest, nodes := uint64(0), forever, t.byLine[line.ID]
		for k := range nodes {
			reports, oldest = reports+nodes[k].reports, min(oldest, nodes[k].taken)
		}
		if !sum.calm || sum.reports != reports || t.age(oldest, now) >= limit {
			*row = t.lineIn(*row, s, *line, now)
			*sum = t.sumUp(view, plant, s, roster, *line, row)
			sum.reports = reports
		}
		t.sums.unwatched.next, t.sums.uncapped.next = append(t.sums.unwatched.next, sum.unwatched...), append(t.sums.uncapped.next, sum.uncapped...)
		if !sum.calm {
			continue
		}
		for k := range sum.nodes {
			addNode(&plant.Totals, &sum.nodes[k])
		}
		for _, b := range sum.builds {
			view.Builds[b.build] += b.nodes
		}
		if rows {
			view.Nodes, view.Lines = append(view.Nodes, sum.nodes...), append(view.Lines, api.LineStatus{ID: line.ID, State: sum.state})
		}
	}
}

// sumUp works a line out. If it is not calm, that adds it to the view.
func (t *Tracker) sumUp(view *api.FleetView, plant *api.PlantStatus, s *rollout.State, p *fleet.Plant, line fleet.Line, row *account.Line) (sum lineSum) {
	t.eachBlindSpot(s, p, line, row, func(unwatched, uncapped blindSpot) {
		if unwatched != (blindSpot{}) {
			sum.unwatched = append(sum.unwatched, spot{unwatched, line.ID})
		}
		if uncapped != (blindSpot{}) {
			sum.uncapped = append(sum.uncapped, spot{uncapped, line.ID})
		}
	})
	if !slices.ContainsFunc(row.Nodes, func(n account.Node) bool { return n.State() != health.Current }) {
		alone := api.FleetView{Builds: map[string]int{}}
		alone.Nodes = make([]api.NodeStatus, 0, len(row.Nodes))
		t.addLine(&alone, &api.PlantStatus{}, s, *row, fleet.Everything)
		nodes, status, builds := alone.Nodes, alone.Lines[0], alone.Builds
		alone.Nodes, alone.Lines, alone.Builds = nil, nil, nil
		if sum.calm = reflect.ValueOf(&alone).Elem().IsZero() && !slices.ContainsFunc(nodes, func(n api.NodeStatus) bool { return !unremarkable(n) }); sum.calm {
			sum.state, sum.nodes = status.State, fold(nodes)
			for build, count := range builds {
				sum.builds = append(sum.builds, buildCount{build, count})
			}
			return sum
		}
	}
	t.addLine(view, plant, s, *row, fleet.Everything)
	return sum
}

// fold returns a row for each run of calm nodes that serve alike. It has no ages, which would soon be wrong.
func fold(nodes []api.NodeStatus) (runs []api.NodeStatus) {
	for _, n := range nodes {
		if last := len(runs) - 1; last >= 0 && runs[last].Version == n.Version && runs[last].Second == n.Second && sameMap(runs[last].Models, n.Models) {
			runs[last].Alike++
		} else {
			n.Age = 0
			runs = append(runs, n)
		}
	}
	return runs
}

// labelledLines returns the lines that a plant's tallies of the version name as getting labels.
func (t *Tracker) labelledLines(s *rollout.State, plant fleet.PlantID, v plan.Version) (lines []fleet.LineID) {
	tallies := t.totals.Plants(s.Quality, v)[plant]
	for i := range tallies {
		lines = append(lines, tallies[i].Labelled...)
	}
	return lines
}
