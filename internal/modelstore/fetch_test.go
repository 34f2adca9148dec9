package modelstore

import (
	"bytes"
	"context"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/pki"
)

func status(code int) fault {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(code) }
}

func frozen(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() }

// nearAndFar runs a test with each kind of source: those in the plant, and those across a link.
func nearAndFar(t *testing.T, name string, test func(t *testing.T, kind Source)) {
	for where, kind := range map[string]Source{"relay": {Expected: true}, "neighbour": {}, "far": {Far: true}} {
		t.Run(name+"/"+where, func(t *testing.T) {
			t.Parallel()
			test(t, kind)
		})
	}
}

func TestMovesOnFromABadSource(t *testing.T) {
	for name, c := range map[string]struct {
		fault   fault
		trouble string
	}{
		"404":    {status(http.StatusNotFound), "404"},
		"503":    {status(http.StatusServiceUnavailable), "503"},
		"dead":   {func(http.ResponseWriter, *http.Request, http.Handler) { panic(http.ErrAbortHandler) }, "no source"},
		"frozen": {frozen, "silent"},
		"frozen in mid-stream": {func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			// Over a link each request may be one write, so the stream is that of the model, and not of a request.
			resumed := r.URL.Query().Get("from") != "0" || r.URL.Query().Get("skip") != "0"
			tapped(func(at int, data []byte) []byte {
				if (at > 0 || resumed) && len(data) > 100 {
					<-r.Context().Done()
				}
				return data
			})(w, r, store)
		}, "silent"},
		"frozen at the first chunk": {func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			tapped(func(_ int, data []byte) []byte {
				if len(data) > 100 {
					_ = http.NewResponseController(w).Flush()
					<-r.Context().Done()
				}
				return data
			})(w, r, store)
		}, "silent"},
		"flipped bit": {tapped(func(_ int, data []byte) []byte {
			if data = bytes.Clone(data); len(data) > 100 {
				data[100] ^= 1
			}
			return data
		}), "do not match"},
		"wrong offset": {func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			r.URL.RawQuery = "from=3&to=6&skip=0"
			store.ServeHTTP(w, r)
		}, "do not match"},
		"empty body": {tapped(func(int, []byte) []byte { return nil }), "EOF"},
		"not a store": {func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
			_, _ = w.Write([]byte("<html>Please log in</html>"))
		}, "no source"},
	} {
		nearAndFar(t, name, func(t *testing.T, kind Source) {
			r := newRig(t, 4)
			r.kind = kind
			bad, good, m := r.holder(pki.HQ).inject(c.fault), r.holder(pki.HQ), r.machine(pki.Site)
			m.times.stall = 500 * time.Millisecond
			m.fetch(bad, good).succeeds()

			// With no other source, the trouble shows, and ends when the fault does.
			alone := r.machine(pki.Site)
			alone.times.stall = 500 * time.Millisecond
			var seen atomic.Bool
			must(t, alone.Fetch(t.Context(), r.model, FetchOptions{
				Sources: func() []Source { return alone.sources(bad) },
				Progress: func(_ int64, trouble error) {
					if trouble != nil && strings.Contains(trouble.Error(), c.trouble) {
						seen.Store(true)
						bad.heal()
					}
				},
			}))
			if alone.hasModel(); !seen.Load() {
				t.Errorf("the trouble never said %q", c.trouble)
			}
		})
	}
}

func TestBacksOffUntilCancelled(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	source, m := r.machine(pki.HQ), r.machine(pki.Site)
	start := time.Now()
	f := m.fetch(source)
	m.awaitTrouble("does not have the model")
	eventually(t, "it has asked ten times", func() bool { return source.asked.Load() >= 10 })
	if took := time.Since(start); took < 500*time.Millisecond {
		t.Errorf("ten requests in %v", took)
	}
	f.cancel()
	f.fails(context.Canceled)
}

func TestBacksOffFromASourceThatHasNoMoreToGive(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	source, m := r.holder(pki.Site), r.machine(pki.Site)
	source.flipBit(1)
	start := time.Now()
	m.fetch(source)
	eventually(t, "it has asked ten times", func() bool { return source.asked.Load() >= 10 })
	if took := time.Since(start); took < time.Second {
		t.Errorf("ten requests in %v", took)
	}
}

