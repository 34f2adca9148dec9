package web

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strconv"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// nodePage is one node, and what can be done about it.
type nodePage struct {
	api.NodeStatus
	Name     string
	Boot     uint64
	Remedy   remedy
	Isolated bool
	Shown    time.Time
	// Holds are those of its line.
	Holds []api.Hold
}

// remedy is advice, and the order that follows it if the plant has one.
type remedy struct {
	Advice string
	Kind   plan.LocalKind
	Button string
}

func remedyFor(n api.NodeStatus) remedy {
	switch {
	case n.Cause == health.CatchingUp && n.State != health.Unknown:
		return remedy{
			Advice: "It waits in case it has missed a rollback while it was off. If those machines will not be back soon, it can start on the plan that it has. That covers this one boot.",
			Kind:   plan.StartNode, Button: fmt.Sprintf("Start %s without waiting", n.ID),
		}
	case n.Cause == health.LineMinimum && n.State == health.Refused:
		return remedy{
			Advice: fmt.Sprintf("It leaves %s by itself once a line mate is back or added. Or the line can stop: its parts then get no verdict while the node loads the other version. That covers this one swap.", n.Version),
			Kind:   plan.AllowStop, Button: fmt.Sprintf("Let line %s stop for the swap", n.ID.Line()),
		}
	case slices.Contains(n.Impairments, health.UnconfirmedPlan):
		return remedy{
			Advice: "It may have missed a rollback while it was off. If those machines will not be back soon, it can trust the plan that it has, and stop marking. That covers this one boot.",
			Kind:   plan.StartNode, Button: fmt.Sprintf("Start %s on the plan that it has", n.ID),
		}
	case n.NotBuilt:
		return remedy{Advice: "It has never enrolled. Start it with a join token, or put it in maintenance in the fleet file."}
	case n.State == health.Unknown && !n.Awaited:
		return remedy{
			Advice: "Check its power and its network. If it is dead, switch it off and let a spare take its name: the spare can then enrol, also while HQ is out of reach.",
			Kind:   api.ReplaceNode, Button: fmt.Sprintf("Let a spare replace %s", n.ID),
		}
	case n.Cause == health.NoGoodVersion:
		return remedy{Advice: "HQ must name a version for its line, by a rollback to that version."}
	case n.Cause == health.LineTooSmall:
		return remedy{Advice: "Add a node to the line. Otherwise it stays as it is until the version is promoted, and the line can then be allowed to stop for the swap."}
	case n.Cause == health.DiskFull:
		return remedy{Advice: "Free some space on its disk, or replace the disk. It then goes on by itself."}
	case n.Cause == health.NoCopy:
		return remedy{Advice: "Switch on another node of the plant, or put those that stay off in maintenance in the fleet file."}
	case n.Cause == health.WorseOnReferences:
		return remedy{Advice: "The line takes the next version that its references clear. If those are wrong or outdated, remove them, and it takes this one."}
	case n.Cause == health.ScoringReferences:
		return remedy{Advice: "It goes on if the references clear the version. If they leave it in doubt or prove it worse, it may wait for an operator at HQ. The References page says how they stand."}
	case n.Cause == health.WaitingForResume, n.Cause == health.WaitingForUnfreeze:
		return remedy{Advice: "It needs no order from the plant, and waits for an operator at HQ."}
	case n.State == health.Refused:
		return remedy{Advice: "No order from the plant mends this. 'kestrel doctor' on the node, and its log, say more."}
	case len(n.Impairments) > 0:
		return remedy{Advice: "No order from the plant mends this."}
	case n.Reason == "":
		return remedy{Advice: "There is nothing to do."}
	}
	return remedy{Advice: "It needs no order, and goes on by itself once that is over."}
}

func (p *pages) findNode(v *ui.Visit) (api.NodeStatus, error) {
	s, id := p.Status(), fleet.NodeID(v.PathValue("node"))
	i := slices.IndexFunc(s.Nodes, func(n api.NodeStatus) bool { return n.ID == id })
	if i < 0 {
		return api.NodeStatus{}, rpc.Errorf(http.StatusNotFound, "plant %s has no node %.80q", s.Plant, id)
	}
	return s.Nodes[i], nil
}

// node is not live, so that its button cannot become another under the visitor's hand.
func (p *pages) node(v *ui.Visit) (ui.Page, error) {
	n, err := p.findNode(v)
	s := p.Status()
	holds := slices.DeleteFunc(s.Holds, func(h api.Hold) bool { return !h.Scope.Covers(string(n.ID)) })
	page := nodePage{n, path.Base(string(n.ID)), p.Boot(n.ID), remedyFor(n), s.Isolated, time.Now(), holds}
	if len(holds) > 0 && n.Reason == "" && len(n.Impairments) == 0 && page.Remedy.Kind == "" {
		page.Remedy.Advice = "The node needs no order. Labels on the line's parts can end the hold, and so can an operator at HQ."
	}
	for _, scoring := range s.Scoring {
		if n.Cause == health.ScoringReferences && scoring.Line == n.ID.Line() && scoring.Waits != "" {
			page.Remedy.Advice = "The line " + scoring.Waits.Words() + "."
		}
	}
	if page.Remedy.Kind == api.ReplaceNode {
		if _, ordered := p.Spares().Waiting(n.ID); ordered {
			page.Remedy = remedy{Advice: "A spare may take its name: that has been ordered already. Start the spare with this name and a join token."}
		}
	}
	return ui.Page{Template: "node", Title: string(n.ID), Section: "Plant", Data: page}, err
}

// resolve gives the order that the form names. The agent refuses one for which the node no longer waits.
func (p *pages) resolve(v *ui.Visit) (next string, _ error) {
	n, err := p.findNode(v)
	if err != nil {
		return "", err
	}
	kind, reason := plan.LocalKind(v.PostFormValue("kind")), v.PostFormValue("reason")
	if kind == plan.AllowStop && string(n.Intended) != v.PostFormValue("intended") {
		return "", rpc.Errorf(http.StatusConflict, "%s now waits to take %s, which that page did not show; look at the line again", n.ID.Line(), n.Intended)
	}
	if kind == plan.StartNode && strconv.FormatUint(p.Boot(n.ID), 10) != v.PostFormValue("boot") {
		return "", rpc.Errorf(http.StatusConflict, "%s has restarted since that page was opened; look at the node again", n.ID)
	}
	switch kind {
	case api.ReplaceNode:
		_, err = post[api.Replacement](p, v, api.PathPlantReplace, api.ReplaceRequest{Node: n.ID, Reason: reason})
	case plan.AllowStop, plan.StartNode:
		order := api.Order{Kind: kind, Line: n.ID.Line(), Node: n.ID, Version: plan.Version(v.PostFormValue("version")), Reason: reason}
		_, err = post[api.Receipt](p, v, api.PathPlantOrder, order)
	default:
		err = rpc.Errorf(http.StatusBadRequest, "%.80q is not an order for a node", kind)
	}
	return "/#decisions", err
}
