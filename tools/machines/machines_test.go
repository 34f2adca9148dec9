package main

import (
	"context"
	"encoding/json"
	"math"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/lab/traffic"
	"kestrel/internal/platform/clock"
)

func TestRoundsFollowEachOtherWithTimeToRecover(t *testing.T) {
	rounds, err := timetable("kill:1,plain:2", 8*time.Second)
	if err != nil || len(rounds) != 3 {
		t.Fatal(rounds, err)
	}
	want := round{number: 3, kind: plain, version: "bad3", rollout: 22 * time.Second, rollback: 30 * time.Second, watchEnd: 32 * time.Second}
	if rounds[2] != want {
		t.Errorf("the last round is %+v", rounds[2])
	}
	if rounds, err = timetable("gated:1:33m,plain:1", time.Second); err != nil || rounds[0].rollback != 33*time.Minute || rounds[1].rollback-rounds[1].rollout != time.Second {
		t.Errorf("with a lead of its own: %+v, %v", rounds, err)
	}
	for _, wrong := range []string{"", "plain", "plain:0", "melt:1", "gated:1:soon", "gated:1:1ms"} {
		if _, err := timetable(wrong, time.Second); err == nil {
			t.Errorf("%q was accepted", wrong)
		}
	}
}

func TestNodesShareTheAgentsHostOnlyIfThereIsNoOther(t *testing.T) {
	for hosts, want := range map[string]string{"a": "aaaa", "a+b+c": "bcbc"} {
		got := ""
		for _, n := range newPlant("p01", strings.Split(hosts, "+"), 4).nodes {
			got += n.host
		}
		if got != want {
			t.Errorf("with %s the nodes are on %s", hosts, got)
		}
	}
}

func TestAHostWithAWrongClockTakesTheOperators(t *testing.T) {
	free, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	addr := free.LocalAddr().String()
	_ = free.Close()
	operator, host := newSharedClock(time.Now()), newSharedClock(time.Now().Add(time.Hour))
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	var both sync.WaitGroup
	defer both.Wait()
	defer stop()
	both.Go(func() { _ = operator.serve(ctx, addr) })
	both.Go(func() { _ = host.follow(ctx, addr) })
	for host.best().roundTrip == time.Hour && ctx.Err() == nil {
		clock.Sleep(ctx, probePace)
	}
	if p := host.best(); (p.offset - operator.best().offset).Abs() > p.roundTrip/2+1 {
		t.Errorf("the host has %+v, and the operator %+v", p, operator.best())
	}
}

func TestLateVerdictsInARolloutAreOneStallUntilOneIsInTime(t *testing.T) {
	rounds, _ := timetable("plain:2", time.Minute)
	c := (&host{setup: &setup{rounds: rounds}, clock: &sharedClock{probes: []probe{{}}}}).newCameras()
	// A part is due every 100 ms, and is in time, late or unjudged. The last stall never ends.
	for i, fate := range "..LLL..LLLLLLLL..LLUUUU" {
		due := rounds[1].rollout + time.Duration(i)*100*time.Millisecond
		c.part(traffic.Part{Line: "p01/l01", Due: due, Done: due, Late: fate == 'L', Error: map[rune]string{'U': "refused"}[fate]})
	}
	if want := []plantRound{{}, {Stalls: 2, Gap: 900 * time.Millisecond}}; !slices.Equal(c.seen, want) {
		t.Errorf("the cameras saw %+v", c.seen)
	}
}

func TestAVersionMissesHalfOfTheDefectsOnlyDuringItsDrop(t *testing.T) {
	rounds, _ := timetable("drop:1", time.Minute)
	s, r := &setup{rounds: rounds}, rounds[0]
	for now, want := range map[time.Duration]float64{r.rollback - 1: 0.99, r.rollback: 0.5, r.watchEnd: 0.99} {
		var defects, caught float64
		for i := 0; defects < 1000; i++ {
			if part := strconv.Itoa(i); s.occurs(part, now) {
				defects++
				if model(r.version).Rejects("p01/l01/n1", part, true) {
					caught++
				}
			}
		}
		if math.Abs(caught/defects-want) > 0.1 {
			t.Errorf("at %s its recall is %.2f", now, caught/defects)
		}
	}
}

func TestTheReportGivesTheSlowestPlantAndRefusesAnUnfairRound(t *testing.T) {
	const began = time.Second
	for fault, spoil := range map[string]func(*results){
		"":                      func(*results) {},
		"only 3 nodes":          func(r *results) { r.Seen[0].Rounds[0].Serving = 1 },
		"a line stalled":        func(r *results) { r.Seen[0].Rounds[0].Unjudged = 1 },
		"epoch 5 withdrew":      func(r *results) { r.Seen[1].Rounds[0].BadEpoch = 5 },
		"1: a line stalled":     func(r *results) { r.Seen[1].Rounds[0].Stalls = 1 },
		"2 parts went unjudged": func(r *results) { r.Seen[1].Unjudged = 2 },
		"only epoch 3 allowed":  func(r *results) { r.Commands[0].Allowed, r.Seen[0].Rounds[0].FirstEpoch = 3, 2 },
		"only wave 6 of 7":      func(r *results) { r.Commands[0].Wave, r.Commands[0].Waves = 6, 7 },
		"still served":          func(r *results) { r.Commands[0].Case, r.Seen[0].Rounds[0].LastBad = drop, began+time.Minute },
		"began 1000 ms late":    func(r *results) { r.Commands[0].Due = 0 },
		"still had a majority":  func(r *results) { r.Commands[0].Case = minority },
		"fell":                  func(r *results) { r.Seen[1].Breach = "an epoch fell" },
		"each plant's":          func(r *results) { r.Seen = r.Seen[:1] },
	} {
		r := &results{Plants: 2, Nodes: 4, Commands: []commandResult{{Round: 1, Case: plain, Due: began, Began: began, Epoch: 5}}}
		for _, took := range []time.Duration{77 * time.Millisecond, 41 * time.Millisecond} {
			r.Seen = append(r.Seen, plantResult{Rounds: []plantRound{{Serving: 2, LastBad: began + took, BadEpoch: 4}}})
		}
		spoil(r)
		text, _ := json.Marshal(r)
		path := filepath.Join(t.TempDir(), "results.json")
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		var out strings.Builder
		switch err := report(&out, []string{path}); {
		case fault == "" && (err != nil || strings.Fields(strings.Split(out.String(), "\n")[1])[2] != "77"):
			t.Errorf("a fair round gives %v\n%s", err, &out)
		case fault != "" && (err == nil || !strings.Contains(err.Error(), fault)):
			t.Errorf("want %q, got %v", fault, err)
		}
	}
}
