package rollout

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// madeFor has the product of each version in a company. The others are for any line, and "again" has the files of v2.
var (
	madeFor      = map[plan.Version]string{"a1": "a", "a2": "a", "b1": "b"}
	someVersions = []plan.Version{"v1", "v2", "v3", "again", "a1", "a2", "b1"}
	somePlants   = []fleet.PlantID{"p1", "p2"}
)

var companySeeds = flag.Uint64("company-seeds", 500, "how many seeds TestLinesChangeOnlyWhenTheyShould gets")

// company is HQ's rules under random commands, with plants that take their plans now and then.
type company struct {
	*testing.T
	*rand.Rand
	s       *State
	backups []*State
	plans   map[fleet.PlantID]*plan.Plan
	// given has the versions that plans of HQ's present history have brought to each line.
	given map[fleet.LineID]map[plan.Version]bool
	now   time.Time
	log   []string
}

// TestLinesChangeOnlyWhenTheyShould plays random commands, fleet files, restores and rejoins. After each, no line has changed
// its good version but by a promotion, a rollback or a person's choice, none has got a model that is not for it, and each
// rollback waits for every line that was given its version.
func TestLinesChangeOnlyWhenTheyShould(t *testing.T) {
	for seed := range *companySeeds {
		c := &company{
			T: t, Rand: rand.New(rand.NewPCG(seed, 0)), s: New("test", plan.Digest{1}), now: time.Unix(2e9, 0), log: []string{fmt.Sprint("seed ", seed)},
			plans: map[fleet.PlantID]*plan.Plan{}, given: map[fleet.LineID]map[plan.Version]bool{},
		}
		for _, v := range someVersions {
			c.s = commit(t, c.s, c.publish(v))
		}
		c.s = commit(t, c.s, ApplyFleet{File: c.fleetFile(), Initial: "v1"})
		c.s.Machines = map[string]api.MachineRecord{"p1/site/1": {Name: "p1/site/1", Key: "1"}, "p2/site/1": {Name: "p2/site/1", Key: "2"}}
		for range 80 {
			c.step()
			c.checkRollbacks()
		}
	}
}

func pick[T any](c *company, from ...T) T { return from[c.IntN(len(from))] }

func (c *company) fail(format string, args ...any) {
	c.Helper()
	for _, line := range c.log {
		c.Log(line)
	}
	c.Fatalf(format, args...)
}

func (c *company) publish(v plan.Version) Command {
	switch {
	case v == "again":
		return twinOfV2(v)
	case madeFor[v] != "":
		return publishFor(v, madeFor[v])
	}
	return publish(v)
}

// fleetFile mostly gives each line its usual product.
func (c *company) fleetFile() *fleet.File {
	text := "plants:\n"
	for _, plant := range somePlants[:pick(c, 1, 2, 2, 2)] {
		text += fmt.Sprintf("- id: %s\n  lines:\n", plant)
		for i, usual := range []string{"a", "a", "b"}[:pick(c, 2, 3, 3)] {
			text += fmt.Sprintf("  - {id: l%d, nodes: 2, tags: {product: %s}}\n", i+1, pick(c, usual, usual, usual, usual, "a", "b"))
		}
	}
	return fleetFile(c, text)
}

func (c *company) step() {
	c.now = c.now.Add(time.Minute)
	v, plant := pick(c, someVersions...), pick(c, somePlants...)
	switch roll := c.IntN(100); {
	case roll < 20:
		c.connect(plant)
	case roll < 24:
		c.backups = append(c.backups, c.s)
	case roll < 27 && len(c.backups) > 0:
		c.goBack(pick(c, c.backups...))
	case roll < 60 && len(c.s.Active()) > 0:
		v = pick(c, c.s.Active()...).Version
		passed := judgement(c.s, v, gate.Advance)
		c.do(pick[Command](c, passed, passed, passed, passed, Resume{Version: v}, Resume{Version: v}, Cancel{v},
			Skip{v, fleet.Scope(plant + "/l2")}, judgement(c.s, v, gate.RollBack)))
	case roll < 78:
		c.do(start(c, fmt.Sprintf("version: %s\nwaves: %s", v, pick(c, "[{on: '*'}]", "[{on: p1/l1}]", "[{on: product=a}]", "[{on: p1}, {on: p2}]"))))
	case roll < 92:
		c.do(ApplyFleet{File: c.fleetFile(), Initial: pick(c, "", "", v), Retire: everything})
	default:
		c.do(pick[Command](c, Rollback{Version: v, WithoutFallback: true}, Rollback{Version: v, To: "v3"}, Rollback{Version: v, To: "a2"},
			DeleteModel{v}, c.publish(v), Heard{Plant: plant, Local: plan.Local{Kind: plan.OperatorRollback, Version: v}}))
	}
}

