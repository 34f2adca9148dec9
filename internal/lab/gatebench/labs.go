package gatebench

import "kestrel/internal/gate"

// longestDelay is how many times its lab's mean delay a label may take.
const longestDelay = 5

// thirds has the mean of each third of an exponential distribution whose own mean is one.
var thirds = [...]float64{0.19, 0.71, 2.1}

// send gives the lab its share of a lot that has just been judged.
func (w *world) send(l lot) {
	verdict, second := opinions(&l.part)
	by := w.labels.passes
	if verdict == gate.Reject {
		by = w.labels.rejects
	} else if gate.Reinspect(verdict, second) {
		by = w.labels.reinspect
	}
	switch l.part.Want() {
	case gate.WantDisagreement:
		by.share *= l.line.plant.disagreements
	case gate.WantReject:
		by.share *= l.line.plant.rejects
	case gate.WantNothing, gate.WantSecondLook, gate.WantDecoy:
	}
	l.n = w.binomial(l.n, by.share)
	if w.realistic {
		w.spread(l)
	} else {
		w.schedule(l, by.delay)
	}
}

// spread gives each label a delay of its own, so that labels overtake each other. A long stride has too many for that, and
// sends them in three batches.
func (w *world) spread(l lot) {
	mean, left := float64(l.line.plant.delay), l.n
	switch {
	case w.fixedDelays:
		w.schedule(l, w.stride/2+int(mean))
	case w.stride >= 5*minute:
		for i, third := range thirds {
			l.n = w.binomial(left, 1/float64(len(thirds)-i))
			left -= l.n
			w.schedule(l, w.stride/2+int(mean*third))
		}
	default:
		for l.n = 1; left > 0; left-- {
			w.schedule(l, w.random.IntN(w.stride)+int(mean*min(longestDelay, w.random.ExpFloat64())))
		}
	}
}

func (w *world) schedule(l lot, delay int) {
	if l.part.Label == gate.Unlabelled && !l.defective {
		delay += w.goodsLate
	}
	if l.n > 0 {
		due := &w.pending[(w.now+delay)/w.step%len(w.pending)]
		*due = append(*due, l)
	}
}

// inspect gives a lot its labels, or its second looks if it has those already.
func (w *world) inspect(l lot) {
	first := l.part.Label == gate.Unlabelled
	wrong := l.line.plant.wrong
	if verdict, _ := opinions(&l.part); first && w.leans {
		wrong /= 2
		if (verdict == gate.Reject) != l.defective {
			wrong *= 3
		}
	}
	mistaken := w.binomial(l.n, wrong)
	w.label(l, l.n-mistaken, l.defective)
	w.label(l, mistaken, !l.defective)
}

// label finds n of the lot's parts defective or good.
func (w *world) label(l lot, n int64, defective bool) {
	if n == 0 {
		return
	}
	before := l.part
	if before.Label != gate.Unlabelled {
		l.part.SecondLook = gate.LabelOf(defective)
		l.line.plant.watch.UpdateMany(&before, &l.part, n)
		w.tellOracle(&l, &before, n)
		return
	}
	l.part.Label = gate.LabelOf(defective)
	w.tellOracle(&l, &before, n)
	if defective && w.blind {
		l.part.Class = l.class
	}
	if n == 1 && !w.realistic {
		l.line.plant.watch.Update(before, l.part)
	} else {
		l.line.plant.watch.UpdateMany(&before, &l.part, n)
	}
	if defective {
		w.defects += int(n)
	}
	if defective && !w.realistic {
		w.threshold.observe(l.part.Candidate == gate.Reject, w.defects, w.lost)
	}
	if w.looks && l.part.Want() == gate.WantSecondLook {
		l.n = n
		w.schedule(l, secondLookDelay)
	}
}
