package tracker

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/account"
	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/platform/prose"
)

// maxBlockers is how many blockers of each kind are put into words.
const maxBlockers = 20

// assessment is how a rollout's required nodes and lines stand.
type assessment struct {
	// blocked counts what holds the wave back. silent has the first nodes with no fresh report, which need a person
	// soonest, and others the first of the rest.
	blocked        int
	silent, others []api.Obstacle
	// running counts each begun wave's required nodes that show the candidate.
	running []int
	// failed lists those of the deciding wave's required lines on which the candidate does not work, out of deciding.
	failed   []fleet.LineID
	deciding int
	// awaited counts those of the blockers that have yet to report to this leader, and are not overdue.
	awaited int
	// silence is the longest among the required nodes that have fallen silent.
	silence time.Duration
	// person says what a person must do about the first blocker that will not end by itself, and heard that some required
	// node is not silent.
	person string
	heard  bool
	// lines has the deciding wave's required lines that can soak.
	lines []lineState
	// unmet lists the current wave's required lines that have several model names, and hold it back.
	unmet []fleet.Line
}

func (a *assessment) blockers() []api.Obstacle { return slices.Concat(a.silent, a.others) }

func (a *assessment) reason() string {
	const named = 3
	blockers := a.blockers()
	reason := blockers[0].Reason
	var next []fleet.Scope
	for _, b := range blockers[1:min(len(blockers), named)] {
		next = append(next, b.Scope)
	}
	switch more := a.blocked - 1 - len(next); {
	case more > 0:
		return fmt.Sprintf("%s (also waiting for %s and %d more)", reason, prose.Some(next), more)
	case len(next) > 0:
		return fmt.Sprintf("%s (also waiting for %s)", reason, prose.Some(next))
	}
	return reason
}

// block counts a blocker, and words it only if it is among the first.
func (a *assessment) block(list *[]api.Obstacle, id string, words func() string) {
	if len(*list) < maxBlockers {
		*list = append(*list, api.Obstacle{Scope: fleet.Scope(id), Reason: words()})
	}
	a.blocked++
}

// inspection is one pass over a rollout's required nodes.
type inspection struct {
	*Tracker
	assessment
	s          *rollout.State
	r          *rollout.Rollout
	model      fleet.ModelName
	now, since time.Duration
	// seen has the nodes that block, since one that two waves require blocks once.
	seen     map[fleet.NodeID]bool
	standIns map[fleet.PlantID]bool
	// row is that of the node that is being checked.
	row account.Node
}

// assess checks that each required node of the waves so far freshly shows the candidate, and that each required line of
// the deciding wave has lately judged parts with it, or has done its soak.
func (t *Tracker) assess(s *rollout.State, r *rollout.Rollout, now time.Duration) assessment {
	in := inspection{Tracker: t, s: s, r: r, now: now, since: freshSince(s, now), seen: map[fleet.NodeID]bool{}, standIns: map[fleet.PlantID]bool{}}
	targets := s.Targets[r.Version]
	in.model = targets.Model
	in.running = make([]int, r.Wave())
	deciding := targets.Deciding(r.Wave())
	for i, nodes := range slices.Backward(targets.Required[:r.Wave()]) {
		for len(nodes) > 0 {
			line, n := nodes[0].Line(), 1
			for n < len(nodes) && nodes[n].Line() == line {
				n++
			}
			blocked := in.blocked
			in.checkLine(line, nodes[:n], i+1, i+1 == deciding)
			if in.blocked > blocked && i+1 == r.Wave() && t.node(nodes[0]).line.Parks() {
				in.unmet = append(in.unmet, *t.node(nodes[0]).line)
			}
			nodes = nodes[n:]
		}
	}
	if deciding == 0 && r.Wave() > 0 {
		in.person = "no required node is left: cancel the rollout"
		in.block(&in.others, string(fleet.Everything), func() string { return in.person })
	}
	if r.Wave() == len(r.Spec.Waves) && r.Waived != r.Wave() {
		in.checkKeptLines()
	}
	return in.assessment
}

