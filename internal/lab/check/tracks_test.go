package check

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/tap"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

const hub fleet.ModelName = "hub"

// newMixedStory is newStory with a camera on p01 that changes from the default name to hubs and back:
//
//	51.5 s  to hubs, prepared
//	52 s  the nodes have parked the default name, and confirm the rollback of v2
//	60 s  back, unannounced
func newMixedStory() *story {
	s := newStory()
	s.models = []fleet.ModelName{"", hub}
	s.changeOver(1, "", true)
	s.changeOver(51.5, hub, true)
	s.changeOver(60, "", false)
	var exchange rpc.Exchange
	for _, node := range []fleet.NodeID{n1, n2} {
		s.judgeHub(53, node, "h1", 5)
		s.judge(64, node, "v1", 5)
		exchange.Report.Nodes = append(exchange.Report.Nodes, health.Node{ID: node, Default: health.Track{State: health.Current}, Withdrawn: []plan.Version{"v2"}})
	}
	up, _ := json.Marshal(exchange)
	s.messages = append(s.messages, tap.Message{Time: at(52), Path: rpc.PathExchange, ToHQ: true, Body: up})
	return s
}

func (s *story) changeOver(when float64, to fleet.ModelName, prepared bool) {
	s.changeovers = append(s.changeovers, traffic.Changeover{Line: n1.Line(), Model: to, Began: at(when - 0.2), At: at(when), Prepared: prepared})
}

// makeHubsFrom puts a run of hubs into the rollout. It lasts until the rollout has ended.
func (s *story) makeHubsFrom(when float64) {
	s.changeOver(when, hub, true)
	s.changeOver(35, "", true)
	slices.SortFunc(s.changeovers, func(a, b traffic.Changeover) int { return int(a.At - b.At) })
}

func (s *story) judgeHub(when float64, node fleet.NodeID, v plan.Version, epoch plan.Epoch) {
	s.judge(when, node, v, epoch)
	s.attempts[len(s.attempts)-1].Model = hub
}

func (s *story) stallHubs(when float64) {
	s.stall(when, n1.Line(), n1, n2)
	s.unjudged[len(s.unjudged)-1].Model, s.attempts[len(s.attempts)-1].Model, s.attempts[len(s.attempts)-2].Model = hub, hub, hub
}

func TestBrokenHistoriesOfSeveralNamesAreFound(t *testing.T) {
	for name, c := range map[string]struct {
		finding int
		want    string
		spoil   func(*story)
	}{
		"another name's version":    {names, "of hub with v1", func(s *story) { s.judgeHub(54, n1, "v1", 5) }},
		"withdrawn while parked":    {names, "took up v2 again", func(s *story) { s.judge(61, n1, "v2", 4) }},
		"a name's epoch falls":      {changes, "n1 (hub) fell from epoch 5 to 4", func(s *story) { s.judgeHub(54, n1, "h1", 4) }},
		"another name's withdrawal": {stamps, "its withdrawal under hub", func(s *story) { s.judgeHub(50.2, n1, "h1", 5); s.judge(50.5, n1, "v2", 4) }},
		"prepared in vain":          {lines, "l01 (hub) had no serving node", func(s *story) { s.stallHubs(51.6) }},
		"an unmarked stand-in": {stamps, "without a mark", func(s *story) {
			s.judge(66, n1, "v1", 5)
			s.judge(65, n1, "v0", 5)
			s.attempts[len(s.attempts)-1].Unreadable = "v1"
		}},
		"a fault before the run": {lines, "l01 (hub) had no serving node", func(s *story) {
			s.fault(45, 46, Effect{Down: true}, n1)
			s.fault(45, 46, Effect{Down: true}, n2)
			s.stallHubs(51.6)
		}},
		"stall after the load": {lines, "no serving node", func(s *story) { s.stall(65, n1.Line(), n1, n2) }},
		"endless load": {lines, "no serving node", func(s *story) {
			s.changeOver(70, hub, false)
			s.stallHubs(79.1)
		}},
		"changed over before it tried": {waves, "wave 1 of v2 passed", func(s *story) {
			s.makeHubsFrom(12)
			s.messages = s.messages[2:]
			s.report(18, 17, "v2", n2)
			s.report(18, 17, "v1", n1)
		}},
		"changed over and silent": {waves, "no fresh report from p01/l01/n1", func(s *story) {
			s.makeHubsFrom(21)
			s.reportAnew(28, 27, "v2", lone)
		}},
		"running the baseline": {waves, "no fresh report from p01/l01/n1", func(s *story) {
			s.reportAnew(28, 27, "v2", lone)
			s.report(28, 27, "v1", n1, n2)
		}},
	} {
		s := newMixedStory()
		c.spoil(s)
		if f := s.findings(t)[c.finding]; !strings.Contains(strings.Join(f.Examples, "\n"), c.want) {
			t.Errorf("%s: want a breach with %q, got %+v", name, c.want, f)
		}
	}
}

