package part

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// traceGrace is how long a trace waits for the other agents once one has answered.
const traceGrace = 5 * time.Second

// Trace is a plant's answer to a query. It has the records of all agents that answer. So the account of any one of them
// holds for it, and it takes the one that vouches for most.
type Trace struct {
	// These are complete once Each has returned nil.
	Gaps    []Gap
	Vouched []Interval
	// Widened counts the records that were selected although their time is outside the query's range, because their
	// node's clock was wrong or never checked.
	Widened int
	// Others has the latest verdicts on the query's part that it does not select, if it asks for them. MoreOthers says
	// that there are earlier ones.
	Others     []Other
	MoreOthers bool
	// Judges has the nodes and variants of all selected records, if the query narrows the trace to one.
	Judges map[Judge]bool

	query  Query
	agents []*traceReader
	cancel context.CancelFunc
	calls  sync.WaitGroup
}

// Judge is a node with the variant that it ran.
type Judge struct {
	Node    fleet.NodeID
	Variant plan.VariantName
}

// narrows notes who has judged a record, and reports whether the query leaves it out for that.
func (t *Trace) narrows(by Judge) bool {
	q := &t.query
	if q.Node == "" && q.Variant == "" {
		return false
	}
	if t.Judges == nil {
		t.Judges = map[Judge]bool{}
	}
	t.Judges[by] = true
	return by != Judge{cmp.Or(q.Node, by.Node), cmp.Or(q.Variant, by.Variant)}
}

// Other is a record that a trace does not list.
type Other struct {
	Node fleet.NodeID
	Record
	Clock ClockError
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
				got.reader.agent = agents[got.index]
				readers[got.index], grace = got.reader, time.After(traceGrace)
			}
		}
	}
	if t.agents = slices.DeleteFunc(readers, func(r *traceReader) bool { return r == nil }); len(t.agents) == 0 {
		t.Close()
		return nil, cmp.Or(faults...)
	}
	t.adopt(t.agents)
	return t, nil
}

// Close ends the calls.
func (t *Trace) Close() {
	t.cancel()
	t.calls.Wait()
}

// adopt orders the agents by how much they vouch for, and takes the account of the first.
func (t *Trace) adopt(agents []*traceReader) {
	slices.SortStableFunc(agents, func(a, b *traceReader) int { return cmp.Compare(a.unvouched(), b.unvouched()) })
	account := agents[0].Account
	for _, other := range agents[1:] {
		account = account.withNodesOf(other.Account).withMissedStartsOf(other.Account)
		if t.query.hasRange() {
			account = account.withClockOf(other.Account)
		}
	}
	t.Gaps, t.Vouched = account.Gaps, account.vouched(&t.query)
}

// Each calls visit once with every record that matches the query. The record is valid only during the call.
// An agent whose answer breaks off vouches for nothing, and Each fails if all do.
func (t *Trace) Each(visit func(fleet.NodeID, *Record) error) error {
	return t.EachWithClock(func(node fleet.NodeID, r *Record, _ ClockError) error { return visit(node, r) })
}

// EachWithClock is Each for a caller that compares the times of several nodes, and so needs the error of each one's clock.
func (t *Trace) EachWithClock(visit func(fleet.NodeID, *Record, ClockError) error) error {
	filter := t.filter()
	for blocks := range t.batches {
		if err := t.visitBlocks(filter, blocks, visit); err != nil {
			return err
		}
	}
	return t.end()
}

func (t *Trace) filter() *Filter {
	var withdrawn []plan.Version
	for _, agent := range t.agents {
		withdrawn = append(withdrawn, agent.Withdrawn...)
	}
	return t.query.Filter(withdrawn)
}

// tracedBlock is a block, and the error of its node's clock.
type tracedBlock struct {
	data  []byte
	wrong ClockError
	// earlier has the errors under which it has come from other agents.
	earlier []ClockError
}

// batches yields each of the agents' blocks once. In a range of time, it does so for each agent that dates it otherwise.
func (t *Trace) batches(yield func([]tracedBlock) bool) {
	const batchSize = 64 << 10
	seen := blockSet{}
	for _, agent := range t.agents {
		var blocks []tracedBlock
		var size int
		for agent.next() {
			h, err := DecodeHeader(agent.block)
			if err != nil {
				agent.err = err
				break
			}
			var dating ClockError
			if t.query.hasRange() {
				dating = agent.wrong
			}
			earlier := seen.datings(h)
			if slices.Contains(earlier, dating) {
				continue
			}
			seen.add(h, dating)
			blocks, size = append(blocks, tracedBlock{bytes.Clone(agent.block), agent.wrong, earlier}), size+len(agent.block)
			if size < batchSize {
				continue
			} else if !yield(blocks) {
				return
			}
			blocks, size = nil, 0
		}
		if !yield(blocks) { // the next agent may be slow
			return
		}
	}
}

// end takes the account of the agents whose answers were whole.
func (t *Trace) end() error {
	whole := slices.DeleteFunc(slices.Clone(t.agents), func(agent *traceReader) bool { return agent.err != nil })
	if len(whole) == 0 {
		return t.agents[len(t.agents)-1].err
	}
	t.agents = whole
	t.adopt(whole)
	return nil
}

func (t *Trace) visitBlocks(filter *Filter, blocks []tracedBlock, visit func(fleet.NodeID, *Record, ClockError) error) error {
	var decoder Decoder
	for _, block := range blocks {
		h, records, err := decoder.Decode(block.data)
		if err == nil {
			err = t.visitBlock(filter, h.Node, records, block, visit)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (t *Trace) visitBlock(filter *Filter, node fleet.NodeID, records []Record, block tracedBlock, visit func(fleet.NodeID, *Record, ClockError) error) error {
	for i := range records {
		r := &records[i]
		if slices.ContainsFunc(block.earlier, func(wrong ClockError) bool { return filter.Selects(r, wrong) }) {
			continue
		}
		if !filter.Selects(r, block.wrong) {
			if filter.names(r) && block.earlier == nil {
				other := Other{node, *r, block.wrong}
				other.ID = strings.Clone(r.ID)
				t.addOther(other)
			}
			continue
		}
		if t.narrows(Judge{node, r.Variant}) {
			continue
		}
		if !t.query.Overlaps(r.Time, r.Time) {
			t.Widened++
		}
		if err := visit(node, r, block.wrong); err != nil {
			return err
		}
	}
	return nil
}

// blockSet has a bit for each block, since a week's trace has tens of millions.
type blockSet map[blockGroup][]datedBlocks

// datedBlocks are those of a group that have come with one error of their node's clock.
type datedBlocks struct {
	wrong ClockError
	bits  uint64
}

type blockGroup struct {
	node        fleet.NodeID
	boot, group uint64
}

// datings returns the errors with which the block has come.
func (s blockSet) datings(h Header) (all []ClockError) {
	for _, dated := range s[blockGroup{h.Node, h.Boot, h.Seq / 64}] {
		if dated.bits>>(h.Seq%64)&1 != 0 {
			all = append(all, dated.wrong)
		}
	}
	return all
}

func (s blockSet) add(h Header, wrong ClockError) {
	group, bit := blockGroup{h.Node, h.Boot, h.Seq / 64}, uint64(1)<<(h.Seq%64)
	if i := slices.IndexFunc(s[group], func(d datedBlocks) bool { return d.wrong == wrong }); i >= 0 {
		s[group][i].bits |= bit
	} else {
		s[group] = append(s[group], datedBlocks{wrong, bit})
	}
}
