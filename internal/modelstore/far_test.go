package modelstore

import (
	"fmt"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"kestrel/internal/pki"
	"kestrel/internal/rpc"
)

// distant holds each request for a round trip, as a long link with no queue would. It notes the most that it held at once.
type distant struct {
	mu         sync.Mutex
	held, most int
	// refuseAbove, if set, is how many connections it bears.
	refuseAbove int
}

func (d *distant) serve(w http.ResponseWriter, r *http.Request, store http.Handler) {
	d.mu.Lock()
	refused := d.refuseAbove > 0 && d.held >= d.refuseAbove
	if !refused {
		d.held++
		d.most = max(d.most, d.held)
	}
	d.mu.Unlock()
	if refused {
		panic(http.ErrAbortHandler)
	}
	time.Sleep(300 * time.Millisecond)
	d.mu.Lock()
	d.held--
	d.mu.Unlock()
	store.ServeHTTP(w, r)
}

func TestALongLinkIsFilledWithManyConnectionsAndCrossedOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, 32)
	r.kind = Source{Far: true}
	var link distant
	hq := r.holder(pki.HQ).inject(link.serve)
	r.machine(pki.Site).fetch(hq).succeeds()
	hq.sentAbout(32)
	if link.most < 8 || link.most > rpc.MaxConnections {
		t.Errorf("%d requests were under way at once", link.most)
	}
}

func TestAProxyThatAllowsFewConnectionsIsNoReasonToLeaveASource(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	r.kind = Source{Far: true}
	link := distant{refuseAbove: 3}
	hq, other := r.holder(pki.HQ).inject(link.serve), r.holder(pki.HQ)
	r.machine(pki.Site).fetch(hq, other).succeeds()
	hq.sentAbout(2)
	other.sentAbout(0)
}

func TestLeavingAFarSourceWastesNothingThatIsOnItsWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 16)
	r.kind = Source{Far: true}
	first, second, m := r.holder(pki.HQ).inject(new(distant).serve), r.holder(pki.HQ), r.machine(pki.Site)
	var listed atomic.Pointer[machine]
	listed.Store(first)
	f := m.fetchFrom(func() []Source { return m.sources(listed.Load()) })
	m.awaitChunks(1)
	listed.Store(second)
	f.succeeds()
	first.sent.Add(second.sent.Load())
	first.sentAbout(16)
}

func TestRequestsCoverEveryWantedByteOnceHoweverTheyBreak(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		m, lacking := &manifest{}, map[string]bool{}
		var wanted []int
		for i, size := range rapid.SliceOfN(rapid.IntRange(1, 9), 1, 9).Draw(t, "sizes") {
			m.chunks = append(m.chunks, chunk{piece: piece{Len: size}})
			if rapid.Bool().Draw(t, "wanted") {
				wanted = append(wanted, i)
				for at := range size {
					lacking[fmt.Sprint(i, at)] = true
				}
			}
		}
		for w := newWants(m, wanted); !w.empty(); {
			taken, _ := w.take(rapid.IntRange(1, 30).Draw(t, "most"))
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "/?"+w.query(taken), nil)
			served, err := readSpans(request.URL.Query(), m)
			if err != nil || fmt.Sprint(served) != fmt.Sprint(taken) {
				t.Fatalf("asked for %v, and would get %v, %v", taken, served, err)
			}
			for arriving := rapid.IntRange(1, 30).Draw(t, "arriving"); arriving > 0 && len(taken) > 0; arriving-- {
				s := &taken[0]
				if !lacking[fmt.Sprint(s.chunk, s.from)] {
					t.Fatalf("%v came needlessly", s)
				}
				delete(lacking, fmt.Sprint(s.chunk, s.from))
				s.from++
				if s.from == s.to {
					taken = taken[1:]
				}
			}
			w.giveBack(taken...)
		}
		if len(lacking) > 0 {
			t.Fatalf("never asked for %v", lacking)
		}
	})
}

func TestADownloadKeepsAFarSourceWhileItsWindowOpens(t *testing.T) {
	const roundTrip = 3800 * time.Millisecond
	replicas := []Source{{Addr: "first", Far: true, RoundTrip: roundTrip}, {Addr: "second", Far: true, RoundTrip: roundTrip}}
	d := &download{s: &Store{times: defaultTimes()}, records: records{}, options: FetchOptions{Sources: func() []Source { return replicas }}}
	c := &call{Source: replicas[0], window: &d.records.of(replicas[0]).window}
	// The source answers every request in one round trip, so only the window holds it back.
	period := farFactor * (d.s.times.window + roundTrip)
	for now := time.Duration(0); now < period; now += roundTrip {
		size := c.window.bytes()
		for range size / c.window.request() {
			c.observe(sample{window: size, sent: now, answered: now + roundTrip, ended: now + roundTrip})
		}
		c.bytes.Add(int64(size))
	}
	if reason := d.reasonToLeave(c, &rateMeter{since: time.Now().Add(-period)}); reason != nil {
		t.Errorf("after %d bytes it leaves the source: %v", c.bytes.Load(), reason)
	}
}

func TestAVeryLongLinkGetsItsFirstConnectionsWhileTheManifestIsOnItsWay(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	var connected sync.WaitGroup
	connected.Add(earlyConnections)
	hq := r.holder(pki.HQ).inject(func(w http.ResponseWriter, req *http.Request, store http.Handler) {
		if req.Method == http.MethodHead {
			connected.Done()
		}
		connected.Wait()
		store.ServeHTTP(w, req)
	})
	agent := r.machine(pki.Site)
	agent.fetchFrom(func() []Source {
		return []Source{{Addr: hq.addr, Client: agent.client, Far: true, RoundTrip: time.Second}}
	}).succeeds()
	hq.sentAbout(2)
}
