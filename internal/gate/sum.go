package gate

import (
	"cmp"
	"math"
	"slices"

	"kestrel/internal/health"
)

// cell is a health.Cell that can be scaled.
type cell struct{ parts, labelled, defective, confirmed, overturned, defectRuns, partRuns float64 }

func (c *cell) add(from *health.Cell, times float64) {
	c.parts += times * float64(from.Judged)
	c.labelled += times * float64(from.Labelled)
	c.addDefects(from, times)
	c.defectRuns += times * float64(from.DefectRuns)
	c.partRuns += times * float64(from.PartRuns)
}

func (c *cell) addDefects(from *health.Cell, times float64) {
	c.defective += times * float64(from.Defective)
	c.confirmed += times * float64(from.Confirmed)
	c.overturned += times * float64(from.Overturned)
}

// rate returns the share of its parts that have a label. Labels and parts leave a plant in batches of their own.
func (c *cell) rate() float64 { return c.labelled / max(c.parts, c.labelled) }

func (c *cell) empty() bool { return max(c.parts, c.labelled) <= 0 }

// sum is all that a lab has made of the parts of one line or plant, since a known start.
type sum struct {
	cells [kinds]cell
	// usualGood is the share of the rejects that the lab usually labels good, if that is known.
	usualGood *float64
	// class has the defects of the one class that the sum is about, if it is.
	class *[neither]cell
	// picked says that labels on passed parts are left out, because nearly all say defective: the lab reports only its finds.
	picked bool
	// rejectedLost is the share of the lost parts whose verdict was a reject.
	rejectedLost float64
	// overCap counts the lost parts that the cap left unmarked for their low scores. The marked ones are no fair sample of
	// those, so they are in no cell, and count as good.
	overCap float64
	// lean bounds how much more often the lab calls a good part defective if its verdict was a reject.
	lean float64
	// quiet is a number of joint defects that the parts themselves count as, if all had labels.
	quiet float64
	// onlyConfirmed lets no single inspector's word count against the new version.
	onlyConfirmed bool
}

func sumOf(t *health.Tally) sum {
	s := sum{usualGood: t.UsualGood, lean: mostLean, rejectedLost: max(0, 1-float64(t.Counts.PassedOver)/float64(max(1, t.Counts.OnlyIncumbent.Judged)))}
	for k, c := range t.Counts.Cells() {
		s.cells[k].add(c, 1)
		// Where most passes have a label, the plant has not picked among them.
		if kind(k).clean() && 2*c.Labelled < c.Judged && 10*c.Defective > 9*c.Labelled {
			s.cells[k], s.picked = cell{parts: float64(c.Judged)}, true
		}
	}
	s.overCap = min(float64(t.Counts.OverCap), s.cells[lost].parts)
	s.cells[lost].parts -= s.overCap
	return s
}

// classSum returns the sum of one class of defect in a plant's tally.
func classSum(t *health.Tally, name string) sum {
	s := sumOf(t)
	s.class = new([neither]cell)
	for i := range t.Classes {
		if t.Classes[i].Class != name {
			continue
		}
		for k, found := range t.Classes[i].Cells() {
			c := &s.class[k]
			c.addDefects(found, 1)
			// Runs are not followed by class. All of a kind's may be this one's, if it has the defects for them.
			c.defectRuns = min(s.cells[k].defectRuns, quarters*c.defective*(c.defective-1)/2)
		}
	}
	return s
}

// secondLooks reports whether nearly all second looks that were due have been given. A few may have been picked.
func (s *sum) secondLooks() bool {
	const nearlyAll, underWay = 0.8, 2
	var due, given float64
	for k := range kinds {
		if c := &s.cells[k]; k.wantsSecondLook() {
			due, given = due+c.defective+c.overturned, given+c.confirmed+c.overturned
		}
	}
	return given > 0 && given+underWay >= nearlyAll*due
}

// wrongAtFirst bounds the share of good parts whose first label says defective.
func (s *sum) wrongAtFirst() float64 {
	c := &s.cells[gained]
	wrong := c.overturned
	if !s.secondLooks() {
		wrong += c.defective
	}
	return min(mostWrong, ceiling(wrong, c.labelled-c.defective-c.overturned))
}

// lacksGoods reports whether the labels that say good may still be to come. Until they have, a kind with many good parts
// seems to be labelled less often than it is.
func (s *sum) lacksGoods() bool {
	const guess = 0.5
	var parts, labelled, good float64
	for _, k := range [...]kind{joint, lost, keptRejected} {
		c := &s.cells[k]
		parts, labelled, good = parts+c.parts, labelled+c.labelled, good+c.labelled-c.defective
	}
	return 2*labelled < parts && good < 0.75**cmp.Or(s.usualGood, new(guess))*labelled
}

// early reports whether the sum waits for its good labels, since its lab is known to send more of them.
func (s *sum) early() bool { return s.usualGood != nil && s.lacksGoods() }

