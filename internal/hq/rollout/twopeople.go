package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/platform/prose"
)

// With the setting two_people, no person takes a version past a gate alone. Whatever stops or undoes a rollout needs only one.

// checkShared refuses a token that anybody who signs on may hold.
func (d *draft) checkShared(what string) error {
	if by := d.author(); d.shared(by) {
		return refused("two_people is on, and HQ cannot tell who holds the token %s: sign on with kestrel login to %s", d.owner(by).name, what)
	}
	return nil
}

// checkPerson refuses an author who cannot be one of two people.
func (d *draft) checkPerson(what string) error {
	if why := d.unknown(d.author()); why != "" {
		return refused("two_people is on, and %s: sign on with kestrel login to %s", why, what)
	}
	return nil
}

// onlyLooks reports whether the request is a dry run by somebody who could not give the command.
func (d *draft) onlyLooks() bool {
	t, isToken := d.Tokens[d.entry.By]
	return d.entry.By == "" || isToken && !canApprove(t.Role)
}

// notSame refuses the request if it comes from the person who did what the first author did, or from nobody in particular.
func (d *draft) notSame(first author, did, what string) error {
	switch by := d.author(); {
	case first.name == "" || d.onlyLooks():
		return nil
	case !d.samePerson(first, by):
		return d.checkPerson(what)
	case first.name == by.name:
		return refused("two_people is on, and %s %s: another person must %s", by.name, did, what)
	case api.IsPerson(d.owner(by).name):
		return refused("two_people is on, and %s %s: another person must %s. %s and %[1]s are one account", first.name, did, what, by.name)
	default:
		return refused("two_people is on, and %s %s: another person must %s. %s and %[1]s both count as %[5]s, until another person runs kestrel token vouch",
			first.name, did, what, by.name, d.owner(by).name)
	}
}

// notAlone refuses the request unless two known people are behind it. If the first author is none, two must ask.
func (d *draft) notAlone(first author, did string, w Ask) error {
	err, why := d.notSame(first, did, w.What), d.unknown(first)
	if why == "" || w.routine || d.onlyLooks() || d.unknown(d.author()) != "" {
		return err
	}
	asked, again := d.askedBefore(w), ""
	if asked != nil && err == nil {
		if d.entry.Seconded == 0 {
			d.detail("%s has asked for this too", asked.By)
		}
		d.entry.Seconded = asked.Seq
		return nil
	}
	if asked != nil {
		again = fmt.Sprintf(". You cannot be the last of the two, so %s must give it again", asked.By)
	}
	return unseconded{w, refused("two_people is on: %s %s, and %s. %s%s", first.name, did, why, api.AwaitsSecond, again)}
}

// checkTwoPeople runs before a command's own rules.
func (d *draft) checkTwoPeople(command Command) error {
	if !d.Fleet.Settings.TwoPeople {
		return nil
	}
	if w, steers := d.steering(command); steers {
		return cmp.Or(d.notAlone(d.starter(w.Version), "started the rollout of "+string(w.Version), w), d.checkLifter(command, w))
	}
	switch command.(type) {
	case Pause, Cancel, Freeze, Rollback, Refuse, NoteOrder, Open, Rejoin, trustChange:
		return nil
	case LiftHolds, ClearReferenceDoubts:
		return nil // HQ gives these, in the name of whoever waived the gate
	case Publish, PublishChecked, Republish:
		return nil // an HQ that has lost files needs them again, and no one person can give them to a line
	case Start:
		return d.checkShared("start a rollout")
	case ApproveFleet:
		return d.checkPerson("approve a fleet file")
	case Vouch:
		return d.checkPerson("vouch for a token")
	}
	return d.checkShared("make this change")
}

// checkLifter bars the starter of each running rollout whose hold a lift would end. The same files may be in several.
func (d *draft) checkLifter(command Command, w Ask) (err error) {
	c, lifts := command.(Lift)
	if !lifts {
		return nil
	}
	for _, r := range d.Active() {
		frees := func(h plan.HoldRecord) bool { return h.Since == r.Since && c.Scope.Covers(string(h.Scope)) }
		if slices.ContainsFunc(d.unlifted(c.Version), frees) {
			err = cmp.Or(err, d.notAlone(d.starter(r.Version), "started the rollout of "+string(r.Version), w))
		}
	}
	return err
}

