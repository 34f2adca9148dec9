//go:build mutants

package sim

// lineMutants are missed by the scenarios of TestLines.
var lineMutants = []mutant{
	{"one node tries a version first", "node/swap/goal.go", "&& !n.isLoading(g.Version) && !n.proven(g.Version):", "&& false:"},
	{"a line gives up on a version that has killed a node", "node/swap/mates.go", "if slices.Contains(last.Fatal, v) {", "if false {"},
	{"one error does not stop the line", "node/swap/mates.go", "return failed >= 2", "return failed >= 1"},
	{"a mate that dies is remembered by its claim", "node/swap/mates.go", "m.Claims = t.request.first", `m.Claims = ""`},
	{"a lost mate is not waited for without end", "node/swap/mates.go", "const lostAfter = 20 * time.Second", "const lostAfter = time.Hour"},
	{"the last node does not follow a lost mate", "node/swap/turn.go", " && c.staying >= max(1, n.memory.Plan.Settings.MinServing)", ""},
	{"a mate that an agent hears is not taken to be off", "node/swap/mates.go", "stale || slices.Contains(a.line.Moving, mate.ID)", "stale"},
	{"an agent out of reach may hear the mate", "node/swap/mates.go", "stale || slices.Contains(a.line.Moving, mate.ID)", "stale && false || slices.Contains(a.line.Moving, mate.ID)"},
	{"agents pass on that a version has loaded", "node/swap/mates.go", "return relayed || ", "return relayed && false || "},
	{"a failed load cancels, and withdraws nothing", "hq/tracker/step.go", "gate.Cancel, fmt.Sprintf(\"%d of the wave's", "gate.RollBack, fmt.Sprintf(\"%d of the wave's"},
	{"a line has not failed while a node may succeed", "hq/tracker/required.go", " || !failed && n.State() == health.Pending", ""},
	{"a line pins what it runs", "hq/tracker/pins.go", "pins[line.ID] = append(pins[line.ID], n.Report.Serving)", "pins[line.ID] = append(pins[line.ID], \"\")"},
	{"a line pins one fallback", "hq/tracker/pins.go", "held[:min(2, len(held))]", "held[:0]"},
	{"an unheard line loses no version", "hq/rollout/good.go", "pins[line]; known {", "pins[line]; known || true {"},
	{"a node tries its good versions in order", "plan/fence/fallback.go", "slices.DeleteFunc(slices.Clone(good), among(h.Failed))", "good"},
	{"a first load on the way back earns a strike", "node/swap/slots.go", "if !urgent || !n.works(g.Version) {", "if !urgent {"},
	{"agents fetch what their nodes need", "site/relay/stock.go", "i == 0 || a.inUse(f, r.Version)", "i == 0"},
	{"a node that cannot fall back stops", "node/swap/goal.go", "g.why == backward && stuck && n.onWithdrawn()", "stuck && false"},
	{"a node that stops lets its mates fall back first", "node/swap/mates.go", "precedes := r.stop && m.FallingBack", "precedes := false"},
	{"a refused node drops its mark", "node/swap/turn.go", "(c.yields || thin || taken)", "(c.yields || taken)"},
	{"a mate that has just returned is not relied on", "node/swap/mates.go", "const handover = 300 * time.Millisecond", "const handover = 0"},
	{"a slow rollback widens the cap", "node/swap/turn.go", "	if !n.rolledBack() {\n		return 0", "	if true {\n		return 0"},
	{"the cap widens no more than it must", "node/swap/turn.go", "if rounds < 1 {", "if true {"},
	{"a version that is rolled out again has two places", "plan/fence/fence.go", "(i < 0 || c.Since == r.Since)", "i < 0"},
	{"only the replaced version gives a second opinion", "node/swap/duty.go", " && d.Fallback == n.memory.Replaced", ""},
	{"a rollback's target is not compared", "hq/rollout/redirect.go", "Since: d.raise(), Unwatched: true}", "Since: d.raise()}"},
	{"a node stays on its candidate when its mate goes", "node/swap/serve.go", "c.Version != n.serving && !f.Roster().CanSwap", "!f.Roster().CanSwap"},
	{"an agent always sends the plan", "site/relay/earlier.go", "s.Format != 0 || ", ""},
	{"a rollback withdraws twins", "hq/rollout/twins.go", "range without(d.twins(v), d.IsWithdrawn) {", "range d.twins(v)[:0] {"},
}
