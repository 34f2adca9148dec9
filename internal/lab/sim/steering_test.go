package sim

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

var steeringSchedules = flag.Uint64("steering-schedules", 16, "how many schedules TestSteering runs")

// TestSteering gives every command of an operator to a fleet whose plants run the gate's watch on their nodes' verdicts.
func TestSteering(t *testing.T) {
	seen := playSchedules(t, *steeringSchedules, runSteering)
	for _, what := range []string{"hold_version", "lift_hold", "advance", "skip", "excuse", "--to", "--initial", "tune", "emergency", "advice", "blind verdict"} {
		if seen != nil && seen[what] == 0 {
			t.Errorf("no schedule had a %q, so its rules went untested", what)
		}
	}
}

// steering is the operator, the lines' parts and the observer of such a schedule.
type steering struct {
	*world
	watches map[fleet.PlantID]*gate.Watch
	lifts   map[*agent][]plan.Hold
	// blindFrom has the time from which a version passes every part of a line. Any other catches every defect.
	blindFrom  map[lineVersion]time.Duration
	unlabelled map[fleet.LineID]bool
	// backlog labels the parts that have gone without.
	backlog []func()
	// mended says that no version is blind any more. Where two were, no labels could compare them.
	mended bool
	starts []rollout.Request
	observed
}

func runSteering(seed uint64, log func(string, ...any)) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 3)), log: log, seen: map[string]int{}, widens: true}
	s := &steering{
		world: w, watches: map[fleet.PlantID]*gate.Watch{"p1": {}, "p2": {}, "p3": {}}, lifts: map[*agent][]plan.Hold{},
		blindFrom: map[lineVersion]time.Duration{}, unlabelled: map[fleet.LineID]bool{}, observed: newObserved(),
	}
	w.steering = s
	w.foundOn(s.fleetFile())
	w.runFor(15 * time.Second)
	s.everySecond()
	for range 30 {
		s.act()
		w.runFor(w.between(0, pick(w, []time.Duration{time.Second, 10 * time.Second, 25 * time.Second})))
		for len(s.unwatchedFor) > 0 && w.breach == "" && w.chance(0.9) {
			w.runFor(10 * time.Second) // so that a command seldom ends what only the watch should
		}
	}
	w.runFor(3 * w.settings.HealthMaxAge)
	w.heal()
	s.do(rollout.Unfreeze{})
	s.followAdvice()
	s.checkHoldsHeard()
	for _, req := range s.starts {
		s.repeatStart(req)
		s.do(rollout.Cancel{Version: req.Command.(rollout.Start).Spec.Version})
	}
	return w
}

func (s *steering) fleetFile() string {
	var windows []string
	for minute := 0; minute < 56; minute += 2 {
		windows = append(windows, fmt.Sprintf("'08:%02d-08:%02d'", minute, minute+1))
	}
	opens := fmt.Sprintf("time_zone: UTC, windows: [%s],", strings.Join(windows, ", "))
	return fmt.Sprintf(`settings: {health_max_age: 20s}
plants:
- {id: p1, lines: [{id: l1, nodes: 2}, {id: l2, nodes: %d}]}
- {id: p2, %s lines: [{id: l1, nodes: 2}, {id: l2, nodes: 2}]}
- {id: p3, %s lines: [{id: l1, nodes: 2}]}
`, 1+s.IntN(2), pick(s.world, []string{"", "", opens}), pick(s.world, []string{"", "", "labels: none,"}))
}

func (s *steering) someLine() fleet.LineID { return pick(s.world, s.nodes()).ID.Line() }

func (s *steering) someScope() fleet.Scope {
	line := s.someLine()
	return pick(s.world, []fleet.Scope{fleet.Scope(line), fleet.Scope(line), fleet.Scope(line.Plant())})
}

func (s *steering) someVersion() plan.Version {
	return plan.Version(fmt.Sprint("v", max(1, s.hq.versions-s.IntN(4))))
}

