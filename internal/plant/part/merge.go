package part

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	"kestrel/internal/fleet"
)

// traceGrace is how long a trace waits for the other agents once one has answered.
const traceGrace = 5 * time.Second

// Trace is a plant's answer to a query. Each agent has a ledger of its own, so it has the records of all that answer,
// and the gaps that none of them can fill.
type Trace struct {
	// Gaps is complete once Each has returned nil.
	Gaps   []Gap
	query  Query
	agents []*traceReader
	cancel context.CancelFunc
	calls  sync.WaitGroup
}

// OpenTrace has ask post the query to each of the agents, and fails only if all do. The caller closes the trace.
func OpenTrace(ctx context.Context, q Query, agents []string, ask func(ctx context.Context, agent string) (io.ReadCloser, error)) (*Trace, error) {
	ctx, cancel := context.WithCancel(ctx)
	t := &Trace{query: q, cancel: cancel}
	type answer struct {
		index  int
		reader *traceReader
		err    error
	}
	answers := make(chan answer, len(agents))
	for i, agent := range agents {
		t.calls.Go(func() {
			body, err := ask(ctx, agent)
			if err != nil {
				answers <- answer{i, nil, err}
				return
			}
			defer body.Close()
			defer context.AfterFunc(ctx, func() { _ = body.Close() })()
			reader, err := newTraceReader(body)
			answers <- answer{i, reader, err}
			<-ctx.Done()
		})
	}
	readers, faults := make([]*traceReader, len(agents)), make([]error, len(agents))
	var grace <-chan time.Time
	for waiting := len(agents); waiting > 0; waiting-- {
		select {
		case <-grace:
			waiting = 0
		case got := <-answers:
			if faults[got.index] = got.err; got.err == nil {
				readers[got.index], grace = got.reader, time.After(traceGrace)
			}
		}
	}
	if t.agents = slices.DeleteFunc(readers, func(r *traceReader) bool { return r == nil }); len(t.agents) == 0 {
		t.Close()
		return nil, cmp.Or(faults...)
	}
	t.Gaps = commonGaps(t.agents)
	return t, nil
}

// Close ends the calls.
func (t *Trace) Close() {
	t.cancel()
	t.calls.Wait()
}

// Each calls visit once with every record that matches the query. The record is valid only during the call.
// An agent whose answer breaks off vouches for nothing, and Each fails if all do.
func (t *Trace) Each(visit func(fleet.NodeID, *Record) error) error {
	var decoder Decoder
	var whole []*traceReader
	var fault error
	seen := blockSet{}
	for _, agent := range t.agents {
		for agent.next() {
			if h, err := DecodeHeader(agent.frame); err == nil && seen.has(h) {
				continue
			}
			h, records, err := decoder.Decode(agent.frame)
			if agent.err = err; err != nil {
				break
			}
			seen.add(h)
			for i := range records {
				if !t.query.Matches(&records[i]) {
					continue
				}
				if err := visit(h.Node, &records[i]); err != nil {
					return err
				}
			}
		}
		if fault = agent.err; fault == nil {
			whole = append(whole, agent)
		}
	}
	if len(whole) == 0 {
		return fault
	}
	t.Gaps = commonGaps(whole)
	return nil
}

// blockSet has a bit for each block, since a week's trace has tens of millions.
type blockSet map[blockGroup]uint64

type blockGroup struct {
	node        fleet.NodeID
	boot, group uint64
}

func (s blockSet) has(h Header) bool {
	return s[blockGroup{h.Node, h.Boot, h.Seq / 64}]>>(h.Seq%64)&1 != 0
}
func (s blockSet) add(h Header) { s[blockGroup{h.Node, h.Boot, h.Seq / 64}] |= 1 << (h.Seq % 64) }

// commonGaps returns the stretches that lie in a gap of every agent.
func commonGaps(agents []*traceReader) []Gap {
	common := agents[0].gaps
	for _, agent := range agents[1:] {
		var both []Gap
		for _, a := range common {
			for _, b := range agent.gaps {
				if g, ok := a.meet(b); ok {
					both = append(both, g)
				}
			}
		}
		common = both
	}
	slices.SortFunc(common, compareGaps)
	return slices.CompactFunc(common, func(a, b Gap) bool { return compareGaps(a, b) == 0 })
}

func compareGaps(a, b Gap) int {
	return cmp.Or(cmp.Compare(a.Node, b.Node), a.From.Compare(b.From), a.To.Compare(b.To), cmp.Compare(a.Cause, b.Cause))
}

// meet returns the stretch that two gaps share, with the cause of the one that says more.
func (g Gap) meet(other Gap) (_ Gap, ok bool) {
	if g.Node != other.Node && g.Node != "" && other.Node != "" {
		return g, false
	}
	if g.Node == "" && other.Node != "" || g.Node == other.Node && g.From.Before(other.From) {
		g, other = other, g
	}
	if g.Stepped() || other.Stepped() {
		return g, true
	}
	if g.adjoins(other) || other.adjoins(g) {
		return g, false
	}
	if other.From.After(g.From) {
		g.From = other.From
	}
	if g.To.IsZero() || !other.To.IsZero() && other.To.Before(g.To) {
		g.To = other.To
	}
	return g, !g.Stepped()
}

// adjoins reports whether g ends with the start of a node after which next begins. Such gaps share an instant, but no record.
func (g Gap) adjoins(next Gap) bool {
	return (g.Cause == Crashed || g.Cause == Forgotten) && next.Cause != Expired &&
		!g.To.IsZero() && g.To.Equal(next.From) && !g.From.Equal(g.To) && !next.From.Equal(next.To)
}
