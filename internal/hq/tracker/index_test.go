package tracker

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// CheckIndexes compares the tracker's and the state's indexes with a scan. The scripts call it at each step.
func (t *Tracker) CheckIndexes(s *rollout.State) error {
	t.follow(s)
	scan := Tracker{served: map[plan.Version]int{}, concerned: map[plan.Version]map[*node]bool{}, marked: map[fleet.PlantID]map[health.Mark]*node{}}
	for _, n := range t.nodes {
		scan.index(n)
	}
	if !maps.Equal(t.served, scan.served) || !maps.EqualFunc(t.concerned, scan.concerned, maps.Equal) {
		return fmt.Errorf("the indexes have %v and %v, and a scan finds %v and %v", t.served, t.concerned, scan.served, scan.concerned)
	}
	for line := range s.Fleet.Lines(fleet.Everything) {
		for _, model := range line.Names() {
			track := model.On(line.ID)
			if whyUnsound(s, track) != "" && !slices.Contains(t.unsoundNames(s, line.ID), model) {
				return fmt.Errorf("%v is unsound, and not in the index", track)
			}
			var occupant *rollout.Rollout
			releases := s.Good.Of(track)
			for v, targets := range s.Targets {
				if _, member := targets.Lines[line.ID]; member && targets.Model == model {
					occupant, releases = s.Rollouts[v], append(slices.Clip(releases), s.Rollouts[v].Release)
				}
			}
			if r, _ := s.Occupant(track); r != occupant {
				return fmt.Errorf("%v is in %v, and the index has %v", track, occupant, r)
			}
			for _, r := range releases {
				held := slices.ContainsFunc(s.Holds, func(h plan.HoldRecord) bool { return h.Ended == 0 && h.Covers(line.ID, r, s) })
				if s.HeldOn(line.ID, r) != held {
					return fmt.Errorf("the index is wrong about the holds of %s on %s", r.Version, line.ID)
				}
			}
		}
	}
	return t.CheckSums(s, t.stepped)
}

// CheckSums compares the views that go by kept sums with one that works every row out.
func (t *Tracker) CheckSums(s *rollout.State, now time.Duration) error {
	summary := t.Summary(s, now)
	for _, p := range t.plants {
		p.stored = storedCounts{}
	}
	whole, _ := t.Status(s, fleet.Everything, now)
	var nodes []api.NodeStatus
	for _, n := range summary.Nodes {
		for range n.Count() {
			if len(nodes) < len(whole.Nodes) && n.State == health.Current && n.ID.Line() == whole.Nodes[len(nodes)].ID.Line() {
				n.ID, n.Age, n.Alike = whole.Nodes[len(nodes)].ID, whole.Nodes[len(nodes)].Age, 0
			}
			nodes = append(nodes, n)
		}
	}
	if !slices.EqualFunc(summary.Lines, whole.Lines, func(a, b api.LineStatus) bool { return a.ID == b.ID && a.State == b.State && a.Reason == b.Reason }) {
		return fmt.Errorf("the summary has the lines %+v, and status %+v", summary.Lines, whole.Lines)
	}
	summary.Nodes, summary.Lines = append([]api.NodeStatus{}, nodes...), whole.Lines
	got, _ := json.Marshal(summary)
	if want, _ := json.Marshal(whole); !bytes.Equal(got, want) {
		return fmt.Errorf("the summary is\n%s\nand status\n%s", got, want)
	}
	return nil
}

func TestEachKindOfWithdrawalShowsAParkedTrackAsUnsound(t *testing.T) {
	local := rollout.Heard{Plant: "p01", Local: plan.Local{Kind: plan.OperatorRollback, Version: "b1"}}
	for _, withdrawal := range []rollout.Command{rollout.Rollback{Version: "b1", WithoutFallback: true}, local} {
		h := newWorks(t)
		h.runs("p01/l01", "a1")
		for _, want := range []int{0, 2} {
			if view, _ := h.tracker.Status(h.s, fleet.Everything, h.now); len(view.NoGoodVersion) != want {
				t.Fatalf("%T: %v have no good version, want %d lines", withdrawal, view.NoGoodVersion, want)
			}
			h.do(withdrawal)
		}
	}
}

func TestOnlyItsOwnChangeRenewsARolloutsGateAtOnce(t *testing.T) {
	h := shopOnV1(t)
	r := h.starts("v2")
	renewed := func() bool {
		before := h.tracker.watch(r).gate.next
		h.now++
		h.tracker.Step(h.s, h.now)
		return h.tracker.watch(r).gate.next != before
	}
	renewed()
	if h.publish("v3", "shaft"); renewed() {
		t.Error("a publish has renewed the gate")
	}
	hold := plan.Hold{Version: "v2", Since: r.Since, Scope: "p01/l01"}
	if h.do(rollout.Heard{Plant: "p01", Local: hold.Local(plan.GroundRecall)}); !renewed() {
		t.Error("a hold has not renewed the gate")
	}
}

func TestABriefStatusKeepsTheTotalsAndAllThatNeedsAttention(t *testing.T) {
	h := newWorks(t)
	h.runs("p01/l01", "a1", "b1")
	whole, _ := h.tracker.Status(h.s, fleet.Everything, h.now)
	brief, _ := h.tracker.BriefStatus(h.s, fleet.Everything, h.now)
	if whole.Nodes[0].State != health.Current || whole.Totals.Serving["b1"] != 2 {
		t.Fatalf("the first line is not at ease: %+v", whole)
	}
	whole.Nodes, whole.Lines = whole.Nodes[2:], []api.LineStatus{}
	if got, want := fmt.Sprintf("%+v", brief), fmt.Sprintf("%+v", whole); got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

// KeepAssessments makes the last ones stand, as they do for a moment in a large fleet.
func (t *Tracker) KeepAssessments() {
	for _, w := range t.watches {
		w.wave.last.next = forever
	}
}
