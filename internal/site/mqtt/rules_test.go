package mqtt

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
	"kestrel/internal/site/announce"
)

const testLine = fleet.LineID("p01/l01")

func serving(alarms ...string) Status {
	s := Status{Line: testLine, State: api.LineServing, NodesHeard: 2, Epoch: 1}
	for _, kind := range alarms {
		s.raise(Condition{Kind: kind})
	}
	return s
}

func unheard(alarms ...string) Status {
	s := serving(alarms...)
	s.State, s.NodesHeard = api.LineUnknown, 0
	return s
}

func newLists() *announce.Lists {
	lists, names := &announce.Lists{}, []fleet.ModelName{"top", "bore", "mistake", "last-week", "wrong", "right"}
	lists.SetPlan(&plan.Plan{Plant: "p01", Lines: []plan.Line{{Line: fleet.Line{ID: testLine, Models: names}}}})
	return lists
}

// listed returns the first name of each announcement that a node gets when it is asked after this one.
func listed(s *session, p api.Prepare) (names []string) {
	for _, a := range s.Announcements.Request(s.looked, p, fleet.Node{}).Announcements {
		names = append(names, string(a.Models[0]))
	}
	return names
}

// plant runs both agents' rules against a broker in virtual time.
type plant struct {
	t      *testing.T
	now    time.Duration
	agents [2]*session
	sees   [2]Status
	dead   [2]bool
	down   bool
	// statuses has each change that a subscriber has seen, and alarms each message.
	statuses []string
	alarms   []Alarm
}

func newPlant(t *testing.T) *plant {
	p := &plant{t: t, now: time.Hour, sees: [2]Status{serving(), serving()}}
	for i := range p.agents {
		publisher, err := Open(Options{Dir: t.TempDir(), Self: pki.AgentName("p01", i+1), Announcements: newLists()})
		must(t, err)
		p.agents[i] = publisher.newSession()
	}
	p.run(time.Minute, "p01/site/1 serving 0")
	return p
}

func (p *plant) restartBroker() {
	p.down, p.alarms = false, nil
	for i, s := range p.agents {
		p.agents[i] = s.newSession()
		p.agents[i].synced = p.now
	}
}

// run wants subscribers to see just these changes of the status, each as its agent, state and number of alarms.
func (p *plant) run(span time.Duration, want ...string) {
	p.t.Helper()
	before := len(p.statuses)
	for end := p.now + span; p.now < end; p.now += tick {
		wall := time.Unix(0, 0).Add(p.now)
		for i, s := range p.agents {
			if p.dead[i] {
				continue
			}
			s.lines = []Status{p.sees[i]}
			s.alarms.observe(p.now, wall, s.Self, s.lines)
			if !p.down {
				for j, other := range p.agents {
					s.hearPresence(p.now, presence{Agent: other.Self.ID, Online: !p.dead[j]}, false)
				}
				for _, m := range append(s.dueStatuses(p.now, wall), s.dueAlarms(p.now, wall)...) {
					p.deliver(m)
				}
			}
		}
	}
	if got := p.statuses[before:]; !slices.Equal(got, want) {
		p.t.Fatalf("the status went through %q, want %q", got, want)
	}
}

func (p *plant) deliver(m message) {
	switch v := m.payload.(type) {
	case Status:
		p.statuses = slices.Compact(append(p.statuses, fmt.Sprint(v.Agent, " ", v.State, " ", len(v.Alarms))))
		for _, s := range p.agents {
			s.hearStatus(p.now, v.Line, v)
		}
	case Alarm:
		p.alarms = append(p.alarms, v)
		for _, s := range p.agents {
			s.hearAlarm(p.now, v.ID, v)
		}
	}
	m.done(true)
}

// told wants these alarms, each as the number of its ID, its kind, and whether it is active.
func (p *plant) told(want ...string) {
	p.t.Helper()
	var ids, got []string
	for _, a := range p.alarms {
		if !slices.Contains(ids, a.ID) {
			ids = append(ids, a.ID)
		}
		got = append(got, fmt.Sprint(slices.Index(ids, a.ID)+1, " ", a.Kind, " ", a.Active))
	}
	if !slices.Equal(got, want) {
		p.t.Fatalf("the alarms were %q, want %q", got, want)
	}
}

