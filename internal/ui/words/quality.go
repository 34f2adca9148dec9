package words

import (
	"fmt"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/platform/prose"
)

// Unwatched names the lines that nothing watches for one reason.
func Unwatched(u api.Unwatched) string {
	switch {
	case u.On[0] == fleet.Everything:
		return "every line"
	case u.Lines == len(u.On) && u.On[0].Kind() == "line":
		return prose.Some(u.On)
	}
	return fmt.Sprintf("%s (%s)", prose.Some(u.On), prose.Count(u.Lines, "line"))
}

// QualityCaveat says what the figures over time do and do not show.
const QualityCaveat = "Audited recall is the share of all defects that the version stopped, as labels on passed parts show it. " +
	"Recall of caught counts only defects that either version rejected, so it stays high when both are blind. " +
	"Every label is taken at its word, and a few good passes labelled defective lower audited recall a lot. A count belongs to the time at which it reached HQ. Where there is no figure, nothing is known."

// NoAudits stands in for an audited recall.
const NoAudits = "There is no audited recall, so nobody knows how many defects escape. It needs labels on a random sample of passed parts."

// Holds returns the holds that a person should know of, and the lines that only wait for their first labels.
func Holds(holds []api.Hold) (suspected, routine []api.Obstacle) {
	for _, h := range holds {
		if h.Routine && !h.NeedsPerson {
			routine = append(routine, h.Obstacle)
		} else {
			suspected = append(suspected, h.Obstacle)
		}
	}
	return suspected, routine
}
