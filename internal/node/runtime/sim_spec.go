package runtime

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"kestrel/internal/fleet"
)

// Sim is the model.json of a simulated model, whose verdict depends only on its seed, the part's id and the truth.
type Sim struct {
	Seed            string  `json:"seed"`
	Recall          float64 `json:"recall"`
	FalseRejectRate float64 `json:"false_reject_rate"`
	// LoadMS and JudgeMS are the least times that a load and a verdict take.
	LoadMS  int `json:"load_ms"`
	JudgeMS int `json:"judge_ms"`
	// Overrides apply from the widest scope to the narrowest, and in their order among equals.
	Overrides []Override `json:"overrides,omitempty"`
}

// Override changes a simulated model within a scope. A nil field changes nothing.
type Override struct {
	Scope           fleet.Scope `json:"scope"`
	Recall          *float64    `json:"recall,omitempty"`
	FalseRejectRate *float64    `json:"false_reject_rate,omitempty"`
	LoadMS          *int        `json:"load_ms,omitempty"`
	JudgeMS         *int        `json:"judge_ms,omitempty"`
	// LoadFails makes the load return an error.
	LoadFails *bool `json:"load_fails,omitempty"`
	// LoadKills makes the load kill the node's process, as running out of memory would.
	LoadKills *bool `json:"load_kills,omitempty"`
	// JudgeCrashes lets the model load, and crash when it is asked to judge.
	JudgeCrashes *bool `json:"judge_crashes,omitempty"`
	// OddFrames makes the model slow on an image that starts with S, and crash on one that starts with P.
	OddFrames *bool `json:"odd_frames,omitempty"`
}

// DefaultSim returns the values of the fields that a model.json leaves out.
func DefaultSim() Sim { return Sim{Recall: 0.98, FalseRejectRate: 0.01} }

const (
	maxDelayMS = 24 * 60 * 60 * 1000
	// simWeights is the file that gives a simulated model its size.
	simWeights = "weights.bin"
)

func parseSim(root value) (spec, error) {
	s := DefaultSim()
	var base Override
	known := base.tunables()
	known["runtime"] = func(value) error { return nil }
	known["seed"] = into(&s.Seed, "text", nil)
	known["overrides"] = func(list value) (err error) {
		s.Overrides, err = parseOverrides(list)
		return err
	}
	if err := root.object(known); err != nil {
		return nil, err
	}
	s.tune(base)
	return s, nil
}

func parseOverrides(list value) ([]Override, error) {
	items, err := list.members('[', "a list")
	if err != nil {
		return nil, err
	}
	overrides := make([]Override, len(items))
	for i, item := range items {
		o := &overrides[i]
		known := o.tunables()
		known["scope"] = into(&o.Scope, `"*", "PLANT", "PLANT/LINE" or "PLANT/LINE/NODE"`, func(s fleet.Scope) bool {
			_, err := fleet.ParseScope(string(s))
			return err == nil
		})
		known["load_fails"] = into(&o.LoadFails, "true or false", nil)
		known["load_kills"] = into(&o.LoadKills, "true or false", nil)
		known["judge_crashes"] = into(&o.JudgeCrashes, "true or false", nil)
		known["odd_frames"] = into(&o.OddFrames, "true or false", nil)
		if err := item.object(known); err != nil {
			return nil, err
		}
		if o.Scope == "" {
			return nil, item.errorf("an override needs a scope")
		}
	}
	return overrides, nil
}

// tunables returns the fields that the model and its overrides have in common.
func (o *Override) tunables() fields {
	rate := func(target **float64) func(value) error {
		return into(target, "a number from 0 to 1", func(r *float64) bool { return *r >= 0 && *r <= 1 })
	}
	delay := func(target **int) func(value) error {
		return into(target, fmt.Sprintf("a whole number from 0 to %d", maxDelayMS), func(ms *int) bool { return *ms >= 0 && *ms <= maxDelayMS })
	}
	return fields{"recall": rate(&o.Recall), "false_reject_rate": rate(&o.FalseRejectRate), "load_ms": delay(&o.LoadMS), "judge_ms": delay(&o.JudgeMS)}
}

func (s *Sim) tune(o Override) {
	override(&s.Recall, o.Recall)
	override(&s.FalseRejectRate, o.FalseRejectRate)
	override(&s.LoadMS, o.LoadMS)
	override(&s.JudgeMS, o.JudgeMS)
}

func override[T any](target, with *T) {
	if with != nil {
		*target = *with
	}
}

// behaviour is a simulated model as it is on one node.
type behaviour struct {
	Sim
	loadFails, loadKills, judgeCrashes, oddFrames bool
}

func (s Sim) on(node fleet.NodeID) behaviour {
	depth := func(o Override) int {
		if o.Scope == fleet.Everything {
			return 0
		}
		return 1 + strings.Count(string(o.Scope), "/")
	}
	b := behaviour{Sim: s}
	for _, o := range slices.SortedStableFunc(slices.Values(s.Overrides), func(a, b Override) int { return depth(a) - depth(b) }) {
		if o.Scope.Covers(string(node)) {
			b.tune(o)
			override(&b.loadFails, o.LoadFails)
			override(&b.loadKills, o.LoadKills)
			override(&b.judgeCrashes, o.JudgeCrashes)
			override(&b.oddFrames, o.OddFrames)
		}
	}
	return b
}

// Rejects returns the verdict that the model gives on the node, so that a checker can tell which model judged a part.
func (s Sim) Rejects(node fleet.NodeID, part string, defective bool) bool {
	return s.on(node).rejects(part, defective)
}

func (b behaviour) rejects(part string, defective bool) bool {
	sum := sha256.Sum256([]byte(b.Seed + "|" + part))
	// Only the 53 bits that a float holds are used, since rounding could give 1, and a recall of 1 would miss a defect.
	u := float64(binary.BigEndian.Uint64(sum[:])>>11) / (1 << 53)
	if defective {
		return u < b.Recall
	}
	return u < b.FalseRejectRate
}
