package references

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
)

// change is one fact about a line, as it is stored and sent to the other agent. Facts may come in any order, and twice.
type change struct {
	Line  string `json:"line"`
	Entry *entry `json:"entry,omitempty"`
	// Rollout is one that has used the line's references.
	Rollout plan.Epoch        `json:"rollout,omitempty"`
	Missed  *reference.Missed `json:"missed,omitempty"`
	Edit    *Edit             `json:"edit,omitempty"`
}

// Edit says who added or removed how many of a line's references, for the plant's audit.
type Edit struct {
	By string `json:"by"`
	// Time is in UTC, so that an Edit equals itself after it has been stored.
	Time    time.Time `json:"time"`
	Added   int       `json:"added,omitempty"`
	Changed int       `json:"changed,omitempty"`
	Removed int       `json:"removed,omitempty"`
}

// numbered is a value with the catalog's seq at its last change.
type numbered[T any] struct {
	value T
	seq   uint64
}

// line is what the catalog knows of one production line.
type line struct {
	// seq is the catalog's at the last change to its entries.
	seq uint64
	// entries are replaced and never changed in place, so one can be read without a lock.
	entries map[reference.Key]*numbered[entry]
	// size counts the entries that are not removed, collectedSize the collected ones, and collectedBytes is their size.
	size           int
	collectedSize  int
	collectedBytes int64
	// unchecked has the entries whose images may not be on the disk, if the catalog's deletions is still this.
	unchecked map[reference.Key]bool
	deletions int
	// collected has, by their id, the entries of live parts, and removed the tombstones of those that a person has removed.
	collected map[string][]reference.Key
	removed   map[string][]reference.Key
	edits     map[Edit]uint64
	rollouts  map[plan.Epoch]uint64
	missed    map[plan.Version]numbered[reference.Missed]
	// rotated is what the last rotation found, and forgotAt the seq at which old tombstones last went.
	rotated  rotation
	forgotAt uint64
}

// catalog lists all references of a plant. It does no I/O.
type catalog struct {
	// lines go by their names within the plant.
	lines map[string]*line
	// seq counts the changes since the agent started.
	seq uint64
	// edited is the highest Edited of any entry.
	edited int64
	// importedBytes is the size of all imported references.
	importedBytes int64
	// recent has the last changes up to seq, so that a catalog need not be searched for them every second.
	recent []change
	// users counts the references of each image. stored has the images that are on the disk, unused those of them that no
	// reference has, and deletions counts the times that a used one has left it.
	users          map[plan.Digest]int
	stored, unused map[plan.Digest]bool
	deletions      int
}

func newCatalog() *catalog {
	return &catalog{lines: map[string]*line{}, users: map[plan.Digest]int{}, stored: map[plan.Digest]bool{}, unused: map[plan.Digest]bool{}}
}

// noteImage notes whether an image is on the disk.
func (c *catalog) noteImage(image plan.Digest, stored bool) {
	used := c.users[image] > 0
	if used && c.stored[image] && !stored {
		c.deletions++
	}
	include(c.stored, image, stored)
	include(c.unused, image, stored && !used)
}

func include(set map[plan.Digest]bool, image plan.Digest, member bool) {
	if member {
		set[image] = true
	} else {
		delete(set, image)
	}
}

// lacking returns the line's references whose images are not on the disk.
func (c *catalog) lacking(name string) (entries []entry) {
	l := c.line(name)
	if l.deletions != c.deletions {
		for key := range l.entries {
			l.unchecked[key] = true
		}
		l.deletions = c.deletions
	}
	for key := range l.unchecked {
		if e := l.entries[key]; e == nil || e.value.Removed || c.stored[e.value.Image] {
			delete(l.unchecked, key)
		} else {
			entries = append(entries, e.value)
		}
	}
	return entries
}

func (c *catalog) line(name string) *line {
	if c.lines[name] == nil {
		c.lines[name] = &line{
			entries: map[reference.Key]*numbered[entry]{}, collected: map[string][]reference.Key{}, unchecked: map[reference.Key]bool{},
			rollouts: map[plan.Epoch]uint64{}, missed: map[plan.Version]numbered[reference.Missed]{},
			removed: map[string][]reference.Key{}, edits: map[Edit]uint64{},
		}
	}
	return c.lines[name]
}

// merge takes a fact in, unless it is known or outdated.
func (c *catalog) merge(ch change) {
	l := c.line(ch.Line)
	switch {
	case ch.Entry != nil:
		if old, known := l.entries[ch.Entry.Key]; !known {
			c.put(ch.Line, *ch.Entry)
		} else if e, changed := old.value.merged(*ch.Entry); changed {
			c.put(ch.Line, e)
		}
	case ch.Missed != nil:
		known, missed := l.missed[ch.Missed.Version].value.Keys, *ch.Missed
		missed.Keys = slices.Compact(slices.Sorted(slices.Values(slices.Concat(known, missed.Keys))))
		if len(missed.Keys) > len(known) {
			l.missed[missed.Version] = numbered[reference.Missed]{missed, c.number(change{Line: ch.Line, Missed: &missed})}
		}
	case ch.Edit != nil && l.edits[*ch.Edit] == 0:
		l.edits[*ch.Edit] = c.number(ch)
	case ch.Rollout != 0 && l.rollouts[ch.Rollout] == 0:
		l.rollouts[ch.Rollout] = c.number(ch)
	}
}

