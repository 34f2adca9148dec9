//go:build mutants

package sim

var planEpochMutants = []mutant{
	{"a rollout touches the plants whose plans it alters", "hq/rollout/touched.go", "r.isHeld(plant) || r.differs(plant)", "r.isHeld(plant)"},
	{"a field that is not weighed touches every plant", "hq/rollout/touched.go", "r.everywhere || !isEmpty(reflect.ValueOf(p))", "r.everywhere"},
	{"a token touches its plant", "hq/rollout/touched.go", "		add(token.Plant)\n", "		_ = token\n"},
	{"a plant keeps its epoch through other plants' changes", "hq/rollout/plan_epochs.go", "overlay(e.Later, later)", "later"},
	{"a changed name's section is made anew", "hq/rollout/packing.go", "revisions.names[name] > last.latest", "false"},
	{"a withdrawal changes its name's section", "hq/rollout/revisions.go", "addVersions(r, take(&p.Withdrawn))", "p.Withdrawn = nil"},
	{"a change of the plant makes every section anew", "hq/rollout/packing.go", " && last.revision.whole == next.revision.whole", ""},
}

// TestANodeGetsALeaseWhileTheEpochOutrunsItsPlantsLink catches these.
var busyPlantMutants = []mutant{
	{"a lease is for the plant's epoch, not the fleet's", "hq/rollout/plan_epochs.go", "max(PlanEpoch(s, plant), min(has, s.Epoch))", "s.Epoch"},
	{"a plan that another replica has dated later is confirmed", "hq/rollout/plan_epochs.go", "max(PlanEpoch(s, plant), min(has, s.Epoch))", "PlanEpoch(s, plant)"},
	{"a plan that a change has touched is not confirmed", "hq/rollout/plan_epochs.go", "max(PlanEpoch(s, plant), min(has, s.Epoch))", "min(has, s.Epoch)"},
	{"a change that leaves a plan alone does not touch it", "hq/rollout/touched.go", "&Touched{Plants: slices.Sorted(maps.Keys(r.plants))}", "nil"},
}

// TestHQLosesNoChangeThatOnlyItsKeepersHave catches these.
var keeperMutants = []mutant{
	{"HQ opens only once keepers have called", "hq/catchup/catchup.go", "half && len(keepers) == 0", "half"},
	{"two keepers are not enough", "hq/catchup/keepers.go", "len(absent) >= keepersToOpen", "len(absent) >= keepersToOpen-1"},
	{"every plant gets a change that three keepers lack", "hq/catchup/keepers.go", "lacking < keepersToOpen", "lacking <= keepersToOpen"},
	{"a plant's copy has the change behind its plan", "hq/catchup/keepers.go", ">= rollout.PlanEpoch(s, plant)", "> 0"},
}
