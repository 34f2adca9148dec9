package rollout

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

const mixedFleet = `
plants:
  - id: p1
    lines:
      - {id: l1, nodes: 2}
      - {id: small, nodes: [{id: a, slots: 1}, {id: b, slots: 1}]}
      - {id: lone, nodes: [{id: a, slots: 1}]}
      - {id: down, nodes: [{id: a, maintenance: true}]}
  - {id: p2, lines: [{id: l1, nodes: 2}, {id: l2, nodes: 2}]}
  - {id: p3, labels: none, lines: [{id: l1, nodes: 2}]}
`

const fullSpec = `
version: 1.10
waves:
  - {on: [p1/l1], shadow: true}
  - on: ["*"]
    require: [p1/l1, p2, p3]
    approve: true
except: p2/l2
gate: {min_soak: 90s, confidence: 99%, min_recall: 0.9, max_late_fraction: off}
`

func TestParseSpec(t *testing.T) {
	got := start(t, fullSpec).Spec
	criteria := plan.DefaultCriteria()
	criteria.MinSoak, criteria.Confidence, criteria.MinRecall, criteria.MaxLateFraction = 90*time.Second, 0.99, new(0.9), nil
	want := Spec{Version: "1.10", Except: []fleet.Scope{"p2/l2"}, Gate: criteria, at: got.at, Waves: []WaveSpec{
		{On: []fleet.Scope{"p1/l1"}, Shadow: true},
		{On: []fleet.Scope{"*"}, Require: []fleet.Scope{"p1/l1", "p2", "p3"}, Approve: true},
	}}
	if diff := cmp.Diff(want, got, cmp.AllowUnexported(Spec{})); diff != "" {
		t.Error(diff)
	}
}

func TestFaultsInARolloutFileNameTheLine(t *testing.T) {
	s := founded(t, mixedFleet)
	const v2 = "version: v2\nwaves:\n"
	for text, want := range map[string]string{
		"waves: [{on: p1}]":                          ":1: version is missing",
		"\nversion: v9":                              `:2: no model "v9" has been published`,
		"version: v1":                                ":1: every line is excepted, or already has v1",
		"version: v2\nexcept: [p9]":                  ":2: the fleet has no plant p9",
		"version: v2\ngate:\n  max_recall_drop: off": ":3: max_recall_drop and min_recall cannot both be off",
		"version: v2\ngate:\n  min_recall: 95":       ":3: min_recall must be above 0 and below 1",
		v2:                                           ":2: list 1 to 300 waves",
		v2 + "- on: []":                              ":3: on names no plant or line",
		v2 + "- on: [p1/l1/n1]":                      ":3: p1/l1/n1 is a node",
		v2 + "- on:\n  - p1/l1\n  - p1/l9":           ":5: the fleet has no line p1/l9",
		v2 + "- on: p2\n- on: p2/l1":                 ":4: wave 2 adds no line",
		v2 + "- on: [p1/lone, p1/down]":              ":3: wave 1 has no node to require",
		v2 + "- on: p3":                              ":3: p3 sends no labels",
		v2 + "- on: p1/small":                        ":3: nothing can judge recall on p1/small: its nodes have one slot",
		v2 + "- {on: p2, shadow: true}\n- on: p2/l1": ":3: p2/l2 is only in a shadow wave",
		v2 + "- on: p2\n  require: [p1/l1]":          ":4: wave 1 requires p1/l1, which is not in that wave",
		v2 + "- on: [p1, p2]\n  require: [p2/l1]":    ":4: wave 1 must require a line that can run the candidate in each of its plants, and has none in p1",
	} {
		spec, err := ParseSpec("rollout.yaml", []byte(text))
		if err == nil {
			if _, _, err = s.Decide(request(Start{Spec: spec})); !errors.Is(err, ErrBadInput) {
				t.Errorf("%q gives %v, which is not bad input", text, err)
			}
		}
		if err == nil || !strings.HasPrefix(err.Error(), "rollout.yaml"+want) {
			t.Errorf("%q gives %v; want %q", text, err, want)
		}
	}
}

func TestDefaultWavesWiden(t *testing.T) {
	s := commit(t, founded(t, grid(24, 25)), start(t, "version: v2"))
	var lines, required []int
	for i := range s.Rollouts["v2"].Spec.Waves {
		lines, required = append(lines, 0), append(required, len(s.Targets["v2"].RequiredLines(i+1)))
		for _, place := range s.Targets["v2"].Lines {
			if place.In(i + 1) {
				lines[i]++
			}
		}
	}
	if want := []int{6, 600, 6, 23, 71, 225, 275}; !slices.Equal(lines, want) {
		t.Errorf("the waves have %v lines, want %v", lines, want)
	}
	if want := []int{6, 72, 6, 3, 9, 27, 33}; !slices.Equal(required, want) {
		t.Errorf("the waves require %v lines, want %v", required, want)
	}
}

func TestDefaultWavesOnTheSmallestFleets(t *testing.T) {
	for _, c := range []struct {
		nodes, gate string
		waves       int
	}{
		{"1", "{}", 3},
		{"1", "{max_recall_drop: off, min_recall: 0.9}", 1},
		{"[{id: a, slots: 1}, {id: b, slots: 1}]", "{min_recall: 0.9}", 1},
	} {
		s := commit(t, founded(t, "plants: [{id: p, lines: [{id: l, nodes: "+c.nodes+"}]}]"), start(t, "version: v2\ngate: "+c.gate))
		if got := s.Rollouts["v2"].Spec.Waves; len(got) != c.waves {
			t.Errorf("nodes %s with the gate %s get the waves %v", c.nodes, c.gate, got)
		}
	}
}

func FuzzStart(f *testing.F) {
	f.Add(fullSpec)
	f.Add("version: v2")
	s := commit(f, founded(f, mixedFleet), publish("1.10"))
	f.Fuzz(func(t *testing.T, text string) {
		spec, err := ParseSpec("rollout.yaml", []byte(text))
		if err != nil {
			return
		}
		if _, targets, err := s.Prepare(spec); err == nil && slices.ContainsFunc(targets.Required, func(n []fleet.NodeID) bool { return len(n) == 0 }) {
			t.Error("accepted a wave with no required node")
		}
	})
}

func TestTheRefusedRolloutOfATwinNamesTheVersionThatTheLinesHave(t *testing.T) {
	s := commit(t, founded(t, grid(1, 1)), Publish{Version: "again", Model: publish("v1").Model})
	for _, file := range []string{"version: again", "version: again\nwaves: [{on: [p1]}]"} {
		says(t, s, start(t, file), ErrBadInput, "the same files (v1)")
	}
}
