package index

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"runtime/debug"
	"slices"
)

const (
	// fanIn tables of one tier become one of the next. A higher number means less writing, and more tables to search.
	fanIn = 16
	// A table stays within maxTable and a share of the retention, since it is dropped whole.
	maxTable  = 2 << 30
	ageShares = 4
)

// merge makes one table of several in the background. Until done is closed, only inputs and cancel may be used.
type merge struct {
	inputs []*table
	cancel context.CancelFunc
	done   chan struct{}
	output table
	err    error
}

// startMerge begins a merge, if one is due and none is running.
func (x *Index) startMerge() {
	for i := 0; x.merge == nil && i+fanIn <= len(x.Tables); i++ {
		inputs := x.Tables[i : i+fanIn]
		first, last := inputs[0], inputs[fanIn-1]
		if slices.ContainsFunc(inputs, func(t *table) bool { return t.Tier != first.Tier || t.Kept != first.Kept }) ||
			sizeOf(inputs) > maxTable || last.To-first.From > x.retention/ageShares {
			continue
		}
		ctx, cancel := context.WithCancel(context.Background())
		x.Last++
		m := &merge{inputs: slices.Clone(inputs), cancel: cancel, done: make(chan struct{})}
		m.output = table{Number: x.Last, Tier: first.Tier + 1, Kept: first.Kept, From: first.From, To: last.To}
		x.merge = m
		go m.run(ctx, x.path(x.Last))
	}
}

func (m *merge) run(ctx context.Context, path string) {
	defer close(m.done)
	defer m.cancel()
	most := 0
	for _, t := range m.inputs {
		most += t.Items
	}
	m.err = m.output.write(path, most, func(yield func(item, error) bool) {
		if err := m.each(ctx, yield); err != nil {
			yield(item{}, err)
		}
	})
}

// each yields every key in order, with its value in the newest input that has it.
func (m *merge) each(ctx context.Context, yield func(item, error) bool) (err error) {
	defer catchFault(debug.SetPanicOnFault(true), &err)
	advance := func(c *cursor) bool {
		more := c.next()
		err = cmp.Or(err, c.err)
		return more
	}
	var cursors []*cursor
	for _, t := range slices.Backward(m.inputs) {
		if c := (&cursor{table: t}); advance(c) {
			cursors = append(cursors, c)
		}
	}
	for len(cursors) > 0 && err == nil && ctx.Err() == nil {
		least := slices.MinFunc(cursors, func(a, b *cursor) int { return a.key.compare(&b.key) }).item
		if !yield(least, nil) {
			return nil
		}
		cursors = slices.DeleteFunc(cursors, func(c *cursor) bool { return c.key == least.key && !advance(c) })
	}
	return cmp.Or(err, ctx.Err())
}

// cursor reads a table in order.
type cursor struct {
	item
	table     *table
	cards     int
	buf, rest []byte
	err       error
}

// next reports whether there was another item. If not, err says whether that is due to damage.
func (c *cursor) next() bool {
	for ; len(c.rest) == 0; c.cards++ {
		if c.cards == c.table.Cards || c.err != nil {
			return false
		}
		var card []byte
		card, c.err = c.table.card(c.cards)
		if c.err == nil {
			c.rest, c.err = c.table.bucket(card, &c.buf)
		}
	}
	c.item, c.rest, c.err = cutItem(c.rest)
	return c.err == nil
}

// endMerge puts the output of a merge that has ended in the place of its inputs. It fails only on damage: a merge that
// found no room is begun again.
func (x *Index) endMerge() error {
	m := x.merge
	if m == nil {
		return nil
	}
	select {
	case <-m.done:
	default:
		return nil
	}
	x.merge = nil
	switch {
	case m.err == nil:
		i := slices.Index(x.Tables, m.inputs[0])
		x.Tables = slices.Replace(x.Tables, i, i+fanIn, &m.output)
		for _, t := range m.inputs {
			_ = t.close() // it was only read
			x.replaced = append(x.replaced, x.path(t.Number))
		}
	case errors.Is(m.err, ErrDamaged):
		return m.err
	case !errors.Is(m.err, context.Canceled):
		slog.Warn("cannot merge the files of the index of parts", "error", m.err)
	}
	return nil
}

func (x *Index) stopMerge() error {
	if x.merge != nil {
		x.merge.cancel()
		<-x.merge.done
	}
	return x.endMerge()
}
