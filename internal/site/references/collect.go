package references

import (
	"cmp"
	"context"
	"maps"
	"strings"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
)

const (
	// maxWanted bounds a line's labelled parts that wait to be collected, and maxAsked those in one question to a node.
	maxWanted = 2 * maxCollected
	maxAsked  = 500
	// collectEvery is the pause between two rounds of questions to the nodes. Each agent leaves a part to those before it
	// for headStart, so that a node is usually asked by one.
	collectEvery = 3 * time.Second
	headStart    = 2 * collectEvery
	// A part that no node has is asked for again for writeTime, since its image may be on the way to a disk. While one of
	// the line's nodes does not answer, it is asked for every awayRetry until awayTime has passed.
	writeTime = 3 * time.Second
	awayRetry = 10 * time.Second
	awayTime  = 24 * time.Hour
)

// want is a labelled part that is not in the catalog. Its times are readings of clock.Now.
type want struct {
	part.Finding
	since, due time.Duration
}

// labelledRejects counts a line's rejects by their first label. Older ones fade.
type labelledRejects struct{ good, defective float64 }

func (r *labelledRejects) add(defective bool) {
	const fading = 1 - 1.0/maxCollected
	r.good *= fading
	r.defective *= fading
	if defective {
		r.defective++
	} else {
		r.good++
	}
}

// goodPer100 errs on the high side while it has seen few labels, which makes the gate allow for more wrong ones.
func (r *labelledRejects) goodPer100() int64 { return int64(100 * (r.good + 1) / max(1, r.defective)) }

// Labelled takes what a part's labels say now. It never waits for the disk.
func (lib *Library) Labelled(id fleet.LineID, f part.Finding) {
	if f.OnlyViews {
		return
	}
	f.ID = strings.Clone(f.ID) // it shares its memory with all ids of its block
	f.Disputed = f.Disputed || f.Unattributed
	name, key := shortName(fleet.TrackID{Line: id, Model: f.Model}), partKey{f.ID, f.Judged.UnixMilli()}
	lib.mu.Lock()
	defer lib.mu.Unlock()
	if lib.wanted[name] == nil {
		lib.wanted[name], lib.rejects[name] = map[partKey]*want{}, &labelledRejects{}
	}
	if f.Labels == 1 && f.Rejected && !f.Unattributed {
		lib.rejects[name].add(f.Defective)
	}
	if lib.relabel(name, f) {
		return
	}
	wanted, now := lib.wanted[name], clock.Now()
	if wanted[key] == nil && (f.Unattributed || !f.Defective && !f.Rejected) {
		return
	}
	// Any part may give way, or those that wait for a dead node would keep all new ones out.
	for other := range wanted {
		if len(wanted) < maxWanted {
			break
		}
		delete(wanted, other)
	}
	due := now + time.Duration(lib.Number-1)*headStart
	// Another model's verdict may be on its way, or further on in a log that is being replayed. The defect may then be that one's.
	if line := cmp.Or(lib.plan.Load(), &plan.Plan{}).Line(id); f.Defective && line != nil && line.Parks() {
		due += part.MaxRecordDelay
	}
	wanted[key] = &want{Finding: f, since: now, due: due}
}

// relabel reports whether the catalog has the part, or a person has removed it, and brings it up to date. It needs lib.mu.
func (lib *Library) relabel(name string, f part.Finding) bool {
	l := lib.catalog.line(name)
	if l.wasRemoved(f) {
		return true
	}
	known := l.ofPart(l.collected[f.ID], f.Judged, f.Alone)
	for _, e := range known {
		lib.catalog.merge(change{Line: name, Entry: new(e.labelled(f))})
	}
	return len(known) > 0
}

func (e entry) labelled(f part.Finding) entry {
	e.Defective, e.Class, e.Confirmed, e.Disputed, e.Labels = f.Defective, f.Class, f.Confirmed, f.Disputed, f.Labels
	e.History = f.History
	e.Disputed = e.Disputed || f.Alone && !e.Alone // its image may be of any part with the id
	return e
}

// collect fetches the images of labelled parts from the nodes.
func (lib *Library) collect(ctx context.Context, p *plan.Plan) {
	due := lib.dueParts(p)
	taken := make(chan map[string][]reference.Part, len(due))
	var calls sync.WaitGroup
	for name, parts := range due {
		calls.Go(func() { taken <- lib.collectLine(ctx, p, name, parts) })
	}
	calls.Wait()
	close(taken)
	if len(due) == 0 || lib.save() != nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for byNode := range taken {
		for addr, released := range byNode {
			// A node that misses this lets the images go when it needs their space.
			calls.Go(func() {
				_, _ = rpc.Call[struct{}](ctx, lib.Client, addr, reference.PathRelease, reference.Parts{Parts: released})
			})
		}
	}
	calls.Wait()
}

func (lib *Library) dueParts(p *plan.Plan) map[string][]*want {
	collects := p.Site.References.Collects()
	lib.mu.Lock()
	defer lib.mu.Unlock()
	due, now := map[string][]*want{}, clock.Now()
	for name, wanted := range lib.wanted {
		// The other agent may have collected it meanwhile.
		maps.DeleteFunc(wanted, func(_ partKey, w *want) bool {
			return !collects || now-w.since > awayTime || lib.relabel(name, w.Finding) || w.Unattributed
		})
		for _, w := range wanted {
			if w.due <= now && len(due[name]) < maxAsked {
				due[name] = append(due[name], w)
			}
		}
	}
	return due
}

