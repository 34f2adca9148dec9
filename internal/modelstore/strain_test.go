package modelstore

import (
	"errors"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/pki"
)

// hangingDisk returns a machine whose disk takes a few writes, and no more until release is called.
func (r *rig) hangingDisk() (m *machine, release func()) {
	m, released := r.machine(pki.Site), make(chan struct{})
	var writes atomic.Int32
	m.times.strain = 200 * time.Millisecond
	m.disk.writeAt = func(f *os.File, data []byte, offset int64) (int, error) {
		if writes.Add(1) > 4 {
			select {
			case <-released:
			case <-r.t.Context().Done():
			}
		}
		return f.WriteAt(data, offset)
	}
	return m, func() { close(released) }
}

func (r *rig) reader() *machine {
	m := r.machine(pki.Site)
	m.times.strain = 500 * time.Millisecond
	return m
}

func TestNobodyWaitsForARelayThatItsOwnDiskHoldsBack(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	agent := r.holder(pki.HQ)
	relay, _ := r.hangingDisk()
	relay.times.dead = time.Hour
	relay.fetch(agent)
	relay.awaitChunks(1)
	child, grandchild, unused := r.reader(), r.reader(), r.holder(pki.HQ)
	first := child.fetch(relay, agent)
	child.awaitChunks(1)
	grandchild.fetch(child, unused).succeeds()
	first.succeeds()
	unused.sentAbout(0)
}

func TestASlowRelayIsWaitedForUntilAnotherSourceHasTheModel(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	relay, _ := r.hangingDisk()
	relay.times.dead = time.Hour
	relay.fetch(r.holder(pki.HQ))
	relay.awaitChunks(1)
	m, late := r.reader(), r.machine(pki.Site)
	m.times.stall = 3 * time.Second
	f := m.fetch(relay, late)
	eventually(t, "the other source has refused", func() bool { return late.asked.Load() > 0 })
	late.publish()
	f.succeeds()
}

func TestTheOnlySourceIsKeptHoweverSlow(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	relay, release := r.hangingDisk()
	relay.fetch(r.holder(pki.HQ))
	relay.awaitChunks(1)
	f := r.reader().fetch(relay)
	eventually(t, "the relay knows that it is slow", func() bool { return relay.lookup(r.model.Digest).strain.limit.Load() != 0 })
	release()
	f.succeeds()
}

func TestAReaderThatIsAsBusyStaysWithItsRelay(t *testing.T) {
	relay, agent := Source{Addr: "relay", Expected: true}, Source{Addr: "agent", Expected: true}
	for idle, want := range map[bool]error{true: errDisplaced, false: nil} {
		d := &download{s: &Store{times: defaultTimes()}, records: records{}, options: FetchOptions{Sources: func() []Source { return []Source{relay, agent} }}}
		d.idle.Store(idle)
		c := &call{Source: relay}
		c.waits.Add(1)
		c.limit.Store(20e6)
		if got := d.reasonToLeave(c, &rateMeter{}); !errors.Is(got, want) {
			t.Errorf("a reader that is idle (%t) leaves for %v", idle, got)
		}
	}
}

func TestWhenAMachineHoldsItsOwnDownloadBack(t *testing.T) {
	for name, c := range map[string]struct {
		share, rate float64
		was         bool
		want        uint64
	}{
		"a slow disk":                  {1, 1e6, false, 1e6},
		"one that hangs":               {1, 0, false, 1},
		"a slow link":                  {0.1, 1e6, true, 0},
		"a disk that fills the port":   {1, 100e6, false, 0},
		"a busy moment":                {0.6, 12e6, false, 0},
		"a quiet moment of a slow one": {0.6, 12e6, true, 12e6},
	} {
		if got := limitOf(c.share, c.rate, c.was); got != c.want {
			t.Errorf("%s: got %d", name, got)
		}
	}
}

// Such a reader skips the limit in a wait frame, and stays with any source that sends those.
func TestARelayThatIsHeldBackLetsAReaderOfRelease5Go(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	relay, _ := r.hangingDisk()
	relay.times.dead = time.Hour
	relay.fetch(r.holder(pki.HQ))
	eventually(t, "the relay knows that it is slow", func() bool {
		e := relay.lookup(r.model.Digest)
		return e != nil && e.strain.limit.Load() != 0
	})
	relay.inject(func(w http.ResponseWriter, req *http.Request, store http.Handler) {
		req.URL.RawQuery = strings.ReplaceAll(req.URL.RawQuery, "&limit=true", "")
		store.ServeHTTP(w, req)
	})
	old := r.machine(pki.Site) // it never measures itself, and so heeds no limit
	old.times.stall, old.times.strain = time.Second, time.Hour
	old.fetch(relay, r.holder(pki.HQ)).succeeds()
}
