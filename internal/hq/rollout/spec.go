package rollout

import (
	"cmp"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
)

// The most that a rollout file may list.
const (
	MaxWaves  = 300
	MaxScopes = 20_000
)

// Spec is what a rollout file says.
type Spec struct {
	Version plan.Version `json:"version"`
	// Waves is empty for the default waves.
	Waves  []WaveSpec    `json:"waves,omitempty"`
	Except []fleet.Scope `json:"except,omitempty"`
	Gate   plan.Criteria `json:"gate"`
	// ReinspectCap is max_reinspect_share, or zero for the default.
	ReinspectCap float64 `json:"max_reinspect_share,omitempty"`
	// Emergency lets the rollout go on outside change windows and in a freeze. It comes from the command, and no file can set it.
	Emergency bool `json:"emergency,omitempty"`
	// ByPublisher says that the file comes from the role that may waive nothing.
	ByPublisher bool `json:"-"`
	// Running has those of the lines with several model names on which the version's may be in use. It is nil while HQ cannot tell.
	// allRun stands for all.
	Running map[fleet.LineID]bool `json:"-"`
	allRun  bool
	// started says that its rollout has been accepted, and gets its waves only now.
	started bool
	// at lets a fault that only the fleet can show name its line too. A spec that no file gave has none.
	at map[mention]yamlfile.Position
}

// WaveSpec is one wave of a rollout file.
type WaveSpec struct {
	On []fleet.Scope `json:"on"`
	// Require lists the canary lines. If it is empty, all of the wave's lines are.
	Require []fleet.Scope `json:"require,omitempty"`
	// Approve holds the wave until a person lets it begin; no gain was measured. It is off so that a rollout needs nobody
	// at night. Set it where a release needs a signature, as before its widest wave. See journal/acting-once.md.
	Approve bool `json:"approve,omitempty"`
	// Shadow has the candidate score parts without giving verdicts, so a bad one passes no defect; no gain was measured for
	// a file's waves. It is off because such a wave ships nothing, and needs two-slot nodes. The default waves begin with
	// it, and so should a file for a version in doubt. See journal/evidence-from-everywhere.md.
	Shadow bool `json:"shadow,omitempty"`
	// Probe marks the first of the default waves, if that is in shadow. No file can set it.
	Probe bool `json:"probe,omitempty"`
}

// queues reports whether the waves put the whole fleet in shadow, and then take its plants as they pass.
func (s Spec) queues() bool { return len(s.Waves) > 0 && s.Waves[0].Probe }

// Soak returns how long each required line must work with the candidate in the given wave.
func (s Spec) Soak(wave int) time.Duration {
	if wave == 1 && s.queues() {
		return min(probeSoak, s.Gate.MinSoak)
	}
	return s.Gate.MinSoak
}

// mention is a field of a rollout file, or one scope in it. Its wave is zero outside the waves.
type mention struct {
	wave  int
	field string
	scope fleet.Scope
}

// fault returns an ErrBadInput at the place of the mention, or failing that, of the version.
func (s Spec) fault(m mention, format string, args ...any) error {
	at, ok := s.at[m]
	if !ok {
		at = s.at[mention{field: "version"}]
	}
	return refusal.Of(ErrBadInput, at.Errorf(format, args...))
}

// ParseSpec reads a rollout file. Its errors are of type *yamlfile.Error.
func ParseSpec(name string, data []byte) (Spec, error) {
	root, err := yamlfile.Parse(name, data)
	if err != nil {
		return Spec{}, err
	}
	f := root.Fields("version", "waves", "except", "gate", "max_reinspect_share")
	s := Spec{at: map[mention]yamlfile.Position{{field: "version"}: f["version"].Position()}}
	s.Version, err = plan.ParseVersion(f["version"].Required().Text(""))
	f["version"].Check(err)
	waves := f["waves"].List()
	if f["waves"].Present() && (len(waves) == 0 || len(waves) > MaxWaves) {
		f["waves"].Failf("list 1 to %d waves, or leave waves out for the default ones", MaxWaves)
	}
	for i, v := range waves {
		w := v.Fields("on", "require", "approve", "shadow")
		s.Waves = append(s.Waves, WaveSpec{
			On:      s.readScopes(w["on"].Required(), mention{wave: i + 1, field: "on"}),
			Require: s.readScopes(w["require"], mention{wave: i + 1, field: "require"}),
			Approve: w["approve"].Bool(),
			Shadow:  w["shadow"].Bool(),
		})
	}
	s.Except = s.readScopes(f["except"], mention{field: "except"})
	s.Gate = readCriteria(f["gate"])
	if limit := f["max_reinspect_share"]; limit.Present() {
		s.ReinspectCap = *cmp.Or(readLimit(limit, nil), new(1.0))
	}
	return s, root.Err()
}

func (s Spec) readScopes(v yamlfile.Value, m mention) []fleet.Scope {
	s.at[m] = v.Position()
	var scopes []fleet.Scope
	for _, item := range v.List() {
		scope, err := fleet.ParseSelector(item.Text(""))
		item.Check(err)
		if scope.Kind() == "node" {
			item.Failf("%s is a node, but a rollout moves whole lines: name its line", scope)
		}
		m.scope = scope
		if _, repeated := s.at[m]; !repeated {
			s.at[m], scopes = item.Position(), append(scopes, scope)
		}
		if len(s.at) > MaxScopes {
			item.Failf("the file names more than the limit of %d scopes", MaxScopes)
		}
	}
	if v.Present() && len(scopes) == 0 && m.wave > 0 {
		v.Failf("%s names no plant or line", m.field)
	}
	return scopes
}

func readCriteria(v yamlfile.Value) plan.Criteria {
	f := v.Fields("min_soak", "min_labelled_defects", "confidence", "max_recall_drop", "min_recall", "max_false_reject_rate", "max_false_reject_rise", "max_late_fraction", "scarce_defects")
	c := plan.DefaultCriteria()
	if soak := f["min_soak"]; soak.Is("off") {
		c.MinSoak = 0
	} else {
		c.MinSoak = soak.Duration(c.MinSoak, 0, 30*24*time.Hour)
	}
	if defects := f["min_labelled_defects"]; defects.Is("off") {
		c.MinLabelledDefects = 0
	} else {
		c.MinLabelledDefects = defects.Int(c.MinLabelledDefects, 0, 1e9)
	}
	// A limit of zero, or a recall of one, could never be proven.
	c.Confidence = f["confidence"].Fraction(c.Confidence, 0, 1)
	c.MaxRecallDrop = readLimit(f["max_recall_drop"], c.MaxRecallDrop)
	c.MinRecall = readLimit(f["min_recall"], c.MinRecall)
	c.MaxFalseRejectRate = readLimit(f["max_false_reject_rate"], c.MaxFalseRejectRate)
	if rise := f["max_false_reject_rise"]; rise.Present() {
		c.MaxFalseRejectRise = cmp.Or(readLimit(rise, nil), new(1.0))
	}
	c.MaxLateFraction = readLimit(f["max_late_fraction"], c.MaxLateFraction)
	c.RelaxWhenScarce = f["scarce_defects"].OneOf("ask", "ask", "relax") == "relax"
	f["max_recall_drop"].Check(gate.CanJudge(c, true))
	return c
}

func readLimit(v yamlfile.Value, absent *float64) *float64 {
	switch {
	case !v.Present():
		return absent
	case v.Is("off") || v.Is("false"): // tools that follow YAML 1.1 rewrite off as false
		return nil
	}
	return new(v.Fraction(0, 0, 1))
}