func TestALinkThatBreaksWithinEveryChunkStillDelivers(t *testing.T) {
	nearAndFar(t, "breaks", func(t *testing.T, kind Source) {
		r := newRig(t, 3)
		r.kind = kind
		source := r.holder(pki.HQ).inject(tapped(func(_ int, data []byte) []byte { return data[:min(len(data), chunkSize/3)] }))
		r.machine(pki.Site).fetch(source).succeeds()
	})
}

func TestALinkThatBreaksWithinEveryRequestStillDelivers(t *testing.T) {
	nearAndFar(t, "breaks", func(t *testing.T, kind Source) {
		r := newRig(t, 1)
		r.kind = kind
		source := r.holder(pki.HQ).inject(tapped(func(_ int, data []byte) []byte { return data[:min(len(data), minRequest*2/3)] }))
		r.machine(pki.Site).fetch(source).succeeds()
	})
}

func TestOnlyTheRestCrossesAfterARestart(t *testing.T) {
	t.Parallel()
	r := newRig(t, 10)
	source, m := r.holder(pki.HQ), r.machine(pki.Site)
	source.stallAfter(9)
	f := m.fetch(source)
	m.awaitChunks(9)
	f.cancel()
	f.fails(context.Canceled)
	m.flipBit(2) // as if a power cut had lost a write

	m.open(m.dir)
	if m.Has(r.model.Digest) {
		t.Fatal("a partial download counts as held")
	}
	second := r.holder(pki.HQ)
	m.fetch(second).succeeds()
	second.sentAbout(2)
	m.open(m.dir)
	m.hasModel()
}

func TestAChainPassesChunksOnAsTheyArrive(t *testing.T) {
	t.Parallel()
	r := newRig(t, 6)
	hq := r.holder(pki.HQ)
	release := hq.stallAfter(3)
	var fetches []fetching
	last := hq
	for range 5 {
		m := r.machine(pki.Site)
		fetches, last = append(fetches, m.fetch(last)), m
	}
	last.awaitChunks(3)
	release()
	for _, f := range fetches {
		f.succeeds()
	}
	hq.sentAbout(6)
}

func TestAWaitingRelayIsNotTakenForFrozenOrSlow(t *testing.T) {
	t.Parallel()
	r := newRig(t, 12)
	hq, other, relay, m := r.holder(pki.HQ), r.holder(pki.HQ), r.machine(pki.Site), r.machine(pki.Site)
	release := hq.stallAfter(1)
	relay.fetch(hq)
	relay.awaitChunks(1)
	m.times.stall, m.times.window = 3*time.Second, 2*time.Second
	f := m.fetch(relay, other)
	time.Sleep(4500 * time.Millisecond)
	release()
	f.succeeds()
	other.sentAbout(0)
}

func TestARelayThatHearsNothingLetsItsReadersGo(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	hq, relay := r.holder(pki.HQ), r.machine(pki.Site)
	hq.stallAfter(1)
	relay.times.dead = 200 * time.Millisecond
	relay.fetch(hq)
	relay.awaitChunks(1)
	r.machine(pki.Site).fetch(relay, r.holder(pki.HQ)).succeeds()
}

// Each store first gets a few chunks and is stopped, so that all have the manifest and are downloading when they are asked.
func TestStoresThatListEachOtherDoNotWaitInARing(t *testing.T) {
	for name, size := range map[string]int{"two": 2, "three": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 8)
			first, hq := r.holder(pki.HQ), r.holder(pki.HQ)
			var ring []*machine
			for range size {
				m := r.machine(pki.Site)
				first.stallAfter(2)
				f := m.fetch(first)
				m.awaitChunks(2)
				f.cancel()
				f.fails(context.Canceled)
				ring = append(ring, m)
			}
			var fetches []fetching
			for i, m := range ring {
				sources := m.sources(ring[(i+1)%size])
				sources[0].Expected = false
				if i == 0 {
					sources = append(sources, m.sources(hq)...)
				}
				fetches = append(fetches, m.fetchFrom(func() []Source { return sources }))
			}
			for _, f := range fetches {
				f.succeeds()
			}
			hq.sentAbout(6)
		})
	}
}

