package join

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

var start = time.Date(2026, 3, 2, 6, 0, 0, 0, time.UTC)

type memory map[string][]byte

func (m memory) Get(key string) ([]byte, error) { return m[key], nil }
func (m memory) Put(key string, value []byte)   { m[key] = value }
func (m memory) Keep(key string, value []byte)  { m[key] = value }

// counted is an agent's line with the gate's view of its parts, which it keeps from the changes alone.
type counted struct {
	*Line
	parts   map[gate.Observation]int
	byWave  map[int]Part
	waiting int
	pending map[string][]int64
	// stored has the entries in its log, of which its own have its origin.
	stored           map[part.EntryID]bool
	origin, numbered uint64
}

func newCounted() *counted {
	c := &counted{parts: map[gate.Observation]int{}, byWave: map[int]Part{}, pending: map[string][]int64{}, stored: map[part.EntryID]bool{}, origin: 1}
	add := func(p Part, n int) {
		o := p.Observation("p01/l01")
		o.At, o.Behind, o.Steady, o.Views, o.Trial, o.Epoch = time.Time{}, 0, 0, 0, gate.Trial{}, 0
		if c.parts[o] += n; c.parts[o] == 0 || !p.Exists() {
			delete(c.parts, o)
		}
	}
	c.Line = &Line{
		ID: "p01/l01", Store: memory{}, Laps: &Laps{}, Waiting: func(_ time.Time, n int) { c.waiting += n },
		Changed: func(change Change) {
			add(change.Before, -1)
			add(change.After, 1)
			c.byWave[change.After.wave] = change.After
		},
		Pending: func(id string, period int64) { c.pending[id] = append(c.pending[id], period) },
	}
	return c
}

func paired(id string, at time.Time, candidate, baseline bool) part.Record {
	return part.Record{ID: id, Time: at, Epoch: 5, Version: "v2", Reject: candidate, Other: "v1", OtherReject: baseline, Candidate: part.VerdictSide, Rollout: 5, Wave: 1}
}

// The line's node has run since an hour before the start.
const nodesRun = 7

func uptimeAt(now time.Time) time.Duration { return now.Sub(start) + time.Hour }

func momentAt(now time.Time) part.Moment {
	return part.Moment{nodesRun: int64(uptimeAt(now) / time.Second)}
}

// verdict takes a record that was truly made at the given time.
func (c *counted) verdict(t testing.TB, r part.Record, truly time.Time, behind time.Duration) Use {
	c.Block = part.Header{Boot: nodesRun, Sealed: r.Time, Uptime: uptimeAt(truly)}
	use, err := c.Judge(&r, behind)
	if err != nil {
		t.Fatal(err)
	}
	return use
}

// judge gives the line a verdict, and returns its use of the id.
func (c *counted) judge(t testing.TB, id int, at time.Time) Use {
	return c.verdict(t, paired(fmt.Sprint(id), at, false, false), at, 0)
}

func (c *counted) nextID() part.EntryID {
	c.numbered++
	return part.EntryID{Origin: c.origin, Number: c.numbered}
}

func (c *counted) store(t testing.TB, e part.Entry) {
	if c.stored[e.ID] {
		return
	}
	c.stored[e.ID] = e.ID.Origin != 0
	if err := c.Label(e); err != nil {
		t.Fatal(err)
	}
}

func (c *counted) place(t testing.TB, e part.Entry) Placed {
	placed, err := c.Place(e)
	if err != nil {
		t.Fatal(err)
	}
	if placed.New {
		placed.Entry.ID = c.nextID()
	}
	return placed
}

// take has the agent take a label from a sender at the given time.
func (c *counted) take(t testing.TB, l part.Label, now time.Time) Placed {
	l.Line, l.Received = "l01", cmp.Or(l.Received, now.UnixMilli())
	placed := c.place(t, part.Entry{Label: l, Taken: momentAt(now)})
	if placed.LabelDoubt == 0 {
		c.store(t, placed.Entry)
	}
	return placed
}

// bindings returns those that are due, for the caller to store.
func (c *counted) bindings(t testing.TB) (all []part.Entry) {
	for _, id := range slices.Sorted(maps.Keys(c.pending)) {
		periods := slices.Compact(slices.Sorted(slices.Values(c.pending[id])))
		delete(c.pending, id)
		for _, period := range periods {
			some, again, err := c.Bindings(id, period, c.origin)
			if err != nil {
				t.Fatal(err)
			}
			if all = append(all, some...); again {
				c.Pending(id, period)
			}
		}
	}
	for i := range all {
		all[i].ID = c.nextID()
	}
	return all
}

func (c *counted) bind(t testing.TB) {
	for _, e := range c.bindings(t) {
		c.store(t, e)
	}
}

// labelled returns the waves of the parts that count with a label.
func (c *counted) labelled() (waves []int) {
	for o := range c.parts {
		if o.Label != 0 {
			waves = append(waves, o.Wave)
		}
	}
	return slices.Sorted(slices.Values(waves))
}

// orders returns every order of the numbers below n.
func orders(n int) (all [][]int) {
	if n == 0 {
		return [][]int{nil}
	}
	for _, order := range orders(n - 1) {
		for i := range n {
			all = append(all, slices.Insert(slices.Clone(order), i, n-1))
		}
	}
	return all
}

func minute(n int) time.Time { return start.Add(time.Duration(n) * time.Minute) }
