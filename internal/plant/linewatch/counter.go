package linewatch

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// PathCounts is where an agent takes a node's Counts and gives Guidance.
const PathCounts = "/watch/v1/counts"

// Counts is what a node has judged on one track since its last Counts. They are sent once: the watch can spare any that are lost.
type Counts struct {
	// Known is the node's last Guidance.
	Known Guidance        `json:"known,omitzero"`
	Model fleet.ModelName `json:"model,omitempty"`
	// Alarmed has the names under which the node keeps an alarm. Each has a call of its own.
	Alarmed []fleet.ModelName `json:"alarmed,omitempty"`
	// Frames is by the name of the model's input, which is "" for a model with one, and then preparedMark if that applies.
	Frames   map[string]*FrameCounts         `json:"frames,omitempty"`
	Verdicts map[plan.Version]*VerdictCounts `json:"verdicts,omitempty"`
}

// preparedMark gives what stations have prepared a history of its own, since they crop it and choose its scale.
const preparedMark = "\nprepared"

// FrameCounts counts the frames of one input.
type FrameCounts struct {
	Passed   [features]Histogram `json:"passed"`
	Rejected [features]Histogram `json:"rejected"`
	// Blank counts the frames under each of the Floors, Repeats those that another part has had, and Frozen those that are marked for it.
	Blank   [len(Floors{})]float64 `json:"blank"`
	Repeats float64                `json:"repeats,omitempty"`
	Frozen  float64                `json:"frozen,omitempty"`
	// Early has single frames, while the input has no limits and for a little longer.
	Early []EarlyFrame `json:"early,omitempty"`
}

// VerdictCounts counts the verdicts of one version.
type VerdictCounts struct {
	Parts   float64 `json:"parts"`
	Rejects float64 `json:"rejects,omitempty"`
	// Scores has those of the passed parts.
	Scores Histogram `json:"scores,omitempty"`
}

// Limits says, for each input that has a history, which of its frames to mark.
type Limits map[string]Limit

// Limit is what no sound frame of one input has come near. The zero value marks nothing.
type Limit struct {
	Floors Floors `json:"floors"`
	// Repeats is how often a frame must have come for other parts, less Leak for each other frame since. Zero is for a camera
	// whose frames mostly repeat.
	Repeats int     `json:"repeats,omitempty"`
	Leak    float64 `json:"leak,omitempty"`
}

// Floors has the least Brightness, Headroom and Contrast.
type Floors [Contrast + 1]float64

// Part is one verdict, as the watch sees it.
type Part struct {
	ID      string
	Version plan.Version
	Reject  bool
	// Disputed says that a second opinion has marked this pass. Its frame counts as a rejected one. Otherwise a version that
	// passes unusual defects would raise an alarm on frames, under which no part is evidence against it.
	Disputed bool
	Score    float32
	// At is the node's clock.
	At time.Duration
	// Looks is by the name of the model's input, which is "" for a model with one.
	Looks map[string]Look
}

// Counter is a node's side of one track's watch. The zero value is ready.
type Counter struct {
	Limits  Limits
	counts  Counts
	recent  map[string][]sighting
	alarmed bool
	// earlyLeft has how many more frames of each input go into Early.
	earlyLeft map[string]*int
}

// Follow takes what the agents have said.
func (c *Counter) Follow(g Guidance) {
	c.Limits = g.Limits
	c.alarmed = slices.ContainsFunc(g.Alarms, func(a Alarm) bool { return a.Sign.OfFrames() })
}

// Alarmed reports whether an alarm on the track's frames stands. Any pass may then hide a defect, and is to be marked.
func (c *Counter) Alarmed() bool { return c.alarmed }

// recentFrames is how many different frames of an input are remembered. Several cameras may share a node.
const recentFrames = 16

type sighting struct {
	digest uint64
	// part is the last to have had the frame, and repeats how many had it before.
	part    string
	repeats int
	// excess is what the Limit's Leak has left of them.
	excess float64
}

// See counts a verdict, and reports whether its part is to be marked reinspect.
func (c *Counter) See(p Part) (mark bool) {
	verdicts := entry(&c.counts.Verdicts, p.Version)
	verdicts.Parts++
	if p.Reject {
		verdicts.Rejects++
	} else {
		verdicts.Scores.put(binOf(float64(p.Score)), 1)
	}
	for input, look := range p.Looks {
		if look.Prepared {
			input += preparedMark
		}
		if look.measured() && c.seeFrame(p, input, look) {
			mark = true
		}
	}
	return mark
}

func (c *Counter) seeFrame(p Part, input string, look Look) (mark bool) {
	limit := c.Limits[input]
	s, resent := c.sight(input, p.ID, look.Digest, limit)
	counts := &FrameCounts{}
	if !resent {
		counts = entry(&c.counts.Frames, input)
	}
	histograms := &counts.Passed
	if p.Reject || p.Disputed {
		histograms = &counts.Rejected
	}
	c.noteEarly(counts, p, input, look)
	for f, value := range look.Values {
		if value == 0 {
			continue
		}
		histograms[f].put(binOf(value), 1)
		if f < len(limit.Floors) && value < limit.Floors[f] {
			counts.Blank[f]++
			mark = true
		}
	}
	if s.repeated() {
		counts.Repeats++
	}
	if limit.Repeats > 0 && s.excess >= float64(limit.Repeats) {
		counts.Frozen++
		mark = true
	}
	return mark
}

// repeated reports whether another part has had the frame. Without an id, a station's one retry looks just like another part.
func (s sighting) repeated() bool { return s.repeats > 1 || s.repeats == 1 && s.part != "" }

// sight notes a frame, and returns what is known of it, and whether its part has been sent again.
func (c *Counter) sight(input, part string, digest uint64, limit Limit) (s sighting, resent bool) {
	recent := c.recent[input]
	if i := slices.IndexFunc(recent, func(s sighting) bool { return s.digest == digest }); i >= 0 {
		if s = recent[i]; part != "" && part == s.part {
			return s, true
		}
		s.repeats++
		recent = slices.Delete(recent, i, i+1)
	} else if len(recent) == recentFrames {
		recent = slices.Delete(recent, 0, 1)
	}
	for i := range recent {
		recent[i].excess = max(0, recent[i].excess-limit.Leak)
	}
	if s.digest, s.part = digest, part; s.repeated() {
		s.excess = min(s.excess+1, float64(2*limit.Repeats))
	}
	if c.recent == nil {
		c.recent = map[string][]sighting{}
	}
	c.recent[input] = append(recent, s)
	return s, false
}

// Take returns the counts since it was last called.
func (c *Counter) Take() Counts {
	counts := c.counts
	c.counts = Counts{}
	return counts
}

// entry returns the map's value for the key, which it adds if need be.
func entry[K comparable, V any](m *map[K]*V, key K) *V {
	if *m == nil {
		*m = map[K]*V{}
	}
	if (*m)[key] == nil {
		(*m)[key] = new(V)
	}
	return (*m)[key]
}
