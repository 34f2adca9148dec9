package relay

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// lacking returns the second agent of a plant, which needs v1.
func lacking() *Agent {
	a := New(0, 2, 2, 1, Memory{})
	a.Take(0, &plan.Plan{
		Epoch: 1, Models: map[plan.Version]plan.Model{"v1": {Size: 1000}}, Lines: []plan.Line{{Good: []plan.Release{{Version: "v1", Since: 1}}}},
	}, &plan.Signed{})
	a.TakeStock(func(plan.Digest) bool { return false })
	return a
}

func TestAnAgentThatGetsNoBytesFromTheOtherKeepsItsWayRound(t *testing.T) {
	a := lacking()
	a.HearOtherAgent(0, 1, poll.OtherAgent{Boot: 1, Epoch: 1, OnDisk: []plan.Version{"v1"}, Connected: true})
	for _, step := range []struct {
		fetch health.Fetch
		hq    bool
	}{
		{health.Fetch{Version: "v1"}, false},
		{health.Fetch{Version: "v1", Trouble: health.SourceFailing}, true},
		{health.Fetch{Version: "v1", Have: 100}, true}, // HQ's first chunk has ended the trouble
	} {
		a.Fetching(step.fetch)
		if s := a.Sources(0); s.HQ != step.hq || len(s.Agents) != 1 {
			t.Errorf("at %+v the sources are %+v", step.fetch, s)
		}
	}
}

// An agent whose disk hangs goes on talking, and reports no trouble.
func TestAnAgentTakesOverADownloadThatStandsStill(t *testing.T) {
	a := lacking()
	for _, step := range []struct {
		now     time.Duration
		theirs  int64
		trouble health.Cause
		hq      bool
	}{
		{0, 100, "", false},
		{time.Hour, 100, "", false}, // it still feeds this one, so it only waits for a cap
		{2 * time.Hour, 200, health.SourceFailing, false},
		{2*time.Hour + time.Minute, 200, health.SourceFailing, true},
		{3 * time.Hour, 200, "", true},
		{4 * time.Hour, 300, "", false},
	} {
		a.HearOtherAgent(step.now, 1, poll.OtherAgent{Boot: 1, Epoch: 1, Fetch: health.Fetch{Version: "v1", Have: step.theirs}, Connected: true, Pulling: true})
		a.Fetching(health.Fetch{Version: "v1", Trouble: step.trouble})
		if hq := a.Sources(step.now).HQ; hq != step.hq {
			t.Errorf("at %+v, HQ as a source is %v", step, hq)
		}
	}
}

func TestAnAgentKeepsAModelThatMayComeBack(t *testing.T) {
	model := func(v plan.Version) plan.Model { return plan.Model{Digest: plan.Digest{v[1]}} }
	offer := func(a *Agent, candidate plan.Version, withdrawn ...plan.Version) {
		p := &plan.Plan{
			Epoch: a.Offered() + 1, Withdrawn: withdrawn, Models: map[plan.Version]plan.Model{"v1": model("v1")},
			Lines: []plan.Line{{Good: []plan.Release{{Version: "v1", Since: 1}}}},
		}
		if candidate != "" {
			p.Models[candidate], p.Lines[0].Candidate = model(candidate), &plan.Candidate{Release: plan.Release{Version: candidate, Since: p.Epoch}}
		}
		a.Take(0, p, &plan.Signed{})
	}
	suspension := plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: "v2"}, Digest: model("v2").Digest})
	for name, c := range map[string]struct {
		event func(*Agent)
		kept  bool
	}{
		"cancelled":           {func(a *Agent) { offer(a, ""); offer(a, "") }, true},
		"suspended":           {func(a *Agent) { a.Obey(suspension) }, true},
		"withdrawn":           {func(a *Agent) { offer(a, "", "v2") }, false},
		"followed by another": {func(a *Agent) { offer(a, ""); offer(a, "v3") }, false},
		"short of room":       {func(a *Agent) { offer(a, ""); a.SetDiskLow(true) }, false},
	} {
		a := New(0, 1, 2, 1, Memory{})
		offer(a, "v2")
		c.event(a)
		if _, keep := a.TakeStock(func(plan.Digest) bool { return true }); slices.Contains(keep, model("v2")) != c.kept {
			t.Errorf("%s: the agent keeps %v", name, keep)
		}
	}
}

// lackingCandidate returns an agent that needs the candidate v2.
func lackingCandidate(number int) *Agent {
	a := New(0, number, 2, 1, Memory{})
	a.Take(0, &plan.Plan{
		Epoch: 1, Models: map[plan.Version]plan.Model{"v2": {Size: 1000}}, Lines: []plan.Line{{Candidate: &plan.Candidate{Release: plan.Release{Version: "v2"}}}},
	}, &plan.Signed{})
	a.TakeStock(func(plan.Digest) bool { return false })
	return a
}

func TestAShortStallAtTheOtherAgentSendsNoCandidateOverTheLinkAgain(t *testing.T) {
	a := lackingCandidate(2)
	for _, step := range []struct {
		now     time.Duration
		trouble health.Cause
		hq      bool
	}{
		{time.Second, health.SourceFailing, false},
		{10 * time.Second, "", false},
		{time.Minute, health.SourceFailing, false},
		{time.Minute + otherAgentStall, health.SourceFailing, true},
	} {
		a.HearOtherAgent(step.now, 1, poll.OtherAgent{Boot: 1, Epoch: 1, OnDisk: []plan.Version{"v2"}, Connected: true})
		a.Fetching(health.Fetch{Version: "v2", Trouble: step.trouble})
		if hq := a.Sources(step.now).HQ; hq != step.hq {
			t.Errorf("at %+v, HQ as a source is %v", step, hq)
		}
	}
}

