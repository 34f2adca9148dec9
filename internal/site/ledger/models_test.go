package ledger

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/plant/labelfile"
	"kestrel/internal/plant/part"
)

// twoStations is a plant whose line has the models top, at v2, and bore, at b2. top scores part n as n hundredths and rejects
// from 0.5, and bore rejects the odd parts.
func twoStations(t *testing.T) *plant {
	p := newPlant(t, 2, 1)
	p.setPlan(func(next *plan.Plan) {
		line := &next.Lines[0]
		line.Models = []fleet.ModelName{"top", "bore"}
		line.SetTrack(plan.Track{Model: "top", Good: line.Good, Candidate: line.Candidate})
		line.SetTrack(plan.Track{Model: "bore", Good: []plan.Release{{Version: "b2", Since: 3}, {Version: "b1", Since: 2}}})
		line.SetTrack(plan.Track{})
		next.Site.Classes, next.Site.ClassModels = []string{"crack"}, map[string][]fleet.ModelName{"crack": {"top"}}
	})
	p.judge(0, 100, func(n int, r *part.Record) {
		r.Model, r.Score, r.Scored, r.Reject, r.OtherReject = "top", float32(n)/100, true, n >= 50, n >= 50
	})
	p.judge(0, 100, func(n int, r *part.Record) {
		r.Model, r.Version, r.Other, r.Rollout, r.Wave, r.Reject, r.OtherReject = "bore", "b2", "b1", 0, 0, n%2 == 1, n%2 == 1
	})
	p.settle(p.agents...)
	return p
}

func TestTheQueueAsksForEachModelsLabel(t *testing.T) {
	t.Parallel()
	p := twoStations(t)
	a := p.agents[0]
	waiting := func() (models []string) {
		for _, q := range must(a.ledger.Queue(t.Context(), part.QueueQuery{Limit: part.MaxQueue})).Parts {
			if q.Part == id(51) && !q.SecondLook {
				models = append(models, q.Model)
			}
		}
		return slices.Sorted(slices.Values(models))
	}
	p.label(a, []part.Label{{Part: id(51), Line: "l01", Defective: true}})
	if got := waiting(); !slices.Equal(got, []string{"bore", "top"}) {
		t.Errorf("after a defect of no model, the part waits for %v", got)
	}
	p.label(a, []part.Label{{Part: id(51), Line: "l01", Model: " Top", Defective: true}})
	if got := waiting(); !slices.Equal(got, []string{"bore"}) {
		t.Errorf("after one model's label, the part waits for %v", got)
	}
	p.expectRefusal([]part.Label{{Part: id(51), Line: "l01", Model: "side"}}, `a model "side"`)
}

func TestALineThatListsNoModelsIgnoresASendersOwnField(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.judge(0, 10)
	p.label(p.agents[0], changed(truth(0, 10), func(l *part.Label) { l.Model = "Axle 300" }))
	p.expect(10, 10, 1, p.agents...)
}

func TestAnotherThresholdIsTriedOnTheRecordsAndTheirLabels(t *testing.T) {
	t.Parallel()
	p := twoStations(t)
	cracks := changed(allDefective(40, 60, time.Time{}), func(l *part.Label) { l.Class = "crack" })
	p.label(p.agents[0], slices.Concat(allGood(10), allDefective(10, 20, time.Time{}), cracks))
	p.label(p.agents[0], []part.Label{{Part: id(20), Line: "l01", Model: "bore", Defective: true}})
	want := part.TunedLine{
		Line: "l01", Verdicts: part.Rejects{Total: 100, Before: 50, After: 55}, Defective: part.Rejects{Total: 20, Before: 10, After: 15},
		Good: part.Rejects{Total: 10}, Stopped: part.Rejects{Total: 31, Before: 20, After: 22},
	}
	tune := func(a *machine, tuning part.Tuning) (tuned part.Tuned) {
		resp := p.post(a, part.PathTune, plan.PlantViewer, must(json.Marshal(tuning)))
		defer resp.Body.Close()
		p.check(json.NewDecoder(resp.Body).Decode(&tuned))
		return tuned
	}
	for _, a := range p.agents {
		if got := tune(a, part.Tuning{Version: "v2", RejectAbove: new(float32(0.45))}).Lines; len(got) != 1 || got[0] != want {
			t.Errorf("%s gives %+v", a.name, got)
		}
	}
	if got := tune(p.agents[0], part.Tuning{Version: "v2", RejectBelow: new(float32(0.45))}).Lines; !got[0].Unlike {
		t.Errorf("the wrong way round gives %+v", got)
	}
}

// BenchmarkIdleTracks is what an agent's ledger does each second, in a plant of 25 lines on which nothing runs.
func BenchmarkIdleTracks(b *testing.B) {
	for _, names := range []int{1, 100} {
		b.Run(fmt.Sprint(names, " names a line"), func(b *testing.B) {
			p := newPlant(b, 1, 1)
			p.setPlan(func(next *plan.Plan) {
				next.Models = maps.Clone(next.Models)
				for n := range 25 {
					line := plan.Line{Line: fleet.Line{ID: fleet.LineID(fmt.Sprint("p01/idle", n))}}
					for m := range names {
						name, since := fleet.ModelName(fmt.Sprint("m", n, "-", m)), plan.Epoch(10+2*(n*names+m))
						good := []plan.Release{{Version: plan.Version(name + "b"), Since: since + 1}, {Version: plan.Version(name + "a"), Since: since}}
						next.Models[good[0].Version], next.Models[good[1].Version] = plan.Model{Name: name}, plan.Model{Name: name}
						line.Models = append(line.Models, name)
						line.SetTrack(plan.Track{Model: name, Good: good})
					}
					next.Lines = append(next.Lines, line)
				}
			})
			a := p.agents[0]
			p.settle(a)
			for b.Loop() {
				p.inTurn(a, func(l *Ledger) { p.check(l.maintain(b.Context())) })
				a.ledger.check()
				b.ReportMetric(float64(len(a.ledger.Tallies())), "tallies")
			}
		})
	}
}

