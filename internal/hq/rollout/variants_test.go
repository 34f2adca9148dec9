package rollout

import (
	"crypto/sha256"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// withVariants publishes a version with a variant for each value of the tag hw. The one named "any" has no tags.
func withVariants(v plan.Version, names ...string) PublishChecked {
	c := PublishChecked{Publish: publish(v)}
	for _, name := range names {
		files := sha256.Sum256([]byte(string(v) + name))
		variant := api.VariantNeeds{Name: plan.VariantName(name), Model: plan.Model{Digest: files, Size: 1}, Weights: files}
		if name != "any" {
			variant.Tags = fleet.TagFilter{"hw": {name}}
		}
		c.Needs.Variants = append(c.Needs.Variants, variant)
	}
	return c
}

// withNode replaces the last node of a grid with n6, which has those fields.
func withNode(roster, fields string) string {
	i := strings.LastIndex(roster, "nodes: 5")
	return roster[:i] + "nodes: [n1, n2, n3, n4, {id: n6, " + fields + "}]" + roster[i+len("nodes: 5"):]
}

const orin = "tags: {hw: orin}"

func wantBases(t *testing.T, s *State, v plan.Version, orin, other api.VariantBasis) {
	t.Helper()
	variants := DescribeVariants(s, v)
	if variants[0].Basis != orin || variants[1].Basis != other {
		t.Fatalf("the variants are %+v, want the bases %q and %q", variants, orin, other)
	}
	for _, plant := range s.Fleet.Plants {
		if listed := s.Plan(plant.ID).Variants[v]; listed != nil && (listed[0].Passed != (orin != "") || listed[1].Passed != (other != "")) {
			t.Fatalf("the plan of %s has %+v", plant.ID, listed)
		}
	}
}

func passWave(t *testing.T, s *State) *State {
	t.Helper()
	return commit(t, s, judgement(s, "v3", gate.Advance))
}

func TestTheCanariesAndTheirShadowCoverEachVariantAndEachPassesOnItsOwnParts(t *testing.T) {
	s := commit(t, founded(t, withNode(grid(4, 8), orin)), withVariants("v3", "orin", "any"), start(t, "version: v3"))
	r := s.Rollouts["v3"]
	if canaries := r.Spec.Waves[0].On; len(canaries) != canaryLines+1 || !slices.Contains(s.Targets["v3"].Required[0], "p4/l8/n6") {
		t.Fatalf("the canaries are %v, with the nodes %v", canaries, s.Targets["v3"].Required[0])
	}
	s = passWave(t, s)
	awaits := func(want string) {
		t.Helper()
		if got := s.GateInput(s.Rollouts["v3"]).VariantsAwaited; !strings.Contains(got, want) || want == "" && got != "" {
			t.Fatalf("the wave waits since %q, want %q", got, want)
		}
	}
	s = commit(t, s, PassVariant{"v3", "any", "p1"}, PassVariant{"v3", "orin", "p1"}, PassVariant{"v3", "other", "p4"})
	wantBases(t, s, "v3", "", api.VariantPassed)
	awaits("the variant orin")
	s = commit(t, s, PassVariant{"v3", "orin", "p4"})
	wantBases(t, s, "v3", api.VariantPassed, api.VariantPassed)
	awaits("")
	for _, line := range s.GateInput(s.Rollouts["v3"]).Lines {
		if line.OwesVariants != (line.ID == "p4/l8") {
			t.Errorf("the gate has %+v", line)
		}
	}
}

func TestAVariantThatNoCanaryCanCompareWaitsForAPerson(t *testing.T) {
	for name, roster := range map[string]string{
		"one slot":  withNode(grid(2, 2), orin+", slots: 1"),
		"no labels": strings.Replace(withNode(grid(2, 2), orin), "- id: p2\n", "- id: p2\n  labels: none\n", 1),
	} {
		t.Run(name, func(t *testing.T) {
			s, result, err := commit(t, founded(t, roster), withVariants("v3", "orin", "any")).Enact(request(start(t, "version: v3")))
			if err != nil || !strings.Contains(strings.Join(result.Details, "\n"), "the variant orin") {
				t.Fatalf("the start says %q, %v", result.Details, err)
			}
			s = commit(t, passWave(t, s), PassVariant{"v3", "any", "p1"})
			wantError(t, s, judgement(s, "v3", gate.Advance), ErrRefused, "may not advance")
			wantBases(t, s, "v3", "", api.VariantPassed)
			s = passWave(t, commit(t, s, Approve{"v3"}))
			wantBases(t, s, "v3", api.VariantWaived, api.VariantPassed)
		})
	}
}

func TestAWaiverOrAFirstWaveCoversOnlyTheVariantsThatThenServe(t *testing.T) {
	s := commit(t, founded(t, withNode(grid(2, 2), orin)), withVariants("v3", "orin", "any"))
	s = commit(t, s, start(t, "{version: v3, waves: [{on: p1/l1}, {on: p2, shadow: true}, {on: '*'}]}"))
	wantBases(t, s, "v3", "", api.VariantWaived)
	s = passWave(t, commit(t, s, Advance{Version: "v3"}))
	wantBases(t, s, "v3", "", api.VariantWaived)
	s = passWave(t, commit(t, s, Advance{Version: "v3"}))
	wantBases(t, s, "v3", api.VariantWaived, api.VariantWaived)
}

func TestNoCommandLeavesANodeWithoutAVariant(t *testing.T) {
	tagged := strings.ReplaceAll(grid(1, 2), "  lines:", "  tags: {hw: x86}\n  lines:")
	odd := withNode(tagged, "tags: {hw: riscv}")
	v3 := withVariants("v3", "orin", "x86")
	wantError(t, commit(t, founded(t, odd), v3), start(t, "version: v3"), ErrRefused, "no variant of v3 fits p1/l2/n6")
	wantError(t, commit(t, New("test", plan.Digest{1}), v3), ApplyFleet{File: fleetFile(t, odd), Initial: "v3"}, ErrRefused, "fits p1/l2/n6")
	s := commit(t, founded(t, tagged), v3, start(t, "version: v3"))
	wantError(t, s, ApplyFleet{File: fleetFile(t, odd), Retire: everything}, ErrRefused, "fits p1/l2/n6")
	commit(t, s, ApplyFleet{File: fleetFile(t, withNode(tagged, "tags: {hw: riscv}, maintenance: true")), Retire: everything})

	// Nothing holds a rollback up, and the node that it leaves behind holds up no fleet file.
	s = commit(t, founded(t, odd), v3, Rollback{Version: "v1", To: "v3"})
	wantBases(t, s, "v3", "", "")
	commit(t, s, ApplyFleet{File: fleetFile(t, odd+"  - {id: l3, nodes: 2}\n")})
}

func TestASpareOfAnotherKindMarksItsVerdictsUntilItsVariantHasPassed(t *testing.T) {
	s := commit(t, New("test", plan.Digest{1}), withVariants("v1", "orin", "any"), ApplyFleet{File: fleetFile(t, grid(1, 1)), Initial: "v1"})
	s = commit(t, s, ApplyFleet{File: fleetFile(t, withNode(grid(1, 1), orin)), Initial: "v1", Retire: everything})
	wantBases(t, s, "v1", "", api.VariantInitial)
	wantBases(t, commit(t, s, PassVariant{"v1", "orin", "p1"}), "v1", api.VariantPassed, api.VariantInitial)
}

func TestAHoldAndItsLiftAreForAllVariantsAndPassNone(t *testing.T) {
	s := shipWithout(t, commit(t, founded(t, grid(1, 1)), withVariants("v3", "orin", "any")), "v3")
	s = commit(t, s, ApplyFleet{File: fleetFile(t, withNode(grid(1, 1), orin)), Retire: everything})
	s = commit(t, s, HoldFleet{Release: s.Rollouts["v3"].Release, Seq: s.Seq})
	line := fleet.TrackID{Line: "p1/l1"}
	if got := s.serves(line); got != "v1" {
		t.Fatalf("under the hold the line serves %q", got)
	}
	s = commit(t, s, Lift{Version: "v3", Scope: fleet.Everything})
	if got := s.serves(line); got != "v3" {
		t.Fatalf("after the lift the line serves %q", got)
	}
	wantBases(t, s, "v3", "", api.VariantWaived)
}

func TestARestoreKeepsAVersionsVariantsAndLosesTheirPasses(t *testing.T) {
	before := founded(t, withNode(grid(1, 1), orin))
	s := restoreOver(t, before, commit(t, before, withVariants("v3", "orin", "any"), PassVariant{"v3", "orin", "p1"}))
	wantBases(t, s, "v3", "", "")
	variant := s.Models["v3"].Needs.Variants[0].Model
	if whole, name := VariantOrigin(s, variant.Digest); whole != s.Models["v3"].Digest || name != "orin" {
		t.Errorf("the variant derives from %s as %q", whole, name)
	}
	if slices.Contains(s.Keep(), variant) || !slices.Contains(s.KeepUnordered(), variant) {
		t.Error("a backup holds the variant, or a replica does not")
	}
}

func TestARollbackNamesTheVersionsThatShareItsRunnerOrAVariantsWeights(t *testing.T) {
	v5, v6 := withVariants("v5", "orin", "any"), withVariants("v6", "orin", "any")
	v5.Needs.Weights, v6.Needs.Variants[1].Weights = plan.Digest{5}, v5.Needs.Variants[1].Weights
	s := commit(t, founded(t, grid(1, 1)), allowORT, withRunner("v3"), withRunner("v4"), v5, v6)
	for v, want := range map[plan.Version]string{"v3": "the runner ort is also in v4", "v5": "v6 shares the weights of a variant"} {
		next, result, err := s.Enact(request(Rollback{Version: v}))
		if err != nil || len(next.Withdrawn) != 1 || !strings.Contains(strings.Join(result.Details, "\n"), want) {
			t.Errorf("the rollback of %s says %q, %v", v, result.Details, err)
		}
	}
}

// drawVariants returns the commands about runners and variants. They publish v5 with variants, and retag a node.
func drawVariants(t *rapid.T, v plan.Version, plant fleet.PlantID, roster string) []Command {
	v5 := withVariants("v5", "orin", "xeon", "any")
	if rapid.Bool().Draw(t, "brings a runner") {
		v5.Needs.Variants[0].Bundled.Digest = allowORT.Digest
	}
	hw := rapid.SampledFrom([]string{orin, orin + ", slots: 1", "tags: {hw: xeon}"}).Draw(t, "spare")
	variant := rapid.SampledFrom([]plan.VariantName{"orin", "xeon", "any"}).Draw(t, "variant")
	return []Command{v5, allowORT, ForbidRunner{allowORT.Name}, PassVariant{v, variant, plant}, ApplyFleet{File: fleetFile(t, withNode(roster, hw)), Initial: v, Retire: everything}}
}

// checkVariants checks that only a pass or a person gives a variant its basis, and that no runner comes in without an allowance.
func checkVariants(t *rapid.T, before *State, c Command, after *State) {
	if _, restores := c.(Open); restores {
		return
	}
	for v, m := range after.Models {
		if _, known := before.Models[v]; !known && m.Needs.Brings(allowORT.Digest) && !before.Runners[allowORT.Name].Allowed {
			t.Fatalf("%T has published %s, whose runner is not allowed", c, v)
		}
		for name, basis := range m.Bases {
			pass, _ := c.(PassVariant)
			apply, _ := c.(ApplyFleet)
			r := after.Rollouts[v]
			byPerson := r != nil && (r.Approved > 0 || len(r.WaivedWaves) > 0 || !r.Spec.Waves[0].Shadow)
			due := map[api.VariantBasis]bool{
				api.VariantPassed: pass.Version == v && pass.Variant == name, api.VariantInitial: apply.Initial == v, api.VariantWaived: byPerson,
			}
			if before.Models[v].Bases[name] != basis && !due[basis] {
				t.Fatalf("%T gives the variant %s of %s the basis %q", c, name, v, basis)
			}
		}
	}
	for _, plant := range after.Fleet.Plants {
		p := after.Plan(plant.ID)
		for v := range p.Models {
			if len(p.Variants[v]) != len(after.Models[v].Needs.Variants) {
				t.Fatalf("the plan of %s has the variants %v of %s", plant.ID, p.Variants[v], v)
			}
		}
	}
}
