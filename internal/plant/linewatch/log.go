package linewatch

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/health"
)

// keptEntries is how many challenges a track keeps, and how many acceptances. It is three a day for 100 days.
const keptEntries = 300

// Entry is a challenge or an acceptance. It stays in the plant.
type Entry struct {
	// ID is the same for an entry that is given again.
	ID     string    `json:"id"`
	Time   time.Time `json:"time"`
	By     string    `json:"by"`
	Reason string    `json:"reason,omitempty"`
	// Checks has the parts of a challenge.
	Checks []Check `json:"checks,omitempty"`
	// Assumed has the bad parts of a passed challenge that were rejected and then passed, seconds later, on a line with no
	// views in the fleet file. Those verdicts were taken for two cameras', and may be two runs'.
	Assumed []string `json:"assumed,omitempty"`
	// Signs has those that an acceptance ended, and Forgot says that it dropped the track's history.
	Signs  []health.Sign `json:"signs,omitempty"`
	Forgot bool          `json:"forgot,omitempty"`
	// Follows has the ids of the failed challenges that stood at its agent, and now do not. It has the FailureName of
	// those that the agent knew only from HQ.
	Follows []string `json:"follows,omitempty"`
}

// Check is one known part, and what the line made of it.
type Check struct {
	Part      string    `json:"part"`
	Judged    time.Time `json:"judged"`
	Defective bool      `json:"defective"`
	Rejected  bool      `json:"rejected"`
}

// IsChallenge tells a challenge from an acceptance.
func (e Entry) IsChallenge() bool { return len(e.Checks) > 0 }

// Failed reports whether the entry is a challenge in which some part got the wrong verdict.
func (e Entry) Failed() bool {
	return slices.ContainsFunc(e.Checks, Check.isWrong)
}

func (c Check) isWrong() bool { return c.Defective != c.Rejected }

// Record adds an entry that is given at this agent, and returns it as the log has it. An acceptance ends the alarms.
func (t *Track) Record(e Entry) Entry {
	if earlier, given := t.Entry(e.ID); given {
		return earlier
	}
	for _, failed := range t.failures() {
		e.Follows = append(e.Follows, failed.ID)
	}
	// The later acceptance decides whose history stands, so the order must not rest on two agents' clocks.
	if n := len(t.Log); n > 0 && !e.Time.After(t.Log[n-1].Time) {
		e.Time = t.Log[n-1].Time.Add(time.Millisecond)
	}
	if !e.Time.After(t.Accepted) { // the nodes pass that on without its entry
		e.Time = t.Accepted.Add(time.Millisecond)
	}
	if !e.IsChallenge() {
		for _, a := range t.Alarms() {
			e.Signs = append(e.Signs, a.Sign)
		}
		t.resetParts(t.OnParts.Sign != "")
		t.resetLabels(t.OnLabels.Sign != "")
		// Inherited limits may hide that the watch's first frames showed a fault.
		if e.Forgot || t.Inherited != nil {
			t.History = History{}
		}
		t.Accepted, t.Inherited = e.Time, nil
	}
	t.log(e)
	return e
}

// failures returns the failed challenges that stand. Times cannot say which, since two agents may have recorded apart.
func (t *Track) failures() (standing []Entry) {
	for _, e := range t.Log {
		standing = slices.DeleteFunc(standing, func(failed Entry) bool { return slices.Contains(e.Follows, failed.ID) })
		if e.Failed() && !slices.Contains(t.Ended, e.ID) {
			standing = append(standing, e)
		}
	}
	return slices.DeleteFunc(standing, func(failed Entry) bool {
		name := FailureName(failed.Time.UnixNano())
		return slices.Contains(t.Ended, name) || slices.ContainsFunc(t.Log, func(e Entry) bool { return slices.Contains(e.Follows, name) })
	})
}

// FailedAt returns the times of the failed challenges that stand, in Unix nanoseconds. HQ knows them by those, since an id
// is made from the parts.
func (t *Track) FailedAt() (times []int64) {
	for _, e := range t.failures() {
		times = append(times, e.Time.UnixNano())
	}
	return times
}

// FailureName stands for the id of the challenge that failed at that time.
func FailureName(failedAt int64) string { return fmt.Sprint("failed at ", failedAt) }

// LastChallenge returns the challenge that decides: a failed one that stands, whatever the agents' clocks say, or else the latest.
func LastChallenge(log []Entry) (Entry, bool) {
	t := Track{Log: log}
	for _, e := range slices.Backward(slices.Concat(log, t.failures())) {
		if e.IsChallenge() {
			return e, true
		}
	}
	return Entry{}, false
}

