package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/png"
	"math/rand/v2"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"kestrel/examples/onnx/plate"
	"kestrel/internal/api"
	"kestrel/internal/health"
	"kestrel/internal/hq/webhook"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/linewatch"
	"kestrel/oip"
	"kestrel/station"
)

// watchedLine sends onnxNode plates, which are the same in every run.
type watchedLine struct {
	*rig
	line   *station.Line
	random *rand.Rand
	serial int
}

func (r *rig) watchedLine() *watchedLine {
	line, err := station.New([]string{r.process(onnxNode).URL}, station.Options{Line: "p01/l01", Deadline: patience, Timeout: patience})
	must(r.t, err)
	r.t.Cleanup(line.Close)
	return &watchedLine{rig: r, line: line, random: rand.New(rand.NewPCG(1, 1))}
}

func (l *watchedLine) judge(id string, img image.Image) oip.Verdict {
	l.t.Helper()
	var file bytes.Buffer
	must(l.t, png.Encode(&file, img))
	verdict, err := l.line.Judge(l.t.Context(), id, oip.Bytes(file.Bytes()))
	must(l.t, err)
	return verdict
}

// next judges a good plate under so much of the usual light.
func (l *watchedLine) next(light float64) oip.Verdict {
	l.t.Helper()
	img := plate.Draw(l.random, plate.None)
	for i, level := range img.Pix {
		img.Pix[i] = byte(light * float64(level))
	}
	l.serial++
	return l.judge(fmt.Sprint(l.serial), img)
}

// runUntil keeps the line going under that light until the check passes.
func (l *watchedLine) runUntil(light float64, check func() error) {
	l.t.Helper()
	l.await(func() error {
		for range 40 {
			l.next(light)
		}
		return check()
	})
}

func (l *watchedLine) view() linewatch.View {
	return decode[[]linewatch.View](l.inPlant("p01", 0, "watch", "l01", "-o", "json"))[0]
}

func (l *watchedLine) learn() {
	l.t.Helper()
	l.runUntil(1, func() error {
		if !l.view().Frames || !l.next(0).Reinspect {
			return errors.New("the node does not mark a black frame yet")
		}
		return nil
	})
}

// alarmsAtHQ checks that HQ's status has just these.
func (r *rig) alarmsAtHQ(want ...health.Sign) func() error {
	return func() error {
		var got []health.Sign
		for _, a := range decode[api.Status](r.run("status", "-o", "json")).Alarms {
			got = append(got, a.Sign)
		}
		if !slices.Equal(got, want) {
			return fmt.Errorf("HQ has the alarms %v, want %v", got, want)
		}
		return nil
	}
}

