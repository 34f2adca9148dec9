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

// agent is one site agent's line. Its clock is wrong by skew, and the nodes' are all slow by slow.
type agent struct {
	*counted
	skew, slow time.Duration
	stored     map[string]bool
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

// Ten ids come round every half hour, on a line whose nodes have different versions loaded. Senders give labels,
// opposite ones, corrections and second looks to either agent, and repeat them. All else is delayed and shuffled, copies
// are repeated, and every clock may be wrong, also by just one lap.
func TestBothAgentsGetOneResultFromTheSameFacts(t *testing.T) {
	const lap = 30 * time.Minute
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		wrong := func() time.Duration {
			return []time.Duration{0, 0, lap, -lap, 30 * time.Hour, -30 * time.Hour}[random.IntN(6)]
		}
		slow := wrong()
		var agents [2]*agent
		for i := range agents {
			agents[i] = &agent{counted: newCounted(), skew: wrong(), slow: slow, stored: map[string]bool{}}
		}
		// A part's wave is its number, so that the counts show which part a label has gone to.
		given := map[int][]gate.Label{}
		for n := range 40 {
			id, now := fmt.Sprint(n%10), start.Add(time.Duration(n/10)*lap+time.Duration(n%10)*time.Second)
			for view := range 1 + random.IntN(3) {
				r := paired(id, now.Add(time.Duration(view)*time.Millisecond-slow), random.IntN(3) == 0, random.IntN(3) == 0)
				r.Wave = n
				switch random.IntN(3) {
				case 0:
					r.Other = ""
				case 1:
					r.Version, r.Other, r.Candidate = "v1", "", part.NoSide
				}
				for _, a := range agents {
					a.inbox = append(a.inbox, func() {
						if _, err := a.Judge(&r, slow+a.skew); err != nil {
							t.Fatal(err)
						}
					})
				}
			}
			var sendings []part.Label
			for range random.IntN(4) {
				l := part.Label{Part: id, Line: "l01", Judged: now.Add(-slow), Defective: random.IntN(2) == 0}
				l.Correction = random.IntN(3) == 0
				l.SecondLook = !l.Correction && random.IntN(4) == 0
				if l.Correction {
					l.Sending = random.Uint64() >> (64 * random.IntN(2))
				}
				if l.Defective {
					l.Class = []string{"", "crack", "burr"}[random.IntN(3)]
				}
				if n < 10 && random.IntN(2) == 0 {
					l.Judged = time.Time{}
				}
				sendings = append(sendings, slices.Repeat([]part.Label{l}, 1+random.IntN(2))...)
			}
			random.Shuffle(len(sendings), func(i, j int) { sendings[i], sendings[j] = sendings[j], sendings[i] })
			for _, l := range sendings {
				i := random.IntN(2)
				a, other := agents[i], agents[1-i]
				a.receive(random, random.Float64())
				now = now.Add(time.Duration(random.IntN(2)) * time.Second) // equal times too
				l.Received, l.Clocks = now.Add(a.skew).UnixMilli(), [2]int64{now.Add(-slow).UnixMilli(), now.Add(-slow).UnixMilli()}
				a.Behind = true
				placed, err := a.Place(l)
				if err != nil || placed.Doubt != 0 && placed.Doubt != NoSuchTime {
					t.Fatalf("seed %d: %+v has the doubt %d, %v", seed, l, placed.Doubt, err)
				}
				if !l.SecondLook {
					given[n] = append(given[n], gate.LabelOf(l.Defective))
				}
				a.store(t, placed.Label)
				other.inbox = append(other.inbox, slices.Repeat([]func(){func() { other.store(t, placed.Label) }}, 2)...)
			}
		}
		for _, a := range agents {
			a.receive(random, 1)
		}
		if !reflect.DeepEqual(agents[0].parts, agents[1].parts) || len(agents[0].parts) != 40 {
			t.Fatalf("seed %d: the agents count\n%v and\n%v", seed, agents[0].parts, agents[1].parts)
		}
		for o := range agents[0].parts {
			if !slices.Contains(given[o.Wave], o.Label) && (o.Label != 0 || given[o.Wave] != nil) {
				t.Fatalf("seed %d: part %d was given %v, and counts as %+v", seed, o.Wave, given[o.Wave], o)
			}
		}
	}
}