// Entry returns the log's entry with that id.
func (t *Track) Entry(id string) (Entry, bool) {
	if i := slices.IndexFunc(t.Log, func(e Entry) bool { return e.ID == id }); i >= 0 {
		return t.Log[i], true
	}
	return Entry{}, false
}

func (t *Track) log(e Entry) {
	if i := slices.IndexFunc(t.Log, func(known Entry) bool { return known.ID == e.ID }); i >= 0 {
		if len(e.Checks) > len(t.Log[i].Checks) { // a node keeps only one
			t.Log[i].Checks = e.Checks
		}
		return
	}
	t.Log = append(t.Log, e)
	slices.SortFunc(t.Log, func(a, b Entry) int { return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.ID, b.ID)) })
	alike := func(other Entry) bool { return other.IsChallenge() == e.IsChallenge() }
	if kind := slices.DeleteFunc(slices.Clone(t.Log), func(other Entry) bool { return !alike(other) }); len(kind) > keptEntries {
		oldest := slices.IndexFunc(t.Log, alike)
		t.Log = slices.Delete(t.Log, oldest, oldest+1)
	}
	t.discount(e.Checks)
}

// discount takes a challenge's parts out of the usual rates of rejects, into which the nodes have counted them.
func (t *Track) discount(checks []Check) {
	var counted rate
	for _, c := range checks {
		counted.Chances--
		if c.Rejected {
			counted.Events--
		}
	}
	t.Surge.Usual, t.RecentRejects = t.Surge.Usual.plus(counted), t.RecentRejects.plus(counted)
	for _, v := range t.Versions {
		if counted.Events < 0 && t.Age-v.Used < longestGap {
			v.Rejects.Usual = v.Rejects.Usual.plus(rate{Events: -1})
		}
	}
}

// Summary is enough of a track for another agent to tell whether it has more.
type Summary struct {
	Age      time.Duration `json:"age"`
	Accepted time.Time     `json:"accepted,omitzero"`
	Learning bool          `json:"learning,omitempty"`
	// Provisional says that the history stands in for one that the agent has lost.
	Provisional bool `json:"provisional,omitempty"`
	// Alarmed says that an alarm on parts or labels stands, and Calmed is the age at which the last one ended.
	Alarmed bool          `json:"alarmed,omitempty"`
	Calmed  time.Duration `json:"calmed,omitempty"`
	// Log sums up the entries' times.
	Log int64 `json:"log,omitempty"`
}

// Summary returns the track's.
func (t *Track) Summary() Summary {
	s := Summary{Age: t.Age, Accepted: t.Accepted, Learning: t.Learning() && t.Inherited == nil, Provisional: t.Inherited != nil}
	if t.Inherited != nil {
		s.Calmed = t.Inherited.Summary.Calmed
	}
	for _, a := range []alarm{t.OnParts, t.OnLabels} {
		if a.Sign != "" {
			s.Alarmed = true
		} else {
			s.Calmed = max(s.Calmed, a.Shown+a.Calm)
		}
	}
	for _, e := range t.Log {
		s.Log += e.Time.UnixNano()
	}
	return s
}

// ahead reports whether a history is to replace the other: it has a later acceptance, or the other has missed an alarm
// or production.
func (s Summary) ahead(other Summary) bool {
	if !s.Accepted.Equal(other.Accepted) {
		return s.Accepted.After(other.Accepted)
	}
	if s.hasMissedAlarmOf(other) || other.hasMissedAlarmOf(s) {
		return s.Alarmed
	}
	if s.Provisional != other.Provisional && !s.Learning && !other.Learning {
		return other.Provisional
	}
	return s.Age > other.Age+2*longestGap || other.Learning && !s.Learning
}

// hasMissedAlarmOf reports whether the history has neither an alarm nor the end of the one that stands in the other.
func (s Summary) hasMissedAlarmOf(other Summary) bool {
	return other.Alarmed && !s.Alarmed && (s.Calmed == 0 || s.Calmed+2*longestGap < other.Age)
}

// Tells reports whether the other agent would learn anything from the track.
func (s Summary) Tells(other Summary) bool { return s.ahead(other) || s.Log != other.Log && s.Log != 0 }

// Merge takes what the other agent's track has and this one lacks. Both count the same parts, so histories are never added.
func (t *Track) Merge(other *Track) {
	for _, e := range other.Log {
		t.log(e)
	}
	own, theirs := t.Summary(), other.Summary()
	if !theirs.ahead(own) {
		return
	}
	t.History = other.History
	// A new agent needs the history, but not an alarm of which the nodes have told it the end.
	if own.Provisional && !own.Alarmed && theirs.Alarmed && own.Accepted.Equal(theirs.Accepted) && min(own.Calmed, own.Age) > theirs.Age {
		t.resetParts(false)
		t.resetLabels(false)
		t.Age = max(t.Age, own.Age)
	}
}
