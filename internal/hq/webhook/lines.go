package webhook

import (
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/hq/rollout"
)

// The events of a line's own watch.
const (
	LineAlarm      Type = "line.alarm"
	LineAlarmEnded Type = "line.alarm_ended"
)

// A feed keeps a line's alarm among its warnings, with the line as the scope and the sign as the kind.
func ofLine(w api.Warning) bool { return w.Scope.Kind() == "line" }

func told(a api.LineAlarm) api.Warning {
	return api.Warning{Obstacle: api.Obstacle{Scope: a.Scope}, Kind: string(a.Sign)}
}

func lineEvent(kind Type, w api.Warning, summary, reason string) *Event {
	line := fleet.LineID(w.Scope)
	return &Event{Type: kind, Data: Data{
		Plants: []fleet.PlantID{line.Plant()}, Line: line, Sign: health.Sign(w.Kind), Summary: fmt.Sprintf(summary, line, w.Kind), Reason: reason,
	}}
}

// nextLineAlarm tells of a new sign before the end of the one that it replaces, so that a receiver never takes the line for sound.
func (f Feed) nextLineAlarm(s *rollout.State, c conditions) (Feed, *Event) {
	for _, a := range c.alarms {
		if w := told(a); !slices.Contains(f.Warned, w) {
			f.Warned = append(slices.Clip(f.Warned), w)
			return f, lineEvent(LineAlarm, w, "inspection may be failing on %s (%s)", a.Reason)
		}
	}
	for i, w := range f.Warned {
		if !ofLine(w) || slices.ContainsFunc(c.alarms, func(a api.LineAlarm) bool { return told(a) == w }) {
			continue
		}
		if slices.Contains(c.heard, fleet.Scope(fleet.LineID(w.Scope).Plant())) || !s.Fleet.Has(w.Scope) {
			f.Warned = slices.Concat(f.Warned[:i], f.Warned[i+1:])
			return f, lineEvent(LineAlarmEnded, w, "%s no longer has the alarm %s", "")
		}
	}
	return f, nil
}
