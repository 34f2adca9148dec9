package rollout

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

// Dana has one account under two names. Erik and Fay have one each.
var (
	dana       = author{"dana@example.com", api.Login{Subject: "d@provider"}}
	danaEdited = author{"d@provider", api.Login{Subject: "d@provider", Claimed: "other@example.com"}}
	erik       = author{"erik@example.com", api.Login{Subject: "e@provider"}}
	fay        = author{"f@provider", api.Login{Subject: "f@provider", Claimed: "fay@example.com"}}
	safe, job  = author{name: "ann"}, author{name: "job"}
)

// works is an office where people sign on. The admin token ann lies in a safe, and job is CI's.
type works struct{ *office }

func newWorks(t *testing.T) works {
	c := works{newOffice(t)}
	c.can(dana, token("job", plan.Publisher))
	c.can(erik, Vouch{"job"})
	return c
}

func (CreateToken) changesTrust() {}
func (RevokeToken) changesTrust() {}

func (c works) fork() works { return works{new(*c.office)} }

// tries gives a command as the leader does.
func (c works) tries(by author, command Command) (err error) {
	req := Request{ID: fmt.Sprint(by, c.Seq), By: by.name, Login: by.login, SignOn: true, Time: c.now, Reason: "a reason", Command: command}
	if ask, due := c.AskFor(req); due {
		c.State, _, err = c.Enact(ask)
	}
	if err == nil {
		c.State, _, err = c.Enact(req)
	}
	return err
}

func (c works) can(by author, commands ...Command) {
	c.Helper()
	for _, command := range commands {
		if err := c.tries(by, command); err != nil {
			c.Fatalf("%s, %T: %v", by.name, command, err)
		}
	}
}

func (c works) cannot(by author, commands ...Command) {
	c.Helper()
	for _, command := range commands {
		if err := c.tries(by, command); !errors.Is(err, ErrRefused) || !strings.Contains(err.Error(), "two_people") && !strings.Contains(err.Error(), "another person") {
			c.Fatalf("%s, %T: %v", by.name, command, err)
		}
	}
}

func TestAVersionOfNobodysTakesTwoPeopleToName(t *testing.T) {
	for name, publishes := range map[string]func(works){
		"a token from before sign-on": func(c works) { c.does("ann", publish("new")) },
		"CI":                          func(c works) { c.can(job, publish("new")) },
		"a revoked session":           func(c works) { c.can(fay, publish("new")); c.can(safe, RevokeToken{"fay@example.com"}) },
		"a session of release 4":      func(c works) { c.can(author{name: "dana.before@example.com"}, publish("new")) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newWorks(t)
			publishes(c)
			for _, names := range []Command{Rollback{Version: "v1", To: "new"}, ApplyFleet{File: fleetFile(t, twoPeople+grid(3, 2)), Initial: "new"}} {
				c := c.fork()
				c.cannot(dana, names, names)
				c.cannot(danaEdited, names)
				c.cannot(safe, names)
				c.can(erik, names)
			}
		})
	}
}

func TestOneAccountIsOnePersonUnderAnyName(t *testing.T) {
	c, off := newWorks(t), fleetFile(t, grid(2, 2))
	c.can(dana, publish("new"), startOn(t, "v2", "p1"), ApproveFleet{off}, token("danas", plan.Operator))
	c.can(danaEdited, token("edited", plan.Operator))
	for _, by := range []author{danaEdited, {name: "edited"}, {"dana.married@example.com", dana.login}} {
		c.cannot(by, Approve{"v2"}, Rollback{Version: "v1", To: "new"}, ApplyFleet{File: off}, Vouch{"danas"})
	}
	c.can(fay, Approve{"v2"}, ApplyFleet{File: off})
	if c.can(safe, RevokeToken{dana.name}); c.inForce(danaEdited) || !c.inForce(fay) {
		t.Errorf("the revocation of her address has ended the sessions of %v", c.SignedOut)
	}
}

func TestAFirstVersionOfSomeLinesHasPassedNoGateForTheOthers(t *testing.T) {
	c := newWorks(t)
	c.can(job, start(t, "version: v2"), publish("new"))
	for c.Rollouts["v2"].Phase.Active() {
		c.does(api.ByGate, judgement(c.State, "v2", gate.Advance))
	}
	grows := ApplyFleet{File: fleetFile(t, twoPeople+grid(3, 2)), Initial: "new"}
	c.cannot(dana, grows)
	c.cannot(erik, ApplyFleet{File: fleetFile(t, twoPeople+strings.ReplaceAll(grid(3, 2), "nodes: 5", "nodes: 6")), Initial: "new"})
	c.can(erik, grows)
	c.can(dana, Rollback{Version: "v2", To: "new"})
	if head := c.Releases(fleet.TrackID{Line: "p1/l1"}).Head().Version; head != "v1" {
		t.Errorf("one person has moved p1/l1 to %s", head)
	}
}

