package modelstore

import (
	"net/http"
	"strconv"
	"sync"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

const rankParameter = "rank"

// RankOf returns the rank that a request states.
func RankOf(r *http.Request) plan.Rank {
	if rank, err := strconv.Atoi(r.URL.Query().Get(rankParameter)); err == nil && rank > int(plan.Unranked) && rank <= int(plan.ForLater) {
		return plan.Rank(rank)
	}
	return plan.Unranked
}

// Precedence lets the more urgent of a sender's streams go first on an uplink whose rate it does not know. The others get
// whatever can be given them without slowing those down, so a slow reader holds up nobody. The zero value is ready.
type Precedence struct {
	mu sync.Mutex
	// gaps has one for each two neighbouring ranks.
	gaps [plan.ForLater - plan.ForRollback]gap
}

// Limits returns those on the next chunk of a stream.
func (p *Precedence) Limits(now time.Duration, rank plan.Rank) (limits []Limit) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i := range p.gaps {
		g, urgent := &p.gaps[i], rank <= plan.ForRollback+plan.Rank(i)
		if g.follow(now, urgent); urgent {
			limits = append(limits, Limit{Meter: &g.above})
		} else {
			limits = append(limits, Limit{Meter: &g.below, Rate: g.allowance})
		}
	}
	return limits
}

const (
	// probePeriod is long enough for a reader's window to follow a change.
	probePeriod = 500 * time.Millisecond
	// urgentFor is for how long after an urgent request more are expected.
	urgentFor = 4 * probePeriod
	// restAfterHarm keeps the trials from costing the streams above more than about a tenth.
	restAfterHarm = 5 * probePeriod
	// The streams below always get leastAllowance bits a second, and one part in leastShare of what those above get, so that they stay open.
	leastAllowance, leastShare = 100_000, 32
	// unharmed is the part of their best rate that the streams above must keep.
	unharmed = 0.9
	// graininess is by how much two periods' rates may differ because bytes come in whole requests.
	graininess = fleet.BitRate(4 * 8 * minRequest * time.Second / probePeriod)
)

// gap finds out by trial what the streams below it may take. It doubles that for as long as those above keep their rate.
type gap struct {
	above, below Meter
	// allowance is zero, which is no limit, while nothing above is being sent.
	allowance fleet.BitRate
	// best is about the rate that the streams above reach when nothing is in their way.
	// last is their rate when it was last measured.
	best, last fleet.BitRate
	// asked is when one of them last asked, and began when the present period did. The allowance does not grow before nextTrial.
	asked, began, nextTrial time.Duration
	// idle is the length of the periods just before, in which they were sent nothing.
	idle time.Duration
}

func (g *gap) follow(now time.Duration, urgent bool) {
	if now-g.asked > urgentFor {
		g.allowance = 0
	}
	switch {
	case urgent && g.allowance == 0:
		g.above.take(probePeriod)
		g.below.take(probePeriod)
		g.best, g.last, g.began, g.nextTrial, g.idle = 0, 0, now, now+4*probePeriod, 0
		g.allow(now, leastAllowance)
	case g.allowance != 0 && now-g.began >= probePeriod:
		// A slow reader asks in bursts, and its rate is that over the pauses too.
		above := g.above.take(g.idle + now - g.began)
		g.idle += now - g.began
		if above > 0 {
			g.idle = 0
		}
		g.adjust(now, above, g.below.take(now-g.began))
		g.began = now
	}
	if urgent {
		g.asked = now
	}
}

// adjust ends a period in which the streams had these rates.
func (g *gap) adjust(now time.Duration, above, below fleet.BitRate) {
	least := max(leastAllowance, above/leastShare)
	// The streams below are not to blame for a loss that is far more than they have taken.
	harmed := above > 0 && float64(above+graininess) < unharmed*float64(g.best) && g.best-above < 2*below
	if above > 0 {
		g.learn(above, g.allowance <= 2*least)
	}
	if harmed {
		g.allow(now, max(least, min(g.allowance, below)/4))
		g.nextTrial = now + restAfterHarm
	} else if now >= g.nextTrial || above == 0 {
		step := 2 * g.allowance
		if 8*g.allowance < g.best || g.best > 0 && below > 2*g.best { // the step is small, or the uplink far wider than they need
			step *= 2
		}
		// An allowance that nobody has used has not been tried.
		g.allow(now, max(least, min(step, max(g.allowance, 4*below))))
	}
}

// learn has best follow a rate of the streams above. A rise counts once it has lasted, since a pause may follow a burst.
func (g *gap) learn(above fleet.BitRate, unhindered bool) {
	lasting := min(above, max(g.last, g.best))
	if unhindered {
		// Any change then has another cause, as when some have ended.
		g.best = max(g.best+(lasting-g.best)/2, lasting-graininess/2)
	} else {
		g.best += max(0, lasting-graininess/2-g.best) / 2
	}
	g.last = above
}

func (g *gap) allow(now time.Duration, rate fleet.BitRate) {
	g.below.rescale(now, g.allowance, rate)
	g.allowance = rate
}
