package plan

import (
	"slices"

	"kestrel/internal/fleet"
)

// Track is what one line may run under one model name.
type Track struct {
	Model fleet.ModelName `json:"model,omitempty"`
	// Candidate is the offer, the one release that the track may try: that of a running rollout, or else a target that is not the head.
	Candidate *Candidate `json:"candidate,omitempty"`
	// Ahead has the releases that are newer than the head, and Good the others. Release 3 would move forward to any of Good.
	Ahead []Release `json:"ahead,omitempty"`
	Good  []Release `json:"good,omitempty"`
	// Former lists the releases that are for the line's former product. None of them is offered.
	Former []Version `json:"former,omitempty"`
	// Prefetch is a version that a later wave will bring here.
	Prefetch Version `json:"prefetch,omitempty"`
}

// Track returns the line's track of a model name. One that the line lacks has no releases.
func (l *Line) Track(model fleet.ModelName) Track {
	if model == "" {
		return Track{Candidate: l.Candidate, Ahead: l.Ahead, Good: l.Good, Former: l.Former, Prefetch: l.Prefetch}
	}
	if i := slices.IndexFunc(l.Tracks, func(t Track) bool { return t.Model == model }); i >= 0 {
		return l.Tracks[i]
	}
	return Track{Model: model}
}

// AllTracks returns a track for each name that the line lists.
func (l *Line) AllTracks() []Track {
	if !l.Lists("") {
		return l.Tracks
	}
	return append([]Track{l.Track("")}, l.Tracks...)
}

// SetTrack gives the line a track that it does not have yet.
func (l *Line) SetTrack(t Track) {
	if t.Model == "" {
		l.Candidate, l.Ahead, l.Good, l.Former, l.Prefetch = t.Candidate, t.Ahead, t.Good, t.Former, t.Prefetch
	} else {
		l.Tracks = append(l.Tracks, t)
	}
}

// Releases returns those that HQ has not withdrawn.
func (t Track) Releases() Releases {
	if len(t.Ahead) == 0 {
		return t.Good
	}
	return slices.Concat(t.Ahead, t.Good)
}

// StockedTaken is how many of a track's taken releases have their files kept for them.
const StockedTaken = 3

// Releases lists a track's releases, newest first. A promotion makes a release passed, and a passed one is taken once the
// track has served it on HQ's lease, or a person has chosen it for the track.
type Releases []Release

// Head returns the newest taken release, which the track runs, or the zero Release.
func (rs Releases) Head() Release {
	if i := slices.IndexFunc(rs, Release.Taken); i >= 0 {
		return rs[i]
	}
	return Release{}
}

// Target returns the newest release, which the track should run, or the zero Release.
func (rs Releases) Target() Release {
	if len(rs) == 0 {
		return Release{}
	}
	return rs[0]
}

// Stocked returns the releases whose files are kept whether or not a node has them: the target, and the newest taken ones.
func (rs Releases) Stocked() (stocked Releases) {
	taken := 0
	for i, r := range rs {
		if i == 0 || r.Taken() {
			stocked = append(stocked, r)
		}
		if r.Taken() {
			taken++
		}
		if taken == StockedTaken {
			break
		}
	}
	return stocked
}

// Lag describes the releases between a release and its baseline on a track. The zero value is none.
type Lag struct {
	// Allowance is the loss beyond the default that their rollouts allowed, which the release may show too.
	Allowance float64 `json:"allowance,omitempty"`
	// Skips says that the track has missed one of them, or that one was not compared. A loss may then be that one's, and so withdraws nothing.
	Skips bool `json:"skips,omitempty"`
}

// Less reports whether a comparison across l says more of a release than one across the other lag.
func (l Lag) Less(other Lag) bool {
	if l.Skips != other.Skips {
		return other.Skips
	}
	return l.Allowance < other.Allowance
}

// Plus returns the lag across both.
func (l Lag) Plus(other Lag) Lag {
	return Lag{Allowance: min(1, l.Allowance+other.Allowance), Skips: l.Skips || other.Skips}
}

// MayBeWeaker reports whether a person has accepted that the release may fall short of the one before it.
func (r Release) MayBeWeaker() bool { return !r.Compared() || r.AllowedLoss > 0 }

// Across returns the lag of a comparison that reaches past the release, to the one before it. Nobody has accepted any
// particular loss of a release that was not compared, so that allows none. It only keeps a loss from withdrawing the next.
func (r Release) Across() Lag {
	return r.Lag.Plus(Lag{Allowance: r.AllowedLoss, Skips: !r.Compared()})
}

// AwaitsTake reports whether HQ has yet to hear the line serve the release: at all, or since a lift.
func (r Release) AwaitsTake() bool { return !r.Taken() || r.Lifted != 0 }

// BeforeReturn returns the release that a line serves while it waits to return to the lifted ones, or else the head.
func (rs Releases) BeforeReturn() Release {
	for _, r := range rs {
		if !r.AwaitsTake() {
			return r
		}
	}
	return rs.Head()
}
