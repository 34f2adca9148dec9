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

// Person returns who is behind a name in the history: a token counts as its maker, and that one as its own.
func (s *State) Person(name string) string {
	// A restore joins the tokens of two histories, in which two names may have made each other.
	for range len(s.Tokens) {
		maker := s.Tokens[name].Person
		if maker == "" {
			break
		}
		name = maker
	}
	return name
}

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

// starter returns who started the version's latest rollout, or "".
func (s *State) starter(v plan.Version) string {
	for _, e := range slices.Backward(s.History) {
		if e.Action == api.ActionStart && e.Version == v {
			return e.By
		}
	}
	return ""
}

// checkPerson refuses a token that can approve where people sign on, since any of them may hold it as well.
func (d *draft) checkPerson(what string) error {
	person := d.Person(d.entry.By)
	if role := d.Tokens[person].Role; d.signOn && (role == plan.Operator || role == plan.Admin) {
		return refused("two_people is on, and HQ cannot tell who holds the token %s: sign on with kestrel login to %s", person, what)
	}
	return nil
}

// notAlone refuses the request if it comes from the person who did what the first author did.
func (d *draft) notAlone(first, did, what string) error {
	by := d.entry.By
	if first == "" {
		return nil
	}
	if d.Person(first) != d.Person(by) {
		return d.checkPerson(what)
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
	if w, steers := d.steering(command); steers {
		if err := d.notAlone(d.starter(w.Version), "started the rollout of "+string(w.Version), w.What); err != nil {
			return err
		}
		return cmp.Or(d.checkLifter(command), d.checkSeconded(w))
	}
	switch c := command.(type) {
	case Start:
		return d.checkPerson("start a rollout")
	case ApproveFleet:
		return d.checkPerson("approve a fleet file")
	case Vouch:
		return d.checkPerson("vouch for a token")
	case Rollback:
		return d.checkUngated(c.To, "name it with --to; the rollback itself needs only one")
	}
	return nil
}

// checkLifter bars the starter of each running rollout whose hold a lift would end. The same files may be in several.
func (d *draft) checkLifter(command Command) (err error) {
	c, lifts := command.(Lift)
	if !lifts {
		return nil
	}
	for _, r := range d.Active() {
		frees := func(h plan.HoldRecord) bool { return h.Since == r.Since && c.Scope.Covers(string(h.Scope)) }
		if slices.ContainsFunc(d.unlifted(c.Version), frees) {
			err = cmp.Or(err, d.notAlone(d.starter(r.Version), "started the rollout of "+string(r.Version), "lift its hold"))
		}
	}
	return err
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
	case spec.Emergency:
		return "it is an emergency, which opens windows and freezes"
	case two && len(spec.Waves) > 0:
		return "the file names its own waves"
	case len(spec.Waves) > 0 && s.layout(&Rollout{Release: plan.Release{Version: spec.Version}, Spec: spec}).skipsCanaries():
		return "the file's first wave that gives verdicts has more lines than the default canaries"
	}
	return ""
}

// skipsCanaries reports whether more lines would be the first to serve the version than in the default waves.
func (l layout) skipsCanaries() bool {
	wanted, live := 0, make([]int, len(l.on)+2)
	for line := range l.Fleet.Lines(fleet.Everything) {
		if l.wants(line.ID) && !l.parked(line) {
			wanted++
		}
		if place, ok := l.place(line); ok && !place.Parked() {
			live[place.Live]++
		}
	}
	i := slices.IndexFunc(live, func(lines int) bool { return lines > 0 })
	return i >= 0 && live[i] > mostCanaries(wanted)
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
		return d.checkTurningOn()
	}
	was := draft{State: *before, entry: d.entry, signOn: d.signOn}
	for _, v := range c.AllInitials() {
		if err := was.checkUngated(v, "name it with --initial"); err != nil && before.Models[v].Used != d.Models[v].Used {
			return err
		}
	}
	consent := d.Consent
	if consent != nil && consent.By != "" {
		d.put(Patch{Consent: &Consent{}})
		if consent.File == fingerprint(c.File) && d.Person(consent.By) != d.Person(d.entry.By) && d.Tokens[consent.By].Revoked.IsZero() {
			d.detail("%s has approved this file", consent.By)
			return d.checkPerson("apply an approved file")
		}
	}
	const remedy = "first approve the file, with kestrel fleet approve"
	if !d.Fleet.Settings.TwoPeople && (d.signOn || !d.longAlone()) {
		return refused("this file turns two_people off: another person must %s", remedy)
	}
	for _, r := range d.Active() {
		if changes := before.Fleet.Diff(lessHarmless(before.Fleet, d.Fleet)); len(changes) > 0 {
			did := fmt.Sprintf("started the rollout of %s, whose gate this file could make easier (%s)", r.Version, changes[0])
			if err := d.notAlone(d.starter(r.Version), did, remedy); err != nil {
				return err
			}
		}
	}
	return nil
}

func (d *draft) checkTurningOn() error {
	if !d.Fleet.Settings.TwoPeople {
		return nil
	}
	people := d.people()
	if len(people) < 2 && !d.signOn {
		return refused("two_people needs two people who can approve: first give another person a token with the role operator")
	}
	if d.signOn {
		d.detail("from now on, these tokens neither start nor approve rollouts, since whoever signs on may hold one: %s", prose.List(people, mostNamed))
		return nil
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

// lessHarmless returns the next fleet without those of its changes that can make no gate easier: caps, windows, retention,
// what it adds, and nodes that return from maintenance. Any other field counts, also one that a later release adds.
func lessHarmless(old, next *fleet.File) *fleet.File {
	rest := &fleet.File{Fleet: fleet.Fleet{Settings: next.Settings}, LinkRates: old.LinkRates}
	rest.Settings.UplinkCap, rest.Settings.TwoPeople = old.Settings.UplinkCap, old.Settings.TwoPeople
	oldNodes := nodesOf(old)
	for _, p := range next.Plants {
		was := old.Plant(p.ID)
		if was == nil {
			continue
		}
		p.LinkCap, p.LANCap, p.Calendar, p.Retention = was.LinkCap, was.LANCap, was.Calendar, was.Retention
		lines := p.Lines
		p.Lines = nil
		for _, line := range lines {
			for before := range old.Lines(fleet.Scope(line.ID)) {
				if len(without(before.Names(), line.Lists)) == 0 {
					line.Models = before.Models
				}
			}
			nodes := line.Nodes
			line.Nodes = nil
			for _, n := range nodes {
				if before, listed := oldNodes[n.ID]; listed {
					n.Maintenance = n.Maintenance || before.Maintenance
					line.Nodes = append(line.Nodes, n)
				}
			}
			if len(line.Nodes) > 0 {
				p.Lines = append(p.Lines, line)
			}
		}
		rest.Plants = append(rest.Plants, p)
	}
	return rest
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
	if person := d.Person(t.Name); person == d.Person(d.entry.By) {
		return refused("the token %s counts as %s: another person must vouch for it", t.Name, person)
	}
	t.Person = ""
	d.trust().SaveToken(t)
	return nil
}
