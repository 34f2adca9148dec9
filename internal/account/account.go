// Package account says how a node, a line or a site agent is, given what is intended for it and what has been heard of
// it. HQ's leader and each site agent keep their evidence in their own way, and both judge it here, so that gates, waits,
// status, pages and metrics cannot disagree. It does no I/O and reads no clock.
//
// Everything is unknown until fresh evidence shows otherwise.
package account

import (
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/platform/yamlfile"
)

// silenceAtRest exceeds the age that a live node's report can reach: a poll is held for 10 s, and the report waits up to
// 3 s for an exchange in each direction.
const silenceAtRest = 20 * time.Second

// SilenceLimit returns the age at which evidence stops counting. roundTrip is that of the link which it crosses.
func SilenceLimit(s fleet.Settings, roundTrip time.Duration) time.Duration {
	return min(silenceAtRest+3*min(max(0, roundTrip), s.HealthMaxAge), s.HealthMaxAge)
}

// Contact is how lately a machine has been heard. The zero value is silent.
type Contact struct {
	// Heard says that a report of known age exists. Without one, Age is how long the observer has been listening.
	Heard      bool
	Age, Limit time.Duration
}

// Fresh reports whether the machine's report says anything about the present.
func (c Contact) Fresh() bool { return c.Heard && c.Age < c.Limit }

// Silent reports whether the machine is overdue.
func (c Contact) Silent() bool { return c.Age >= c.Limit }

// Awaited reports whether the machine is unheard only because the observer, such as a new leader, has just begun to
// listen. That proves nothing, and is no cause for alarm either.
func (c Contact) Awaited() bool { return !c.Heard && !c.Silent() }

// Roughly writes a time in at most two units, rounded down.
func Roughly(d time.Duration) string {
	unit := time.Second
	if d >= 5*time.Minute {
		unit = time.Minute
	}
	return yamlfile.FormatDuration(d.Truncate(unit))
}