func (in *inspection) checkLine(line fleet.LineID, nodes []fleet.NodeID, wave int, deciding bool) {
	r := in.r
	if r.WaveIn(line.Plant()) < wave {
		// Its plant waits for a change window, and the wave waits for that.
		in.deciding++
		return
	}
	targets, reached := in.s.Targets[r.Version], r.WaveIn(line.Plant())
	shadow := targets.Lines[line].Live > reached || in.s.SetAside(r, line)
	complete, allWell := forever, true
	var anyFailed, anyHope bool
	state := lineState{id: line, held: in.heldInItsWave(line)}
	rows, n := in.rowsOf(in.s, line, in.now), &in.row
	for _, id := range nodes {
		heard := rows.next(id)
		rows.fill(n, id, heard)
		n.Focus(in.model)
		counted := heard.counted
		in.heard = in.heard || !n.Silent()
		if n.Known() && counted > in.since && in.cannotRun(n, shadow) {
			continue
		}
		// A report from before the wave began may show the same version from an earlier rollout.
		// A node that is not current may still show the candidate, but is on its way back from it.
		current := n.Known() && n.Report.Epoch >= r.Began[wave-1] && n.Report.State == health.Current
		runs := current && in.doesItsPart(n, shadow)
		if runs {
			in.running[wave-1]++
		}
		// A node of an earlier wave has shown the candidate, or that wave would not have passed.
		tried := wave < r.Wave() || in.watch(r).wave.hasShown(id, runs)
		allWell = in.checkNode(n, runs || tried && in.makesOther(heard, current), counted) && allWell
		complete = min(complete, counted)
		failed := in.failedToLoad(n)
		anyFailed = anyFailed || failed
		// A node that is still on its way to the candidate may find that it works.
		anyHope = anyHope || runs || !failed && n.State() == health.Pending
	}
	if deciding {
		in.deciding++
		if anyFailed && !anyHope {
			in.failed = append(in.failed, line)
		}
	}
	if !deciding || complete == forever || !targets.Leads(r.Spec, line, wave) {
		return
	}
	work := in.watch(r).wave.note(line, complete, in.now)
	after := work.after
	state.working = allWell && after > in.since
	in.lines = append(in.lines, state)
	// A line that has done its soak may be off shift: it needs fresh reports, not fresh parts.
	done := after != never && work.soaked() >= r.Spec.Soak(r.Wave())
	if allWell && !state.working && !done {
		in.block(&in.others, string(line), func() string { return in.whyIdle(line, after) })
	}
}

// doesItsPart reports whether a node runs the candidate as its wave asks, or is spared that.
func (in *inspection) doesItsPart(n *account.Node, shadow bool) bool {
	v := in.r.Version
	return n.Report.Serving == v || shadow && n.Report.Second == v || in.s.Targets[v].KeepsFallback(n.ID, in.r.WaveIn(n.ID.Plant()))
}

func (in *inspection) heldInItsWave(line fleet.LineID) bool {
	return in.s.Targets[in.r.Version].Lines[line].Live <= in.r.WaveIn(line.Plant()) && in.s.HeldOn(line, in.r.Release)
}

// whyIdle words a line's lack of parts. after is a date after which it has judged one.
func (in *inspection) whyIdle(line fleet.LineID, after time.Duration) string {
	r := in.r
	if in.rests(in.s, in.model, fleet.Scope(line)) {
		return fmt.Sprintf("%s is not running the model %s: wait until it is, or %s", line, in.model, wayWithout(in.s, r, fleet.Scope(line), "excuse the line"))
	}
	if hasBadFrames(in.s, in.model.On(line)) {
		return fmt.Sprintf("the frames of %s have raised an alarm, and its parts do not count until that ends: repair its camera, accept the change, or %s",
			line, wayWithout(in.s, r, fleet.Scope(line), "excuse the line"))
	}
	if after == never {
		return fmt.Sprintf("%s has not yet been seen to judge parts with %s", line, r.Version)
	}
	return fmt.Sprintf("%s has judged no parts with %s for %s", line, r.Version, roughly(in.age(after, in.now)))
}