// dateEarlierEdits notes by when the undated imports and removals had been made, so that they undo no edit after that.
// The audit does not say which of its entries is theirs, so they get the latest.
func (c *catalog) dateEarlierEdits() {
	latest := map[string]int64{}
	for name, l := range c.lines {
		latest[name] = max(c.edited, 1)
		for edit := range l.edits {
			latest[name] = max(latest[name], edit.Time.UnixNano())
		}
	}
	changes, _ := c.search(0, math.MaxInt) // in their order, by which the oldest are forgotten
	for _, ch := range changes {
		if e := ch.Entry; e != nil && e.Edits > 0 && e.Edited == 0 {
			bounded := *e
			bounded.Edited = latest[ch.Line]
			c.put(ch.Line, bounded)
		}
	}
}

// maxRecent is how many changes the catalog can give without a search.
const maxRecent = 2000

// number gives a change its seq.
func (c *catalog) number(ch change) uint64 {
	c.recent = append(c.recent[max(0, len(c.recent)+1-maxRecent):], ch)
	c.seq++
	return c.seq
}

// put replaces an entry, whatever its state was.
func (c *catalog) put(name string, e entry) {
	l := c.line(name)
	if old, known := l.entries[e.Key]; known && !old.value.Removed {
		id := old.value.ID
		if l.collected[id] = slices.DeleteFunc(l.collected[id], func(key reference.Key) bool { return key == e.Key }); len(l.collected[id]) == 0 {
			delete(l.collected, id)
		}
		c.count(l, old.value, -1)
	}
	c.edited = max(c.edited, e.Edited)
	stored := &numbered[entry]{value: e}
	stored.seq = c.number(change{Line: name, Entry: &stored.value})
	l.entries[e.Key], l.unchecked[e.Key], l.seq = stored, true, stored.seq
	if e.Removed {
		if e.ID != "" && !slices.Contains(l.removed[e.ID], e.Key) {
			l.removed[e.ID] = append(l.removed[e.ID], e.Key)
		}
		return
	}
	c.count(l, e, 1)
	if e.Origin == reference.Collected {
		l.collected[e.ID] = append(l.collected[e.ID], e.Key)
	}
}

// count adds an entry to the totals, or with -1 takes it off.
func (c *catalog) count(l *line, e entry, n int) {
	l.size += n
	if e.Origin == reference.Imported {
		c.importedBytes += int64(n) * e.Size
	} else {
		l.collectedSize += n
		l.collectedBytes += int64(n) * e.Size
	}
	c.users[e.Image] += n
	if c.users[e.Image] == 0 {
		delete(c.users, e.Image)
	}
	c.noteImage(e.Image, c.stored[e.Image])
}

// since returns the oldest changes after seq, at most limit of them, and the seq that they reach.
func (c *catalog) since(seq uint64, limit int) ([]change, uint64) {
	if behind := int(c.seq - min(seq, c.seq)); behind <= min(len(c.recent), limit) {
		return slices.DeleteFunc(slices.Clone(c.recent[len(c.recent)-behind:]), c.outdated), c.seq
	}
	return c.search(seq, limit)
}

// outdated reports whether one of the recent changes has an entry that has been replaced.
func (c *catalog) outdated(ch change) bool {
	if ch.Entry == nil {
		return false
	}
	current := c.line(ch.Line).entries[ch.Entry.Key]
	return current != nil && &current.value != ch.Entry
}

// search is since, however long ago seq was.
func (c *catalog) search(seq uint64, limit int) ([]change, uint64) {
	var found []numbered[change]
	for name, l := range c.lines {
		for _, e := range l.entries {
			if e.seq > seq {
				found = append(found, numbered[change]{change{Line: name, Entry: &e.value}, e.seq})
			}
		}
		for rollout, at := range l.rollouts {
			if at > seq {
				found = append(found, numbered[change]{change{Line: name, Rollout: rollout}, at})
			}
		}
		for edit, at := range l.edits {
			if at > seq {
				found = append(found, numbered[change]{change{Line: name, Edit: &edit}, at})
			}
		}
		for _, m := range l.missed {
			if m.seq > seq {
				found = append(found, numbered[change]{change{Line: name, Missed: new(m.value)}, m.seq})
			}
		}
	}
	slices.SortFunc(found, func(a, b numbered[change]) int { return cmp.Compare(a.seq, b.seq) })
	reached := c.seq
	if len(found) > limit {
		found, reached = found[:limit], found[limit-1].seq
	}
	changes := make([]change, len(found))
	for i, f := range found {
		changes[i] = f.value
	}
	return changes, reached
}

// size returns how many entries the catalog has, tombstones included.
func (c *catalog) size() (n int) {
	for _, l := range c.lines {
		n += len(l.entries)
	}
	return n
}

// names returns the lines in order.
func (c *catalog) names() []string { return slices.Sorted(maps.Keys(c.lines)) }

// ofPart returns those of an id's entries that are of the part which was judged then. Each agent dates a part by the view
// that reached it first.
func (l *line) ofPart(keys []reference.Key, judged time.Time, alone bool) (found []entry) {
	for _, key := range keys {
		if e := l.entries[key]; e != nil && part.Same(e.value.Time, judged, alone || e.value.Alone) {
			found = append(found, e.value)
		}
	}
	return found
}

// wasRemoved reports whether a person has removed a live part.
func (l *line) wasRemoved(f part.Finding) bool {
	return slices.ContainsFunc(l.ofPart(l.removed[f.ID], f.Judged, f.Alone), func(e entry) bool { return e.Removed })
}

// kept returns the line's entries that are not removed, in no order.
func (l *line) kept() []entry {
	entries := make([]entry, 0, len(l.entries))
	for _, e := range l.entries {
		if !e.value.Removed {
			entries = append(entries, e.value)
		}
	}
	return entries
}
