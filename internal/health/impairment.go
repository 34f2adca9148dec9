package health

import "slices"

// Impairment says what has lately been wrong with many of a node's verdicts, although it serves as its plan asks.
type Impairment string

// The impairments.
const (
	DoubtfulModel     Impairment = "doubtful_model"
	DoubtfulFrames    Impairment = "doubtful_frames"
	LineMatesDisagree Impairment = "mates_disagree"
	ScoresMoved       Impairment = "scores_moved"
	LateVerdicts      Impairment = "late_verdicts"
	SlowFallback      Impairment = "slow_fallback"
	StandIn           Impairment = "stand_in"
	UnconfirmedPlan   Impairment = "unconfirmed_plan"
	UnpassedVariant   Impairment = "unpassed_variant"
	UnknownNames      Impairment = "unknown_names"
)

var impairmentWords = map[Impairment]string{
	DoubtfulModel:     "all verdicts are marked reinspect, because the model's load found a fault in it: the node's log says which",
	DoubtfulFrames:    "many frames may not show their parts, and are marked reinspect or refused: the node's log says why",
	LineMatesDisagree: "the model gives the same inputs other scores than on a line mate, so nodes without a majority mark their verdicts reinspect: compare their processors, GPUs and runners",
	ScoresMoved:       "a changed runner or driver gives a version other scores than before, so its verdicts are marked reinspect and the gate leaves out those parts: undo the change, or see kestrel node forget-scores",
	LateVerdicts:      "over a tenth of the parts get a late verdict, or are refused for want of time: add a node, or use a faster model",
	SlowFallback:      "a rollback would come too late, because the fallback is not loaded, and would take minutes to load or compile: give the node a second slot, or its runner a cache",
	StandIn:           "all verdicts are marked reinspect, because another version stands in: the node's release fails on the line's parts or is too slow for them, or neither it nor its baseline runs there",
	UnconfirmedPlan:   "all verdicts are marked reinspect, because too few machines have answered since the node's start to rule out a missed rollback: bring back the link or both agents, or see kestrel plant start-node",
	UnpassedVariant:   "all verdicts are marked reinspect, because the node's variant has passed no gate: ship a new version, or label its parts if the node also runs an earlier one that has passed",
	UnknownNames:      "many parts get no verdict, because they name a model that the line does not list: correct the station, or the fleet file",
}

// Words can follow a line's name and a colon. It is "" for an unknown code.
func (i Impairment) Words() string { return impairmentWords[i] }

// Known reports whether the code is one of these, and so may leave a plant.
func (i Impairment) Known() bool { return i.Words() != "" }

// Impaired reports whether the node has the impairment under any model name.
func (n Node) Impaired(i Impairment) bool {
	return slices.ContainsFunc(n.AllTracks(), func(t Track) bool { return slices.Contains(t.Impairments, i) })
}
