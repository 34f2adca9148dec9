package node

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/journal"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
)

// busyModel has a fixed workload.
type busyModel struct {
	runtime.Model
	rate    float64
	perPart time.Duration
}

func (m busyModel) Workload() runtime.Workload {
	return runtime.Workload{Rate: m.rate, SteadyRate: m.rate, PerPart: m.perPart, SteadyPerPart: m.perPart, MeanPerPart: m.perPart}
}

func (busyModel) Close() error { return nil }

// refusedBy returns the record of a part that the candidate v2 has refused, as has the baseline v1 if there is a second model.
func (n *node) refusedBy(models ...busyModel) (r part.Record, kept bool) {
	return n.refusedAt(0, models...)
}

func (n *node) refusedAt(arrived time.Duration, models ...busyModel) (r part.Record, kept bool) {
	j := &job{arrived: arrived, track: n.rules.Track(""), duty: swap.Duty{Version: "v2", Newer: "v2", Baseline: "v1", Deadline: 200 * time.Millisecond}}
	j.first = j.refuse(&slot{version: "v2", model: models[0]})
	if len(models) > 1 {
		j.duty.Second, j.second = "v1", j.refuse(&slot{version: "v1", model: models[1]})
	}
	j.overload = n.causeOfOverload(j)
	return j.fullRecord()
}

// lineMateSays dates the line mate's word ahead, so that it is fresh however long the test takes.
func (n *node) lineMateSays(m poll.LineMate) {
	m.ID = mate
	n.rules.Asked(clock.Now()+time.Hour, m)
}

func (j *job) refuse(s *slot) *opinion {
	o := j.ask(s)
	o.err = runtime.ErrBusy
	close(o.done)
	return o
}

func TestARefusalCountsAgainstACandidateUnlessTheBaselineIsNoFaster(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		rate                float64
		candidate, baseline time.Duration
		twoSlots, charged   bool
	}{
		"one slot, as fast":                        {30, 50 * ms, 50 * ms, false, false},
		"one slot, slower, with retries":           {30, 55 * ms, 50 * ms, false, true},
		"one slot, as fast, but the line is calm":  {10, 50 * ms, 50 * ms, false, true},
		"one slot, and the baseline was not timed": {30, 50 * ms, 0, false, true},
		"two slots, as fast":                       {30, 52 * ms, 50 * ms, true, false},
		"two slots, slower, with retries":          {30, 63 * ms, 50 * ms, true, true},
		"two slots, slower, in a stall":            {30, 8 * ms, 5 * ms, true, false},
	} {
		n := onALineOfTwo(v1)
		n.rules.Timed("v1", c.baseline)
		n.lineMateSays(poll.LineMate{Serving: true})
		models := []busyModel{{rate: c.rate, perPart: c.candidate}}
		if c.twoSlots {
			models = append(models, busyModel{rate: c.rate, perPart: c.baseline})
		}
		if r, kept := n.refusedBy(models...); (kept && r.Failed && !r.BaselineFailed) != c.charged {
			t.Errorf("%s: the record is %+v, and kept: %t", name, r, kept)
		}
	}
}

func TestShortSpellsOfSlownessDoNotAddUp(t *testing.T) {
	var s speeds
	for now := time.Hour; now < 2*time.Hour; now += 100 * time.Millisecond {
		if now%(4*time.Second) < 2*time.Second && s.staysSlow(now, slowSpell) {
			t.Fatalf("it gives up after %s", now-time.Hour)
		}
	}
}

func hasAll(plan.Digest) bool { return true }

// onACandidate returns a two-slot node that serves the candidate v2 beside v1, and whose line mate has said that it serves.
func onACandidate(t *testing.T, candidate, baseline busyModel) *node {
	t.Helper()
	n, now := onALineOfTwo(v1), clock.Now()
	p := *n.rules.Plan()
	p.Epoch, p.Lines = p.Epoch+1, slices.Clone(p.Lines)
	p.Models = map[plan.Version]plan.Model{"v1": {}, "v2": {Digest: plan.Digest{2}}}
	p.Lines[0].Candidate = &plan.Candidate{Release: plan.Release{Version: "v2", Since: p.Epoch}, Wave: 1}
	confirmed := poll.Answer{View: poll.View{Epoch: p.Epoch}, Plan: &plan.Signed{}, Confirmed: p.Epoch, Copied: p.Epoch, Starts: []plan.Version{"v1", "v2"}}
	for range 10 {
		n.rules.Answered(now, n.rules.Poll(now, 0), confirmed, &p)
		n.orders = n.rules.Step(now, hasAll)
		n.rules.Saved(n.orders.Save, nil)
		n.rules.LineMatesAnswered(n.orders.Ask.Nonce, []poll.LineMate{{ID: mate, Serving: true}})
		if load := n.orders.Load; load.Version != "" {
			n.rules.Loaded(now, load.ID, swap.Succeeded)
		}
	}
	if duty := n.orders.Duties[""]; duty.Version != "v2" || duty.Fallback != "v1" {
		t.Fatalf("the node has the duty %+v", duty)
	}
	n.slots = map[plan.Version]*slot{"v1": {version: "v1", model: baseline}, "v2": {version: "v2", model: candidate}}
	n.plan, n.obeyed, n.timer = n.rules.SettingsPlan(), n.rules.Plan(), time.NewTimer(swap.Never)
	var err error
	if n.Store, err = modelstore.Open(t.TempDir()); err != nil {
		t.Fatal(err)
	}
	if n.journal, err = journal.Open(journal.Options{Dir: t.TempDir(), Identity: t.TempDir(), Node: self}); err != nil {
		t.Fatal(err)
	}
	n.background.Go(func() { _ = n.journal.Run(t.Context()) })
	t.Cleanup(n.background.Wait)
	return n
}

