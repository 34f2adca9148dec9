//go:build mutants

package sim

// changeoverMutants has, for scenarios of TestChangeovers, the rules that they must miss.
var changeoverMutants = map[string][]mutant{
	"one of three names is rolled out and back": {
		{"a track has only its own name's releases", "node/swap/track.go", "Model: t.model}", "Model: t.line.Names()[0]}"},
		{"each track hears HQ's word", "node/swap/agents.go", "t.hearConfirmation(q, a)", "cmp.Or(n.tracks[0], t).hearConfirmation(q, a)"},
	},
	"a required node that makes another product must still be heard": {
		{"another product excuses no silence", "hq/tracker/required.go", "if n.Known() && counted > in.since && in.cannotRun(n, shadow) {",
			"if n.Silent() && in.makesOther(heard, true) {"},
	},
	"three cameras change product in the time of one load": {
		{"a node begins with a name that no mate loads", "node/swap/budget.go", "t.leftToLineMate(t.model) == uncovered }", "false }"},
	},
	"nodes with a free slot each prepare three names between them": {
		{"a slot goes to a name that no mate has", "node/swap/budget.go", "falseFirst(a.shared, b.shared)", "0"},
		{"the first camera's name takes no other's slot", "node/swap/budget.go", "c.busy && n.canWaitForSlot(model)", "false"},
	},
	"names that all fit are loaded unasked": {{"names that all fit are loaded", "node/swap/budget.go", "return c.allFit", "return false"}},
	"a line changes with no agent or HQ, and its standby follows": {
		{"a node stores its parked names", "node/swap/store.go", "n.parkedItems(held), held)", "nil, held)"},
		{"a preparation reaches the mates", "node/swap/usage.go", "own.Prepared[model] = n.now - u.ownPrepared", ""},
	},
	"a standby that has missed a changeover catches up": {
		{"mates hear which names get parts", "node/swap/usage.go", "own.Parts[model] = n.now - u.ownPart", ""},
	},
	"a line loads what it was making after a power cut": {
		{"the names in use are saved", "node/swap/node.go", "recallUsage(memory.InUse)", "recallUsage(nil)"},
	},
	"a parked name keeps to its release without HQ's word": {
		{"a parked name keeps its history", "node/swap/track.go", "h = n.memory.Parked[i].History", ""},
	},
	"a version that is withdrawn while parked is confirmed with no load": {
		{"a parked name confirms a rollback", "node/swap/withdrawn.go", "return n.anyTrack(", "return n.Track(n.Model(v).Name) == nil || n.anyTrack("},
	},
	"a plant's own rollback reaches a parked name": {
		{"a name wakes under the node's stop orders", "node/swap/track.go", "obeyed: n.memory.Memory", "obeyed: fence.Memory{Plan: n.memory.Plan}"},
	},
	"the last product's version goes at once when it is withdrawn": {
		{"a name without parts takes no turn", "node/swap/track.go", "t.mustLeave() && !t.running(t.model)", "false"},
	},
	"names in use are not unloaded for one more":                    {{"a name with parts is pinned", "node/swap/budget.go", "c.pinned && c.room > 0", "false"}},
	"an announcement takes no slot from a slow line's only product": {{"rare parts count for longer", "node/swap/usage.go", "2*u.pace", "0"}},
	"an unannounced changeover needs no free slot":                  {{"a changeover ends a pin", "node/swap/usage.go", "+changeoverAfter)", "+pinnedFor)"}},
	"a slow or uneven product is not unloaded for one more": {
		{"a name keeps its slot until its part is overdue", "node/swap/usage.go", "u.part+u.cycle+overlap", "u.part+overlap"},
		{"names that have come together are mixed", "node/swap/usage.go", "u.cycle+overlap", "u.cycle+0*overlap"},
	},
	"trays that are shorter than a load leave no slot idle": {
		{"names that alternate keep their slots", "node/swap/budget.go", "n.stopThrashing(names, shares)", ""},
	},
	"a standby does not keep reloading": {{"a wasted load is remembered", "node/swap/usage.go", "!t.serves() || name.part <= t.firstLoaded", "false"}},
	"short trays hold up no changeover": {
		{"a long tray is a changeover", "node/swap/usage.go", "at-name.tray > name.shortTray", "false"},
		{"a name that misses a lap yields", "node/swap/usage.go", " && u.part > other.previous", ""},
		{"a new name is no tray", "node/swap/usage.go", " && other.shortTray > 0", ""},
		{"a prepared name is no tray", "node/swap/budget.go", " || n.prepared(next)", ""},
	},
	"trays in quick succession leave no slot idle": {
		{"a name that is back at once has only paused", "node/swap/usage.go", " && gap > trayGap", ""},
	},
	"a stray part in a short stop costs one load":         {{"names are mixed only since both began", "node/swap/usage.go", "max(u.began, next.began)", "next.began"}},
	"a parked name is fetched as soon as an agent has it": {{"a node says what it would fetch", "node/swap/statement.go", " Wants: n.store.awaited,", ""}},
	"a thawed node without agents hears of a rollback from its mate": {
		{"a thawed node asks its neighbours at once", "node/swap/neighbours.go", "pace = thawHailPace", "_ = thawHailPace"},
	},
	"a stopped line gives its slots to the next product": {
		{"prepared names come before those of a stopped line", "node/swap/budget.go", "return c.busy }", "return c.needed && !c.prepared }"},
	},
	"a spent preparation keeps no candidate waiting": {{"a run ends its preparation", "node/swap/usage.go", "u.prepared > u.began && u.part < u.prepared+pinnedFor && ", ""}},
	"short runs leave no name refused or prepared": {
		{"a run that goes on ends its preparation", "node/swap/usage.go", "u.part < u.prepared+pinnedFor && ", ""},
		{"a lost slot ends a run", "node/swap/usage.go", "return u.part < u.displaced", "return false"},
	},
	"two rollbacks with no free slot go by turns": {
		{"a name with one slot swaps by turns", "node/swap/line_mates.go", "t.cramped || t.budget() == 1", "t.budget() == 1"},
		{"a node has one turn for all names", "node/swap/line_mates.go", " || t.serves() && t.anyTrack((*Track).hasTurn)", ""},
	},
	"a rollback's load comes before a prepared name": {{"a rollback takes a prepared name's slot", "node/swap/budget.go", "c.fallsBack && c.busy", "false"}},
	"a candidate waits for the slot of a preparation, which lapses": {
		{"a preparation lapses", "node/swap/usage.go", "preparedFor = 10 * time.Minute", "preparedFor = time.Hour"},
		{"a candidate needs a free slot", "node/swap/serve.go", " || t.cramped && (c.Shadow || c.Version != t.serving)", ""},
	},
	"a candidate comes before a second opinion, and the node says so": {
		{"a candidate takes a second opinion's slot", "node/swap/budget.go", "c.hasNewer && c.needed", "false"},
		{"a name gives up the slot that it has lost", "node/swap/budget.go", "len(t.slots) > room", "false"},
	},
	"a break costs no name its slot, and steady work no load": {
		{"a break is no production", "node/swap/usage.go", "min(at-u.lastPart, longestStep)", "min(at-u.lastPart, time.Hour)"},
		{"a second slot stays where it is", "node/swap/budget.go", "return cmp.Compare(b.room, a.room)", "return 0"},
	},
	"a changeover cuts a candidate's load short": {
		{"the urgent load goes first", "node/swap/budget.go", "cmp.Compare(a.urgency(), b.urgency())", "0"},
		{"a node has one loader", "node/swap/goal.go", "due && t.loaderTaken", "false"},
	},
	"a name that cannot load holds up no other's rollback": {
		{"a failed version is tried last", "node/swap/budget.go", "case t.versions.failed(g.Version):", "case false:"},
	},
	"a name that cannot leave its version holds up no other's rollback": {
		{"each track puts a plan in force", "node/swap/stamp.go", "if t.obeyed.Plan == t.memory.Plan {\n\t\treturn\n",
			"if t.obeyed.Plan == t.memory.Plan || t.anyTrack(func(o *Track) bool { return o != t && o.notice != nil }) {\n\t\treturn\n"},
	},
	"a prepared name that kills nodes spares the running product": {
		{"one node tries a prepared name first", "node/swap/goal.go", " || len(t.others()) > 0", ""},
		{"a name that kills the node rests", "node/swap/goal.go", " || t.endangersOthers(g.Version) && t.resting(g.Version)", ""},
	},
	"a name with one slot takes no turn for a second opinion": {{"a spare needs a free slot", "node/swap/goal.go", " || t.cramped", ""}},
	"a preparation that found no slot takes none in a break":  {{"a name that ran on keeps its slot", "node/swap/budget.go", "return c.ranOn", "return false"}},
	"a parked name starts where a rollback has sent it":       {{"a chosen release comes first", "node/swap/stock.go", "head.Stage() == plan.Chosen && ", "false && "}},
	"a correction takes the slot of a wrong announcement, also on a node that has missed it": {
		{"a correction reaches the mates", "node/swap/usage.go", "own.Ranked[model] = n.now - u.ownRanked", ""},
	},
	"a line that has stopped its trays is soon prepared": {
		{"a line that stands still awaits no tray", "node/swap/usage.go", " && n.before(n.usage.lastPart+pinnedFor+2*u.standstill)", ""},
	},
	"an announcement takes no slot in a short pause between long trays": {{"usual pauses are no standstill", "node/swap/usage.go", "+2*u.standstill", ""}},
	"a load that hangs does not keep a node from stopping":              {{"a long load keeps the last node", "node/swap/quit.go", "served+longestQuit", "served+quitPatience"}},
	"a load that hangs holds up no mate's rollback":                     {{"an overdue load yields its turn", "node/swap/line_mates.go", " && !t.yieldsTurn()", ""}},
	"a node that dies in a product's first load holds up a changeover for seconds": {
		{"unjudged parts end the wait for a silent mate", "node/swap/line_mates.go", "|| !t.busy(t.model):", "|| true:"},
	},
	"another name's last node waits 20 s for one that died in a first load": {
		{"the last node of a name waits longer", "node/swap/line_mates.go", "slices.ContainsFunc(t.others(), uncovered)", "false"},
	},
	"a node stops only when a mate serves every name": {
		{"a stop needs cover for every name", "node/swap/census.go", "!t.turn.request.risksNode() || len(others) == 0", "true"},
	},
}

// trayMutants are for TestRepeatingTrays.
var trayMutants = []mutant{
	{"a name that comes back is running", "node/swap/usage.go", "return u.cameBack != longAgo && ", "return false && "},
	{"a stand-in for a version that fails on parts marks", "node/swap/duty.go", " || t.standsInOnParts()", ""},
}

// scenarioOf has the scenario of each of those.
var scenarioOf = func() map[mutant]string {
	scenarios := map[mutant]string{}
	for scenario, rules := range changeoverMutants {
		for _, m := range rules {
			scenarios[m] = scenario
		}
	}
	return scenarios
}()