// makesOther reports whether a node makes another product now. Like one that is off shift, it owes fresh reports, and its line a soak.
func (in *inspection) makesOther(n *node, current bool) bool {
	return current && n.line.Parks() && !n.Track(in.model).InUse()
}

// cannotRun reports whether a required node need only be heard from: a hold has put its plant in shadow, which it cannot run.
func (in *inspection) cannotRun(n *account.Node, shadow bool) bool {
	return shadow && n.OneSlot && in.hasStandIn(n.ID.Plant())
}

// hasStandIn reports whether some required node of the plant can run the candidate in shadow. Without one, a wave would
// pass on no sign of the candidate from the very plant that distrusts it.
func (in *inspection) hasStandIn(plant fleet.PlantID) bool {
	has, known := in.standIns[plant]
	if !known {
		has = slices.ContainsFunc(in.s.Targets[in.r.Version].Required[:in.r.Wave()], func(nodes []fleet.NodeID) bool {
			return slices.ContainsFunc(nodes, func(id fleet.NodeID) bool { return id.Plant() == plant && !in.node(id).roster.OneSlot })
		})
		in.standIns[plant] = has
	}
	return has
}

// blockedByReferenceDoubt reports whether the node stays on its version because its line's references leave the candidate in doubt.
func (in *inspection) blockedByReferenceDoubt(n *account.Node) bool {
	return n.Report.Cause == health.ScoringReferences && in.r.BlockedByReferences(n.ID.Line(), in.watch(in.r).references[n.ID.Line()].Outcome)
}

func (in *inspection) failedToLoad(n *account.Node) bool {
	failed := n.Report.Cause == health.LoadFailed || n.Report.Cause == health.FailedOnLineMate
	return n.Known() && n.Report.Epoch >= in.r.Since && failed && n.Report.About == in.r.Version
}

// checkNode reports whether a node lets the wave pass. counted is the date up to which its counts are complete.
func (in *inspection) checkNode(n *account.Node, runs bool, counted time.Duration) bool {
	id := n.ID
	if runs && counted > in.since && !in.failedToLoad(n) && !in.withdrew(id) {
		return true
	}
	switch {
	case in.seen[id]:
	case n.Silent():
		in.block(&in.silent, string(id), func() string { return silenceOrAbsence(string(id), n.Age, n.NotBuilt) })
		in.silence = max(in.silence, n.Age)
	case !n.Heard:
		in.block(&in.others, string(id), func() string { return fmt.Sprintf("%s has yet to report to HQ's new leader", id) })
		in.awaited++
	default:
		stuck := in.stuck(n)
		in.person = cmp.Or(in.person, stuck)
		in.block(&in.others, string(id), func() string { return cmp.Or(stuck, in.whyNot(n, runs, counted)) })
	}
	in.seen[id] = true
	return false
}

func (in *inspection) withdrew(id fleet.NodeID) bool {
	return len(in.s.Locals)+len(in.s.Namesakes) > 0 && in.s.WithdrawnIn(id.Plant(), in.r.Version)
}

