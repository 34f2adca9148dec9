package rollout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// archive is a company that changes only its fleet file and its plants' tokens, and often loses HQ.
type archive struct {
	*company
	// replaced has, for each fleet file, the one that HQ had for each plant when it was applied. A file is known by its class.
	replaced map[string]map[fleet.PlantID]string
	// ended has the tokens that a plant has seen revoked.
	ended map[string]bool
}

// TestNoPlantGoesBackToAReplacedFleetFileOrARevokedToken takes HQ to older and newer backups and snapshots, in any order.
func TestNoPlantGoesBackToAReplacedFleetFileOrARevokedToken(t *testing.T) {
	for seed := range *companySeeds {
		a := archive{&company{
			T: t, Rand: rand.New(rand.NewPCG(seed, 1)), s: founded(t, grid(2, 1)), now: time.Unix(2e9, 0), log: []string{fmt.Sprint("seed ", seed)},
			plans: map[fleet.PlantID]*plan.Plan{}, given: map[fleet.LineID]map[plan.Version]bool{},
		}, map[string]map[fleet.PlantID]string{}, map[string]bool{}}
		// Until a person has changed something, HQ counts as empty.
		a.enact(Request{By: FirstAdmin, Command: publish("v3")})
		for i := range 40 {
			a.step(fmt.Sprint("n", i))
		}
	}
}

func (a archive) step(name string) {
	a.now = a.now.Add(time.Minute)
	plant := pick(a.company, somePlants...)
	switch roll := a.IntN(100); {
	case roll < 35:
		a.call(plant)
	case roll < 50:
		a.backups = append(a.backups, a.s)
	case roll < 62 && len(a.backups) > 0:
		a.goBack(pick(a.company, a.backups...))
	case roll < 80:
		a.replaced[name] = map[fleet.PlantID]string{}
		for _, p := range a.s.Fleet.Plants {
			a.replaced[name][p.ID] = strings.Join(p.Classes, "")
		}
		a.enact(Request{By: FirstAdmin, Command: ApplyFleet{File: fleetFile(a, "classes: ["+name+"]\n"+grid(2, 1+a.IntN(2))), Retire: everything}})
	case roll < 90:
		a.enact(Request{By: FirstAdmin, Command: labelToken(name, plant)})
	default:
		if tokens := a.s.plantTokens(plant); len(tokens) > 0 {
			a.enact(Request{By: FirstAdmin, Command: RevokeToken{Name: pick(a.company, tokens...).Name}})
		}
	}
}

func (a archive) call(plant fleet.PlantID) {
	before := a.plans[plant]
	if a.connect(plant); before == nil {
		return
	}
	after := a.plans[plant]
	for older := strings.Join(before.Site.Classes, ""); older != ""; {
		if older = a.replaced[older][plant]; older == strings.Join(after.Site.Classes, "") {
			a.fail("%s has gone from the file %v back to %q", plant, before.Site.Classes, older)
		}
	}
	for _, token := range before.Tokens {
		a.ended[token.Name] = !slices.Contains(after.Tokens, token)
	}
	for _, token := range after.Tokens {
		if a.ended[token.Name] {
			a.fail("%s takes the token %s again", plant, token.Name)
		}
	}
}
