package gate

import (
	"maps"
	"math"

	"kestrel/internal/health"
)

// nextToNothing is the share of the labelled defects under which a version is taken to be blind. Wrong labels cannot
// explain that, since it would still catch the true defects.
const nextToNothing = 0.02

// So many recent defects show that a line or a plant is blind. One line may well go a while without a true one.
const lineBlindFrom, plantBlindFrom = 50, 10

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
	Wrong wrongLabels
	// Defects counts the recent labelled defects, and Caught those of them that the candidate rejected.
	Defects, Caught float64
	// Rejects counts the recent parts that either version rejected, labelled or not, and Kept those that the candidate did.
	Rejects, Kept float64
	Blind         bool
	Detector      detector
}

type lineProgress struct {
	Own    scopeProgress
	Habits habits
	// Parts counts the line's parts so far, and Views their views.
	Parts, Views int64
	// Unviewed counts the lost defects, net, that prove nothing because records with further views of them may still come.
	Unviewed float64
}

// usualViews returns how many views a part of the line gets. Up to one part in ten may get one more, as when it is reworked.
func (l *lineProgress) usualViews() int {
	return int(math.Ceil(float64(l.Views)/float64(max(1, l.Parts)) - 0.1))
}

// step fills in what wrong labels could explain of a window's loss, and shows the window to the detector.
// most bounds their share.
func (p *scopeProgress) step(recall, rise *health.Balance, looks bool, most float64, l level) {
	recall.Wrong = p.Wrong.explain(recall, rise, looks, most)
	if p.Blind {
		recall.Wrong = min(0, recall.Wrong)
	}
	p.Detector.step(*recall, windowLength, l)
}

// noteCatches takes a window of a line or of the plant. A class has no such counts, since all of its labels may be wrong ones.
func (p *scopeProgress) noteCatches(recall *health.Balance, enough float64, lines ...*lineWindow) {
	p.Rejects, p.Kept = fade*p.Rejects, fade*p.Kept
	for _, l := range lines {
		kept := float64(l.Cells[both].Judged + l.Cells[onlyCandidate].Judged)
		p.Rejects, p.Kept = p.Rejects+kept+float64(l.Cells[onlyIncumbent].Judged), p.Kept+kept
	}
	p.Defects = fade*p.Defects + recall.Base
	p.Caught = fade*p.Caught + recall.Base - recall.Against
	p.Blind = p.Defects >= enough && p.catchesNothing()
}

func (p *scopeProgress) catchesNothing() bool {
	return p.Caught <= nextToNothing*p.Defects && p.Kept <= nextToNothing*p.Rejects
}

// advance works out the window's sums, and the progress after it.
func (w *window) advance(before *progress, t *terms) {
	p := &w.after
	lines := append(p.Lines[:0], before.Lines...)
	*p = *before
	p.Lines = append(lines, make([]lineProgress, max(0, len(w.Lines)-len(lines)))...)
	p.Classes = maps.Clone(before.Classes)
	weighed, counted := make([]*lineWindow, len(w.Lines)), make([]*lineWindow, 0, len(w.Lines))
	for i := range w.Lines {
		if !t.line(i).Left {
			weighed[i] = w.Lines[i].weighed()
			counted = append(counted, weighed[i])
		}
	}
	p.noteLooks(counted)

	w.sums, w.classes = health.Sums{}, map[string]health.Balance{}
	tilt := tiltOf(counted...)
	for i := range w.Lines {
		l, line := &w.Lines[i], &p.Lines[i]
		if l.sums = (health.Sums{}); l.Parts <= 0 || t.line(i).Left {
			continue
		}
		line.Parts, line.Views = line.Parts+l.Parts, line.Views+l.Views
		s := scale{lineWindow: weighed[i], habits: &line.Habits, looks: p.Looks, tilt: tilt, allowed: t.AllowedLoss - t.line(i).Stricter}
		if w.Number >= t.line(i).Awaited {
			s.views = line.usualViews()
		}
		for views := 1; views < s.views; views++ {
			line.Unviewed += s.Missed[viewed{onlyIncumbent, views}] - s.Missed[viewed{onlyCandidate, views}]
		}
		l.sums = s.sums(w.classes)
		line.Habits.learn(weighed[i])
		if l.compared() {
			line.Own.noteCatches(&l.sums.Recall, lineBlindFrom, l)
			most := 1.0
			if line.Own.catchesNothing() {
				// Nothing on the line measures its wrong labels then, and the usual cap may excuse all of its few defects.
				most = p.Plant.Wrong.share()
			}
			line.Own.step(&l.sums.Recall, &l.sums.Rise, p.Looks, most, lineLevel.allowing(s.allowed))
		}
		w.sums.Add(&l.sums, 1)
	}
	if w.sums == (health.Sums{}) {
		return
	}
	p.Plant.noteCatches(&w.sums.Recall, plantBlindFrom, counted...)
	p.Plant.step(&w.sums.Recall, &w.sums.Rise, p.Looks, 1, plantLevel.allowing(pooledLoss(w.sums.Recall, t.AllowedLoss)))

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
		class.step(&recall, &w.sums.Rise, p.Looks, 1, plantClassLevel.allowing(pooledLoss(recall, t.AllowedLoss)))
		p.Classes[name], w.classes[name] = class, recall
	}
}

// noteLooks decides whether second looks count in the window. They do while nearly all that were due have been given,
// whichever version passed the part.
func (p *progress) noteLooks(lines []*lineWindow) {
	const nearlyAll, underWay = 0.8, 2
	var given, behind bool
	for _, k := range [...]kind{onlyIncumbent, onlyCandidate, neither, passed} {
		p.Suspects[k] *= fade
		p.Looked[k] *= fade
		for _, l := range lines {
			p.Suspects[k] += l.Cells[k].Found.First
			p.Looked[k] += l.Cells[k].Found.Looked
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
