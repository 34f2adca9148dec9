package gate

import "kestrel/internal/fleet"

// Evidence is what a decision rested on. All of its numbers are finite.
type Evidence struct {
	Wave   int  `json:"wave"`
	Shadow bool `json:"shadow,omitempty"`
	// Since is the first wave whose labels count. Evidence carries over until a wave brings lines that had no shadow.
	Since int `json:"since_wave,omitempty"`
	// Whole is the current wave's lines taken together.
	Whole  Finding   `json:"whole"`
	Strata []Finding `json:"strata,omitempty"`
	// Next lists the plants that the next wave is to take: those that have passed in shadow, or else are nearest to it.
	// Their findings are among Strata.
	Next []fleet.PlantID `json:"next_plants,omitempty"`
	// Lines has the rates of each line with parts in the current wave, the lowest recall first.
	Lines []Rates `json:"lines,omitempty"`
	// Classes has the comparison of each class of defect that labels have named, over the whole rollout.
	Classes []Class `json:"classes,omitempty"`
	// References is nil if no line has reference images.
	References *ReferenceFindings `json:"references,omitempty"`
	// Bases accounts for every line: it says what giving the version to that line would rest on.
	Bases []Basis `json:"bases,omitempty"`
	// Missing estimates how many more labelled defects the wave needs, if the candidate is as good as it looks so far.
	// It is zero if it needs none, or if no number would do.
	Missing int `json:"missing_labelled_defects,omitempty"`
	// Short has the same for each line that holds the wave until it has more labels of its own. It is not stored.
	Short map[fleet.LineID]int `json:"-"`
	// Alerts name faults in the labels that someone must put right.
	Alerts []string `json:"alerts,omitempty"`
}

// Class compares the versions on one class of defect. Its counts are levelled, and rounded.
type Class struct {
	Name    string `json:"name"`
	Defects int64  `json:"labelled_defects"`
	// Lost counts the defects that only the baseline rejected, and Gained those that only the candidate did.
	Lost   int64 `json:"lost"`
	Gained int64 `json:"gained"`
}

// HeldBack begins the Words of a Basis that holds its wave.
const HeldBack = "held back: "

// Basis is what the promotion of some lines rests on, or what holds it back.
type Basis struct {
	// Words follow the lines' names.
	Words      string `json:"words"`
	BlocksWave bool   `json:"holds_wave,omitempty"`
	// NeedsPerson says that the hold may not end by itself.
	NeedsPerson bool           `json:"needs_person,omitempty"`
	Lines       []fleet.LineID `json:"lines"`
}

// Finding is the rates and tests of a stratum or of a whole wave.
type Finding struct {
	Rates
	Tests []Test `json:"tests,omitempty"`
	// Passed says that nothing here holds the wave back.
	Passed bool `json:"passed"`
	// Lacks says what does, in words that follow the scope's name.
	Lacks string `json:"lacks,omitempty"`
	// Missing estimates how many more labelled defects it needs.
	Missing int `json:"missing_labelled_defects,omitempty"`
	// Likely is the same if the candidate is sound, whatever it looks like so far. It is not stored.
	Likely int `json:"-"`
	// Disagreement is the share of the defects that either version rejects which only one does. It is zero on few labels.
	Disagreement float64 `json:"disagreement,omitempty"`
}

// Rates describes the parts of a line, a plant or a wave.
type Rates struct {
	// Scope is fleet.Everything for a whole wave.
	Scope           fleet.Scope `json:"scope"`
	Judged          int64       `json:"judged"`
	Labelled        int64       `json:"labelled"`
	LabelledDefects int64       `json:"labelled_defects"`
	// Late counts the parts that the candidate scored late or failed to score.
	Late int64 `json:"late,omitempty"`
	// SecondOpinions counts the parts that both versions scored.
	SecondOpinions int64       `json:"second_opinions,omitempty"`
	Candidate      Performance `json:"candidate,omitzero"`
	Baseline       Performance `json:"incumbent,omitzero"`
	// OfCaught says that parts which both versions passed have few labels, so that each recall is a share of only the
	// defects that at least one version rejected.
	OfCaught bool `json:"recall_of_caught,omitempty"`
}

// Performance is how well one version does. A rate is nil while no labels bear on it.
type Performance struct {
	Recall       *Interval `json:"recall,omitempty"`
	FalseRejects *Interval `json:"false_reject_rate,omitempty"`
}

// Interval is an estimate with its 95% interval. It is for people to read: decisions rest on the tests.
type Interval struct {
	Value float64 `json:"value"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
}

// Criterion names what a test is about.
type Criterion string

// The criteria. ClassDrop and SplitDrop come with RecallDrop, and FalseRejectRise is max_false_reject_rise.
// The others are named as in a rollout file.
const (
	RecallDrop      Criterion = "max_recall_drop"
	FalseRejectRise Criterion = "false_reject_rise"
	ClassDrop       Criterion = "class_recall_drop"
	SplitDrop       Criterion = "split_line_recall_drop"
	MinRecall       Criterion = "min_recall"
	FalseRejectRate Criterion = "max_false_reject_rate"
	LateFraction    Criterion = "max_late_fraction"
)

// Test is the state of one criterion. It is about a harm: the share of defects lost or missed, of good parts rejected,
// or of parts late.
type Test struct {
	Criterion Criterion `json:"criterion"`
	// Harm is the estimate of that share in the current wave.
	Harm float64 `json:"harm"`
	// Pass is the evidence that the harm is below a limit, and Fail the evidence that it is above one.
	Pass Bet `json:"pass"`
	Fail Bet `json:"fail"`
}

// Bet is the evidence for one claim about a limit.
type Bet struct {
	Limit float64 `json:"limit"`
	// LnE is the logarithm of the e-value. The claim is proven once it reaches Threshold.
	LnE       float64 `json:"ln_e"`
	Threshold float64 `json:"threshold"`
}

// Proven reports whether the evidence suffices.
func (b Bet) Proven() bool { return b.LnE >= b.Threshold }

// briefLines is how many lines Brief keeps.
const briefLines = 24

// Brief returns the evidence with only the lines of lowest recall, which is small enough to store with every decision.
func (e Evidence) Brief() Evidence {
	e.Lines = append([]Rates(nil), e.Lines[:min(len(e.Lines), briefLines)]...)
	return e
}
