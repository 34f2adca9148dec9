package plan

import (
	"strconv"
	"strings"
)

// Ground is what a plant's counts, or the fleet's, have shown against a version. It is a code, and so may leave a plant.
type Ground string

// The grounds on which a version is withdrawn.
const (
	GroundRecall       Ground = "recall"
	GroundLowRecall    Ground = "low_recall"
	GroundFalseRejects Ground = "false_rejects"
	GroundReferences   Ground = "references"
	// GroundUnlistedClass is GroundRecall for a class whose name may not leave the plant.
	GroundUnlistedClass Ground = "unlisted_class"
)

// The grounds of a hold, which returns lines to the old version until labels or a person decide.
const (
	GroundDoubtfulLoss  Ground = "doubtful_loss"
	GroundSurge         Ground = "surge"
	GroundUntried       Ground = "untried"
	GroundIdle          Ground = "idle"
	GroundPassesRejects Ground = "passes_rejects"
	GroundExtraRejects  Ground = "extra_rejects"
	GroundFewerCatches  Ground = "fewer_catches"
	GroundManyMisses    Ground = "many_misses"
)

// The grounds on which a rollout pauses for a person.
const (
	GroundFalseRejectRise Ground = "false_reject_rise"
	GroundFalseRejectRate Ground = "false_reject_rate"
)

var groundWords = map[Ground]string{
	GroundRecall:          "has a lower recall than the version before it",
	GroundReferences:      "has a lower recall than the version before it on the line's reference images",
	GroundUnlistedClass:   "has a lower recall than the version before it on a class of defect that the fleet file does not list",
	GroundLowRecall:       "catches fewer defects than min_recall asks for",
	GroundFalseRejects:    "rejects more good parts than max_false_reject_rate allows, and more than the version before it",
	GroundPassesRejects:   "passes over 10% of the parts that the version before it rejects",
	GroundExtraRejects:    "rejects over 2% more of all parts than the version before it",
	GroundFewerCatches:    "catches far fewer defects than the line's nodes that kept the version before it",
	GroundManyMisses:      "passes many parts that are labelled defective",
	GroundSurge:           "has lately passed more of the parts that the version before it rejects",
	GroundUntried:         "has yet to show, by the line's own labels, that it catches most of its defects",
	GroundIdle:            "was held in the whole plant, and has since judged too few parts on the line to be cleared there",
	GroundDoubtfulLoss:    "seems to have a lower recall than the version before it",
	GroundFalseRejectRise: "rejects more good parts than the version before it, by more than max_false_reject_rise",
	GroundFalseRejectRate: "rejects more good parts than max_false_reject_rate allows",
}

// NeedsPerson reports whether no labels can lift such a hold. It rests on the version's own verdicts, which the hold ends.
func (g Ground) NeedsPerson() bool { return g == GroundFewerCatches || g == GroundManyMisses }

// Words says what the version does, in words that follow its name. A class narrows a ground about recall to that class.
// It is empty for an unknown ground.
func (g Ground) Words(class string) string {
	if class == "" {
		return groundWords[g]
	}
	return strings.Replace(groundWords[g], "recall", "recall of the class "+strconv.Quote(class), 1)
}