func TestAnAlarmThatBothAgentsSeeIsToldOnceWhicheverSeesItFirst(t *testing.T) {
	for first := range 2 {
		p := newPlant(t)
		for _, now := range []Status{serving("frames_black"), serving()} {
			change := []string{fmt.Sprint("p01/site/1 serving ", len(now.Alarms))}
			p.sees[first] = now
			p.run(2*time.Second, change[first:]...)
			p.sees[1-first] = now
			p.run(time.Minute, change[:first]...)
		}
		p.told("1 frames_black true", "1 frames_black false")
	}
}

func TestTheSecondAgentSpeaksForADeadOneAndEndsItsAlarm(t *testing.T) {
	p := newPlant(t)
	p.sees = [2]Status{serving("stalled"), serving("stalled")}
	p.run(time.Second, "p01/site/1 serving 1")
	p.dead[0] = true
	p.run(tick, "p01/site/2 serving 1")
	p.sees = [2]Status{serving(), serving()}
	p.run(time.Minute, "p01/site/2 serving 0")
	p.dead[0] = false
	p.run(time.Minute)
	p.told("1 stalled true", "1 stalled false")
}

func TestAnAlarmThatOnlyADeadAgentSawEnds(t *testing.T) {
	p := newPlant(t)
	p.sees[0] = serving("stalled")
	p.run(time.Minute, "p01/site/1 serving 1")
	p.told("1 stalled true")
	p.dead[0] = true
	p.run(time.Minute, "p01/site/2 serving 0")
	p.told("1 stalled true", "1 stalled false")
}

func TestAnAgentThatHasYetToHearALinesAlarmsCallsItNeitherSoundNorMended(t *testing.T) {
	p := newPlant(t)
	p.sees[0] = serving("challenge_failed")
	p.run(time.Minute, "p01/site/1 serving 1")
	sound := serving()
	sound.OK = true
	p.dead[0], p.sees[1] = true, sound.WithAlarmsUnknown()
	p.run(time.Minute)
	p.told("1 challenge_failed true")
	p.sees[1] = sound
	p.run(time.Minute, "p01/site/2 serving 0")
	p.told("1 challenge_failed true", "1 challenge_failed false")
}

func TestAnAgentThatHasYetToHearALinesAlarmsTellsWhatElseIsWrong(t *testing.T) {
	p := newPlant(t)
	p.dead[1], p.sees[0] = true, serving("challenge_failed")
	p.run(time.Minute, "p01/site/1 serving 1")
	p.sees[0] = serving("stalled", "hold").WithAlarmsUnknown()
	p.run(time.Minute, "p01/site/1 serving 2")
	if slices.ContainsFunc(p.alarms, func(a Alarm) bool { return !a.Active }) {
		t.Errorf("an alarm has ended: %+v", p.alarms)
	}
}

func TestAnAgentThatKnowsMoreTakesTheLineOver(t *testing.T) {
	p := newPlant(t)
	p.sees[1] = serving("challenge_failed")
	p.run(time.Minute, "p01/site/2 serving 1")
	p.told("1 challenge_failed true")
	p.sees[0] = p.sees[1]
	p.sees[0].Epoch++
	p.run(time.Minute, "p01/site/1 serving 1")
}

func TestAnAgentThatAloneHasLostALineRaisesAndEndsNoAlarm(t *testing.T) {
	for deaf, want := range [][]string{{"p01/site/2 serving 1"}, nil} {
		p := newPlant(t)
		p.sees = [2]Status{serving("late_verdicts"), serving("late_verdicts")}
		p.run(time.Second, "p01/site/1 serving 1")
		p.sees[deaf] = unheard("silent")
		p.run(time.Minute, want...)
		p.told("1 late_verdicts true")
		p.restartBroker()
		p.run(time.Minute)
		p.sees[1-deaf] = unheard("silent")
		p.run(handOver+tick, fmt.Sprintf("p01/site/%d unknown 1", 2-deaf))
		p.run(time.Minute)
		if !slices.ContainsFunc(p.alarms, func(a Alarm) bool { return a.Kind == "silent" }) || len(p.alarms) != 3 {
			t.Errorf("a line that neither hears gave %v", p.alarms)
		}
	}
}

