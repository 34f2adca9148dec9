package pki

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"kestrel/internal/plan"
)

func TestOnlyItsOwnAgentsAndTheReplicasCanStopAVersionInAPlant(t *testing.T) {
	a := must(NewAuthority())
	node, agent, replica := issue(t, a, NodeName("p01/l01/n1")), issue(t, a, AgentName("p01", 1)), issue(t, a, ReplicaName(1))
	// order returns an order as it arrives, with one change to its signed bytes.
	order := func(issuer *Identity, kind plan.LocalKind, version string) (o plan.Order) {
		sent := must(issuer.SignOrder(plan.Decision{Local: plan.Local{Kind: kind, Version: "v2"}}))
		sent.Signed.Body = bytes.Replace(sent.Signed.Body, []byte("v2"), []byte(version), 1)
		must(0, json.Unmarshal(must(json.Marshal(sent)), &o))
		return o
	}
	node.Revoke(agent.KeyID())
	must(node.OpenPlan(must(a.Sign(plan.Plan{Plant: "p01", Key: 3})), "p01")) // the plan key has been rotated too
	for name, o := range map[string]plan.Order{
		"a rollback by an agent that was revoked since": order(agent, plan.CountsRollback, "v2"),
		"a disagreement alarm":                          order(agent, plan.DisagreementAlarm, "v2"),
		"a suspension":                                  order(replica, plan.Suspension, "v2"),
	} {
		if err := node.CheckOrder(o); err != nil || o.Version != "v2" {
			t.Errorf("%s: %+v, %v", name, o.Local, err)
		}
	}
	for name, o := range map[string]plan.Order{
		"a node's":                order(node, plan.CountsRollback, "v2"),
		"another plant's":         order(issue(t, a, AgentName("p02", 1)), plan.CountsRollback, "v2"),
		"another cluster's":       order(issue(t, must(NewAuthority()), AgentName("p01", 1)), plan.CountsRollback, "v2"),
		"an agent's suspension":   order(agent, plan.Suspension, "v2"),
		"a replica's withdrawal":  order(replica, plan.OperatorRollback, "v2"),
		"a permission":            order(agent, plan.AllowStop, "v2"),
		"one with a wrong field":  order(agent, plan.CountsRollback, "v1"),
		"one without a signature": plan.NewOrder(plan.Decision{Local: plan.Local{Kind: plan.CountsRollback, Version: "v2"}}),
	} {
		if err := node.CheckOrder(o); !errors.Is(err, ErrBadOrder) {
			t.Errorf("%s order: %v", name, err)
		}
	}
}
