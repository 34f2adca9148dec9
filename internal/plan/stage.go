package plan

// Stage says how far a release has come on one track.
//
//	promotion ──> Passed ──the line serves it under a lease──> Taken
//	    │           ↑
//	    └──────> Parked, until the line makes that product again
//
//	rollback --to ──> Chosen
//
// A taken release goes back to Passed when the line takes one for another product.
type Stage int

// The stages.
const (
	// Taken means that the line has served it under a lease, or got it from a fleet file. It may fall back to it.
	Taken Stage = iota
	// Chosen is Taken for a release that a rollback has named. Nodes move to it without a lease.
	Chosen
	// Passed means that its rollout has ended without this line. The line is offered it while it has none that is newer.
	Passed
	// Parked is Passed on a track that has not run since before the rollout. It is no offer until the track does.
	Parked
	// Unrecorded is what release 3 stored for a release that a line had missed, but that some of its nodes may serve.
	Unrecorded
)

// storedStage is a Stage as plans and HQ's state spell it. Machines of release 5 read these fields, and replicas of both
// releases must sign the same bytes.
type storedStage struct {
	StoredPassed bool `json:"passed_over,omitempty"`
	StoredMissed bool `json:"missed,omitempty"`
	StoredParked bool `json:"untried,omitempty"`
	StoredChosen bool `json:"chosen,omitempty"`
}

// Stage returns how far the release has come.
func (s storedStage) Stage() Stage {
	switch {
	case s.StoredPassed && s.StoredParked:
		return Parked
	case s.StoredPassed:
		return Passed
	case s.StoredMissed:
		return Unrecorded
	case s.StoredChosen:
		return Chosen
	}
	return Taken
}

// Taken reports whether the release is Taken or Chosen.
func (s storedStage) Taken() bool { return !s.StoredPassed && !s.StoredMissed }

// At returns the release at another stage.
func (r Release) At(stage Stage) Release {
	passed := stage == Passed || stage == Parked
	r.storedStage = storedStage{StoredPassed: passed, StoredMissed: passed || stage == Unrecorded, StoredParked: stage == Parked, StoredChosen: stage == Chosen}
	return r
}

// WithTaken moves the release between Passed and Taken, or Chosen if a rollback has ever named it.
func (r Release) WithTaken(taken bool) Release {
	r.StoredPassed, r.StoredMissed = !taken, !taken
	return r
}
