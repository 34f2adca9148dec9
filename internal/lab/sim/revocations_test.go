package sim

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/host"
	"kestrel/internal/plant/poll"
)

var revocationSchedules = flag.Uint64("revocations", 30, "how many schedules TestRevocationsThroughDisasters plays")

// TestRevocationsThroughDisasters adds credentials of every kind to the schedules of TestCatchingUp. Each machine has a real
// identity folder, whose disk may hang, and judges callers with the code that its port uses.
func TestRevocationsThroughDisasters(t *testing.T) {
	seen := map[string]int{}
	play := func(seed uint64, barePlans bool) {
		a := &access{company: newCompany(seed, 1+int(seed%2), seen), dir: t.TempDir(), hosts: map[*works][]*plantHost{}, signed: map[*issuedPlan]signedAnswer{}}
		a.barePlans = barePlans
		for _, kind := range credentialKinds {
			a.issue(kind, oneOf(a.company, a.sites))
		}
		a.round()
		a.past = append(a.past[:1], a.head)
		for range 100 {
			a.act()
			a.checkNoneReturns()
		}
		if a.heal(); a.breach != "" {
			t.Fatalf("breach in schedule %d: %s (plans without lists: %t)\n%s", seed, a.breach, barePlans, strings.Join(a.log, "\n"))
		}
	}
	play(onlyAFolderRemembers, true)
	for seed := *firstDisaster; seed < *firstDisaster+*revocationSchedules; seed++ {
		play(seed, false)
		play(seed, true)
	}
	for _, event := range slices.Concat(credentialKinds, []string{"told while diverged", "told while closed", "told on a hung disk"}) {
		if seen[event] == 0 {
			t.Errorf("no schedule had %q", event)
		}
	}
}

// onlyAFolderRemembers is a rare schedule, in which every plan and log that has a revocation is lost.
const onlyAFolderRemembers = 985

var credentialKinds = []string{"plant token", "join token", "admin token", "session", "machine key", "plan key"}

// access is a company with credentials, and with machines that check them.
type access struct {
	*company
	dir         string
	hosts       map[*works][]*plantHost
	credentials []*credential
	signed      map[*issuedPlan]signedAnswer
	// barePlans says that plans come without lists, as they do from a machine of release 4.
	barePlans bool
}

type credential struct {
	name, kind string
	plant      *works
	revoke     rollout.Command
	revoked    bool
	// endedAtHQ and refusedBy ask a state of HQ and a machine of the plant. The second is nil if no such machine ever takes it.
	endedAtHQ func(*rollout.State) bool
	refusedBy func(*host.Machine) bool
}

// plantHost is the identity of the plant's agent, or of one of its nodes.
type plantHost struct {
	*host.Machine
	// node is nil for the agent. It points into the plant's list, since a node that loses its disk is a new camera.
	node   **camera
	hung   bool
	opened *issuedPlan
	// confirmed has the credentials that it has refused with nothing left to save.
	confirmed map[*credential]bool
}

func (h *plantHost) off() bool { return h.node != nil && (*h.node).off }

func (a *access) issue(kind string, p *works) {
	name := fmt.Sprint(strings.ReplaceAll(kind, " ", "-"), len(a.credentials))
	c := &credential{name: name, kind: kind, plant: p, revoke: rollout.Trust(trust.RevokeToken{Name: name})}
	token, node := trust.CreateToken{Name: name, Role: plan.Admin, Hash: pki.HashToken(name)}, p.nodes[0].id
	c.endedAtHQ = func(s *rollout.State) bool {
		t, _ := s.TokenWith(token.Hash)
		return !t.Revoked.IsZero()
	}
	var create rollout.Command
	switch kind {
	case "admin token":
		create = rollout.Trust(token)
	case "plant token":
		token.Role, token.Plant = plan.PlantOperator, p.id
		create, c.refusedBy = rollout.Trust(token), func(m *host.Machine) bool { return refusesToken(m, name) }
	case "join token":
		token.Role, token.Plant, token.Life = plan.JoinNode, p.id, 24*time.Hour
		create, c.refusedBy = rollout.Trust(token), func(m *host.Machine) bool { return !m.MayJoin(p.nodes[1].id, token.Hash) }
	case "session":
		c.revoke = rollout.Trust(trust.RevokeToken{Name: name + "@example.com"})
		c.endedAtHQ = func(s *rollout.State) bool { return s.SessionEnded(name+"@example.com", 0) }
	case "machine key":
		key := plan.KeyID(name)
		create = rollout.Trust(trust.Enrol{Applicants: []trust.Applicant{{Name: string(node), Key: key, Certified: true}}})
		c.revoke = rollout.Trust(trust.RevokeKey{Name: string(node), Key: key})
		c.endedAtHQ = func(s *rollout.State) bool { return slices.Contains(s.RevokedIn(p.id), key) }
		c.refusedBy = func(m *host.Machine) bool { return m.Identity.IsRevoked(key) }
	case "plan key":
		number := a.head.PlanKey
		forged := must(keys.authority.Sign(plan.Plan{Plant: p.id, Key: number}))
		c.revoke, c.endedAtHQ = rollout.Trust(trust.RotatePlanKey{}), func(s *rollout.State) bool { return s.PlanKey > number }
		c.refusedBy = func(m *host.Machine) bool {
			_, err := m.OpenPlan(forged)
			return errors.Is(err, pki.ErrRetiredKey)
		}
		if number > 0 {
			return // to show such a plan would teach the machine a rotation
		}
	}
	if create == nil || a.do(create) {
		a.credentials = append(a.credentials, c)
	}
}

