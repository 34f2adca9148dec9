package tracker

import (
	"cmp"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// plant is what a plant's agents have said of themselves.
type plant struct {
	// agents is in order of number.
	agents []*agent
	// unheard is what the plant has brought that is not yet committed.
	unheard plan.Locals
	// shown is the plan that a rejoin is compared with, of those that it has shown while it had diverged.
	shown *plan.Plan
	// unweighed has all that it has shown since the last step.
	unweighed []*plan.Plan
	// weighedForeign says that a step has taken one from another history.
	weighedForeign bool
	// withdrawals has the files behind the rollbacks that it remembers.
	withdrawals plan.Withdrawals
	// rate is the speed of the latest download.
	rate fleet.BitRate
	// clones has the names under which two machines have been heard at once, with the key that held each.
	clones map[string]plan.KeyID
	// counted says that this leader has had its tallies.
	counted bool
	// changes counts the reports of its nodes that have said something new.
	changes uint64
	// labelled counts the changes to which of its lines get labels.
	labelled uint64
	// stored has the last count of the nodes that hold each candidate.
	stored storedCounts
	// steadySince is the date since which the plant's reports have come without a gap.
	steadySince time.Duration
	// record is what its agents are told, as of the state whose Seq is recordAt.
	record   *health.Record
	recordAt uint64
}

type agent struct {
	health.Agent
	number int
	taken  time.Duration
	skew   time.Duration
	// told dates its last report with tallies.
	told time.Duration
	// wallAtZero is what its wall clock showed when the leader's now was zero. A step of the leader's wall clock leaves that true.
	wallAtZero time.Time
	boots      account.Boots
	// locals is the set that it sent last, which rarely changes.
	locals plan.Locals
	// fetch is the first report of its current download, and fetchAt when that came.
	fetch   health.Fetch
	fetchAt time.Duration
	copyLag copyLag
}

func (p *plant) take(s *rollout.State, a Arrival, taken, now time.Duration) {
	i, known := slices.BinarySearchFunc(p.agents, a.Agent, func(g *agent, number int) int { return cmp.Compare(g.number, number) })
	if !known {
		p.agents = slices.Insert(p.agents, i, &agent{number: a.Agent, taken: never, told: never})
	}
	g := p.agents[i]
	if len(a.Report.Tallies) > 0 {
		g.told = max(g.told, taken)
	}
	p.withdrawals = p.withdrawals.With(a.Report.Withdrawals...)
	// A local decision stays true however old the report that brings it.
	if !slices.Equal(g.locals, a.Report.Locals) {
		g.locals, p.unheard = a.Report.Locals, s.Unheard(a.Plant, slices.Concat(p.unheard, a.Report.Locals))
	}
	if taken < g.taken || taken == g.taken && a.Report.Agent.Epoch < g.Epoch {
		return
	}
	// Exchanges are at most three seconds apart, so this is a gap of two or more.
	if newest, _ := p.newest(); taken != never && (newest == never || taken-newest > account.SilenceLimit(s.Fleet.Settings, p.roundTrip())/3) {
		p.steadySince = taken
	}
	if taken > g.taken {
		g.skew = skew(a.Report.Agent.ClockUnix, a.Wall, now-taken)
	}
	g.copyLag.note(s, a.Report.Agent.Copy, now)
	g.Agent, g.taken, g.wallAtZero = a.Report.Agent, taken, time.Unix(a.Report.Agent.ClockUnix, 0).Add(-now)
	p.measure(g, now)
}

// skew returns the least by which a clock must be off, given that it was read within the last age.
func skew(clockUnix int64, wall time.Time, age time.Duration) time.Duration {
	ahead := time.Unix(clockUnix, 0).Sub(wall.Truncate(time.Second))
	return max(ahead, min(0, ahead+age+time.Second)).Round(time.Second)
}

func (p *plant) measure(g *agent, now time.Duration) {
	const longEnough = 2 * time.Second
	f := g.Fetch
	if f.Version != g.fetch.Version || f.Have < g.fetch.Have || g.fetch.Have == 0 || f.Trouble != "" {
		g.fetch, g.fetchAt = f, now
	} else if span := now - g.fetchAt; span >= longEnough && f.Have > g.fetch.Have {
		p.rate = fleet.BitRate(8 * float64(f.Have-g.fetch.Have) / span.Seconds())
	}
}

// newest returns the date of the plant's newest report, and the highest epoch that its agents have.
func (p *plant) newest() (taken time.Duration, epoch plan.Epoch) {
	taken = never
	for _, g := range p.agents {
		taken, epoch = max(taken, g.taken), max(epoch, g.Epoch)
	}
	return taken, epoch
}

// roundTrip returns the link's, as measured by the agent that reported last.
func (p *plant) roundTrip() (roundTrip time.Duration) {
	newest := never
	for _, g := range p.agents {
		if g.taken > newest {
			newest, roundTrip = g.taken, g.RoundTrip
		}
	}
	return roundTrip
}
