package references

import (
	"cmp"
	"context"
	"fmt"
	"hash/fnv"
	"log/slog"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

// An agent that starts while the other is dead cannot ask that one whether it lacks references. So each agent leaves a mark
// with the nodes, and one whose disk reaches both marks hands out sets without the other.

const (
	markTimeout = time.Second
	// markAgain brings the mark to a node that was off, or has a new disk.
	markAgain = time.Minute
	// markPerNode slows a large plant's marks, so that collecting costs each agent only a few calls a second.
	markPerNode = 250 * time.Millisecond
	// markedEdits is far below maxEdits, so that a catalog which has gone on still has a mark's.
	markedEdits = maxEdits / 4
)

// marker is what an agent has last told the nodes. Its lock is held during calls.
type marker struct {
	clock.Mutex
	// last has no Serial until the nodes have said which comes next.
	last  reference.Mark
	nodes int
	at    time.Duration
	// checked is when keepMarks last read the nodes' marks. It needs no lock.
	checked time.Duration
}

// keepMarks leaves the library's mark with the nodes, or else tries it against theirs.
func (lib *Library) keepMarks(ctx context.Context, p *plan.Plan) {
	lib.mu.Lock()
	alone := slices.ContainsFunc(lib.others(), func(other *otherAgent) bool { return other.err != nil && !other.copied && !other.reached })
	silent := slices.ContainsFunc(lib.others(), func(other *otherAgent) bool { return other.err != nil })
	lib.mu.Unlock()
	if now := clock.Now(); alone || silent && now-lib.marker.checked > markPerNode*time.Duration(len(lib.NodeAddrs())) {
		lib.marker.checked = now
		lib.checkMarks(ctx, p, lib.NodeAddrs())
	} else if silent {
		lib.checkMarks(ctx, p, someOf(lib.NodeAddrs())) // an edit's mark goes to every node at once
	}
	lib.leaveMark(ctx, false)
}

// someOf returns at random as many nodes as one tick may call.
func someOf(nodes map[fleet.NodeID]string) map[fleet.NodeID]string {
	ids, some := slices.Collect(maps.Keys(nodes)), map[fleet.NodeID]string{}
	for _, i := range rand.Perm(len(ids))[:min(len(ids), int(tick/markPerNode))] {
		some[ids[i]] = nodes[ids[i]]
	}
	return some
}

// leaveMark does nothing while the library may lack what its last mark names.
func (lib *Library) leaveMark(ctx context.Context, atOnce bool) {
	if len(lib.otherAgents) == 0 {
		return
	}
	m := &lib.marker
	m.Lock()
	defer m.Unlock()
	nodes, since := len(lib.NodeAddrs()), clock.Now()-m.at
	if !atOnce && m.last.Serial != 0 && since < markPerNode*time.Duration(nodes) {
		return
	}
	lib.mu.Lock()
	sound := lib.hasCaughtUp() || !slices.ContainsFunc(lib.others(), func(other *otherAgent) bool { return !other.reached })
	mark := lib.catalog.mark(markedEdits)
	lib.mu.Unlock()
	mark.Serial, mark.Catalog = m.last.Serial, *lib.synced.Load()
	same := mark.Serial != 0 && reflect.DeepEqual(mark, m.last)
	if !sound || lib.missesAnAgent() || same && nodes == m.nodes && since < markAgain {
		return
	}
	if mark.Serial == 0 {
		newest, answers := lib.exchangeMarks(ctx, lib.NodeAddrs(), nil)
		if answers == 0 {
			return
		}
		mark.Serial = newest[lib.Number].Serial
	}
	if !same {
		mark.Serial++
	}
	lib.exchangeMarks(ctx, lib.NodeAddrs(), &mark)
	m.last, m.nodes, m.at = mark, nodes, clock.Now()
}

// checkMarks notes the silent agents that are ahead, and those whose marks the library reaches, if it reaches its own.
func (lib *Library) checkMarks(ctx context.Context, p *plan.Plan, asked map[fleet.NodeID]string) {
	newest, answers := lib.exchangeMarks(ctx, asked, nil)
	var nodes int
	for _, line := range p.Lines {
		for _, node := range line.Nodes {
			if !node.Maintenance {
				nodes++
			}
		}
	}
	lib.mu.Lock()
	defer lib.mu.Unlock()
	has := lib.catalog.mark(maxEdits)
	for _, other := range lib.otherAgents {
		// Each mark is tried once, since the catalog forgets old edits while the other agent is away.
		if mark := newest[other.number]; other.err != nil && mark.Serial > other.triedMark {
			other.ahead, other.triedMark = lacksEdits(has, mark), mark.Serial
		}
	}
	// A few nodes may all have been off while the marks changed.
	if own := newest[lib.Number]; 2*answers < nodes || lib.beganDamaged || !lib.log.Reaches(own.Catalog) || !reaches(has, own) {
		return
	}
	for _, other := range lib.otherAgents {
		if !other.reached && reaches(has, newest[other.number]) {
			slog.Info("going on without the other agent's references, since the nodes know of none that this one lacks", "agent", other.addr)
			other.reached = true
		}
	}
}

// exchangeMarks gives each node the mark, if there is one. It returns the newest that they have, and how many have answered.
func (lib *Library) exchangeMarks(ctx context.Context, nodes map[fleet.NodeID]string, mark *reference.Mark) (newest reference.Marks, answers int) {
	all, newest := askNodes[reference.Marks](ctx, lib, nodes, reference.PathMarks, mark), reference.Marks{}
	for _, marks := range all {
		for agent, m := range marks {
			if m.Serial > newest[agent].Serial {
				newest[agent] = m
			}
		}
	}
	return newest, len(all)
}

// askNodes returns the answers of those that give one within markTimeout.
func askNodes[Answer any](ctx context.Context, lib *Library, nodes map[fleet.NodeID]string, path string, request any) (answers []Answer) {
	ctx, cancel := context.WithTimeout(ctx, markTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mu sync.Mutex
	for id, addr := range nodes {
		calls.Go(func() {
			if answer, err := rpc.Call[Answer](rpc.Expect(ctx, pki.NodeName(id)), lib.Client, addr, path, request); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, answer)
			}
		})
	}
	calls.Wait()
	return answers
}