// stuck says why a node will not show the candidate unless a person acts, and what to do. It returns "" if it may.
func (in *inspection) stuck(n *account.Node) string {
	scoringWaits := in.watch(in.r).references[n.ID.Line()].Waits.Words()
	plant, line := fleet.Scope(n.ID.Plant()), fleet.Scope(n.ID.Line())
	advise := func(scope fleet.Scope, way string) string { return wayWithout(in.s, in.r, scope, way) }
	switch id, v := n.ID, in.r.Version; {
	case in.s.HasNamesake(id.Plant(), v):
		return fmt.Sprintf("%s. To go on, %s", rollout.WhyNamesake(id.Plant(), v), advise(plant, "excuse the plant"))
	case in.withdrew(id):
		return fmt.Sprintf("%s has rolled back %s by itself: %s, or roll back everywhere", plant, v, advise(plant, "excuse the plant"))
	case n.OneSlot && in.s.SetAside(in.r, id.Line()) && !in.hasStandIn(id.Plant()):
		return fmt.Sprintf("a hold in %s has put %s in shadow, which none of its required nodes can run: %s, or roll back", plant, v, advise(plant, "excuse the plant"))
	case in.blockedByReferenceDoubt(n) && in.watch(in.r).references[id.Line()].Outcome == health.ReferencesLoss:
		return fmt.Sprintf("the reference images of %s prove %s worse, so the line does not serve it: %s, or accept that loss with advance", line, v, advise(line, "skip the line"))
	case in.blockedByReferenceDoubt(n):
		return fmt.Sprintf("the reference images of %s leave %s in doubt, so the line does not serve it: %s, or advance", line, v, advise(line, "skip the line"))
	case n.Report.Cause == health.ScoringReferences && scoringWaits != "":
		return fmt.Sprintf("%s %s (to go on without the line: %s)", line, scoringWaits, advise(line, fmt.Sprintf("kestrel rollout skip %s %s", v, line)))
	case in.failedToLoad(n), n.Cloned, n.Report.State == health.Refused, n.Report.Cause == health.NoFreeSlot:
		return lately(n, n.Trouble()) + ": mend that, or " + advise(fleet.Scope(id), "excuse the node")
	}
	// A product that rests gets no word, so one that is made only by day would miss every night's window.
	if n.Report.Cause == health.WaitingForWindow && in.node(n.ID).line.Parks() {
		return fmt.Sprintf("%s runs the model %s outside its change window, and takes %s only while it runs that within one: "+
			"give the plant such a window, or start the rollout again as an emergency", line, in.model, in.r.Version)
	}
	if mate := in.silentLineMate(n); mate != "" {
		return fmt.Sprintf("%s, and %s is silent: bring that back, or put it in maintenance in the fleet file", lately(n, n.Trouble()), mate)
	}
	return ""
}

// wayWithout returns the given way to go on without a scope, unless HQ would refuse that for leaving no evidence.
func wayWithout(s *rollout.State, r *rollout.Rollout, scope fleet.Scope, way string) string {
	if s.Targets[r.Version].Needs(scope, r.Wave()) {
		return "cancel the rollout and start it on other lines"
	}
	return way
}

// silentLineMate returns a silent node that the given one may be waiting for, or "". An excuse does not end such a wait.
func (in *inspection) silentLineMate(n *account.Node) (silent fleet.NodeID) {
	scope := fleet.Scope(n.ID.Line())
	if cause := n.Report.Cause; cause == health.NoCopy {
		scope = fleet.Scope(n.ID.Plant())
	} else if cause != health.WaitingForLineMate && cause != health.WaitingForTurn && cause != health.WaitingForLine {
		return ""
	}
	for line := range in.s.Fleet.Lines(scope) {
		for _, listed := range line.Nodes {
			if listed.ID == n.ID || listed.Maintenance {
				continue
			}
			mate := in.Node(in.s, listed.ID, in.now)
			mate.Focus(in.model)
			switch {
			case mate.Silent():
				silent = cmp.Or(silent, listed.ID)
			case n.Report.Cause == health.NoCopy || mate.Report.Cause != n.Report.Cause && mate.State() != health.Current:
				return "" // the wait may be for that one
			}
		}
	}
	return silent
}

// whyNot says what a node that is on its way to the candidate still lacks.
func (in *inspection) whyNot(n *account.Node, runs bool, counted time.Duration) string {
	if runs {
		return fmt.Sprintf("no complete counts from %s for %s", n.ID, roughly(in.age(counted, in.now)))
	}
	if line := n.ID.Line(); in.rests(in.s, in.model, fleet.Scope(line)) && n.Report.State == health.Current && counted > in.since {
		return in.whyIdle(line, never)
	}
	return cmp.Or(
		in.closedTo(in.s, in.r, n.ID.Line(), in.now),
		lately(n, cmp.Or(n.Trouble(), fmt.Sprintf("is not running %s yet", in.r.Version))),
	)
}