// skewed reports whether nothing shows that the labelled parts of each kind are a fair sample of it.
func (s *sum) skewed() bool { return s.onlyFinds() || s.usualGood == nil && s.lacksGoods() }

// onlyFinds reports whether the lab seems to report nothing but defects.
func (s *sum) onlyFinds() bool {
	const many = 30
	var parts, labelled, defective float64
	for k := range kinds {
		if c := &s.cells[k]; !k.clean() {
			parts, labelled, defective = parts+c.parts, labelled+c.labelled, defective+c.defective+c.overturned
		}
	}
	return labelled >= many && defective >= labelled && 10*(parts-labelled) >= parts
}

// score is what one part adds to a balance.
type score int8

const (
	nothing score = iota
	inFavour
	even
	against
)

func (b *balance) count(s score, n float64) {
	switch s {
	case inFavour:
		b.favour += n
	case even:
		b.even += n
	case against:
		b.against += n
	case nothing:
	}
}

// scoring says what a defective and a good part of one kind add to a balance.
type scoring struct {
	kind
	defective, good score
}

// worst returns what a part of unknown truth counts as: whichever of the two does the claim more harm.
func (s scoring) worst(c claim) score {
	// Against a harm that is small, an even part speaks for the version, and one that counts for nothing does not.
	order := [...]int{inFavour: 0, even: 1, nothing: 2, against: 3}
	if (order[s.defective] > order[s.good]) == (c == harmless) {
		return s.defective
	}
	return s.good
}

// claim is what a test sets out to show.
type claim bool

const (
	harmless claim = false
	harmful  claim = true
)

// measure defines a harm by the parts that bear on it.
type measure struct {
	labelled []scoring
	// even lists the kinds that need no labels, since nearly all of their parts are good.
	even []kind
	// twoSided says that it sets the two versions' defects against each other.
	twoSided bool
	// allowance returns how many parts wrong labels could explain. With a pointer, every test would allocate its sums.
	allowance func(l levelled, c claim, margin float64) float64
}

// ofGood returns what a good part of a kind adds, if the measure goes by that kind's labels.
func (m *measure) ofGood(k kind) score {
	if i := slices.IndexFunc(m.labelled, func(s scoring) bool { return s.kind == k }); i >= 0 {
		return m.labelled[i].good
	}
	return nothing
}

// levelled is some sums after each has been brought to one rate of labelling. All have second looks, or none has.
type levelled struct {
	defects, goods [kinds]float64
	// audits counts the labels on parts that both versions passed, and flagged those that said defective.
	audits, flagged float64
	// leanedOn is how many lost parts may be labelled defective only because their verdict was a reject.
	leanedOn    float64
	secondLooks bool
	// ofClass is the share of the defects that are of the sums' class, or one.
	ofClass float64
}

// asCounted is the level at which no count is changed.
const asCounted = -1

// commonRate returns the sum's rate of labelling of the given rank, from the lowest.
func (m *measure) commonRate(s *sum, rank int, c claim) float64 {
	rates := make([]float64, 0, kinds)
	for _, scored := range m.labelled {
		if c := &s.cells[scored.kind]; !c.empty() {
			rates = append(rates, c.rate())
		}
	}
	if len(rates) == 0 || rank == asCounted {
		return 1
	}
	slices.Sort(rates)
	// A bad batch that the lab has yet to reach lowers the rate of the joint parts alone, and to scale the others down to
	// that would hide some of the loss. Only a rate that is far lower shows that the lab picks.
	const picks = 3
	if c == harmless && m.twoSided && len(rates) > 1 && rates[0] == s.cells[joint].rate() && picks*rates[0] > rates[1] {
		rates[0] = rates[1]
	}
	return rates[min(rank, len(rates)-1)]
}

