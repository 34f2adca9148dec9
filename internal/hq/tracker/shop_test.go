package tracker

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/plan"
)

// shop is an HQ with one line of two nodes.
type shop struct {
	*testing.T
	s       *rollout.State
	tracker *Tracker
	now     time.Duration
}

func newShop(t *testing.T) *shop {
	return &shop{T: t, s: rollout.New("test", plan.Digest{}), tracker: New([32]byte{}, 0)}
}

func (h *shop) do(c rollout.Command) {
	h.Helper()
	var err error
	if h.s, _, err = h.s.Enact(rollout.Request{By: rollout.FirstAdmin, Command: c, Reason: "test"}); err != nil {
		h.Fatal(err)
	}
}

func (h *shop) publish(v plan.Version, product string) {
	model := plan.Model{Digest: plan.Digest{v[0], v[1]}}
	h.do(rollout.PublishChecked{Publish: rollout.Publish{Version: v, Model: model}, Needs: api.ModelNeeds{Tags: fleet.TagFilter{"product": {product}}}})
}

func (h *shop) makes(product string, initial plan.Version) {
	file, err := fleet.Parse("fleet.yaml", fmt.Appendf(nil, "plants: [{id: p01, tags: {product: %s}, lines: [{id: l01, nodes: 2}]}]", product))
	if err != nil {
		h.Fatal(err)
	}
	h.do(rollout.ApplyFleet{File: file, Initial: initial})
}

// serves has the nodes report their versions, and commits what the tracker then asks for.
func (h *shop) serves(versions ...plan.Version) {
	var nodes []health.Node
	for _, v := range versions {
		nodes = append(nodes, health.Node{OnDisk: []plan.Version{v}, Default: health.Track{Serving: v}})
	}
	h.reports(nodes...)
}

func (h *shop) reports(nodes ...health.Node) {
	h.now += confirmationPace
	arrival := Arrival{Plant: "p01", Agent: 1}
	beacon := h.tracker.Exchange(h.s, arrival, h.now).Beacon
	for i, n := range nodes {
		n.ID, n.Boot, n.Seq, n.Beacon, n.Counted = fleet.NodeID(fmt.Sprint("p01/l01/n", i+1)), 1, uint64(h.now), beacon, beacon
		if n.Withdrawn == nil && n.Epoch == h.s.Epoch {
			n.Withdrawn = h.s.Plan("p01").Withdrawn
		}
		arrival.Report.Nodes = append(arrival.Report.Nodes, n)
	}
	h.tracker.Exchange(h.s, arrival, h.now)
	for _, request := range h.tracker.Step(h.s, h.now) {
		h.do(request.Command)
	}
}

func (h *shop) wantGood(want string) {
	h.Helper()
	var got []plan.Version
	for _, r := range h.s.Fallbacks(fleet.TrackID{Line: "p01/l01"}) {
		got = append(got, r.Version)
	}
	if fmt.Sprint(got) != want {
		h.Errorf("the line has the good versions %v, want %s", got, want)
	}
}

func TestARollbackMovesAHeldLineThatServesAVersionWhichHQHasForgotten(t *testing.T) {
	h := newShop(t)
	for _, v := range []plan.Version{"v1", "v2", "v3"} {
		h.publish(v, "shaft")
	}
	h.makes("shaft", "v1")
	h.do(rollout.Rollback{Version: "v1", WithoutFallback: true})
	h.do(rollout.Rollback{Version: "v2"})
	h.serves("v2", "v2")
	h.do(rollout.Rollback{Version: "v2", To: "v3", Stuck: h.tracker.Stuck(h.s, "v2", h.now)})
	h.wantGood("[v3]")
}

func TestStatusNamesALineThatIsLeftWithItsFormerProduct(t *testing.T) {
	h := newShop(t)
	h.publish("s1", "shaft")
	h.publish("k1", "knuckle")
	h.makes("shaft", "s1")
	h.makes("knuckle", "")
	spec, err := rollout.ParseSpec("rollout.yaml", []byte("{version: k1, waves: [{on: p01}]}"))
	if err != nil {
		t.Fatal(err)
	}
	h.do(rollout.Start{Spec: spec})
	h.do(rollout.Judgement{Rollout: h.s.Rollouts["k1"].Release, Wave: 1, Seq: h.s.Seq, Decision: gate.Decision{Outcome: gate.Advance}})
	h.reports(h.invited("k1"))
	h.do(rollout.Rollback{Version: "k1", WithoutFallback: true})
	h.serves("s1", "s1")
	view, err := h.tracker.Status(h.s, fleet.Everything, h.now)
	if err != nil || len(view.NoGoodVersion) != 1 || !strings.Contains(view.NoGoodVersion[0].Reason, "kestrel rollback k1 --to") {
		t.Errorf("the lines with no good version are %v: %v", view.NoGoodVersion, err)
	}
}
