package linewatch

import (
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// PathCounts is where an agent takes a node's Counts and gives Guidance.
const PathCounts = "/watch/v1/counts"

// Counts is what a node has judged on one track since its last Counts. They are sent once: the watch can spare any that are lost.
type Counts struct {
	Model fleet.ModelName `json:"model,omitempty"`
	// Frames is by the name of the model's input. That is "" for a model with one.
	Frames   map[string]*FrameCounts         `json:"frames,omitempty"`
	Verdicts map[plan.Version]*VerdictCounts `json:"verdicts,omitempty"`
}

// FrameCounts counts the frames of one input.
type FrameCounts struct {
	Passed   [features]Histogram `json:"passed"`
	Rejected [features]Histogram `json:"rejected"`
	// Blank counts the frames under each of the Floors, and Repeats those that another part has had.
	Blank   [len(Floors{})]float64 `json:"blank"`
	Repeats float64                `json:"repeats,omitempty"`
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
	// Repeats is how often a frame must have come for other parts. Zero is for a camera whose frames repeat every day.
	Repeats int `json:"repeats,omitempty"`
}

// Floors has the least Brightness, Headroom and Contrast.
type Floors [Contrast + 1]float64

// Part is one verdict, as the watch sees it.
type Part struct {
	ID      string
	Version plan.Version
	Reject  bool
	Score   float32
	// Looks is by input, as Counts.Frames is.
	Looks map[string]Look
}

// Counter is a node's side of one track's watch. The zero value is ready.
type Counter struct {
	Limits Limits
	counts Counts
	recent map[string][]sighting
}

// recentFrames is how many different frames of an input are remembered. Several cameras may share a node.
const recentFrames = 16

type sighting struct {
	digest uint64
	// part is the last to have had the frame, and repeats how many had it before.
	part    string
	repeats int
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
		if look.measured() && c.seeFrame(p, input, look) {
			mark = true
		}
	}
	return mark
}

func (c *Counter) seeFrame(p Part, input string, look Look) (mark bool) {
	limit := c.Limits[input]
	repeats, resent := c.sight(input, p.ID, look.Digest)
	counts := &FrameCounts{}
	if !resent {
		counts = entry(&c.counts.Frames, input)
	}
	histograms := &counts.Passed
	if p.Reject {
		histograms = &counts.Rejected
	}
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
	if repeats > 0 {
		counts.Repeats++
	}
	return mark || limit.Repeats > 0 && repeats >= limit.Repeats
}

// sight returns how many other parts have had the frame, and whether this one has been sent again.
func (c *Counter) sight(input, part string, digest uint64) (repeats int, resent bool) {
	recent, s := c.recent[input], sighting{digest: digest, part: part}
	if i := slices.IndexFunc(recent, func(s sighting) bool { return s.digest == digest }); i >= 0 {
		resent, s.repeats = part != "" && part == recent[i].part, recent[i].repeats
		if !resent {
			s.repeats++
		}
		recent = slices.Delete(recent, i, i+1)
	} else if len(recent) == recentFrames {
		recent = slices.Delete(recent, 0, 1)
	}
	if c.recent == nil {
		c.recent = map[string][]sighting{}
	}
	c.recent[input] = append(recent, s)
	if part == "" {
		// Without an id, a station's one retry looks just like another part.
		return max(0, s.repeats-1), false
	}
	return s.repeats, resent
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
