package bench

import (
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/build"
	"kestrel/internal/site/relay"
)

const (
	// changeTime is how long nodes keep changing their statements after a plan: they save it, load, swap and stamp.
	changeTime = time.Second
	// shortestPollWait is how soon a node with a candidate polls again.
	shortestPollWait = 2 * time.Second
	// extraRate is the parts a second on the busiest lines. Most have a tenth of that or less.
	extraRate = 40
)

var bootSeed = maphash.MakeSeed()

// extraNodes is the nodes of an extra, as one of its agents hears them. They obey each plan at once.
type extraNodes struct {
	plan   *plan.Plan
	lines  []plan.Line
	sparse bool
	// reports has what the nodes of each line say, and trying whether they have a candidate.
	reports []health.Node
	trying  []bool
	// obeyed is when the plan came, and tenure that of the leader whose beacons the nodes have.
	obeyed time.Duration
	tenure uint64
	// beacons has the latest ones, newest first.
	beacons [3]health.Beacon
	// nextPoll has when each node is heard again, and counted the beacon that it had last.
	nextPoll map[fleet.NodeID]time.Duration
	counted  map[fleet.NodeID]health.Beacon
	// first has the tallies as they were when the plan came.
	first []health.Tally
}

func (n *extraNodes) obey(now time.Duration, p *plan.Plan, sparse bool) {
	n.plan, n.sparse, n.lines, n.obeyed = p, sparse, p.Lines, now
	if sparse {
		n.lines = p.Lines[:1]
	}
	n.nextPoll, n.counted, n.first = map[fleet.NodeID]time.Duration{}, map[fleet.NodeID]health.Beacon{}, nil
	type wave struct {
		rollout plan.Epoch
		number  int
	}
	counts := map[wave]map[fleet.LineID]health.Counts{}
	watched := map[plan.Release][]fleet.LineID{}
	n.reports, n.trying = make([]health.Node, len(n.lines)), make([]bool, len(n.lines))
	for i, line := range n.lines {
		n.reports[i] = reportOn(p, i)
		for _, t := range line.AllTracks()[:inUse(i, line.Line)] {
			watch := func(r plan.Release) {
				r = plan.Release{Version: r.Version, Since: r.Since}
				watched[r] = append(watched[r], line.ID)
			}
			if len(t.Good) > 1 {
				watch(t.Good[0])
			}
			if c := t.Candidate; c != nil {
				watch(c.Release)
				w := wave{c.Since, c.Wave}
				if counts[w] == nil {
					counts[w] = map[fleet.LineID]health.Counts{}
				}
				counts[w][line.ID], n.trying[i] = betterCounts, true
			}
		}
	}
	for w, lines := range counts {
		n.first = append(n.first, gate.Summarize(w.rollout, w.number, lines)...)
	}
	for r, lines := range watched {
		total := gate.Summarize(0, 1, map[fleet.LineID]health.Counts{lines[0]: betterCounts})[0]
		total.Key, total.Labelled = health.Key{Scope: fleet.Scope(p.Plant), Version: r.Version, Rollout: r.Since}, lines
		n.first = append(n.first, total)
	}
}

func (n *extraNodes) changing(now time.Duration) bool { return now < n.obeyed+changeTime }

// poll has the agent hear the nodes that are due.
func (n *extraNodes) poll(now time.Duration, agent *relay.Agent, last health.Confirmation) {
	if n.plan == nil {
		return
	}
	everyone := n.changing(now) || last.Tenure != n.tenure
	n.beacons = [...]health.Beacon{last.Beacon, n.beacons[0], n.beacons[1]}
	if last.Tenure != n.tenure {
		n.beacons = [...]health.Beacon{last.Beacon, last.Beacon, last.Beacon}
	}
	n.tenure = last.Tenure
	for i, line := range n.lines {
		report, hold := n.reports[i], poll.MaxPollWait
		if n.trying[i] {
			hold = min(max(shortestPollWait, (now-n.obeyed)/2), hold)
		}
		for _, node := range line.Nodes {
			if !everyone && now < n.nextPoll[node.ID] {
				continue
			}
			// Real nodes differ in these, and have their beacons from different exchanges.
			report.ID, report.Boot = node.ID, maphash.String(bootSeed, string(node.ID))
			report.LoadMillis, report.Beacon = 1000+int64(report.Boot%1000), n.beacons[rand.N(len(n.beacons))]
			statement := poll.Statement{Format: poll.Format, Report: report, Epoch: report.Epoch, Confirm: n.trying[i]}
			agent.Hear(now, poll.Poll{Statement: statement, Seen: poll.View{Tenure: last.Tenure}})
			// A poll is noticed only at the next exchange, so it must fall due early to be heard as often as a real one.
			n.nextPoll[node.ID], n.counted[node.ID] = now+hold-rand.N(hold/2), n.beacons[rand.N(len(n.beacons))]
		}
	}
}

// reportOn returns what the nodes of the plan's i-th line have in common.
func reportOn(p *plan.Plan, i int) health.Node {
	line := p.Lines[i]
	report := health.Node{
		Seq: uint64(p.Epoch), JPEG: health.JPEGReady, Build: health.Build(build.Version()), Runners: "onnx",
		Withdrawn: append([]plan.Version{}, p.Withdrawn...),
	}
	for place, t := range line.AllTracks() {
		for _, r := range t.Releases().Stocked() {
			report.OnDisk = append(report.OnDisk, r.Version)
		}
		if t.Candidate != nil {
			report.OnDisk = append(report.OnDisk, t.Candidate.Version)
		} else if t.Prefetch != "" {
			report.OnDisk = append(report.OnDisk, t.Prefetch)
		}
		if serving, second := versionsOn(t); place < inUse(i, line.Line) {
			report.SetTrack(health.Track{
				Model: t.Model, Epoch: p.Epoch, State: health.Current, Parts: health.PartsJudged,
				Serving: serving.Version, Since: serving.Since, Invited: true, Second: second,
			})
		}
	}
	return report
}

// versionsOn returns the release that gives a track's verdicts, and the version that gives its second opinion.
func versionsOn(t plan.Track) (serving plan.Release, second plan.Version) {
	switch c := t.Candidate; {
	case len(t.Good) == 0:
		return serving, ""
	case c == nil && len(t.Good) > 1:
		return t.Good[0], t.Good[1].Version
	case c == nil:
		return t.Good[0], ""
	case c.Shadow:
		return t.Good[0], c.Version
	default:
		return c.Release, t.Good[0].Version
	}
}

// tallies returns counts that grow as those of lines at work do.
func (n *extraNodes) tallies(now time.Duration) []health.Tally {
	tallies := slices.Clone(n.first)
	for i := range tallies {
		if tallies[i].Wave > 0 || tallies[i].Version != "" {
			tallies[i].Counts.Neither.Judged += int64(extraRate*now.Seconds()) / int64(1+maphash.String(bootSeed, string(tallies[i].Scope))%extraRate)
		}
	}
	return tallies
}

// betterCounts proves a candidate better than its baseline.
var betterCounts = health.Counts{
	Both:          health.Cell{Judged: 3300, Labelled: 3300, Defective: 1500},
	OnlyIncumbent: health.Cell{Judged: 400, Labelled: 400, Defective: 10},
	OnlyCandidate: health.Cell{Judged: 250, Labelled: 250, Defective: 50},
	Neither:       health.Cell{Judged: 200_000, Labelled: 200_000, Defective: 10},
}
