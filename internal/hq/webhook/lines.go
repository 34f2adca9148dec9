package webhook

import (
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
	"kestrel/internal/hq/trust"
)

// The events of a line's own watch.
const (
	LineAlarm      Type = "line.alarm"
	LineAlarmEnded Type = "line.alarm_ended"
)

// A feed keeps a line's alarm among its warnings, with the line as the scope and the sign as the kind.
func ofLine(w trust.Warning) bool { return w.Scope.Kind() == "line" }

func told(a api.LineAlarm) trust.Warning {
	return trust.Warning{Warning: api.Warning{Obstacle: api.Obstacle{Scope: a.Scope}, Kind: string(a.Sign)}, Model: a.Model.String()}
}

func (f Feed) hasTold(a api.LineAlarm) bool { return slices.Contains(f.Warned, told(a)) }

func stands(w trust.Warning, alarms []api.LineAlarm) bool {
	return slices.ContainsFunc(alarms, func(a api.LineAlarm) bool { return told(a) == w || w.Model == "" && told(a).Warning == w.Warning })
}

func lineEvent(kind Type, w trust.Warning, summary, reason string) *Event {
	line, alarm := fleet.LineID(w.Scope), w.Kind
	if model, _ := fleet.ParseModelName(w.Model); model != "" {
		alarm += " of model " + w.Model
	}
	return &Event{Type: kind, Data: Data{
		Plants: []fleet.PlantID{line.Plant()}, Line: line, Model: w.Model, Sign: health.Sign(w.Kind), Summary: fmt.Sprintf(summary, line, alarm), Reason: reason,
	}}
}

// nextLineAlarm tells of a new sign before the end of the one that it replaces, so that a receiver never takes the line for sound.
func (f Feed) nextLineAlarm(s *rollout.State, c conditions) (Feed, *Event) {
	for _, a := range c.alarms {
		if w := told(a); !f.hasTold(a) {
			f.Warned = append(slices.Clip(f.Warned), w)
			return f, lineEvent(LineAlarm, w, "inspection may be failing on %s (%s)", a.Reason)
		}
	}
	for i, w := range f.Warned {
		if !ofLine(w) || stands(w, c.alarms) {
			continue
		}
		if slices.Contains(c.heard, fleet.Scope(fleet.LineID(w.Scope).Plant())) || !s.Fleet.Has(w.Scope) {
			f.Warned = slices.Concat(f.Warned[:i], f.Warned[i+1:])
			return f, lineEvent(LineAlarmEnded, w, "%s no longer has the alarm %s", "")
		}
	}
	return f, nil
}