func TestAgentsThatWereFrozenOrCutOffCallNoLineSilentAndEndNoAlarm(t *testing.T) {
	for _, frozen := range []bool{true, false} {
		p := newPlant(t)
		p.sees = [2]Status{serving("late_verdicts"), serving("late_verdicts")}
		p.run(time.Minute, "p01/site/1 serving 1")
		p.down, p.dead, p.sees = true, [2]bool{frozen, frozen}, [2]Status{unheard(), unheard()}
		p.run(time.Minute)
		p.dead, p.sees = [2]bool{}, [2]Status{unheard("silent"), unheard("silent")} // they hear each other first
		p.run(time.Second)
		p.down, p.sees = false, [2]Status{serving("late_verdicts"), serving("late_verdicts")}
		p.run(time.Minute)
		p.told("1 late_verdicts true")
	}
}

func TestAlarmsThatCameAndWentWithoutABrokerAreToldOnceAndAgainIfItRestartsEmpty(t *testing.T) {
	p := newPlant(t)
	p.down = true
	for _, now := range []Status{serving("stalled"), serving(), serving("stalled"), serving(), serving("frames_dark")} {
		p.sees = [2]Status{now, now}
		p.run(3 * time.Second)
	}
	p.dead[0] = true
	p.sees[1] = serving("frames_dark", "stopped")
	p.run(time.Minute)
	p.sees[1], p.dead[0] = p.sees[0], false
	p.run(tick)
	p.now += 30 * alarmLifetime
	for range 2 {
		p.restartBroker()
		p.statuses = nil
		p.run(time.Minute, "p01/site/1 serving 1")
		p.told("1 stalled false", "2 stalled false", "3 frames_dark true", "4 stopped false")
	}
	p.now += alarmLifetime
	p.restartBroker()
	p.run(time.Minute)
	p.told("1 frames_dark true")
}

func TestAFullLogFirstDropsWhatTheBrokerHasHad(t *testing.T) {
	l := alarmLog{entries: make([]loggedAlarm, maxAlarms+2)}
	l.entries[0].Active, l.entries[1].ID, l.entries[2].ID, l.entries[7].Told = true, "oldest", "next", time.Now()
	l.prune(time.Now())
	if len(l.entries) != maxAlarms || !l.entries[0].Active || l.entries[1].ID != "next" {
		t.Errorf("%d are left, first %v", len(l.entries), l.entries[:2])
	}
}

