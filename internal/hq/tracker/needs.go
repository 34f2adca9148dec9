package tracker

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// maxLinesNamed is enough for every line of a large plant.
const maxLinesNamed = 50

// Unmet is what the fleet lacks of a model's needs.
type Unmet struct {
	// Refusal is set if some node is known to be unable to judge its line's parts with the model.
	Refusal  error
	Warnings []string
}

// Unmet compares what a rollout's model needs with what its nodes last reported. It leaves the file's own faults to Prepare.
func (t *Tracker) Unmet(s *rollout.State, spec rollout.Spec) (unmet Unmet) {
	t.follow(s)
	v, needs := spec.Version, s.Models[spec.Version].Needs
	if absent := slices.DeleteFunc(slices.Clone(needs.Thresholds), s.Fleet.Has); len(absent) > 0 {
		unmet.Warnings = append(unmet.Warnings, fmt.Sprintf("%s has a threshold for %s, which the fleet does not list", v, prose.Some(absent)))
	}
	targets, begun := s.Targets[v]
	if !begun {
		var err error
		if _, targets, err = s.Prepare(spec); err != nil {
			return unmet
		}
	}
	reported, unheard := t.nodesOn(s.Fleet, func(line fleet.Line) bool {
		_, reached := targets.Lines[line.ID]
		return reached
	})
	t.checkPrograms(&unmet, s, s.Fleet, v, reported, unheard, ", or list those lines under except")
	if begun { // the answer to the first request may have been lost
		return Unmet{Warnings: unmet.Warnings}
	}
	unmet.Refusal = cmp.Or(unmet.Refusal, t.checkSlots(s, v, targets))
	return unmet
}

// cannotRun warns of the nodes that lack a program which the version needs, on the chosen lines of a roster. It is for a
// version that comes without a rollout: to lines that have none, or in a rollback, which nothing may hold up.
func (t *Tracker) cannotRun(s *rollout.State, v plan.Version, roster *fleet.File, chosen func(fleet.LineID) bool) []string {
	needs := s.Models[v].Needs
	if needs.Runner == "" && !needs.JPEGHelper && needs.Level() == 0 {
		return nil
	}
	reported, unheard := t.nodesOn(roster, func(line fleet.Line) bool {
		return chosen(line.ID) && needs.Tags.Fits(line.Tags) && line.Lists(s.NameOf(v))
	})
	var unmet Unmet
	t.checkPrograms(&unmet, s, roster, v, reported, unheard, "")
	if unmet.Refusal != nil {
		return append(unmet.Warnings, strings.TrimPrefix(unmet.Refusal.Error(), rollout.ErrRefused.Error()+": "))
	}
	return unmet.Warnings
}

// nodesOn sorts the chosen lines' nodes that are not in maintenance by whether this leader has heard them.
func (t *Tracker) nodesOn(roster *fleet.File, chosen func(fleet.Line) bool) (reported, unheard []fleet.NodeID) {
	for line := range roster.Lines(fleet.Everything) {
		if !chosen(line) {
			continue
		}
		for _, n := range line.Nodes {
			switch {
			case n.Maintenance:
			case t.node(n.ID).taken == never:
				unheard = append(unheard, n.ID)
			default:
				reported = append(reported, n.ID)
			}
		}
	}
	return reported, unheard
}

// CannotRunInitial is cannotRun for the lines to which a fleet file gives their first version.
func (t *Tracker) CannotRunInitial(s *rollout.State, c rollout.ApplyFleet) (warnings []string) {
	for _, v := range c.AllInitials() {
		bare := func(line fleet.LineID) bool { return len(s.Releases(s.NameOf(v).On(line))) == 0 }
		warnings = append(warnings, t.cannotRun(s, v, c.File, bare)...)
	}
	return warnings
}

// CannotRunTo is cannotRun for the lines whose newest good version is the one that a rollback names.
// after is the state with that rollback.
func (t *Tracker) CannotRunTo(after *rollout.State, to plan.Version) []string {
	return t.cannotRun(after, to, after.Fleet, func(line fleet.LineID) bool {
		good := after.Fallbacks(after.NameOf(to).On(line))
		return len(good) > 0 && good[0].Version == to
	})
}

// checkPrograms ends each remedy with otherwise.
func (t *Tracker) checkPrograms(unmet *Unmet, s *rollout.State, roster *fleet.File, v plan.Version, reported, unheard []fleet.NodeID, otherwise string) {
	needs := s.Models[v].Needs
	onHost := slices.ContainsFunc(needs.Each(), func(v api.VariantNeeds) bool { return v.Runner != "" })
	if len(unheard) > 0 && (onHost || needs.JPEGHelper) {
		unmet.Warnings = append(unmet.Warnings, fmt.Sprintf("HQ has no report from %s, and cannot tell whether they have the programs that %s needs", prose.Some(unheard), v))
	}
	nodes := byVariant(needs, roster, reported)
	for _, variant := range needs.Each() {
		if variant.Runner != "" {
			t.checkRunner(unmet, v, variant.Runner, nodes[variant.Name], otherwise)
		}
		if variant.Bundled.Exists() {
			t.checkArchs(unmet, v, variant.Bundled, nodes[variant.Name], otherwise)
		}
	}
	if unfit := nodes[""]; len(needs.Variants) > 0 && len(unfit) > 0 {
		unmet.Warnings = append(unmet.Warnings, rollout.UnfitWords(s, v, unfit))
	}
	if needs.JPEGHelper {
		t.checkJPEG(unmet, v, reported, otherwise)
	}
	unmet.Refusal = cmp.Or(t.checkLevels(v, needs, reported, otherwise), unmet.Refusal)
}

