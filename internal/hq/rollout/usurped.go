package rollout

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/hq/trust"
	"kestrel/internal/plan"
)

// An HQ that has lost a revocation takes the token or session again. Once it finds the revocation, what that access has made
// is void, unless it is known to have come first. The clocks of two histories do not compare, so only HQ's runs give an order:
// they never overlap, the one in which two histories parted is before all others of either, and the one that is open is last.

// parting is what one history may have done after another's revocations.
type parting struct {
	history *State
	// after has the history's entries that are not known to precede the revocations.
	after []*api.Entry
	ended Ended
	// isLast says that no run has followed the history's last.
	isLast bool
}

// lastRun returns the Seq from which the history's changes came after all that the other knows.
func (p parting) lastRun() uint64 {
	if !p.isLast {
		return math.MaxUint64
	}
	if len(p.history.History) == 0 {
		return 1
	}
	return p.history.History[lastRunOf(p.history.History)].Seq
}

func opensRun(e *api.Entry) bool {
	return e.Action == api.ActionStartHQ || e.Action == api.ActionRestore
}

// fromNextRun drops the entries before the first that opens a run.
func fromNextRun(entries []*api.Entry) []*api.Entry {
	if i := slices.IndexFunc(entries, opensRun); i >= 0 {
		return entries[i:]
	}
	return nil
}

// lastRunOf returns the index at which the last run of the entries begins.
func lastRunOf(entries []*api.Entry) int {
	for i, e := range slices.Backward(entries) {
		if opensRun(e) {
			return i
		}
	}
	return 0
}

// partingFrom holds the history against another's revocations. lastRun is the one that no other has followed, if that is known.
func (s *State) partingFrom(other *State, lastRun plan.RunID) parting {
	after, theirs := s.Beyond(other), other.Beyond(s)
	if sharesARun := len(after) < len(s.History); sharesARun && (len(theirs) == 0 || opensRun(theirs[0])) {
		after = fromNextRun(after)
	}
	ended, _ := Ended{}.With(other)
	if lastRun != 0 && other.Runs.Current == lastRun {
		last := lastRunOf(theirs)
		ended.SignedOut = maps.Clone(ended.SignedOut)
		maps.DeleteFunc(ended.Tokens, func(_ plan.Digest, t api.Token) bool {
			return slices.ContainsFunc(theirs[last:], func(e *api.Entry) bool { return e.Action != api.ActionNote && revokes(e, t.Name, t.Revoked) })
		})
		maps.DeleteFunc(ended.SignedOut, func(person string, _ plan.Epoch) bool {
			names := append(other.aliases(person), person)
			return slices.IndexFunc(theirs, func(e *api.Entry) bool {
				return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(e.Token, name) })
			}) >= last
		})
	}
	buried, runs := plan.SetOf(other.BuriedHeads...), other.Runs.withEpoch(other.Epoch)
	after = without(after, func(e *api.Entry) bool { return buried[headOf(e)] || notesRunOf(runs, e) })
	return parting{s, after, ended, lastRun != 0 && s.Runs.Current == lastRun}
}

// partingAt holds the history against the revocations of one that has begun epochs in the given runs.
func (s *State) partingAt(theirs plan.Runs, ended Ended, isOpen bool) parting {
	lacks := func(run plan.RunID) bool {
		_, has := theirs[run]
		return !has
	}
	shared := plan.Epoch(0)
	for run, last := range s.Runs.withEpoch(s.Epoch) {
		if !lacks(run) {
			shared = max(shared, last)
		}
	}
	// A run that has begun no epoch may be shared, unless it is open.
	next, _ := s.opening(shared + 1)
	if !lacks(s.Runs.Current) || next == len(s.History) && !isOpen {
		return parting{history: s}
	}
	after := s.History[lastRunOf(first(s.History, next+1)):]
	return parting{s, without(after, func(e *api.Entry) bool { return notesRunOf(theirs, e) }), ended, isOpen}
}

// notesRunOf reports whether the entry is the note of a change in one of the runs.
func notesRunOf(runs plan.Runs, e *api.Entry) bool { return e.FromRun != 0 && runs[e.FromRun] != 0 }

// runOf returns the run that began the entry's epoch, or that of the change which it notes.
func (s *State) runOf(e *api.Entry) plan.RunID {
	run, end := s.Runs.OfEpoch, s.Epoch
	for earlier, last := range s.Runs.Earlier {
		if e.Epoch <= last && last < end {
			run, end = earlier, last
		}
	}
	return cmp.Or(e.FromRun, run)
}

// records reports whether an entry, or its note, is the one that gave a token's record a time. The time only names the entry,
// since neither a note nor an entry of release 4 has the token's name.
func records(e *api.Entry, action api.Action, token string, at time.Time) bool {
	return e.Time.Equal(at) && (e.Action == action || e.Action == api.ActionNote) && (e.Token == token || e.Token == "")
}

func revokes(e *api.Entry, token string, at time.Time) bool {
	return records(e, api.ActionRevokeToken, token, at)
}

// usurped is what revoked access has done in a history.
type usurped struct {
	entries []*api.Entry
	// makers has the author of each token that it has made, by the token's name.
	makers map[string]string
}