func TestTurnsToABetterSourceOnceItIsListed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 6)
	better, worse, m := r.holder(pki.Site), r.holder(pki.HQ), r.machine(pki.Site)
	worse.stallAfter(2)
	var listed atomic.Pointer[[]Source]
	listed.Store(new(m.sources(worse)))
	f := m.fetchFrom(func() []Source { return *listed.Load() })
	m.awaitChunks(2)
	listed.Store(new(m.sources(better, worse)))
	f.succeeds()
	better.sentAbout(4)
}

func TestReadersStayWithARelayThatHasYetToGetTheManifest(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	hq, other, relay, m := r.holder(pki.HQ), r.holder(pki.HQ), r.machine(pki.Site), r.machine(pki.Site)
	slow, arrive := context.WithCancel(t.Context())
	hq.inject(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
		<-slow.Done()
		store.ServeHTTP(w, r)
	})
	relay.fetch(hq)
	eventually(t, "the relay has begun", func() bool { return hq.asked.Load() > 0 })
	f := m.fetch(relay, other)
	eventually(t, "the relay has been asked again", func() bool { return relay.asked.Load() > 2 })
	arrive()
	f.succeeds()
	other.sentAbout(0)
}

func TestLeavesASourceThatIsNoLongerListed(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	first, second, m := r.holder(pki.HQ), r.holder(pki.HQ), r.machine(pki.Site)
	first.stallAfter(1)
	var listed atomic.Pointer[machine]
	f := m.fetchFrom(func() []Source {
		if source := listed.Load(); source != nil {
			return m.sources(source)
		}
		return nil
	})
	m.awaitTrouble("no source")
	listed.Store(first)
	m.awaitChunks(1)
	listed.Store(second)
	f.succeeds()
	second.sentAbout(3)
}

// trickle sends a stream a few bytes at a time, so that it is never silent and never done.
type trickle struct{ http.ResponseWriter }

func (w trickle) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w trickle) Write(data []byte) (int, error) {
	for i := range data {
		_, _ = w.ResponseWriter.Write(data[i : i+1])
		if err := http.NewResponseController(w.ResponseWriter).Flush(); err != nil {
			return i, err
		}
		time.Sleep(5 * time.Millisecond)
	}
	return len(data), nil
}

func TestLeavesASlowSource(t *testing.T) {
	nearAndFar(t, "trickle", func(t *testing.T, kind Source) {
		r := newRig(t, 4)
		r.kind = kind
		slow := r.holder(pki.HQ).inject(func(w http.ResponseWriter, r *http.Request, store http.Handler) {
			if strings.HasSuffix(r.URL.Path, "/chunks") {
				w = trickle{w}
			}
			store.ServeHTTP(w, r)
		})
		m := r.machine(pki.Site)
		m.times.window = 200 * time.Millisecond
		if kind.Far {
			m.times.stall = 3 * time.Second // it waits this long for what is on its way
		}
		m.fetch(slow, r.holder(pki.HQ)).succeeds()
	})
}

func TestADamagedSourcePassesNothingWrongOn(t *testing.T) {
	t.Parallel()
	r := newRig(t, 6)
	hq, agent, m := r.holder(pki.HQ), r.holder(pki.Site), r.machine(pki.Site)
	agent.flipBit(3)
	f := m.fetch(agent)
	m.awaitTrouble("lacks the next chunk")
	agent.sentAbout(3)
	if agent.Has(r.model.Digest) {
		t.Fatal("the source still claims the model")
	}
	agent.fetch(hq).succeeds()
	hq.sentAbout(1)
	f.succeeds()
}

