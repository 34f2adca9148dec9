package watcher

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plant/linewatch"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

// challengeOnCarriers challenges a part that was rejected, and passed some time later. Five carriers have come round every
// 11 s, past cameras with the given delays. The line's last part has the given id.
func challengeOnCarriers(t *testing.T, cameras []time.Duration, passedAfter time.Duration, lastID string, changes ...func(*runSearch)) error {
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
	return challengeAmong(t, records, start, passedAfter, func(id string) bool { return strings.HasPrefix(id, "C-") }, changes...)
}

// challengeAmong challenges a part that was rejected at start, and passed some time later. The ledger knows of the laps of the
// ids that are alone.
func challengeAmong(t *testing.T, records []part.Record, start time.Time, passedAfter time.Duration, alone func(id string) bool, changes ...func(*runSearch)) error {
	t.Helper()
	records = append(records, part.Record{ID: "RED", Time: start, Version: "v1", Reject: true}, part.Record{ID: "RED", Time: start.Add(passedAfter), Version: "v1"})
	return challengeOver(t, map[time.Duration][]part.Record{0: records}, alone, changes...)
}

// challengeOver challenges the part RED. The records are listed by how far their node's clock is ahead.
func challengeOver(t *testing.T, byClock map[time.Duration][]part.Record, alone func(id string) bool, changes ...func(*runSearch)) error {
	t.Helper()
	agent := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		out := part.TraceWriter{W: w}
		_ = out.Begin(part.Account{})
		for n, ahead := range slices.Sorted(maps.Keys(byClock)) {
			for seq, block := range slices.Collect(slices.Chunk(byClock[ahead], 100)) {
				h := part.Header{Node: fleet.NodeID(fmt.Sprint("p01/lathe/n", n+1)), Boot: uint64(n), Seq: uint64(seq)}
				_ = out.Block(part.EncodeBlock(h, block), part.ClockError{Behind: -ahead})
			}
		}
		_ = out.End(nil)
	})
	search := runSearch{client: rpc.Loopback(agent, ""), track: lathe, named: []linewatch.Check{{Part: "RED", Defective: true}}}
	search.alone = func(_ context.Context, _ string, r *part.Record) (bool, error) {
		return alone(r.ID), nil
	}
	for _, change := range changes {
		change(&search)
	}
	checks := slices.Clone(search.named)
	if err := search.fillAll(t.Context(), checks); err != nil || !(linewatch.Entry{Checks: checks}).Failed() {
		return err
	}
	return errFailed
}

var errFailed = errors.New("the challenge has failed")

// withViews gives the line that setting.
func withViews(views int) func(*runSearch) { return func(s *runSearch) { s.views = views } }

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