func TestAStatusHasTheHoldsThatKeepAVersionFromServing(t *testing.T) {
	v1, v2, v3 := plan.Release{Version: "v1", Since: 1}, plan.Release{Version: "v2", Since: 2}, plan.Release{Version: "v3", Since: 3}
	for name, c := range map[string]struct {
		line   plan.Line
		ground plan.Ground
		serves plan.Version
		want   string
	}{
		"on the baseline": {plan.Line{Good: []plan.Release{v2, v1}}, plan.GroundRecall, "v1", "ok true, 1 holds, 1 alarms"},
		"no baseline":     {plan.Line{Good: []plan.Release{v2}}, plan.GroundRecall, "v2", "ok false, 1 holds, 1 alarms"},
		"behind a newer":  {plan.Line{Good: []plan.Release{v3, v2, v1}}, plan.GroundRecall, "v3", "ok true, 0 holds, 0 alarms"},
		"a candidate":     {plan.Line{Good: []plan.Release{v1}, Candidate: &plan.Candidate{Release: v2}}, plan.GroundRecall, "v1", "ok true, 1 holds, 1 alarms"},
		"under a trial":   {plan.Line{Good: []plan.Release{v2, v1}, Candidate: &plan.Candidate{Release: v3}}, plan.GroundRecall, "v3", "ok true, 1 holds, 1 alarms"},
		"routine":         {plan.Line{Good: []plan.Release{v2, v1}}, plan.GroundUntried, "v1", "ok true, 1 holds, 0 alarms"},
	} {
		node := fleet.Node{ID: "p01/l01/n1"}
		c.line.Line = fleet.Line{ID: testLine, Nodes: []fleet.Node{node}}
		hold := plan.HoldRecord{Hold: plan.Hold{Version: "v2", Since: 2, Scope: "p01"}, Ground: c.ground}
		memory := fence.Memory{Plan: &plan.Plan{Plant: "p01", Lines: []plan.Line{c.line}, Holds: []plan.HoldRecord{hold}}}
		evidence := account.Evidence{Contact: account.Contact{Heard: true, Limit: time.Minute}, Report: health.Node{ID: node.ID}}
		evidence.Report.Serving = c.serves
		elsewhere := []health.Alarm{{TrackID: fleet.TrackID{Line: "p01/l02"}, Sign: health.ChallengeFailed}}
		s := Describe(&account.Line{ID: testLine, Nodes: []account.Node{{Node: node, Evidence: evidence}}}, &memory, elsewhere)
		if got := fmt.Sprintf("ok %t, %d holds, %d alarms", s.OK, len(s.Holds), len(s.conditions())); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}

func TestALineIsNotOKWhileItWaitsForTheFallbackOfAWithdrawnVersion(t *testing.T) {
	node := fleet.Node{ID: "p01/l01/n1"}
	line := plan.Line{Line: fleet.Line{ID: testLine, Nodes: []fleet.Node{node}}, Good: []plan.Release{{Version: "v3", Since: 3}}}
	memory := fence.Memory{Plan: &plan.Plan{Plant: "p01", Lines: []plan.Line{line}}, Withdrawn: []plan.Version{"v1"}}
	for _, knows := range [][]plan.Version{nil, {"v1"}} {
		evidence := account.Evidence{Contact: account.Contact{Heard: true, Limit: time.Minute}, Report: health.Node{ID: node.ID, Withdrawn: knows}}
		evidence.Report.Serving = "v1"
		if s := Describe(&account.Line{ID: testLine, Nodes: []account.Node{{Node: node, Evidence: evidence}}}, &memory, nil); s.OK != (knows == nil) {
			t.Errorf("with a node that knows of the rollbacks %q, the status is %+v", knows, s)
		}
	}
}

func TestCommandsAsPLCsWriteThem(t *testing.T) {
	for payload, want := range map[string]string{
		`{"id": "a", "models": ["top", "bore"]}`:  "a [top bore] loading",
		`{"id": 4711, "models": "top"}` + "\x00":  "4711 [top] loading",
		"\ufeff" + `{"models": ["top"]}` + "\r\n": " [top] loading",
		`{"id": "a", "model": "top"}`:             `unknown field "model"`,
		`{"id": "a", "models": [""]}`:             "name is empty",
		`{"id": "a", "models": ["a/#"]}`:          "not a valid name",
		`top`:                                     "refused send JSON such as",
		strings.Repeat("[", maxCommand+1):         "refused the message is longer",
	} {
		if r := parseCommand([]byte(payload)); !strings.Contains(fmt.Sprint(r.ID, " ", r.Models, " ", r.State, " ", r.Reason), want) {
			t.Errorf("%.50q gives %+v, want %q", payload, r, want)
		}
	}
}

func TestAnAgentThatWasFrozenPublishesNoStatusFromBeforeThat(t *testing.T) {
	s, thawed := newPlant(t).agents[0], 2*time.Hour
	s.lines, s.looked = []Status{serving()}, thawed-6*time.Second
	if due := s.dueStatuses(thawed, time.Now()); len(due) > 0 {
		t.Errorf("it publishes %+v", due[0].payload)
	}
	if s.looked = thawed; len(s.dueStatuses(thawed, time.Now())) != 1 {
		t.Error("it publishes nothing after a new look")
	}
}

func TestAnAgentThatWasFrozenTakesNoCommandThatHasWaited(t *testing.T) {
	s := newPlant(t).agents[0]
	for _, s.looked = range []time.Duration{time.Minute, time.Hour} {
		s.awake = s.looked
		s.hearCommand(t.Context(), time.Hour, testLine, []byte(`{"models": ["top"]}`))
		if len(s.preparations) > 0 {
			t.Fatal("it prepares the line")
		}
	}
}

func TestALinesAnnouncementsArePassedOnInTheBrokersOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, sent, calls := newPlant(t).agents[0], []string{"top", "wrong", "bore", "right"}, 0
		all := make(chan struct{})
		s.Prepare = func(ctx context.Context, p api.Prepare) (api.Preparation, error) {
			<-all
			s.mu.Lock()
			calls++
			s.mu.Unlock()
			if got := listed(s, p); !slices.Equal(got, sent) {
				t.Errorf("the call for %s lists %q", p.Models, got)
			}
			<-ctx.Done()
			return api.Preparation{}, ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond) // none waits for another
		defer cancel()
		for _, name := range sent {
			s.hearCommand(ctx, s.looked, testLine, fmt.Appendf(nil, `{"models": [%q]}`, name))
		}
		close(all)
		if s.workers.Wait(); calls != len(sent) {
			t.Errorf("%d were passed on", calls)
		}
	})
}