func TestOnePersonCannotEaseTheGateOfCIsRolloutWithAFleetFile(t *testing.T) {
	c := newWorks(t)
	c.can(job, start(t, "version: v2"))
	eases := ApplyFleet{File: fleetFile(t, strings.Replace(twoPeople+grid(2, 2), "- id: p2\n", "- id: p2\n  labels: none\n", 1))}
	c.cannot(dana, eases)
	c.can(erik, ApproveFleet{eases.File})
	c.can(dana, eases)
}

func TestARevokedPersonsWordCountsForNothing(t *testing.T) {
	for revoked, by := range map[string]author{"Erik@example.com": erik, "fay@example.com": fay} {
		c, off, revoke := newWorks(t), ApplyFleet{File: fleetFile(t, grid(2, 2))}, RevokeToken{revoked}
		c.can(job, startOn(t, "v2", "p1"))
		c.cannot(by, Approve{"v2"})
		c.can(by, ApproveFleet{off.File})
		unused := c.fork()
		c.can(safe, revoke)
		c.cannot(dana, off, Approve{"v2"})

		unused.can(dana, Approve{"v2"})
		waived := unused.fork()
		if unused.can(safe, revoke); !unused.Rollouts["v2"].NeedsApproval() {
			t.Errorf("a wave that has not begun stays approved on the word of %s", revoked)
		}
		waived.does(api.ByGate, judgement(waived.State, "v2", gate.Advance))
		waived.cannot(dana, Advance{Version: "v2"})
		waived.can(by, Advance{Version: "v2"})
		if waived.can(safe, revoke); waived.Rollouts["v2"].Waived != 0 {
			t.Errorf("a wave that has not passed stays waived on the word of %s", revoked)
		}

		by.login.Ending = c.SignedOut[strings.ToLower(revoked)] // they sign on again
		c.can(by, Approve{"v2"})
	}
}

func TestARevokedPersonHasNoSayThroughATokenEither(t *testing.T) {
	c, off, eriks := newWorks(t), ApplyFleet{File: fleetFile(t, grid(2, 2))}, author{name: "eriks"}
	c.can(erik, token(eriks.name, plan.Operator))
	c.can(eriks, ApproveFleet{off.File})
	c.can(safe, RevokeToken{erik.name})
	c.cannot(dana, off)
	c.cannot(eriks, ApproveFleet{off.File})
}

func TestATokenOfNobodysOnlyStopsAndRecovers(t *testing.T) {
	c := newWorks(t)
	c.can(dana, start(t, "version: v2"), publish("spare"))
	c.can(safe, Freeze{}, Pause{"v2"}, PublishChecked{Publish: publish("v2")}, token("screen", plan.Viewer), RevokeToken{"screen"})
	c.cannot(safe, Unfreeze{}, Resume{Version: "v2"}, DeleteModel{"spare"}, ApplyFleet{File: fleetFile(t, twoPeople+grid(3, 2))})
	c.can(safe, Cancel{"v2"}, Rollback{Version: "v2", To: "v1"})
}

func TestStartingAgainUndoesNoColleaguesPause(t *testing.T) {
	for pauser, waits := range map[author]bool{dana: false, erik: true} {
		c := newWorks(t)
		c.can(dana, start(t, "version: v2"), Republish{"v2", "twin"})
		c.can(pauser, Pause{"v2"})
		c.can(dana, Cancel{"v2"})
		for _, v := range []plan.Version{"v2", "v2", "twin"} {
			if c.can(dana, start(t, "version: "+string(v))); c.Rollouts[v].NeedsApproval() != waits {
				t.Errorf("after a pause by %s, %s waits for approval: %v", pauser.name, v, !waits)
			}
			if said := strings.Join(c.History[len(c.History)-1].Details, " "); strings.Contains(said, "waits for approval") != waits {
				t.Errorf("after a pause by %s, the start says %q", pauser.name, said)
			}
			c.can(dana, Cancel{v})
		}
		c = newWorks(t)
		c.can(dana, start(t, "version: v2"))
		c.can(pauser, Pause{"v2"})
		if c.can(dana, Rollback{Version: "v2"}, Republish{"v2", "again"}, start(t, "version: again")); c.Rollouts["again"].NeedsApproval() != waits {
			t.Errorf("after a pause by %s and a rollback, the files wait for approval: %v", pauser.name, !waits)
		}
	}
}

