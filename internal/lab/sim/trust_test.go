package sim

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
)

// Stop orders are signed and checked with real keys. All schedules share them, since a key takes some writes to make.
var keys struct {
	dir       string
	authority *pki.Authority
	made      sync.Map
}

func TestMain(m *testing.M) {
	keys.dir, keys.authority = must(os.MkdirTemp("", "kestrel-sim-")), must(pki.NewAuthority())
	defer os.RemoveAll(keys.dir)
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// identity returns that of a machine which has had so many predecessors under its name.
func identity(name pki.Name, replaced int) *pki.Identity {
	dir := filepath.Join(keys.dir, name.ID, fmt.Sprint(replaced))
	issue, _ := keys.made.LoadOrStore(dir, sync.OnceValue(func() *pki.Identity {
		must(0, keys.authority.Issue(dir, name))
		return must(pki.Load(dir))
	}))
	return issue.(func() *pki.Identity)()
}

func (a *agent) identity() *pki.Identity {
	return identity(pki.AgentName(a.plant.id, a.number), a.replaced)
}

// keyring is what a plant's machines know of keys. All of them learn of a revocation with the first.
type keyring struct {
	checker *pki.Identity
	valid   map[string]bool
}

func (p *plant) trusted() *pki.Identity {
	if p.checker == nil {
		p.checker, p.valid = must(pki.Load(identity(pki.AgentName(p.id, 1), 0).Dir())), map[string]bool{}
	}
	return p.checker
}

func (p *plant) revoke(keys []plan.KeyID) {
	if slices.ContainsFunc(keys, func(key plan.KeyID) bool { return !p.trusted().IsRevoked(key) }) {
		p.checker.Revoke(keys...)
		clear(p.valid)
	}
}

func (p *plant) verified(orders plan.Orders) plan.Orders {
	return slices.DeleteFunc(slices.Clone(orders), func(o plan.Order) bool {
		checker, signature := p.trusted(), string(o.Signed.Signature)
		if _, checked := p.valid[signature]; !checked {
			p.valid[signature] = checker.CheckOrder(o) == nil
		}
		return !p.valid[signature]
	})
}

// changeKeys has HQ replace an agent, or rotate its plan key, while an order stands that the leader has not heard of.
// The order must stay in force, and reach the machines that come back on empty disks.
func (w *world) changeKeys() {
	w.runFor(3*w.settings.HealthMaxAge + time.Minute) // nothing that the storm delayed is on its way any more
	n := pick(w, w.nodes())
	p, v, issuer := n.plant, n.serving(), n.plant.agents[0]
	if v == "" || stopped(issuer.rules.Memory(), v) || w.hq.state().IsWithdrawn(v) {
		return
	}
	w.seen["keys changed"]++
	p.cutUp = true
	w.runFor(time.Second)
	if w.chance(0.7) {
		issuer.rules.Decide(plan.Decision{Local: plan.Local{Kind: plan.OperatorRollback, Version: v}})
	} else {
		d := plan.Decision{Local: plan.Local{Kind: plan.Suspension, Version: v}, Epoch: w.hq.state().Epoch, By: rollout.FirstAdmin}
		issuer.obey(plan.Orders{must(identity(pki.ReplicaName(1), 0).SignOrder(d))})
	}
	issuer.update()
	w.runFor(5 * time.Second)

	before := w.hq.state().Epoch
	if w.chance(0.5) {
		w.hq.command(rollout.Trust(trust.RotatePlanKey{}))
	} else {
		w.hq.command(rollout.Trust(trust.Enrol{Applicants: []trust.Applicant{{Name: issuer.name, Key: issuer.identity().KeyID(), Certified: true}}}))
		w.hq.command(rollout.Trust(trust.RevokeMachines{Names: []string{issuer.name}}))
		issuer.up = false
		issuer.replaced++
	}
	w.runFor(5 * time.Second)
	models := maps.Clone(issuer.disk.models)
	issuer.disk.empty(w)
	issuer.disk.models = models
	issuer.start()
	n.kill()
	n.disk.empty(w)
	n.start()
	w.runFor(30 * time.Second)

	for _, a := range p.agents {
		if m := a.rules.Memory(); m.Epoch() <= before || !stopped(m, v) {
			w.fail("%s is at epoch %d, and has no order against %s, after HQ changed keys at epoch %d", a.name, m.Epoch(), v, before+1)
		}
	}
	for _, n := range p.nodes {
		if !stopped(n.orders.Save.Memory.Memory, v) {
			w.fail("%s has no order against %s, after HQ changed keys", n.ID, v)
		}
	}
}
