package plan

// Rank says how urgently a plant needs a download. Its agent states that in each request to HQ.
type Rank int32

// The ranks, the most urgent first. Agents of release 5 state none.
const (
	Unranked Rank = iota
	// ForRollback is for a model that lines wait for while they judge with a version that was stopped.
	ForRollback
	// ForNow is for one that lines are due to run.
	ForNow
	// ForLater is for all else: later waves, spare fallbacks and products that are not running.
	ForLater
)
