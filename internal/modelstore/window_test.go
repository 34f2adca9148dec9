package modelstore

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/rpc"
)

// link is a bottleneck in virtual time. A request that loses a packet takes a further round trip, as does each
// perTrip bytes of it, which stands for the window that loss leaves a TCP connection.
type link struct {
	mbps              float64
	roundTrip, jitter time.Duration
	loss              float64
	perTrip           int
	// others is the queue that other traffic keeps, from the second second on.
	others time.Duration
	stated fleet.BitRate
}

// carry runs a window over the link for 400 round trips. It returns it with the part of the link's rate that it used,
// and the median queue that it made.
func (l link) carry() (w window, used float64, queue time.Duration) {
	type request struct {
		sample
		bytes int
	}
	var running []request
	var queues []time.Duration
	var now, free, busy time.Duration
	w.rate = l.stated
	random, asked := rand.New(rand.NewPCG(1, 2)), 0
	for now < 400*l.roundTrip {
		for len(running) < rpc.MaxConnections && w.admits(asked) {
			due := now + max(0, w.pause(now))
			if slices.ContainsFunc(running, func(r request) bool { return r.ended < due }) {
				break
			}
			now = due
			w.sending(now)
			r := request{sample{window: w.bytes(), sent: now}, w.request()}
			wire, start := time.Duration(float64(r.bytes)*8000/l.mbps), max(now, free)
			free, busy, queues = start+wire, busy+wire, append(queues, start-now)
			r.answered = start + l.roundTrip + time.Duration(random.Float64()*float64(l.jitter))
			if now > time.Second {
				r.answered += l.others
			}
			trips := r.bytes / cmp.Or(l.perTrip, MaxSize)
			if random.Float64() < l.loss*float64(r.bytes)/1448 {
				trips++
			}
			r.ended = r.answered + wire + time.Duration(trips)*l.roundTrip
			running, asked = append(running, r), asked+r.bytes
		}
		slices.SortFunc(running, func(a, b request) int { return cmp.Compare(a.ended, b.ended) })
		now, asked = running[0].ended, asked-running[0].bytes
		w.observe(running[0].sample)
		running = running[1:]
	}
	slices.Sort(queues)
	return w, ratio(busy, max(now, free)), queues[len(queues)/2]
}

func TestTheWindowFillsALinkAndKeepsItsQueueShort(t *testing.T) {
	const ms = time.Millisecond
	for name, l := range map[string]link{
		"clean":          {mbps: 100, roundTrip: 30 * ms},
		"short":          {mbps: 100, roundTrip: 2 * ms},
		"fast":           {mbps: 1000, roundTrip: 30 * ms},
		"slow":           {mbps: 10, roundTrip: 60 * ms},
		"lossy":          {mbps: 100, roundTrip: 30 * ms, loss: 0.001, perTrip: 55_000},
		"long and lossy": {mbps: 100, roundTrip: 150 * ms, loss: 0.001, perTrip: 55_000},
		"very lossy":     {mbps: 100, roundTrip: 30 * ms, loss: 0.01, perTrip: 17_000},
		"jittery":        {mbps: 100, roundTrip: 60 * ms, jitter: 40 * ms},
	} {
		if _, used, queue := l.carry(); used < 0.92 || queue > 30*ms {
			t.Errorf("%s: it used %.2f of the link, with a queue of %v", name, used, queue)
		}
	}
}

func TestOnlyHeavyLossCallsForBBR(t *testing.T) {
	for l, want := range map[link]bool{
		{mbps: 100, roundTrip: 150 * time.Millisecond, loss: 0.001, perTrip: 55_000}: false,
		{mbps: 100, roundTrip: 150 * time.Millisecond, loss: 0.01, perTrip: 17_000}:  true,
	} {
		if w, _, _ := l.carry(); w.lossy() != want {
			t.Errorf("at a loss of %v, lossy is %v", l.loss, w.lossy())
		}
	}
}

func TestTheWindowIsNotStarvedByAQueueThatOthersKeep(t *testing.T) {
	if _, used, _ := (link{mbps: 100, roundTrip: 150 * time.Millisecond, others: 80 * time.Millisecond}).carry(); used < 0.5 {
		t.Errorf("it used %.2f of what the others left", used)
	}
}

func TestTheWindowStopsGrowingOnALinkThatDropsWhatItCannotCarry(t *testing.T) {
	const roundTrip, holds = 30 * time.Millisecond, 400_000
	var w window
	for now := time.Duration(0); now < time.Minute; {
		took := roundTrip * time.Duration(1+w.bytes()/holds)
		w.observe(sample{w.bytes(), now, now + roundTrip, now + took})
		now += took
		if w.bytes() > 6*holds {
			t.Fatalf("the window has %d bytes", w.bytes())
		}
	}
}

// openedShare returns how much of an idle link of 100 Mbps with a round trip of 3.8 s a window uses after ten of those.
func openedShare(w window) float64 {
	const roundTrip, bytesPerSecond = 3800 * time.Millisecond, 100e6 / 8
	for now := time.Duration(0); now < 10*roundTrip; now += roundTrip {
		size := w.bytes()
		for range size / w.request() {
			w.observe(sample{window: size, sent: now, answered: now + roundTrip, ended: now + roundTrip})
		}
	}
	return float64(w.bytes()) / (bytesPerSecond * roundTrip.Seconds())
}

func TestAWindowFillsALongLinkOfAStatedRateWithinTenRoundTrips(t *testing.T) {
	if share := openedShare(window{rate: 100e6}); share < 0.9 {
		t.Errorf("it uses %.0f%% of the link", 100*share)
	}
}

func TestAWindowFillsALongLinkOfUnknownRateWithinTenRoundTrips(t *testing.T) {
	if share := openedShare(window{}); share < 0.9 {
		t.Errorf("it uses %.0f%% of the link", 100*share)
	}
}

func TestAStatedRateThatIsFourTimesTooHighMakesNoLongerQueue(t *testing.T) {
	l := link{mbps: 25, roundTrip: 2 * time.Second}
	_, _, without := l.carry()
	l.stated = 100e6
	if _, used, queue := l.carry(); used < 0.9 || queue > without+l.roundTrip/20 {
		t.Errorf("it uses %.0f%% of the link, with a queue of %v in the place of %v", 100*used, queue, without)
	}
}