func TestAChallengeTellsFirstLapsFromCameras(t *testing.T) {
	const s = time.Second
	for name, line := range map[string]struct {
		// Nine parts come in a second. After so many ids, the first comes again. Samples follow, with ids of their own.
		parts, ids, samples int
		cameras             []time.Duration
		passedAfter         time.Duration
		sound               bool
	}{
		"two laps":                        {200, 100, 0, []time.Duration{0}, 11 * s, false},
		"three laps and samples":          {300, 100, 20, []time.Duration{0}, 11 * s, false},
		"laps of few carriers":            {60, 20, 0, []time.Duration{0}, 3 * s, false},
		"laps past one station's cameras": {300, 100, 0, []time.Duration{0, s}, s, true},
		"laps past a distant camera":      {300, 100, 0, []time.Duration{0, 3 * s}, 3 * s, true},
		"a distant camera":                {300, 300, 0, []time.Duration{0, 11 * s}, 11 * s, true},
		"a camera that is 29 s on":        {900, 900, 0, []time.Duration{0, 29 * s}, 29 * s, true},
	} {
		start := time.Now().Add(-3 * time.Minute)
		var records []part.Record
		for i := range line.parts + line.samples {
			id := fmt.Sprint("C-", i%line.ids)
			if i >= line.parts {
				id = fmt.Sprint("S-", i)
			}
			for _, delay := range line.cameras {
				records = append(records, part.Record{ID: id, Time: start.Add(time.Duration(i)*s/9 + delay), Version: "v1"})
			}
		}
		err := challengeAmong(t, records, start, line.passedAfter, func(string) bool { return false })
		if line.sound && err != nil || !line.sound && !strings.Contains(fmt.Sprint(err), "where the line's parts have 1") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

// A kit may ride on most of a line's carriers, so a few other ids prove no more than many do.
func TestAChallengeTellsFewCarriersFromPartsThatAreRunByHand(t *testing.T) {
	const s = time.Second
	for name, line := range map[string]struct {
		ids int
		// The ids start so far apart, and each is judged once more, as late as the bad part.
		apart, again time.Duration
		sound        bool
	}{
		"eight carriers":                        {8, s / 2, 8 * s, false},
		"two carriers":                          {2, 4 * s, 8 * s, false},
		"one carrier":                           {1, 0, 8 * s, false},
		"one part past close cameras":           {1, 0, s, true},
		"a tray past close cameras":             {9, s / 9, s, true},
		"two parts in turn past distant ones":   {2, 12 * s, 11 * s, true},
		"a slow line's parts past distant ones": {5, 30 * s, 25 * s, true},
	} {
		start := time.Now().Add(-3 * time.Minute)
		var records []part.Record
		for i := range line.ids {
			id, first := fmt.Sprint("C-", i), start.Add(time.Duration(i)*line.apart)
			records = append(records, part.Record{ID: id, Time: first, Version: "v1"}, part.Record{ID: id, Time: first.Add(line.again), Version: "v1"})
		}
		err := challengeAmong(t, records, start, line.again, func(string) bool { return false })
		if line.sound && err != nil || !line.sound && !strings.Contains(fmt.Sprint(err), "where the line's parts have 1") {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAWrongClockChangesNoChallenge(t *testing.T) {
	const s = time.Second
	for _, wrong := range []time.Duration{time.Minute, -20 * s, -24 * time.Hour} {
		start := time.Now().Add(-3 * time.Minute)
		var byClock map[time.Duration][]part.Record
		judge := func(ahead time.Duration, id string, at time.Duration, reject bool) {
			byClock[ahead] = append(byClock[ahead], part.Record{ID: id, Time: start.Add(at + ahead), Version: "v1", Reject: reject})
		}
		challenge := func() error {
			judge(0, "RED", 0, true)
			judge(0, "RED", 11*s, false)
			return challengeOver(t, byClock, func(string) bool { return false })
		}

		byClock = map[time.Duration][]part.Record{}
		for i := range 300 { // two nodes take turns at one camera, in three laps of 100 carriers
			judge(time.Duration(i%2)*wrong, fmt.Sprint("C-", i%100), time.Duration(i)*s/20, false)
		}
		if err := challenge(); !strings.Contains(fmt.Sprint(err), "where the line's parts have 1") {
			t.Errorf("on carriers, with a clock %s ahead: got %v", wrong, err)
		}

		byClock = map[time.Duration][]part.Record{}
		for i := range 300 { // each node has a camera, and the second is 11 s on
			judge(0, fmt.Sprint("P-", i), time.Duration(i)*s/9, false)
			judge(wrong, fmt.Sprint("P-", i), time.Duration(i)*s/9+11*s, false)
		}
		if err := challenge(); err != nil {
			t.Errorf("past two cameras, with a clock %s ahead: got %v", wrong, err)
		}
	}
}

func TestAChallengeOnCarriersAllowsForADistantCamera(t *testing.T) {
	if err := challengeOnCarriers(t, []time.Duration{0, 3 * time.Second}, 3*time.Second, "C-0", withViews(2)); err != nil {
		t.Errorf("got %v", err)
	}
	err := challengeOnCarriers(t, []time.Duration{0, 3 * time.Second}, 3*time.Second, "C-0")
	if text := fmt.Sprint(err); !strings.Contains(text, "cannot tell") || !strings.Contains(text, "cameras: {views: N}") {
		t.Errorf("without the setting, got %v", err)
	}
}

func TestAChallengePassesNoMissWhileALineIsBeingFilledWithCarriers(t *testing.T) {
	const lap = 6 * time.Second
	start := time.Now().Add(-2 * time.Minute)
	var records []part.Record
	for carrier := range 100 { // one is put on each second, and has come round twice
		for laps := range 3 {
			records = append(records, part.Record{ID: fmt.Sprint("C-", carrier), Time: start.Add(time.Duration(carrier)*time.Second + time.Duration(laps)*lap), Version: "v1"})
		}
	}
	noLaps := func(string) bool { return false }
	if err := challengeAmong(t, records, start, lap, noLaps, withViews(1)); !errors.Is(err, errFailed) {
		t.Errorf("got %v", err)
	}
	var search *runSearch
	err := challengeAmong(t, records, start, lap, noLaps, func(s *runSearch) { search = s })
	if said := (linewatch.Entry{Assumed: search.assumed}).Assumption(); err != nil || !strings.Contains(said, "cameras: {views: N}") {
		t.Errorf("without the setting, got %v and %q", err, said)
	}
}

func TestAChallengeCountsTheViewsOfAPartsLastRun(t *testing.T) {
	const passes, fails, refused = "passes", "fails", "is refused"
	for _, c := range []struct {
		// The verdicts are 10 s apart, and so is each dot. R is a reject.
		verdicts string
		views    int
		good     bool
		want     string
	}{
		{"Rp", 1, false, fails},
		{"Rp", 1, true, passes},
		{"Rp", 2, false, passes},
		{"Rpppp", 5, false, passes},
		{"Rppp", 2, false, fails},
		{"pRp", 2, false, refused},
		{"ppR", 2, false, passes},
		{"p...Rp", 2, false, passes},
		{"R...p", 2, false, fails},
		{"p", 2, true, refused},
		{"pRpp", 2, true, passes},
	} {
		start := time.Now().Add(-2 * time.Minute)
		var records []part.Record
		for i, verdict := range c.verdicts {
			if verdict != '.' {
				records = append(records, part.Record{ID: "RED", Time: start.Add(time.Duration(i) * 10 * time.Second), Version: "v1", Reject: verdict == 'R'})
			}
		}
		err := challengeOver(t, map[time.Duration][]part.Record{0: records}, nil, withViews(c.views), func(s *runSearch) { s.named[0].Defective = !c.good })
		got := passes
		if errors.Is(err, errFailed) {
			got = fails
		} else if rpc.StatusOf(err) == http.StatusBadRequest {
			got = refused
		} else if err != nil {
			t.Fatal(err)
		}
		if got != c.want {
			t.Errorf("%+v: it %s", c, got)
		}
	}
}

// No id has left a line that is being filled, so none shows how many cameras it has.
func TestAChallengeTakesNoCarriersThatKeepComingForCameras(t *testing.T) {
	const s = time.Second
	for _, line := range []struct {
		// One more carrier is put on each second.
		lap, filling time.Duration
		cameras      []time.Duration
	}{
		{6 * s, 40 * s, []time.Duration{0}},
		{6 * s, 15 * s, []time.Duration{0}},
		{20 * s, 100 * s, []time.Duration{0}},
		{6 * s, 40 * s, []time.Duration{0, s}},
		{10 * s, 60 * s, []time.Duration{0, 3 * s}},
	} {
		start := time.Now().Add(-2 * time.Minute)
		var records []part.Record
		run := func(id string, at time.Duration, reject bool) {
			for _, delay := range line.cameras {
				if at+delay < line.filling {
					records = append(records, part.Record{ID: id, Time: start.Add(at + delay), Version: "v1", Reject: reject})
				}
			}
		}
		for first := time.Duration(0); first < line.filling; first += s {
			for at := first; at < line.filling; at += line.lap {
				run(fmt.Sprint("C-", first), at+time.Duration(len(records)%7)*s/20, false)
			}
		}
		run("RED", line.filling-line.lap-4*s, true)
		run("RED", line.filling-4*s, false)
		err := challengeOver(t, map[time.Duration][]part.Record{0: records}, func(string) bool { return false })
		if rpc.StatusOf(err) != http.StatusBadRequest {
			t.Errorf("%+v: got %v", line, err)
		}
	}
}

func TestAChallengeSaysThatASilentNodeMayHaveTheMissingVerdict(t *testing.T) {
	agent := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		out := part.TraceWriter{W: w}
		_ = out.Begin(part.Account{})
		_ = out.End([]part.Gap{{Node: "p01/lathe/n1", Cause: part.Unreachable}})
	})
	search := runSearch{client: rpc.Loopback(agent, ""), track: lathe, nodes: []fleet.Node{{ID: "p01/lathe/n1"}}}
	if err := search.fillAll(t.Context(), []linewatch.Check{{Part: "RED", Defective: true}}); rpc.StatusOf(err) != http.StatusServiceUnavailable {
		t.Errorf("got %v", err)
	}
}