func (s *steering) act() {
	n, active := pick(s.world, s.nodes()), s.hq.state().Active()
	switch {
	case !s.hq.up:
	case len(active) == 0 && s.chance(0.6):
		s.start()
	case len(active) > 0 && s.chance(0.5):
		v := pick(s.world, active).Version
		s.do(pick(s.world, []rollout.Command{
			rollout.Advance{Version: v}, rollout.Advance{Version: v}, rollout.Skip{Version: v, Scope: s.someScope()}, rollout.Skip{Version: v, Scope: s.someScope()},
			rollout.Excuse{Version: v, Scope: s.someScope()}, rollout.Excuse{Version: v, Scope: fleet.Scope(n.ID)},
			rollout.Pause{Version: v}, rollout.Resume{Version: v}, rollout.Resume{Version: v}, rollout.Cancel{Version: v},
		}))
	default:
		pick(s.world, []func(){
			func() { s.falseAlarm(n) }, s.lift, s.lift, s.startAgain, func() { s.addLine(s.someVersion()) }, func() { s.cancelUnheard(n) },
			func() { s.do(rollout.Rollback{Version: n.serving(), To: s.someVersion()}) },
			func() { s.do(rollout.Rollback{Version: s.someVersion()}) },
			func() {
				s.do(pick(s.world, []rollout.Command{rollout.Freeze{}, rollout.Unfreeze{}, rollout.Unfreeze{}}))
			},
			func() { s.unlabelled[n.ID.Line()] = !s.unlabelled[n.ID.Line()] },
			func() { s.goBlind(n) }, func() { s.rollBackInPlant(n) },
			func() { s.cut(n.plant, s.outage()) }, func() { s.restartNode(n, s.outage()) }, s.changeLeader,
		})()
	}
}

// start rolls out new weights, a new threshold for one line, or an earlier version.
func (s *steering) start() {
	v := s.someVersion()
	if s.chance(0.8) {
		v = s.publish()
	}
	if s.chance(0.3) {
		s.addLine(v)
	}
	line := s.someLine()
	waves := pick(s.world, []string{
		"", "", "waves: [{on: '*'}]", fmt.Sprintf("waves: [{on: %s}, {on: '*'}]", line),
		"waves: [{on: '*', shadow: true}, {on: '*'}]",
		"waves: [{on: p1/l1}, {on: '*', require: [p1/l2, p2/l1, p3]}]",
		fmt.Sprintf("waves: [{on: %s, shadow: true}, {on: %s}, {on: '*', approve: true}]", line, line.Plant()),
	})
	limits := pick(s.world, []string{"max_recall_drop: 0.1", "max_recall_drop: 0.1", "max_recall_drop: 0.1", "max_recall_drop: off, min_recall: 0.8"})
	spec, err := rollout.ParseSpec("rollout.yaml", fmt.Appendf(nil, "version: %s\ngate: {min_soak: 2s, %s}\n%s", v, limits, waves))
	if err != nil {
		panic(err)
	}
	s.trace("the file of %s has %s, %s; unlabelled are %v, and blind %v", v, waves, limits, s.unlabelled, s.blindFrom)
	spec.Emergency = s.chance(0.2) || s.hq.state().Frozen() != nil
	req := rollout.Request{By: "operator", Reason: fmt.Sprint("start ", len(s.starts)), Command: rollout.Start{Spec: spec}}
	if s.request(req) {
		s.starts = append(s.starts, req)
	}
}

// startAgain is a job that runs again, long after its first time.
func (s *steering) startAgain() {
	if len(s.starts) > 0 {
		s.repeatStart(pick(s.world, s.starts))
	}
}

func (s *steering) repeatStart(req rollout.Request) {
	if v := req.Command.(rollout.Start).Spec.Version; s.request(req) {
		for line, place := range s.hq.state().Targets[v].Lines {
			if place.Back && s.hq.state().Releases(fleet.TrackID{Line: line}).Head().Compared() {
				s.fail("a repeated start sends lines back to %s", v)
			}
		}
	}
}

func (s *steering) publish() plan.Version {
	source := pick(s.world, s.nodes()).serving()
	s.hq.versions++
	v, digest := plan.Version(fmt.Sprint("v", s.hq.versions)), plan.Digest{byte(s.hq.versions)}
	tuning, changed := api.Tuning{Base: digest}, s.someScope()
	if old := s.hq.state().Models[source].Needs.Tuning; old.Base != (plan.Digest{}) && s.chance(0.3) {
		s.seen["tune"]++
		tuning = api.Tuning{Base: old.Base, Overrides: map[fleet.Scope]string{}}
		maps.Copy(tuning.Overrides, old.Overrides)
		changed = fleet.Scope(s.someLine())
		tuning.Overrides[changed] = string(v)
	}
	if s.chance(0.4) {
		for line := range s.hq.state().Fleet.Lines(changed) {
			s.blindFrom[lineVersion{line.ID, v}] = 0
			// Labels withdraw such a version within seconds, and leave nothing to steer.
			s.unlabelled[line.ID] = s.chance(0.6)
		}
	}
	published := rollout.Publish{Version: v, Model: plan.Model{Digest: digest, Index: plan.Digest{1}, Size: 1}}
	s.do(rollout.PublishChecked{Publish: published, Needs: api.ModelNeeds{Tuning: tuning}})
	return v
}

