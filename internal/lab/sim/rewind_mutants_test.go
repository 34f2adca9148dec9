//go:build mutants

package sim

var rewindMutants = []mutant{
	{"HQ takes a copy that continues its log", "hq/catchup/catchup.go", "if s.YieldsTo(other) {", "if false {"},
	{"HQ takes no other copy", "hq/rollout/restore.go", "return other.Supersedes(s.Head()) && other", "return other.Seq > s.Seq && other"},
	{"copies that conflict keep HQ closed", "hq/catchup/catchup.go", "case rival >= 0:", "case rival < -1:"},
	{"HQ waits for half of its plants", "hq/catchup/catchup.go", "2*len(open.Absent) <= len(plants)", "len(open.Absent) < max(1, len(plants))"},
	{"an empty HQ stays closed", "hq/catchup/catchup.go", "case s.Blank():", "case false:"},
	{"opening is an entry", "hq/rollout/open.go", "\td.awaitPlants(plants...)\n", "\td.awaitPlants(plants...)\n\td.unrecorded = what == \"\" && len(c.Absent) == 0\n"},
	{"a buried history's rollbacks stand", "hq/rollout/bury.go", "\td.raise()\n\ttheirs", "\tdead = &State{History: dead.History, Fleet: dead.Fleet}\n\td.raise()\n\ttheirs"},
	{"a buried history is remembered", "hq/rollout/marks.go", " || slices.Contains(s.BuriedHeads, h)", ""},
	{"an epoch alone does not show a plan's history", "hq/rollout/marks.go", " || at.Mark != 0 && at.Mark != began.Mark", ""},
	{"a machine takes only a plan that covers its own", "plan/history.go", " && p.Covers(at) }", " }"},
	{"a stray node hears of rollbacks", "site/relay/polls.go", "a.forStrays.Without(p.Orders)...", "a.forStrays[:0]..."},
	{"an agent names its stray nodes", "site/relay/history.go", "return points[:min(len(points), maxStrays)]", "return nil"},
	{"a diverged plant keeps its copy", "hq/rollout/diverged.go", "s.Supersedes(h) && s.GivesPlan(plant, plans)", "s.Supersedes(h)"},
	{"a copy gives way only to a log that has taken from it", "hq/rollout/diverged.go", "s.Supersedes(h) && s.GivesPlan(plant, plans)", "s.GivesPlan(plant, plans)"},
	{"machines remember withdrawals", "plan/fence/memory.go", "	m.Withdraw(p.Withdrawn, p.Withdrawals...)\n", "	m.Withdrawn = p.Withdrawn\n"},
	{"a node proves a withdrawal that its plan lacks", "plan/fence/memory.go", "m.Earlier = m.Signed", "m.Earlier = nil"},
	{"a rejoin lifts the epoch", "hq/rollout/diverged.go", "if highest > d.Epoch {", "if false {"},
	{"a rollback awaits the plants that are unheard", "hq/rollout/open.go", "\td.awaitPlants(plants...)\n", "\t_ = plants\n"},
	{"a plant is heard only with all of its nodes", "hq/tracker/diverged.go", "Nodes: unheard,", ""},
	{"a new plant needs a witness", "hq/catchup/catchup.go", "if len(s.NodesAtWork(plant)) > 0 {", "if true {"},
}
