package swap

import (
	"cmp"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
)

// choice is all that decides which of a track's releases a node serves. Its methods are pure.
type choice struct {
	track fence.Fence
	// own is the Since of the newest taken release that the node has served, and served the release that it served last.
	own    plan.Epoch
	served plan.Release
	// returned is History.Returned.
	returned plan.Epoch
	// serving is the version in service, and loaded has those in memory. onDisk lacks those that rest after a failure.
	serving        plan.Version
	loaded, onDisk []plan.Version
	// works have loaded on the node. failed have not, and are in the order in which they last failed.
	works, failed []plan.Version
	// inPlant are on an agent's disk or in a line mate's memory.
	inPlant []plan.Version
}

// settled returns the choice with own brought up to date. It rises with the release that the node has served, and falls
// when that is withdrawn or held, so that the way back to it needs HQ's lease.
func (c choice) settled() choice {
	if served := c.track.Place(c.served); c.sound(served) {
		c.own = max(c.own, served.Since)
	}
	c.own = first(c.track.Releases(), func(r plan.Release) bool { return r.Since <= c.own && c.vouchedFor(r) && !c.awaitsReturn(r) }).Since
	return c
}

// vouchedFor reports whether the track has taken one of its releases, and nothing has set that aside since.
func (c choice) vouchedFor(r plan.Release) bool {
	if r.Stage() == plan.Unrecorded && r.Since <= c.own { // the node has served it all along
		r = r.At(plan.Taken)
	}
	return c.track.Flaw(r) == fence.Sound
}

// awaitsReturn reports whether a hold has sent the line from the release to an older one, and neither has HQ heard that it
// is back, nor has HQ let this node return.
func (c choice) awaitsReturn(r plan.Release) bool {
	return r.Lifted > c.returned && slices.ContainsFunc(c.track.Releases(), func(older plan.Release) bool {
		return older.Since < r.Since && c.vouchedFor(older) && !c.track.Suspended(older.Version)
	})
}

// sound reports whether the release may give unmarked verdicts without being the offer.
func (c choice) sound(r plan.Release) bool {
	return slices.Contains(c.track.Releases(), r) && c.vouchedFor(r) && !c.track.Suspended(r.Version) && !c.awaitsReturn(r)
}

// free reports whether the node may move to a sound release without HQ's lease.
func (c choice) free(r plan.Release) bool {
	return (r.Since <= c.own || c.sentTo(r)) && !c.awaitsReturn(r)
}

// sentTo reports whether a rollback has sent the node to the release. Once the line has moved on from there, that holds
// only for a node that has a release of its own to leave. A new one starts where its line is.
func (c choice) sentTo(r plan.Release) bool {
	return r.Stage() == plan.Chosen && (c.own > 0 || first(c.track.Releases(), c.sound).Same(r))
}

// farBehind reports whether the release is older than the baseline of the node's own. No gate has compared those two, and
// a fault that takes a release and its baseline, such as a want of memory, says nothing in favour of a third.
func (c choice) farBehind(r plan.Release) bool {
	if r.Since >= c.own {
		return false
	}
	sound, _ := c.releases()
	return len(only(sound, func(newer plan.Release) bool { return newer.Since > r.Since && newer.Since <= c.own })) > 1
}

// releases returns the sound ones and the last resorts, each newest first.
func (c choice) releases() (sound, lastResorts []plan.Release) {
	for _, r := range c.track.Releases() {
		switch {
		case c.track.Suspended(r.Version):
		case c.vouchedFor(r):
			sound = append(sound, r)
		default:
			lastResorts = append(lastResorts, r)
		}
	}
	return sound, lastResorts
}

