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
const QualityCaveat = "Recall is a share of the labelled defects that either version rejected, so defects that both miss are not in it. " +
	"Every label is taken at its word. A count belongs to the time at which it reached HQ. Where there is no figure, nothing is known."
