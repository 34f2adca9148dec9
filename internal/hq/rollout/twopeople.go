package rollout

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// With the setting two_people, no person takes a version past a gate alone. Whatever stops or undoes a rollout needs only one.

// aloneFor is how long only one person must have been left before that one can turn the setting off.
const aloneFor = 7 * 24 * time.Hour

// Person returns who is behind a name in the history.
func (s *State) Person(name string) string { return cmp.Or(s.Tokens[name].Person, name) }

// people returns the persons who have a token that can approve.
func (s *State) people() (people []string) {
	for _, t := range s.Tokens {
		if t.Revoked.IsZero() && (t.Role == plan.Operator || t.Role == plan.Admin) {
			people = append(people, s.Person(t.Name))
		}
	}
	slices.Sort(people)
	return slices.Compact(people)
}

// latest returns the author of the newest entry that matches, or "".
func (s *State) latest(match func(*api.Entry) bool) string {
	for _, e := range slices.Backward(s.History) {
		if match(e) {
			return e.By
		}
	}
	return ""
}

func (s *State) starter(v plan.Version) string {
	return s.latest(func(e *api.Entry) bool { return e.Action == api.ActionStart && e.Version == v })
}

// notAlone refuses the request if it comes from the person who did what the first author did.
func (d *draft) notAlone(first, did, what string) error {
	by := d.entry.By
	if first == "" || d.Person(first) != d.Person(by) {
		return nil
	}
	if first == by {
		return refused("two_people is on, and %s %s: another person must %s", by, did, what)
	}
	return refused("two_people is on, and %s %s: another person must %s. %s and %[1]s both count as %[5]s, until another person runs kestrel token vouch",
		first, did, what, by, d.Person(by))
}

// checkTwoPeople runs before a command's own rules.
func (d *draft) checkTwoPeople(command Command) error {
	if !d.Fleet.Settings.TwoPeople {
		return nil
	}
	notStarter := func(v plan.Version, what string) error {
		return d.notAlone(d.starter(v), "started the rollout of "+string(v), what)
	}
	switch c := command.(type) {
	case Approve:
		return notStarter(c.Version, "approve it")
	case ApproveWave:
		return notStarter(c.Version, "approve it")
	case Advance:
		return notStarter(c.Version, "advance it")
	case Excuse:
		return notStarter(c.Version, "excuse nodes from it")
	case Skip:
		return notStarter(c.Version, "skip lines")
	case Resume:
		pauses := func(m api.Move) bool { return m.Version == c.Version && m.To == api.Paused }
		pauser := d.latest(func(e *api.Entry) bool { return slices.ContainsFunc(e.Moves, pauses) })
		if r := d.Rollouts[c.Version]; r != nil && r.Phase == api.Paused && d.Person(pauser) != d.Person(d.entry.By) {
			return notStarter(c.Version, "undo the pause by "+pauser)
		}
	case Rollback:
		return d.checkUngated(c.To, "name it with --to; the rollback itself needs only one")
	}
	return nil
}

// checkUngated keeps one person from both publishing a version and making it good without a gate.
func (d *draft) checkUngated(v plan.Version, what string) error {
	m := d.Models[v]
	if m.Proven && !m.Stopgap {
		return nil
	}
	return d.notAlone(m.By, fmt.Sprintf("published %s, which has passed no gate", v), what)
}

// Waiver says how a rollout file asks for less than its author may waive, or returns "". Its first wave then needs approval.
func (s *State) Waiver(spec Spec) string {
	switch two := s.Fleet.Settings.TwoPeople; {
	case !two && !spec.ByPublisher:
		return ""
	case spec.Gate.Loosened() != "":
		return "the file loosens " + spec.Gate.Loosened()
	case two && len(spec.Waves) > 0:
		return "the file names its own waves"
	}
	return ""
}

// Consent is one person's approval of a fleet file that another is to apply.
type Consent struct {
	File plan.Digest `json:"file"`
	By   string      `json:"by"`
}

// ApproveFleet gives a Consent, in the place of any earlier one.
type ApproveFleet struct{ File *fleet.File }

