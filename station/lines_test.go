package station_test

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/oip"
	"kestrel/station"
)

// address is where a node with a name answers. Another may take its place.
type address struct {
	name atomic.Value
	// work is done for each part, one part at a time.
	work   func(part string)
	turn   sync.Mutex
	judged atomic.Int64
}

func named(name string) *address {
	a := &address{}
	a.name.Store(name)
	return a
}

func (a *address) Inspect(_ context.Context, part oip.Part) (oip.Verdict, error) {
	a.judged.Add(1)
	if a.work != nil {
		a.turn.Lock()
		defer a.turn.Unlock()
		a.work(part.ID)
	}
	return oip.Verdict{Part: part.ID, Version: "v1", Node: a.name.Load().(string)}, nil
}

func (a *address) Refused(int)             {}
func (a *address) Serving() (string, bool) { return "v1", true }

func (a *address) Describe() oip.Description {
	return oip.Description{Node: a.name.Load().(string)}
}

func connect(t testing.TB, options station.Options, addresses ...*address) *station.Line {
	t.Helper()
	var urls []string
	for _, a := range addresses {
		server := httptest.NewServer(oip.Port(a))
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	options.Line = cmp.Or(options.Line, "p01/l01")
	line, err := station.New(urls, options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(line.Close)
	return line
}

func TestOnlyTheStationCanSayWhichLineIsItsOwn(t *testing.T) {
	if _, err := station.New([]string{"http://10.1.2.3:8000"}, station.Options{}); err == nil || !strings.Contains(err.Error(), "Options.Line") {
		t.Errorf("without a line: %v", err)
	}
	wantOnlyLine1(t, connect(t, station.Options{Line: "l01", Deadline: time.Minute}, named("p01/l02/n1"), named("p01/l02/n2"), named("p01/l01/n2")))
}

func wantOnlyLine1(t *testing.T, line *station.Line) {
	t.Helper()
	for range 12 {
		if v := judge(t, line, 1); v.Line() != "p01/l01" {
			t.Fatalf("%s judged a part", v.Node)
		}
	}
}

func TestAnAddressThatPassesToAnotherLineGivesNoVerdicts(t *testing.T) {
	stays, passes := named("p01/l01/n1"), named("p01/l01/n2")
	line := connect(t, patient, stays, passes)
	judge(t, line, 1)
	passes.name.Store("p01/l02/n1")
	if wantOnlyLine1(t, line); passes.judged.Load() > 0 {
		t.Error("the other line's node scored and recorded a part")
	}
}

// BenchmarkLateParts sends 320 parts at 40 a second to nodes that take so many milliseconds for each, one at a time.
func BenchmarkLateParts(b *testing.B) {
	for _, takes := range [][]int{{30, 30, 30}, {30, 30, 90}, {20, 90}, {65, 65, 65}, {30, 30, 30, 200, 200}} {
		b.Run(fmt.Sprint(takes), func(b *testing.B) {
			var nodes []*address
			for i, ms := range takes {
				nodes = append(nodes, named(fmt.Sprint("p01/l01/n", i)))
				nodes[i].work = func(string) { time.Sleep(time.Duration(ms) * time.Millisecond) }
			}
			line := connect(b, station.Options{}, nodes...)
			var late atomic.Int64
			for b.Loop() {
				var parts sync.WaitGroup
				tick := time.Tick(25 * time.Millisecond)
				for i := range 320 {
					<-tick
					parts.Go(func() {
						began := time.Now()
						if _, err := line.Judge(b.Context(), strconv.Itoa(i), oip.Bytes([]byte("x"))); err != nil || time.Since(began) > 80*time.Millisecond {
							late.Add(1)
						}
					})
				}
				parts.Wait()
			}
			b.ReportMetric(float64(late.Load())/float64(b.N), "late")
		})
	}
}

func TestAnotherServersRefusalIsNotTheFramesFault(t *testing.T) {
	stranger := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"error": "there is no model called inspect"}`, http.StatusBadRequest)
	}))
	defer stranger.Close()
	own := httptest.NewServer(oip.Port(named("p01/l01/n1")))
	defer own.Close()
	line, err := station.New([]string{stranger.URL, own.URL}, station.Options{Line: "p01/l01", Deadline: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	wantOnlyLine1(t, line)
}

func TestConnectionsThatAFirewallHasForgottenCostNoPart(t *testing.T) {
	var forgotten atomic.Bool
	var early sync.Map
	var together sync.WaitGroup
	together.Add(2)
	port := oip.Port(named("p01/l01/n1"))
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !forgotten.Load() {
			early.Store(r.RemoteAddr, true)
			together.Done()
			together.Wait()
		} else if _, lost := early.Load(r.RemoteAddr); lost {
			<-t.Context().Done()
			return
		}
		port.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	line, err := station.New([]string{server.URL}, station.Options{Line: "p01/l01"})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	var first sync.WaitGroup
	for range 2 {
		first.Go(func() { _, _ = line.Judge(t.Context(), "A", oip.Bytes([]byte("x"))) })
	}
	first.Wait()
	forgotten.Store(true)
	judge(t, line, 2)
}

// masking is a node whose version returns more than an answer may hold.
type masking struct{ *address }

func (m masking) Inspect(ctx context.Context, part oip.Part) (oip.Verdict, error) {
	v, err := m.address.Inspect(ctx, part)
	masks := oip.Tensor{Name: "masks", Datatype: "UINT8", Shape: []int64{oip.MaxBody}, Data: make([]byte, oip.MaxBody)}
	return v.WithOutputs(masks), err
}

func TestAVersionWithHugeOutputsStopsNoGoStation(t *testing.T) {
	server := httptest.NewServer(oip.Port(masking{named("p01/l01/n1")}))
	defer server.Close()
	line, err := station.New([]string{server.URL}, station.Options{Line: "p01/l01", Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer line.Close()
	if v, err := line.Judge(t.Context(), "A", oip.Bytes([]byte("x"))); err != nil || len(v.Outputs()) > 0 {
		t.Errorf("got %d outputs, %v", len(v.Outputs()), err)
	}
}
