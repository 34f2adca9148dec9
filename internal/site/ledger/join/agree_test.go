package join

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"kestrel/internal/gate"
	"kestrel/internal/plant/part"
)

var agreeSeeds = flag.Uint64("agree-seeds", 500, "how many seeds TestBothAgentsGetOneResultFromTheSameFacts runs")

// agent is one site agent's line. Its clock is wrong by skew.
type agent struct {
	*counted
	skew time.Duration
	// inbox has the records and entries that are on their way to it.
	inbox []func(*agent)
}

// lap is how long it takes for the ids to come round.
const lap = 30 * time.Minute

// pair is a line's two agents, and the source of all that happens to them.
type pair struct {
	*testing.T
	*rand.Rand
	agents [2]*agent
	// facts has all that has been sent to the agents, which a new disk gets again from the other machines.
	facts []func(*agent)
	// slow is how far the node's clock is behind. In a prompt pair nothing is delayed.
	slow   time.Duration
	prompt bool
}

func (p *pair) wrongClock() time.Duration {
	return []time.Duration{0, 0, lap, -lap, 30 * time.Hour, -30 * time.Hour}[p.IntN(6)]
}

func (p *pair) spread(fact func(*agent)) {
	p.facts = append(p.facts, fact)
	for _, a := range p.agents {
		a.inbox = append(a.inbox, fact)
	}
}

// store has the agent store an entry, and sends two copies on their way.
func (p *pair) store(a *agent, e part.Entry) {
	a.store(p.T, e)
	for range 2 {
		p.spread(func(a *agent) { a.store(p.T, e) })
	}
}

// receive gives the agent a share of its inbox, in any order, and has it bind what it can.
func (p *pair) receive(a *agent, share float64) {
	p.Shuffle(len(a.inbox), func(i, j int) { a.inbox[i], a.inbox[j] = a.inbox[j], a.inbox[i] })
	n := int(share * float64(len(a.inbox)))
	for _, deliver := range a.inbox[:n] {
		deliver(a)
	}
	a.inbox = a.inbox[n:]
	a.Behind = len(a.inbox) > 0
	for _, binding := range a.bindings(p.T) {
		p.store(a, binding)
	}
}

// loseDisk also starts a plant's agents.
func (p *pair) loseDisk(i int) {
	p.agents[i] = &agent{counted: newCounted(), skew: p.wrongClock(), inbox: slices.Clone(p.facts)}
	p.agents[i].origin = p.Uint64() | 1
}

// judge gives a part up to three views, on nodes that have different versions loaded.
// Its wave is its number, so that the counts show which part a label has gone to.
func (p *pair) judge(n int, id string, now time.Time) (times []time.Time) {
	for view := range 1 + p.IntN(3) {
		r := paired(id, now.Add(time.Duration(view)*time.Millisecond-p.slow), p.IntN(3) == 0, p.IntN(3) == 0)
		r.Wave = n
		switch p.IntN(3) {
		case 0:
			r.Other = ""
		case 1:
			r.Version, r.Other, r.Candidate = "v1", "", part.NoSide
		}
		p.spread(func(a *agent) { a.verdict(p.T, r, now, p.slow+a.skew) })
		times = append(times, r.Time)
	}
	return times
}

