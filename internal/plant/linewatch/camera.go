package linewatch

import (
	"math"
	"time"

	"kestrel/internal/health"
)

const (
	// blankFactor is how far below anything usual a frame must be to be marked.
	blankFactor = 4
	// An alarm needs blankProof more blank or repeated frames than a share of blankSlack.
	blankSlack, blankProof = 0.02, 4
	// For frames that are only unusual, it needs shiftProof more than a share of shiftSlack.
	shiftSlack, shiftProof = 0.15, 16
	// rejectWeight is what a rejected part's frame counts for there. A run of defects may look unusual to a sound camera.
	rejectWeight = 1.0 / 25
	// A frame is marked once the usual share of repeats makes its own this unlikely, unless that share is above manyRepeats.
	unlikelyRepeat, manyRepeats = 0.001, 0.5
)

var (
	blankSigns = [len(Floors{})]health.Sign{health.FramesBlack, health.FramesSaturated, health.FramesFaded}
	// shiftSigns has those for a fall and for a rise. Headroom only mirrors the brightness.
	shiftSigns = [features][2]health.Sign{
		Brightness:  {health.FramesDark, health.FramesBright},
		Contrast:    {health.FramesFaded, health.FramesNoisy},
		SharpAcross: {health.FramesBlurred, health.FramesNoisy},
		SharpDown:   {health.FramesBlurred, health.FramesNoisy},
	}
	// A lamp moves brightness and contrast together, and noise the sharpness in both directions. A feature whose partner
	// has stayed within its band more likely shows another lot, and must move further. That is not so for a fall of contrast
	// or sharpness, which haze or a smear causes alone.
	partners     = [features]Feature{Brightness: Contrast, Contrast: Brightness, SharpAcross: SharpDown, SharpDown: SharpAcross}
	marginsAlone = [features]margin{Brightness: {8, 12}, Contrast: {4, 12}, SharpAcross: {4, 12}, SharpDown: {4, 12}}
)

// camera watches the frames of one input.
type camera struct {
	// Used is the track's age at its last frame.
	Used  time.Duration  `json:"used"`
	Bands [features]band `json:"bands"`
	Light light          `json:"light,omitzero"`
	// Early has the first frames in their order, until the first lesson has been reviewed.
	Early []EarlyFrame `json:"early,omitempty"`
	// Repeats is the usual share of repeated frames. Only the first lesson and an acceptance raise it. RepeatsSeen is the
	// track's age when the share last came near that.
	Repeats       float64       `json:"repeats,omitempty"`
	RepeatsSeen   time.Duration `json:"repeats_seen,omitempty"`
	RecentRepeats rate          `json:"recent_repeats,omitzero"`
	// FormerRepeats comes back if the trial of an acceptance shows a repair.
	FormerRepeats float64 `json:"former_repeats,omitempty"`
	RepeatsTrial  *trial  `json:"repeats_trial,omitempty"`

	Blank  [len(Floors{})]cusum `json:"blank"`
	Frozen cusum                `json:"frozen"`
	Shifts [features][2]cusum   `json:"shifts"`
}

func (c *camera) ready() bool { return c.Bands[Contrast].ready() }

func (c *camera) add(age time.Duration, counts *FrameCounts, alarmed bool, found *findings) {
	c.Used = age
	frames := counts.Passed[Contrast].total() + counts.Rejected[Contrast].total()
	c.noteEarly(age, counts.Early)
	if c.ready() {
		c.test(age, counts, frames, found)
	}
	over, repaired := c.RepeatsTrial.add(age, rate{counts.Repeats, frames})
	if over {
		c.RepeatsTrial = nil
	}
	if repaired {
		c.Repeats = c.FormerRepeats
	}
	kept := min(1, recentValues/max(1, c.RecentRepeats.Chances))
	c.RecentRepeats = rate{kept*c.RecentRepeats.Events + counts.Repeats, kept*c.RecentRepeats.Chances + frames}
	switch {
	case 2*c.RecentRepeats.share() >= c.Repeats && c.ready():
		c.RepeatsSeen = age
	case !c.ready() || age-c.RepeatsSeen > memory:
		c.Repeats, c.RepeatsSeen = c.RecentRepeats.generous(), age
	}
	for f := range c.Bands {
		b := &c.Bands[f]
		b.add(age, counts.Passed[f])
		b.add(age, counts.Rejected[f])
		b.learn(age, alarmed, b.anchored)
	}
	c.review(age)
}