func TestAFullDisk(t *testing.T) {
	t.Parallel()
	r := newRig(t, 6)
	hq, m := r.holder(pki.HQ), r.machine(pki.Site)

	m.disk.free = func(string) (int64, error) { return r.model.Size, nil }
	m.fetch(hq).fails(ErrDiskFull)
	m.awaitTrouble("MB free")
	hq.sentAbout(0)

	m.disk = realDisk()
	m.disk.writeAt = func(f *os.File, data []byte, offset int64) (int, error) {
		if offset < 4*chunkSize {
			return f.WriteAt(data, offset)
		}
		n, _ := f.WriteAt(data[:100], offset)
		return n, &os.PathError{Op: "write", Path: f.Name(), Err: syscall.ENOSPC}
	}
	m.fetch(hq).fails(ErrDiskFull)

	m.disk = realDisk()
	second := r.holder(pki.HQ)
	m.fetch(second).succeeds()
	second.sentAbout(2)
}

func TestConcurrentFetchesShareOneDownload(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	hq, m := r.holder(pki.HQ), r.machine(pki.Site)
	for _, f := range []fetching{m.fetch(hq), m.fetch(hq), m.fetch(hq)} {
		f.succeeds()
	}
	hq.sentAbout(4)
}

func TestAnExpectedSourceHoldsARequestThatComesEarly(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	hq, relay, m := r.holder(pki.HQ), r.machine(pki.Site), r.machine(pki.Site)
	relay.times.grace = patience
	sources := m.sources(relay, hq)
	f := m.fetchFrom(func() []Source { return sources })
	eventually(t, "the relay has been asked", func() bool { return relay.asked.Load() > 0 })
	relay.fetch(hq).succeeds()
	f.succeeds()
	if hq.sentAbout(4); relay.asked.Load() != 2 {
		t.Errorf("the relay was asked %d times", relay.asked.Load())
	}
}

func TestReadersStayWithARelayThatChangesItsSource(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	first, second, relay, m := r.holder(pki.HQ), r.holder(pki.HQ), r.machine(pki.Site), r.machine(pki.Site)
	relay.times.grace = patience
	first.stallAfter(2)
	var listed atomic.Pointer[[]Source]
	listed.Store(new(relay.sources(first)))
	relay.fetchFrom(func() []Source { return *listed.Load() })
	relay.awaitChunks(2)
	f := m.fetch(relay, second)
	m.awaitChunks(2)
	listed.Store(new([]Source))
	relay.awaitTrouble("no source")
	listed.Store(new(relay.sources(second)))
	f.succeeds()
	second.sentAbout(2)
}

func TestAModelThatCannotBeSyncedIsNotHeld(t *testing.T) {
	t.Parallel()
	r := newRig(t, 6)
	hq, m := r.holder(pki.HQ), r.machine(pki.Site)
	release := hq.stallAfter(3)
	f := m.fetch(hq)
	m.awaitChunks(2)
	must(t, os.Remove(m.folder(r.model.Digest).manifest())) // only the sync opens it again
	release()
	f.fails(os.ErrNotExist)
	if m.Has(r.model.Digest) {
		t.Error("the store holds the model")
	}
}

func TestADownloadNoticesThatItsFilesWereDeletedToMakeRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, 6)
	hq, m := r.holder(pki.HQ), r.machine(pki.Site)
	release := hq.stallAfter(3)
	f := m.fetch(hq)
	m.awaitChunks(2)
	f.cancel()
	f.fails(context.Canceled)
	release()
	must(t, os.Remove(m.weights()))
	m.fetch(hq).succeeds()
}

// After a failed sync, Linux keeps the bytes in its cache as if they were written, and the next sync succeeds.
func TestAFetchWritesAgainWhatAnEarlierOneHasLeft(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	m := r.holder(pki.HQ)
	must(t, os.Remove(m.folder(r.model.Digest).sealPath()))
	m.open(m.dir)
	var written atomic.Int64
	m.disk.writeAt = func(f *os.File, data []byte, offset int64) (int, error) {
		written.Add(int64(len(data)))
		return f.WriteAt(data, offset)
	}
	m.disk.free = func(string) (int64, error) { return 0, nil }
	m.fetch().succeeds()
	if written.Load() <= r.model.Size {
		t.Errorf("%d bytes were written for the manifest and a model of %d", written.Load(), r.model.Size)
	}
}
