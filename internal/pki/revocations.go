package pki

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// listContext keeps anything else that the CA has signed from passing as a list of revocations.
const listContext = "kestrel revocations\x00"

// List is a plant's revocations as HQ has signed them. A plan serves as one if it came without its own, as from release 4.
type List struct {
	ID     plan.ListID
	Signed plan.Signed
	says   plan.Revocations
	isPlan bool
}

// replaces reports whether a machine that has the list needs the other no more. Of two that say the same, all keep the same one.
func (l List) replaces(other List) bool {
	switch {
	case !l.says.Proves(other.says):
		return false
	case !other.says.Covers(l.says):
		return true
	case l.isPlan != other.isPlan:
		return other.isPlan
	}
	return cmp.Or(cmp.Compare(l.epoch(), other.epoch()), cmp.Compare(l.ID, other.ID)) >= 0
}

func (l List) epoch() plan.Epoch { return l.says.Runs[l.says.Runs.Last()] }

// SignRevocations signs with the CA's key, since a plant that has diverged may know a later plan key than HQ does.
func (a *Authority) SignRevocations(r plan.Revocations) (plan.Signed, error) {
	body, err := json.Marshal(r)
	if err != nil {
		return plan.Signed{}, err
	}
	signature, err := crypto.SignMessage(a.caKey, rand.Reader, append([]byte(listContext), body...), crypto.SHA256)
	return plan.Signed{Body: body, Signature: signature}, err
}

func (id *Identity) openList(signed plan.Signed, plant fleet.PlantID) (List, error) {
	list := List{ID: signed.ListID(), Signed: signed}
	if id.ca.CheckSignature(x509.ECDSAWithSHA256, append([]byte(listContext), signed.Body...), signed.Signature) != nil {
		return id.openPlanAsList(signed, plant)
	}
	if err := json.Unmarshal(signed.Body, &list.says); err != nil {
		return list, fmt.Errorf("read a list of revocations: %w", err)
	}
	if list.says.Plant != plant {
		return list, fmt.Errorf("the list of revocations is for plant %s, not %s", list.says.Plant, plant)
	}
	return list, nil
}

// openPlanAsList learns no key from the plan, since a machine must go on taking that of its own until it gets another.
func (id *Identity) openPlanAsList(signed plan.Signed, plant fleet.PlantID) (List, error) {
	checker := &Identity{ca: id.ca}
	checker.planKeys = id.Endings().PlanKeys
	if _, err := checker.checkSignature(&signed); err != nil {
		return List{}, errors.New("the signature on a list of revocations is not HQ's")
	}
	p, err := id.readPlan(&signed, plant)
	if err != nil {
		return List{}, err
	}
	return planAsList(p, signed), nil
}

func planAsList(p *plan.Plan, signed plan.Signed) List {
	return List{ID: signed.ListID(), Signed: signed, says: p.Revocations(), isPlan: true}
}

// Endings is a machine's proof of what HQ has revoked and retired.
type Endings struct {
	Lists    []plan.Signed `json:"lists,omitempty"`
	PlanKeys Lineage       `json:"plan_keys"`
}

// Endings returns the machine's own.
func (id *Identity) Endings() *Endings {
	id.mu.Lock()
	defer id.mu.Unlock()
	e := &Endings{PlanKeys: id.planKeys}
	for _, list := range id.lists {
		e.Lists = append(e.Lists, list.Signed)
	}
	return e
}

// OpenEndings returns what a machine of the plant can prove to be revoked there, and the number of its newest plan key.
func (id *Identity) OpenEndings(e *Endings, plant fleet.PlantID) (lists []plan.Revocations, planKey int, _ error) {
	if err := e.PlanKeys.check(id.ca); err != nil {
		return nil, 0, err
	}
	for _, signed := range e.Lists {
		list, err := id.openList(signed, plant)
		if err != nil {
			return nil, 0, err
		}
		lists = append(lists, list.says)
	}
	return lists, len(e.PlanKeys.Keys) - 1, nil
}

// TakeList puts a signed list in force. The machine keeps it to pass on, unless it has one that says at least as much.
func (id *Identity) TakeList(signed plan.Signed) error {
	list, err := id.openList(signed, id.Name.Plant())
	if err != nil {
		return err
	}
	id.keep(list)
	return nil
}

// EndAsIn is TakeList for a plan that the machine has opened.
func (id *Identity) EndAsIn(p *plan.Plan, signed plan.Signed) {
	says := p.Revocations()
	proves := func(held List) bool { return held.says.Proves(says) }
	if !proves(List{}) && !slices.ContainsFunc(id.Lists(), proves) {
		id.keep(planAsList(p, signed))
	}
}

func (id *Identity) keep(list List) {
	id.mu.Lock()
	defer id.mu.Unlock()
	id.end(list.says)
	if !slices.ContainsFunc(id.lists, func(held List) bool { return held.replaces(list) }) {
		id.lists = append(slices.DeleteFunc(slices.Clone(id.lists), list.replaces), list)
		id.noteChange()
	}
}

// Lists returns the signed lists that the machine holds. The slice is never changed.
func (id *Identity) Lists() []List {
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.lists
}

// ListIDs names those of Lists. It is never nil.
func (id *Identity) ListIDs() []plan.ListID {
	ids := []plan.ListID{}
	for _, list := range id.Lists() {
		ids = append(ids, list.ID)
	}
	return ids
}

// End refuses from now on whatever the revocations name, and ends the calls in progress with such machines.
func (id *Identity) End(r plan.Revocations) {
	id.mu.Lock()
	defer id.mu.Unlock()
	id.end(r)
}

func (t *trust) end(r plan.Revocations) {
	if t.revoked.Add(r) {
		t.noteChange()
		t.endUntrusted()
	}
}

// Revocations returns all that the machine knows to be revoked.
func (id *Identity) Revocations() plan.Revocations {
	id.mu.Lock()
	defer id.mu.Unlock()
	return id.revoked
}
