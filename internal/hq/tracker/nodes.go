package tracker

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
)

// node is a node's newest report, through whichever agent it came.
type node struct {
	// Node is shared with the nodes that say the same, and never changed. The next four fields stand in for its own.
	*health.Node
	ID         fleet.NodeID
	Boot, Seq  uint64
	LoadMillis int64
	mark       health.Mark
	// reports counts those that have said something new.
	reports uint64
	// vitals is nil until some have come.
	vitals *health.Vitals
	// taken is a date before the report was taken, and counted one before which all its parts are in the tallies.
	taken, counted time.Duration
	// moved is when HQ heard that the node had restarted, or serves something else.
	moved  time.Duration
	roster *fleet.Node
	line   *fleet.Line
	// enrolled and cloned are copied from the machine's record in the state whose Seq is recordAt.
	recordAt         uint64
	enrolled, cloned bool
}

// unheardNode is what is known of a node before its first report.
var unheardNode = node{Node: &health.Node{}, roster: &fleet.Node{}, taken: never, counted: never}

// isNewer reports whether a report is newer than the node's. Within a boot its number tells; across boots only its beacon can.
func (n *node) isNewer(m health.Member, taken time.Duration) bool {
	if n.ID != "" && m.Boot == n.Boot && m.Seq != n.Seq {
		return m.Seq > n.Seq
	}
	return taken > n.taken || n.taken == never
}

func (n *node) replace(m health.Member, report *health.Node, now time.Duration) {
	sameVersion := func(a, b health.Track) bool { return a.Serving == b.Serving }
	if m.Boot != n.Boot || report.Serving != n.Serving || !slices.EqualFunc(report.Tracks, n.Tracks, sameVersion) {
		n.moved = now
	}
	n.Node, n.ID, n.Boot, n.Seq, n.LoadMillis, n.mark = report, n.roster.ID, m.Boot, m.Seq, m.LoadMillis, m.Mark
	n.reports++
}

// takeNodes keeps the newer reports, and dates those that are renewed. It returns the marks that it has no report for.
func (t *Tracker) takeNodes(s *rollout.State, a Arrival, now time.Duration) (unknown []health.Mark) {
	p, own := t.plant(a.Plant), fleet.Scope(a.Plant)
	for m, report := range a.Report.Members() {
		n := t.nodes[m.ID]
		if n == nil || !own.Covers(string(m.ID)) {
			continue
		}
		taken := t.beacons.date(m.Beacon)
		if m.Mark == 0 || m.Mark != n.mark { // or else the other agent has brought the same
			t.keepTakes(s, n, report)
			if !n.isNewer(m, taken) {
				p.date(n, never, t.beacons.date(m.Counted))
				continue
			}
			t.unindex(n)
			n.replace(m, report, now)
			t.index(n)
			p.changes++
		}
		p.date(n, taken, t.beacons.date(m.Counted))
	}
	marked := t.marked[a.Plant]
	for _, r := range a.Report.Renewals {
		taken, counted := t.beacons.date(r.Beacon), t.beacons.date(r.Counted)
		for _, mark := range r.Marks {
			if n := marked[mark]; n != nil {
				p.date(n, taken, counted)
			} else {
				unknown = append(unknown, mark)
			}
		}
	}
	return unknown
}

func (p *plant) date(n *node, taken, counted time.Duration) {
	n.taken, n.counted = max(n.taken, taken), max(n.counted, counted)
	p.counted = p.counted || n.counted != never
}
