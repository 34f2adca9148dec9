package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/catchup"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// loseDisksAmongManyPlants has HQ make changes that reach only the plants which may not wait for them, and lose its disks
// before any other poll has ended. The plants then call in any order, and some never do.
func loseDisksAmongManyPlants(seed uint64, log func(string, ...any)) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 3)), log: log, seen: map[string]int{}}
	s := rollout.New("sim", plan.Digest{})
	do := func(c rollout.Command) {
		req := rollout.Request{By: "ann", Reason: "simulated", Time: w.wall(), Command: c}
		if s.Blank() {
			req.Founds = 1
		}
		next, _, err := s.Enact(req)
		s = must(next, err)
	}
	var plants []fleet.PlantID
	var agents []trust.Applicant
	text := "plants:\n"
	for p := range 10 + w.IntN(40) {
		id := fleet.PlantID(fmt.Sprint("p", p))
		plants, agents = append(plants, id), append(agents, trust.Applicant{Name: string(id) + "/site/1", Key: plan.KeyID(id), Certified: true})
		text += fmt.Sprintf("- {id: %s, lines: [{id: l1, nodes: 1}]}\n", id)
	}
	do(rollout.Publish{Version: "v1", Model: plan.Model{Digest: plan.Digest{1}, Size: 1}})
	do(rollout.ApplyFleet{File: must(fleet.Parse("fleet.yaml", []byte(text))), Initial: "v1"})
	do(rollout.Trust(trust.Enrol{Applicants: agents}))

	// Some keepers are cut off while HQ makes the changes, and may call first afterwards. They are never half of the plants.
	old, keepers := s, catchup.Keepers(s.Enrolled())
	cutOff := slices.Clone(keepers)
	w.Shuffle(len(cutOff), func(i, j int) { cutOff[i], cutOff[j] = cutOff[j], cutOff[i] })
	cutOff = cutOff[:min(pick(w, []int{2, 2, 3, 3, 6, 9}), (len(plants)-1)/2)]
	receipts := catchup.Receipts{}
	copies, plans := map[fleet.PlantID]*rollout.State{}, map[fleet.PlantID]plan.Point{}
	for i := range 6 {
		at := plan.LogPosition{Head: s.Head()}
		for _, id := range keepers {
			if i == 0 || !slices.Contains(cutOff, id) {
				receipts[catchup.Agent{Plant: id, Number: 1}] = at
			}
		}
		for _, id := range plants {
			if i > 0 && slices.Contains(cutOff, id) {
				continue
			}
			if plans[id] = s.Plan(id).Point(); i == 0 || slices.Contains(keepers, id) || !catchup.MayWait(s, id, copies[id].Head()) || !receipts.Cover(s, keepers, at) {
				copies[id] = s
			}
		}
		if i < 5 {
			do(rollout.Trust(trust.CreateToken{Name: fmt.Sprint("shift", i), Role: plan.Labels, Plant: pick(w, plants), Hash: plan.Digest{1, byte(i)}}))
		}
	}
	for _, id := range plants {
		if !copies[id].Knows(id, plans[id]) {
			w.fail("an HQ that caught up from %s alone would not know that plant's plan", id)
		}
	}

	return w.catchUpFrom(plants, copies, plans, s, pick(w, []*rollout.State{old, rollout.New("sim", plan.Digest{})}))
}

// catchUpFrom has the plants call an HQ that is back at the state s, until it opens. It must then have all that it had lost.
func (w *world) catchUpFrom(plants []fleet.PlantID, copies map[fleet.PlantID]*rollout.State, plans map[fleet.PlantID]plan.Point, lost, s *rollout.State) *world {
	roll := catchup.NewRoll()
	w.Shuffle(len(plants), func(i, j int) { plants[i], plants[j] = plants[j], plants[i] })
	if w.chance(0.5) {
		knowsAll := func(id fleet.PlantID) int { return map[bool]int{true: 1}[copies[id] == lost] }
		slices.SortStableFunc(plants, func(a, b fleet.PlantID) int { return knowsAll(a) - knowsAll(b) })
	}
	for _, id := range plants {
		from, at := catchup.Agent{Plant: id, Number: 1}, plans[id]
		roll.Hear(from, health.Agent{Epoch: at.Epoch, Mark: at.Mark, Run: at.Run, Copy: &plan.LogPosition{Head: copies[id].Head()}})
		if roll.Wants(s, 0, true, from) && roll.Show(s, copies[id]) {
			s = s.CatchUp(copies[id])
		}
		roll.Decide(s, 0, nil, w.now)
		w.now += time.Hour
		if _, waiting := roll.Decide(s, 0, nil, w.now); waiting == "" {
			if !s.Continues(lost.Head()) {
				w.fail("HQ opens without %d acknowledged changes", lost.Seq-s.Seq)
			}
			return w
		}
	}
	w.fail("HQ stays closed, although every plant has called")
	return w
}

func TestHQLosesNoChangeThatOnlyItsKeepersHave(t *testing.T) {
	playSchedules(t, *epochSchedules, loseDisksAmongManyPlants)
}