// addLine lists a line that is not built yet, with a first version of its own.
func (s *steering) addLine(v plan.Version) {
	file := *s.hq.state().Fleet
	file.Plants = slices.Clone(file.Plants)
	if lines := file.Plants[0].Lines; len(lines) == 2 {
		file.Plants[0].Lines = append(slices.Clip(lines), fleet.Line{ID: "p1/l3", Nodes: []fleet.Node{{ID: "p1/l3/n1", Maintenance: true}}})
		s.do(rollout.ApplyFleet{File: &file, Initial: v})
	}
}

// cancelUnheard ends the rollouts while a plant that is cut off holds a version.
func (s *steering) cancelUnheard(n *node) {
	s.cut(n.plant, 5*time.Second)
	s.falseAlarm(n)
	for _, r := range s.hq.state().Active() {
		s.do(rollout.Cancel{Version: r.Version})
	}
}

func (s *steering) lift() {
	if standing := s.hq.state().Standing(); len(standing) > 0 {
		hold := pick(s.world, standing)
		s.do(rollout.Lift{Version: hold.Version, Scope: hold.Scope})
	}
}

func (s *steering) goBlind(n *node) {
	if v := n.serving(); v != "v1" && !s.blind(n.ID.Line(), v) {
		s.blindFrom[lineVersion{n.ID.Line(), v}] = s.now
	}
}

func (s *steering) rollBackInPlant(n *node) {
	if a, v := pick(s.world, n.plant.agents), n.orders.Duties[""].Newer; v != "" {
		a.rules.Decide(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: v}, By: a.name})
		a.update()
	}
}

func (s *steering) do(c rollout.Command) bool {
	return s.request(rollout.Request{By: "operator", Reason: "simulated", Command: c})
}

// request reports whether HQ has changed anything.
func (s *steering) request(req rollout.Request) bool {
	before, change := s.hq.state(), s.hq.propose(req)
	if change == nil || len(change.Patches) == 0 {
		return false
	}
	s.noteRisk(req.Command)
	s.hq.commit(change)
	s.checkResult(before, req, change.Entry.Result())
	return true
}

// followAdvice loses a node or a line for good, and then does only what HQ asks of a person, until no rollout is left.
func (s *steering) followAdvice() {
	const patience, mostAdvice = 6 * time.Minute, 20
	if len(s.hq.state().Active()) == 0 {
		s.start()
		s.runFor(s.between(0, 20*time.Second))
	}
	clear(s.unlabelled)
	s.mended = true
	for _, label := range s.backlog {
		label()
	}
	lost := pick(s.world, s.nodes()).ID
	dead := pick(s.world, []fleet.Scope{fleet.Scope(lost), fleet.Scope(lost.Line())})
	for _, n := range s.nodes() {
		// A plant's last node takes no new version, whatever is excused.
		if dead.Covers(string(n.ID)) && n.plant.id == "p2" {
			s.trace("%s: dies for good", n.ID)
			n.kill()
		}
	}
	var last api.RolloutStatus
	for moved, advised := s.now, 0; len(s.hq.state().Active()) > 0 && s.breach == ""; s.runFor(10 * time.Second) {
		view, _ := s.hq.tracker.Rollout(s.hq.state(), s.hq.state().Active()[0].Version, s.hq.clock())
		if view.NeedsPerson != "" && s.follow(view) {
			s.seen["advice"]++
			moved, advised = s.now, advised+1
		}
		if view.Wave != last.Wave || view.Version != last.Version {
			moved = s.now
		}
		if last = view; s.now > moved+patience || advised > mostAdvice {
			for _, n := range s.nodes() {
				s.trace("%s: up %t, %s, %+v", n.ID, n.up, n.report().Cause, n.orders.Duties[""])
			}
			s.fail("%s is stuck (%s), and asks %q", view.Version, view.Reason, view.NeedsPerson)
		}
	}
}

// follow reads the advice as a person would, and gives the first command that it names and HQ takes.
func (s *steering) follow(view api.RolloutStatus) bool {
	s.trace("HQ asks: %s", view.NeedsPerson)
	v, says := view.Version, func(words string) bool { return strings.Contains(view.NeedsPerson, words) }
	switch {
	case says("resume"):
		return s.do(rollout.Resume{Version: v})
	case says("approval"):
		return s.do(rollout.Approve{Version: v})
	case says("is excused"):
		return s.do(rollout.Skip{Version: v, Scope: fleet.Scope(strings.Fields(view.NeedsPerson)[0])})
	case says("excuse the plant"), says("next wave"):
		return s.do(rollout.Excuse{Version: v, Scope: fleet.Scope(strings.Fields(view.NeedsPerson)[0])})
	case says("excuse"):
		return s.do(rollout.Excuse{Version: v, Scope: view.Blockers[0].Scope})
	case says("waive"):
		return s.do(s.hq.tracker.Waiver(s.hq.state(), v, 0))
	}
	return says("cancel") && s.do(rollout.Cancel{Version: v})
}
