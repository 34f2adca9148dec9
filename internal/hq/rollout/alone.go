package rollout

import "time"

// aloneFor is how long only one person must have been left before that one can turn two_people off.
const aloneFor = 7 * 24 * time.Hour

// OnlyOneLeft reports whether two_people is on, and fewer than two have a token that can approve.
func (s *State) OnlyOneLeft() bool { return s.Fleet.Settings.TwoPeople && len(s.people()) < 2 }

// NoteAlone saves for how long leaders have seen that on their steady clocks.
type NoteAlone struct{ For time.Duration }

func (c NoteAlone) decide(d *draft) error { //nolint:unparam // Command needs the result
	d.unrecorded = true
	if d.OnlyOneLeft() && d.Alone < min(c.For, aloneFor) {
		d.put(Patch{Alone: &c.For})
	}
	return nil
}

// resetAlone runs after each command.
func (d *draft) resetAlone() {
	if d.Alone > 0 && !d.OnlyOneLeft() {
		d.put(Patch{Alone: new(time.Duration)})
	}
}

// longAlone reports whether nobody could have approved for a long time. Without this, the departure of the last but one
// would leave the setting on for ever.
func (d *draft) longAlone() bool {
	for _, t := range d.Tokens {
		if canApprove(t.Role) && d.entry.Time.Sub(t.Revoked) < aloneFor {
			return false
		}
	}
	return len(d.people()) < 2 && d.Alone >= aloneFor
}