// checkLevels refuses a version that an earlier release's node would fail to load, or whose files its agent would not fetch.
func (t *Tracker) checkLevels(v plan.Version, needs api.ModelNeeds, nodes []fleet.NodeID, otherwise string) error {
	var old []string
	for i, id := range nodes {
		if i == 0 || id.Plant() != nodes[i-1].Plant() {
			for _, g := range t.plant(id.Plant()).agents {
				if g.Level < needs.Level() {
					old = append(old, fmt.Sprint(id.Plant(), "/site/", g.number))
				}
			}
		}
		if t.node(id).Level < needs.Level() {
			old = append(old, string(id))
		}
	}
	if len(old) == 0 {
		return nil
	}
	return fmt.Errorf("%w: %s has a runner or variants, which need release 6, and an earlier one runs on %s: upgrade there first%s",
		rollout.ErrRefused, v, prose.Some(old), otherwise)
}

// TooOldForInitial is checkLevels for the lines to which a fleet file gives their first version.
func (t *Tracker) TooOldForInitial(s *rollout.State, c rollout.ApplyFleet) (err error) {
	for _, v := range c.AllInitials() {
		needs := s.Models[v].Needs
		reported, _ := t.nodesOn(c.File, func(line fleet.Line) bool {
			return needs.Level() > 0 && needs.Tags.Fits(line.Tags) && line.Lists(s.NameOf(v)) && len(s.Releases(s.NameOf(v).On(line.ID))) == 0
		})
		err = cmp.Or(err, t.checkLevels(v, needs, reported, ""))
	}
	return err
}

// checkArchs only warns, as checkRunner does.
func (t *Tracker) checkArchs(unmet *Unmet, v plan.Version, runner api.BundledRunner, nodes []fleet.NodeID, otherwise string) {
	for _, arch := range health.Archs {
		lacking := slices.DeleteFunc(slices.Clone(nodes), func(id fleet.NodeID) bool { return t.node(id).vitals.Arch != arch })
		if len(lacking) > 0 && !slices.Contains(runner.Archs, arch) {
			unmet.Warnings = append(unmet.Warnings, fmt.Sprintf("%s cannot run on %s, since its runner has no program for %s: publish it with one that has%s",
				v, prose.List(lacking, maxLinesNamed), arch, otherwise))
		}
	}
}

// checkRunner only warns: a load that fails is safe, and leaves the line with its version.
func (t *Tracker) checkRunner(unmet *Unmet, v plan.Version, runner string, nodes []fleet.NodeID, otherwise string) {
	var lacking []fleet.NodeID
	var lines []fleet.LineID
	for _, id := range nodes {
		if !t.node(id).Runners.Has(runner) {
			lacking = append(lacking, id)
			lines = append(lines, id.Line())
		}
	}
	if len(lacking) == 0 {
		return
	}
	lines = slices.Compact(lines)
	program := "kestrel-" + strings.Replace(runner, "/", " with the provider ", 1)
	unmet.Warnings = append(unmet.Warnings, fmt.Sprintf("%s cannot run on %s: %s. It needs a working %s, which is missing on %s: "+
		"install it there%s", v, prose.Count(len(lines), "line"), prose.List(lines, maxLinesNamed), program, prose.Some(lacking), otherwise))
}

func (t *Tracker) checkJPEG(unmet *Unmet, v plan.Version, reported []fleet.NodeID, otherwise string) {
	nodes := map[health.JPEG][]fleet.NodeID{}
	for _, id := range reported {
		state := t.node(id).JPEG
		nodes[state] = append(nodes[state], id)
	}
	if missing := nodes[health.JPEGMissing]; len(missing) > 0 {
		unmet.Warnings = append(unmet.Warnings, fmt.Sprintf(
			"kestrel-jpeg is missing on %s: %s will judge no JPEG frame there, though none has come so far", prose.Some(missing), v))
	}
	if needed := nodes[health.JPEGNeeded]; len(needed) > 0 {
		unmet.Refusal = fmt.Errorf("%w: %s needs kestrel-jpeg for the JPEG frames that stations send, and it is missing on %s: "+
			"install it there%s", rollout.ErrRefused, v, prose.Some(needed), otherwise)
	}
}
