package rollout

import (
	"kestrel/internal/api"
	"kestrel/internal/plan"
	"strings"
)

// endSessions ends those that a person has begun so far. Whether they may sign on again is for the identity provider to say.
func (d *draft) endSessions(person string) error {
	if len(person) > api.MaxPersonName {
		return BadInput("a person's name has at most %d bytes", api.MaxPersonName)
	}
	d.put(Patch{SignedOut: map[string]plan.Epoch{strings.ToLower(person): max(d.raise(), d.lastEnding+1)}})
	d.say(api.ActionRevokeToken, "", "any sessions of %s are ended: take them out of their groups at the identity provider, or they can sign on again", person)
	return nil
}

// SessionEnded reports whether a session that the person had at the epoch has been ended since.
func (s *State) SessionEnded(person string, at plan.Epoch) bool {
	return at < s.SignedOut[strings.ToLower(person)]
}
