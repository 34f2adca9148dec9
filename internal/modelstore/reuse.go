package modelstore

import "context"

// loan says that chunk to of a download is chunk from of another model in the same store.
type loan struct {
	lender   *entry
	m        *manifest
	from, to int
}

// borrow finds the missing chunks that the store's other models have, and marks them so that no source is asked for them.
func (d *download) borrow() []loan {
	known := map[piece]loan{}
	for _, e := range d.s.all() {
		m := e.manifest()
		e.mu.Lock()
		for i, where := range e.chunks {
			// A download that was given up lends too, so that what has crossed the link for it is not wasted.
			if where == onDisk && e.m == m && e != d.e {
				known[m.chunks[i].piece] = loan{lender: e, m: m, from: i}
			}
		}
		e.mu.Unlock()
	}
	var loans []loan
	d.e.update(func() {
		for i, c := range d.m.chunks {
			if l, ok := known[c.piece]; ok && d.e.chunks[i] == missing {
				l.to, d.e.chunks[i] = i, borrowed
				loans = append(loans, l)
			}
		}
	})
	return loans
}

// copyLoans runs beside the transfer, so that the link does not wait for the disk.
// A chunk that it cannot copy, because its model has been damaged or removed meanwhile, is missing again.
func (d *download) copyLoans(ctx context.Context, loans []loan) error {
	if len(loans) == 0 {
		return nil
	}
	defer d.e.update(func() {
		for _, l := range loans {
			if d.e.chunks[l.to] == borrowed {
				d.e.mark(l.to, false)
			}
		}
	})
	buf := make([]byte, d.m.longest)
	for _, l := range loans {
		if err := ctx.Err(); err != nil {
			return err
		}
		data, err := l.lender.read(l.m, l.from, buf)
		if err == nil {
			if err := d.w.write(d.m.chunks[l.to], data); err != nil {
				return err
			}
		}
		d.e.update(func() { d.e.mark(l.to, err == nil) })
	}
	return nil
}