func TestSoundHistoriesOfSeveralNamesPass(t *testing.T) {
	for name, change := range map[string]func(*story){
		"as it is":              func(*story) {},
		"parts before the load": func(s *story) { s.stall(63, n1.Line(), n1, n2) },
		"changed over after it tried": func(s *story) {
			s.makeHubsFrom(21)
			s.messages = slices.Delete(s.messages, 2, 4)
			s.report(28, 27, "v2", lone)
			s.report(28, 27, "", n1, n2)
		},
	} {
		s := newMixedStory()
		change(s)
		for _, f := range s.findings(t) {
			if !f.Kept() {
				t.Errorf("%s: %+v", name, f)
			}
		}
	}
}

// newPromotion is a story in which v2 has just become good, and has judged a part.
func newPromotion() *story {
	s := &story{}
	s.commit(1, api.ActionApplyFleet, "", "admin")
	s.commit(10, api.ActionStart, "v2", "admin")
	s.commit(12, api.ActionPass, "v2", api.ByGate)
	s.commit(14, api.ActionPass, "v2", api.ByGate)
	s.judge(16, n1, "v2", 4)
	return s
}

func TestOnlyAStandingHoldOfItsLineIsACauseToStepBack(t *testing.T) {
	for name, c := range map[string]struct {
		scope                             fleet.Scope
		recorded                          float64
		lifted, untried, earlier, excused bool
	}{
		"held":                  {scope: "p01", recorded: 18, excused: true},
		"HQ hears of it":        {scope: "p01", recorded: 31, excused: true},
		"held much later":       {scope: "p01", recorded: 60},
		"in the fleet":          {scope: fleet.Everything, recorded: 18, excused: true},
		"in the fleet, later":   {scope: fleet.Everything, recorded: 33},
		"an earlier rollout's":  {scope: "p01", recorded: 18, earlier: true, excused: true},
		"untried":               {scope: "p01/l01", recorded: 18, untried: true, excused: true},
		"untried, later":        {scope: "p01/l01", recorded: 33, untried: true},
		"untried in an earlier": {scope: "p01/l01", recorded: 18, untried: true, earlier: true},
		"in another plant":      {scope: "p02", recorded: 18},
		"lifted":                {scope: "p01", recorded: 18, lifted: true},
	} {
		s, hold := newPromotion(), []plan.Hold{{Version: "v2", Since: 2, Scope: c.scope}}
		s.commit(c.recorded, api.ActionHold, "v2", api.ByGate)
		s.history[4].Held = hold
		if c.untried {
			s.history[4].Action = api.ActionLiftHold
		}
		if c.earlier {
			hold[0].Since--
		}
		epoch := plan.Epoch(4)
		if c.lifted {
			s.commit(20, api.ActionLiftHold, "v2", api.ByGate)
			s.history[5].Lifted, epoch = hold, 6
			s.judge(25, n1, "v2", epoch)
		}
		s.judge(30, n1, "v1", epoch)
		if f := s.findings(t)[stamps]; (f.Breaches == 0) != c.excused {
			t.Errorf("%s: %+v", name, f)
		}
	}
}

