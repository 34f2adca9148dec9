package words

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
	"kestrel/internal/platform/yamlfile"
)

// PlanNotes says what the times and numbers in a plan rest on.
func PlanNotes(v api.Preview) []string {
	notes := []string{"The defects that a wave needs are labelled ones, for a candidate as good as the baseline."}
	if r := v.References; r.Defects > 0 {
		notes = append(notes, fmt.Sprintf("%d of %s have reference images enough to rule out a loss on them, which takes about %d defective ones. Every line needs live labels too.",
			r.Lines, prose.Count(r.Of, "line"), r.Defects))
	}
	if left := Left(&v.Left); left != "" {
		notes = append(notes, fmt.Sprintf("All waves take %s once the plants have the model, if the versions disagree on %.0f%% of the defects that either catches.",
			left, 100*v.Left.Disagreement))
	}
	if !v.Measured {
		notes = append(notes, "No rollout has measured the label rates yet. Once this one runs, kestrel rollout explain gives the time.")
	}
	return notes
}

// Left says what a rollout still needs, as far as that is known.
func Left(e *api.Estimate) string {
	var needs []string
	if e != nil && e.Seconds != nil {
		needs = append(needs, Estimate(e.Seconds))
	}
	if e != nil && e.Defects > 0 {
		needs = append(needs, "~"+prose.Count(e.Defects, "labelled defect"))
	}
	return strings.Join(needs, " and ")
}

// DefectsNeeded says how many more labelled defects a wave needs.
func DefectsNeeded(w api.WavePreview) string {
	if w.Defects == 0 {
		return "no more"
	}
	return fmt.Sprintf("~%d", w.Defects)
}

// Setting is one field of a gate, in the notation of a rollout file.
type Setting struct {
	Name  string
	Value any
}

// Gate lists all of a gate's fields.
func Gate(c api.Criteria) []Setting {
	limit := func(x *float64) any {
		if x == nil {
			return "off"
		}
		return *x
	}
	settings := []Setting{
		{"min_soak", yamlfile.FormatDuration(time.Duration(math.Round(c.MinSoak * float64(time.Second))))},
		{"min_labelled_defects", c.MinLabelledDefects},
		{"confidence", c.Confidence},
		{"max_recall_drop", limit(c.MaxRecallDrop)},
		{"min_recall", limit(c.MinRecall)},
		{"max_false_reject_rate", limit(c.MaxFalseRejectRate)},
		{"max_false_reject_rise", limit(c.MaxFalseRejectRise)},
		{"max_late_fraction", limit(c.MaxLateFraction)},
	}
	if c.RelaxWhenScarce {
		return append(settings, Setting{"scarce_defects", "relax"})
	}
	return settings
}

// Limit is one of the gate's rules. Pass and Fail are for the whole wave, and then for one line or plant.
type Limit struct{ Harm, Pass, Fail, Then string }

// Limits lists every limit that a gate applies, including those that follow from the file's.
func Limits(rules []gate.Rule) (limits []Limit) {
	pair := func(wave, stratum float64) string {
		if wave == 0 {
			return "-"
		}
		return fmt.Sprintf("%.3g%% / %.3g%%", 100*wave, 100*stratum)
	}
	for _, r := range rules {
		limits = append(limits, Limit{Harm(r.Criterion), pair(r.Wave.Pass, r.Stratum.Pass), pair(r.Wave.Fail, r.Stratum.Fail), Consequence(r)})
	}
	return limits
}

// DisagreementAlarm describes the disagreement alarm, if the rules come with one.
func DisagreementAlarm(rules []gate.Rule) string {
	if !slices.ContainsFunc(rules, func(r gate.Rule) bool { return r.Criterion == gate.RecallDrop }) {
		return ""
	}
	return fmt.Sprintf("Disagreement alarm, without labels: a line or plant is held on the old version if the new version %s, or %s.",
		plan.GroundPassesRejects.Words(""), plan.GroundExtraRejects.Words(""))
}

// LinkTime is the time that a model takes on the links of plants that are alike.
type LinkTime struct {
	Plants []fleet.Scope
	Time   string
}

// LinkTimes groups the plants by their time.
func LinkTimes(links []api.LinkPreview) (groups []LinkTime) {
	for _, link := range links {
		time := "unknown until a download has taken a few seconds, or the fleet file gives link_rate"
		if link.Rate > 0 {
			time = fmt.Sprintf("%s at %.4g Mbps", Seconds(link.Seconds), float64(link.Rate)/1e6)
			if link.Measured {
				time += ", as last measured"
			}
		}
		i := slices.IndexFunc(groups, func(g LinkTime) bool { return g.Time == time })
		if i < 0 {
			i, groups = len(groups), append(groups, LinkTime{Time: time})
		}
		groups[i].Plants = append(groups[i].Plants, fleet.Scope(link.Plant))
	}
	return groups
}
