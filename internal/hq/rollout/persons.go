package rollout

import (
	"slices"
	"strings"

	"kestrel/internal/api"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// Two names need not be two people: one person may hold a token and a sign-on, set off a CI job, or change their address.
// So two authors are surely one, surely two, or neither, and each rule asks for the answer that it needs.

// author is a name in the history, with the login behind it if it is a sign-on's.
type author struct {
	name  string
	login api.Login
}

func authorOf(e *api.Entry) author {
	if e == nil {
		return author{}
	}
	return author{e.By, e.Login}
}

func (d *draft) author() author { return authorOf(&d.entry) }

// latest returns the newest entry of that action on the version, or nil.
func (s *State) latest(action api.Action, v plan.Version) *api.Entry {
	for _, e := range slices.Backward(s.History) {
		if e.Action == action && e.Version == v {
			return e
		}
	}
	return nil
}

// starter returns who started the version's latest rollout, or the zero author.
func (s *State) starter(v plan.Version) author { return authorOf(s.latest(api.ActionStart, v)) }

// owner returns whom an author counts as: a token as its maker, and that one as its own.
func (s *State) owner(a author) author {
	// A restore joins the tokens of two histories, in which two names may have made each other.
	for range len(s.Tokens) {
		t := s.Tokens[a.name]
		if t.Person == "" {
			break
		}
		a = author{t.Person, t.Login}
	}
	return a
}

// inForce reports whether the author's token or session has not been revoked since, nor the sign-on that it counts as.
// A token that has made it may have been, as when a person replaces theirs.
func (s *State) inForce(a author) bool {
	owner := s.owner(a)
	return s.Tokens[a.name].Revoked.IsZero() && !s.SessionEnded(owner.name, owner.login.Ending) && !s.SessionEnded(owner.login.Claimed, owner.login.Ending)
}

// nameTokensOf tells whoever revokes a token or a person which tokens that has made, since they go on working.
func (d *draft) nameTokensOf(name string) {
	var made []string
	accounts := append(d.aliases(name), name)
	for _, t := range d.Tokens {
		if t.Revoked.IsZero() && t.Person != "" && (strings.EqualFold(t.Person, name) || slices.Contains(accounts, t.Login.Subject)) {
			made = append(made, t.Name)
		}
	}
	if len(made) > 0 {
		slices.Sort(made)
		d.detail("%s has made tokens that work until they are revoked too: %s", name, prose.List(made, mostNamed))
	}
}

// shared reports whether the author is a token that can approve where people sign on, since any of them may hold it as well.
func (d *draft) shared(a author) bool {
	return d.signOn && canApprove(d.Tokens[d.owner(a).name].Role)
}

func canApprove(role plan.Role) bool { return role == plan.Operator || role == plan.Admin }

// unknown says why HQ cannot put one person's name to the author, or returns "".
func (d *draft) unknown(a author) string {
	switch owner := d.owner(a); {
	case !d.inForce(a):
		return "the access of " + a.name + " has been revoked"
	case d.shared(a):
		return "HQ cannot tell who holds the token " + owner.name
	case d.Tokens[a.name].Role == plan.Publisher:
		return "HQ cannot tell who set off " + a.name
	case api.IsPerson(owner.name) && owner.login.Subject == "":
		return "an earlier release has not recorded which account " + owner.name + " is"
	}
	return ""
}

// samePerson reports whether two authors are surely one person.
func (s *State) samePerson(a, b author) bool {
	a, b = s.owner(a), s.owner(b)
	return a.name == b.name || a.login.Subject != "" && a.login.Subject == b.login.Subject
}

// twoPersons reports whether two authors are surely two people, and both still have a say.
func (d *draft) twoPersons(a, b author) bool {
	return d.unknown(a) == "" && d.unknown(b) == "" && !d.samePerson(a, b)
}

// people returns the persons who have a token that can approve.
func (s *State) people() (people []string) {
	for _, t := range s.Tokens {
		if t.Revoked.IsZero() && canApprove(t.Role) {
			people = append(people, s.owner(author{name: t.Name}).name)
		}
	}
	slices.Sort(people)
	return slices.Compact(people)
}

// aliases returns the other names of the accounts that have made changes under a sign-on's name.
func (s *State) aliases(name string) (names []string) {
	subjects := map[string]bool{name: true}
	for _, e := range s.History {
		if e.Login.Subject != "" && (strings.EqualFold(e.By, name) || strings.EqualFold(e.Login.Claimed, name)) {
			subjects[e.Login.Subject] = true
		}
	}
	for _, e := range s.History {
		if subjects[e.Login.Subject] {
			names = append(names, e.By, e.Login.Subject)
		}
	}
	slices.Sort(names)
	return without(slices.Compact(names), func(other string) bool { return strings.EqualFold(other, name) })
}

// Vouch says that a token is held by a person of its own, and not by its maker.
type Vouch struct{ Name string }

func (c Vouch) decide(d *draft) error {
	t, ok := d.Tokens[c.Name]
	if !ok || !t.Revoked.IsZero() {
		return BadInput("there is no token named %.80q in force", c.Name)
	}
	d.say(api.ActionVouch, "", "token %s counts as a person of its own", t.Name)
	if t.Person == "" {
		return nil
	}
	if token := (author{name: t.Name}); d.samePerson(token, d.author()) {
		return refused("the token %s counts as %s: another person must vouch for it", t.Name, d.owner(token).name)
	}
	t.Person, t.Login = "", api.Login{}
	d.trust().SaveToken(t)
	return nil
}
