// Package webhook tells receivers what happens to the fleet, in the form that Standard Webhooks specifies.
//
// There is no queue. For each receiver HQ replicates a Feed: how far it has been told of the history, which rollouts and
// plants it believes to be in trouble, and the message that is on its way. The next message is whatever sets that
// apart from the truth, so a new leader repeats at most one, and a receiver that was down gets no backlog of old alarms.
package webhook

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/tracker"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Type is a kind of event.
type Type string

// The types of event.
const (
	Advanced        Type = "rollout.advanced"
	RolledBack      Type = "rollout.rolled_back"
	Lifted          Type = "rollout.suspension_lifted"
	Held            Type = "version.held"
	HoldLifted      Type = "version.hold_lifted"
	Paused          Type = "rollout.paused"
	Resumed         Type = "rollout.resumed"
	Cancelled       Type = "rollout.cancelled"
	Blocked         Type = "rollout.blocked"
	Unblocked       Type = "rollout.unblocked"
	PlantRolledBack Type = "plant.rolled_back"
	PlantSilent     Type = "plant.silent"
	SilenceEnded    Type = "plant.silence_ended"
	PlantWarning    Type = "plant.warning"
	WarningEnded    Type = "plant.warning_ended"
	Test            Type = "webhook.test"
)

// Event is the body of a message.
type Event struct {
	Type Type      `json:"type"`
	Time time.Time `json:"timestamp"`
	Data Data      `json:"data"`
	// Text says the same for Slack and its likes, which refuse a body without one.
	Text string `json:"text,omitempty"`
}

// Data says what an event is about.
type Data struct {
	Cluster string          `json:"cluster"`
	Epoch   plan.Epoch      `json:"epoch"`
	Summary string          `json:"summary"`
	Version plan.Version    `json:"version,omitempty"`
	By      string          `json:"by,omitempty"`
	Reason  string          `json:"reason,omitempty"`
	Plants  []fleet.PlantID `json:"plants,omitempty"`
	Line    fleet.LineID    `json:"line,omitempty"`
	Model   string          `json:"model,omitempty"`
	Sign    health.Sign     `json:"sign,omitempty"`
}

// Message is an event with the id that it keeps through every attempt.
type Message struct {
	ID    string `json:"id"`
	Event Event  `json:"event"`
}

// Feed is what one receiver has been told, counting the pending message. It is never modified.
type Feed struct {
	// Revision counts the feed's changes. Each applies only to the one before it.
	Revision uint64 `json:"revision"`
	// Webhook is the Since of the webhook, which tells it from an earlier one of the same name.
	Webhook uint64 `json:"webhook"`
	// Seen is the Seq of the last entry of the history that is dealt with.
	Seen uint64 `json:"seen"`
	// Told is how many events of the entry after that have been told.
	Told int `json:"told,omitempty"`
	trust.Alarms
	// Earlier has the alarms from before a restore. The receiver may or may not have heard their end, so it is told of
	// each again: that it has ended, or that it stands.
	Earlier trust.Alarms `json:"earlier,omitzero"`
	Pending *Message     `json:"pending,omitempty"`
	// Untold has the lines' alarms that began while the pending message waited. They are told even if they have ended.
	Untold []api.LineAlarm `json:"untold,omitempty"`
	// Rejected has the earlier messages whose content the receiver has refused, oldest first.
	Rejected []Message `json:"rejected,omitempty"`
	// Deferred stands for the rejected messages that found no room there.
	Deferred Deferred `json:"deferred,omitzero"`
	// Gone says that the receiver has answered 410, and so gets nothing more.
	Gone bool `json:"gone,omitempty"`
}

// Feeds holds the feeds by their webhooks' names. It is never modified.
type Feeds map[string]Feed

// Update replaces one feed. It is what enters HQ's log.
type Update struct {
	Name string `json:"name"`
	Feed Feed   `json:"feed"`
}

// Apply returns the feeds after the update, or rollout.ErrStale if another came first.
func (f Feeds) Apply(u Update) (Feeds, error) {
	if u.Feed.Revision != f[u.Name].Revision+1 {
		return f, rollout.ErrStale
	}
	next := Feeds{}
	maps.Copy(next, f)
	next[u.Name] = u.Feed
	return next, nil
}

// Told returns the Seq of the last entry that no receiver has yet to hear of.
func (f Feeds) Told(s *rollout.State) uint64 {
	told := s.Seq
	for _, hook := range f.Mark(s).LiveWebhooks() {
		told = min(told, cmp.Or(hook.Told, told))
	}
	return told
}

// Mark returns the state for a backup, which holds no feeds. Each webhook says there how far its receiver has been told.
func (f Feeds) Mark(s *rollout.State) *rollout.State {
	marked := new(*s)
	marked.Webhooks = maps.Clone(s.Webhooks)
	for name, hook := range s.LiveWebhooks() {
		feed := f[name]
		if feed.Webhook != hook.Since {
			feed = begin(s, hook)
		}
		hook.Told, hook.Alarms, hook.Rejected = feed.Seen, feed.With(feed.Earlier), encodeRejected(feed.Rejected)
		switch {
		case feed.Gone:
			hook.Told = 0
		case len(feed.Deferred.Types) > 0:
			hook.Told = max(feed.Deferred.Seen, hook.Since+1) - 1 // one of them may be pending
		case feed.Pending != nil && feed.Told == 0 && feed.Seen > hook.Since:
			hook.Told-- // the feed counts its pending message as told
		}
		marked.Webhooks[name] = hook
	}
	return marked
}

