package node

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// simulatedLine plays a line and its Go station in virtual time, where no busy machine makes parts late.
// Its first node scores references with its serving model.
type simulatedLine struct {
	takes  time.Duration
	random *rand.Rand
	// turns has the nodes, the next to get a part first, and freeAt when each one's model has done its work.
	turns  []int
	freeAt []time.Duration
	// The rest concerns the first node. inHand has the times at which its parts end.
	gaps         gaps
	inHand       []time.Duration
	avoidUntil   time.Duration
	began, ends  time.Duration
	scored, late int
}

// inference varies by 3% either way.
func (l *simulatedLine) inference() time.Duration {
	return time.Duration(float64(l.takes) * (0.97 + 0.06*l.random.Float64()))
}

func (l *simulatedLine) part(now time.Duration) {
	sent := now
	for _, node := range slices.Clone(l.turns) {
		if node == 0 && now < l.avoidUntil {
			continue
		}
		l.turns = append(slices.DeleteFunc(l.turns, func(n int) bool { return n == node }), node)
		if node == 0 {
			l.gaps.arrived(now)
			patience := l.gaps.patience(now-l.began, deadline)
			if now+patience < l.ends && len(l.turns) > 1 {
				now += patience + ms
				l.avoidUntil = now + 200*ms
				continue
			}
			now = max(now, l.ends)
		}
		l.freeAt[node] = max(now, l.freeAt[node]) + l.inference()
		if l.freeAt[node]-sent > deadline {
			l.late++
		}
		if node == 0 {
			l.gaps.took.add(l.freeAt[0] - now)
			l.inHand = append(l.inHand, l.freeAt[0])
		}
		return
	}
}

// simulate runs a line until so many references are scored, or for the limit.
func simulate(nodes int, takes time.Duration, rhythm func(*rand.Rand, int) time.Duration, references int, limit time.Duration) (took time.Duration, parts, late int) {
	const step, warmUp = ms / 4, 10 * time.Second
	l := simulatedLine{takes: takes, random: rand.New(rand.NewPCG(1, 1)), freeAt: make([]time.Duration, nodes)}
	for i := range nodes {
		l.turns = append(l.turns, i)
	}
	arrivals := rand.New(rand.NewPCG(2, 2))
	var now, due, look time.Duration
	for ; now < warmUp+limit && (references == 0 || l.scored < references); now += step {
		if now >= due {
			parts++
			l.part(now)
			due += rhythm(arrivals, parts)
		}
		before := len(l.inHand)
		l.inHand = slices.DeleteFunc(l.inHand, func(ends time.Duration) bool { return now >= ends })
		l.gaps.inHand = len(l.inHand)
		if settled := before > 0 && len(l.inHand) == 0; references == 0 || now < max(warmUp, l.ends) || now < look && !settled {
			continue
		}
		if look = now + idleLook; l.gaps.open(now, deadline, nodes-1) {
			l.gaps.lastReference = l.ends - l.began
			l.began, l.ends = now, max(now, l.freeAt[0])+l.inference()
			l.freeAt[0], look = l.ends, 0
			l.scored++
		}
	}
	return now - warmUp, parts, l.late
}

func TestScoringMakesNoPartLateInVirtualTime(t *testing.T) {
	steady := func(r *rand.Rand, _ int) time.Duration { return 24*ms + time.Duration(r.Int64N(int64(2*ms))) }
	uneven := func(r *rand.Rand, _ int) time.Duration { return 10*ms + time.Duration(r.Int64N(int64(30*ms))) }
	stopping := func(r *rand.Rand, part int) time.Duration {
		if part%200 == 0 {
			return 3 * time.Second
		}
		return steady(r, part)
	}
	const limit = 10 * time.Minute
	for name, rhythm := range map[string]func(*rand.Rand, int) time.Duration{"steady": steady, "uneven": uneven, "stopping": stopping} {
		for _, c := range [][2]int{{1, 15}, {2, 30}, {3, 45}, {5, 20}, {5, 45}, {5, 65}} {
			nodes, takes := c[0], time.Duration(c[1])*ms
			took, parts, late := simulate(nodes, takes, rhythm, 1500, limit)
			_, _, anyway := simulate(nodes, takes, rhythm, 0, took)
			t.Logf("%-8s %d x %v: %3.0f s, %d of %d parts late, and %d without scoring", name, nodes, takes, took.Seconds(), late, parts, anyway)
			// One line has no gap that is sure to hold a reference, and line mates that are too busy. It must wait for a stop.
			if noTime := name == "uneven" && nodes == 3; late > anyway || took >= limit && !noTime {
				t.Fail()
			}
		}
	}
}