// reaches allows for a tenth of the collected images, since an agent that dies under load takes its last few along.
func reaches(has, mark reference.Mark) bool {
	for line, n := range mark.Collected {
		if has.Collected[line] < n-n/10 {
			return false
		}
	}
	return mark.Serial != 0 && !lacksEdits(has, mark)
}

func lacksEdits(has, mark reference.Mark) bool {
	return slices.ContainsFunc(mark.Edits, func(edit uint64) bool {
		_, found := slices.BinarySearch(has.Edits, edit)
		return !found
	})
}

// mark returns one with so many of each line's edits.
func (c *catalog) mark(edits int) (m reference.Mark) {
	m.Collected = map[string]int{}
	for name, l := range c.lines {
		latest := slices.SortedFunc(maps.Keys(l.edits), func(a, b Edit) int { return cmp.Or(b.Time.Compare(a.Time), cmp.Compare(a.By, b.By)) })
		for _, e := range latest[:min(len(latest), edits)] {
			sum := fnv.New64a()
			_, _ = fmt.Fprintln(sum, name, e.By, e.Time.UnixNano())
			m.Edits = append(m.Edits, sum.Sum64())
		}
		lacking := slices.DeleteFunc(c.lacking(name), func(e entry) bool { return e.Origin != reference.Collected })
		if n := l.collectedSize - len(lacking); n > 0 {
			m.Collected[name] = n
		}
	}
	slices.Sort(m.Edits)
	return m
}
