package traffic_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"math"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/internal/lab/traffic"
	"kestrel/internal/pki"
	"kestrel/oip"
)

// judge rejects every defective part. Until its gate closes, it answers none.
type judge struct {
	gate  chan struct{}
	asked atomic.Int64
}

func (*judge) Serving() (string, bool) { return "v1", true }

func (j *judge) Judge(_ context.Context, part string, image oip.Tensor) (oip.Verdict, error) {
	j.asked.Add(1)
	if j.gate != nil {
		<-j.gate
	}
	return oip.Verdict{Part: part, Version: "v1", Epoch: 3, Node: "p01/l01/n1", Reject: image.Data[0] == 'D'}, nil
}

func oneLine(t *testing.T, j *judge) traffic.Options {
	node := httptest.NewServer(oip.Handler(j))
	t.Cleanup(node.Close)
	options := traffic.Defaults()
	options.Rate = 200
	options.Plants = []traffic.Plant{{ID: "p01", Lines: []traffic.Line{{ID: "p01/l01", Nodes: []traffic.Node{{ID: "p01/l01/n1", URL: node.URL}}}}}}
	return options
}

// agents gives the plant one site agent that takes labels and one that never does.
func agents(t *testing.T, options *traffic.Options, take func([]traffic.Label) (status int)) {
	dir := t.TempDir()
	authority, err := pki.NewAuthority()
	must(t, err)
	must(t, authority.Issue(dir, pki.AgentName("p01", 1)))
	identity, err := pki.Load(dir)
	must(t, err)
	for _, works := range []bool{false, true} {
		agent := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			var body struct{ Labels []traffic.Label }
			if !works || r.URL.Path != "/v1/labels" || pki.BearerToken(r.Header) != "secret" || json.NewDecoder(r.Body).Decode(&body) != nil {
				w.WriteHeader(http.StatusServiceUnavailable)
				return
			}
			w.WriteHeader(take(body.Labels))
		}))
		agent.Listener = tls.NewListener(agent.Listener, identity.ServerTLS())
		agent.Start()
		t.Cleanup(agent.Close)
		options.Plants[0].Agents = append(options.Plants[0].Agents, "https://"+agent.Listener.Addr().String())
	}
	options.CA, options.Plants[0].LabelToken = filepath.Join(dir, pki.CAFile), "secret"
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// runUntil returns the record of a run that ends once done says so.
func runUntil(t *testing.T, options traffic.Options, meter *traffic.Meter, done func() bool) []traffic.Event {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() {
		for ctx.Err() == nil && !done() {
			time.Sleep(5 * time.Millisecond)
		}
		cancel()
	}()
	var record bytes.Buffer
	recorder := traffic.NewRecorder(&record)
	must(t, traffic.Run(ctx, options, recorder.Observer(), meter.Observer()))
	must(t, recorder.Flush())
	if errors.Is(ctx.Err(), context.DeadlineExceeded) {
		t.Fatalf("the run never got there: %s", meter.Total())
	}
	var events []traffic.Event
	for line := range bytes.Lines(record.Bytes()) {
		var event traffic.Event
		must(t, json.Unmarshal(line, &event))
		events = append(events, event)
	}
	return events
}

func TestShapedDefectsKeepTheirRate(t *testing.T) {
	options := oneLine(t, &judge{})
	options.Rate, options.DefectRate = 1000, 0.5
	options.Occurs = func(part string) bool { return part[len(part)-1] == '7' }
	meter := &traffic.Meter{}
	var defects int64
	for _, event := range runUntil(t, options, meter, func() bool { return meter.Total().Parts >= 300 }) {
		if p := event.Part; p != nil && p.Defective {
			defects++
			if !options.Occurs(p.ID) {
				t.Errorf("%s is defective", p.ID)
			}
		}
	}
	if parts := meter.Total().Parts; defects < parts/4 || defects > parts*3/4 {
		t.Errorf("%d of %d parts are defective", defects, parts)
	}
}

