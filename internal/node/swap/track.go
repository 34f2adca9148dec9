package swap

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// History is what a node keeps on disk of one model name.
type History struct {
	// Served is the release that the node served last, and Invited its Since if HQ's lease named it.
	Served  plan.Release `json:"served,omitzero"`
	Invited plan.Epoch   `json:"invited,omitempty"`
	// Own is the Since of the newest taken release that it has served. To return to that needs nobody's word.
	Own plan.Epoch `json:"own,omitempty"`
	// Returned is the epoch at which HQ's lease last brought it back to a release after a lift.
	Returned plan.Epoch `json:"returned,omitempty"`
	// Lost is what release 3 stored instead of Own, while the node stood in with an older version.
	Lost plan.Release `json:"lost,omitzero"`
	// Judge is the last version that gave a verdict while it served.
	Judge plan.Version `json:"judge,omitempty"`
	// GivenUp lists the versions that the node has left for failing on parts, until they judge one again.
	GivenUp []plan.Version `json:"given_up,omitempty"`
	// Works lists the plan's versions that have loaded here, and not failed since.
	Works   []plan.Version `json:"works,omitempty"`
	Strikes []Strike       `json:"strikes,omitempty"`
}

// NamedHistory is a History with its model name.
type NamedHistory struct {
	Model fleet.ModelName `json:"model"`
	History
}

// Track is a node as far as one model name is concerned. A name that is parked has none: it has only its History, and
// starts from that as after a boot.
type Track struct {
	*Node
	model fleet.ModelName
	// room is how many of the node's slots it may fill. cramped says that other names keep it from having two.
	room    int
	cramped bool
	// firstLoaded is when the load ended that brought it into service.
	firstLoaded time.Duration

	// obeyed has the plan in force. While that is not the node's newest, notice stands in for the newest.
	obeyed fence.Memory
	notice *notice
	// stamped is the plan whose epoch the verdicts carry, and is nil until the node has started.
	stamped *plan.Plan
	recent  recent
	confirm confirmation
	// history lacks Works and Strikes, which versions keeps.
	history  History
	versions versions

	serving plan.Version
	// switched is when the node took up its version, returned when it came into service, and rollbackBegan when it
	// heard that the version was rolled back.
	switched, returned, rollbackBegan time.Duration
	// inRollback says that it had heard so by the last Step, and had a version to go to.
	inRollback bool
	// aim is the goal of the last Step, and cause what kept that from being loaded.
	aim       goal
	cause     health.Cause
	departure departure
	turn      turn
	slots     []plan.Item
	load      *attempt
	stocked   []plan.Version
	parts     parts
	respite   respite
	// oldVariants has those of stocked whose files are of another variant than the node's tags choose now.
	oldVariants []plan.Version
	// refitFrom is when the serving version's new variant may be tried again.
	refitFrom time.Duration
	// overdue is a version whose first load on the line has taken so long that it may hang.
	overdue plan.Version
}

// Track returns the track of a model name, or nil if that is parked or not listed.
func (n *Node) Track(model fleet.ModelName) *Track {
	return n.firstTrack(func(t *Track) bool { return t.model == model })
}

func (n *Node) firstTrack(wanted func(*Track) bool) *Track {
	if i := slices.IndexFunc(n.tracks, wanted); i >= 0 {
		return n.tracks[i]
	}
	return nil
}

func (n *Node) anyTrack(wanted func(*Track) bool) bool { return slices.ContainsFunc(n.tracks, wanted) }

func (t *Track) serves() bool { return t.serving != "" }

// unpark gives a name its track, under the newest plan and orders. So whatever was withdrawn meanwhile never serves.
func (n *Node) unpark(model fleet.ModelName) *Track {
	var h History
	if i := slices.IndexFunc(n.memory.Parked, func(p NamedHistory) bool { return p.Model == model }); i >= 0 {
		h = n.memory.Parked[i].History
		n.memory.Parked = slices.Delete(slices.Clone(n.memory.Parked), i, i+1)
	} else if model == "" {
		h = n.memory.History
	}
	t := &Track{
		Node: n, model: model, obeyed: n.memory.Memory, stamped: n.stamp.plan, switched: n.now,
		history: History{
			Served: h.Served, Invited: h.Invited, Own: cmp.Or(h.Own, h.Lost.Since, h.Served.Since), Returned: h.Returned,
			Judge: h.Judge, GivenUp: h.GivenUp,
		},
		versions: recall(n.now, h, n.disk.change),
	}
	maps.Copy(t.versions.failedAt, n.parkedRests[model])
	delete(n.parkedRests, model)
	n.tracks = append(n.tracks, t)
	slices.SortFunc(n.tracks, func(a, b *Track) int { return cmp.Compare(a.model, b.model) })
	n.store.outdate()
	return t
}