func TestAnAgentThatCannotGetTheNewestVersionCopiesTheOneThatItsNodesHave(t *testing.T) {
	const node = "p01/l01/n1"
	a := New(0, 1, 1, 1, Memory{})
	line := plan.Line{Good: []plan.Release{{Version: "v2", Since: 2}, {Version: "v1", Since: 1}}}
	a.Take(0, &plan.Plan{Epoch: 2, Models: map[plan.Version]plan.Model{"v1": {Digest: plan.Digest{1}}, "v2": {Digest: plan.Digest{2}}}, Lines: []plan.Line{line}}, &plan.Signed{})
	var p poll.Poll
	p.Report = health.Node{ID: node, Boot: 1, OnDisk: []plan.Version{"v1"}, Default: health.Track{Serving: "v1"}}
	a.Hear(0, p)
	var has plan.Digest
	fetches := func(want plan.Version, fromHQ bool) {
		t.Helper()
		if got, _ := a.TakeStock(func(d plan.Digest) bool { return d == has }); got.Version != want || a.Sources(0).HQ != fromHQ {
			t.Fatalf("the agent fetches %q from %+v, want %q", got.Version, a.Sources(0), want)
		}
	}
	fetches("v2", true)
	a.Fetching(health.Fetch{Version: "v2", Trouble: health.SourceFailing})
	fetches("v1", false)
	fetches("v1", false)
	has = plan.Digest{1}
	fetches("v2", true)
}

// lackingTwoNames returns an agent whose download of a1 has the trouble, and which needs b1 too.
func lackingTwoNames(trouble health.Cause) (a *Agent, next func() plan.Version) {
	a = New(0, 2, 2, 1, Memory{})
	line := plan.Line{Line: fleet.Line{Models: []fleet.ModelName{"a", "b"}}, Tracks: []plan.Track{
		{Model: "a", Good: []plan.Release{{Version: "a1", Since: 1}}}, {Model: "b", Good: []plan.Release{{Version: "b1", Since: 1}}},
	}}
	a.Take(0, &plan.Plan{Epoch: 1, Models: map[plan.Version]plan.Model{"a1": {Name: "a"}, "b1": {Name: "b"}}, Lines: []plan.Line{line}}, &plan.Signed{})
	next = func() plan.Version {
		fetch, _ := a.TakeStock(func(plan.Digest) bool { return false })
		return fetch.Version
	}
	a.Fetching(health.Fetch{Version: next(), Trouble: trouble})
	return a, next
}

func TestACutOffAgentCopiesWhatTheOtherHasWhileItsDownloadWaits(t *testing.T) {
	a, next := lackingTwoNames(health.SourceFailing)
	a.HearOtherAgent(0, 1, poll.OtherAgent{Boot: 1, Epoch: 1, OnDisk: []plan.Version{"b1"}})
	if v := next(); v != "b1" || a.Sources(0).HQ {
		t.Errorf("the agent fetches %s from %+v", v, a.Sources(0))
	}
}

func TestAModelThatDoesNotFitAnAgentHoldsUpNoOtherName(t *testing.T) {
	a, next := lackingTwoNames(health.DiskFull)
	a.link.answers += 20
	if v := next(); v != "b1" {
		t.Errorf("the agent fetches %s", v)
	}
}

func TestTheLinkPassesFromASlowAgentToTheOther(t *testing.T) {
	for name, c := range map[string]struct {
		number                                     int
		slow, otherSlow, otherPulls, cutOff, pulls bool
	}{
		"the second takes over":                 {number: 2, otherSlow: true, otherPulls: true, pulls: true},
		"unless it does not reach HQ":           {number: 2, otherSlow: true, otherPulls: true, cutOff: true},
		"or is as slow":                         {number: 2, slow: true, otherSlow: true, otherPulls: true},
		"the first goes on until then":          {number: 1, slow: true, pulls: true},
		"and then stops":                        {number: 1, slow: true, otherPulls: true},
		"and stays the mirror once it recovers": {number: 1, otherPulls: true},
	} {
		a := lackingCandidate(c.number)
		if !c.cutOff {
			a.Confirmed(0, a.Begin(0, nil, nil), health.Confirmation{Epoch: a.memory.Epoch()})
		}
		v := a.Fetch().Version
		a.stock.pulling = c.slow && c.number == 1
		a.HearOtherAgent(0, 3-c.number, poll.OtherAgent{Boot: 1, Epoch: a.memory.Epoch(), Fetch: health.Fetch{Version: v, Slow: c.otherSlow}, Connected: true, Pulling: c.otherPulls})
		a.Fetching(health.Fetch{Version: v, Slow: c.slow})
		if pulls := a.Sources(0).HQ; pulls != c.pulls {
			t.Errorf("%s: it pulls: %t", name, pulls)
		}
	}
}

func TestTheLinkDoesNotPassToAnAgentThatWasSlowAMomentAgo(t *testing.T) {
	a := lackingCandidate(2)
	v := a.Fetch().Version
	for _, step := range []struct {
		at          time.Duration
		slow, pulls bool
	}{{0, true, false}, {time.Second, false, false}, {time.Minute, false, true}} {
		a.Confirmed(step.at, a.Begin(step.at, nil, nil), health.Confirmation{Epoch: a.memory.Epoch()})
		first := health.Fetch{Version: v, Have: int64(step.at), Slow: true}
		a.HearOtherAgent(step.at, 1, poll.OtherAgent{Boot: 1, Epoch: a.memory.Epoch(), Fetch: first, Connected: true, Pulling: true})
		a.Fetching(health.Fetch{Version: v, Slow: step.slow})
		if pulls := a.Sources(step.at).HQ; pulls != step.pulls {
			t.Errorf("after %v it pulls: %t", step.at, pulls)
		}
	}
}