// begin returns a webhook's first feed. After a restore it goes on where the backup's was, or else with the restore.
func begin(s *rollout.State, hook trust.Webhook) Feed {
	for _, e := range slices.Backward(s.History) {
		switch {
		case e.Action == api.ActionRestore:
			return Feed{Webhook: hook.Since, Seen: cmp.Or(hook.Told, e.Seq-1), Earlier: hook.Alarms, Rejected: decodeRejected(hook.Rejected)}
		case e.Action == api.ActionAddWebhook && e.Seq == hook.Since:
			return Feed{Webhook: hook.Since, Seen: e.Seq}
		}
	}
	return Feed{Webhook: hook.Since, Seen: s.Seq}
}

// next returns the event that the receiver lacks, if any, and the feed that counts it as told.
func (f Feed) next(s *rollout.State, c conditions, wall time.Time) (Feed, *Event) {
	f, e := f.nextDeferred(s)
	if e == nil {
		f, e = f.nextChange(s)
	}
	if e != nil {
		return f, e
	}
	if f, e = f.nextAlarm(s, c); e == nil {
		// The feed's own alarms are up to date, so this can only end an earlier one.
		all := Feed{Alarms: f.With(f.Earlier)}
		all, e = all.nextAlarm(s, c)
		f.Earlier = all.Alarms
	}
	f.Earlier = f.Earlier.Without(f.Alarms)
	if e != nil {
		e.Time, e.Data.Cluster, e.Data.Epoch = wall.UTC(), s.Cluster, s.Epoch
	}
	return f, e
}

func (f Feed) nextAlarm(s *rollout.State, c conditions) (Feed, *Event) {
	f, e := f.nextPlants(c)
	if e == nil {
		f, e = f.nextLineAlarm(s, c)
	}
	if e == nil {
		f, e = f.nextBlock(s, c)
	}
	if e == nil {
		f, e = f.nextWarning(s, c)
	}
	return f, e
}

func (f Feed) nextChange(s *rollout.State) (Feed, *Event) {
	for _, e := range s.History.After(f.Seen) {
		events := eventsOf(s, e)
		due := events[min(f.Told, len(events)):]
		if len(due) > 1 {
			f.Told++
		} else {
			f.Seen, f.Told = e.Seq, 0
		}
		if len(due) > 0 {
			return f, &due[0]
		}
	}
	return f, nil
}

// eventsOf returns what receivers hear of one change. A rollback, for one, can also cancel other rollouts.
func eventsOf(s *rollout.State, e *api.Entry) (events []Event) {
	data := Data{Cluster: s.Cluster, Epoch: e.Epoch, Summary: e.Summary, Version: e.Version, By: e.By, Reason: e.Reason}
	switch e.Action {
	case api.ActionPass, api.ActionLift, api.ActionHold, api.ActionLiftHold:
		types := map[api.Action]Type{api.ActionPass: Advanced, api.ActionLift: Lifted, api.ActionHold: Held, api.ActionLiftHold: HoldLifted}
		events = append(events, Event{Type: types[e.Action], Time: e.Time, Data: data})
	case api.ActionRollback, api.ActionStartHQ, api.ActionRestore, api.ActionBury, api.ActionDiverge, api.ActionRejoin, api.ActionMerge:
		// A rollback takes the version's twins with it. One that only names a version to fall back to withdraws nothing.
		// Each withdrawal begins an epoch, also one that a restore has kept, with its first time.
		if !s.BeganEpoch(e) {
			break
		}
		for _, v := range slices.Sorted(maps.Keys(s.Withdrawn)) {
			if w := s.Withdrawn[v]; w.Epoch == e.Epoch {
				told := data
				told.Version, told.By, told.Reason = v, w.By, w.Reason
				events = append(events, Event{Type: RolledBack, Time: w.Time, Data: told})
			}
		}
	}
	types := map[api.Phase]Type{api.Paused: Paused, api.Running: Resumed, api.Cancelled: Cancelled}
	for _, move := range e.Moves {
		data.Version, data.Summary = move.Version, fmt.Sprintf("the rollout of %s is %s", move.Version, move.To)
		if data.Reason = move.Why; e.Version == move.Version && e.Reason != "" {
			data.Reason = e.Reason
		}
		events = append(events, Event{Type: types[move.To], Time: e.Time, Data: data})
	}
	// These come last, so that a feed that release 4 has left within an entry counts the same events.
	if e.RolledBackIn != "" {
		data.Version, data.Summary, data.Reason, data.Plants = e.Version, e.Summary, e.Reason, []fleet.PlantID{e.RolledBackIn}
		events = append(events, Event{Type: PlantRolledBack, Time: e.Time, Data: data})
	}
	return append(events, incidentalHolds(s, e)...)
}

