package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/platform/clock"
)

// keepRevoking gives one plant after another a token, and revokes it a few seconds later, whatever the weather.
func (r *run) keepRevoking(ctx context.Context) error {
	const life = 5 * time.Second
	random := rand.New(rand.NewPCG(r.Seed, 2))
	for i := 0; ctx.Err() == nil; i++ {
		name, plant := fmt.Sprint("visitor", i), pick(random, r.roster.Plants).ID
		secret, _, err := r.desk.hq.CreateToken(ctx, name, plan.PlantOperator, plant, api.Options{})
		if !clock.Sleep(ctx, life) || err != nil {
			continue
		}
		if _, err := r.desk.hq.RevokeToken(ctx, name, api.Options{}); err == nil {
			r.noteRevoked(plant, plan.Revocations{Tokens: plan.SetOf(pki.HashToken(secret))})
		}
	}
	return nil
}

func (r *run) noteRevoked(plant fleet.PlantID, more plan.Revocations) {
	r.mu.Lock()
	defer r.mu.Unlock()
	all := r.revoked[plant]
	all.Add(more)
	r.revoked[plant] = all
}

// identities reads those of the plants' machines from their disks.
func (r *run) identities() (all []*pki.Identity, _ error) {
	for _, p := range r.processes {
		if p.Role == pki.HQ {
			continue
		}
		cfg, err := config.LoadMachine(p.Config)
		if err != nil {
			return nil, err
		}
		id, err := pki.Load(cfg.Identity)
		if err != nil {
			return nil, err
		}
		all = append(all, id)
	}
	return all, nil
}

// awaitRevoked waits until HQ has each token so far as revoked, and each machine has saved those of its plant, and every
// key that another machine of its plant has as revoked.
func (r *run) awaitRevoked(ctx context.Context) error {
	r.mu.Lock()
	want := maps.Clone(r.revoked)
	r.mu.Unlock()
	return lab.Await(ctx, patience, func(ctx context.Context) error {
		machines, unread := r.identities()
		tokens, err := r.desk.hq.Tokens(ctx)
		if i := slices.IndexFunc(tokens, func(t api.Token) bool { return t.Revoked.IsZero() && want[t.Plant].Tokens[t.Hash] }); i >= 0 {
			return fmt.Errorf("HQ takes the revoked token %s again", tokens[i].Name)
		}
		for _, id := range machines {
			all := want[id.Name.Plant()]
			all.Add(plan.Revocations{Keys: id.Revocations().Keys})
			want[id.Name.Plant()] = all
		}
		for _, id := range machines {
			if saved := id.Revocations(); !saved.Covers(want[id.Name.Plant()]) {
				return fmt.Errorf("%s has not saved all that is revoked in its plant", id.Name)
			}
		}
		return errors.Join(unread, err)
	})
}
