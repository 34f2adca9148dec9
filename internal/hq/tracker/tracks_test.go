package tracker

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/knownissue"
)

// works is an HQ whose plant p01 has two lines that list the models a, b and c, and whose p02 lists only c.
// Each has its first version, such as a1.
type works struct {
	*shop
	// tracks has what each line's nodes report.
	tracks map[fleet.LineID][]health.Track
	lacks  []fleet.ModelName
	lease  health.Confirmation
}

const worksFile = `plants:
- {id: p01, lines: [{id: l01, nodes: 2, slots: 3, models: [a, b, c]}, {id: l02, nodes: 2, slots: 3, models: [a, b, c]}]}
- {id: p02, lines: [{id: l01, nodes: 2, models: [c]}]}`

func newWorks(t *testing.T) *works {
	h := &works{shop: newShop(t), tracks: map[fleet.LineID][]health.Track{}}
	h.s.Runs.Current = 1
	for _, v := range []plan.Version{"a1", "a2", "b1", "b2", "c1"} {
		h.add(v)
	}
	h.do(rollout.ApplyFleet{File: h.file(worksFile), Initials: []plan.Version{"a1", "b1", "c1"}})
	return h
}

func (h *works) add(v plan.Version) {
	model := plan.Model{Name: fleet.ModelName(v[:1])}
	copy(model.Digest[:], v)
	h.do(rollout.Publish{Version: v, Model: model})
}

func (h *works) file(text string) *fleet.File {
	file, err := fleet.Parse("fleet.yaml", []byte(text))
	if err != nil {
		h.Fatal(err)
	}
	return file
}

// runs has a line's nodes serve just these versions, and commits what the tracker then asks for.
func (h *works) runs(line fleet.LineID, versions ...plan.Version) {
	h.Helper()
	h.tracks[line] = nil
	for _, v := range versions {
		h.tracks[line] = append(h.tracks[line], health.Track{Model: h.s.NameOf(v), Serving: v, State: health.Current})
	}
	h.report()
}

func (h *works) report() {
	h.Helper()
	h.now += confirmationPace
	p, arrival := h.s.Plan("p01"), Arrival{Plant: "p01", Agent: 1}
	beacon := h.tracker.Exchange(h.s, arrival, h.now).Beacon
	at := p.Point()
	arrival.Report.Agent = health.Agent{Beacon: beacon, Epoch: at.Epoch, Mark: at.Mark, Run: at.Run, Lacks: h.lacks}
	for _, line := range p.Lines {
		for _, listed := range line.Nodes {
			n := health.Node{ID: listed.ID, Boot: 1, Seq: uint64(h.now), Beacon: beacon, Counted: beacon, Default: health.Track{Epoch: p.Epoch, State: health.Current}}
			n.Withdrawn = append([]plan.Version{}, p.Withdrawn...)
			for _, track := range h.tracks[line.ID] {
				track.Epoch = p.Epoch
				n.SetTrack(track)
			}
			arrival.Report.Nodes = append(arrival.Report.Nodes, n)
		}
	}
	h.lease = h.tracker.Exchange(h.s, arrival, h.now)
	for _, request := range h.tracker.Step(h.s, h.now) {
		h.do(request.Command)
	}
}

func (h *works) spec(text string) rollout.Spec {
	spec, err := rollout.ParseSpec("rollout.yaml", []byte(text))
	if err != nil {
		h.Fatal(err)
	}
	spec.Running = h.tracker.Running(h.s, spec.Version, h.now)
	return spec
}

func (h *works) promoteA2() {
	const v = "a2"
	for r := h.s.Rollouts[v]; r.Phase.Active(); r = h.s.Rollouts[v] {
		j := rollout.Judgement{Rollout: r.Release, Wave: r.Wave(), Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}}
		j.Taken = map[fleet.LineID]plan.Epoch{"p01/l01": r.Since}
		h.do(j)
	}
}

// wantOffers takes those of a line's tracks, with a "?" after one in shadow.
func (h *works) wantOffers(line fleet.LineID, want string) {
	h.Helper()
	var got []string
	for _, track := range h.s.Plan(line.Plant()).Line(line).AllTracks() {
		if c := track.Candidate; c != nil {
			got = append(got, string(c.Version)+map[bool]string{true: "?"}[c.Shadow])
		}
	}
	if strings.Join(got, " ") != want {
		h.Errorf("%s is offered %v, want %q", line, got, want)
	}
}