// refusesToken asks a machine whose plan still lists the token, as that on an old disk does.
func refusesToken(m *host.Machine, secret string) bool {
	impatient, cancel := context.WithCancel(context.Background())
	cancel()
	request := httptest.NewRequestWithContext(impatient, http.MethodGet, "/", nil)
	request.Header.Set("Authorization", "Bearer "+secret)
	_, err := m.Authorize(&plan.Plan{Tokens: []plan.Token{{Role: plan.PlantOperator, Hash: pki.HashToken(secret)}}}, request, plan.PlantOperator)
	return err != nil
}

// hostsOf returns the plant's machines, the agent first.
func (a *access) hostsOf(p *works) []*plantHost {
	if a.hosts[p] != nil {
		return a.hosts[p]
	}
	for _, node := range []**camera{nil, &p.nodes[0], &p.nodes[1]} {
		name := pki.AgentName(p.id, 1)
		if node != nil {
			name = must(pki.ParseName(string((*node).id)))
		}
		dir := filepath.Join(a.dir, name.ID)
		must(0, os.CopyFS(dir, os.DirFS(identity(name, 0).Dir())))
		a.hosts[p] = append(a.hosts[p], &plantHost{Machine: &host.Machine{Identity: must(pki.Load(dir))}, node: node, confirmed: map[*credential]bool{}})
	}
	return a.hosts[p]
}

func (a *access) act() {
	p := oneOf(a.company, a.sites)
	h := oneOf(a.company, a.hostsOf(p))
	switch roll := a.IntN(100); {
	case roll < 55:
		a.company.act()
	case roll < 61:
		a.issue(oneOf(a.company, credentialKinds), p)
	case roll < 75:
		if c := oneOf(a.company, a.credentials); !c.endedAtHQ(a.head.State) && a.do(c.revoke) {
			a.seen[c.kind]++
			c.revoked = true
		}
	case roll < 87:
		a.tell(p)
	case roll < 90:
		a.passOn(p)
	case roll < 94:
		h.hung = !h.hung
		a.say("the disk of %s hangs: %t", h.Identity.Name, h.hung)
	default:
		a.say("%s loses what it has not saved", h.Identity.Name)
		h.Identity, h.opened = must(pki.Load(h.Identity.Dir())), nil
	}
}

// tell gives the agent HQ's list, as any answer does. Whatever HQ has revoked must then be refused by each machine that runs.
func (a *access) tell(p *works) {
	if !p.certified {
		return
	}
	a.say("%s gets HQ's list", p.id)
	list := must(keys.authority.SignRevocations(a.head.Revocations(p.id)))
	a.hostsOf(p)[0].HearRevocations(&poll.Revocations{Lists: []plan.Signed{list}})
	a.passOn(p)
	a.showEndings(p)
	for _, h := range a.hostsOf(p) {
		for event, is := range map[string]bool{"told while diverged": a.head.HasDiverged(p.id), "told while closed": a.closed, "told on a hung disk": h.hung} {
			if is {
				a.seen[event]++
			}
		}
	}
	// A machine must go on taking the key of its own plan until it gets another.
	a.checkRefused(p, func(c *credential) bool { return c.kind != "plan key" })
}

