package part

import (
	"errors"
	"fmt"
	"time"
)

// ParseRange reads a query's From and To as people write them. A bound covers all of the day, minute or second that it
// names, and is local time unless it has a zone. The fields name the texts in an error.
func ParseRange(fromField, from, toField, to string) (first, last time.Time, _ error) {
	var faults [2]error
	first, _, faults[0] = parseSpan(fromField, from)
	_, last, faults[1] = parseSpan(toField, to)
	if !last.IsZero() && last.Before(first) {
		return first, last, fmt.Errorf("%s is before %s", toField, fromField)
	}
	return first, last, errors.Join(faults[:]...)
}

// parseSpan returns the first and last instant of the day, minute or second that the text names. Empty text gives zeros.
func parseSpan(field, text string) (first, last time.Time, err error) {
	if text == "" {
		return first, last, nil
	}
	if day, err := time.ParseInLocation(time.DateOnly, text, time.Local); err == nil {
		return day, day.AddDate(0, 0, 1).Add(-1), nil
	}
	for layout, length := range map[string]time.Duration{"15:04": time.Minute, "15:04:05": time.Second} {
		for _, form := range []string{"2006-01-02T%s", "2006-01-02 %s", "2006-01-02T%sZ07:00", "2006-01-02 %sZ07:00"} {
			if first, err = time.ParseInLocation(fmt.Sprintf(form, layout), text, time.Local); err != nil {
				continue
			}
			if first.Nanosecond() != 0 {
				return first.Truncate(time.Millisecond), first, nil
			}
			return first, first.Add(length - 1), nil
		}
	}
	return first, last, fmt.Errorf("%s: %.60q is not a time: write 2026-03-02, \"2026-03-02 06:00\" or 2026-03-02T05:00:00Z", field, text)
}
