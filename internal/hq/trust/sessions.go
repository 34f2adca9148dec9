package trust

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/hq/refusal"
	"kestrel/internal/plan"
)

// Each ending of a person's sessions has a number above the last, by a random step. A session carries the number of its
// person's last ending, and holds only while that is the present one. So an HQ that has lost some endings still ends it.

// endSessions ends those that a person has begun so far. Whether they may sign on again is for the identity provider to say.
func (d *Draft) endSessions(person string) error {
	if len(person) > api.MaxPersonName {
		return refusal.BadInput("a person's name has at most %d bytes", api.MaxPersonName)
	}
	name := strings.ToLower(person)
	random := sha256.Sum256(fmt.Append(nil, d.Entry.Time.UnixNano(), d.Entry.Seq, d.Entry.Request))
	step := 1 + plan.Epoch(binary.BigEndian.Uint32(random[:]))
	d.Put(Records{SignedOut: map[string]plan.Epoch{name: max(d.Raise(), d.SignedOut[name], d.LastEnding) + step}})
	d.Say(api.ActionRevokeToken, "any sessions of %s are ended: take them out of their groups at the identity provider, or they can sign on again", person)
	return nil
}

// SessionEnded reports whether the person's sessions have had a later ending than the given one.
func (s *Records) SessionEnded(person string, ending plan.Epoch) bool {
	return ending < s.SignedOut[strings.ToLower(person)]
}

// BuryEndings takes over the later endings of another history. Each gets a new number, since that history's sessions may
// be from before an ending of this one.
func (d *Draft) BuryEndings(other *Records) {
	later := maps.Clone(other.SignedOut)
	maps.DeleteFunc(later, func(person string, ending plan.Epoch) bool { return ending <= d.SignedOut[person] })
	for person := range later {
		later[person]++
	}
	if len(later) > 0 {
		d.Put(Records{SignedOut: later})
	}
}

// OtherEndings returns those of another history's endings that are not this one's latest. Each burial adds one to an ending's
// number, which is far less than the step between two.
func (s *Records) OtherEndings(theirs map[string]plan.Epoch) map[string]plan.Epoch {
	const burials = 100
	others := maps.Clone(theirs)
	maps.DeleteFunc(others, func(person string, ending plan.Epoch) bool {
		return max(ending, s.SignedOut[person])-min(ending, s.SignedOut[person]) <= burials
	})
	return others
}
