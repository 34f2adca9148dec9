package ledger

import (
	"slices"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// maxStarts is how many of its starts an agent remembers. One that HQ names and it has dropped counts as forgotten.
const maxStarts = 256

// past is what an agent knows of the limits of its own memory. A disk cannot show that it is new or has been put back,
// so HQ remembers each agent's latest start, and the agent checks that it remembers the same.
type past struct {
	// Starts names the agent's runs by its clock in milliseconds, oldest first.
	Starts []int64 `json:"starts,omitempty"`
	// Closed says that the last run ended in good order.
	Closed bool `json:"closed,omitempty"`
	// Informed says that HQ has answered since the disk was new.
	Informed bool `json:"informed,omitempty"`
	// Lapses has the places among the starts at which the agent may have forgotten something.
	Lapses []int64 `json:"lapses,omitempty"`
	// Retired is the epoch by which nodes that the agent has forgotten had left the roster, or zero.
	Retired plan.Epoch `json:"retired,omitempty"`
}

func (p *past) start() int64 {
	if len(p.Starts) == 0 {
		return 0
	}
	return p.Starts[len(p.Starts)-1]
}

func (p *past) begin(now time.Time) {
	if last := p.start(); last != 0 && !p.Closed {
		p.Lapses = appendBounded(p.Lapses, last+1) // a copy of a running disk looks just like a crash
	}
	p.Starts, p.Closed = appendBounded(p.Starts, max(now.UnixMilli(), p.start()+2)), false
}

func appendBounded(list []int64, n int64) []int64 {
	return append(list[max(0, len(list)+1-maxStarts):], n)
}

// hear compares HQ's memory with the agent's, and reports whether that has changed the state.
func (s *state) hear(w health.Witness, agent int) bool {
	last, first := w.Starts[agent], !s.Informed
	forgot := last != 0 && !slices.Contains(s.Starts, last)
	if forgot {
		s.Starts, s.Lapses = slices.Insert(s.Starts, len(s.Starts)-1, last), appendBounded(s.Lapses, min(last, s.start()-1))
	}
	if forgot || first && len(w.Starts) > 0 {
		s.Replaced, s.Retired = true, w.Retired
	}
	if s.Informed = true; len(w.Starts) > 0 {
		s.noteOldest(time.UnixMilli(w.Founded))
	}
	return forgot || first
}

// claim names a node's start and not the oldest record, because no part's time may leave the plant.
func (s *state) claim() health.Claim {
	if s.Oldest.IsZero() {
		return health.Claim{}
	}
	claim := health.Claim{Start: s.start()}
	for _, c := range s.Nodes {
		if c.Origin != nil && !c.Origin.To.After(s.Oldest) {
			claim.Founded = max(claim.Founded, c.Origin.To.UnixMilli())
		}
	}
	return claim
}

// doubts returns the times for which only a node's own disk says that it judged nothing. That disk may be new or put
// back, which an agent notices only if it remembers what the node shipped before.
func (s *state) doubts(c *chain) (holes []hole) {
	if s.Replaced && c.Origin != nil && !s.Oldest.IsZero() && c.Origin.To.After(s.Oldest) {
		holes = append(holes, *c.Origin)
	}
	for _, h := range c.Rests {
		if s.Replaced && h.Heard == 0 || slices.ContainsFunc(s.Lapses, func(lapse int64) bool { return h.Heard < lapse && lapse < h.Learned }) {
			holes = append(holes, h)
		}
	}
	return holes
}

// blindSpots returns the holes that may concern nodes of which the agent knows nothing.
func (p *past) blindSpots() []hole {
	if p.Informed && p.Retired == 0 {
		return nil
	}
	return []hole{{Gap: part.Gap{Cause: part.Forgotten}, Before: p.Retired}}
}

// Hear takes what HQ remembers of the plant. It never waits for the disk.
func (l *Ledger) Hear(w health.Witness) { l.witness.Store(&w) }

// Claim returns what HQ should remember, and a channel that has a value once that has changed.
func (l *Ledger) Claim() (health.Claim, <-chan struct{}) {
	if c := l.claimed.Load(); c != nil {
		return *c, l.claimNews
	}
	return health.Claim{}, l.claimNews
}

// heed applies HQ's latest word, and brings the next save forward if HQ is to be told something. It needs the turn.
// A claim waits for that word and for the save, since it makes HQ forget the start before.
func (l *Ledger) heed() {
	w := l.witness.Load()
	if w == nil {
		return
	}
	if changed, claim := l.state.hear(*w, l.Self.Number()), l.state.claim(); changed || claim.Start != l.claiming.Start {
		l.claiming, l.unsaved, l.savedAt = claim, true, -saveEvery
	}
}

// offerClaim follows a save.
func (l *Ledger) offerClaim() {
	if old, _ := l.Claim(); old == l.claiming {
		return
	}
	l.claimed.Store(new(l.claiming))
	select {
	case l.claimNews <- struct{}{}:
	default:
	}
}