func TestARestingModelKeepsItsTalliesAndWakesAtItsNextPart(t *testing.T) {
	v2 := plan.Release{Version: "v2", Since: rollout}
	line := plan.Line{Line: fleet.Line{ID: "p01/l01", Models: []fleet.ModelName{"top", "idle"}}}
	line.SetTrack(plan.Track{Model: "top", Candidate: &plan.Candidate{Release: v2, Wave: 1}, Good: []plan.Release{{Version: "v1", Since: 1}}})
	line.SetTrack(plan.Track{Model: "idle", Good: []plan.Release{{Version: "i1", Since: 1}}})
	m := &fence.Memory{Plan: &plan.Plan{Plant: "p01", Rollouts: []plan.Rollout{{Release: v2}}, Lines: []plan.Line{line}}}
	var e evidence
	for round := range int64(2) {
		for range health.Batch {
			e.update("top", gate.Observation{}, gate.Observation{
				Line: line.ID, Trial: gate.Trial{New: "v2", Old: "v1", Rollout: rollout}, Epoch: rollout, Wave: 1, At: shift, Candidate: gate.Pass, Baseline: gate.Pass,
			})
		}
		fresh := e.tallies(m, nil)
		top := e.models["top"]
		top.changed -= 2 * restAfter
		asked := top.told.at
		if rested := e.tallies(m, nil); len(fresh) == 0 || fresh[0].Counts.Paired() != (round+1)*health.Batch || !reflect.DeepEqual(rested, fresh) || top.told.at != asked {
			t.Errorf("in round %d HQ gets %+v, and then %+v", round, fresh, rested)
		}
	}
	if e.models["idle"] != nil {
		t.Error("a model that has had no part has a watch")
	}
}

func TestASenderHearsOfADefectThatCountsForNoModel(t *testing.T) {
	t.Parallel()
	p := twoStations(t)
	text := fmt.Sprintf("part,line,result,class,model\n%s,l01,OK,,\n%s,l01,NOK,,\n%s,l01,NOK,crack,\n%s,l01,NOK,,bore\n", id(1), id(2), id(3), id(4))
	file := must(labelfile.Read("f.csv", strings.NewReader(text), labelfile.Options{Known: labelfile.Known{Models: []string{"bore", "top"}}}))
	sent := must(file.Send("f.csv", func(b part.Batch) (part.Saved, error) { return p.label(p.agents[0], b.Labels), nil }))
	if said := strings.Join(sent.Summary(), "\n"); !strings.Contains(said, "1 of them count for no model") || !strings.Contains(said, id(2)) {
		t.Errorf("the sender is told:\n%s", said)
	}
}

func TestASenderHearsOfADefectWhoseSecondModelsRecordIsStillOnItsNode(t *testing.T) {
	t.Parallel()
	p := twoStations(t)
	a, top := p.agents[0], verdict(200)
	top.Model = "top"
	p.nodes[0].journal.Record(top)
	p.settle(a)
	bore := part.Record{ID: top.ID, Time: top.Time.Add(time.Second), Epoch: top.Epoch, Model: "bore", Version: "b2"}
	p.nodes[0].journal.Record(bore)
	saved := p.label(a, []part.Label{{Part: top.ID, Line: "l01", Defective: true, Judged: top.Time}})
	var silent bool
	p.inTurn(a, func(l *Ledger) { silent = len(l.silent) > 0 })
	if len(saved.UnattributedLabels) != 1 && !silent {
		t.Errorf("the sender is told %+v", saved)
	}
}

func TestASenderHearsOfADefectThatASecondModelsVerdictWouldTakeOut(t *testing.T) {
	t.Parallel()
	p := twoStations(t)
	a := p.agents[0]
	p.judge(200, 201, func(_ int, r *part.Record) { r.Model = "top" })
	p.judge(201, 204, func(_ int, r *part.Record) { r.Model, r.Time = "top", time.Now() })
	p.settle(a)
	saved := p.label(a, []part.Label{
		{Part: id(201), Line: "l01", Defective: true},
		{Part: id(202), Line: "l01", Defective: true, Class: "crack"},
		{Part: id(203), Line: "l01", Defective: true, Model: "top"},
		{Part: id(204), Line: "l01", Defective: true},
		{Part: id(205), Line: "l01"},
	})
	if !slices.Equal(saved.UnattributedLabels, []int{1, 4}) {
		t.Errorf("the sender is told %+v", saved)
	}
	if saved := p.label(a, []part.Label{{Part: id(200), Line: "l01", Defective: true}}); len(saved.UnattributedLabels) > 0 {
		t.Errorf("of a part that no model can still judge, the sender is told %+v", saved)
	}
}
