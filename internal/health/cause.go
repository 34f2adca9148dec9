package health

// Cause is a code for why a node or a download is not where its plan wants it.
type Cause string

// The causes. Words gives each in plain words.
const (
	NoPlan             Cause = "no_plan"
	NotInRoster        Cause = "not_in_roster"
	CatchingUp         Cause = "catching_up"
	NoCopy             Cause = "no_copy"
	SavingAddresses    Cause = "saving_addresses"
	Downloading        Cause = "downloading"
	Loading            Cause = "loading"
	LoadFailed         Cause = "load_failed"
	Unconfirmed        Cause = "unconfirmed"
	WaitingForTurn     Cause = "waiting_for_turn"
	LineMinimum        Cause = "line_minimum"
	LineTooSmall       Cause = "line_too_small"
	NoGoodVersion      Cause = "no_good_version"
	DiskFull           Cause = "disk_full"
	SourceFailing      Cause = "source_failing"
	WaitingForLineMate Cause = "waiting_for_mate"
	WaitingForPart     Cause = "waiting_for_part"
	WaitingForLine     Cause = "waiting_for_line"
	FailedOnLineMate   Cause = "failed_on_mate"
	WaitingForWindow   Cause = "waiting_for_window"
	WaitingForResume   Cause = "waiting_for_resume"
	WaitingForUnfreeze Cause = "waiting_for_unfreeze"
	WaitingForLift     Cause = "waiting_for_lift"
	NoTakenVersion     Cause = "no_taken_version"
	Held               Cause = "held"
	NoFreeSlot         Cause = "no_free_slot"
	NoVariant          Cause = "no_variant"
	// ScoringReferences and WorseOnReferences are a node's causes, and the four after them say why a line's scoring stands still.
	ScoringReferences Cause = "scoring_references"
	WorseOnReferences Cause = "worse_on_references"
	ReferencesCopying Cause = "references_copying"
	ReferencesNoModel Cause = "references_no_model"
	ReferencesNoTime  Cause = "references_no_time"
	ReferencesCrash   Cause = "references_crash"
	// The rest are what HQ or an agent concludes.
	NoVerdicts   Cause = "no_verdicts"
	FailsOnParts Cause = "fails_on_parts"
	SlowMachine  Cause = "slow_machine"
	Cloned       Cause = "cloned"
)

var words = map[Cause]string{
	NoPlan:             "has no plan yet",
	NotInRoster:        "is not in the fleet file",
	CatchingUp:         "has restarted, and waits for the plant's other machines to vouch for its plan",
	NoCopy:             "waits for another node of the plant to save the new plan",
	SavingAddresses:    "is saving the addresses of the nodes that it would call after a power cut",
	Downloading:        "is downloading the model",
	Loading:            "is loading the model",
	LoadFailed:         "failed to load or run the model",
	Unconfirmed:        "waits for HQ to confirm its plan",
	WaitingForTurn:     "waits for its turn to leave the line",
	LineMinimum:        "cannot swap without taking its line below min_serving_per_line",
	LineTooSmall:       "has one slot and too few line mates for min_serving_per_line, so it stays out of the rollout",
	NoGoodVersion:      "has no good version left to fall back to",
	DiskFull:           "cannot write to its disk",
	SourceFailing:      "cannot get the model from any source",
	WaitingForLineMate: "waits for a line mate to load the model first",
	WaitingForPart:     "keeps its version until a line mate has judged a part with the new one",
	WaitingForLine:     "keeps its version until it hears that all its line mates serve, since the new one has no time for their parts too",
	FailedOnLineMate:   "keeps its version, because the model failed on a line mate",
	WaitingForWindow:   "waits for its plant's next change window",
	WaitingForResume:   "waits because the rollout is paused: kestrel rollout resume",
	WaitingForUnfreeze: "waits because the fleet is frozen: kestrel fleet unfreeze",
	WaitingForLift:     "waits because the version is held on other lines, and its wave waits for the end of that hold",
	NoTakenVersion:     "marks every verdict, because its line has no version left that it has taken",
	Held:               "marks every verdict, because its version is held and its line has no earlier one",
	NoFreeSlot:         "has no slot for the model, since names in use fill them all",
	NoVariant:          "has tags that fit none of the version's variants",
	ScoringReferences:  "waits until the line's reference images clear the model",
	WorseOnReferences:  "keeps its version, because the line's reference images prove the newer one worse, or leave it in doubt",
	ReferencesCopying:  "cannot score its reference images until its site agent has copied the other agent's: start that one, on an empty disk if its own is lost, or revoke it",
	ReferencesNoModel:  "cannot score its reference images, because no node has one of the two versions loaded",
	ReferencesNoTime:   "is not getting on with its reference images: live parts leave no time, or no second node is free to carry the line",
	ReferencesCrash:    "has stopped scoring its reference images, because several crashed a model: kestrel plant status names them",
	NoVerdicts:         "gives no verdicts on the parts that arrive",
	FailsOnParts:       "has a model that keeps failing on some parts",
	SlowMachine:        "is downloading the model slowly, because its own disk or processor cannot keep up",
	Cloned:             "has run on two machines at once, so its reports prove nothing",
}

// Words returns the cause as a phrase that follows the machine's name, or "" for an unknown code.
func (c Cause) Words() string { return words[c] }

// AwaitsLease reports whether the node is ready for a version, and lacks only HQ's lease.
func (c Cause) AwaitsLease() bool {
	return c == Unconfirmed || c == WaitingForWindow || c == WaitingForResume || c == WaitingForUnfreeze || c == WaitingForLift
}
