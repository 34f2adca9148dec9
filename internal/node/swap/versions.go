package swap

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"kestrel/internal/plan"
)

// Strike counts against a version that did not load or run. A load earns one strike before it begins and loses it when
// it ends, so that a model that kills the node cannot do so in a loop. One strike may be a power cut.
type Strike struct {
	plan.Release
	Count int `json:"count"`
	// Survived says that the node has seen the version fail, and so was not killed by it.
	Survived bool `json:"survived,omitempty"`
	// Slow says that its last failure was to have no time for the line's parts.
	Slow bool `json:"slow,omitempty"`
	// Mended is how many of Count came before the version last loaded. They only lengthen the rest after a further failure.
	Mended int `json:"mended,omitempty"`
}

const (
	// failure is the number of strikes from which the node reports one. A failed load or a crash reaches it at once.
	failure = 2
	// fallbackRetry is the pause between attempts to load a version that the node cannot do without.
	fallbackRetry   = 2 * time.Second
	longestGoodRest = 8 * time.Minute
)

// versions is how each version has fared on this node. A Save shares its slices, so they are never changed in place.
type versions struct {
	works   []plan.Version
	strikes []Strike
	// failedAt and loadTimes are of this boot.
	failedAt, loadTimes map[plan.Version]time.Duration
	admission           admission
	// variants has the variant that each version's record is about.
	variants map[plan.Version]plan.VariantName
	// trying is the version whose load has earned a strike, and has yet to end.
	trying plan.Version
	// changed is called when the strikes have changed.
	changed func()
}

// recall goes on from the disk's record, at a boot or when a parked name is asked for.
func recall(now time.Duration, h History, changed func()) versions {
	vs := versions{
		works: h.Works, strikes: h.Strikes, changed: changed,
		failedAt: map[plan.Version]time.Duration{}, loadTimes: map[plan.Version]time.Duration{},
		variants: map[plan.Version]plan.VariantName{},
	}
	for _, s := range vs.strikes {
		if s.Survived && vs.working(s.Version) {
			vs.mend(s.Version) // releases 1 and 2 stored it unmended
		}
	}
	if served := h.Served.Version; served != "" {
		vs.setWorks(served, true)
	}
	for i, s := range vs.strikes {
		// One load that was cut short is not held against a version that has worked here.
		if fresh := s.Count - s.Mended; !s.Survived && (fresh == 0 || fresh < failure && vs.working(s.Version)) {
			continue
		}
		// The latest strike is last in the list, and failures keeps that order.
		vs.failedAt[s.Version] = now - time.Duration(len(vs.strikes)-1-i)
		vs.setWorks(s.Version, false)
	}
	return vs
}

// try strikes a release whose load is about to begin, and tried takes that back when the load has ended.
func (vs *versions) try(r plan.Release) {
	vs.strike(r, 1, false)
	vs.trying = r.Version
}

func (vs *versions) tried(r plan.Release) {
	vs.strike(r, -1, false)
	vs.trying = ""
}

// mend notes that a version with strikes has loaded. Its loads that never ended were cut short by something else.
func (vs *versions) mend(v plan.Version) {
	s := vs.record(v)
	if s.Survived {
		s.Mended = s.Count
	}
	s.Count, s.Survived, s.Slow = s.Mended, false, false
	vs.setRecord(v, s)
	delete(vs.failedAt, v)
}

// working reports whether the version has loaded on this node, and not failed since.
func (vs *versions) working(v plan.Version) bool { return slices.Contains(vs.works, v) }

// setWorks counts no change to the memory. A strike or a switch always goes with one that matters.
func (vs *versions) setWorks(v plan.Version, works bool) {
	if vs.working(v) == works {
		return
	}
	vs.works = slices.DeleteFunc(slices.Clone(vs.works), func(other plan.Version) bool { return other == v })
	if works {
		vs.works = append(vs.works, v)
	}
}

// failed reports whether the version has failed on this node, and not loaded since.
func (vs *versions) failed(v plan.Version) bool {
	s := vs.record(v)
	if v == vs.trying {
		s.Count--
	}
	return s.standing() >= failure && !vs.working(v)
}

// failures returns the versions that have failed, the one that did so longest ago first.
func (vs *versions) failures() []plan.Version {
	var failed []plan.Version
	for _, s := range vs.strikes {
		if vs.failed(s.Version) {
			failed = append(failed, s.Version)
		}
	}
	slices.SortFunc(failed, func(a, b plan.Version) int {
		return cmp.Or(cmp.Compare(vs.failedAt[a], vs.failedAt[b]), cmp.Compare(a, b))
	})
	return failed
}

func (vs *versions) count(v plan.Version) int { return vs.record(v).standing() }

// standing returns the strikes that count. The mended ones do so only after a further failure.
func (s Strike) standing() int {
	if fresh := s.Count - s.Mended; !s.Survived && fresh < failure {
		return fresh
	}
	return s.Count
}

func (vs *versions) record(v plan.Version) Strike {
	if i := slices.IndexFunc(vs.strikes, func(s Strike) bool { return s.Version == v }); i >= 0 {
		return vs.strikes[i]
	}
	return Strike{}
}