// level brings the kinds of each sum to one rate of labelling, and adds the sums up. A kind above that rate is scaled down.
// One below it lacks some labels, which count against the claim. So do defects that still wait for their second look.
func (m *measure) level(sums []sum, rank int, c claim, margin float64) balance {
	var b balance
	var runs, clustered [against + 1]float64
	groups := [2]levelled{1: {secondLooks: true}}
	var inClass, inAll float64
	for i := range sums {
		s := &sums[i]
		if s.early() {
			continue
		}
		own := rank
		if c == harmful && rank != asCounted && m.twoSided && s.skewed() {
			own = len(m.labelled) // nothing is scaled down
		}
		rate, group := m.commonRate(s, own, c), &groups[one(s.onlyConfirmed || s.secondLooks())]
		group.audits += s.cells[neither].labelled
		group.flagged += s.cells[neither].defective
		b.even += rate * s.quiet
		b.count(m.ofGood(lost), rate*s.overCap)
		for _, k := range m.even {
			b.even += rate * s.cells[k].parts
		}
		for _, scored := range m.labelled {
			all := &s.cells[scored.kind]
			if all.empty() {
				continue
			}
			scale, unknown, found := 1.0, 0.0, all
			switch {
			case rank == asCounted && c == harmful && scored.defective == inFavour && s.skewed():
				unknown = max(0, all.parts-all.labelled)
			case rank == asCounted:
			case all.rate() > rate:
				scale = rate / all.rate()
			default:
				unknown = (rate - all.rate()) * all.parts
			}
			if s.class != nil {
				found = &s.class[scored.kind]
			}
			defects, goods := found.defective+found.overturned, all.labelled-all.defective-all.overturned
			if group.secondLooks && scored.wantsSecondLook() {
				defects, goods = found.confirmed, goods+all.overturned
				unknown += scale * (found.defective - found.confirmed)
			}
			defects, goods = scale*defects, scale*goods
			group.defects[scored.kind] += defects
			group.goods[scored.kind] += goods
			if scored.kind == lost {
				group.leanedOn += s.lean / (1 - s.lean) * s.rejectedLost * goods
			}
			inClass, inAll = inClass+found.defective, inAll+all.defective
			b.count(scored.defective, defects)
			b.count(scored.good, goods)
			b.count(scored.worst(c), unknown)
			// Scaling a count down thins its runs as much.
			clustered[scored.defective] += defects
			runs[scored.defective] += defects * scale * runExcess(found.defectRuns, found.defective)
			clustered[scored.good] += goods
			runs[scored.good] += goods * scale * all.rate() * runExcess(all.partRuns, all.parts)
		}
	}
	b.runs = 1 + (runs[against]+runs[inFavour])/max(1, clustered[against]+clustered[inFavour])
	if c == harmless {
		// While the versions have seldom disagreed, the other parts tell how long the runs are.
		b.runs = max(b.runs, 1+runs[even]/max(1, clustered[even]))
	}
	for i := range groups {
		groups[i].ofClass = (inClass + 1) / (inAll + 1)
		b.allowance += m.allowance(groups[i], c, margin)
	}
	return b
}

// weighing is the outcome of a test: the balance that speaks best for its claim, and the ln odds that it gives.
type weighing struct {
	balance
	odds float64
}

// weigh tries the claim at each of the kinds' rates. Every one of them is a fair sample or errs against the claim.
func (m *measure) weigh(c claim, margin float64, sums ...sum) (best weighing) {
	for rank := range m.labelled {
		if w := m.weighAt(rank, c, margin, sums); rank == 0 || w.odds > best.odds || w.odds == best.odds && best.base() == 0 {
			best = w
		}
	}
	return best
}

func (m *measure) weighAt(rank int, c claim, margin float64, sums []sum) weighing {
	b := m.level(sums, rank, c, margin)
	if c == harmless {
		return weighing{b, b.below(margin)}
	}
	return weighing{b, b.above(margin)}
}

// suspicion is the ln odds at which a wave waits for more labels.
var suspicion = math.Log(20)

// showsLoss weighs the claim that the new version loses more than the margin of the defects.
//
// Levelling takes the labelled parts of a kind for a fair sample of it. They are not if the lab reports only defects, or
// labels a kind unevenly across its lines. So the labels must show some loss as they are, too.
func showsLoss(margin float64, sums ...sum) weighing {
	w := recallLoss.weigh(harmful, margin, sums...)
	if w.odds == 0 {
		return w
	}
	if counted := recallLoss.weighAt(asCounted, harmful, 0, sums).odds; counted < suspicion {
		w.odds = min(w.odds, counted)
	}
	return w
}

// suggestsLoss is showsLoss for a decision that can be undone. A class's margin is wide enough for leaning inspectors, and
// an allowance on all good parts would hide a rare one.
func suggestsLoss(margin float64, sums ...sum) weighing {
	for i := range sums {
		sums[i].lean = likelyLean * float64(one(sums[i].class == nil))
	}
	return showsLoss(margin, sums...)
}

// suggestsClassLoss is suggestsLoss for one class. All of a lab's wrong labels may name it, and the allowance for them can
// hide that a rare one is lost altogether. So it is left out where the labels, taken at their word, show a gross loss.
// unsure says that only this suggests one.
func suggestsClassLoss(margin float64, sums ...sum) (w weighing, unsure bool) {
	if w = suggestsLoss(margin, sums...); w.odds >= suspicion {
		return w, false
	}
	if plain := labelledLoss.weigh(harmful, margin, sums...); plain.odds >= suspicion && plain.harm() > grossLimit {
		return plain, true
	}
	return w, false
}

// rulesOutLoss weighs the claim that it loses less. Where a sum may be skewed, the labels must show that as they are, too.
func rulesOutLoss(margin float64, sums ...sum) weighing {
	w := recallLoss.weigh(harmless, margin, sums...)
	if slices.ContainsFunc(sums, func(s sum) bool { return s.skewed() }) {
		w.odds = min(w.odds, recallLoss.weighAt(asCounted, harmless, margin, sums).odds)
	}
	return w
}
