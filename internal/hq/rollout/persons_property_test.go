package rollout

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/plan"
)

var loners = flag.Uint64("loners", 20, "how many seeds TestOnePersonNeverMakesAnUngatedVersionServeAcrossRestores plays")

// loner is an admin whose colleague never acts. She holds the token ann, each token that she makes, and any sign-on of dana's.
type loner struct {
	*testing.T
	*rand.Rand
	*State
	signOn  bool
	secrets []plan.Digest
	// backups has states of every history so far, the first from before two_people was on.
	backups []*State
	days    int
	// did counts the actions that HQ has taken.
	did map[api.Action]int
}

// No wave here ever has evidence, so only a waiver passes one.
func TestOnePersonNeverMakesAnUngatedVersionServeAcrossRestores(t *testing.T) {
	did := map[api.Action]int{}
	for seed := range *loners {
		ann, second := token("ann", plan.Admin), token("second", plan.Admin)
		unguarded := commit(t, founded(t, grid(2, 2)), ann, second, token("bob", plan.Operator), RevokeToken{FirstAdmin})
		l := &loner{T: t, Rand: rand.New(rand.NewPCG(seed, 1)), signOn: seed%2 == 0, secrets: []plan.Digest{ann.Hash, second.Hash}, backups: []*State{unguarded}, did: did}
		l.State = commit(t, unguarded, RevokeToken{second.Name}, ApplyFleet{File: fleetFile(t, twoPeople+grid(2, 2))})
		for range 300 {
			l.step()
			for line := range l.Fleet.Lines(fleet.Everything) {
				if serves := l.serves(fleet.TrackID{Line: line.ID}); serves == "a" || serves == "b" || !l.Fleet.Settings.TwoPeople {
					for _, e := range l.History {
						t.Logf("%s: %s %q", e.By, e.Summary, e.Details)
					}
					t.Fatalf("seed %d: %s serves %s, and two_people is %v", seed, line.ID, serves, l.Fleet.Settings.TwoPeople)
				}
			}
		}
	}
	for _, action := range []api.Action{api.ActionStart, api.ActionRestore, api.ActionCreateToken, api.ActionRevokeToken} {
		if did[action] == 0 {
			t.Errorf("no seed had %s", action)
		}
	}
}

func (l *loner) gives(by author, command Command) {
	// The wall clock races, so that she never has to wait for it.
	l.days++
	req := Request{ID: fmt.Sprint(l.days), By: by.name, Login: by.login, SignOn: l.signOn, Reason: fmt.Sprint("day ", l.days), Command: command}
	req.Time = request(nil).Time.AddDate(0, 0, l.days)
	if ask, due := l.AskFor(req); due {
		l.State, _, _ = l.Enact(ask)
	}
	if next, result, _ := l.Enact(req); result.Changed { // most are refused
		l.did[next.History[l.Seq].Action]++
		l.State, l.backups = next, append(l.backups, next)
	}
}

// credential returns one that works now.
func (l *loner) credential() (by author, role plan.Role) {
	var tokens []api.Token
	for _, secret := range l.secrets {
		if t, works := l.Authenticate(secret); works {
			tokens = append(tokens, t)
		}
	}
	if len(tokens) > 0 && (!l.signOn || l.IntN(2) == 0) {
		t := tokens[l.IntN(len(tokens))]
		return author{name: t.Name}, t.Role
	}
	if !l.signOn {
		return by, ""
	}
	by = []author{dana, danaEdited}[l.IntN(2)]
	by.login.Ending = max(l.SignedOut[strings.ToLower(by.name)], l.SignedOut[by.login.Claimed])
	return by, plan.Admin
}

func (l *loner) step() {
	t, v, name := l.T, []plan.Version{"a", "b"}[l.IntN(2)], []string{"ann", "bob", "x", "y", "z", dana.name}[l.IntN(6)]
	file := fleetFile(t, []string{grid(2, 2), twoPeople + grid(2, 2), twoPeople + grid(3, 2)}[l.IntN(3)])
	made, backup := token(name, []plan.Role{plan.Admin, plan.Admin, plan.Publisher}[l.IntN(3)]), l.backups[l.IntN(len(l.backups))]
	made.Hash = sha256.Sum256(fmt.Append(nil, l.days))
	commands := []Command{
		publish(v), Republish{"a", "b"}, start(t, "version: "+string(v)), startOn(t, v, "p1"),
		Approve{v}, Advance{Version: v}, Pause{v}, Resume{Version: v}, Cancel{v}, Skip{v, "p1/l1"}, Excuse{v, "p1"},
		DeleteModel{v}, Rollback{Version: "v1", To: v},
		ApproveFleet{file}, ApplyFleet{File: file, Retire: everything}, ApplyFleet{File: file, Initial: v, Retire: everything},
		made, Vouch{name}, RevokeToken{name},
	}
	by, role := l.credential()
	switch {
	case role == "":
		return
	case role == plan.Publisher:
		commands = commands[:4] // the API lets it give no others
	case l.IntN(30) == 0:
		// HQ is forced open on old disks, and a plant shows the lost history.
		commands = []Command{Open{Run: plan.RunID(l.Uint32() | 1), Copies: []*State{l.State}}}
		l.State = backup
	case l.IntN(20) == 0 && !l.Continues(backup.Head()):
		l.State, _ = l.Restore(backup, RescueStep{What: "restored", By: by.name}, true) // with --replace it takes any
		commands = []Command{Open{Run: plan.RunID(l.Uint32() | 1)}}
	}
	command := commands[l.IntN(len(commands))]
	if _, creates := command.(CreateToken); creates {
		l.secrets = append(l.secrets, made.Hash)
	}
	l.gives(by, command)
	if r := l.Rollouts[v]; r != nil && r.Phase.Active() && r.Waived == r.Wave() {
		l.gives(author{name: api.ByGate}, judgement(l.State, v, gate.Advance))
	}
}
