package health

// Impairment says what has lately been wrong with many of a node's verdicts, although it serves as its plan asks.
type Impairment string

// The impairments.
const (
	DoubtfulModel  Impairment = "doubtful_model"
	DoubtfulFrames Impairment = "doubtful_frames"
	MatesDisagree  Impairment = "mates_disagree"
	LateVerdicts   Impairment = "late_verdicts"
	StandIn        Impairment = "stand_in"
)

var impairmentWords = map[Impairment]string{
	DoubtfulModel:  "all verdicts are marked reinspect, because the model's load found a fault in it: the node's log says which",
	DoubtfulFrames: "many frames may not show their parts, and are marked reinspect or refused: the node's log says why",
	MatesDisagree:  "the model gives the same inputs other scores than on a line mate, so one of them may pass defects: compare their processors, GPUs and runners",
	LateVerdicts:   "over a tenth of the parts get a late verdict, or are refused for want of time: add a node, or use a faster model",
	StandIn:        "all verdicts are marked reinspect, because neither the node's release nor a baseline of it runs there, and another version stands in",
}

// Words can follow a line's name and a colon. It is "" for an unknown code.
func (i Impairment) Words() string { return impairmentWords[i] }

// Known reports whether the code is one of these, and so may leave a plant.
func (i Impairment) Known() bool { return i.Words() != "" }