// At its own 20 parts a second the candidate is idle half the time. It falls behind only with the line mate's parts too.
// HQ calls for a person when a node reports LoadFailed.
func TestAMatesRestartFailsNoSoundCandidateOnATwoSlotNode(t *testing.T) {
	n := onACandidate(t, busyModel{rate: 20, perPart: 26 * time.Millisecond}, busyModel{rate: 20, perPart: 15 * time.Millisecond})
	n.mu.Lock()
	defer n.mu.Unlock()
	j, late := &job{duty: n.orders.Duties[""], track: n.rules.Track("")}, &opinion{slot: n.slots["v2"], err: runtime.ErrBusy}
	if n.giveUpIfTooSlow(j, late) {
		t.Fatal("it gives up a candidate that has time for the node's own parts")
	}
	n.rules.LineMatesAnswered(n.orders.Ask.Nonce, []poll.LineMate{{ID: mate, Serving: false}})
	if j.track.LineMatesServe(clock.Now()) {
		t.Fatal("it has not heard that its mate is away")
	}
	for _, s := range n.slots {
		s.model = busyModel{rate: 40, perPart: s.model.Workload().PerPart}
	}
	gaveUp := n.giveUpIfTooSlow(j, late)
	n.rules.Step(clock.Now(), hasAll) // the node's own store is empty
	report := n.rules.Poll(clock.Now(), 0).Poll.Report
	if !gaveUp || report.Serving != "v1" || report.Cause != health.WaitingForLine {
		t.Errorf("the node serves %s, and reports %q about %q", report.Serving, report.Cause, report.About)
	}
}

// At 19 parts a second a node, 50 ms a part is enough and 54 ms is not. The parts that the line mate refuses then raise the rate
// until the baseline refuses its second opinions too.
func TestACandidateThatIsALittleSlowerAnswersForTheOverloadThatItCauses(t *testing.T) {
	const ms = time.Millisecond
	// In a minute the baseline judges 1,200 parts, and the candidates 1,200, 1,153 and 1,111.
	for perPart, want := range map[time.Duration][2]int{50 * ms: {0, 0}, 52 * ms: {30, 47}, 54 * ms: {70, 89}} {
		n, charged := onALineOfTwo(v1), 0
		for now := time.Duration(0); now < time.Minute; now += 250 * ms {
			r, kept := n.refusedAt(now, busyModel{rate: 22, perPart: perPart}, busyModel{rate: 22, perPart: 50 * ms})
			if kept && r.BaselineFailed {
				t.Fatalf("at %s, a refusal counts against the old version, and the gate sets that off against the candidate's", perPart)
			}
			if kept {
				charged++
			}
		}
		if charged < want[0] || charged > want[1] {
			t.Errorf("%d refusals count against a candidate of %s, want %d to %d", charged, perPart, want[0], want[1])
		}
	}
}

func TestAOneSlotNodeThatNeverTimedTheBaselineDoesNotBlameAnEqualCandidate(t *testing.T) {
	for perPart, want := range map[time.Duration]bool{50 * time.Millisecond: false, 70 * time.Millisecond: true} {
		n := onALineOfTwo(v1)
		n.lineMateSays(poll.LineMate{Serving: false})
		if r, kept := n.refusedBy(busyModel{rate: 30, perPart: perPart}); (kept && r.Failed && !r.BaselineFailed) != want {
			t.Errorf("with its mate's parts and %s for each, the record is %+v, and kept: %t", perPart, r, kept)
		}
	}
}

func TestTheBaselinesTimeOutlastsARestart(t *testing.T) {
	n, either := onALineOfTwo(v1), busyModel{rate: 30, perPart: 50 * time.Millisecond}
	n.rememberSpeed(&slot{version: "v1", model: either})
	n.rules = swap.New(0, self, 2, 2, n.rules.Step(0, hasAll).Save.Memory)
	n.lineMateSays(poll.LineMate{Serving: true})
	if r, kept := n.refusedBy(either); kept {
		t.Errorf("the refusal counts against an equal candidate: %+v", r)
	}
}

func TestADeadMateExcusesOnlyACandidateThatHasTimeForItsOwnShare(t *testing.T) {
	for perPart, want := range map[time.Duration]bool{40 * time.Millisecond: false, 120 * time.Millisecond: true} {
		n := onACandidate(t, busyModel{rate: 40, perPart: perPart}, busyModel{perPart: 10 * time.Millisecond})
		n.mu.Lock()
		n.rememberSpeed(n.slots["v1"])
		delete(n.slots, "v1")
		n.rules.Asked(clock.Now(), poll.LineMate{ID: mate})
		n.stream("").speeds = speeds{slowSince: clock.Now() - slowSpell, lastSlow: clock.Now() + time.Hour}
		j := &job{duty: n.orders.Duties[""], track: n.rules.Track("")}
		if gaveUp := n.giveUpIfTooSlow(j, &opinion{slot: n.slots["v2"], err: runtime.ErrBusy}); gaveUp != want {
			t.Errorf("with %s a part, it gives up: %t", perPart, gaveUp)
		}
		n.mu.Unlock()
	}
}