func (a *access) showEndings(p *works) {
	lists, planKey, err := identity(pki.ReplicaName(1), 0).OpenEndings(a.hostsOf(p)[0].Identity.Endings(), p.id)
	a.do(must(rollout.Relearn{Plant: p.id, Lists: lists, PlanKey: planKey}, err))
}

func (a *access) checkRefused(p *works, due func(*credential) bool) {
	for _, c := range a.credentials {
		for _, h := range a.hostsOf(p) {
			if c.plant == p && c.refusedBy != nil && due(c) && !h.off() && c.endedAtHQ(a.head.State) && !c.refusedBy(h.Machine) {
				a.fail("%s is connected, and takes %s", h.Identity.Name, c.name)
			}
		}
	}
}

// passOn has the nodes poll until each may have heard the other through the agent.
func (a *access) passOn(p *works) {
	agent, nodes := a.hostsOf(p)[0], a.hostsOf(p)[1:]
	for _, n := range slices.DeleteFunc(slices.Repeat(nodes, 2), (*plantHost).off) {
		answer := agent.TellRevocations(n.TellRevocations(nil))
		n.HearRevocations(answer)
		agent.HearRevocations(n.TellRevocations(answer))
	}
}

// signedAnswer is a plan, and the list that HQ sends beside each.
type signedAnswer struct {
	plan *plan.Signed
	list plan.Signed
}

// openPlan shows the machine the plan that its rules hold, unless it has taken that since it started.
func (a *access) openPlan(p *works, h *plantHost) error {
	held := a.plans[p.agent.Memory().Signed]
	if h.node != nil {
		held = a.plans[(*h.node).Signed]
	}
	if held == nil || held == h.opened {
		return nil
	}
	if _, known := a.signed[held]; !known {
		a.signed[held] = signedAnswer{must(keys.authority.Sign(*held.Plan)), must(keys.authority.SignRevocations(held.from.Revocations(p.id)))}
	}
	if !a.barePlans {
		h.HearRevocations(&poll.Revocations{Lists: []plan.Signed{a.signed[held].list}})
	}
	_, err := h.OpenPlan(a.signed[held].plan)
	if err == nil {
		h.opened = held
	}
	return err
}

// checkNoneReturns wants each machine to refuse all that it has confirmed, before it has read any plan.
func (a *access) checkNoneReturns() {
	for _, p := range a.sites {
		for _, h := range a.hostsOf(p) {
			for _, c := range a.credentials {
				if h.confirmed[c] && !c.refusedBy(h.Machine) {
					a.fail("%s takes %s again", h.Identity.Name, c.name)
				}
			}
			_ = a.openPlan(p, h) // its key may be retired, until HQ learns that
			if h.hung {
				continue
			}
			must(0, h.Identity.SaveTrust())
			for _, c := range a.credentials {
				h.confirmed[c] = c.plant == p && c.refusedBy != nil && c.refusedBy(h.Machine)
			}
		}
	}
}

// survives reports whether some disk that HQ will hear from has the revocation.
func (a *access) survives(c *credential) bool {
	states := append([]*rollout.State{a.head.State}, a.head.Aside()...)
	for _, p := range a.sites {
		states = append(states, p.copy.State)
		if own := a.plans[p.agent.Memory().Signed]; own != nil && (p == c.plant || c.refusedBy == nil) {
			states = append(states, own.from.State)
		}
	}
	return slices.ContainsFunc(states, c.endedAtHQ) || slices.ContainsFunc(a.hostsOf(c.plant), func(h *plantHost) bool { return h.confirmed[c] })
}

// heal wants every revocation that has survived to hold everywhere once the faults are over.
func (a *access) heal() {
	survivors := slices.DeleteFunc(slices.Clone(a.credentials), func(c *credential) bool { return !a.survives(c) })
	a.company.heal()
	for _, p := range a.sites {
		a.tell(p)
	}
	a.round()
	a.checkNoneReturns()
	for _, c := range a.credentials {
		if !c.revoked && c.kind != "plan key" && c.endedAtHQ(a.head.State) {
			a.fail("%s is ended, and nobody has revoked it", c.name)
		}
	}
	for _, c := range survivors {
		if !c.endedAtHQ(a.head.State) {
			a.fail("HQ lacks the revocation of %s, which a disk had", c.name)
		}
	}
	for _, p := range a.sites {
		a.checkRefused(p, func(*credential) bool { return true })
		for _, h := range a.hostsOf(p) {
			if err := a.openPlan(p, h); err != nil {
				a.fail("%s refuses HQ's plan: %v", h.Identity.Name, err)
			}
		}
	}
}