func (c *camera) test(age time.Duration, counts *FrameCounts, frames float64, found *findings) {
	weigh := func(sign health.Sign, sum *cusum, evidence float64) { found.note(sign, sum.add(age, settle, evidence)) }
	for f, sign := range blankSigns {
		weigh(sign, &c.Blank[f], (counts.Blank[f]-blankSlack*frames)/blankProof)
	}
	// Where repeats are usual their number varies, and so a proof takes more of them.
	weigh(health.FramesFrozen, &c.Frozen, (counts.Frozen-blankSlack*frames)/(blankProof+100*c.Repeats))
	for f, signs := range shiftSigns {
		if signs[0] == "" {
			continue
		}
		shifted, seconded := c.excess(counts, Feature(f), ordinary), c.excess(counts, partners[f], margin{})
		alone := c.excess(counts, Feature(f), marginsAlone[f])
		for way, sign := range signs {
			weigh(sign, &c.Shifts[f][way], max(alone[way], min(shifted[way], seconded[way]))/shiftProof)
		}
	}
}

// excess counts the frames that are below and above a feature's band, less the slack.
func (c *camera) excess(counts *FrameCounts, f Feature, m margin) [2]float64 {
	low, high := c.Bands[f].unusual(counts.Passed[f], m)
	lowRejects, highRejects := c.Bands[f].unusual(counts.Rejected[f], m)
	slack := shiftSlack * (counts.Passed[f].total() + rejectWeight*counts.Rejected[f].total())
	return [2]float64{low + rejectWeight*lowRejects - slack, high + rejectWeight*highRejects - slack}
}

// shows reports whether the sign still stands proven.
func (c *camera) shows(sign health.Sign) bool {
	shown := sign == health.FramesFrozen && c.Frozen.Level >= 1 || sign == health.RejectsFell && c.Light.Blamed
	for f := range blankSigns {
		shown = shown || blankSigns[f] == sign && c.Blank[f].Level >= 1
	}
	for f, signs := range shiftSigns {
		for way := range signs {
			shown = shown || signs[way] == sign && c.Shifts[f][way].Level >= 1
		}
	}
	return shown
}

func (c *camera) accept(age time.Duration) {
	c.Early, c.Light.Accepted = nil, true
	trim := tails
	for _, blank := range c.Blank {
		if blank.Level >= 1 {
			trim = 0 // the blank frames may be too few to outlast a trim
		}
	}
	for f := range c.Bands {
		c.Bands[f].accept(age, trim)
	}
	if c.Frozen.Level >= 1 {
		if c.RepeatsTrial == nil {
			c.FormerRepeats = c.Repeats
		}
		c.RepeatsTrial = trialOfNews(c.RecentRepeats)
		c.Repeats = max(c.Repeats, c.RecentRepeats.generous())
	}
}

func (c *camera) reset() {
	c.Light.reset()
	c.Blank, c.Frozen, c.Shifts = [len(Floors{})]cusum{}, cusum{}, [features][2]cusum{}
}

// limit needs a camera that is ready.
func (c *camera) limit() (l Limit) {
	for f := range l.Floors {
		if b := &c.Bands[f]; b.ready() {
			lowest, _ := b.ends()
			l.Floors[f] = lowerEdge(lowest) / blankFactor
		}
	}
	if c.Repeats < manyRepeats {
		// Each frame is a bet that it has not the usual share, but the root of that. A plain count would mark every return
		// of one that recurs all day, such as that of a dark field with nothing in it.
		root := math.Sqrt(c.Repeats)
		l.Repeats = max(1, int(math.Ceil(math.Log(unlikelyRepeat)/math.Log(root))))
		l.Leak = math.Log1p(root) / -math.Log(root)
	}
	return l
}