// park unloads the name, and keeps only its history.
func (t *Track) park() {
	t.setRoom(0)
	t.parkedRests[t.model] = t.versions.failedAt
	h := t.fullHistory()
	// It would not hear of a hold that comes and goes meanwhile, which voids an invitation.
	h.Invited = 0
	if t.model == "" {
		t.memory.History = h.History
	}
	unlisted := func(p NamedHistory) bool { return !t.line.Lists(p.Model) }
	t.memory.Parked = slices.DeleteFunc(append([]NamedHistory{h}, t.memory.Parked...), unlisted)
	t.tracks = slices.DeleteFunc(slices.Clone(t.tracks), func(other *Track) bool { return other == t })
	t.store.outdate()
	t.disk.changeMinor(t.now)
}

func (t *Track) fullHistory() NamedHistory {
	h := NamedHistory{t.model, t.history}
	h.Works, h.Strikes = t.versions.works, t.versions.strikes
	return h
}

// settle switches among the loaded versions, and stamps the newest plan that it can.
func (t *Track) settle(held func(plan.Digest) bool) {
	t.noteRecent()
	t.advanceStamp()
	t.weighRespite()
	// The plan was weighed against the holdings of the last Step, so the switch must use those too.
	t.choose()
	if t.mustLeave() && !t.running(t.model) {
		// No part waits for this name, so it need not go on judging until it has a fallback.
		t.leaveService()
		t.obeyIfAble()
		t.noteRecent()
		t.choose()
	}
	// It counts as no change: until the next switch saves it, it follows from what is on disk.
	t.history.Own = t.lineage().own
	t.advanceStamp()
	if t.start.first == 0 && t.serving != "" {
		t.start.first = t.stamped.Epoch
	}
	t.unloadOutdated(held)
	t.takeStock(held)
	t.noteRecent()
}

func (t *Track) mustLeave() bool { return t.serving != "" && (t.notice != nil || !t.fit()) }

func (t *Track) leaveService() {
	t.unload(func(s plan.Item) bool { return s.Version == t.serving })
	t.serving = ""
}

func (t *Track) trackID() fleet.TrackID { return fleet.TrackID{Line: t.id.Line(), Model: t.model} }

func (t *Track) fence() fence.Fence {
	if t.recent.plan == t.obeyed.Plan && t.obeyed.Plan != nil {
		return t.recent.fence
	}
	return t.obeyed.Track(t.trackID())
}

// recent is the track under one plan, without the releases of long ago. The rules go through it many times a Step.
type recent struct {
	plan  *plan.Plan
	fence fence.Fence
	// versions has, sorted, all of the plan's that belong to the name.
	versions []plan.Version
}

func (t *Track) noteRecent() {
	atHand := slices.Concat(t.stocked, t.loaded(), t.versions.failures(), []plan.Version{t.history.Served.Version}, t.store.atAgents[t.model])
	f := t.obeyed.Track(t.trackID())
	atHand = append(atHand, first(f.Releases(), func(r plan.Release) bool { return r.Since == t.history.Own }).Version)
	for _, a := range t.agents {
		atHand = append(atHand, a.line.Loaded...)
	}
	if p := t.obeyed.Plan; p != t.recent.plan {
		t.recent = recent{plan: p}
		for v, model := range p.Models {
			if model.Name == t.model {
				t.recent.versions = append(t.recent.versions, v)
			}
		}
		slices.Sort(t.recent.versions)
	}
	t.recent.fence = f.Of(f.Recent(atHand))
}

func (t *Track) item(v plan.Version) plan.Item {
	if v == "" {
		return plan.Item{}
	}
	return t.itemIn(t.obeyed.Plan, v)
}