func TestADarkCameraIsMarkedAndNamedEverywhereUntilAPersonAcceptsIt(t *testing.T) {
	needsONNX(t)
	r := up(t, setup{fleet: onnxOneNode, model: onnxExample + "v1", browser: true})
	in := &inbox{}
	receiver := httptest.NewServer(in)
	t.Cleanup(receiver.Close)
	verifier, err := standard.NewWebhook(strings.TrimSpace(r.run("webhook", "add", "on-call", receiver.URL).stdout))
	must(t, err)
	in.mu.Lock()
	in.verifier = verifier
	in.mu.Unlock()
	scraper := r.webToken("scraper", plan.PlantOperator, "p01")
	r.awaitWhole()
	l := r.watchedLine()
	l.learn()
	r.inPlant("p01", 1, "accept", "l01", "--reason", "too early").says("no alarm")

	const dark = 0.1
	for range 5 {
		if !l.next(dark).Reinspect {
			t.Fatal("a black frame was not marked")
		}
	}
	l.runUntil(dark, r.alarmsAtHQ(health.FramesBlack))
	r.run("status").says("Inspection may be failing on p01/l01", "frames are black")
	r.inPlant("p01", 0, "status").says("Inspection may be failing on p01/l01")
	if e := in.await(r, webhook.LineAlarm, "p01/l01"); e.Data.Sign != health.FramesBlack || e.Data.Line != "p01/l01" {
		t.Errorf("the event is %+v", e)
	}
	_, metrics := monitorGet(r, pki.Site, r.process("p01/site/1").URL+"/metrics", scraper)
	if !strings.Contains(metrics, `kestrel_line_alarm{line="p01/l01",model="inspect",plant="p01",sign="frames_black"} 1`) {
		t.Errorf("the agent's metrics lack the alarm:\n%s", metrics)
	}
	b := newBrowser(t)
	b.signIn(r.webLink())
	b.sees("h1", "Inspection may be failing on p01/l01")
	b.sees("#concerns", "frames are black")

	// One agent loses its disk, and the other restarts. The camera must not become normal by that.
	r.wipe("p01/site/1")
	r.kill("p01/site/2")
	r.boot("p01/site/1", "p01/site/2")
	room, _ := r.signInAs(b, "dana", plan.PlantQuality)
	b.sees("#headline", "Inspection may be failing on p01/l01")
	b.press("nav a[href='/watch']")
	b.sees("#watches", "frames are black")
	b.look("watches")
	b.open(room + "/watch/p01/l01")
	b.look("watch")
	b.enter("#reason input", hostile+"\r")
	b.sees("#log", "dana", "accepted frames_black as normal", hostile)
	r.await(r.alarmsAtHQ())
	in.await(r, webhook.LineAlarmEnded, "p01/l01")
	r.kill("p01/site/1")
	r.inPlant("p01", 0, "status").says("dana", "accepted what line p01/l01 shows as normal")
	l.runUntil(dark, func() error {
		if l.next(dark).Reinspect {
			return errors.New("the accepted frames are still marked")
		}
		return nil
	})
}

func TestAChallengeIsRecordedAndOneThatFailsRaisesAnAlarmWithoutHQ(t *testing.T) {
	needsONNX(t)
	r := up(t, setup{fleet: onnxOneNode, model: onnxExample + "v1", browser: true})
	l, b := r.watchedLine(), newBrowser(t)
	room, _ := r.signInAs(b, "dana", plan.PlantQuality)
	// draw runs a part until it gets the verdict, and returns its id.
	draw := func(defect plate.Defect, reject bool) string {
		for {
			l.serial++
			if id := fmt.Sprint("K,", l.serial); l.judge(id, plate.Draw(l.random, defect)).Reject == reject {
				return id
			}
		}
	}
	r.cut("p01")
	r.inPlant("p01", 2, "challenge", "l01", "--good", draw(plate.None, false)).says("needs a known bad part")
	r.inPlant("p01", 2, "challenge", "l01", "--bad", "K,0").says("no verdict", "K,0")
	r.inPlant("p01", 2, "challenge", "l09", "--bad", "K,1").says("no line")
	missed, good := draw(plate.None, false), draw(plate.None, false)
	for range 2 {
		r.inPlant("p01", 1, "challenge", "l01", "--bad", missed, "--good", good).says("pass (WRONG)", "FAILED")
	}
	r.inPlant("p01", 0, "status").says("judged known parts wrongly")
	r.inPlant("p01", 0, "find", missed).says("challenge")
	r.inPlant("p01", 2, "challenge", "l01", "--bad", draw(plate.Scratch, true), "--good", good).says("earlier challenge")
	r.heal("p01")
	r.await(r.alarmsAtHQ(health.ChallengeFailed))

	b.open(room + "/watch/p01/l01")
	b.enter("[name=bad]", draw(plate.Scratch, true)+"\r"+draw(plate.Pit, true)+"\r")
	b.enter("[name=good]", draw(plate.None, false))
	b.press("#challenge button")
	b.sees("#log", "challenge with 3 parts, which passed")
	r.await(r.alarmsAtHQ())
	if log := l.view().Log; len(log) != 2 || !log[0].Failed() || log[1].By != "dana" || time.Since(log[1].Time) > time.Hour {
		t.Errorf("the log is %+v", log)
	}
}
