package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// It runs alone: its HQ and plants are in this process, where they would starve the other tests' cameras.
func TestControlRoomShowsThreeThousandNodesAndTheirTroubles(t *testing.T) {
	b := newBrowser(t)
	f := newPaperFleet(t, 24, 12*time.Second)
	room := b.signIn(f.link())
	b.sees("h1", "All 3,000 nodes are current")
	b.look("fleet-well")

	f.publish("v42")
	b.open(room + "/start")
	b.look("start-choose")
	b.press("#choose a")
	b.sees("#waves", "Wave 7", "required")
	b.look("start")
	b.open(room)

	f.start("v42", `waves:
  - {on: [p01/l01, p02/l03], shadow: true}
  - on: [p01, p02]
  - on: [p03, p04, p05, p06, p09, p14]
  - {on: ["*"], approve: true}
`+neverPassingGate)
	for _, wave := range []string{"wave 2 of 4", "wave 3 of 4"} {
		f.done(f.Steer(t.Context(), hqclient.Advance, "v42", api.Options{Reason: "the quality lab has signed this wave off"}))
		b.sees("#rollout-v42", wave)
	}
	b.sees("#legend", "v42 candidate × 1,000", "v41 × 2,000")
	f.bend("p09", nil)
	f.bend("p21/l02/n1", nil)
	f.bend("p05/l01/n1", func(n *health.Node) {
		n.State, n.Cause, n.Serving, n.Second = health.Refused, health.LineMinimum, "v41", ""
	})
	for line := range 14 {
		f.bend(fleet.Scope(fmt.Sprintf("p14/l%02d/n1", line+1)), func(n *health.Node) {
			n.State, n.Cause, n.About, n.Serving, n.Second = health.Pending, health.Loading, "v42", "v41", ""
		})
	}
	b.sees("h1", "127 of 3,000 nodes need attention")
	b.sees("#concerns", "p09 no report for", "p05/l01/n1 refused", "p21/l02/n1 unknown: no report for", "p14/l01/n1 and 13 more pending")
	// Each kind of trouble has a shape of its own, and its age.
	b.sees("#plant-p09:has(path.unknown):not(:has(path.candidate))", "no report for")
	b.sees("#plant-p05:has(path.refused)", "1 refused, heard")
	b.sees("#plant-p14:has(path.pending)", "14 pending, heard")
	if cards, marks := b.count(".plant"), webEval[int](b, `[...document.querySelectorAll(".plant path")].map(p => p.getAttribute("d")).join("").split("M").length - 1`); cards != 24 || marks != 3000 {
		t.Errorf("the page shows %d plants and %d nodes", cards, marks)
	}
	b.look("fleet")

	b.press("#concerns a[href*='p05/l01/n1']")
	b.sees(".node:target", "refused", "min_serving_per_line")
	b.look("plant")
	b.open(room + "/rollouts/v42")
	b.sees("#reason a[href^='/plants/p']")
	b.sees("#evidence:has(.new circle):has(.old rect)", "Recall", "False rejects", "whole wave")
	b.sees("#deliveries", "p24", "on 125 of 125 nodes", "no fresh report")
	b.sees("#way-p09", "no report", "Excuse", "Skip plant")
	b.sees("#references", "all lines", "passed")
	b.sees("#over-time:has(line.new)", "v42 in the rollout")
	b.look("rollout")
	for _, page := range [][2]string{
		{"skip", "/rollouts/v42/skip?scope=p09"}, {"excuse", "/rollouts/v42/excuse"}, {"cancel", "/rollouts/v42/cancel"}, {"waive", "/rollouts/v42/advance?wave=3"},
		{"confirm-to", "/rollbacks/v42?to=v41"}, {"quality-class", "/quality?class=crack&plant=p03"}, {"unknown", "/no/such/page"}, {"quality", "/quality"},
	} {
		b.open(room + page[1])
		b.look(page[0])
	}
	b.sees("#by-plant", "p01", "p14")
	b.sees("#by-class", "crack", "burr")

	b.press("#roll-back")
	b.sees("#choose", "v42 candidate", "v41")
	b.look("choose")
	b.open(room + "/rollbacks/v41")
	b.sees("#confirm", "no good version to fall back to", "--to VERSION", "cancelled the rollout of v42")
	b.sees("#without-fallback:has(input:required)")
	b.look("confirm-held")
	b.open(room + "/rollbacks")
	b.press("#choose a")
	b.sees("#confirm", "will fall back to v41", "1 plant cannot be reached", "p09")
	b.look("confirm")
	b.enter("#reason input", "misses hairline cracks on p03\r")
	b.sees("#progress", "125 nodes still on v42", "Not confirmed", "p09")
	b.look("rollback")
	b.reloadsUntil(room+"/rollbacks/v42/report", "#summary", "misses hairline cracks", "are suspect", "leaves out p09", "Records of p05/l02 are missing")
	b.sees("#parts-p05", "incomplete", "≥")
	b.sees("#grounds", "A person decided")
	b.sees("#evidence", "Evidence of wave 3")
	b.sees("#parts-p09", "not known")
	b.look("report")
	b.print("report")
	for _, page := range [][2]string{{"fleet-rollback", "/"}, {"rollouts", "/rollouts"}, {"models", "/models"}, {"history", "/history"}, {"missing", "/plants/p99"}} {
		b.open(room + page[1])
		b.look(page[0])
	}
	b.open(room + "/history")
	b.press("#entries a[href^='/history/']")
	b.sees("#evidence", "Recall")
	b.look("decision")
}

