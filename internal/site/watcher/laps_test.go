package watcher

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/knownissue"
	"kestrel/internal/rpc"
)

// challengeOnCarriers challenges a part that was rejected, and passed some time later. Five carriers have come round every
// 11 s, past cameras with the given delays. The line's last part has the given id.
func challengeOnCarriers(t *testing.T, cameras []time.Duration, passedAfter time.Duration, lastID string) error {
	t.Helper()
	const lap = 11 * time.Second
	start := time.Now().Add(-2 * time.Minute)
	var records []part.Record
	run := func(id string, at time.Duration) {
		for _, delay := range cameras {
			records = append(records, part.Record{ID: id, Time: start.Add(at + delay), Version: "v1"})
		}
	}
	for i := range 25 {
		run(fmt.Sprint("C-", i%5), time.Duration(i)*lap/5)
	}
	run(lastID, 5*lap)
	records = append(records, part.Record{ID: "RED", Time: start, Version: "v1", Reject: true}, part.Record{ID: "RED", Time: start.Add(passedAfter), Version: "v1"})
	agent := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		out := part.TraceWriter{W: w}
		_ = out.Begin(part.Account{})
		_ = out.Block(part.EncodeBlock(part.Header{Node: "p01/lathe/n1"}, records), part.ClockError{})
		_ = out.End(nil)
	})
	search := runSearch{client: rpc.Loopback(agent, ""), track: lathe, named: []linewatch.Check{{Part: "RED", Defective: true}}}
	search.alone = func(_ context.Context, _ string, r *part.Record) (bool, error) {
		return strings.HasPrefix(r.ID, "C-"), nil
	}
	return search.fillAll(t.Context(), slices.Clone(search.named))
}

func TestAChallengeOnCarriersPassesNoMissWhateverPartCameLast(t *testing.T) {
	for _, last := range []string{"C-0", "SAMPLE"} {
		if err := challengeOnCarriers(t, []time.Duration{0}, 11*time.Second, last); rpc.StatusOf(err) != http.StatusBadRequest {
			t.Errorf("after %s: got %v", last, err)
		}
		if err := challengeOnCarriers(t, []time.Duration{0, time.Second}, time.Second, last); err != nil {
			t.Errorf("after %s, with a second camera: got %v", last, err)
		}
	}
}

func TestAChallengeOnCarriersAllowsForADistantCamera(t *testing.T) {
	err := challengeOnCarriers(t, []time.Duration{0, 3 * time.Second}, 3*time.Second, "C-0")
	knownissue.Expect(t, err == nil, "got %v", err)
}