func (u usurped) has(by string, at time.Time) bool {
	return slices.ContainsFunc(u.entries, func(e *api.Entry) bool { return e.By == by && e.Time.Equal(at) })
}

// author returns who made the change that bears the time, if that is one of them.
func (u usurped) author(at time.Time) (by string, found bool) {
	if i := slices.IndexFunc(u.entries, func(e *api.Entry) bool { return e.Time.Equal(at) }); i >= 0 {
		return u.entries[i].By, true
	}
	return "", false
}

// revoked returns the history's tokens that the other has revoked, by a change which this one has no record of.
func (p parting) revoked() map[string]api.Token {
	tokens := map[string]api.Token{}
	authors := map[string]bool{}
	for _, e := range p.after {
		authors[e.By] = true
	}
	for name := range authors {
		theirs, ended := p.ended.Tokens[p.history.Tokens[name].Hash]
		if ended && !slices.ContainsFunc(p.history.History, func(e *api.Entry) bool { return revokes(e, name, theirs.Revoked) }) {
			tokens[name] = theirs
		}
	}
	return tokens
}

// signedOut reports whether one of the endings may have ended the entry's session before it.
func (p parting) signedOut(endings trust.Records, e *api.Entry) bool {
	switch {
	case e.Login.Run != 0:
		return false // an ending in another run came before this run's sign-ons, or else after all that they did in it
	case e.Login.Subject == "":
		// Neither a note nor an entry of release 4 says which ending its session followed.
		return endings.SessionEnded(e.By, p.history.SignedOut[strings.ToLower(e.By)])
	}
	return endings.SessionEnded(e.By, e.Login.Ending) || endings.SessionEnded(e.Login.Claimed, e.Login.Ending)
}

// follow returns what the tokens and the ended sessions have done, and the tokens that they have made in turn.
func (p parting) follow(revoked map[string]api.Token) usurped {
	u, lastRun := usurped{makers: map[string]string{}}, p.lastRun()
	endings := trust.Records{SignedOut: p.history.OtherEndings(p.ended.SignedOut)}
	for _, e := range p.after {
		// What the other history has only relearnt may be this one's own revocation, from a later part of it.
		theirs, isRevoked := revoked[e.By]
		isRevoked = isRevoked && (!theirs.Relearnt || e.Seq >= lastRun && e.Action != api.ActionNote)
		if !isRevoked && !p.signedOut(endings, e) && u.makers[e.By] == "" {
			continue
		}
		u.entries = append(u.entries, e)
		for name, t := range p.history.Tokens {
			if records(e, api.ActionCreateToken, name, t.Created) {
				u.makers[name] = e.By
			}
		}
	}
	return u
}

// usurped returns what is void. An admin who repeats a lost replacement of her token leaves the same entries as a thief
// who has the old one, so neither is spared.
func (p parting) usurped() usurped { return p.follow(p.revoked()) }

// endUsurped revokes the tokens that are void, and removes such webhooks.
func (d *draft) endUsurped(p parting) {
	u, before := p.usurped(), len(d.patches)
	for _, name := range slices.Sorted(maps.Keys(u.makers)) {
		made := p.history.Tokens[name]
		if held, _ := d.TokenWith(made.Hash); held.Revoked.IsZero() {
			d.detail("token %s is revoked, since %s made it with access that another history had ended", name, u.makers[name])
			made.Revoked, made.Ousted = d.entry.Time, true
			d.revokeAgain(made)
		}
	}
	isAdmin := func(t api.Token) bool { return t.Role == plan.Admin && t.Revoked.IsZero() }
	if len(d.patches) > before && !slices.ContainsFunc(slices.Collect(maps.Values(d.Tokens)), isAdmin) {
		d.detail("no admin token is left: 'kestrel hq admin-token' prints one")
	}
	hooks := d.LiveWebhooks()
	for _, name := range slices.Sorted(maps.Keys(hooks)) {
		if by, void := u.author(hooks[name].Created); void {
			d.detail("webhook %s is removed, since %s added it with access that another history had ended", name, by)
			d.put(Patch{Records: trust.Records{Webhooks: map[string]trust.Webhook{name: hooks[name].Removal()}}})
		}
	}
}

// endUsurpedInBoth holds HQ's history, as it was before it took another's revocations, and that other against each other.
func (d *draft) endUsurpedInBoth(own, dead *State) {
	d.endUsurped(own.partingFrom(dead, d.lastRun()))
	d.endUsurped(dead.partingFrom(own, d.lastRun()))
}

// lastRun returns the run that is open, or that a restore has just ended. It is zero after a start, since the disks may be old.
func (d *draft) lastRun() plan.RunID {
	if opensRun(&d.entry) {
		return d.interrupted
	}
	return d.Runs.Current
}

// descends reports whether a token is the ancestor, or was made by it or by one of its descendants.
func (s *State) descends(token, ancestor string) bool {
	for _, e := range slices.Backward(s.History) {
		if token != ancestor && records(e, api.ActionCreateToken, token, s.Tokens[token].Created) {
			token = e.By
		}
	}
	return token == ancestor
}
