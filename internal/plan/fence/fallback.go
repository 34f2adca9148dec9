package fence

import (
	"slices"

	"kestrel/internal/plan"
)

// Holdings is what one node has of its line's versions.
type Holdings struct {
	// Served is the version that it served last. If it took that as a candidate although it is a good one too, Left is
	// the good version that it had then.
	Served, Left plan.Release
	// Loaded are in memory, and Held on disk.
	Loaded, Held []plan.Version
	// Works have loaded on it. Failed have not, and are in the order in which they last failed.
	Works, Failed []plan.Version
	// PassedOver are those that its line's references hold, or held when it moved past them. The plan may name more.
	PassedOver []plan.Release
	// InPlant are on the disks of its site agents.
	InPlant []plan.Version
	// OnMates are in the memory of a line mate that is running.
	OnMates []plan.Version
}

// LastKnownGood returns the version to fall back to, which needs nobody's permission. It is zero if the line has no
// good version left.
//
// It is a good version that the node has, and no newer than the one last served. Failing that, the node tries the line's
// good versions in order, those that its plant has first, and starts again once all have failed.
func (f Fence) LastKnownGood(h Holdings) plan.Release {
	good, served := h.choices(f.Good()), f.Place(h.Served)
	if i := slices.IndexFunc(f.track.Good, is(served.Version)); i >= 0 {
		served = f.track.Good[i]
	}
	// A candidate may be an older good version too, and to stay on it would not be to give the candidate up.
	noReturn := func(r plan.Release) bool { return r.Since <= served.Since && r.Version != h.Left.Version }
	if r, ok := h.best(slices.DeleteFunc(notAfter(good, h.Left.Since), noReturn)); ok {
		return r
	}
	if r, ok := h.best(notAfter(good, served.Since)); ok {
		return r
	}
	untried := slices.DeleteFunc(slices.Clone(good), among(h.Failed))
	if r, ok := h.best(untried); ok {
		return r
	}
	if len(untried) > 0 {
		// One that has yet to cross the link may never come.
		return untried[max(0, slices.IndexFunc(untried, among(h.InPlant)))]
	}
	for _, v := range h.Failed {
		if i := slices.IndexFunc(good, is(v)); i >= 0 {
			return good[i]
		}
	}
	return plan.Release{}
}

// Fallback returns the version to have ready in case r is rolled back: an older good one that the node has, or else the
// newest that it can get and has not failed on. It is zero if there is none.
func (f Fence) Fallback(r plan.Release, h Holdings) plan.Release {
	older := h.choices(slices.DeleteFunc(notAfter(f.Good(), r.Since), is(r.Version)))
	if best, ok := h.best(older); ok {
		return best
	}
	for _, r := range older {
		if slices.Contains(h.InPlant, r.Version) && !slices.Contains(h.Failed, r.Version) {
			return r
		}
	}
	return plan.Release{}
}

// choices leaves out the releases that the line has passed over, if the plant has another that may work.
func (h Holdings) choices(releases []plan.Release) []plan.Release {
	passedOver := func(r plan.Release) bool {
		return r.Version != h.Served.Version && (r.PassedOver || slices.ContainsFunc(h.PassedOver, r.Same))
	}
	if !slices.ContainsFunc(releases, passedOver) {
		return releases
	}
	atHand := func(r plan.Release) bool {
		// A node that has a version to go on with can wait for the one that a rollback has named.
		coming := among(h.InPlant)(r) || r.Unwatched && len(h.Loaded) > 0
		return among(h.Loaded)(r) || among(h.Held)(r) || coming && !among(h.Failed)(r) || among(h.OnMates)(r)
	}
	if others := slices.DeleteFunc(slices.Clone(releases), passedOver); slices.ContainsFunc(others, atHand) {
		return others
	}
	return releases
}

// best returns the first release that is loaded, or else is on disk and has worked, or else is on disk.
func (h Holdings) best(releases []plan.Release) (plan.Release, bool) {
	worked := func(r plan.Release) bool { return among(h.Held)(r) && among(h.Works)(r) }
	for _, has := range []func(plan.Release) bool{among(h.Loaded), worked, among(h.Held)} {
		if i := slices.IndexFunc(releases, has); i >= 0 {
			return releases[i], true
		}
	}
	return plan.Release{}, false
}

func notAfter(releases []plan.Release, since plan.Epoch) []plan.Release {
	return slices.DeleteFunc(slices.Clone(releases), func(r plan.Release) bool { return r.Since > since })
}

func among(versions []plan.Version) func(plan.Release) bool {
	return func(r plan.Release) bool { return slices.Contains(versions, r.Version) }
}
