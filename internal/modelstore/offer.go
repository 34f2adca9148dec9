package modelstore

import "time"

// offer is what a store can do for another that wants chunks from some number on.
type offer struct {
	// Next is the first of those chunks that it lacks.
	Next int `json:"next"`
	// Coming says that it expects that chunk.
	Coming bool `json:"coming"`
	// Via is the store itself, and then those that it is getting chunks through.
	Via chain `json:"via"`
}

// offer looks at chunks from up to limit. The channel closes when the answer may have changed.
func (e *entry) offer(self storeID, from, limit int) (offer, <-chan struct{}) {
	e.mu.Lock()
	defer e.mu.Unlock()
	o := offer{Next: from, Via: append(chain{self}, e.feed.via...)}
	for o.Next < min(limit, len(e.chunks)) && e.chunks[o.Next] == held {
		o.Next++
	}
	copying := o.Next < len(e.chunks) && e.chunks[o.Next] == borrowed
	o.Coming = copying || o.Next >= e.feed.next && time.Now().Before(e.feed.until)
	return o, e.changed
}