func (vs *versions) strike(r plan.Release, add int, survived bool) {
	s := vs.record(r.Version)
	s.Release, s.Count = r, s.Count+add
	s.Survived = s.Survived || survived
	vs.setRecord(r.Version, s)
}

func (vs *versions) setRecord(v plan.Version, s Strike) {
	vs.strikes = slices.DeleteFunc(slices.Clone(vs.strikes), func(s Strike) bool { return s.Version == v })
	if s.Count > 0 {
		vs.strikes = append(vs.strikes, s)
	}
	vs.changed()
}

// loaded notes a load that has succeeded.
func (vs *versions) loaded(v plan.Version, took time.Duration) {
	vs.loadTimes[v] = took
	vs.setWorks(v, true)
	if vs.count(v) > 0 {
		vs.mend(v)
	}
}

// fail lets a version rest. A node with nothing to serve cannot wait for that, and its retries do not lengthen the rest.
func (vs *versions) fail(now time.Duration, r plan.Release) {
	strikes := max(1, failure-vs.record(r.Version).Count)
	if at, rests := vs.failedAt[r.Version]; rests && vs.failed(r.Version) && now < at+vs.rest(r.Version) {
		strikes = 0
	}
	vs.strike(r, strikes, true)
	vs.setSlow(r.Version, false)
	vs.failedAt[r.Version] = now
	vs.setWorks(r.Version, false)
}

// setSlow notes whether the failure that has just been recorded was one of speed.
func (vs *versions) setSlow(v plan.Version, slow bool) {
	if s := vs.record(v); s.Slow != slow {
		s.Slow = slow
		vs.setRecord(v, s)
	}
}

// passed returns the versions that have loaded and warmed up here, even if they have crashed on a part since.
func (vs *versions) passed() []plan.Version {
	passed := slices.AppendSeq(slices.Clone(vs.works), maps.Keys(vs.loadTimes))
	slices.Sort(passed)
	return slices.Compact(passed)
}

// rest returns for how long the version's strikes keep it from being tried again:
// five seconds after one, a minute after two, and twice as long for each further one, up to 17 hours.
func (vs *versions) rest(v plan.Version) time.Duration {
	if count := vs.count(v); count >= failure {
		return time.Minute << min(count-failure, 10)
	}
	return 5 * time.Second
}

// forget clears the records of versions that are gone, and the strikes of releases that have been replaced.
func (vs *versions) forget(gone func(plan.Version) bool, replaced func(plan.Release) bool) {
	vs.works = slices.DeleteFunc(slices.Clone(vs.works), gone)
	maps.DeleteFunc(vs.loadTimes, func(v plan.Version, _ time.Duration) bool { return gone(v) })
	maps.DeleteFunc(vs.variants, func(v plan.Version, _ plan.VariantName) bool { return gone(v) })
	vs.strikes = slices.DeleteFunc(slices.Clone(vs.strikes), func(s Strike) bool { return replaced(s.Release) || gone(s.Version) })
	maps.DeleteFunc(vs.failedAt, func(v plan.Version, _ time.Duration) bool { return vs.count(v) == 0 })
}

// newestPlace returns the version as the candidate, if it is that, and otherwise as a good one.
func (t *Track) newestPlace(v plan.Version) plan.Release {
	f := t.newestFence()
	if c, ok := f.Candidate(); ok && c.Version == v {
		return c.Release
	}
	return f.Place(plan.Release{Version: v})
}

// forgetOldStrikes clears a version's record when the line has left it behind, and its strikes when it comes back in a new rollout.
// It must precede the weighing of a plan, or the node could lose the fallback for which it took that plan.
func (t *Track) forgetOldStrikes() {
	oldest := max(1, t.history.Own)
	for _, r := range t.newestFence().Releases().Stocked() {
		oldest = min(oldest, r.Since)
	}
	gone := func(v plan.Version) bool {
		return t.newestPlace(v).Since < oldest && !t.isLoaded(v) && !slices.Contains(t.stocked, v)
	}
	t.versions.forget(gone, func(r plan.Release) bool { return t.newestPlace(r.Version).Since != r.Since || r.Since == 0 })
}

// resting reports whether the version's strikes still keep it from being tried again.
func (t *Track) resting(v plan.Version) bool {
	at, failed := t.versions.failedAt[v]
	return failed && !t.isLoading(v) && !t.isLoaded(v) && t.before(at+t.restOf(v))
}

// restOf cuts short the rest of a good version that has only given errors, since the line is split while it lasts.
func (t *Track) restOf(v plan.Version) time.Duration {
	if t.versions.record(v).Survived && t.fence().IsGood(v) {
		return min(t.versions.rest(v), longestGoodRest)
	}
	return t.versions.rest(v)
}

func (t *Track) justFailed(v plan.Version) bool {
	at, failed := t.versions.failedAt[v]
	return failed && t.versions.count(v) >= failure && t.before(at+fallbackRetry)
}