// No wave here ever has evidence, so only a waiver passes one.
func TestOnePersonWithEveryCredentialNeverMakesAnUngatedVersionServe(t *testing.T) {
	files := []*fleet.File{fleetFile(t, grid(2, 2)), fleetFile(t, twoPeople+grid(2, 2)), fleetFile(t, twoPeople+grid(3, 2))}
	credentials := []author{dana, danaEdited, safe, job, {name: "bob"}, {name: "made"}, {name: "dana.before@example.com"}}
	for seed := range uint64(100) {
		c, random := newWorks(t), rand.New(rand.NewPCG(seed, 0))
		for range 150 {
			v, file := []plan.Version{"a", "b"}[random.IntN(2)], files[random.IntN(len(files))]
			commands := []Command{
				publish(v), Republish{"a", "b"}, start(t, "version: "+string(v)), startOn(t, v, "p1"), DeleteModel{v},
				Approve{v}, Advance{Version: v}, Pause{v}, Resume{Version: v}, Cancel{v}, Rollback{Version: "v1", To: v},
				ApproveFleet{file}, ApplyFleet{File: file, Retire: everything}, ApplyFleet{File: file, Initial: v, Retire: everything},
				token("made", plan.Admin), Vouch{"made"},
			}
			by := credentials[random.IntN(len(credentials))]
			if _, exists := c.Tokens["made"]; by.name == "made" && !exists {
				continue
			}
			if by == job {
				commands = commands[:4] // the API lets its role give no others
			}
			command := commands[random.IntN(len(commands))]
			_ = c.tries(by, command) // most are refused
			if r := c.Rollouts[v]; r != nil && r.Phase.Active() && r.Waived == r.Wave() {
				_ = c.tries(author{name: api.ByGate}, judgement(c.State, v, gate.Advance))
			}
			for line := range c.Fleet.Lines(fleet.Everything) {
				if serves := c.serves(fleet.TrackID{Line: line.ID}); serves == "a" || serves == "b" || !c.Fleet.Settings.TwoPeople {
					for _, e := range c.History {
						t.Logf("%s: %s", e.By, e.Summary)
					}
					t.Fatalf("seed %d: after %T by %s, %s serves %s, and two_people is %v", seed, command, by.name, line.ID, serves, c.Fleet.Settings.TwoPeople)
				}
			}
		}
	}
}

func TestTwoPeopleCanSteerWhatOneOfThemStartedUnderRelease4(t *testing.T) {
	c, oldSession := newWorks(t), author{name: dana.name}
	c.can(oldSession, start(t, "version: v2"), Pause{"v2"}, Resume{Version: "v2"})
	c.fork().can(oldSession, Cancel{"v2"}, Rollback{Version: "v2"})
	c.cannot(dana, Advance{Version: "v2"})
	c.can(erik, Advance{Version: "v2"})
}

func TestAnUnverifiedAddressRevokesItsWholeAccountAndNoOther(t *testing.T) {
	c, earlier := newWorks(t), author{fay.name, api.Login{Subject: fay.login.Subject, Claimed: erik.name}}
	c.can(earlier, token("fays", plan.Operator))
	c.can(fay, publish("new"))
	if c.can(safe, RevokeToken{"Fay@example.com"}); c.inForce(earlier) || !c.inForce(erik) {
		t.Errorf("the sessions of %v have ended", c.SignedOut)
	}
	if said := strings.Join(c.History[len(c.History)-1].Details, " "); !strings.Contains(said, "fays") {
		t.Errorf("her token goes unnamed: %s", said)
	}
}

func TestAnOldApprovalOfAFleetFileCoversOnlyThatFileUntilTheFleetChanges(t *testing.T) {
	c, off := newWorks(t), ApplyFleet{File: fleetFile(t, grid(2, 2))}
	c.can(erik, ApproveFleet{off.File})
	c.cannot(dana, ApplyFleet{File: fleetFile(t, grid(3, 2)), Initial: "v1"})
	c.can(dana, ApplyFleet{File: fleetFile(t, twoPeople+strings.Replace(grid(2, 2), "nodes: 5", "nodes: 6", 1))})
	off.Retire = everything
	c.cannot(dana, off)
}