func (h *works) wantRefusal(c rollout.Command, words string) {
	h.Helper()
	if _, _, err := h.s.Decide(rollout.Request{By: rollout.FirstAdmin, Command: c}); err == nil || !strings.Contains(err.Error(), words) {
		h.Errorf("%T gives %v, want %q", c, err, words)
	}
}

func (h *works) status() api.FleetView {
	view, err := h.tracker.Status(h.s, "p01", h.now)
	if err != nil {
		h.Fatal(err)
	}
	return view
}

func TestTracksOfOneLineAreInRolloutsOfTheirOwn(t *testing.T) {
	h := newWorks(t)
	h.runs("p01/l01", "a1", "b1")
	h.do(rollout.Start{Spec: h.spec("version: a2")})
	h.do(rollout.Start{Spec: h.spec("{version: b2, waves: [{on: '*'}]}")})
	h.wantOffers("p01/l01", "a2? b2")
	h.wantOffers("p01/l02", "")
	h.wantRefusal(rollout.Rollback{Version: "b2", To: "a1"}, "a version of the model a")
	h.do(rollout.Rollback{Version: "b2"})
	h.wantOffers("p01/l01", "a2?")
	if p := h.s.Plan("p02"); len(p.Models) != 1 || len(p.Withdrawn)+len(p.Withdrawals)+len(p.Rollouts) > 0 {
		t.Errorf("a plant that lists only c gets %+v", p)
	}
}

func TestAParkedTrackTriesAReleaseInShadowWhenItNextRuns(t *testing.T) {
	h := newWorks(t)
	h.runs("p01/l01", "a1")
	h.do(rollout.Start{Spec: h.spec("{version: a2, waves: [{on: p01/l01}, {on: '*'}]}")})
	h.promoteA2()
	h.runs("p01/l01", "a2")
	if h.wantOffers("p01/l02", ""); len(h.s.Holds) > 0 || slices.Contains(h.lease.Lease("p01/l02"), "a2") || !slices.Contains(h.lease.Lease("p01/l01"), "a2") {
		t.Errorf("while it is parked, HQ has the holds %v and gives the word %+v", h.s.Holds, h.lease)
	}
	h.runs("p01/l02", "a1")
	h.wantOffers("p01/l02", "a2?")
	h.do(rollout.LiftHolds{Version: "a2", Holds: []plan.Hold{h.s.Holds[0].Hold}})
	h.wantOffers("p01/l02", "a2")
	if h.report(); !slices.Contains(h.lease.Lease("p01/l02"), "a2") {
		t.Errorf("the word is %+v", h.lease)
	}
}

func TestARolloutWaitsUntilItsModelRunsSomewhere(t *testing.T) {
	h := newWorks(t)
	h.runs("p01/l01", "b1")
	h.do(rollout.Start{Spec: h.spec("version: a2")})
	h.report()
	if h.wantOffers("p01/l01", ""); !strings.Contains(h.status().Rollouts[0].Reason, "waits until the model a runs") {
		t.Errorf("the rollout says %q", h.status().Rollouts[0].Reason)
	}
	h.runs("p01/l02", "a1")
	h.report()
	h.wantOffers("p01/l01", "")
	h.wantOffers("p01/l02", "a2?")
}

func TestARequiredTrackThatParksPassesNoWaveWithoutParts(t *testing.T) {
	h := newWorks(t)
	h.runs("p01/l01", "a1")
	h.do(rollout.Start{Spec: h.spec("{version: a2, waves: [{on: '*'}]}")})
	h.do(rollout.Advance{Version: "a2"})
	h.runs("p01/l01", "b1")
	h.runs("p01/l02", "a1")
	if r := h.status().Rollouts[0]; r.State != api.Running || !strings.Contains(r.Reason, "p01/l01 is not running the model a") {
		t.Errorf("the rollout is %s: %s", r.State, r.Reason)
	}
}

func TestARolloutWithNoSlotForItsCandidateIsRefused(t *testing.T) {
	h := newWorks(t)
	refused := func(text string) bool {
		return errors.Is(h.tracker.Unmet(h.s, h.spec(text)).Refusal, rollout.ErrRefused)
	}
	if h.runs("p01/l01", "a1", "b1", "c1"); !refused("version: a2") {
		t.Error("three names in use leave a slot of three")
	}
	if h.runs("p01/l01", "a1", "b1"); refused("version: a2") {
		t.Error("two names in use leave no slot of three")
	}
	if h.do(rollout.Start{Spec: h.spec("version: a2")}); !refused("version: b2") {
		t.Error("two candidates share the last slot")
	}
}