func TestALateLineStepsBackOnlyFromAnOfferThatItHasLost(t *testing.T) {
	for name, c := range map[string]struct {
		late              string
		struck            fleet.NodeID
		taken, superseded bool
		excused           bool
	}{
		"superseded":           {late: "p02, p01/l01", superseded: true, excused: true},
		"still on offer":       {late: "p01/l01"},
		"taken since":          {late: "p01/l01", taken: true, superseded: true},
		"its agent is down":    {late: "p01/l01", struck: "p01/site/1", excused: true},
		"another line is down": {late: "p01/l01", struck: "p01/l02/n1"},
		"another line late":    {late: "p02", superseded: true},
	} {
		s := newPromotion()
		s.history[3].Details = []string{c.late + " is not known to serve v2 yet, and gets it as an offer"}
		if c.struck != "" {
			s.fault(17, 21, Effect{Down: true}, c.struck)
		}
		if c.taken {
			s.commit(18, api.ActionTake, "v2", api.ByGate)
			s.history[4].Summary = "p01 took v2"
		}
		if c.superseded {
			s.commit(20, api.ActionStart, "v3", "admin")
		}
		s.judge(22, n1, "v1", plan.Epoch(len(s.history)))
		if f := s.findings(t)[stamps]; (f.Breaches == 0) != c.excused {
			t.Errorf("%s: %+v", name, f)
		}
	}
}

func TestVerdictsAreCheckedForEachName(t *testing.T) {
	ofHub := func(v plan.Version) func(*Verdicts) {
		a := verdict(v, 1, 20, 21)
		a.Model = hub
		return func(c *Verdicts) { c.attempt(a) }
	}
	missed := func(prepared bool, due float64) func(*Verdicts) {
		return func(c *Verdicts) {
			c.changeover(traffic.Changeover{Model: hub, At: at(10), Prepared: prepared})
			c.part(traffic.Part{Model: hub, Due: at(11), Done: at(11.1)})
			c.part(traffic.Part{Model: hub, Due: at(due), Error: "503"})
		}
	}
	for name, c := range map[string]struct {
		events func(*Verdicts)
		want   string
	}{
		"an epoch of its own":    {events: ofHub("h1")},
		"another name's version": {ofHub("v1"), "a version of inspect"},
		"missed during the load": {events: missed(false, 10.5)},
		"missed after the load":  {missed(false, 12), "stalled"},
		"missed though prepared": {missed(true, 10.5), "stalled"},
	} {
		v := soundHistory()
		v.PublishAs(hub, "h1", runtime.Sim{})
		v.Allow("h1", 1)
		c.events(v)
		if _, err := v.Finish(); (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s: want %q, got %v", name, c.want, err)
		}
	}
}

func TestANameThatCannotLoadMustFailAndLetTheLineChangeProduct(t *testing.T) {
	for name, c := range map[string]struct {
		when  float64
		error string
		holds bool
	}{
		"it fails before a changeover": {51, health.LoadFailed.Words(), true},
		"no changeover follows":        {70, health.LoadFailed.Words(), false},
		"it is never tried":            {51, health.NoFreeSlot.Words(), false},
		"its part gets a verdict":      {51, "", false},
	} {
		r := newMixedStory().record(t)
		r.Add(Event{Broken: &traffic.Attempt{Node: n1, Model: "broken", Sent: at(c.when), Received: at(c.when), Error: c.error}})
		if f := r.Findings()[names]; f.Kept() != c.holds || (f.Breaches > 0) != (c.error == "") {
			t.Errorf("%s: %+v", name, f)
		}
	}
}

func TestOnlyARunningNamesLastNodeMayWaitForAPeerThatDiedInAFirstLoad(t *testing.T) {
	for name, c := range map[string]struct {
		died, part                      float64
		otherCamera, loadedOnce, excuse bool
	}{
		"as the manual says":      {70.2, 85, true, false, true},
		"for too long":            {70.2, 96, true, false, false},
		"with no other camera":    {70.2, 85, false, false, false},
		"the name has loaded":     {70.2, 85, true, true, false},
		"the peer had died ahead": {68, 85, true, false, false},
	} {
		s := newStory()
		s.models, s.twoSlots = []fleet.ModelName{"", hub}, true
		s.changeOver(1, "", true)
		if c.otherCamera {
			s.changeovers[0].Camera = 1
		}
		if c.loadedOnce {
			s.judgeHub(66, n1, "h1", 5)
		}
		s.changeOver(70, hub, false)
		s.fault(c.died, 100, Effect{Down: true}, n1)
		s.judge(c.part-1, n2, "v1", 5)
		s.stallHubs(c.part)
		if f := s.findings(t)[lines]; strings.Contains(strings.Join(f.Examples, "\n"), "(hub) had no serving node") == c.excuse {
			t.Errorf("%s: %+v", name, f)
		}
	}
}