// lastKnownGood returns the release to fall back to, which needs nobody's word. It is zero if the track has none left.
//
// It is the first of these that the node or its plant has: a sound release that is free, any sound one, and a last resort,
// whose verdicts are marked. Failing that the node tries them all in order, and starts again once all have failed.
func (c choice) lastKnownGood() plan.Release {
	sound, lastResorts := c.releases()
	lastResorts = append(only(sound, c.awaitsReturn), lastResorts...)
	sound = slices.DeleteFunc(sound, c.awaitsReturn)
	free := only(sound, c.free)
	// An offer may be an older taken version too, and to stay on that would not be to give the offer up.
	left := only(free, func(r plan.Release) bool {
		return r.Version != c.served.Version || r.Since >= min(c.served.Since, c.own)
	})
	inService := only(lastResorts, func(r plan.Release) bool { return r.Version == c.serving })
	all := slices.Concat(sound, lastResorts)
	var failedFirst plan.Release
	if i := slices.IndexFunc(c.failed, func(v plan.Version) bool { return slices.ContainsFunc(all, named(v)) }); i >= 0 {
		failedFirst = first(all, named(c.failed[i]))
	}
	return cmp.Or(
		c.readiest(left), c.readiest(free), c.readiest(sound), c.obtainable(free), c.obtainable(sound),
		c.readiest(inService), c.readiest(lastResorts), c.obtainable(lastResorts),
		first(all, func(r plan.Release) bool { return !slices.Contains(c.failed, r.Version) }), failedFirst,
	)
}

// wish is what a node knows of the newer releases that it might move to.
type wish struct {
	// offer is zero if the node takes no part in one.
	offer plan.Candidate
	// named has the versions of HQ's last lease.
	named []plan.Version
	// resting reports whether a version's failures, here or on a line mate, keep it from being tried now.
	resting func(plan.Version) bool
}

// next returns the release that the node should move to from the current one, or zero. It may have to wait for it.
// A node that is behind takes its track's head before the offer, since that is what the offer must be compared with.
func (c choice) next(current plan.Release, w wish) plan.Release {
	sound, _ := c.releases()
	stranded := !c.sound(current)
	ahead := only(sound, func(r plan.Release) bool { return r.Since > current.Since || stranded })
	usable := only(ahead, func(r plan.Release) bool { return !w.resting(r.Version) })
	var invited plan.Release
	if !w.offer.Shadow && slices.Contains(w.named, w.offer.Version) {
		invited = w.offer.Release
	}
	if invited.Version != "" && invited.Version == current.Version {
		return invited
	}
	// HQ's lease names a version, and for that of the offer it means the offer.
	permitted := func(r plan.Release) bool { return r.Version != w.offer.Version && slices.Contains(w.named, r.Version) }
	return cmp.Or(first(usable, c.free), first(usable, permitted), invited, newest(usable), w.offer.Release, newest(ahead))
}

// older returns the sound releases that the node could fall back to from r, newest first.
func (c choice) older(r plan.Release) []plan.Release {
	sound, _ := c.releases()
	return only(sound, func(other plan.Release) bool { return other.Since <= r.Since && other.Version != r.Version })
}

// fallback returns the release to have ready in case r is rolled back, or zero.
func (c choice) fallback(r plan.Release) plan.Release {
	older := c.older(r)
	return cmp.Or(c.readiest(older), c.obtainable(older))
}

// held returns the release that a hold keeps from the track, if r is its baseline or stands in for that.
func (c choice) held(r plan.Release) plan.Release {
	return first(c.track.Good(), func(other plan.Release) bool { return other.Since > r.Since && c.track.Held(other) })
}

// readiest returns the first release that is loaded, or else is on disk and has worked, or else is on disk.
func (c choice) readiest(releases []plan.Release) plan.Release {
	onDisk := only(releases, among(c.onDisk))
	return cmp.Or(first(releases, among(c.loaded)), first(onDisk, among(c.works)), newest(onDisk))
}

// obtainable returns the first release that need not cross the plant's link, and has not failed on the node.
func (c choice) obtainable(releases []plan.Release) plan.Release {
	return first(releases, func(r plan.Release) bool { return among(c.inPlant)(r) && !among(c.failed)(r) })
}

func only(releases []plan.Release, wanted func(plan.Release) bool) (kept []plan.Release) {
	for _, r := range releases {
		if wanted(r) {
			kept = append(kept, r)
		}
	}
	return kept
}

func first(releases []plan.Release, wanted func(plan.Release) bool) plan.Release {
	if i := slices.IndexFunc(releases, wanted); i >= 0 {
		return releases[i]
	}
	return plan.Release{}
}

func newest(releases plan.Releases) plan.Release { return releases.Target() }

func named(v plan.Version) func(plan.Release) bool {
	return func(r plan.Release) bool { return r.Version == v }
}

func among(versions []plan.Version) func(plan.Release) bool {
	return func(r plan.Release) bool { return slices.Contains(versions, r.Version) }
}
