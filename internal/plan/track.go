package plan

import (
	"slices"

	"kestrel/internal/fleet"
)

// Track is what one line may run under one model name.
type Track struct {
	Model fleet.ModelName `json:"model,omitempty"`
	// Releases lists the passed releases that HQ has not withdrawn, newest first.
	Releases []Release `json:"releases,omitempty"`
	// Offer is the one release that the track may try: the running candidate, or else a target that is not the head.
	Offer *Candidate `json:"offer,omitempty"`
}

// Track returns the track with the given id, or nil.
func (p *Plan) Track(id fleet.TrackID) *Track {
	line := p.Line(id.Line)
	if line == nil {
		return nil
	}
	if i := slices.IndexFunc(line.Tracks, func(t Track) bool { return t.Model == id.Model }); i >= 0 {
		return &line.Tracks[i]
	}
	return nil
}

// Baseline returns the release with which r is compared, and to which a hold of r returns the track: the newest earlier
// taken one that is not stopped. The caller says which are, since a plant withdraws and holds releases by itself too.
func (t *Track) Baseline(r Release, stopped func(Release) bool) (Release, bool) {
	for _, earlier := range t.Releases {
		if earlier.Since < r.Since && earlier.Taken && !stopped(earlier) {
			return earlier, true
		}
	}
	return Release{}, false
}