func (c ApproveFleet) decide(d *draft) error {
	if !d.Fleet.Settings.TwoPeople {
		return refused("two_people is off, so no fleet file needs approval")
	}
	d.say(api.ActionApproveFleet, "", "the fleet file is approved, for another person to apply")
	d.entry.Details = d.Fleet.Diff(c.File)
	if consent := (Consent{fingerprint(c.File), d.entry.By}); d.Consent == nil || *d.Consent != consent {
		d.put(Patch{Consent: &consent})
	}
	return nil
}

// checkTwoPeople runs once the file has been applied to the draft.
func (c ApplyFleet) checkTwoPeople(d *draft, before *State) error {
	if !before.Fleet.Settings.TwoPeople {
		return c.checkTurningOn(d)
	}
	if before.Models[c.Initial].Used != d.Models[c.Initial].Used {
		was := draft{State: *before, entry: d.entry}
		if err := was.checkUngated(c.Initial, "name it with --initial"); err != nil {
			return err
		}
	}
	consent := d.Consent
	if consent != nil && consent.By != "" {
		d.put(Patch{Consent: &Consent{}})
		if consent.File == fingerprint(c.File) && d.Person(consent.By) != d.Person(d.entry.By) {
			d.detail("%s has approved this file", consent.By)
			return nil
		}
	}
	const remedy = "first approve the file, with kestrel fleet approve"
	if !d.Fleet.Settings.TwoPeople && (c.SignOn || !d.longAlone()) {
		return refused("this file turns two_people off: another person must %s", remedy)
	}
	for _, r := range d.Active() {
		if d.asksLess(before, r.Version) {
			did := fmt.Sprintf("started the rollout of %s, whose gate this file makes easier", r.Version)
			if err := d.notAlone(d.starter(r.Version), did, remedy); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c ApplyFleet) checkTurningOn(d *draft) error {
	if !d.Fleet.Settings.TwoPeople {
		return nil
	}
	people := d.people()
	if len(people) < 2 && !c.SignOn {
		return refused("two_people needs two people who can approve: first give another person a token with the role operator")
	}
	d.detail("each of these tokens counts as a person of its own, so revoke any that is somebody's second: %s", prose.List(people, mostNamed))
	return nil
}

// longAlone reports whether nobody could have approved for a long time. Without this, the departure of the last but one
// would leave the setting on for ever.
func (d *draft) longAlone() bool {
	for _, t := range d.Tokens {
		if (t.Role == plan.Operator || t.Role == plan.Admin) && d.entry.Time.Sub(t.Revoked) < aloneFor {
			return false
		}
	}
	return len(d.people()) < 2
}

// asksLess reports whether the new fleet does for a rollout what an excuse would.
func (d *draft) asksLess(before *State, v plan.Version) bool {
	old, next := before.Fleet.Settings, d.Fleet.Settings
	if next.HealthMaxAge > old.HealthMaxAge || next.VerdictDeadline > old.VerdictDeadline {
		return true
	}
	for i, nodes := range before.Targets[v].Required {
		if len(without(nodes, among(d.Targets[v].Required[i]))) > 0 {
			return true
		}
	}
	return slices.ContainsFunc(d.Fleet.Plants, func(p fleet.Plant) bool {
		was := before.Fleet.Plant(p.ID)
		return was != nil && (p.NoLabels && !was.NoLabels || len(without(was.Classes, among(p.Classes))) > 0)
	})
}

// bindToMaker makes a new token count as its maker, who has seen its secret.
func (d *draft) bindToMaker(t *api.Token) {
	if d.Fleet.Settings.TwoPeople && slices.Contains([]plan.Role{plan.Publisher, plan.Operator, plan.Admin}, t.Role) {
		t.Person = d.Person(d.entry.By)
		d.entry.Summary += fmt.Sprintf(", and counts as %s until another person runs kestrel token vouch %s", t.Person, t.Name)
	}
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
	if t.Person == d.Person(d.entry.By) {
		return refused("%s made the token %s: another person must vouch for it", t.Person, t.Name)
	}
	t.Person = ""
	d.saveToken(t)
	return nil
}