// goBack has HQ open on an old log, with or without the one that it replaces.
func (c *company) goBack(backup *State) {
	replaced := pick(c, c.s, New("test", plan.Digest{1}))
	c.log = append(c.log, fmt.Sprintf("back to epoch %d, over epoch %d", backup.Epoch, replaced.Epoch))
	c.s, _ = replaced.Restore(backup, RescueStep{What: "restored"}, true)
	c.enact(Request{Command: Open{Run: plan.RunID(c.Uint32() | 1), Plants: somePlants}})
	clear(c.given)
	for line := range c.s.Fleet.Lines(fleet.Everything) {
		if got := newestOf(c.s.Fallbacks(fleet.TrackID{Line: line.ID})); got != newestOf(without(c.s.usable(line.ID.Plant(), backup.Good[""][line.ID]), onlyPassed)) {
			c.fail("%s is on %q, and the backup has %v", line.ID, got, backup.Good[""][line.ID])
		}
	}
}

// connect has HQ hand out its plan, after a person has let the plant rejoin if it must.
func (c *company) connect(plant fleet.PlantID) {
	if theirs := c.plans[plant]; !c.s.Knows(plant, theirs.Point()) {
		d := Divergence{Plant: plant, Plan: theirs, Points: []plan.Point{theirs.Point()}}
		c.enact(Request{By: api.ByPlant(plant), Command: Diverge{d}})
		if !c.enact(Request{By: "ann", Reason: "a reason", Command: Rejoin{d, everything, true}}) {
			return
		}
		c.checkRollbacks()
	}
	p := c.s.Plan(plant)
	if p == nil {
		return
	}
	c.plans[plant] = p
	if next, _, err := c.s.Enact(Request{Time: c.now, Command: Confirm{Plant: plant, Seq: c.s.Seq}}); err == nil {
		c.s = next
	}
	if c.s.Unreached(plant) {
		c.fail("%s has reported HQ's plan, and is still awaited for any version", plant)
	}
	c.log = append(c.log, fmt.Sprintf("%s takes the plan of epoch %d", plant, p.Epoch))
	for _, line := range p.Lines {
		checkStanding(c, c.s, p, line.ID)
		if c.given[line.ID] == nil {
			c.given[line.ID] = map[plan.Version]bool{}
		}
		for _, v := range versionsOf(line) {
			c.given[line.ID][v] = true
		}
	}
}

func versionsOf(line plan.Line) (versions []plan.Version) {
	for _, r := range line.Good {
		versions = append(versions, r.Version)
	}
	if line.Candidate != nil {
		versions = append(versions, line.Candidate.Version)
	}
	return versions
}

func (c *company) enact(req Request) (changed bool) {
	req.Time = c.now
	next, result, err := c.s.Enact(req)
	if changed = err == nil && result.Changed; changed {
		c.s, c.log = next, append(c.log, fmt.Sprintf("%d: %s %q", result.Epoch, result.Summary, result.Details))
	}
	return changed
}

func (c *company) do(command Command) {
	before, reason := c.s, pick(c, "", "a reason")
	if !c.enact(Request{By: "ann", Reason: reason, Command: command}) {
		return
	}
	for line := range c.s.Fleet.Lines(fleet.Everything) {
		c.checkJoining(before, command, line.ID, reason)
		c.checkGood(before, command, line)
	}
	// Only a line with no version at all may tell a repeated rollback from the first.
	if back, isRollback := command.(Rollback); isRollback {
		c.checkInTwoSteps(before, back)
		c.do(pick[Command](c, start(c, "version: v3\nwaves: [{on: p1/l1}]"), c.publish("v1")))
		if r := c.s.Rollouts["v3"]; r != nil && r.Phase.Active() {
			c.do(judgement(c.s, "v3", gate.Advance))
		}
		again, _, _ := c.s.Enact(Request{Time: c.now, Command: back})
		for line, good := range c.s.Good[""] {
			if !c.s.NoGoodVersion(fleet.TrackID{Line: line}) && !c.s.marks(fleet.TrackID{Line: line}) && !slices.Equal(good, again.Good[""][line]) {
				c.fail("a repeat of %+v moves %s", back, line)
			}
		}
	}
}

// checkInTwoSteps wants the rollback that has just been made to move the same lines if a plain one comes first.
func (c *company) checkInTwoSteps(before *State, back Rollback) {
	if back.To == "" || before.IsWithdrawn(back.Version) {
		return
	}
	inTwo := commit(c, before, Rollback{Version: back.Version, WithoutFallback: true}, back)
	for line := range c.s.Fleet.Lines(fleet.Everything) {
		track := fleet.TrackID{Line: line.ID}
		if want, got := c.s.serves(track), inTwo.serves(track); got != want {
			c.fail("%+v leaves %s on %s, but after a plain rollback on %s", back, line.ID, want, got)
		}
	}
}

