package linewatch

import (
	"encoding/json"
	"maps"
	"slices"

	"kestrel/internal/fleet"
)

// The calls that a plant's people make to a site agent, with a bearer token.
const (
	// PathWatch answers a GET with a View of each track. With the parameter line it gives that line's, with their whole logs.
	PathWatch = "/v1/watch"
	// PathAccept takes a posted Acceptance, and PathChallenge a Challenge. Both give a Receipt, and are safe to repeat under a key.
	PathAccept    = "/v1/watch/acceptances"
	PathChallenge = "/v1/watch/challenges"
)

// MaxChecks is the most parts in a challenge.
const MaxChecks = 50

// View is how one track's watch stands.
type View struct {
	fleet.TrackID
	// Learning says that it has had too few parts for anything to be unusual, and Frames that it knows the usual frames.
	Learning bool    `json:"learning"`
	Frames   bool    `json:"frames"`
	Alarms   []Alarm `json:"alarms"`
	// Unheard says that this agent does not hear the line's nodes, so the rest may be outdated and alarms may be missing.
	Unheard bool `json:"unheard,omitempty"`
	// Log has the last challenge, or all challenges and acceptances.
	Log []Entry `json:"log"`
}

// Acceptance says that what a track shows now is in order.
type Acceptance struct {
	fleet.TrackID
	// Key is the same in each try of one acceptance.
	Key    string `json:"key,omitempty"`
	Reason string `json:"reason"`
	// Seen, unless empty, is the Stamp of the alarms that the person has looked at. The call is refused if others stand.
	Seen string `json:"seen,omitempty"`
	// Forget drops what was usual before, and has the watch learn anew.
	Forget bool `json:"forget,omitempty"`
}

// Challenge names known parts that have just been run through a track.
type Challenge struct {
	fleet.TrackID
	// Key is the same in each try of one challenge. Without it, a repeat of one that has passed is refused.
	Key  string   `json:"key,omitempty"`
	Bad  []string `json:"bad"`
	Good []string `json:"good,omitempty"`
	Note string   `json:"note,omitempty"`
}

// Receipt is a saved entry, and how many site agents have it on their disks.
type Receipt struct {
	Entry
	Passed bool `json:"passed"`
	Disks  int  `json:"disks"`
	// OnlyHere says that a challenge has failed, and that neither another agent nor a node has taken its alarm yet.
	OnlyHere bool `json:"only_here,omitempty"`
}

// Stamp tells one set of alarms from another.
func Stamp(alarms []Alarm) (stamp string) {
	for _, a := range alarms {
		stamp += string(a.Sign) + ";"
	}
	return stamp
}

// Standing names the alarms in the same way on every machine: by their signs, and failed challenges by their ids.
func (g Guidance) Standing() (names []string) {
	for _, a := range g.Alarms {
		if a.Sign != "" {
			names = append(names, string(a.Sign))
		}
	}
	for _, e := range g.Failures {
		names = append(names, e.ID)
	}
	return names
}

// Standing is that of the track's Guidance.
func (t *Track) Standing() []string {
	return Guidance{Alarms: []Alarm{t.OnParts.Alarm, t.OnLabels.Alarm}, Failures: t.failures()}.Standing()
}

// Guidance is an agent's answer to Counts.
type Guidance struct {
	Summary Summary `json:"summary"`
	Limits  Limits  `json:"limits,omitempty"`
	// Alarms has those on parts and labels, and Failures the challenges that stand.
	Alarms   []Alarm `json:"alarms,omitempty"`
	Failures []Entry `json:"failures,omitempty"`
	// Ended has the ids of the latest failed challenges that no longer stand.
	Ended []string `json:"ended,omitempty"`
	// History is the track's, while it has Alarms.
	History json.RawMessage `json:"history,omitempty"`
}

// SaysTheSame reports whether a node that has saved one need not save the other.
func (g Guidance) SaysTheSame(other Guidance) bool {
	return maps.Equal(g.Limits, other.Limits) && Stamp(g.Alarms) == Stamp(other.Alarms) && g.Summary.Accepted.Equal(other.Summary.Accepted) &&
		slices.EqualFunc(g.Failures, other.Failures, func(a, b Entry) bool { return a.ID == b.ID })
}

// Follow returns the guidance that a node is to keep, given its agents' answers. An agent that has lost its disk takes
// no limits away: only a person does, who has the watch forget.
func (g Guidance) Follow(answers []Guidance) Guidance {
	if len(answers) == 0 {
		return g
	}
	best := answers[0]
	for _, other := range answers[1:] {
		if other.Summary.ahead(best.Summary) {
			best = other
		}
	}
	if len(best.Limits) == 0 && len(g.Limits) > 0 && !best.Summary.Accepted.After(g.Summary.Accepted) {
		best.Summary, best.Limits = g.Summary, g.Limits
	}
	return best
}
