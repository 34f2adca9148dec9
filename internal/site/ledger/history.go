package ledger

import (
	"cmp"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/platform/durable"
	"kestrel/internal/site/ledger/coverage"
)

const (
	historyName   = "history"
	historyFormat = 1
)

// history is what a trace needs that the logs do not hold. It has a file of its own, so it outlives a rebuilt index, and
// agents merge each other's, so it outlives a replaced agent. Without it traces only have more gaps.
type history struct {
	// Name is random, and tells this history from one that a backup has put in its place.
	Name     uint64                    `json:"name,omitempty"`
	Versions map[plan.Version]lifetime `json:"versions"`
	// Starts has when each boot of a node began, by the clock of an agent that heard from it.
	Starts map[uint64]time.Time `json:"starts"`
	// Drifts has those of the boots whose records are in the log.
	Drifts map[uint64]drift `json:"drifts,omitempty"`
	// Stepped sums the steps of this agent's clock. Each has moved the Starts too, so their difference never changes.
	Stepped time.Duration `json:"stepped,omitempty"`
	// Eras has the era of each of the Starts. Misdated says that some starts have moved against others since their verdicts
	// were counted, so that the index must go back to the Snapshot, if there is one.
	Eras     map[uint64]era `json:"eras,omitempty"`
	Misdated bool           `json:"misdated,omitempty"`
	Snapshot *snapshot      `json:"snapshot,omitempty"`
	// Departures has the nodes that are no longer on the roster.
	Departures map[fleet.NodeID]departure `json:"departures"`
	// Dropped has the blocks that have left the log of records. Expired spans the passes in them, by version, that are
	// not held either.
	Dropped coverage.Map              `json:"dropped"`
	Expired map[plan.Version]part.Gap `json:"expired"`
	// Cut is the last deletion for room, until the other agent's copies of those records must have expired too.
	Cut *cut `json:"cut,omitempty"`
	// Gone has the boots that have left Dropped too, and that their node may still offer.
	Gone map[fleet.NodeID][]uint64 `json:"gone,omitempty"`
	// Missed has, by boot, the starts of nodes that HQ has named and that the records lack.
	Missed map[uint64]health.MissedStart `json:"missed,omitempty"`
	// Unrecorded has, by boot, those that another node has named.
	Unrecorded map[uint64]unrecorded `json:"unrecorded,omitempty"`
	// Confirmed has, for each node, the boot up to which the plant is known not to have been put back from images.
	Confirmed map[fleet.NodeID]uint64 `json:"confirmed,omitempty"`
	// Released has the withdrawn versions whose passes need no longer be held.
	Released map[plan.Version]Release `json:"releases"`
	// Forgotten is an epoch up to which an agent of the first release could not vouch for every node, or zero.
	Forgotten plan.Epoch `json:"forgotten,omitempty"`
	// RecallEnds has the end of each file that this agent's recalls should have.
	RecallEnds map[plan.Version][]seglog.Position `json:"hold_ends"`
	// NeverCopied says that the agent began on an empty disk, and has not reached the end of the others' logs since.
	NeverCopied bool `json:"never_copied,omitempty"`
	// Skips counts the times that the agent has learnt of records which expired before they could reach its log.
	Skips uint64 `json:"skips,omitempty"`
	// Settled has the records of that first copy which the other agent did not owe the MQTT broker.
	Settled []stretch `json:"settled,omitempty"`

	// revision is random, and new after each change. saved is the revision on disk.
	revision, saved uint64
	// newStarts has the boots whose start is not yet on disk.
	newStarts []uint64
	present   era
}

// lifetime is what plans and records have said of a version. Zero is unknown.
type lifetime struct {
	// First is the plan's: no node served the version before it.
	First plan.Epoch `json:"first,omitempty"`
	// Stamped is the earliest epoch on one of its verdicts. No node served it from the epoch Withdrawn on.
	Stamped   plan.Epoch `json:"stamped,omitempty"`
	Withdrawn plan.Epoch `json:"withdrawn,omitempty"`
	// Local is the first plan with the plant's own rollback of it.
	Local plan.Epoch `json:"local,omitempty"`
}

