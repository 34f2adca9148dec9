package runtime

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"strings"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/yamlfile"
)

// Sim is the model.json of a simulated model, whose verdict depends only on its seed, the part's id and the truth.
type Sim struct {
	Seed            string  `json:"seed"`
	Recall          float64 `json:"recall"`
	FalseRejectRate float64 `json:"false_reject_rate"`
	// LoadMS and JudgeMS are the least times that a load and a verdict take.
	LoadMS  int `json:"load_ms"`
	JudgeMS int `json:"judge_ms"`
	// Tags says which lines the model is for.
	Tags fleet.TagFilter `json:"tags,omitempty"`
	// Overrides apply from the widest scope to the narrowest, and in their order among equals.
	Overrides []Override `json:"overrides,omitempty"`
	// Variants each have a weights.bin of their own, and all behave alike but for Overrides.
	Variants []SimVariant `json:"variants,omitempty"`
	all      []variant
}

// SimVariant is a variant of a simulated model.
type SimVariant struct {
	Name plan.VariantName `json:"name"`
	Tags fleet.TagFilter  `json:"tags,omitempty"`
}

func (s Sim) variants() []variant { return s.all }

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
	// OddFrames makes the model slow on an image that starts with S or H, and crash on one that starts with P.
	// It cannot read one that is U and its seed. L and its seed slows it down until its next load, and M and its seed makes it grow.
	OddFrames *bool `json:"odd_frames,omitempty"`
}

// DefaultSim returns the values of the fields that a model.json leaves out.
func DefaultSim() Sim { return Sim{Recall: 0.98, FalseRejectRate: 0.01} }

const (
	maxDelayMS = 24 * 60 * 60 * 1000
	// simWeights is the file that gives a simulated model its size.
	simWeights = "weights.bin"
)

func readSim(root yamlfile.Value) Sim {
	f := root.Fields("runtime", "seed", "tags", "recall", "false_reject_rate", "load_ms", "judge_ms", "overrides", "variants")
	s := DefaultSim()
	s.Seed, s.Tags = f["seed"].Text(""), fleet.ReadTagFilter(f["tags"])
	s.tune(readTunables(f))
	for _, item := range f["overrides"].List() {
		s.Overrides = append(s.Overrides, readOverride(item))
	}
	s.all = readVariants(f["variants"], nil, func(int, map[string]yamlfile.Value) spec { return s })
	for _, v := range s.all {
		s.Variants = append(s.Variants, SimVariant{v.name, v.tags})
	}
	return s
}

func readOverride(v yamlfile.Value) Override {
	f := v.Fields("scope", "recall", "false_reject_rate", "load_ms", "judge_ms", "load_fails", "load_kills", "judge_crashes", "odd_frames")
	o := readTunables(f)
	var err error
	if o.Scope, err = fleet.ParseScope(f["scope"].Required().Text("")); err != nil {
		f["scope"].Failf(`scope must be "*", "PLANT", "PLANT/LINE" or "PLANT/LINE/NODE"`)
	}
	flag := func(name string) *bool { return stated(f[name], f[name].Bool()) }
	o.LoadFails, o.LoadKills, o.JudgeCrashes, o.OddFrames = flag("load_fails"), flag("load_kills"), flag("judge_crashes"), flag("odd_frames")
	return o
}

// readTunables reads the fields that the model and its overrides have in common.
func readTunables(f map[string]yamlfile.Value) Override {
	rate := func(name string) *float64 {
		return stated(f[name], f[name].Float(0, "a number from 0 to 1", func(r float64) bool { return r >= 0 && r <= 1 }))
	}
	delay := func(name string) *int { return stated(f[name], f[name].Int(0, 0, maxDelayMS)) }
	return Override{Recall: rate("recall"), FalseRejectRate: rate("false_reject_rate"), LoadMS: delay("load_ms"), JudgeMS: delay("judge_ms")}
}

// stated returns what was read from v, or nil if the file leaves v out.
func stated[T any](v yamlfile.Value, read T) *T {
	if !v.Present() {
		return nil
	}
	return &read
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
