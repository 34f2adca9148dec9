package gate

import (
	"math"
	"slices"
)

// The label alarm asks whether the newest minutes have more lost defects than usual. A first label counts at once, for as much
// as it is worth among the lab's wrong ones. A second look then raises that, or takes it back.

// The alarm's guesses at the further share of defects that are lost, and their weights.
var (
	losses      = [...]float64{0.03, 0.08, 0.2, 0.5, 0.9}
	lossWeights = [len(losses)]float64{0.2, 0.35, 0.15, 0.15, 0.15}
)

// So high a share of lost defects is never usual, and so many defects among the lost parts are never wrong labels.
const grossShare, beyondWrong = 0.5, 2 * mostWrong

// One line may have one inspector, with so many times the lab's share of wrong labels. Where no second look ever shows that
// share, its first labels get a slack instead.
const oneInspector, firstLabelSlack = 3, 0.01

// netOdds is the ln odds that lost defects must outnumber gained ones by.
const netOdds = 1.5

// labelAlarm is that test of one scope.
type labelAlarm struct {
	level
	// usual is the scope itself or its parent, whose earlier parts set the share.
	own, usual *history
	// among has the scopes around a machine. It must also lose more than their other machines, in the same minutes.
	among []*history
}

// windows is a set of an alarm's windows, one bit for each.
type windows uint64

func (a labelAlarm) rings(odds float64) bool { return a.ringing(odds) != 0 }

// ringing returns the windows in which the lost defects reach the ln odds.
func (a labelAlarm) ringing(odds float64) (found windows) {
	var recent signs
	var amongRecent [2]signs
	least := a.own.cleared.lostShare()
	if a.ofOneLine {
		// Its product or camera may be harder than the plant's others. An equal version then loses as many defects as it gains.
		least = max(least, a.usual.cleared.lostShare(), a.own.all.offset/(a.own.all.lost+a.own.all.joint+1))
	}
	for i := range a.own.windows {
		added := &a.own.windows[i]
		recent.add(added, 1)
		for j, scope := range a.among {
			amongRecent[j].add(&scope.windows[i], 1)
		}
		if recent.lost <= 0 || added.lost+added.joint == 0 {
			continue
		}
		earlier := a.usual.all.less(&recent)
		share := max(min(grossShare, ceiling(max(0, earlier.lost), max(0, earlier.lost+earlier.joint))), least)
		for j := range a.among {
			share = max(share, new(amongRecent[j].less(&recent)).lostShare())
		}
		e := a.expect(share+a.slack, &recent, &earlier)
		if recent.oddsOver(&e) >= odds && recent.losesNet(&earlier, e.runs) {
			found |= 1 << i
		}
	}
	return found
}

// expectation is what a window of a sound version would show.
type expectation struct {
	// share is that of the old version's catches which the new one loses, and gained what it gains for each of those catches.
	share, gained float64
	// wrong is the number of good lost parts whose first label says defective, and wrongTwice that whose second look agrees.
	wrong, wrongTwice float64
	// runs is as in balance.
	runs float64
}

// expect adds to the share what the lab's earlier labels lead one to expect of its mistakes.
func (a labelAlarm) expect(share float64, recent, earlier *signs) expectation {
	defects, earlierDefects := recent.lost+recent.joint, max(0, earlier.lost+earlier.joint)
	goods, unsure := max(0, earlier.goodLost), max(0, earlier.lost-earlier.confirmed)
	// A lab may send its good labels late, so the window has at least the usual number of good parts for its defects.
	recentGoods, usualGoods := max(0, recent.goodLost), goods*defects/(earlierDefects+1)
	// A careless shift has more wrong labels, on the gained parts as well.
	careless := max(0, recent.gained/(recent.labelledGained+1)-earlier.gained/(max(0, earlier.labelledGained)+1))
	overturned := min(beyondWrong, ceiling(max(0, earlier.overturned), goods))
	// Defects that had no second look are in the share. If they were wrong labels, more good parts bring more of them.
	wrong := overturned*max(recentGoods, usualGoods) + careless*recentGoods + unsure/(goods+1)*max(0, recentGoods-usualGoods)
	e := expectation{share: share, gained: floor(max(0, earlier.offset), earlierDefects), wrongTwice: wrong * min(mostWrong, overturned+careless)}
	if a.ofOneLine {
		wrong += (oneInspector-1)*overturned*recentGoods + firstLabelSlack*defects
	}
	e.wrong = min(wrong, beyondWrong*max(recentGoods, usualGoods))
	e.runs = 1 + max(runExcess(recent.lostRuns, recent.lost), runExcess(a.usual.all.lostRuns, a.usual.all.lost))
	return e
}

// likelihood returns the ln likelihood of the window's lost and joint defects if the new version loses that share. The number
// of true defects is unknown, so it takes the one that fits best.
func (s *signs) likelihood(share float64, e *expectation) float64 {
	unsure, defects := s.lost-s.confirmed, s.lost+s.joint
	for range 4 {
		lost := share * defects
		defects = s.joint + s.confirmed*lost/(lost+e.wrongTwice) + unsure*lost/(lost+e.wrong)
	}
	lost := share * defects
	sum := s.confirmed*math.Log(lost+e.wrongTwice) + unsure*math.Log(lost+e.wrong) - defects
	if s.joint > 0 {
		sum += s.joint * math.Log(defects-lost)
	}
	return sum
}

// oddsOver returns the ln odds that the window has lost more than expected.
func (s *signs) oddsOver(e *expectation) float64 {
	defects := s.lost + s.joint
	if e.share >= 1 || s.lost <= e.share*defects {
		return 0
	}
	var odds [len(losses)]float64
	sound := s.likelihood(e.share, e)
	for i, loss := range losses {
		share := e.share + loss*(1-e.share)
		// A version that loses more also gains less. Where equal ones often disagree, that is a third of the evidence.
		kept := max(0.5, math.Sqrt(e.share/share))
		odds[i] = (s.likelihood(share, e) - sound + s.offset*math.Log(kept) + (1-kept)*e.gained*defects) / e.runs
	}
	top, sum := slices.Max(odds[:]), 0.0
	for i := range odds {
		sum += lossWeights[i] * math.Exp(odds[i]-top)
	}
	return top + math.Log(sum)
}

// losesNet reports whether the window's lost defects outnumber its gained ones, less those that wrong labels usually add.
// Harder parts raise both, and a better version can lose more than it used to.
func (s *signs) losesNet(earlier *signs, runs float64) bool {
	wrong := min(mostWrong, max(0, earlier.gained)/(max(0, earlier.labelledGained)+1)) * s.labelledGained
	gained := s.offset * (1 - min(s.gained-s.confirmedGained, wrong)/max(1, s.gained))
	return balance{against: s.lost, favour: gained, runs: runs}.above(0) >= netOdds
}
