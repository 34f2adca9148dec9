package fence

import (
	"slices"

	"kestrel/internal/plan"
)

// Why says what keeps a release from giving unmarked verdicts on a track.
type Why string

// The reasons. A release to which several apply has the first.
const (
	// Sound means that nothing does.
	Sound Why = ""
	// Suspended means that an operator has asked for its rollback, which HQ has yet to commit.
	Suspended Why = "suspended"
	// Deleted means that nobody has its files any more.
	Deleted Why = "deleted"
	// Failed means that the line could not load it. A node finds that out by trying, so only StandingWithout gives this.
	Failed Why = "failed"
	// FormerProduct means that it is for a product which the line no longer makes.
	FormerProduct Why = "former_product"
	// Held means that an alarm stands on it, or that the line's own labels have yet to clear it.
	Held Why = "held"
	// NotTaken means that the line has never served it under a lease.
	NotTaken Why = "not_taken"
	// AwaitsLease means that its hold is lifted, and that the line needs a lease to return to it.
	AwaitsLease Why = "awaits_lease"
)

// Stops tells what has been decided against a track's releases. A Fence answers from a machine's plan and stop orders,
// and HQ from its state.
type Stops interface {
	plan.Catalogue
	Withdrawn(plan.Version) bool
	Suspended(plan.Version) bool
	Held(plan.Release) bool
	// Deleted reports whether HQ has deleted the release's files.
	Deleted(plan.Release) bool
	// Tripped reports whether a disagreement alarm keeps the candidate in shadow.
	Tripped(plan.Candidate) bool
}

// Standing is what a line should serve under one model name. HQ, the agents and the previews all take it from StandingOf.
// A node adds only which of the releases it has at hand.
type Standing struct {
	// Serves gives the verdicts: a rollout's candidate once its wave has begun and nothing holds it, and otherwise Fallback.
	// It is zero if every release is withdrawn.
	Serves plan.Release
	// Intended is Serves, or the release that takes its place as soon as HQ gives a lease: a late offer, or a lifted release.
	Intended plan.Release
	// Fallback is what the line serves with no lease and no link. That is its newest sound release, or else a last resort.
	Fallback plan.Release
	// LastResort says what is wrong with Fallback, whose verdicts are then marked.
	LastResort Why
	// Offer is the release that the line may try, or zero.
	Offer plan.Candidate
	// Barred has the releases that the line would prefer to its newest sound one, newest first.
	Barred []Bar
}

// Bar is a release that a line does not serve unmarked, with the reason.
type Bar struct {
	plan.Release
	Why Why
}

// Marked says why the line will go on marking every verdict, or returns Sound.
func (s Standing) Marked() Why {
	if !s.Intended.Same(s.Fallback) {
		return Sound
	}
	return s.LastResort
}

// HasFallenBackTo reports whether the version is the line's sound fallback. A wait for labels on a later release of it
// then keeps nothing from the line.
func (s Standing) HasFallenBackTo(v plan.Version) bool {
	return s.LastResort == Sound && s.Fallback.Version == v
}

// BarredReleases returns Barred without the reasons.
func (s Standing) BarredReleases() (releases plan.Releases) {
	for _, bar := range s.Barred {
		releases = append(releases, bar.Release)
	}
	return releases
}

// Standing returns that of the fence's track.
func (f Fence) Standing() Standing { return StandingOf(f.track, f) }

// StandingWithout is Standing for a line that cannot load some releases. unusable gives each one's reason, or Sound.
func (f Fence) StandingWithout(unusable func(plan.Release) Why) Standing {
	return rules[Fence]{track: f.track, stops: f, unusable: unusable}.standing()
}

// StandingOf returns what a track should serve.
func StandingOf[S Stops](t plan.Track, stops S) Standing {
	return rules[S]{track: t, stops: stops}.standing()
}

// rules reads a track in the light of its stops. It is generic so that a node, which asks at each step, allocates nothing.
type rules[S Stops] struct {
	track    plan.Track
	stops    S
	unusable func(plan.Release) Why
}

func (f Fence) rules() rules[Fence] { return rules[Fence]{track: f.track, stops: f} }

