package plan

// Basis says why a line may serve a release. A line that has none waits in shadow until its own labels clear the release.
type Basis string

// The bases.
const (
	NoBasis Basis = ""
	// OwnLabels means that the line's own labels have ruled out a gross loss.
	OwnLabels Basis = "own_labels"
	// FirstWave means that the line is in the first wave, which has no earlier one to learn from.
	FirstWave Basis = "first_wave"
	// SplitLine means that half of the line keeps the old version, and that the gate compares the halves.
	SplitLine Basis = "split_line"
	// Waived means that a person has waived the wave's evidence.
	Waived Basis = "waived"
	// HasFiles means that the line serves the same files already, or was free to.
	HasFiles Basis = "has_files"
	// CannotCompare means that no labels could clear it: the line has no node with two slots, its plant sends no labels,
	// or the rollout compares nothing.
	CannotCompare Basis = "cannot_compare"
	// Initial means that a fleet file gave it to a line that had no version, and Inherited that a new line got it from its neighbours.
	Initial   Basis = "initial"
	Inherited Basis = "inherited"
	// NamedByRollback means that a person chose it with rollback --to.
	NamedByRollback Basis = "rollback_to"
)
