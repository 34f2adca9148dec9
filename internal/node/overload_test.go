package node

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/journal"
	"kestrel/internal/node/runtime"
	"kestrel/internal/node/swap"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/poll"
	"kestrel/internal/platform/clock"
	"kestrel/internal/platform/knownissue"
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

// refusedBy returns the record of a part that the candidate v2 has refused, as has the incumbent v1 if there is a second model.
func (n *node) refusedBy(models ...busyModel) (r part.Record, kept bool) {
	j := &job{duty: swap.Duty{Version: "v2", Newer: "v2", Incumbent: "v1", Deadline: 200 * time.Millisecond}}
	j.first = j.refuse(&slot{version: "v2", model: models[0]})
	if len(models) > 1 {
		j.duty.Second, j.second = "v1", j.refuse(&slot{version: "v1", model: models[1]})
	}
	j.overload = n.causeOfOverload(j)
	return j.fullRecord()
}

func (j *job) refuse(s *slot) *opinion {
	o := j.ask(s)
	o.err = runtime.ErrBusy
	close(o.done)
	return o
}

func TestARefusalCountsAgainstACandidateUnlessTheIncumbentIsNoFaster(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		rate                 float64
		candidate, incumbent time.Duration
		twoSlots, charged    bool
	}{
		"one slot, as fast":                         {30, 50 * ms, 50 * ms, false, false},
		"one slot, slower, with retries":            {30, 55 * ms, 50 * ms, false, true},
		"one slot, as fast, but the line is calm":   {10, 50 * ms, 50 * ms, false, true},
		"one slot, and the incumbent was not timed": {30, 50 * ms, 0, false, true},
		"two slots, as fast":                        {30, 52 * ms, 50 * ms, true, false},
		"two slots, slower, with retries":           {30, 63 * ms, 50 * ms, true, true},
		"two slots, slower, in a stall":             {30, 8 * ms, 5 * ms, true, false},
	} {
		n := &node{streams: map[fleet.ModelName]*stream{"": {speeds: speeds{unloaded: map[plan.Version]time.Duration{"v1": c.incumbent}}}}}
		models := []busyModel{{rate: c.rate, perPart: c.candidate}}
		if c.twoSlots {
			models = append(models, busyModel{rate: c.rate, perPart: c.incumbent})
		}
		if r, kept := n.refusedBy(models...); (kept && r.Failed && !r.IncumbentFailed) != c.charged {
			t.Errorf("%s: the record is %+v, and kept: %t", name, r, kept)
		}
	}
}

func TestShortSpellsOfSlownessDoNotAddUp(t *testing.T) {
	var s speeds
	for now := time.Hour; now < 2*time.Hour; now += 100 * time.Millisecond {
		if now%(4*time.Second) < 2*time.Second && s.staysSlow(now) {
			t.Fatalf("it gives up after %s", now-time.Hour)
		}
	}
}

func hasAll(plan.Digest) bool { return true }

// onACandidate returns a two-slot node that serves the candidate v2 beside v1, and whose mate has said that it serves.
func onACandidate(t *testing.T, candidate, incumbent busyModel) *node {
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
		n.rules.MatesAnswered(n.orders.Ask.Nonce, []poll.Mate{{ID: mate, Serving: true}})
		if load := n.orders.Load; load.Version != "" {
			n.rules.Loaded(now, load.ID, swap.Succeeded)
		}
	}
	if duty := n.orders.Duties[""]; duty.Version != "v2" || duty.Fallback != "v1" {
		t.Fatalf("the node has the duty %+v", duty)
	}
	n.slots = map[plan.Version]*slot{"v1": {version: "v1", model: incumbent}, "v2": {version: "v2", model: candidate}}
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

// At its own 20 parts a second the candidate is idle half the time. It falls behind only with the mate's parts too.
// HQ calls for a person when a node reports LoadFailed.
func TestAMatesRestartFailsNoSoundCandidateOnATwoSlotNode(t *testing.T) {
	n := onACandidate(t, busyModel{rate: 20, perPart: 26 * time.Millisecond}, busyModel{rate: 20, perPart: 15 * time.Millisecond})
	n.mu.Lock()
	defer n.mu.Unlock()
	j, late := &job{duty: n.orders.Duties[""], track: n.rules.Track("")}, &opinion{slot: n.slots["v2"], err: runtime.ErrBusy}
	if n.giveUpIfTooSlow(j, late) {
		t.Fatal("it gives up a candidate that has time for the node's own parts")
	}
	n.rules.MatesAnswered(n.orders.Ask.Nonce, []poll.Mate{{ID: mate, Serving: false}})
	if j.track.MatesServe(clock.Now()) {
		t.Fatal("it has not heard that its mate is away")
	}
	for _, s := range n.slots {
		s.model = busyModel{rate: 40, perPart: s.model.Workload().PerPart}
	}
	gaveUp := n.giveUpIfTooSlow(j, late)
	n.rules.Step(clock.Now(), hasAll) // the node's own store is empty
	report := n.rules.Poll(clock.Now(), 0).Poll.Report
	knownissue.Expect(t, !gaveUp || report.Cause != health.LoadFailed, "the node serves %s, and reports %q about %q", report.Serving, report.Cause, report.About)
}

// At 19 parts a second a node, 50 ms a part is enough and 54 ms is not. The parts that the mate refuses then raise the rate
// until the incumbent refuses its second opinions too.
func TestACandidateThatIsALittleSlowerAnswersForTheOverloadThatItCauses(t *testing.T) {
	const withRetries, parts = 22, 10 * pairedParts
	n, excused := &node{streams: map[fleet.ModelName]*stream{"": {}}}, 0
	for range parts {
		r, kept := n.refusedBy(busyModel{rate: withRetries, perPart: 54 * time.Millisecond}, busyModel{rate: withRetries, perPart: 50 * time.Millisecond})
		if !kept || r.IncumbentFailed {
			excused++
		}
	}
	knownissue.Expect(t, excused < parts/2, "%d of %d refusals count against the old version too", excused, parts)
}

// A node keeps the incumbent's time only in memory, so it has none if it has started on the candidate.
func TestAOneSlotNodeThatNeverTimedTheIncumbentDoesNotBlameAnEqualCandidate(t *testing.T) {
	either := busyModel{rate: 30, perPart: 50 * time.Millisecond}
	blames := func(timed bool) bool {
		n := onALineOfTwo(v1)
		if timed {
			n.rememberSpeed(&slot{version: "v1", model: either})
		}
		r, kept := n.refusedBy(either)
		return kept && r.Failed && !r.IncumbentFailed
	}
	if blames(true) {
		t.Fatal("a node that has timed the incumbent blames the candidate")
	}
	blamed := blames(false)
	knownissue.Expect(t, !blamed, "the refusal counts against the candidate alone: %t", blamed)
}
