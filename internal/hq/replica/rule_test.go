package replica

import (
	"slices"
	"testing"
)

var first, second = history{Number: 1, Term: 1}, history{Number: 80, Term: 9}

func holding(n int, h history, term, lastTerm, lastIndex uint64) report {
	return report{Number: n, Nonce: uint64(n), History: h, Term: term, Last: position{lastTerm, lastIndex}}
}

func blank(n int) report { return report{Number: n, Nonce: uint64(n)} }

func damaged(n int) report { return report{Number: n, Nonce: uint64(n), Damaged: true} }

func leading(r report) report {
	r.Running, r.Leading = true, true
	return r
}

func following(r report) report {
	r.Running = true
	return r
}

func TestBootRule(t *testing.T) {
	for _, test := range []struct {
		name    string
		size    int
		reports []report
		step    step
		from    int
		term    uint64
	}{
		{"a new cluster", 3, []report{blank(1), blank(2), blank(3)}, found, 0, 0},
		{"a new cluster with one missing", 3, []report{blank(1), blank(2)}, wait, 0, 0},
		{"one has founded it already", 3, []report{blank(1), holding(2, first, 1, 1, 1), blank(3)}, adopt, 2, 1},
		{"a lone replica", 1, []report{holding(1, first, 4, 4, 9)}, adopt, 1, 4},
		{"a lone damaged replica", 1, []report{damaged(1)}, stuck, 0, 0},
		{"a majority is not enough", 3, []report{holding(1, first, 2, 2, 9), holding(2, first, 2, 2, 9)}, wait, 0, 0},
		{"a leader will do", 3, []report{blank(1), leading(holding(2, first, 2, 2, 9))}, join, 2, 0},
		{"the later of two leaders", 5, []report{blank(1), leading(holding(2, first, 3, 3, 5)), leading(holding(3, first, 2, 2, 9))}, join, 2, 0},
		{"not a leader of a replaced history", 5, []report{holding(1, second, 10, 10, 3), leading(holding(2, first, 2, 2, 9))}, wait, 0, 0},
		{"a later term beats a longer log", 3, []report{holding(1, first, 2, 2, 99), holding(2, first, 3, 3, 5), blank(3)}, adopt, 2, 3},
		{"the term can come from another", 3, []report{damaged(1), holding(2, first, 2, 2, 9), holding(3, first, 7, 2, 5)}, adopt, 2, 7},
		{"most disks are gone", 3, []report{blank(1), blank(2), holding(3, first, 2, 2, 9)}, stuck, 0, 2},
		{"damage is not a new cluster", 3, []report{blank(1), blank(2), damaged(3)}, stuck, 0, 0},
		{"a restore beats any older log", 3,
			[]report{holding(1, first, 50, 50, 999), holding(2, second, 9, 9, 2), holding(3, second, 9, 9, 2)}, adopt, 3, 50},
		{"a failed restore beats nothing", 3,
			[]report{holding(1, first, 2, 2, 9), holding(2, first, 2, 2, 8), holding(3, second, 9, 9, 2)}, adopt, 1, 9},
		{"a running majority beats a disk with later terms", 3,
			[]report{holding(1, first, 9, 9, 99), leading(holding(2, first, 2, 2, 5)), following(holding(3, first, 2, 2, 4))}, adopt, 2, 9},
		{"a running majority beats a disk of a later history", 3,
			[]report{holding(1, second, 10, 10, 99), leading(holding(2, first, 2, 2, 5)), following(holding(3, first, 2, 2, 4))}, adopt, 2, 10},
		{"a founding beats a restore of the HQ that was lost before it", 3,
			[]report{holding(1, first, 90, 90, 5), holding(2, first, 90, 90, 5), holding(3, second, 10, 10, 99)}, adopt, 2, 90},
		{"old disks do not undo a restore", 3,
			[]report{holding(1, first, 2, 2, 9), holding(2, first, 2, 2, 9), holding(3, second, 10, 10, 3)}, stuck, 0, 10},
	} {
		v := decide(test.size, test.reports, test.reports, 0)
		var from report
		if test.from != 0 {
			from = test.reports[test.from-1]
		}
		if test.step != wait && test.step != join && len(runningOf(test.reports)) < majority(test.size) {
			test.term += termLeap
		}
		if v.step != test.step || v.term != test.term || v.from.Last != from.Last || v.from.History != from.History {
			t.Errorf("%s: got %+v", test.name, v)
		}
	}
}

func TestEveryoneMustAnswerTwiceFromTheSameProcess(t *testing.T) {
	reports := []report{blank(1), holding(2, first, 2, 2, 9), holding(3, first, 2, 2, 9)}
	restarted := slices.Clone(reports)
	restarted[2].Nonce++
	for _, earlier := range [][]report{nil, reports[:2], restarted} {
		if v := decide(3, earlier, reports, 0); v.step != confirm {
			t.Errorf("after %+v: got %+v", earlier, v)
		}
	}
}

func TestYields(t *testing.T) {
	older, onTrial, newer := holding(1, first, 2, 2, 9), holding(2, second, 9, 9, 2), holding(3, second, 10, 10, 3)
	for i, test := range []struct {
		self, peer      report
		trialOver, want bool
	}{
		{older, newer, false, true}, {older, onTrial, true, false}, {newer, older, true, false},
		{onTrial, older, false, false}, {onTrial, older, true, true}, {onTrial, newer, true, false},
	} {
		if got := yields(test.self, test.peer, test.trialOver); got != test.want {
			t.Errorf("case %d: got %v", i, got)
		}
	}
}

func TestNextHistoryPassesAllOthersWhateverTheClock(t *testing.T) {
	reports := []report{holding(1, second, 12, 10, 3), blank(2)}
	one, err1 := nextHistory(3, 1, reports, 1, 0)
	two, err2 := nextHistory(3, 2, reports, 1, 0)
	if err1 != nil || err2 != nil || one.Number <= second.Number || one.Number == two.Number || one.Term != 12+termLeap {
		t.Errorf("got %+v, %v and %+v, %v", one, err1, two, err2)
	}
}
