package linewatch

import (
	"fmt"
	"strings"

	"kestrel/internal/platform/prose"
)

// Name returns the line's, and the model's unless that is the default.
func (v View) Name() string { return strings.TrimSpace(string(v.Line) + " " + string(v.Model)) }

// State says what the watch can see.
func (v View) State() string {
	switch {
	case len(v.Alarms) > 0:
		return "alarm"
	case v.Unheard:
		return "not watched now, since its nodes send no counts"
	case v.Learning:
		return "learning from its first parts"
	case !v.Frames:
		return "as usual, but it gets no pictures that it can measure"
	}
	return "as usual"
}

// Words says what was seen and what to do.
func (a Alarm) Words() string {
	if a.Input != "" {
		return fmt.Sprintf("input %s: %s", a.Input, a.Sign.Words())
	}
	return a.Sign.Words()
}

// Outcome is a challenge's.
func (e Entry) Outcome() string {
	if e.Failed() {
		return "FAILED"
	}
	if len(e.Assumed) > 0 {
		return "passed on an assumption"
	}
	return "passed"
}

// Assumption says what a challenge's pass rests on, if anything.
func (e Entry) Assumption() string {
	if len(e.Assumed) == 0 {
		return ""
	}
	return "The line rejected " + prose.Some(e.Assumed) + ", and passed it seconds later. The challenge holds only if that was a further camera, and not a second run. " +
		`kestrel cannot tell which until the line has "cameras: {views: N}" in the fleet file.`
}

// Words says what was done. It can follow the name of who did it.
func (e Entry) Words() string {
	switch {
	case e.IsChallenge():
		return fmt.Sprintf("recorded a challenge with %s, which %s", prose.Count(len(e.Checks), "part"), e.Outcome())
	case e.Forgot:
		return "had the watch forget what was normal, and learn anew"
	}
	return "accepted " + prose.Some(e.Signs) + " as normal"
}

// Truth is what the part is known to be.
func (c Check) Truth() string {
	if c.Defective {
		return "bad"
	}
	return "good"
}

// Verdict says what the line made of the part, and whether that was wrong.
func (c Check) Verdict() string {
	verdict := "pass"
	if c.Rejected {
		verdict = "reject"
	}
	if c.Rejected != c.Defective {
		verdict += " (WRONG)"
	}
	return verdict
}
