package scoring

import (
	"testing"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
)

func TestEachOfALinesVariantsIsScoredAndComparedWithTheBaseline(t *testing.T) {
	for want, misses := range map[health.ReferenceOutcome]int{health.ReferencesPassed: 50, health.ReferencesLoss: 2} {
		l := newLine(t)
		roster := fleet.Line{ID: l.trial.Line, Nodes: []fleet.Node{{ID: "p01/l01/n1"}, {ID: "p01/l01/n2", Tags: fleet.Tags{"hw": "b"}}}}
		l.trial.kinds = kindsOf(&l.trial, &plan.Plan{
			Lines: []plan.Line{{Line: roster}}, Models: map[plan.Version]plan.Model{"v1": item("v1").Model},
			Variants: map[plan.Version]plan.Variants{"v2": {
				{Name: "b", Tags: fleet.TagFilter{"hw": {"b"}}, Model: item("v2b").Model}, {Name: "a", Model: item("v2a").Model},
			}},
		}, roster, nil)
		work := func(node fleet.NodeID, files plan.Version) {
			for task := l.offer(node, inShadow); task.Version != ""; {
				if task.Version == "v2" {
					task = reference.Task{Version: files, References: task.References}
				}
				task = l.offer(node, l.do(task, inShadow))
			}
		}
		work("n1", "v2a")
		l.want(health.ReferencesScoring, "v2")
		l.answer = missesEvery(misses)
		work("n2", "v2b")
		if got := l.weigh().Report.Outcome; got != want || l.asked["v1"] != len(l.trial.Set.References) {
			t.Errorf("if b misses one in %d, the outcome is %s, and the versions have scored %v", misses, got, l.asked)
		}
	}
}
