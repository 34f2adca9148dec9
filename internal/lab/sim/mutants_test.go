//go:build mutants

package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// mutant removes one safety rule, by replacing one piece of the production source at build time.
type mutant struct{ rule, file, from, to string }

var mutants = []mutant{
	{"a lower epoch is refused", "plan/fence/memory.go", "!p.Follows(m.Plan.Point())", "p.Epoch == m.Epoch()"},
	{"a withdrawn version is never stamped", "plan/fence/fence.go", "return listed && !f.Banned(v)", "return listed || v != \"\""},
	{"a start needs a confirmation", "node/swap/serve.go", "slices.Contains(t.confirm.loaded, next.Version) && t.cleared(next.Version)",
		"slices.Contains(t.loaded(), next.Version) && t.confirmed()"},
	{"the confirmation is asked for after the load", "node/swap/serve.go", "slices.Contains(t.confirm.loaded, next.Version)", "slices.Contains(t.loaded(), next.Version)"},
	{"a confirmation is for the node's own plan", "node/swap/agents.go", "t.hearConfirmation(q, a)",
		"a.Confirmed = min(a.Confirmed, t.obeyed.Epoch())\n\t\tt.hearConfirmation(q, a)"},
	{"an agent shares a confirmation only with earlier polls", "site/relay/polls.go", "a.link.answered > h.exchanges", "a.link.answered > 0"},
	{"a candidate expires", "node/swap/serve.go", "return !c.Shadow && t.confirmed()", "return !c.Shadow"},
	{"loading a newer version needs a young confirmation", "node/swap/goal.go", "(!t.confirmed() || !t.synced() && !t.isLoading(g.Version))", "false"},
	{"starts wait for the earlier waves' nodes", "node/swap/agents.go", "slices.Contains(t.lease(), v)", "true"},
	{"a plan that would stall the node waits", "node/swap/stamp.go", "t.isLoaded(fallback) && after.canStamp(fallback)", "fallback != \"\""},
	{"only a confirmed plan retires a node", "site/relay/offer.go", "case a.memory.Plan == nil ||", "case a.memory.Plan != nil || a.memory.Plan == nil ||"},
	{"a line keeps its minimum", "node/swap/turn.go", " && cover >= terms.need", ""},
	{"a line has a cap on swaps", "node/swap/turn.go", "c.leaving < max(terms.cap, t.swapsNeeded(g, c))", "true"},
	{"a node marks itself before it asks", "node/swap/line_mates.go", "return t.turn.marked || ", "return "},
	{"silence counts as not serving", "node/swap/census.go", "t.countSilent(&c, node, of.lastSaidBy(node.ID), earlier)", "c.staying++"},
	{"a report is as old as its beacon", "site/relay/clean.go", "Beacon: r.Beacon, Counted: counted,", "Beacon: a.link.last.Beacon, Counted: a.link.last.Beacon,"},
	{"a tripped plant must still run the candidate", "hq/tracker/required.go", " && in.hasStandIn(n.ID.Plant())", ""},
	{"a cloned node confirms no rollback", "account/node.go", `r.ID != "" && !n.Cloned && `, `r.ID != "" && `},
	{"HQ saves that a node is cloned", "hq/tracker/account.go", "n.cloned || len(p.clones)", "len(p.clones)"},
	{"a late message is no sign of a clone", "account/boots.go", "heard.alive >= other.first && other.alive >= heard.first", "heard.first < other.first && now > other.first"},
	{"silence blocks a wave", "hq/tracker/step.go", "case a.blocked > 0:", "case len(a.others) > 0:"},
}

