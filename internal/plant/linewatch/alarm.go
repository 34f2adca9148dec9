package linewatch

import (
	"time"

	"kestrel/internal/health"
)

const (
	// settle is for how much production a sign must last before it is an alarm, and calm for how much it must be gone
	// before that ends.
	settle = 20 * time.Second
	calm   = 30 * time.Second
	// Each time that a sign returns within relapse, it must be gone twice as long. A fault on the edge of the usual would
	// otherwise call a person every minute.
	relapse = 2 * time.Hour
)

// Alarm is a sign that stands.
type Alarm struct {
	Sign health.Sign `json:"sign,omitempty"`
	// Input names the model's input that shows it, if the model has several.
	Input string    `json:"input,omitempty"`
	Since time.Time `json:"since,omitzero"`
}

// findings keeps, of the signs that ring at one moment, the one that explains the others.
type findings struct {
	Alarm
	// looking is the input that is being tested.
	looking string
}

func (f *findings) note(sign health.Sign, rings bool) {
	if rings && (f.Sign == "" || sign.Rank() < f.Sign.Rank()) {
		f.Sign, f.Input = sign, f.looking
	}
}

// alarm is one alarm for tests whose signs have common causes, so that one fault calls a person once.
type alarm struct {
	Alarm
	// Shown is the track's age when its sign last stood proven.
	Shown time.Duration `json:"shown,omitempty"`
	// Last is the sign that stood then, and Calm for how long it must be gone.
	Last health.Sign   `json:"last,omitempty"`
	Calm time.Duration `json:"calm,omitempty"`
	// FromNode says that the agent has it from a node, which may have been off when it ended.
	FromNode bool `json:"from_node,omitempty"`
}

// update reports whether the alarm has ended. The caller then drops all the evidence: that of the fault's effects would
// raise another alarm, and a second fault proves itself again.
func (a *alarm) update(age time.Duration, wall time.Time, found findings, shown bool) (ended bool) {
	switch {
	case found.Sign != "" && (a.Sign == "" || found.Sign.Rank() < a.Sign.Rank()):
		a.Calm = min(2*a.Calm, relapse/2)
		if found.Sign != a.Last || age-a.Shown > relapse {
			a.Calm = calm
		}
		a.Alarm, a.Shown, a.Last = Alarm{Sign: found.Sign, Input: found.Input, Since: wall}, age, found.Sign
		a.FromNode = false
	case shown:
		a.Shown = age
	}
	return a.Sign != "" && age-a.Shown >= a.Calm
}
