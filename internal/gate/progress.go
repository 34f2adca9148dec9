package gate

import (
	"maps"

	"kestrel/internal/health"
)

// progress is where a plant's windows so far have left its detectors. A late label changes an old window, so each
// window keeps the progress after it, and the detectors run again from there.
type progress struct {
	// Suspects counts the recent parts that were due a second look, and Looked those that had one.
	Suspects, Looked [kinds]float64
	Looks            bool
	Plant            scopeProgress
	Lines            []lineProgress
	Classes          map[string]scopeProgress
}

type scopeProgress struct {
	Wrong    wrongLabels
	Detector detector
}

type lineProgress struct {
	Own    scopeProgress
	Habits habits
}

// step fills in what wrong labels could explain of a window's loss, and shows the window to the detector.
func (p *scopeProgress) step(recall, rise *health.Balance, looks bool, l level) {
	recall.Wrong = p.Wrong.explain(recall, rise, looks)
	p.Detector.step(*recall, windowLength, l)
}

// advance works out the window's sums, and the progress after it.
func (w *window) advance(before *progress) {
	p := &w.after
	lines := append(p.Lines[:0], before.Lines...)
	*p = *before
	p.Lines = append(lines, make([]lineProgress, max(0, len(w.Lines)-len(lines)))...)
	p.Classes = maps.Clone(before.Classes)
	p.noteLooks(w)

	w.sums, w.classes = health.Sums{}, map[string]health.Balance{}
	tilt := w.tilt()
	for i := range w.Lines {
		l, line := &w.Lines[i], &p.Lines[i]
		if l.sums = (health.Sums{}); l.Parts <= 0 {
			continue
		}
		s := scale{l, &line.Habits, p.Looks, tilt}
		l.sums = s.sums(w.classes)
		line.Habits.learn(l)
		if l.sums.Rise != (health.Balance{}) || l.sums.Recall != (health.Balance{}) {
			line.Own.step(&l.sums.Recall, &l.sums.Rise, p.Looks, lineLevel)
		}
		w.sums.Add(&l.sums, 1)
	}
	if w.sums == (health.Sums{}) {
		return
	}
	p.Plant.step(&w.sums.Recall, &w.sums.Rise, p.Looks, plantLevel)

	for name := range p.Classes {
		if _, named := w.classes[name]; !named { // its detector still takes the step
			w.classes[name] = health.Balance{}
		}
	}
	if p.Classes == nil && len(w.classes) > 0 {
		p.Classes = map[string]scopeProgress{}
	}
	for name, recall := range w.classes {
		class := p.Classes[name]
		// Any of the plant's wrong labels may name this class.
		recall.Lean = w.sums.Recall.Lean
		class.step(&recall, &w.sums.Rise, p.Looks, plantClassLevel)
		p.Classes[name], w.classes[name] = class, recall
	}
}

// noteLooks decides whether second looks count in the window. They do while nearly all that were due have been given,
// whichever version passed the part.
func (p *progress) noteLooks(w *window) {
	const nearlyAll, underWay = 0.8, 2
	var given, behind bool
	for _, k := range [...]kind{onlyIncumbent, onlyCandidate, neither, passed} {
		p.Suspects[k] *= fade
		p.Looked[k] *= fade
		for i := range w.Lines {
			p.Suspects[k] += w.Lines[i].Cells[k].Found.First
			p.Looked[k] += w.Lines[i].Cells[k].Found.Looked
		}
		given = given || p.Looked[k] > tiny
		behind = behind || p.Looked[k]+underWay < nearlyAll*p.Suspects[k]
	}
	looks := given && !behind
	if looks == p.Looks {
		return
	}
	// Labels with a second look are wrong far less often than first ones, so the earlier measures no longer hold.
	p.Looks, p.Plant.Wrong = looks, wrongLabels{}
	for i := range p.Lines {
		p.Lines[i].Own.Wrong = wrongLabels{}
	}
	for name, class := range p.Classes {
		class.Wrong = wrongLabels{}
		p.Classes[name] = class
	}
}
