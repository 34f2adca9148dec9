package swap

import (
	"reflect"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/poll"
)

// Standing returns what the node reports of a model name.
func (n *Node) Standing(model fleet.ModelName) health.Track { return n.statement.Report.Track(model) }

// state renews the statement, and raises its Seq if the agents need to hear it.
func (n *Node) state(orders Orders) {
	old, obeyed := n.statement, n.obeyedByAll().Epoch()
	report := health.Node{ID: n.id, Boot: n.boot, Seq: old.Report.Seq, Default: health.Track{Epoch: n.disk.epoch(), State: health.Current}}
	if report.Cause = n.unready(n.listed()); report.Cause != "" {
		report.State = health.Pending
	}
	if n.disk.failed && n.disk.epoch() < obeyed {
		report.Unsaved = obeyed
	} else if stamped := min(n.stamp.epoch(), obeyed); stamped > n.disk.epoch() {
		report.Unsaved = stamped // its disk hangs
	}
	report.Withdrawn = n.renounced(report.Unsaved != 0)
	report.Fetch.Version = orders.Fetch.Version
	if n.fetch.Version == orders.Fetch.Version {
		report.Fetch = n.fetch
	}
	var works []plan.Version
	for _, t := range n.tracks {
		report.SetTrack(t.report(orders.Duties[t.model], report.Fetch))
		report.OnDisk, works = append(report.OnDisk, t.shared()...), append(works, t.versions.works...)
	}
	n.statement = poll.Statement{
		Format: poll.Format, Report: report, Epoch: n.highest(), Place: n.memory.Plan.Point(), Stamped: n.stamp.epoch(),
		Loaded: orders.Loaded, Works: works, Wants: n.store.awaited, Queued: n.queued(),
		Withdrawn: n.memory.Withdrawn, Orders: n.memory.Orders.IDs(), SavedOrders: n.disk.saved.Memory.Orders.IDs(),
		Awaits: n.awaits(), Notes: n.memory.Notes,
		Confirm: !n.ready() || !n.start.caughtUp || n.anyTrack((*Track).needsConfirmation),
	}
	if t := n.departing(); t != nil {
		n.statement.Departs = t.model
	}
	old.Report.Fetch.Have = report.Fetch.Have
	for _, track := range report.AllTracks() {
		n.statement.Uncopied = n.statement.Uncopied || n.stamp.copied < track.Epoch
		if was := old.Report.Track(track.Model); was.Parts != track.Parts && was.Parts != health.PartsUnjudged && track.Parts != health.PartsUnjudged {
			was.Parts = track.Parts // the next poll will do
			old.Report.SetTrack(was)
		}
	}
	if !reflect.DeepEqual(old, n.statement) {
		n.statement.Report.Seq++
	}
}

// unready returns what keeps the node from judging under any name, or "".
func (n *Node) unready(listed bool) health.Cause {
	switch {
	case n.memory.Plan == nil:
		return health.NoPlan
	case !listed:
		return health.NotInRoster
	case !n.ready():
		return health.CatchingUp
	}
	return ""
}

func (t *Track) report(duty Duty, fetch health.Fetch) health.Track {
	r := health.Track{
		Model: t.model, Epoch: t.savedEpoch(), Serving: t.serving, Second: duty.Second, Parts: t.partsReport(), Failing: t.failing(),
		LoadMillis: t.versions.loadTimes[t.serving].Milliseconds(),
	}
	if t.serving != "" {
		r.Since, r.Invited, r.Idle = t.served().Since, t.invited(), t.idle(t.model)
		r.Uncapped = duty.Marking == MarkAll && duty.ReinspectCap > 0 && duty.ReinspectCap < 1
		r.NoSlot = t.cramped && t.needed(t.model) && (t.hasNewer() || t.hasSecond())
	}
	if t.versions.failed(t.aim.Version) {
		r.FailedOn, r.TooSlow = t.aim.Version, t.versions.record(t.aim.Version).Slow
	}
	if t.line.Parks() && fetch.Version != t.aim.Version {
		fetch = health.Fetch{}
	}
	r.State, r.Cause, r.About = t.standing(t.aim, t.cause, fetch)
	if r.State == health.Current && t.lacksSavedAddress() {
		r.State, r.Cause = health.Pending, health.SavingAddresses
	}
	// Other causes tell of the version that the node lacks, and not of its marks.
	if t.standsIn() && r.Cause != health.NoTakenVersion {
		r.Impairments = []health.Impairment{health.StandIn}
	}
	if t.serves() && !t.start.caughtUp {
		r.Impairments = append(r.Impairments, health.UnconfirmedPlan)
	}
	return r
}

// standsIn reports whether the serving version is behind the baseline of the node's release, is behind a release that failed
// on parts, or is a last resort that its line has not taken.
func (t *Track) standsIn() bool {
	return t.serves() && (t.lineage().farBehind(t.served()) || t.standsInOnParts() || t.onLastResort() && !t.served().Taken())
}

// standing says how the track stands towards its plan, and why.
func (t *Track) standing(g goal, cause health.Cause, fetch health.Fetch) (health.State, health.Cause, plan.Version) {
	_, listed := t.fence().Node(t.id)
	if unready := t.unready(listed); unready != "" {
		return health.Pending, unready, ""
	}
	declined, why := t.declined()
	if next, shadow := t.next(); g.why == preload && next.Version != "" {
		g = goal{Item: t.item(next.Version), why: forward, shadow: shadow}
		cause = t.stalled(g)
	}
	switch {
	case g.why == stranded:
		return health.Refused, health.NoGoodVersion, t.serving
	case t.retire.asked:
		return health.Pending, health.WaitingForTurn, ""
	case t.room == 0:
		return health.Refused, health.NoFreeSlot, t.lastKnownGood().Version
	case cause == health.LineMinimum && g.why != preload || cause == health.WorseOnReferences || cause == health.FailedOnLineMate && g.why == forward:
		return health.Refused, cause, g.Version
	case cause == health.Downloading && fetch.Trouble == health.DiskFull && g.why == forward:
		return health.Refused, health.DiskFull, g.Version
	case t.disk.failed || t.diskHangs():
		return health.Pending, health.DiskFull, ""
	case !t.synced() && t.onDisk() && g.why != backward:
		return health.Pending, health.NoCopy, ""
	case (g.why == idle || g.why == preload) && t.onLastResort() && t.served().Taken():
		return health.Refused, health.Held, t.serving
	case (g.why == idle || g.why == preload) && t.onLastResort():
		return health.Refused, health.NoTakenVersion, t.serving
	case (g.why == idle || g.why == preload) && t.respite.from.Version != "":
		return t.respiteState(), health.WaitingForLine, t.respite.from.Version
	case g.why == idle && declined != "":
		return health.Refused, why, declined
	case g.why == idle || g.why == preload:
		return health.Current, "", ""
	case cause == health.Downloading && fetch.Trouble != "":
		return health.Pending, fetch.Trouble, g.Version
	case cause != "":
		return health.Pending, cause, g.Version
	case g.why == forward && g.shadow && t.confirmed():
		return health.Current, "", ""
	}
	return health.Pending, t.awaitedLease(g.Version), g.Version
}
