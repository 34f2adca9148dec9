package modelstore

import "time"

// offer is what a store can do for another that wants chunks from some number on.
type offer struct {
	// Next is the first of those chunks that it lacks.
	Next int
	// Coming says that it expects that chunk.
	Coming bool
}

// offer looks at chunks from up to limit. The channel closes when the answer may have changed.
func (e *entry) offer(from, limit int) (offer, <-chan struct{}) {
	e.mu.Lock()
	defer e.mu.Unlock()
	o := offer{Next: from}
	for o.Next < min(limit, len(e.chunks)) && e.chunks[o.Next] == onDisk {
		o.Next++
	}
	copying := o.Next < len(e.chunks) && e.chunks[o.Next] == borrowed
	o.Coming = copying || time.Now().Before(e.feed.until)
	return o, e.changed
}
