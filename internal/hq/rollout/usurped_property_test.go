package rollout

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/plan"
)

// lineage plays admins who make and revoke tokens while HQ loses and finds histories. It knows what really came first.
type lineage struct {
	*office
	*rand.Rand
	past []*State
	// makers has each token's maker, and madeAt and revokedAt the steps at which things happened.
	makers    map[string]string
	madeAt    map[string]int
	revokedAt map[time.Time]int
	// named has the tokens that a person has revoked.
	named map[string]bool
	log   []string
}

func TestRandomLostHistoriesVoidWhatRevokedTokensMadeAndNothingThatTheRevokerSaw(t *testing.T) {
	for seed := range uint64(200) {
		l := &lineage{
			office: &office{t, founded(t, grid(1, 1)), request(nil).Time}, Rand: rand.New(rand.NewPCG(seed, 0)),
			makers: map[string]string{}, madeAt: map[string]int{}, revokedAt: map[time.Time]int{}, named: map[string]bool{},
		}
		l.does(api.ByGate, Open{Run: 1})
		for step := range 40 {
			l.past = append(l.past, l.State)
			l.now = request(nil).Time.Add(time.Duration(l.Int64N(int64(1000 * time.Hour)))).UTC()
			l.act(step)
			l.checkRightful()
			if t.Failed() {
				t.Fatalf("seed %d:\n%s", seed, strings.Join(l.log, "\n"))
			}
		}
	}
}

func (l *lineage) admin() string {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(l.Tokens)), func(name string) bool { return !l.Tokens[name].Revoked.IsZero() })
	return names[l.IntN(len(names))]
}

func (l *lineage) act(step int) {
	by, other, then, run := l.admin(), l.admin(), l.IntN(len(l.past)), plan.RunID(2+step)
	say := func(words ...any) { l.log = append(l.log, strings.TrimSpace(fmt.Sprintln(step, words))) }
	switch roll, old := l.IntN(20), l.past[then]; {
	case roll < 7:
		name := fmt.Sprint("t", step)
		say(by, "makes", name)
		l.makers[name], l.madeAt[name] = by, step
		l.does(by, token(name, plan.Admin))
	case roll < 11 && other != FirstAdmin:
		say(by, "revokes", other)
		l.does(by, RevokeToken{other})
		l.revokedAt[l.now], l.named[other] = step, true
	case roll < 13:
		say("HQ restarts")
		l.does(api.ByGate, Open{Run: run})
	case roll < 16:
		say("HQ goes back to before", then)
		l.State = old
		l.does(api.ByGate, Open{Run: run})
	default:
		found := findings(l.T, l.State, old)
		way := slices.Sorted(maps.Keys(found))[l.IntN(len(found))]
		say("HQ finds", way, "from before", then)
		l.State = found[way]
		l.checkVoid(old)
	}
}

// checkVoid wants no token in force that stems from one which the found history had revoked by then.
func (l *lineage) checkVoid(found *State) {
	for name, t := range l.Tokens {
		for heir := name; t.Revoked.IsZero() && l.makers[heir] != ""; heir = l.makers[heir] {
			maker := found.Tokens[l.makers[heir]]
			if at, revoked := l.revokedAt[maker.Revoked]; revoked && !maker.Relearnt && at < l.madeAt[heir] {
				l.Errorf("%s works, although %s made %s after its revocation", name, maker.Name, heir)
			}
		}
	}
}

// checkRightful wants no token revoked unasked, if every history that has revoked one of its makers had the token that it made.
func (l *lineage) checkRightful() {
	for name, t := range l.Tokens {
		excused := t.Revoked.IsZero() || l.named[name] || l.makers[name] == ""
		for heir := name; l.makers[heir] != ""; heir = l.makers[heir] {
			excused = excused || slices.ContainsFunc(l.past, func(s *State) bool {
				knows := s.Tokens[heir].Since != 0 // no plan names the runs from which a restore has kept tokens
				return !knows && !s.Tokens[l.makers[heir]].Revoked.IsZero()
			})
		}
		if !excused {
			l.Errorf("%s is revoked", name)
		}
	}
}