// meets reports whether the version could have served during the hole. Epochs decide that, since clocks can be wrong.
func (v lifetime) meets(h coverage.Hole) bool {
	// A verdict from before First shows that HQ has lost a rollout in a restore, and has been given the name again.
	began := h.Before == 0 || h.Before >= v.First || v.Stamped != 0 && v.Stamped < v.First
	return began && (v.Withdrawn == 0 || h.After < v.Withdrawn) && (v.Local == 0 || h.Cleared < v.Local)
}

// departure is a node's leaving the roster.
type departure struct {
	// Epoch is the first plan without it. By is a time at which an agent had such a plan, or zero until one is known.
	Epoch plan.Epoch `json:"epoch"`
	By    time.Time  `json:"by,omitzero"`
	// HandedOver says that an agent has had all of its records since it obeyed that plan. An orderly stop before then is
	// not enough: it may have started again where no agent could hear it.
	HandedOver bool `json:"handed_over,omitempty"`
	// Through is the last of those records' blocks, if that is known. Nothing else would show that it has been lost since.
	Through coverage.Block `json:"through,omitzero"`
}

func newHistory() *history {
	return &history{
		Versions: map[plan.Version]lifetime{}, Starts: map[uint64]time.Time{}, Departures: map[fleet.NodeID]departure{},
		Dropped: coverage.Map{}, Expired: map[plan.Version]part.Gap{}, Released: map[plan.Version]Release{},
		Gone: map[fleet.NodeID][]uint64{}, Missed: map[uint64]health.MissedStart{},
		Unrecorded: map[uint64]unrecorded{}, Confirmed: map[fleet.NodeID]uint64{},
		Drifts: map[uint64]drift{}, Eras: map[uint64]era{}, RecallEnds: map[plan.Version][]seglog.Position{}, revision: rand.Uint64(),
	}
}

// logName is the log's name in a feed's cursor. A reader that goes on under an earlier one may miss records.
func (h *history) logName() uint64 { return h.Name + 2*h.Skips }

func (l *Ledger) historyPath() string { return filepath.Join(l.Dir, historyName) }

func (l *Ledger) loadHistory() error {
	l.history = newHistory()
	err := durable.Load(l.historyPath(), historyFormat, l.history)
	l.history.beginEra()
	// A history from a backup can be ahead of the log, where other blocks will now follow.
	l.history.Settled = slices.DeleteFunc(l.history.Settled, func(s stretch) bool { return !l.records.Has(s.End) })
	if l.history.Name == 0 {
		l.history.Name = rand.Uint64() | 1
	} else if err == nil {
		l.history.saved = l.history.revision
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		l.history.takeOverFirstRelease(l.Dir)
		l.history.NeverCopied = len(l.otherAgents) > 0 && len(l.records.Files()) == 0
		fallthrough
	case errors.Is(err, durable.ErrDamaged):
		// An index would vouch for blocks that have expired, and only the history knew what was in them.
		l.rebuild = l.index.Exists()
		if l.rebuild {
			slog.Warn("starting without the ledger's history; the other agent has a copy", "error", err)
			return nil
		}
		_ = l.saveHistory() // a full disk fails this, and maintain tries again
	case err != nil:
		return err
	default:
		l.checkRecalls()
	}
	return nil
}

func (l *Ledger) saveHistory() error {
	h := l.history
	if h.saved == h.revision {
		return nil
	}
	if err := durable.MkdirAll(l.Dir); err != nil {
		return err
	}
	err := durable.Save(l.historyPath(), historyFormat, h)
	if err == nil {
		h.saved = h.revision
	}
	h.newStarts = nil // a disk that fails is left to the next tick
	return err
}