func TestARollbackWaitsForANodeThatServesTheVersionAndForNoLoad(t *testing.T) {
	h := newWorks(t)
	h.do(rollout.Rollback{Version: "a1", To: "a2"})
	h.runs("p01/l01", "a1", "b1")
	if r, _ := h.tracker.Rollback(h.s, "a1", h.now); r.Nodes != 4 || r.Confirmed != 2 || r.Serving != 2 {
		t.Errorf("with one line on it and one parked: %+v", r)
	}
	h.runs("p01/l01", "b1")
	if r, _ := h.tracker.Rollback(h.s, "a1", h.now); !r.Done {
		t.Errorf("with both parked: %+v", r)
	}
	if report, _ := h.s.Report(api.RollbackStatus{Version: "a1"}, h.s.Quality, time.Time{}); fmt.Sprint(report.Unreported) != "[p01]" {
		t.Errorf("the report waits for the figures of %v", report.Unreported)
	}
}

func TestStatusShowsEachNameThatIsNotParked(t *testing.T) {
	h := newWorks(t)
	h.do(rollout.Rollback{Version: "c1", WithoutFallback: true})
	h.lacks = []fleet.ModelName{"c"}
	h.runs("p01/l01", "a1", "b1")
	view := h.status()
	if got := fmt.Sprint(view.Lines[0].Versions, view.Lines[1].State, view.Totals.Serving, view.Stopped); got != "[a1 b1]parkedmap[a1:2 b1:2] []" {
		t.Errorf("status has %s", got)
	}
	if len(view.NoGoodVersion) != 2 || !strings.HasPrefix(view.NoGoodVersion[0].Reason, "model c: ") || len(view.Unstocked) != 1 {
		t.Errorf("of a parked name without a version, status says %v and %v", view.NoGoodVersion, view.Unstocked)
	}
	if w := view.Warnings; len(w) > 0 {
		t.Errorf("the warnings are %v", w)
	}
	h.tracks["p01/l01"][1] = health.Track{Model: "b", State: health.Pending, Cause: health.LoadFailed, About: "b1"}
	h.report()
	if stopped := h.status().Stopped; len(stopped) > 0 {
		t.Errorf("a name that is only prepared stops a line at work: %v", stopped)
	}
	h.tracks["p01/l01"][1].Parts = health.PartsUnjudged
	h.report()
	if stopped := h.status().Stopped; len(stopped) != 1 || !strings.HasPrefix(stopped[0].Reason, "model b: parts arrive") {
		t.Errorf("one name that serves hides another that does not: %v", stopped)
	}
}

func TestAFleetFileWithTooFewSlotsIsRefused(t *testing.T) {
	h := newWorks(t)
	apply := func(slots string, retire ...fleet.Scope) rollout.ApplyFleet {
		text := regexp.MustCompile(`slots: \d+`).ReplaceAllString(worksFile, "slots: "+slots)
		return rollout.ApplyFleet{File: h.file(text), InUse: map[fleet.LineID][]fleet.ModelName{"p01/l01": {"a", "b", "c"}, "p01/l02": {"a"}, "p01/l03": nil}, Retire: retire}
	}
	h.do(apply("6"))
	h.do(apply("3"))
	h.wantRefusal(apply("2"), "--retire p01/l01")
	h.do(apply("2", "p01/l01"))
}

func TestANameGetsItsFirstVersionAsALineDoes(t *testing.T) {
	h := newWorks(t)
	h.runs("p01/l01", "a1")
	apply := func(old, next string) rollout.ApplyFleet {
		return rollout.ApplyFleet{File: h.file(strings.Replace(worksFile, old, next, 1)), InUse: h.tracker.InUse(h.s, h.now)}
	}
	h.wantRefusal(apply("[a, b, c]", "[b, c]"), "--retire p01/l01")
	h.do(apply("[a, b, c]", "[a, c, d]"))
	h.add("d1")
	h.add("e1")
	h.wantRefusal(rollout.ApplyFleet{File: h.s.Fleet, Initial: "e1"}, "no line of the file lists")
	h.wantRefusal(rollout.ApplyFleet{File: h.s.Fleet, Initials: []plan.Version{"a1", "a2"}}, "two versions")
	h.do(rollout.ApplyFleet{File: h.s.Fleet, Initial: "d1"})
	h.do(rollout.ApplyFleet{File: h.file(strings.ReplaceAll(worksFile, "[a, b, c]", "[a, b, c, d]"))})
	data, err := h.s.Encode()
	if err != nil {
		t.Fatal(err)
	}
	stored, err := rollout.DecodeState(data)
	if err != nil {
		t.Fatal(err)
	}
	for _, line := range stored.Plan("p01").Lines {
		for _, track := range line.AllTracks() {
			if got := track.Releases(); len(got) != 1 || string(got.Head().Version) != string(track.Model)+"1" {
				t.Errorf("%s has %v under %s", line.ID, got, track.Model)
			}
		}
	}
}