// checkJoining wants a line to join a rollout only at its start or as it gets its first version, and to go back only for a reason.
func (c *company) checkJoining(before *State, command Command, line fleet.LineID, reason string) {
	r, _ := c.s.Occupant(fleet.TrackID{Line: line})
	if was, _ := before.Occupant(fleet.TrackID{Line: line}); r == nil || was != nil {
		return
	}
	if _, started := command.(Start); !started && len(before.Good[""][line]) > 0 {
		c.fail("%s has joined the rollout of %s", line, r.Version)
	}
	good := c.s.Fallbacks(fleet.TrackID{Line: line})
	if c.s.marks(fleet.TrackID{Line: line}) {
		return
	}
	had := slices.IndexFunc(good, func(old plan.Release) bool { return c.s.SameFiles(old.Version, r.Version) })
	if _, place := c.s.Occupant(fleet.TrackID{Line: line}); place.Back && had < 0 {
		c.fail("%s, on %v, is spared its references for %s", line, good, r.Version)
	}
	if had == 0 && c.s.Target(fleet.TrackID{Line: line}).Taken() || had > 0 && good[0].Compared() && before.Rollouts[r.Version] != nil && reason == "" {
		c.fail("%s, on %v, is in a rollout of %s for the reason %q", line, good, r.Version, reason)
	}
}

func (c *company) checkGood(before *State, command Command, line fleet.Line) {
	good := c.s.Fallbacks(fleet.TrackID{Line: line.ID})
	// What the line would have if the command had only withdrawn versions.
	left := without(c.s.usable(line.ID.Plant(), before.Good[""][line.ID]), onlyPassed)
	if was, is := newestOf(before.Fallbacks(fleet.TrackID{Line: line.ID})), newestOf(good); was != "" && is != was && is != "" && c.s.isFor(was, line) && !c.s.isFor(is, line) &&
		!slices.Contains(c.s.Plan(line.ID.Plant()).Line(line.ID).Former, is) {
		c.fail("%s makes %s, and falls back from %s to %s unmarked", line.ID, line.Tags, was, is)
	}
	if slices.Equal(good, left) {
		return
	}
	allowed := false
	switch command := command.(type) {
	case Judgement:
		r, _ := before.Occupant(fleet.TrackID{Line: line.ID})
		allowed = r != nil && r.Version == command.Rollout.Version && r.Version == newestOf(good)
	case Rollback:
		allowed = command.To == newestOf(good)
	case ApplyFleet:
		own := plan.Releases(c.s.usable(line.ID.Plant(), before.RetiredGood[""][line.ID]))
		added := !before.Fleet.Has(fleet.Scope(line.ID))
		allowed = len(left) == 0 && (command.Initial == newestOf(good) || added && (len(own) == 0 || own.Head().Version == newestOf(good)))
	}
	if !allowed {
		c.fail("%s has gone from %v to %v", line.ID, left, good)
	}
	// No version of a former product stays taken.
	for _, r := range good {
		if product := madeFor[r.Version]; product != "" && product != line.Tags["product"] {
			c.fail("%s makes %s, and has just been given %v", line.ID, line.Tags, good)
		}
	}
}

// checkRollbacks looks at what HQ can know: its own history, and the plans that have rejoined it.
func (c *company) checkRollbacks() {
	check := func(line fleet.LineID, v plan.Version) {
		if c.s.IsWithdrawn(v) && !awaits(c.s, v, line) {
			c.fail("%s was given %s, whose rollback waits only for %v", line, v, c.s.Withdrawn[v].Exposed)
		}
	}
	for line, versions := range c.given {
		for v := range versions {
			check(line, v)
		}
	}
	for plant, p := range c.plans {
		for _, line := range p.Lines {
			for _, v := range versionsOf(line) {
				// Any rollback waits for a line that may run anything.
				if c.s.Fleet.Has(fleet.Scope(line.ID)) && !c.s.Knows(plant, p.Point()) && !c.s.MayRunAnything(line.ID) {
					c.fail("%s has a plan that HQ has lost, and not every rollback waits for it", line.ID)
				}
				if c.s.Knows(plant, p.Point()) && !c.s.MayRunAnything(line.ID) {
					check(line.ID, v)
				}
			}
		}
	}
}

func newestOf(releases plan.Releases) plan.Version { return releases.Target().Version }
