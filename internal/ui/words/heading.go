package words

import (
	"slices"

	"kestrel/internal/api"
)

// HoldsHeading says what the suspected holds wait for.
func HoldsHeading(holds []api.Hold) string {
	switch {
	case !slices.ContainsFunc(holds, func(h api.Hold) bool { return h.NeedsPerson }):
		return "Held until labels decide"
	case slices.ContainsFunc(holds, func(h api.Hold) bool { return !h.NeedsPerson && !h.Routine }):
		return "Held until labels or a person decide"
	}
	return "Held until a person decides"
}
