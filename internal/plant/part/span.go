package part

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// ErrUnknownZone refuses a time without a zone where the local one is not known.
var ErrUnknownZone = errors.New("the variable TZ names no zone that kestrel knows: set it to one such as Europe/Berlin, or write times as in 2026-03-02T06:00+01:00")

// localZone returns nil if Go has taken UTC in the place of a TZ that it cannot load, such as a POSIX rule.
func localZone() *time.Location {
	if time.Local.String() == "UTC" && !slices.Contains([]string{"", "UTC", "UTC0"}, strings.TrimPrefix(os.Getenv("TZ"), ":")) {
		return nil
	}
	return time.Local
}

// ParseRange reads a query's From and To as people write them. A bound covers all of the day, minute or second that it
// names, and is local time unless it has a zone. In the hour that comes twice when clocks go back, it covers both.
// The fields name the texts in an error.
func ParseRange(fromField, from, toField, to string) (first, last time.Time, _ error) {
	var faults [2]error
	first, _, faults[0] = parseSpan(fromField, from, localZone())
	_, last, faults[1] = parseSpan(toField, to, localZone())
	if !last.IsZero() && last.Before(first) {
		return first, last, fmt.Errorf("%s is before %s", toField, fromField)
	}
	return first, last, errors.Join(faults[:]...)
}

// parseSpan returns the first and last instant of the day, minute or second that the text names. Empty text gives zeros.
func parseSpan(field, text string, zone *time.Location) (first, last time.Time, err error) {
	if text == "" {
		return first, last, nil
	}
	if day, err := time.Parse(time.DateOnly, text); err == nil {
		return localSpan(day, 24*time.Hour, zone)
	}
	for clock, length := range map[string]time.Duration{"15:04": time.Minute, "15:04:05": time.Second} {
		for _, layout := range []string{"2006-01-02T" + clock, "2006-01-02 " + clock} {
			if shown, err := time.Parse(layout, text); err == nil {
				return localSpan(shown, length, zone)
			}
			for _, offset := range []string{"Z07:00", "Z0700"} {
				if at, err := time.Parse(layout+offset, text); err == nil {
					return localSpan(at.UTC(), length, time.UTC)
				}
			}
		}
	}
	return first, last, fmt.Errorf("%s: %.60q is not a time: write 2026-03-02, \"2026-03-02 06:00\" or 2026-03-02T05:00:00Z", field, text)
}

// localSpan returns the first and last instant at which the zone's clocks show a time of the given length.
// shown holds the clocks' reading as if it were UTC.
func localSpan(shown time.Time, length time.Duration, zone *time.Location) (first, last time.Time, _ error) {
	if zone == nil {
		return first, last, ErrUnknownZone
	}
	end := shown.Add(length - 1)
	if shown.Nanosecond() != 0 {
		shown, end = shown.Truncate(time.Millisecond), shown
	}
	return slices.MinFunc(instants(shown, zone), time.Time.Compare), slices.MaxFunc(instants(end, zone), time.Time.Compare), nil
}

// instants returns each instant at which the zone's clocks show the time. For one that they skip, it returns what was
// meant by the clocks of the day before, and by those of the day after.
func instants(shown time.Time, zone *time.Location) []time.Time {
	var meant, exact []time.Time
	for _, days := range []int{-1, 1} {
		_, offset := shown.AddDate(0, 0, days).In(zone).Zone()
		at := shown.Add(-time.Duration(offset) * time.Second).In(zone)
		meant = append(meant, at)
		if _, inForce := at.Zone(); inForce == offset {
			exact = append(exact, at)
		}
	}
	if len(exact) == 0 {
		return meant
	}
	return exact
}
