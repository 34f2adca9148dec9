package linewatch

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"kestrel/internal/health"
	"kestrel/internal/plan"
)

const (
	// longestGap is the most that the time between two parts adds to a track's age. The rest is a break.
	longestGap = 15 * time.Second
	// keptVersions and keptInputs bound a track's size. The ones that were used longest ago go first.
	keptVersions, keptInputs = 4, 32
	// recentRejects is about how far back the present rate of rejects looks.
	recentRejects = time.Hour
)

// Track is a site agent's side of one track's watch. The zero value is ready, and its JSON is all that needs saving.
type Track struct {
	History
	// Log has what people have done, oldest first.
	Log []Entry `json:"log,omitempty"`
	// Ended has the ids of failed challenges whose end only the nodes have told of.
	Ended []string `json:"ended,omitempty"`

	// heard is the agent's clock at the last Counts.
	heard time.Duration
}

// History is what a track's parts and labels have shown.
type History struct {
	// Age is for how long the track has produced. The watch knows no other time, so a shutdown makes it forget nothing.
	Age   time.Duration `json:"age"`
	Parts float64       `json:"parts"`
	// Accepted is when a person last changed what is usual.
	Accepted time.Time `json:"accepted,omitzero"`

	Cameras  map[string]*camera        `json:"cameras,omitempty"`
	Versions map[plan.Version]*version `json:"versions,omitempty"`
	// Surge is of all versions, since a new one may reject everything from its first part.
	Surge         rateTest `json:"surge"`
	RecentRejects rate     `json:"recent_rejects,omitzero"`
	OnParts       alarm    `json:"on_parts,omitzero"`

	// Audits is of passed parts, and Confirmed of rejected ones.
	Audits    labelled `json:"audits"`
	Confirmed labelled `json:"confirmed"`
	OnLabels  alarm    `json:"on_labels,omitzero"`
	// Views shows when a labelled part may have further verdicts on a silent node.
	Views UsualViews `json:"views,omitzero"`
	// Inherited has the limits that the nodes knew of a history that this one does not continue.
	Inherited *Guidance `json:"inherited,omitempty"`
}

// Add takes a node's counts.
func (t *Track) Add(now time.Duration, wall time.Time, c Counts) {
	if len(c.Verdicts) == 0 {
		return
	}
	step := min(longestGap, now-cmp.Or(t.heard, now))
	t.Age, t.heard = t.Age+step, now
	alarmed, shown := t.OnParts.Sign != "", false
	var found findings
	var seen rate
	var rejects fall
	for name, counts := range c.Verdicts {
		own := entry(&t.Versions, name).add(t.Age, counts, alarmed, &found)
		rejects = fall{rejects.evidence + own.evidence, rejects.proven || own.proven}
		seen = seen.plus(rate{counts.Rejects, counts.Parts})
		shown = shown || t.Versions[name].shows(t.OnParts.Sign)
	}
	t.Surge.try(t.Age, seen)
	found.note(health.RejectsSurged, t.Surge.add(t.Age, settle, seen, surgeEvidence(t.Surge.Usual, seen)))
	shown = shown || t.OnParts.Sign == health.RejectsSurged && t.Surge.Level >= 1
	for input, counts := range c.Frames {
		found.looking = strings.TrimSuffix(input, preparedMark)
		entry(&t.Cameras, input).add(t.Age, counts, alarmed, &found)
		found.note(health.RejectsFell, t.Cameras[input].Light.add(t.Age, counts, rejects, alarmed))
		shown = shown || t.Cameras[input].shows(t.OnParts.Sign)
	}
	if t.OnParts.update(t.Age, wall, found, shown) {
		t.resetParts(false)
	}
	kept := math.Exp(-float64(step) / float64(recentRejects))
	t.RecentRejects = rate{kept * t.RecentRejects.Events, kept * t.RecentRejects.Chances}.plus(seen)
	t.Parts += seen.Chances
	keepNewest(t.Versions, keptVersions, func(v *version) time.Duration { return v.Used })
	keepNewest(t.Cameras, keptInputs, func(c *camera) time.Duration { return c.Used })
}

func keepNewest[K comparable, V any](m map[K]V, count int, used func(V) time.Duration) {
	for len(m) > count {
		delete(m, slices.MinFunc(slices.Collect(maps.Keys(m)), func(a, b K) int { return cmp.Compare(used(m[a]), used(m[b])) }))
	}
}

func (t *Track) resetParts(accepted bool) {
	for _, c := range t.Cameras {
		if accepted {
			c.accept(t.Age)
		}
		c.reset()
	}
	for _, v := range t.Versions {
		v.reset(t.Age, accepted)
	}
	t.Surge.reset(accepted)
	t.OnParts.Alarm = Alarm{}
}

// Limits returns what the track's nodes are to mark.
func (t *Track) Limits() Limits {
	limits := Limits{}
	for input, c := range t.Cameras {
		if c.ready() {
			limits[input] = c.limit()
		}
	}
	if t.Inherited != nil {
		maps.Copy(limits, t.Inherited.Limits)
	}
	return limits
}

// Learning reports whether the track has had too few parts for anything to be unusual.
func (t *Track) Learning() bool { return t.Parts < firstLesson }

// Alarms returns those that stand.
func (t *Track) Alarms() []Alarm {
	all := []Alarm{t.OnParts.Alarm, t.OnLabels.Alarm}
	if failed := t.failures(); len(failed) > 0 {
		all = append(all, Alarm{Sign: health.ChallengeFailed, Since: failed[0].Time})
	}
	return slices.DeleteFunc(all, func(a Alarm) bool { return a.Sign == "" })
}
