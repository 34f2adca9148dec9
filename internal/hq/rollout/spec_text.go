package rollout

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// EndedFile returns a rollout file like that of the version's latest rollout, if that has ended, or "".
func (s *State) EndedFile(v plan.Version) string {
	r := s.Rollouts[v]
	if r == nil || r.Phase.Active() {
		return ""
	}
	spec := r.Spec
	if r.DefaultWaves {
		spec.Waves = nil
	}
	return spec.text()
}

// text writes what ParseSpec reads, without the defaults.
func (s Spec) text() string {
	var file strings.Builder
	list := func(scopes []fleet.Scope) string {
		encoded, _ := json.Marshal(scopes) // strings always encode
		return strings.ReplaceAll(string(encoded), ",", ", ")
	}
	field := func(set bool, format string, args ...any) {
		if set {
			fmt.Fprintf(&file, format, args...)
		}
	}
	field(true, "version: %q\n", s.Version)
	field(len(s.Waves) > 0, "waves:\n")
	for _, w := range s.Waves {
		field(true, "  - {on: %s", list(w.On))
		field(len(w.Require) > 0, ", require: %s", list(w.Require))
		field(w.Shadow, ", shadow: true")
		field(w.Approve, ", approve: true")
		field(true, "}\n")
	}
	field(len(s.Except) > 0, "except: %s\n", list(s.Except))
	field(s.ReinspectCap != 0, "max_reinspect_share: %s\n", limitText(&s.ReinspectCap))
	usual, heading := criteriaText(plan.DefaultCriteria()), "gate:\n"
	for i, line := range criteriaText(s.Gate) {
		if line != usual[i] {
			field(true, "%s  %s\n", heading, line)
			heading = ""
		}
	}
	return file.String()
}

func criteriaText(c plan.Criteria) []string {
	return []string{
		"min_soak: " + c.MinSoak.String(),
		"min_labelled_defects: " + strconv.Itoa(c.MinLabelledDefects),
		"confidence: " + limitText(&c.Confidence),
		"max_recall_drop: " + limitText(c.MaxRecallDrop),
		"min_recall: " + limitText(c.MinRecall),
		"max_false_reject_rate: " + limitText(c.MaxFalseRejectRate),
		"max_false_reject_rise: " + limitText(new(c.FalseRejectRise())),
		"max_late_fraction: " + limitText(c.MaxLateFraction),
		"scarce_defects: " + map[bool]string{false: "ask", true: "relax"}[c.RelaxWhenScarce],
	}
}

func limitText(limit *float64) string {
	if limit == nil || *limit == 1 {
		return "off"
	}
	return strconv.FormatFloat(*limit, 'f', -1, 64)
}