// incidentalHolds tells of the holds that began with a change of another kind, such as those that a version inherits at its start.
// It leaves out the waits for first labels, with which every wave begins.
func incidentalHolds(s *rollout.State, e *api.Entry) (events []Event) {
	if e.Action == api.ActionHold {
		return nil
	}
	scopes := map[plan.Version][]fleet.Scope{}
	if len(e.StaysHeld) > 0 {
		scopes[e.Version] = slices.Clip(e.StaysHeld)
	}
	for _, h := range e.Held {
		if slices.ContainsFunc(s.Holds, func(record plan.HoldRecord) bool { return record.Hold == h && record.Alarm() }) {
			scopes[h.Version] = append(scopes[h.Version], h.Scope)
		}
	}
	for _, v := range slices.Sorted(maps.Keys(scopes)) {
		summary := fmt.Sprintf("%s is held on %s", v, prose.Some(scopes[v]))
		events = append(events, Event{Type: Held, Time: e.Time, Data: Data{Cluster: s.Cluster, Epoch: e.Epoch, Summary: summary, Version: v}})
	}
	return events
}

func (f Feed) nextPlants(c conditions) (Feed, *Event) {
	var fallen, ended, still []fleet.PlantID
	for _, id := range slices.Sorted(maps.Keys(c.contacts)) {
		if c.contacts[id] == tracker.Silent && !slices.Contains(f.Silent, id) {
			fallen = append(fallen, id)
		}
	}
	if len(fallen) > 0 {
		f.Silent = slices.Concat(f.Silent, fallen)
		return f, &Event{Type: PlantSilent, Data: Data{Plants: fallen, Summary: "HQ gets no reports from " + prose.Some(fallen)}}
	}
	for _, id := range f.Silent {
		if contact, listed := c.contacts[id]; contact == tracker.InTouch || contact == tracker.Unexpected || !listed && c.contacts != nil {
			ended = append(ended, id)
		} else {
			still = append(still, id)
		}
	}
	if len(ended) == 0 {
		return f, nil
	}
	f.Silent = still
	return f, &Event{Type: SilenceEnded, Data: Data{Plants: ended, Summary: "HQ no longer misses reports from " + prose.Some(ended)}}
}

func (f Feed) nextBlock(s *rollout.State, c conditions) (Feed, *Event) {
	for i, v := range f.Blocked {
		summary := fmt.Sprintf("the rollout of %s is no longer blocked", v)
		if s.Targets[v] == nil {
			summary += ": it has ended"
		} else if !c.free[v] {
			continue
		}
		f.Blocked = slices.Concat(f.Blocked[:i], f.Blocked[i+1:])
		return f, &Event{Type: Unblocked, Data: Data{Version: v, Summary: summary}}
	}
	for _, r := range s.Active() {
		if view, ok := c.blocked[r.Version]; ok && !slices.Contains(f.Blocked, r.Version) {
			f.Blocked = append(slices.Clip(f.Blocked), r.Version)
			summary := fmt.Sprintf("the rollout of %s is blocked in wave %d", r.Version, view.Wave)
			return f, &Event{Type: Blocked, Data: Data{Version: r.Version, Summary: summary, Reason: view.Reason}}
		}
	}
	return f, nil
}

func (f Feed) nextWarning(s *rollout.State, c conditions) (Feed, *Event) {
	plants := func(w api.Warning) []fleet.PlantID { return []fleet.PlantID{fleet.NodeID(w.Scope).Plant()} }
	like := func(w api.Warning) func(api.Warning) bool {
		return func(other api.Warning) bool { return other.Scope == w.Scope && other.Kind == w.Kind }
	}
	for i, w := range f.Warned {
		if !ofLine(w) && (slices.Contains(c.heard, w.Scope) || removed(s, string(w.Scope))) && !slices.ContainsFunc(c.warnings, like(w.Warning)) {
			f.Warned = slices.Concat(f.Warned[:i], f.Warned[i+1:])
			return f, &Event{Type: WarningEnded, Data: Data{Plants: plants(w.Warning), Summary: fmt.Sprintf("%s no longer warns of %s", w.Scope, w.Kind)}}
		}
	}
	for _, w := range c.warnings {
		if !slices.ContainsFunc(f.Warned, func(told trust.Warning) bool { return like(w)(told.Warning) }) {
			data := Data{Plants: plants(w), Summary: fmt.Sprintf("%s warns of %s", w.Scope, w.Kind), Reason: w.Reason}
			w.Reason = ""
			f.Warned = append(slices.Clip(f.Warned), trust.Warning{Warning: w})
			return f, &Event{Type: PlantWarning, Data: data}
		}
	}
	return f, nil
}

// removed reports whether a site agent has been revoked, or its plant has left the fleet. It will never end its warnings itself.
func removed(s *rollout.State, agent string) bool {
	m, enrolled := s.Machines[agent]
	_, revoked := s.Revoked[m.Key]
	return enrolled && revoked || !s.Trust().InFleet(agent)
}
