package fleet

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"kestrel/internal/platform/prose"
	"kestrel/internal/platform/yamlfile"
)

// Diff says in plain words how next differs from f, one change a line. It is empty only if they are the same.
func (f *File) Diff(next *File) []string {
	diff := diffEach(f.Plants, next.Plants, "the fleet", "plant",
		func(p Plant) string { return string(p.ID) }, diffPlant)
	diff = changed(diff, "health_max_age", yamlfile.FormatDuration(f.Settings.HealthMaxAge), yamlfile.FormatDuration(next.Settings.HealthMaxAge))
	diff = changed(diff, "verdict_deadline", f.Settings.VerdictDeadline, next.Settings.VerdictDeadline)
	diff = changed(diff, "min_serving_per_line", f.Settings.MinServing, next.Settings.MinServing)
	diff = changed(diff, "max_unavailable_per_line", f.Settings.MaxUnavailable, next.Settings.MaxUnavailable)
	diff = changed(diff, "uplink_cap", f.Settings.UplinkCap, next.Settings.UplinkCap)
	diff = changed(diff, "two_people", f.Settings.TwoPeople, next.Settings.TwoPeople)
	if !maps.Equal(f.LinkRates, next.LinkRates) {
		diff = append(diff, "change the plants' link_rate")
	}
	return diff
}

func diffPlant(old, next Plant) []string {
	diff := diffEach(old.Lines, next.Lines, string(old.ID), "line", func(l Line) string { return string(l.ID) }, diffLine)
	diff = changed(diff, string(old.ID)+" name", fmt.Sprintf("%q", old.Name), fmt.Sprintf("%q", next.Name))
	diff = changed(diff, string(old.ID)+" sends labels", !old.NoLabels, !next.NoLabels)
	diff = changed(diff, string(old.ID)+" retention", yamlfile.FormatDuration(old.Retention), yamlfile.FormatDuration(next.Retention))
	diff = changed(diff, string(old.ID)+" references", old.References.String(), next.References.String())
	diff = changed(diff, string(old.ID)+" windows", old.Calendar.String(), next.Calendar.String())
	diff = changed(diff, string(old.ID)+" link_cap", old.LinkCap, next.LinkCap)
	diff = changed(diff, string(old.ID)+" lan_cap", old.LANCap, next.LANCap)
	diff = changed(diff, string(old.ID)+" classes", fmt.Sprintf("%q", old.Classes), fmt.Sprintf("%q", next.Classes))
	diff = changed(diff, string(old.ID)+" models of classes", old.describeClassModels(), next.describeClassModels())
	if len(diff) == 0 && !old.Equal(next.Site) {
		diff = append(diff, fmt.Sprintf("change the settings of %s", old.ID))
	}
	return diff
}

func diffLine(old, next Line) []string {
	diff := diffEach(old.Nodes, next.Nodes, string(old.ID), "node", func(n Node) string { return string(n.ID) }, diffNode)
	diff = append(diff, diffNames(old, next)...)
	diff = changed(diff, string(old.ID)+" spare_bytes", old.Cameras.TrailingBytes, next.Cameras.TrailingBytes)
	diff = changed(diff, string(old.ID)+" white_is_zero", old.Cameras.WhiteIsZero, next.Cameras.WhiteIsZero)
	diff = changed(diff, string(old.ID)+" views", old.Cameras.viewsText(), next.Cameras.viewsText())
	diff = changed(diff, string(old.ID)+" ids_come_round", old.Cameras.IDsComeRound, next.Cameras.IDsComeRound)
	return changed(diff, string(old.ID)+" tags", old.Tags.String(), next.Tags.String())
}

// diffNames counts most of the names that a line gains. It spells out all that it loses, since their stations get no more verdicts.
func diffNames(old, next Line) (diff []string) {
	onlyIn := func(line, other Line) []string {
		return Spell(slices.DeleteFunc(slices.Clone(line.Names()), other.Lists))
	}
	if added := onlyIn(next, old); len(added) > 0 {
		diff = append(diff, fmt.Sprintf("add %s on %s: %s", prose.Count(len(added), "model"), old.ID, prose.Some(added)))
	}
	if removed := onlyIn(old, next); len(removed) > 0 {
		diff = append(diff, fmt.Sprintf("remove %s on %s: %s", prose.Count(len(removed), "model"), old.ID, strings.Join(removed, ", ")))
	}
	if diff == nil && !slices.Equal(old.Names(), next.Names()) {
		diff = append(diff, fmt.Sprintf("reorder the models of %s", old.ID))
	}
	return diff
}

func diffNode(old, next Node) []string {
	if old.Equal(next) {
		return nil
	}
	diff := changed(nil, string(old.ID)+" maintenance", old.Maintenance, next.Maintenance)
	diff = changed(diff, string(old.ID)+" tags", old.Tags.String(), next.Tags.String())
	if old.Slots != next.Slots {
		return changed(diff, string(old.ID)+" slots", old.Budget(), next.Budget())
	}
	return changed(diff, string(old.ID)+" has one slot", old.OneSlot, next.OneSlot)
}

func changed[T comparable](diff []string, what string, old, next T) []string {
	if old == next {
		return diff
	}
	return append(diff, fmt.Sprintf("change %s: %v -> %v", what, old, next))
}

// diffEach matches two lists by id, and compares the items that both have.
func diffEach[T any](old, next []T, parent, kind string, id func(T) string, compare func(old, next T) []string) []string {
	places := make(map[string]int, len(old))
	for i, item := range old {
		places[id(item)] = i
	}
	var diff []string
	var kept []int
	for _, item := range next {
		if i, ok := places[id(item)]; ok {
			diff, kept = append(diff, compare(old[i], item)...), append(kept, i)
			delete(places, id(item))
		} else {
			diff = append(diff, fmt.Sprintf("add %s %s", kind, id(item)))
		}
	}
	for _, i := range slices.Sorted(maps.Values(places)) {
		diff = append(diff, fmt.Sprintf("remove %s %s", kind, id(old[i])))
	}
	if !slices.IsSorted(kept) {
		diff = append(diff, fmt.Sprintf("reorder the %ss of %s", kind, parent))
	}
	return diff
}