func TestAnAgentThatIsBehindPassesOnACorrectionThatTheOtherHasAnswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, known := newPlant(t).agents[0], []string{}
		s.Prepare = func(ctx context.Context, p api.Prepare) (api.Preparation, error) {
			if clock.Sleep(ctx, time.Millisecond) {
				known = listed(s, p)
			}
			return api.Preparation{}, ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		for _, name := range []fleet.ModelName{"wrong", "right"} {
			s.mu.Lock()
			s.hearCommand(ctx, s.looked, testLine, fmt.Appendf(nil, `{"models": [%q]}`, name))
			s.mu.Unlock()
			if name == "wrong" { // it has reached the nodes, under an id that only this agent knows
				time.Sleep(2 * time.Millisecond)
			}
			s.mu.Lock()
			s.hearReadiness(ctx, Readiness{Line: testLine, Models: []fleet.ModelName{name}, State: api.PrepareReady, Agent: "p01/site/2"})
			s.mu.Unlock()
		}
		if s.workers.Wait(); !slices.Equal(known, []string{"wrong", "right"}) {
			t.Errorf("the nodes have had %q from this agent", known)
		}
	})
}

func TestAnnouncementsKeepTheirOrderThroughACut(t *testing.T) {
	var arrived []string
	synctest.Test(t, func(t *testing.T) {
		s, healed := newPlant(t).agents[0], time.Now().Add(400*time.Millisecond)
		s.Prepare = func(ctx context.Context, p api.Prepare) (api.Preparation, error) {
			if time.Now().Before(healed) {
				time.Sleep(10 * time.Millisecond)
				return api.Preparation{}, errors.New("no node answers")
			}
			s.mu.Lock()
			arrived = append(arrived, slices.DeleteFunc(listed(s, p), func(id string) bool { return slices.Contains(arrived, id) })...)
			s.mu.Unlock()
			<-ctx.Done()
			return api.Preparation{}, ctx.Err()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond)
		defer cancel()
		for _, id := range []string{"wrong", "right"} {
			s.hearCommand(ctx, s.looked, testLine, fmt.Appendf(nil, `{"id": %q, "models": [%[1]q]}`, id))
		}
		s.workers.Wait()
	})
	if !slices.Equal(arrived, []string{"wrong", "right"}) {
		t.Errorf("the nodes get %q", arrived)
	}
}

