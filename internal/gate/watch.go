package gate

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// Alarm is a plant's finding that it must act without HQ.
type Alarm struct {
	// Kind is plan.Tripwire or plan.CountsRollback.
	Kind plan.LocalKind
	// Line is the line whose counts raised the alarm, or empty for the plant as a whole.
	Line fleet.LineID
	// Reason gives the evidence in plain words. It holds only counts.
	Reason string
}

func lineAlarm(kind plan.LocalKind, line fleet.LineID, finding string) *Alarm {
	return &Alarm{Kind: kind, Line: line, Reason: fmt.Sprintf("in %s, the new version %s", line, finding)}
}

func plantAlarm(kind plan.LocalKind, plant fleet.PlantID, finding string) *Alarm {
	return &Alarm{Kind: kind, Reason: fmt.Sprintf("in %s, the new version %s", plant, finding)}
}

// Watch follows one release against its predecessor in one plant, for a loss of defects that cumulative counts would be
// slow to show. It sorts parts by their time of production, so they may come in any order and at any delay. It can be
// saved as JSON. The zero value is ready. It is not safe for concurrent use.
type Watch struct {
	lines map[fleet.LineID]*history
	// plant is derived from the lines.
	plant history
}

func (w *Watch) line(id fleet.LineID) *history {
	h := w.lines[id]
	if h == nil {
		if w.lines == nil {
			w.lines = map[fleet.LineID]*history{}
		}
		h = &history{}
		w.lines[id] = h
	}
	return h
}

func split(at time.Time) (block, millis int64) {
	since := max(0, at.UnixMilli())
	return since / blockMillis, since % blockMillis
}

// Judge takes so many like parts, judged at the given time. Give it each part once.
func (w *Watch) Judge(line fleet.LineID, p Part, at time.Time, parts int64) {
	c, scored := p.cell()
	if !scored || c > neither {
		return
	}
	number, millis := split(at)
	h := w.line(line)
	b := h.block(number)
	b.parts, b.first, b.last, b.fresh = b.parts+parts, min(b.first, millis), max(b.last, millis), false
	if c != neither {
		b.cells[c].Judged += parts
		h.total.Cells()[c].Judged += parts
	}
}

// Label takes a part's label once, after the part and with the same time.
func (w *Watch) Label(line fleet.LineID, p Part, at time.Time, defective bool) {
	c, scored := p.cell()
	if !scored || c >= neither {
		return
	}
	number, millis := split(at)
	h := w.line(line)
	i, kept := h.search(number)
	if !kept {
		return
	}
	b := h.blocks[i]
	h.total.Cells()[c].Labelled++
	b.cells[c].Labelled++
	if b.fresh = false; defective {
		b.cells[c].Defective++
		if c != both {
			b.defects[c] = append(b.defects[c], millis)
		}
	}
	h.doubted = h.doubted || b.cells[onlyIncumbent].Defective > 0
}

// Loss returns a plan.CountsRollback alarm if the labels since the last call have shown that the release loses defects.
func (w *Watch) Loss() *Alarm {
	var doubted []fleet.LineID
	for id, h := range w.lines {
		if h.doubted {
			doubted, h.doubted = append(doubted, id), false
		}
	}
	if len(doubted) == 0 {
		return nil
	}
	w.refresh()
	slices.Sort(doubted)
	for _, id := range doubted {
		if finding := w.lines[id].loss(); finding != "" {
			return lineAlarm(plan.CountsRollback, id, finding)
		}
	}
	if finding := w.plant.loss(); finding != "" {
		return plantAlarm(plan.CountsRollback, doubted[0].Plant(), finding)
	}
	return nil
}

// refresh places the bets of the blocks that have changed, on the lines and then for the plant.
func (w *Watch) refresh() {
	changed := map[int64]bool{}
	w.plant.total = health.Counts{}
	for _, h := range w.lines {
		w.plant.total.Add(&h.total)
		for _, b := range h.blocks {
			if !b.fresh {
				b.findRuns()
				b.refresh(&h.total)
				changed[b.number] = true
			}
		}
	}
	for _, number := range slices.Sorted(maps.Keys(changed)) {
		var sum health.Counts
		for _, h := range w.lines {
			if i, found := h.search(number); found {
				sum.Add(h.blocks[i].counts())
			}
		}
		b := w.plant.block(number)
		b.parts, b.cells = paired(&sum), [...]health.Cell{sum.Both, sum.OnlyIncumbent, sum.OnlyCandidate}
		b.refresh(&w.plant.total)
	}
}

// Forget drops all but about a day of production. Call it now and then.
func (w *Watch) Forget(now time.Time) {
	present, _ := split(now)
	for _, h := range w.lines {
		h.forget(present)
	}
	w.plant.forget(present)
}

// saved lists the numbers of a block that are not derived from others. The times of its defects follow them.
func (b *block) saved() []*int64 {
	fields := append(make([]*int64, 0, 13), &b.number, &b.parts, &b.first, &b.last)
	for i := range b.cells {
		fields = append(fields, &b.cells[i].Judged, &b.cells[i].Labelled, &b.cells[i].Defective)
	}
	return fields
}

// MarshalJSON writes a bare list of numbers for each line, since a large plant has 30,000 blocks.
func (w *Watch) MarshalJSON() ([]byte, error) {
	lines := map[fleet.LineID][]int64{}
	for id, h := range w.lines {
		var numbers []int64
		for _, b := range h.blocks {
			for _, field := range b.saved() {
				numbers = append(numbers, *field)
			}
			numbers = append(append(numbers, b.defects[onlyIncumbent]...), b.defects[onlyCandidate]...)
		}
		lines[id] = numbers
	}
	return json.Marshal(lines)
}

var errCutShort = errors.New("a saved watch is cut short")

// UnmarshalJSON implements json.Unmarshaler.
func (w *Watch) UnmarshalJSON(data []byte) error {
	var lines map[fleet.LineID][]int64
	if err := json.Unmarshal(data, &lines); err != nil {
		return err
	}
	*w = Watch{}
	for id, numbers := range lines {
		h := w.line(id)
		for h.doubted = true; len(numbers) > 0; {
			b := &block{}
			for _, field := range b.saved() {
				if len(numbers) == 0 {
					return errCutShort
				}
				*field, numbers = numbers[0], numbers[1:]
			}
			for _, c := range [...]cell{onlyIncumbent, onlyCandidate} {
				n := b.cells[c].Defective
				if n < 0 || n > int64(len(numbers)) {
					return errCutShort
				}
				b.defects[c], numbers = slices.Clone(numbers[:n]), numbers[n:]
			}
			h.blocks = append(h.blocks, b)
			h.total.Add(b.counts())
		}
	}
	return nil
}
