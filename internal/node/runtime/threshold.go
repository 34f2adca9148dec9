package runtime

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/yamlfile"
)

// thresholds has one for each class, or one in all for a model without classes. A score equal to it rejects.
type thresholds []float32

const (
	// otherClasses stands for the classes that a threshold by class does not name.
	otherClasses = "*"
	// maxOverrides allows one for each line of a large fleet.
	maxOverrides = 10_000
)

// never is the threshold of a class that is no defect, such as the background. No score is taken from such a class.
var never = float32(math.Inf(1))

// thresholdOverride changes thresholds in a plant or on a line.
type thresholdOverride struct {
	scope fleet.Scope
	// changes has NaN for a class that it leaves alone.
	changes thresholds
	// unnamed says of each class whether it falls under the one number for all the classes that the override does not name.
	unnamed []bool
	at      yamlfile.Position
}

func (o *output) thresholdField() string {
	if o.below {
		return "reject_below"
	}
	return "reject_above"
}

// readThresholds reads a number, or one for each class. For an override, base has the model's own.
func (o *output) readThresholds(v yamlfile.Value, base thresholds) thresholds {
	t := slices.Repeat(thresholds{float32(math.NaN())}, max(1, len(o.classes)))
	setOthers := func(threshold float32) {
		for i := range t {
			// A line's "0.4 for all" must not turn the background into a defect.
			if isNaN(t[i]) && (base == nil || base[i] != never) {
				t[i] = threshold
			}
		}
	}
	if v.IsScalar() || o.classes == nil || o.below {
		setOthers(o.readThreshold(v))
		return t
	}
	others := float32(math.NaN())
	for _, e := range v.Entries() {
		threshold := never
		if !e.Value.Is("never") {
			threshold = o.readThreshold(e.Value)
		}
		if i := slices.Index(o.classes, e.Key); i >= 0 {
			t[i] = threshold
		} else if e.Key == otherClasses {
			others = threshold
		} else {
			e.Value.Failf("there is no class %.80q; the classes are %.300s", e.Key, strings.Join(o.classes, ", "))
		}
	}
	setOthers(others)
	if i := slices.IndexFunc(t, isNaN); i >= 0 && base == nil {
		v.Failf(`the class %q has no threshold; give it a number or "never", or give %q for all the others`, o.classes[i], otherClasses)
	}
	if !slices.ContainsFunc(t, func(threshold float32) bool { return !isNaN(threshold) }) {
		v.Failf("give a threshold for at least one class")
	}
	merged := slices.Clone(t)
	if base != nil {
		merged = base.with(t)
	}
	if slices.Min(merged) == never {
		v.Failf("no class could ever reject a part")
	}
	return t
}

func (t thresholds) with(changes thresholds) thresholds {
	changed := slices.Clone(t)
	for class, threshold := range changes {
		if !isNaN(threshold) {
			changed[class] = threshold
		}
	}
	return changed
}

func (o *output) readThreshold(v yamlfile.Value) float32 {
	threshold := float32Of(v, 0, "a number", nil)
	if kind := cmp.Or(o.layout, o.activation); kind != "none" && (threshold <= 0 || threshold >= 1) {
		v.Failf("a score after %s lies between 0 and 1, so a threshold of %v would give every part the same verdict", kind, threshold)
	}
	return threshold
}

func (o *output) readOverrides(v yamlfile.Value) (overrides []thresholdOverride) {
	items := v.List()
	if len(items) > maxOverrides || len(items)*len(o.classes) > 100*maxOverrides {
		v.Failf("there are more overrides than the limit of %d, or of %d in all for their classes", maxOverrides, 100*maxOverrides)
		return nil
	}
	seen := fleet.Scopes{}
	for _, item := range items {
		f := item.Fields("scope", o.thresholdField())
		scope, err := fleet.ParseScope(f["scope"].Required().Text(""))
		// Line mates must give a part the same verdict.
		if err != nil || scope == fleet.Everything || scope.Kind() == "node" {
			f["scope"].Failf(`scope must be "PLANT" or "PLANT/LINE"`)
		}
		if seen[scope] {
			f["scope"].Failf("%s has two overrides", scope)
		}
		seen[scope] = true
		given := f[o.thresholdField()].Required()
		override := thresholdOverride{scope: scope, changes: o.readThresholds(given, o.thresholds), at: item.Position()}
		named := map[string]bool{otherClasses: given.IsScalar()}
		if !given.IsScalar() {
			for _, e := range given.Entries() {
				named[e.Key] = true
			}
		}
		override.unnamed = make([]bool, len(override.changes))
		for class, name := range o.classes {
			override.unnamed[class] = named[otherClasses] && !named[name]
		}
		overrides = append(overrides, override)
	}
	return overrides
}

// thresholdsOn applies the override of the node's plant, and then that of its line.
func (o *output) thresholdsOn(node fleet.NodeID, overrides []thresholdOverride) thresholds {
	t := o.thresholds
	for _, scope := range []fleet.Scope{fleet.Scope(node.Line().Plant()), fleet.Scope(node.Line())} {
		i := slices.IndexFunc(overrides, func(override thresholdOverride) bool { return override.scope == scope })
		if i >= 0 {
			t = t.with(overrides[i].changes)
		}
	}
	return t
}

func isNaN(x float32) bool { return math.IsNaN(float64(x)) }
