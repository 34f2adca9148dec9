package part

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// Account is what an agent says of a trace: it vouches for each of the nodes until At, except in the gaps.
type Account struct {
	Nodes []fleet.NodeID `json:"nodes"`
	At    time.Time      `json:"at"`
	Gaps  []Gap          `json:"gaps"`
	// Outside has the gaps that the agent's clock puts outside the query's range.
	Outside []Gap `json:"outside,omitempty"`
	// Withdrawn has the versions that the agent knows to be rolled back.
	Withdrawn []plan.Version `json:"withdrawn,omitempty"`
	// Witnessed says that the agent has looked in its records for the starts of nodes that HQ keeps.
	Witnessed bool `json:"witnessed,omitempty"`
}

// Gap is a stretch whose records a trace may lack.
type Gap struct {
	// Node is empty if the gap concerns all nodes.
	Node fleet.NodeID `json:"node,omitempty"`
	// From and To are zero where the bound is not known. They allow for the error of the node's clock.
	From  time.Time `json:"from,omitzero"`
	To    time.Time `json:"to,omitzero"`
	Cause GapCause  `json:"cause"`
}

// Stepped reports whether a clock went back, so that the times bound nothing.
func (g Gap) Stepped() bool { return !g.To.IsZero() && g.To.Before(g.From) }

// GapCause says why records are missing.
type GapCause string

// The causes of gaps.
const (
	Crashed     GapCause = "crashed"
	Lost        GapCause = "lost"
	Unreachable GapCause = "unreachable"
	Retired     GapCause = "retired"
	Expired     GapCause = "expired"
	Damaged     GapCause = "damaged"
	Forgotten   GapCause = "forgotten"
	Uncopied    GapCause = "uncopied"
	Unconfirmed GapCause = "unconfirmed"
)

func (c GapCause) words() string {
	switch c {
	case Crashed:
		return "the node stopped without warning, and its last records may be lost"
	case Lost:
		return "records were lost before they reached a site agent, or with its disk"
	case Unreachable:
		return "the node cannot be reached, and may hold more records"
	case Retired:
		return "the node left the roster, and may have taken records with it"
	case Expired:
		return "the records have been deleted, by retention or for want of room"
	case Damaged:
		return "records on a site agent's disk are damaged"
	case Uncopied:
		return "labels may be missing, since a site agent did not give its own, or has yet to copy the other's"
	case Unconfirmed:
		return "the node seems to have been off, but only HQ can confirm that the plant was not put back from images: try again once it answers"
	case Forgotten:
		return "the site agents had lost their disks before they were upgraded"
	}
	return string(c)
}

func (g Gap) String() string {
	text := "all nodes"
	if g.Node != "" {
		text = string(g.Node)
	}
	if !g.From.IsZero() {
		text += " from " + g.From.UTC().Format(timeLayout)
	}
	if !g.To.IsZero() {
		text += " until " + g.To.UTC().Format(timeLayout)
	}
	return text + ": " + g.Cause.words()
}

// unvouched measures what the account cannot vouch for, in node-seconds. A gap without a start counts from 1970.
func (a *Account) unvouched() (sum float64) {
	for _, g := range a.Gaps {
		seconds := float64(max(1, cmp.Or(g.To, a.At).Unix()-max(g.From.Unix(), 0)))
		if g.Node == "" {
			seconds *= float64(1 + len(a.Nodes))
		}
		sum += seconds
	}
	return sum
}

// withNodesOf adds what another account says of the nodes that this one does not know. An agent with an old plan has no
// gap for a node that has joined since, and must not pass for the better witness of it.
func (a Account) withNodesOf(other Account) Account {
	unknown := slices.DeleteFunc(slices.Clone(other.Nodes), func(node fleet.NodeID) bool { return slices.Contains(a.Nodes, node) })
	if len(unknown) == 0 {
		return a
	}
	a.Nodes = slices.Concat(a.Nodes, unknown)
	a.Gaps = slices.Clone(a.Gaps)
	for _, g := range other.Gaps {
		if slices.Contains(unknown, g.Node) {
			a.Gaps = append(a.Gaps, g)
		}
	}
	return a
}

// withMissedStartsOf adds the other account's lost gaps of all nodes, which say that the plant was put back from images.
// Only HQ's word shows that, so an agent that has not had it cannot vouch against them.
func (a Account) withMissedStartsOf(other Account) Account {
	for _, g := range other.Gaps {
		if !a.Witnessed && g.Node == "" && g.Cause == Lost && !slices.Contains(a.Gaps, g) {
			a.Gaps = append(slices.Clip(a.Gaps), g)
		}
	}
	return a
}

// clockSlack is how far two agents' answers to one question may lie apart if their clocks agree.
const clockSlack = 2 * time.Second

// withClockOf is for a query with a range of time, which either agent's clock may be the right one for. An agent has looked
// only at what its own puts in the range. So it vouches against none of the other's gaps if their clocks differ, nor
// against one that it has too, and dates otherwise.
func (a Account) withClockOf(other Account) Account {
	differ := a.At.Sub(other.At).Abs() > clockSlack
	for _, g := range other.Gaps {
		if (differ || slices.ContainsFunc(a.Outside, g.mayBe)) && !slices.Contains(a.Gaps, g) {
			a.Gaps = append(slices.Clip(a.Gaps), g)
		}
	}
	return a
}

// mayBe reports whether two agents' gaps may be one. Both then span the times of the node's own clock.
func (g Gap) mayBe(other Gap) bool {
	return g.Node == other.Node && g.Cause == other.Cause && (&Query{From: g.From, To: g.To}).Overlaps(other.From, other.To)
}

// Interval is a stretch for which a trace has every part of a node. From is zero if that is so since its first start.
type Interval struct {
	Node fleet.NodeID `json:"node"`
	From time.Time    `json:"from,omitzero"`
	To   time.Time    `json:"to"`
}

// vouched returns the intervals in the query's range that lie in no gap.
func (a *Account) vouched(q *Query) []Interval {
	gaps := slices.SortedFunc(slices.Values(a.Gaps), func(a, b Gap) int { return a.From.Compare(b.From) })
	end := a.At
	if !q.To.IsZero() && q.To.Before(end) {
		end = q.To.UTC()
	}
	intervals := []Interval{}
	for _, node := range a.Nodes {
		from := q.From.UTC()
		add := func(to time.Time) {
			if to.After(end) {
				to = end
			}
			if from.Before(to) {
				intervals = append(intervals, Interval{node, from, to})
			}
		}
		for _, g := range gaps {
			if g.Node != "" && g.Node != node {
				continue
			}
			add(g.From)
			if to := cmp.Or(g.To, end); to.After(from) {
				from = to
			}
		}
		add(end)
	}
	return intervals
}