// BenchmarkControlRoom measures the fleet page in Chromium, and what its viewers cost a rollback.
func BenchmarkControlRoom(bench *testing.B) {
	for _, plants := range []int{24, 240} {
		bench.Run(fmt.Sprint(plants*125, "-nodes"), func(bench *testing.B) {
			b, f := newBrowser(bench), newPaperFleet(bench, plants, 5*time.Minute)
			f.start("v42", "waves: [{on: [p01, p02, p03]}, {on: ['*']}]\n"+neverPassingGate)
			room := b.signIn(f.link())
			b.sees("h1", "nodes are current")
			var shown []float64
			for bench.Loop() {
				// Nobody watches meanwhile, so HQ must work the view out anew.
				b.open("about:blank")
				time.Sleep(2100 * time.Millisecond)
				b.open(room)
				shown = append(shown, webEval[float64](b, `new Promise(done => requestAnimationFrame(() => setTimeout(() => done(performance.now()))))`))
			}
			bench.ReportMetric(0, "ns/op")
			reportSpread(bench, "shown", shown)
			bench.ReportMetric(webEval[float64](b, `performance.getEntriesByType("navigation")[0].encodedBodySize`)/1000, "page-kB")

			// The longest frame in five seconds of live updates is the longest that a click would have waited.
			bench.ReportMetric(webEval[float64](b, `new Promise(done => {
				let last = performance.now(), longest = 0;
				const end = last + 5000, frame = () => {
					const now = performance.now();
					longest = Math.max(longest, now - last);
					last = now;
					now < end ? requestAnimationFrame(frame) : done(longest);
				};
				frame();
			})`), "longest-frame-ms")
			bench.ReportMetric(webEval[float64](b, `performance.getEntriesByType("resource").findLast(r => r.initiatorType == "fetch").encodedBodySize`)/1000, "update-kB")

			b.open("about:blank")
			reportSpread(bench, "rollback-unwatched", f.timeRollbacks("a", room, 0))
			reportSpread(bench, "rollback-20-viewers", f.timeRollbacks("b", room, 20))
		})
	}
}

func reportSpread(bench *testing.B, name string, ms []float64) {
	slices.Sort(ms)
	bench.ReportMetric(ms[len(ms)/2], name+"-ms")
	bench.ReportMetric(ms[len(ms)-1], name+"-worst-ms")
}

// timeRollbacks returns the milliseconds that HQ took to acknowledge each of some rollbacks, while viewers each fetch
// the whole fleet page once a second.
func (f *paperFleet) timeRollbacks(prefix, room string, viewers int) (ms []float64) {
	var watching sync.WaitGroup
	defer watching.Wait()
	ctx, cancel := context.WithCancel(f.t.Context())
	defer cancel()
	for i := range viewers {
		client := webClient(f.t, f.operator.CA, pki.HQ)
		webCall(f.t, client, http.MethodPost, room+"/sign-in", url.Values{"token": {f.operator.Token}})
		watching.Go(func() {
			for pause := time.Duration(i) * time.Second / time.Duration(viewers); clock.Sleep(ctx, pause); pause = time.Second {
				if resp, err := client.Get(room); err == nil {
					_, _ = io.Copy(io.Discard, resp.Body)
					resp.Body.Close()
				}
			}
		})
	}
	for i := range 15 {
		version := plan.Version(fmt.Sprint(prefix, i))
		f.done(f.Republish(ctx, "v41", version, api.Options{Reason: "to be rolled back"}))
		time.Sleep(1370 * time.Millisecond)
		start := time.Now()
		f.done(f.Rollback(ctx, version, "", api.Options{}))
		ms = append(ms, float64(time.Since(start).Microseconds())/1000)
	}
	return ms
}
