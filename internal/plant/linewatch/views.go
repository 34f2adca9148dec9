package linewatch

// UsualViews is how many verdicts, of all models, a track's labelled parts have lately had.
type UsualViews rate

const (
	// viewsMemory is about how many parts it remembers.
	viewsMemory = 100
	// retriedViews allows for the parts that a station sends to a second node.
	retriedViews = 0.1
)

// Add takes one part's views.
func (u *UsualViews) Add(views int) {
	const kept = 1 - 1.0/viewsMemory
	u.Events, u.Chances = kept*u.Events+float64(views), kept*u.Chances+1
}

// Unknown reports whether it has had no part.
func (u *UsualViews) Unknown() bool { return u.Chances == 0 }

// Exceed reports whether a part with so many views has fewer than usual.
func (u *UsualViews) Exceed(views int) bool { return rate(*u).share() > float64(views)+retriedViews }