func TestLabelsFollowVerdictsLateAndTellTheTruth(t *testing.T) {
	options := oneLine(t, &judge{})
	options.DefectRate = 0.5
	options.Rejects, options.Passes = traffic.Labelling{Share: 1, Delay: 300 * time.Millisecond}, traffic.Labelling{}
	var taken sync.Map
	agents(t, &options, func(labels []traffic.Label) int {
		for _, label := range labels {
			taken.Store(label, true)
		}
		return http.StatusOK
	})
	var meter traffic.Meter
	parts := map[string]*traffic.Part{}
	var acknowledged []*traffic.Labels
	for _, event := range runUntil(t, options, &meter, func() bool { return meter.Total().Labels >= 20 }) {
		switch {
		case event.Part != nil:
			parts[event.Part.ID] = event.Part
		case event.Labels != nil && event.Labels.Error == "":
			acknowledged = append(acknowledged, event.Labels)
		case event.Attempt != nil && event.Attempt.Error == "":
			if a := event.Attempt; a.Reject != a.Defective || a.Node != "p01/l01/n1" || a.Epoch != 3 || a.Received < a.Sent {
				t.Errorf("attempt %+v", a)
			}
		}
	}
	if len(acknowledged) == 0 || int64(len(parts)) != meter.Total().Parts {
		t.Fatalf("the record has %d batches and %d parts; the meter says %s", len(acknowledged), len(parts), meter.Total())
	}
	for _, batch := range acknowledged {
		for _, label := range batch.Labels {
			_, saved := taken.Load(label)
			if part := parts[label.Part]; !saved || !part.Reject || !label.Defective || label.Line != "l01" || batch.Sent-part.Done < options.Rejects.Delay {
				t.Errorf("label %+v (saved: %v) of part %+v", label, saved, part)
			}
		}
	}
}

func TestLabelsReachAnAgentThatIsSlowerThanTheFirstTimeout(t *testing.T) {
	t.Parallel()
	options := oneLine(t, &judge{})
	options.Rate, options.Passes = 20, traffic.Labelling{Share: 1}
	agents(t, &options, func([]traffic.Label) int {
		time.Sleep(3100 * time.Millisecond)
		return http.StatusOK
	})
	var meter traffic.Meter
	runUntil(t, options, &meter, func() bool { return meter.Total().Labels > 0 })
}

func TestPartsKeepComingWhileTheNodeIsStuck(t *testing.T) {
	stuck := &judge{gate: make(chan struct{})}
	options := oneLine(t, stuck)
	options.Rate = 100
	var meter traffic.Meter
	events := runUntil(t, options, &meter, func() bool {
		if stuck.asked.Load() < 12 {
			return false
		}
		close(stuck.gate)
		return true
	})
	var first *traffic.Part
	for _, event := range events {
		if event.Part != nil && (first == nil || event.Part.Due < first.Due) {
			first = event.Part
		}
	}
	// At 100 parts a second, the first was due 110 ms before the twelfth.
	if first.Latency() < 110*time.Millisecond || !first.Late && first.Error == "" {
		t.Errorf("the first part does not show the stall: %+v", first)
	}
}

func TestMeterPercentilesAndLaps(t *testing.T) {
	var meter traffic.Meter
	for ms := range time.Duration(100) {
		meter.Observer().Part(traffic.Part{Done: (ms + 1) * time.Millisecond, Verdict: traffic.Verdict{Version: "v1"}, Defective: ms < 3})
	}
	meter.Observer().Part(traffic.Part{Done: time.Hour, Defective: true, Error: "no verdict"})
	s := meter.Lap()
	if s.Parts != 101 || s.Unjudged != 1 || s.Escaped != 3 || s.Versions["v1"] != 100 || s.Max != 100*time.Millisecond ||
		s.P50 < 50*time.Millisecond || s.P50 > 53*time.Millisecond || s.P99 < 99*time.Millisecond {
		t.Errorf("got %+v", s)
	}
	if meter.Lap().Parts != 0 || meter.Total().Parts != 101 {
		t.Error("a lap must reset itself and leave the total")
	}
}

func TestBadOptionsAreRefused(t *testing.T) {
	for name, spoil := range map[string]func(*traffic.Options){
		"no rate":  func(o *traffic.Options) { o.Rate = 0 },
		"NaN":      func(o *traffic.Options) { o.DefectRate = math.NaN() },
		"no image": func(o *traffic.Options) { o.ImageSize = 0 },
		"no lines": func(o *traffic.Options) { o.Plants = nil },
		"no nodes": func(o *traffic.Options) { o.Plants[0].Lines[0].Nodes = nil },
	} {
		options := oneLine(t, &judge{})
		spoil(&options)
		if traffic.Run(t.Context(), options) == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}

func TestARefusedBatchIsNotSentAgain(t *testing.T) {
	options := oneLine(t, &judge{})
	options.Rejects, options.Passes = traffic.Labelling{Share: 1}, traffic.Labelling{Share: 1}
	var taken sync.Map
	var batches atomic.Int64
	agents(t, &options, func(labels []traffic.Label) int {
		if _, again := taken.LoadOrStore(labels[0], true); again {
			t.Errorf("%v came again", labels[0])
		}
		batches.Add(1)
		return http.StatusConflict
	})
	var meter traffic.Meter
	runUntil(t, options, &meter, func() bool { return batches.Load() >= 3 })
	if got := meter.Total(); got.Labels != 0 {
		t.Errorf("refused labels pass for acknowledged: %s", got)
	}
}
