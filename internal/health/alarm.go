package health

import (
	"cmp"
	"hash/crc32"
	"slices"
	"time"

	"kestrel/internal/fleet"
)

// Alarm says that a track's own watch has seen a sign that it no longer finds defects. It withdraws nothing.
type Alarm struct {
	fleet.TrackID
	Sign Sign `json:"sign"`
	// HQ keeps the rest for an agent that has missed the alarm. Failed is when the challenge was recorded that raised it, in
	// Unix nanoseconds. It serves as a name, and is compared with no clock.
	Failed int64 `json:"failed,omitempty"`
	// Nodes is the NodesDigest of the line when the alarm was last reported.
	Nodes uint32 `json:"nodes,omitempty"`
}

// Compare orders alarms by track, and causes before their effects.
func (a Alarm) Compare(b Alarm) int {
	return cmp.Or(cmp.Compare(a.Line, b.Line), cmp.Compare(a.Model, b.Model), cmp.Compare(a.Sign.Rank(), b.Sign.Rank()),
		cmp.Compare(a.Failed, b.Failed), cmp.Compare(a.Nodes, b.Nodes))
}

// SameSign reports whether a person would take the two for one alarm.
func (a Alarm) SameSign(b Alarm) bool { return a.TrackID == b.TrackID && a.Sign == b.Sign }

// NodesDigest tells one set of a line's nodes from another.
func NodesDigest(line fleet.Line) (digest uint32) {
	for _, n := range line.Nodes {
		digest += crc32.ChecksumIEEE([]byte(n.ID))
	}
	return digest
}

// NodesChanged reports whether the line has other nodes than when the alarm was last reported. The one that had the alarm
// may have left, so that the others lack it does not show that it has ended.
func (a Alarm) NodesChanged(line fleet.Line) bool {
	return a.Nodes != 0 && a.Nodes != NodesDigest(line)
}

// EndedAlarm is one that an agent saw end, Age ago by its own clock.
type EndedAlarm struct {
	Alarm
	Age time.Duration `json:"age"`
}

// Sign is what a track's watch has seen.
type Sign string

// The signs.
const (
	FramesBlack     Sign = "frames_black"
	FramesSaturated Sign = "frames_saturated"
	FramesFrozen    Sign = "frames_frozen"
	FramesDark      Sign = "frames_dark"
	FramesBlurred   Sign = "frames_blurred"
	FramesFaded     Sign = "frames_faded"
	FramesBright    Sign = "frames_bright"
	FramesNoisy     Sign = "frames_noisy"
	RejectsSurged   Sign = "rejects_surged"
	RejectsFell     Sign = "rejects_fell"
	ScoresShifted   Sign = "scores_shifted"
	RecallFell      Sign = "audited_recall_fell"
	DefectsFell     Sign = "confirmed_defects_fell"
	ChallengeFailed Sign = "challenge_failed"
)

type signWords struct {
	sign  Sign
	words string
}

// signs has causes before their effects: a black frame is also dark and faded, and it stops the rejects.
var signs = []signWords{
	{FramesBlack, "frames are black: check the light, the lens and the trigger"},
	{FramesSaturated, "frames are saturated: check the exposure and the light"},
	{FramesFrozen, "the camera is frozen: different parts have the same frame"},
	{FramesDark, "frames are much darker than usual: check the light and the exposure"},
	{FramesBlurred, "frames are blurred: check the focus, the lens and the exposure time"},
	{FramesFaded, "frames have faded to far less contrast than usual: check the lens and the light"},
	{FramesBright, "frames are much brighter than usual: check the exposure and stray light"},
	{FramesNoisy, "frames have far more contrast or noise than usual: check the gain, the lens and the product"},
	{RejectsSurged, "far more parts than usual are rejected: check the parts and the lens"},
	{RejectsFell, "rejects have fallen far below the usual: check the light, and run a challenge with known bad parts"},
	{ScoresShifted, "the scores of passed parts have left their usual range: run a challenge with known bad parts"},
	{RecallFell, "audited recall has fallen: audits find over twice the usual share of defects among passed parts"},
	{DefectsFell, "inspectors confirm under a quarter of the usual share of rejects: run a challenge with known bad parts"},
	{ChallengeFailed, "it judged known parts wrongly in its last challenge"},
}

// Rank is lower for a sign that explains others, and negative for an unknown one.
func (s Sign) Rank() int {
	return slices.IndexFunc(signs, func(w signWords) bool { return w.sign == s })
}

// OfFrames reports whether the sign is in the frames themselves.
func (s Sign) OfFrames() bool { return s.Rank() >= 0 && s.Rank() <= FramesNoisy.Rank() }

// Words says what was seen and what to do. It can follow a line's name and a colon.
func (s Sign) Words() string {
	if s.OfFrames() {
		return signs[s.Rank()].words + ". Every pass is marked reinspect while the alarm lasts"
	}
	if i := s.Rank(); i >= 0 {
		return signs[i].words
	}
	return "its watch has raised an alarm: see 'kestrel plant status'"
}