// gated reports whether the version is good on more than anybody's word under two_people.
func (s *State) gated(v plan.Version) bool { return s.Models[v].Proven && !s.Models[v].Stopgap }

// checkUngated keeps one person from both publishing a version and giving it to a line without a gate. It runs once the
// draft has the change, so that a rollback which gives the version to no line waits for nobody.
func (d *draft) checkUngated(before *State, v plan.Version, what string) error {
	lists := func(s *State, line fleet.LineID) bool {
		return slices.ContainsFunc(s.Fallbacks(s.NameOf(v).On(line)), named(v))
	}
	gains := d.Fleet.Cover(func(line fleet.LineID) bool { return lists(&d.State, line) && !lists(before, line) })
	if before.gated(v) || len(gains) == 0 {
		return nil
	}
	publisher := author{name: d.Models[v].By}
	if published := authorOf(d.latest(api.ActionPublish, v)); published.name == publisher.name {
		publisher = published
	}
	w := Ask{Version: v, What: what, Lines: gains, Fleet: fingerprint(d.Fleet)}
	return d.notAlone(publisher, fmt.Sprintf("published %s, which has passed no gate", v), w)
}

// checkRedirect runs after a command's own rules.
func (d *draft) checkRedirect(before *State, command Command) error {
	if c, is := command.(Rollback); is && c.To != "" && d.Fleet.Settings.TwoPeople {
		return d.checkUngated(before, c.To, fmt.Sprintf("name %s with --to; the rollback of %s itself needs only one", c.To, c.Version))
	}
	return nil
}

// Consent is one person's approval of a fleet file that another is to apply.
type Consent struct {
	File  plan.Digest `json:"file"`
	By    string      `json:"by"`
	Login api.Login   `json:"login,omitzero"`
}

// ApproveFleet gives a Consent, in the place of any earlier one.
type ApproveFleet struct{ File *fleet.File }

func (c ApproveFleet) decide(d *draft) error {
	if !d.Fleet.Settings.TwoPeople {
		return refused("two_people is off, so no fleet file needs approval")
	}
	d.say(api.ActionApproveFleet, "", "the fleet file is approved, for another person to apply")
	d.entry.Details = d.Fleet.Diff(c.File)
	if consent := (Consent{fingerprint(c.File), d.entry.By, d.entry.Login}); d.Consent == nil || *d.Consent != consent {
		d.put(Patch{Consent: &consent})
	}
	return nil
}

// checkTwoPeople runs once the file has been applied to the draft.
func (c ApplyFleet) checkTwoPeople(d *draft, before *State) error {
	d.entry.SwitchesTwoPeople = before.Fleet.Settings.TwoPeople != d.Fleet.Settings.TwoPeople
	if !before.Fleet.Settings.TwoPeople {
		return d.checkTurningOn()
	}
	for _, v := range c.AllInitials() {
		if m := d.Models[v]; !before.gated(v) && before.Models[v].Used != m.Used {
			if err := d.checkUngated(before, v, fmt.Sprintf("name %s with --initial", v)); err != nil {
				return err
			}
			// Two people have agreed on these lines, and one must not take the version from there to all others.
			m.Stopgap = true
			d.saveModel(m)
		}
	}
	consent := d.Consent
	if consent != nil && consent.By != "" {
		d.put(Patch{Consent: &Consent{}})
		approver := author{consent.By, consent.Login}
		if consent.File == fingerprint(c.File) && d.unknown(approver) == "" && !d.samePerson(approver, d.author()) {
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
			starter := d.starter(r.Version)
			if why := d.unknown(starter); why != "" && !d.onlyLooks() {
				return refused("two_people is on: %s %s, and %s. So another person must %s", starter.name, did, why, remedy)
			}
			if err := d.notSame(starter, did, remedy); err != nil {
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
		d.detail("from now on, these tokens only stop rollouts, roll back, manage access and recover HQ, since whoever signs on may hold one: %s", prose.List(people, mostNamed))
		return nil
	}
	d.detail("each of these tokens counts as a person of its own, so revoke any that is somebody's second: %s", prose.List(people, mostNamed))
	return nil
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