func (t rules[S]) standing() (s Standing) {
	var offered bool
	s.Offer, offered = t.offer()
	if offered && t.stops.Held(s.Offer.Release) {
		s.Barred = append(s.Barred, Bar{s.Offer.Release, Held})
	}
	// lifted is the newest release that awaits a lease, and lastResort the best of those that are not sound at all.
	var lifted plan.Release
	var lastResort Bar
	target := !offered
	for _, r := range t.track.Releases() {
		if t.stops.Withdrawn(r.Version) {
			continue
		}
		why := t.why(r)
		if why == Sound {
			s.Fallback = r
			break
		}
		if why == AwaitsLease && lifted.Version == "" {
			lifted = r
		}
		if bar := (Bar{r, why}); lastResort.Version == "" || bar.rank(offered) > lastResort.rank(offered) {
			lastResort = bar
		}
		// A line tries only its newest release, and none whose files an offer brings again.
		if broughtAgain := offered && t.sameFiles(r, s.Offer.Release); (r.Taken() || target) && !broughtAgain {
			s.Barred = append(s.Barred, Bar{r, why})
		}
		target = false
	}
	switch {
	case s.Fallback.Version != "":
	case lifted.Version != "": // the line had nothing older to go to, and so has never left it
		s.Fallback = lifted
	default:
		s.Fallback, s.LastResort = lastResort.Release, lastResort.Why
	}
	s.Serves, s.Intended = s.Fallback, s.Fallback
	if lifted.Version != "" {
		s.Intended = lifted
	}
	if offered && !s.Offer.Shadow {
		s.Intended = s.Offer.Release
		if !s.Offer.Late {
			s.Serves = s.Offer.Release
		}
	}
	return s
}

// rank orders last resorts, of which the newest wins a tie. A line stays on its former product's version while it has an offer.
func (b Bar) rank(offered bool) int {
	switch {
	case b.Why == Suspended:
		return 0
	case !b.Taken(), b.Why == FormerProduct && !offered:
		return 1
	}
	return 2
}

func (t rules[S]) why(r plan.Release) Why {
	switch flaw := t.flaw(r); {
	case t.stops.Suspended(r.Version):
		return Suspended
	case t.unusable != nil && t.unusable(r) != Sound:
		return t.unusable(r)
	case flaw == Sound && r.Lifted != 0:
		return AwaitsLease
	default:
		return flaw
	}
}

// Flaw says why one of the track's releases can only be a last resort, or returns Sound.
func (f Fence) Flaw(r plan.Release) Why { return f.rules().flaw(r) }

func (t rules[S]) flaw(r plan.Release) Why {
	switch {
	case slices.Contains(t.track.Former, r.Version):
		return FormerProduct
	case t.stops.Held(r):
		return Held
	case !r.Taken():
		return NotTaken
	case t.passesOver(r):
		return Deleted
	}
	return Sound
}

// passesOver reports whether holds or suspensions have brought the line down to a deleted release, with a stored one below.
// The plant may still have the files of those that it keeps ready, and with nothing below, a new publish is the best hope.
func (t rules[S]) passesOver(r plan.Release) bool {
	if !t.stops.Deleted(r) {
		return false
	}
	newer, reached := 0, false
	for _, other := range t.track.Good {
		if !other.Taken() || t.stops.Withdrawn(other.Version) {
			continue
		}
		gone := newer >= plan.StockedTaken && t.stops.Deleted(other)
		if !gone && !t.stops.Suspended(other.Version) && !t.stops.Held(other) && !slices.Contains(t.track.Former, other.Version) {
			return reached
		}
		newer, reached = newer+1, reached || gone && other.Same(r)
	}
	return false
}

func (t rules[S]) sameFiles(a, b plan.Release) bool {
	files := t.stops.Files(a.Version)
	return a.Version == b.Version || files.Digest != plan.Digest{} && files.Same(t.stops.Files(b.Version))
}

// offer returns the track's candidate unless it is withdrawn or suspended. A hold or a disagreement alarm puts it in shadow.
func (t rules[S]) offer() (plan.Candidate, bool) {
	if t.track.Candidate == nil || t.stops.Withdrawn(t.track.Candidate.Version) || t.stops.Suspended(t.track.Candidate.Version) {
		return plan.Candidate{}, false
	}
	c := *t.track.Candidate
	if c.Late && !t.mayFollow(c.Release) {
		// The plant has stopped all that the line has taken, and HQ may give a lease before it has heard so.
		return plan.Candidate{}, false
	}
	c.Shadow = c.Shadow || t.stops.Held(c.Release) || t.stops.Tripped(c)
	return c, true
}

// mayFollow reports whether the track has a release to compare r with, or runs r's version already.
func (t rules[S]) mayFollow(r plan.Release) bool {
	if _, compared := t.baseline(r); compared {
		return true
	}
	head := plan.Releases(without(t.track.Good, func(r plan.Release) bool { return t.stops.Withdrawn(r.Version) })).Head()
	return head.Version == r.Version && !t.stops.Held(head)
}

func (t rules[S]) baseline(r plan.Release) (plan.Release, bool) {
	for _, earlier := range t.track.Good {
		if earlier.Since < r.Since && earlier.Version != r.Version && earlier.Taken() &&
			!t.stops.Withdrawn(earlier.Version) && !t.stops.Held(earlier) && !t.passesOver(earlier) {
			return earlier, true
		}
	}
	return plan.Release{}, false
}
