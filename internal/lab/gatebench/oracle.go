package gatebench

import (
	"math"

	"kestrel/internal/gate"
)

// The oracle knows where and when the version turns bad, and every chance before and after. It reads the same records and
// labels as the gate, and holds once their likelihood ratio reaches the odds of a line's alarm. No test at those odds is sooner on average.
var oracleOdds = math.Log(3000)

// hypotheses is the two accounts of some parts that the oracle weighs.
type hypotheses struct{ sound, worse account }

// account has the chances of a part.
type account struct {
	defectRate     float64
	goods, defects chances
}

func (c chances) of(o *gate.Observation) float64 {
	switch {
	case o.Candidate == gate.Reject && o.Baseline == gate.Reject:
		return c.both
	case o.Baseline == gate.Reject:
		return c.onlyBaseline
	case o.Candidate == gate.Reject:
		return c.onlyCandidate
	}
	return 1 - c.ofEither()
}

// chanceOf returns the chance of all that is known of the part, but for whether the lab picks it.
func (a *account) chanceOf(o *gate.Observation, wrong float64) float64 {
	defective, good := a.defectRate*a.defects.of(o), (1-a.defectRate)*a.goods.of(o)
	for _, label := range [...]gate.Label{o.Label, o.SecondLook} {
		switch label {
		case gate.Defective:
			defective, good = defective*(1-wrong), good*wrong
		case gate.Good:
			defective, good = defective*wrong, good*(1-wrong)
		case gate.Unlabelled:
		}
	}
	return defective + good
}

// tellOracle gives it what has become known of n parts of the lot. before is nil for new ones.
func (w *world) tellOracle(l *lot, before *gate.Observation, n int64) {
	if l.hypotheses == nil || w.oracleAfter > 0 {
		return
	}
	odds := func(o *gate.Observation) float64 {
		wrong := l.line.plant.wrong
		return math.Log(l.hypotheses.worse.chanceOf(o, wrong) / l.hypotheses.sound.chanceOf(o, wrong))
	}
	w.oracle += float64(n) * odds(&l.part)
	if before != nil {
		w.oracle -= float64(n) * odds(before)
	}
}

// askOracle notes when it first holds the version.
func (w *world) askOracle() {
	if w.oracleAfter == 0 && w.oracle >= oracleOdds {
		w.oracleAfter = w.now - w.soundUntil
	}
}