func TestHQKeepsVersionsForEachName(t *testing.T) {
	h := newWorks(t)
	for i := range rollout.KeepUntried {
		h.add(plan.Version(fmt.Sprint("b", 10+i)))
	}
	if h.s.Models["a2"].Deleted || !h.s.Models["b2"].Deleted || h.s.Models["b1"].Deleted {
		t.Errorf("HQ has %+v, %+v and %+v", h.s.Models["a2"], h.s.Models["b2"], h.s.Models["b1"])
	}
}

func TestAProductThatRunsOnlyOutsideTheWindowGetsItsVersion(t *testing.T) {
	h := newWorks(t)
	// Commands are given at midnight here.
	file := strings.Replace(strings.ReplaceAll(worksFile, "slots: 3", "slots: 2"), "id: p01,", `id: p01, time_zone: UTC, windows: ["00:00-06:00"],`, 1)
	h.do(rollout.ApplyFleet{File: h.file(file), Retire: []fleet.Scope{fleet.Everything}})
	h.runs("p01/l01", "a1")
	h.do(rollout.Start{Spec: h.spec("{version: a2, waves: [{on: p01/l01}]}")})
	h.tracker.SetWall(time.Date(2030, 1, 1, 12, 0, 0, 0, time.UTC), h.now)
	h.tracks["p01/l01"] = []health.Track{{Model: "a", Serving: "a1", State: health.Pending, Cause: health.WaitingForWindow, About: "a2"}}
	h.report()
	if r, _ := h.tracker.Rollout(h.s, "a2", h.now); !strings.Contains(r.NeedsPerson, "outside its change window") {
		t.Errorf("by day the rollout waits since %s, and asks %q", r.Reason, r.NeedsPerson)
	}
	h.tracker.SetWall(time.Date(2030, 1, 2, 1, 0, 0, 0, time.UTC), h.now)
	h.runs("p01/l01", "b1")
	if len(h.lease.StartsOn["b1"]) == 0 {
		t.Fatalf("the window is shut: %+v", h.lease)
	}
	knownissue.Expect(t, len(h.lease.StartsOn["a2"]) > 0, "by night the line gets the word on %v", h.lease.StartsOn)
}

func TestALineOfAnotherModelVoidsNoRollbackOfACutOffPlant(t *testing.T) {
	endsNewName := func(second fleet.ModelName) bool {
		h := newWorks(t)
		file := strings.Replace(worksFile, "models: [c]}", "models: [c]}, {id: l02, nodes: 2, models: ["+string(second)+"]}", 1)
		h.do(rollout.ApplyFleet{File: h.file(file), Initials: []plan.Version{plan.Version(second + "1")}})
		h.do(rollout.Rollback{Version: "c1", WithoutFallback: true})
		h.do(rollout.Republish{From: "c1", Version: "c1b"})
		h.do(rollout.Rollback{Version: "c1", To: "c1b"})
		h.runs("p01/l01", "a1", "b1", "c1b")
		h.runs("p01/l02", "a1", "b1", "c1b")
		for end := h.now + stragglerPatience; h.now <= end; {
			h.report()
		}
		if len(h.s.Withdrawn["c1"].Confirmed) == 0 {
			t.Fatal("p01 has not confirmed HQ's rollback")
		}
		h.do(rollout.Heard{Plant: "p02", Local: plan.Local{Kind: plan.OperatorRollback, Version: "c1"}})
		return h.s.WithdrawnIn("p02", "c1b")
	}
	if !endsNewName("c") {
		t.Fatal("c1b stays although both lines of p02 have run c1")
	}
	if !endsNewName("a") {
		t.Error("c1b stays in a plant that lacked HQ's rollback")
	}
}
