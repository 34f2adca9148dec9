package site

import (
	"context"
	"path/filepath"
	"slices"

	"kestrel/internal/platform/clock"
	"kestrel/internal/site/mqtt"
)

func (s *site) openMQTT() (err error) {
	if s.Config.MQTT == nil {
		return nil
	}
	s.mqtt, err = mqtt.Open(mqtt.Options{
		MQTT: *s.Config.MQTT, Dir: filepath.Join(s.Config.Data, mqttName), Self: s.Identity.Name, Lines: s.lineStatuses, Records: s.ledger,
		Announcements: &s.announcements, Prepare: s.passOn,
	})
	return err
}

// runMQTT waits out the agent's start, since its disk may have an old plan.
func (s *site) runMQTT(ctx context.Context) {
	if s.mqtt == nil {
		return
	}
	for pause := new(clock.Backoff); s.settledPlan(ctx) == nil; {
		if !pause.Wait(ctx) {
			return
		}
	}
	s.mqtt.Run(ctx)
}

func (s *site) lineStatuses() (all []mqtt.Status) {
	s.mu.Lock()
	lines, memory := s.rules.Account(clock.Now()), s.rules.Memory()
	s.mu.Unlock()
	watches := s.watcher.Report(clock.Now())
	for _, line := range lines {
		status := mqtt.Describe(&line, &memory, watches.Alarms)
		if slices.Contains(watches.Unknown, line.ID) {
			status = status.WithAlarmsUnknown()
		}
		all = append(all, status)
	}
	return all
}