// view is an image of a part, and the address of the node that holds it.
type view struct {
	reference.KeptImage
	addr string
}

// findViews asks a line's nodes for the parts. It returns the best view of each by its place, and whether all nodes answered.
func (lib *Library) findViews(ctx context.Context, p *plan.Plan, name string, parts reference.Parts) (best map[int]view, all bool) {
	planned := lineOf(p, name)
	if planned == nil {
		return nil, true
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	addrs, answers := lib.NodeAddrs(), make([]*reference.KeptImages, len(planned.Nodes))
	var calls sync.WaitGroup
	for i, node := range planned.Nodes {
		if addrs[node.ID] == "" {
			continue
		}
		calls.Go(func() {
			if holding, err := rpc.Call[reference.KeptImages](rpc.Expect(ctx, pki.NodeName(node.ID)), lib.Client, addrs[node.ID], reference.PathKept, parts); err == nil {
				answers[i] = &holding
			}
		})
	}
	calls.Wait()
	best, all = map[int]view{}, true
	for i, holding := range answers {
		if holding == nil {
			all = all && planned.Nodes[i].Maintenance
			continue
		}
		for place, asked := range parts.Parts {
			for _, held := range holding.Views[place] {
				old, found := best[place]
				if part.Same(held.Judged, asked.Judged, asked.Alone) && (!found || showsMore(held, old.KeptImage)) {
					best[place] = view{held, addrs[planned.Nodes[i].ID]}
				}
			}
		}
	}
	return best, all
}

// showsMore orders the views of a part. A defect is likeliest to show in one that every version rejected.
func showsMore(a, b reference.KeptImage) bool {
	return cmp.Or(compareBool(a.CaughtBy == "", b.CaughtBy == ""), compareBool(a.MissedBy != "", b.MissedBy != ""), a.Judged.Compare(b.Judged)) < 0
}

// collectLine returns the parts that it has taken, by the addresses of their nodes.
func (lib *Library) collectLine(ctx context.Context, p *plan.Plan, name string, due []*want) map[string][]reference.Part {
	var parts reference.Parts
	for _, w := range due {
		parts.Parts = append(parts.Parts, reference.Part{ID: w.ID, Judged: w.Judged, Model: w.Model, Alone: w.Alone})
	}
	views, allAnswered := lib.findViews(ctx, p, name, parts)
	taken, failed := map[string][]reference.Part{}, map[string]bool{}
	for i, w := range due {
		v, found := views[i]
		switch {
		case !found && allAnswered:
			lib.postpone(name, w, 0, writeTime)
		case !found || failed[v.addr]:
			lib.postpone(name, w, awayRetry, awayTime)
		case lib.take(ctx, p, name, w, v) != nil:
			failed[v.addr] = true
			lib.postpone(name, w, awayRetry, awayTime)
		default:
			taken[v.addr] = append(taken[v.addr], parts.Parts[i])
		}
	}
	return taken
}

// postpone has a part asked for again after a pause, unless it has been wanted for longer than limit.
func (lib *Library) postpone(name string, w *want, pause, limit time.Duration) {
	lib.mu.Lock()
	defer lib.mu.Unlock()
	now, key := clock.Now(), partKey{w.ID, w.Judged.UnixMilli()}
	w.due = now + pause
	if now-w.since > limit && lib.wanted[name][key] == w {
		delete(lib.wanted[name], key)
	}
}

// take makes a reference of a part that a node holds.
func (lib *Library) take(ctx context.Context, p *plan.Plan, name string, w *want, v view) error {
	if !lib.hasRoom(p, reference.Collected, 0) {
		return errNoRoom
	}
	encoded, err := reference.FetchEncoded(ctx, lib.Client, v.addr, v.Image)
	if err != nil {
		return err
	}
	frame, err := reference.DecodeFrame(encoded)
	if err != nil {
		return err
	}
	e := entry{Epoch: p.Epoch, Tags: tagsOf(p, name)}.describing(w.ID, frame, encoded)
	e.Origin, e.Time, e.CaughtBy, e.MissedBy = reference.Collected, w.Judged, v.CaughtBy, v.MissedBy
	e.JudgedBy, e.Alone, e.View = v.JudgedBy, w.Alone, v.Judged.UnixMilli()
	replayed := lib.hasImported(name, frame)
	lib.adding.RLock()
	defer lib.adding.RUnlock()
	if !replayed && !lib.hasImage(e.Image) {
		if err := lib.writeImage(e.Image, encoded); err != nil {
			return err
		}
	}
	lib.mu.Lock()
	defer lib.mu.Unlock()
	e.FalseRejects = lib.rejects[name].goodPer100()
	// A further label may have come meanwhile.
	latest := cmp.Or(lib.wanted[name][e.part()], w)
	delete(lib.wanted[name], e.part())
	// A picture that the line has already, or that a person has removed, stays as it is.
	if _, known := lib.catalog.line(name).entries[e.Key]; !known && !replayed && !lib.relabel(name, latest.Finding) {
		lib.catalog.merge(change{Line: name, Entry: new(e.labelled(latest.Finding))})
	}
	return nil
}