// set assigns to one of the history's maps, and reports whether that has changed it.
func set[K, V comparable](h *history, m map[K]V, key K, value V) bool {
	if old, ok := m[key]; ok && old == value {
		return false
	}
	m[key], h.revision = value, rand.Uint64()
	return true
}

func (h *history) noteVersion(v plan.Version, news lifetime) bool {
	old := h.Versions[v]
	return set(h, h.Versions, v, lifetime{
		First:     coverage.Earlier(old.First, news.First),
		Stamped:   coverage.Earlier(old.Stamped, news.Stamped),
		Withdrawn: coverage.Earlier(old.Withdrawn, news.Withdrawn),
		Local:     coverage.Earlier(old.Local, news.Local),
	})
}

// noteDeparture keeps a node's latest departure, and the earliest sight of it.
func (h *history) noteDeparture(node fleet.NodeID, d departure) {
	old := h.Departures[node]
	if old.Epoch == d.Epoch {
		d.HandedOver, d.Through = old.HandedOver || d.HandedOver, cmp.Or(old.Through, d.Through)
		if d.By.IsZero() || !old.By.IsZero() && old.By.Before(d.By) {
			d.By = old.By
		}
	}
	if d.Epoch >= old.Epoch && (d.Epoch != old.Epoch || d.HandedOver != old.HandedOver || d.Through != old.Through || !d.By.Equal(old.By)) {
		set(h, h.Departures, node, d)
	}
}

// dateDepartures takes the present time by an agent's clock and a node's. The later one counts, since either may be slow.
func (h *history) dateDepartures(agent, node time.Time) {
	for id, d := range h.Departures {
		if d.By.IsZero() {
			d.By = slices.MaxFunc([]time.Time{agent, node}, time.Time.Compare).UTC()
			h.noteDeparture(id, d)
		}
	}
}

// noteExpired widens the version's gap to take in another stretch.
func (h *history) noteExpired(v plan.Version, from, to time.Time) {
	gap, ok := h.Expired[v]
	if !ok || from.Before(gap.From) {
		gap.From = from
	}
	if !ok || !gap.To.IsZero() && (to.IsZero() || to.After(gap.To)) {
		gap.To = to
	}
	gap.Cause = part.Expired
	set(h, h.Expired, v, gap)
}

// keptBoots is how many boots of a node the history has before it forgets any.
const keptBoots = 50

// forgetOldBoots keeps the history of a plant that restarts every night from growing for ever. A trace then has a gap up
// to the first boot that is left. So that one has expired too, and began before any version whose passes are held.
func (l *Ledger) forgetOldBoots() {
	var held plan.Epoch
	for v, hold := range l.recalls {
		if hold.Size() > 0 {
			held = coverage.Earlier(held, max(l.history.Versions[v].First, 1))
		}
	}
	dropped := l.history.Dropped
	for node := range dropped {
		for _, boot := range dropped[node] {
			if l.history.Drifts[boot.ID] != nil && !l.state.Stored.Exceeds(dropped, node, boot.ID) {
				delete(l.history.Drifts, boot.ID)
			}
		}
		for len(dropped[node]) > keptBoots {
			old, next := dropped[node][0], dropped[node][1]
			opening := l.state.Stored.Opening(node, next.ID)
			if held != 0 && (opening == 0 || opening >= held) || l.state.Stored.Exceeds(dropped, node, old.ID) {
				break
			}
			dropped.Forget(node, old.ID)
			l.state.Stored.Forget(node, old.ID)
			l.state.Counted.Forget(node, old.ID)
			delete(l.history.Starts, old.ID)
			delete(l.history.Eras, old.ID)
			l.history.noteGone(node, old.ID)
		}
	}
}

func (h *history) noteGone(node fleet.NodeID, boot uint64) {
	if gone := h.Gone[node]; !slices.Contains(gone, boot) {
		h.Gone[node] = append(gone[max(0, len(gone)+1-part.MaxBoots):], boot)
	}
}

