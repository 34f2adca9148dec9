package rollout

import (
	"encoding/binary"
	"maps"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// Each ending of a person's sessions has a number above the last, by a random step. A session carries the number of its
// person's last ending, and holds only while that is the present one. So an HQ that has lost some endings still ends it.

// endSessions ends those that a person has begun so far. Whether they may sign on again is for the identity provider to say.
func (d *draft) endSessions(person string) error {
	if len(person) > api.MaxPersonName {
		return BadInput("a person's name has at most %d bytes", api.MaxPersonName)
	}
	name := strings.ToLower(person)
	random := fingerprint(d.entry) // it has the time, and the request's random id
	step := 1 + plan.Epoch(binary.BigEndian.Uint32(random[:]))
	d.put(Patch{SignedOut: map[string]plan.Epoch{name: max(d.raise(), d.SignedOut[name], d.lastEnding) + step}})
	d.say(api.ActionRevokeToken, "", "any sessions of %s are ended: take them out of their groups at the identity provider, or they can sign on again", person)
	return nil
}

// SessionEnded reports whether the person's sessions have had a later ending than the given one.
func (s *State) SessionEnded(person string, ending plan.Epoch) bool {
	return ending < s.SignedOut[strings.ToLower(person)]
}

// buryEndings takes over the later endings of another history. Each gets a new number, since that history's sessions may
// be from before an ending of this one.
func (d *draft) buryEndings(other *State) {
	later := maps.Clone(other.SignedOut)
	maps.DeleteFunc(later, func(person string, ending plan.Epoch) bool { return ending <= d.SignedOut[person] })
	for person := range later {
		later[person]++
	}
	if len(later) > 0 {
		d.put(Patch{SignedOut: later})
	}
}
