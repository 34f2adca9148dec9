package join

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

// agent is one site agent's line. Its clock is wrong by skew.
type agent struct {
	*counted
	skew   time.Duration
	stored map[string]bool
	// inbox has the records and copies that are on their way to it.
	inbox []func()
}

func (a *agent) store(t *testing.T, l part.Label) {
	if !a.stored[Key(l)] {
		a.stored[Key(l)] = true
		if err := a.Label(l); err != nil {
			t.Fatal(err)
		}
	}
}

// receive takes the given share of the inbox, in any order.
func (a *agent) receive(random *rand.Rand, share float64) {
	random.Shuffle(len(a.inbox), func(i, j int) { a.inbox[i], a.inbox[j] = a.inbox[j], a.inbox[i] })
	n := int(share * float64(len(a.inbox)))
	for _, deliver := range a.inbox[:n] {
		deliver()
	}
	a.inbox = a.inbox[n:]
}

// lap is how long it takes for the ids to come round.
const lap = 30 * time.Minute

// pair is a line's two agents, and the source of all that happens to them.
type pair struct {
	*testing.T
	*rand.Rand
	agents [2]*agent
	// slow is how far the nodes' clocks are behind.
	slow time.Duration
}

func (p *pair) wrongClock() time.Duration {
	return []time.Duration{0, 0, lap, -lap, 30 * time.Hour, -30 * time.Hour}[p.IntN(6)]
}

// judge gives a part up to three views, on nodes that have different versions loaded.
// Its wave is its number, so that the counts show which part a label has gone to.
func (p *pair) judge(n int, id string, now time.Time) {
	for view := range 1 + p.IntN(3) {
		r := paired(id, now.Add(time.Duration(view)*time.Millisecond-p.slow), p.IntN(3) == 0, p.IntN(3) == 0)
		r.Wave = n
		switch p.IntN(3) {
		case 0:
			r.Other = ""
		case 1:
			r.Version, r.Other, r.Candidate = "v1", "", part.NoSide
		}
		for _, a := range p.agents {
			a.inbox = append(a.inbox, func() {
				if _, err := a.Judge(&r, p.slow+a.skew); err != nil {
					p.Fatal(err)
				}
			})
		}
	}
}

// sendings returns a part's labels, corrections and second looks, some of them twice. undated lets them lack their time.
func (p *pair) sendings(id string, now time.Time, undated bool) (all []part.Label) {
	for range p.IntN(4) {
		l := part.Label{Part: id, Line: "l01", Judged: now.Add(-p.slow), Defective: p.IntN(2) == 0}
		l.Correction = p.IntN(3) == 0
		l.SecondLook = !l.Correction && p.IntN(4) == 0
		if l.Correction {
			l.Sending = p.Uint64() >> (64 * p.IntN(2))
		}
		if l.Defective {
			l.Class = []string{"", "crack", "burr"}[p.IntN(3)]
		}
		if undated && p.IntN(2) == 0 {
			l.Judged = time.Time{}
		}
		all = append(all, slices.Repeat([]part.Label{l}, 1+p.IntN(2))...)
	}
	p.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// send gives a label to either agent, and two copies of what that one stores to the other.
func (p *pair) send(l part.Label, now *time.Time) {
	i := p.IntN(2)
	a, other := p.agents[i], p.agents[1-i]
	a.receive(p.Rand, p.Float64())
	*now = now.Add(time.Duration(p.IntN(2)) * time.Second) // equal times too
	l.Received, l.Clocks = now.Add(a.skew).UnixMilli(), [2]int64{now.Add(-p.slow).UnixMilli(), now.Add(-p.slow).UnixMilli()}
	a.Behind = true
	placed, err := a.Place(l)
	if err != nil || placed.Doubt != 0 && placed.Doubt != NoSuchTime {
		p.Fatalf("%+v has the doubt %d, %v", l, placed.Doubt, err)
	}
	a.store(p.T, placed.Label)
	other.inbox = append(other.inbox, slices.Repeat([]func(){func() { other.store(p.T, placed.Label) }}, 2)...)
}

// play runs four laps of ten ids, and returns the results that each part was given.
func (p *pair) play() (given map[int][]gate.Label) {
	p.slow, given = p.wrongClock(), map[int][]gate.Label{}
	for i := range p.agents {
		p.agents[i] = &agent{counted: newCounted(), skew: p.wrongClock(), stored: map[string]bool{}}
	}
	for n := range 40 {
		id, now := fmt.Sprint(n%10), start.Add(time.Duration(n/10)*lap+time.Duration(n%10)*time.Second)
		p.judge(n, id, now)
		for _, l := range p.sendings(id, now, n < 10) {
			p.send(l, &now)
			if !l.SecondLook {
				given[n] = append(given[n], gate.LabelOf(l.Defective))
			}
		}
	}
	for _, a := range p.agents {
		a.receive(p.Rand, 1)
	}
	return given
}

// Records and copies are delayed, shuffled and repeated, and every clock may be wrong, also by just one lap.
func TestBothAgentsGetOneResultFromTheSameFacts(t *testing.T) {
	for seed := range uint64(500) {
		p := &pair{T: t, Rand: rand.New(rand.NewPCG(seed, 0))}
		given := p.play()
		if first, second := p.agents[0].parts, p.agents[1].parts; !reflect.DeepEqual(first, second) || len(first) != 40 {
			t.Fatalf("seed %d: the agents count\n%v and\n%v", seed, first, second)
		}
		for o := range p.agents[0].parts {
			if !slices.Contains(given[o.Wave], o.Label) && (o.Label != 0 || given[o.Wave] != nil) {
				t.Fatalf("seed %d: part %d was given %v, and counts as %+v", seed, o.Wave, given[o.Wave], o)
			}
		}
	}
}