// leaveOutGone takes the boots that this agent has forgotten out of another's Dropped.
func (h *history) leaveOutGone(dropped coverage.Map) {
	for node, gone := range h.Gone {
		dropped[node] = slices.DeleteFunc(dropped[node], func(b *coverage.Boot) bool { return slices.Contains(gone, b.ID) })
	}
}

// learn notes what the newest plan says of versions and nodes. It needs the turn.
func (l *Ledger) learn(p *plan.Plan) {
	if p == nil || p == l.learned {
		return
	}
	l.learned = p
	h, news := l.history, false
	for i, v := range p.Versions() {
		var said lifetime
		if i < len(p.First) {
			said.First = p.First[i]
		}
		if slices.Contains(p.Withdrawn, v) {
			said.Withdrawn = p.Epoch
			if h.Versions[v].Withdrawn == 0 {
				l.state.service(v) // HQ waits for its counts, even if no plan that offered it has come here
			}
		}
		if p.Locals.Withdrawn(v) {
			said.Local = p.Epoch
			l.state.service(v)
		}
		news = h.noteVersion(v, said) || news
	}
	// No log has the epochs that bound the gaps so far. After a crash, a new version's trace would name those gaps.
	l.saveSoon = l.saveSoon || news

	listed := roster(p)
	for _, node := range slices.Concat(slices.Collect(maps.Keys(p.Former)), slices.Collect(maps.Keys(l.state.Stored))) {
		if _, ok := listed[node]; ok {
			continue
		}
		d := departure{Epoch: cmp.Or(p.Former[node], h.Departures[node].Epoch, p.Epoch)}
		life := l.state.Stored.Life(node, 0, l.clockError)
		// A plan does not name the nodes that left under the first release, for which an orderly stop was enough.
		leftEarlier := p.Former[node] == 0 && h.Departures[node].Epoch == 0 && life.Last != nil && life.Last.Closed
		d.HandedOver = life.Since.After >= d.Epoch && life.Since.After <= p.Epoch && p.Former[node] != 0 || leftEarlier
		if d.HandedOver {
			d.Through = life.Last.End()
		}
		h.noteDeparture(node, d)
	}
}

func roster(p *plan.Plan) map[fleet.NodeID]fleet.Node {
	nodes := map[fleet.NodeID]fleet.Node{}
	for _, line := range p.Lines {
		for _, node := range line.Nodes {
			nodes[node.ID] = node
		}
	}
	return nodes
}

// mergeHistory takes in another agent's history. The caller has copied all that it holds of withdrawn versions.
func (l *Ledger) mergeHistory(other *history) {
	h := l.history
	for v, said := range other.Versions {
		h.noteVersion(v, said)
	}
	l.mergeStarts(other)
	for boot, d := range other.Drifts {
		// The other's records of it are still to be counted here.
		if h.Drifts[boot] == nil && (h.NeverCopied || slices.Contains(h.newStarts, boot)) {
			h.Drifts[boot], h.revision = d, rand.Uint64()
		}
	}
	for node, d := range other.Departures {
		h.noteDeparture(node, d)
	}
	for v, r := range other.Released {
		l.noteRelease(v, r)
	}
	for _, m := range other.Missed {
		l.noteMissed(m)
	}
	for _, u := range other.Unrecorded {
		l.noteUnrecorded(u)
	}
	h.leaveOutGone(other.Dropped)
	// Blocks that the other agent has dropped and this one never had are gone, and its gaps say what was in them.
	if l.state.Stored.Merge(other.Dropped) {
		h.Dropped.Merge(other.Dropped)
		h.Skips++
		for v, gap := range other.Expired {
			h.noteExpired(v, gap.From, gap.To)
		}
		for node, gone := range other.Gone {
			for _, boot := range gone {
				if l.state.Stored.Boot(node, boot) == nil {
					h.noteGone(node, boot)
				}
			}
		}
		h.revision = rand.Uint64()
		l.noteUncounted()
	}
	if other.Forgotten > h.Forgotten {
		h.Forgotten, h.revision = other.Forgotten, rand.Uint64()
	}
}