func TestEachRuleIsNeeded(t *testing.T) {
	for _, m := range slices.Concat(mutants, variantMutants, renewalMutants, steeringMutants, withdrawalMutants, keyMutants, lineMutants, releaseMutants, coldStartMutants, rewindMutants, revocationMutants, orderMutants, replicaMutants, trayMutants, planEpochMutants, busyPlantMutants, keeperMutants, slices.Collect(maps.Keys(scenarioOf)), slices.Collect(maps.Keys(directTestOf))) {
		t.Run(m.rule, func(t *testing.T) {
			t.Parallel()
			original, err := filepath.Abs(filepath.Join("../..", m.file))
			if err != nil {
				t.Fatal(err)
			}
			source, err := os.ReadFile(original)
			if n := strings.Count(string(source), m.from); err != nil || n != 1 {
				t.Fatalf("%s has %q %d times, not once (%v)", m.file, m.from, n, err)
			}
			changed, overlay := filepath.Join(t.TempDir(), "mutant.go"), filepath.Join(t.TempDir(), "overlay.json")
			replace, _ := json.Marshal(map[string]any{"Replace": map[string]string{original: changed}})
			for path, data := range map[string][]byte{changed: []byte(strings.Replace(string(source), m.from, m.to, 1)), overlay: replace} {
				if err := os.WriteFile(path, data, 0o600); err != nil {
					t.Fatal(err)
				}
			}
			run := []string{"-run", "TestSchedules", ".", "-schedules", "20000", "-breaches", "1"}
			if slices.Contains(lineMutants, m) {
				run = []string{"-run", "TestLines", ".", "-breaches", "1", "-line-seeds", "1"}
			}
			if slices.Contains(steeringMutants, m) {
				run = []string{"-run", "TestSteering", ".", "-steering-schedules", "1000", "-breaches", "1"}
			}
			if slices.Contains(variantMutants, m) {
				run = []string{"-run", "TestVariantsThroughFaults", ".", "-schedules", "2000", "-breaches", "1"}
			}
			if slices.Contains(keyMutants, m) {
				run = []string{"-run", "TestNoOrderOfEvents", "."}
			}
			if slices.Contains(rewindMutants, m) {
				run = []string{"-run", "TestCatchingUp", ".", "-disasters", "5000"}
			}
			if slices.Contains(revocationMutants, m) {
				run = []string{"-run", "TestRevocationsThroughDisasters", ".", "-revocations", "1000"}
			}
			if slices.Contains(releaseMutants, m) {
				run = []string{"-run", "TestReleases", ".", "-release-schedules", "3000", "-breaches", "1"}
			}
			if slices.Contains(replicaMutants, m) {
				run = []string{"-run", "TestReplicas", ".", "-schedules", "2000"}
			}
			if slices.Contains(trayMutants, m) {
				run = []string{"-run", "TestRepeatingTrays", ".", "-tray-schedules", "100", "-breaches", "1"}
			}
			if slices.Contains(keeperMutants, m) {
				run = []string{"-run", "TestHQLosesNoChange", ".", "-breaches", "1"}
			}
			if slices.Contains(busyPlantMutants, m) {
				run = []string{"-run", "TestANodeGetsALease", ".", "-breaches", "1"}
			}
			if scenario := scenarioOf[m]; scenario != "" {
				run = []string{"-run", "TestChangeovers/" + scenario, ".", "-line-seeds", "1"}
			}
			caught := `breach in .*`
			if name := directTestOf[m]; name != "" {
				run, caught = []string{"-run", name, filepath.Dir(original)}, "--- FAIL: "+name
			}
			test := func(flags ...string) (out, breach []byte) {
				out, err := exec.Command("go", slices.Concat([]string{"test", "-vet=off", "-timeout", "60m", "-overlay", overlay}, run, flags)...).CombinedOutput()
				return fmt.Appendln(out, err), regexp.MustCompile(caught).Find(out)
			}
			out, breach := test()
			if breach == nil && slices.Contains(lineMutants, m) {
				out, breach = test("-line-seeds", "6") // most need only one
			}
			if breach == nil {
				t.Fatalf("no schedule missed the rule:\n%s", out)
			}
			t.Logf("%s", breach)
		})
	}
}
