package gate

import (
	"slices"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/platform/knownissue"
)

// Of 200 lost defects 30 get their second look some minutes late, and so do 30 of the gained ones, if there are any.
func TestLateSecondLooksAreNoNewLossAtHQ(t *testing.T) {
	confirmed := func(o Observation) Observation { o.SecondLook = Defective; return o }
	var withdrawn []string
	for name, c := range map[string]struct {
		allowed float64
		lots    []lot
		looks   []Observation
		want    Outcome
	}{
		"a loss that the file allows": {0.28, []lot{{1800, caughtDefect}}, []Observation{lostDefect}, Wait},
		"equal, the lost ones first":  {0, []lot{{170, confirmed(gainedDefect)}, {30, gainedDefect}}, []Observation{lostDefect, gainedDefect}, Wait},
		"equal, the lost ones last":   {0, []lot{{170, confirmed(gainedDefect)}, {30, gainedDefect}}, []Observation{gainedDefect, lostDefect}, Wait},
		"a true loss of those 30":     {0, []lot{{170, confirmed(gainedDefect)}}, []Observation{lostDefect}, RollBack},
	} {
		var w Watch
		var hq FleetWatch
		var now time.Duration
		l := newLine(&w, "p01/l01")
		look := func() Decision {
			w.Follow(c.allowed, func(fleet.LineID) LineTerms { return LineTerms{Has: true, AllowedLoss: c.allowed} })
			now += poolStep
			return hq.Look(PromotedTotals(map[fleet.PlantID]float64{"p01": c.allowed}, VersionTally("p01", "v2", &w)), now)
		}
		look()
		began := l.next.At
		l.shift(append(c.lots, lot{170, confirmed(lostDefect)}, lot{30, lostDefect})...)
		l.next.At = began
		if look(); look().Outcome != Wait {
			t.Fatalf("%s: it is withdrawn before the second looks", name)
		}
		for _, part := range c.looks {
			w.UpdateMany(new(l.placed(part)), new(l.placed(confirmed(part))), 30)
			switch d := look(); {
			case d.Outcome == c.want:
			case c.want == RollBack:
				t.Fatalf("%s: %s", name, d.Reason)
			default:
				withdrawn = append(withdrawn, name)
			}
		}
	}
	knownissue.Expect(t, len(withdrawn) == 0, "a sound version is withdrawn: %q", withdrawn)
}

// An excuse for late second looks must not keep these versions, each of which truly loses defects.
func TestSecondLooksThatWaitHideNoTrueLossFromHQ(t *testing.T) {
	type b = health.Balance
	twiceAsMany := b{Against: 20, UnsureAgainst: 20, For: 10, UnsureFor: 10, Base: 400}
	for name, minutes := range map[string][]b{
		"100 old gains never get theirs": slices.Concat(
			[]b{{Against: 1000, For: 1000, UnsureAgainst: 100, UnsureFor: 100, Base: 100_000}}, slices.Repeat([]b{{Base: 10}}, 600),
			slices.Repeat([]b{{Against: 30, UnsureAgainst: 30, Base: 60}, {UnsureAgainst: -30}}, 3)),
		"those at lost defects come first":   slices.Repeat([]b{twiceAsMany, {UnsureAgainst: -20}, {UnsureFor: -10}}, 20),
		"those at gained defects come first": slices.Repeat([]b{twiceAsMany, {UnsureFor: -10}, {UnsureAgainst: -20}}, 20),
		"they refute every gain": slices.Repeat([]b{
			{Against: 10, UnsureAgainst: 10, For: 12, UnsureFor: 12, Base: 200}, {UnsureAgainst: -10, For: -12, UnsureFor: -12, Base: -12},
		}, 20),
	} {
		var hq FleetWatch
		tally := health.Tally{Key: health.Key{Scope: "p01"}}
		d := hq.Look(RecallByClass(&tally), 0)
		for i := range minutes {
			tally.Sums.Recall.Add(&minutes[i], 1)
			d = hq.Look(RecallByClass(&tally), time.Duration(i+1)*poolStep)
		}
		if d.Outcome != RollBack {
			t.Errorf("%s: %s", name, d.Reason)
		}
	}
}
