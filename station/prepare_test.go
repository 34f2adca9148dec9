package station_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kestrel/oip"
	"kestrel/station"
)

// loader is a node whose line has the name shaft, and whose loads end with err.
type loader struct {
	*address
	err   error
	loads atomic.Int64
}

func (*loader) Names() []string                           { return []string{"shaft"} }
func (l *loader) Model(name string) (oip.Inspector, bool) { return l.address, name == "shaft" }

func (l *loader) Load(context.Context, string) error {
	l.loads.Add(1)
	return l.err
}

func TestPrepareWaitsForEveryNodeOfTheLineThatAnswers(t *testing.T) {
	ready := func() *loader { return &loader{address: named("p01/l01/n1")} }
	stranger := &loader{address: named("p01/l02/n1")}
	for name, c := range map[string]struct {
		model string
		// A nil node is dead.
		nodes []*loader
		want  string
	}{
		"all are ready":          {"shaft", []*loader{ready(), ready()}, ""},
		"one is dead":            {"shaft", []*loader{nil, ready()}, ""},
		"one is of another line": {"shaft", []*loader{stranger, ready()}, ""},
		"all are dead":           {"shaft", []*loader{nil, nil}, "no node of the line answers"},
		"one has no slot":        {"shaft", []*loader{ready(), {address: named("p01/l01/n2"), err: errors.New("no slot")}}, "no slot"},
		"the name is misspelt":   {"shfat", []*loader{ready()}, oip.ErrUnknownModel.Error()},
	} {
		t.Run(name, func(t *testing.T) {
			var urls []string
			for _, n := range c.nodes {
				port := oip.Port(n)
				if n == nil {
					port = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
				}
				server := httptest.NewServer(port)
				defer server.Close()
				urls = append(urls, server.URL)
			}
			line, err := station.New(urls, station.Options{Line: "p01/l01", Model: c.model, Timeout: time.Minute})
			if err != nil {
				t.Fatal(err)
			}
			defer line.Close()
			err = line.Prepare(t.Context())
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) || stranger.loads.Load() > 0 {
				t.Fatalf("got %v, want %q; another line's node has had %d loads", err, c.want, stranger.loads.Load())
			}
			_, judged := line.Judge(t.Context(), "A-1", oip.Bytes([]byte("x")))
			if err == nil && judged != nil || errors.Is(judged, oip.ErrUnknownModel) != (c.model != "shaft") {
				t.Errorf("a part then gets %v", judged)
			}
		})
	}
}