// sendings returns a part's labels, corrections and second looks, some of them twice. They name it by the time of one of
// its verdicts, by a time near that, or, if bare is set, by its id alone.
func (p *pair) sendings(id string, times []time.Time, bare bool) (all []part.Entry) {
	for range p.IntN(5) {
		e := part.Entry{Label: part.Label{Part: id, Line: "l01", Judged: times[p.IntN(len(times))], Defective: p.IntN(2) == 0}}
		e.Correction = p.IntN(3) == 0
		e.SecondLook = !e.Correction && p.IntN(4) == 0
		if e.Correction {
			e.Sending = p.Uint64() >> (64 * p.IntN(2))
		}
		if e.Defective {
			e.Class = []string{"", "crack", "burr"}[p.IntN(3)]
		}
		switch form := p.IntN(4); {
		case form == 0:
			e.Judged = e.Judged.Add(30 * time.Second)
		case form == 1 && bare:
			e.Judged = time.Time{}
		}
		all = append(all, slices.Repeat([]part.Entry{e}, 1+p.IntN(2))...)
	}
	p.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

// send gives a label to either agent, which may just have restarted or lost its disk.
func (p *pair) send(e part.Entry, now *time.Time) {
	i := p.IntN(2)
	switch p.IntN(40) {
	case 0:
		p.loseDisk(i)
	case 1, 2, 3:
		p.agents[i].origin = p.Uint64() | 1
	}
	a, share := p.agents[i], p.Float64()
	if p.prompt {
		share = 1
	}
	p.receive(a, share)
	*now = now.Add(time.Duration(p.IntN(2)) * time.Second) // equal times too
	e.Received, e.Taken = now.Add(a.skew).UnixMilli(), momentAt(*now)
	placed := a.place(p.T, e)
	if placed.LabelDoubt != 0 {
		p.Fatalf("%+v has the doubt %d", e, placed.LabelDoubt)
	}
	p.store(a, placed.Entry)
}

// promise is what one agent alone would make of a part's labels.
type promise struct {
	label, secondLook gate.Label
	given             []gate.Label
	keys              map[uint64]bool
}

func (want *promise) add(e part.Entry) {
	result := gate.LabelOf(e.Defective)
	switch {
	case e.SecondLook:
		want.secondLook = cmp.Or(want.secondLook, result)
	case !e.Correction:
		want.label = cmp.Or(want.label, result)
	case !want.keys[e.Sending]:
		want.label, want.keys[e.Sending] = result, e.Sending != 0
	}
	if !e.SecondLook {
		want.given = append(want.given, result)
	}
}

// play runs four laps of ten ids, and returns what each part's labels should come to.
func (p *pair) play() map[int]*promise {
	p.slow, p.prompt = p.wrongClock(), p.IntN(4) == 0
	p.loseDisk(0)
	p.loseDisk(1)
	promises := map[int]*promise{}
	for n := range 40 {
		id, now := fmt.Sprint(n%10), start.Add(time.Duration(n/10)*lap+time.Duration(n%10)*20*time.Second)
		promises[n] = &promise{keys: map[uint64]bool{}}
		for _, e := range p.sendings(id, p.judge(n, id, now), n < 10) {
			p.send(e, &now)
			promises[n].add(e)
		}
	}
	for len(p.agents[0].inbox)+len(p.agents[1].inbox) > 0 {
		p.receive(p.agents[p.IntN(2)], 1)
	}
	return promises
}

// Records and entries are delayed, shuffled and repeated, disks are lost, and every clock may be wrong, also by just one
// lap. A part must end with the label that one agent alone would have given it, or else ask for a second look.
func TestBothAgentsGetOneResultFromTheSameFacts(t *testing.T) {
	disputes := 0
	for seed := range *agreeSeeds {
		p := &pair{T: t, Rand: rand.New(rand.NewPCG(seed, 0))}
		promises := p.play()
		a, b := p.agents[0], p.agents[1]
		if !reflect.DeepEqual(a.parts, b.parts) || len(a.parts) != 40 || !reflect.DeepEqual(a.stored, b.stored) || a.waiting != 0 || b.waiting != 0 {
			t.Fatalf("seed %d: with %d and %d labels unmatched, the agents count\n%v and\n%v", seed, a.waiting, b.waiting, a.parts, b.parts)
		}
		for o := range a.parts {
			want, got := promises[o.Wave], a.byWave[o.Wave]
			first, second := standing(got.labels, false), standing(got.labels, true)
			if first.disputed {
				disputes++
			}
			switch {
			case p.prompt && (first.disputed || second.disputed):
				t.Fatalf("seed %d: part %d is disputed, although each agent knew all: %+v", seed, o.Wave, got.labels)
			case first.disputed && (!slices.Contains(want.given, gate.Good) || !slices.Contains(want.given, gate.Defective)),
				first.disputed && want.secondLook == 0 && (o.Label != 0 || !got.AwaitsSecondLook()),
				first.disputed && o.Label != o.SecondLook,
				!first.disputed && o.Label != want.label,
				!second.disputed && o.SecondLook != want.secondLook:
				t.Fatalf("seed %d: part %d should have %+v, and counts as %+v: %+v", seed, o.Wave, want, o, got.labels)
			}
			if p.prompt && storedTwice(got.labels) {
				t.Fatalf("seed %d: part %d has a label twice: %+v", seed, o.Wave, got.labels)
			}
		}
	}
	if disputes == 0 {
		t.Error("no part was ever disputed")
	}
}

// storedTwice leaves out corrections without a key, each of which is a new word.
func storedTwice(labels []part.Entry) bool {
	for i, e := range labels {
		same := func(other part.Entry) bool { return e.SaysTheSame(other.Label) && e.Sending == other.Sending }
		if (!e.Correction || e.Sending != 0) && slices.ContainsFunc(labels[:i], same) {
			return true
		}
	}
	return false
}
