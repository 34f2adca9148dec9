package webhook

import (
	"maps"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/plan"
)

// gather is how long a change of contact waits for others, so that plants which are cut off together share one event.
// Their last reports are at most three seconds apart.
const gather = 5 * time.Second

// Sight is what the leader sees at one moment.
type Sight struct {
	// Rollouts has those that have not ended.
	Rollouts []api.RolloutStatus
	Contacts map[fleet.PlantID]tracker.Contact
	// Warnings has those of the site agents in Heard, and Alarms those of the plants in it.
	Warnings []api.Warning
	Alarms   []api.LineAlarm
	Heard    []fleet.Scope
}

// See takes a Sight.
func See(t *tracker.Tracker, s *rollout.State, now time.Duration) Sight {
	sight := Sight{Contacts: t.Contacts(s, now)}
	for _, r := range s.Active() {
		if view, err := t.Rollout(s, r.Version, now); err == nil {
			sight.Rollouts = append(sight.Rollouts, view)
		}
	}
	for _, plant := range s.Fleet.Plants {
		warnings, heard := t.Warnings(s, plant.ID, now)
		sight.Warnings, sight.Heard = append(sight.Warnings, warnings...), append(sight.Heard, heard...)
		if alarms, fresh := t.LineAlarms(s, plant.ID, now); fresh {
			sight.Alarms, sight.Heard = append(sight.Alarms, alarms...), append(sight.Heard, fleet.Scope(plant.ID))
		}
	}
	return sight
}

// conditions is what is certain enough to tell. Of anything else, a receiver goes on believing what it was told last.
// It is never modified.
type conditions struct {
	// blocked has the rollouts that have been blocked for long, and free those that are not blocked at all.
	blocked map[plan.Version]api.RolloutStatus
	free    map[plan.Version]bool
	// warnings has those of the site agents in heard, and alarms those of the plants in it.
	warnings []api.Warning
	alarms   []api.LineAlarm
	heard    []fleet.Scope
	// contacts is nil until the first have been gathered.
	contacts map[fleet.PlantID]tracker.Contact
}

// stage is one wave of one rollout.
type stage struct {
	rollout plan.Epoch
	wave    int
}

// watch turns one leader's sights into conditions. The zero value is ready.
type watch struct {
	blockedSince map[stage]time.Duration
	contacts     map[fleet.PlantID]tracker.Contact
	// gathered is when the contacts that have begun to change are taken. It is zero while none has.
	gathered time.Duration
}

// update takes a sight. Every wave is blocked while its nodes fetch and load, so that is news only after patience.
func (w *watch) update(sight Sight, patience, now time.Duration) conditions {
	c := conditions{blocked: map[plan.Version]api.RolloutStatus{}, free: map[plan.Version]bool{}, warnings: sight.Warnings, alarms: sight.Alarms, heard: sight.Heard}
	blockedSince := map[stage]time.Duration{}
	for _, r := range sight.Rollouts {
		if r.Blocked == 0 {
			c.free[r.Version] = true
			continue
		}
		at := stage{r.Epoch, r.Wave}
		since, known := w.blockedSince[at]
		if !known {
			since = now
		}
		if blockedSince[at] = since; now-since >= patience {
			c.blocked[r.Version] = r
		}
	}
	w.blockedSince = blockedSince

	switch {
	case w.contacts != nil && maps.Equal(w.contacts, sight.Contacts):
		w.gathered = 0
	case w.gathered == 0:
		w.gathered = now + gather
	case now >= w.gathered:
		w.contacts, w.gathered = sight.Contacts, 0
	}
	c.contacts = w.contacts
	return c
}