func TestTheSavedCursorIsAMinuteOldAndGoesWhenVerdictsAreTurnedOff(t *testing.T) {
	o := Options{Dir: t.TempDir(), Records: &agent{}}
	open := func(verdicts bool) *Publisher {
		o.Verdicts = verdicts
		p, err := Open(o)
		must(t, err)
		return p
	}
	p := open(true)
	for second := range 150 {
		p.feed.Cursor.Offset = int64(second)
		p.saveFeed(time.Duration(second) * time.Second)
	}
	if got := open(true).feed.Cursor.Offset; got != 60 {
		t.Errorf("a restart goes on from second %d", got)
	}
	open(false)
	if got := open(true).feed.Cursor; got != o.Records.RecordsEnd() {
		t.Errorf("turned on again, it goes on from %v", got)
	}
}

func TestSpansKeepTheirHolesAndStayFew(t *testing.T) {
	var all spans
	for i, seq := range []uint64{0, 1, 5, 3, 2, 7, 9, 11} {
		all = all.with(spans{"n": {{Boot: 1, From: seq, To: seq, Time: int64(i)}}})
	}
	var got []uint64
	for seq := range uint64(13) {
		if all.has(part.Header{Node: "n", Boot: 1, Seq: seq}) {
			got = append(got, seq)
		}
	}
	if !slices.Equal(got, []uint64{0, 1, 2, 3, 7, 9, 11}) || all.has(part.Header{Node: "n", Boot: 2}) {
		t.Errorf("they have %v", got)
	}
}

// hearing describes a line of three whose last node has doubtful frames, as an agent does that hears only the first few.
func hearing(heard int) Status {
	line, row := plan.Line{Line: fleet.Line{ID: testLine}, Good: []plan.Release{{Version: "v1", Since: 1}}}, account.Line{ID: testLine}
	for i := range 3 {
		node := fleet.Node{ID: fleet.NodeID(fmt.Sprint(testLine, "/n", i+1))}
		evidence := account.Evidence{Contact: account.Contact{Heard: i < heard, Limit: time.Minute}, Report: health.Node{ID: node.ID}}
		evidence.Report.Serving = "v1"
		if i == 2 {
			evidence.Report.Impairments = []health.Impairment{"doubtful_frames"}
		}
		line.Nodes, row.Nodes = append(line.Nodes, node), append(row.Nodes, account.Node{Node: node, Evidence: evidence})
	}
	return Describe(&row, &fence.Memory{Plan: &plan.Plan{Plant: "p01", Lines: []plan.Line{line}}}, nil)
}

func TestANodesAlarmStandsWhileEitherAgentHearsItOrMaySoon(t *testing.T) {
	p := newPlant(t)
	p.sees = [2]Status{hearing(3), hearing(3)}
	p.run(time.Minute, "p01/site/1 serving 1")

	p.agents[0].saveAlarms(t.Context(), 1)
	restarted, err := Open(p.agents[0].Options)
	must(t, err)
	p.agents[0].Publisher = restarted
	for heard := 1; heard <= 3; heard++ {
		p.sees[0] = hearing(heard)
		p.run(2 * time.Second)
	}
	p.run(time.Minute)
	p.told("1 doubtful_frames true")

	p.sees[0] = hearing(2)
	p.run(time.Hour/2, "p01/site/2 serving 1")
	p.told("1 doubtful_frames true")

	p.sees[1] = hearing(2)
	p.run(time.Minute, "p01/site/2 serving 0")
	p.told("1 doubtful_frames true", "1 doubtful_frames false")
}

func TestAnAlarmThatTheOtherAgentEndedTooSoonBeginsAgain(t *testing.T) {
	p := newPlant(t)
	p.sees = [2]Status{serving("frames_black"), serving("frames_black")}
	p.run(time.Minute, "p01/site/1 serving 1")
	p.sees[0] = serving()
	p.run(time.Hour/2, "p01/site/1 serving 0", "p01/site/2 serving 1")
	p.told("1 frames_black true", "1 frames_black false", "2 frames_black true")
}
