package gate

import (
	"maps"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/plan"
)

// dayOfWindows is the stretch of production in which a line needs a batch of labels to count as labelled.
const dayOfWindows = 144

// VersionTally returns a plant's totals of one version, from the watches on its rollouts and on the time after them.
// It is the sum of tallies that have each moved in whole batches, so it may leave the plant.
func VersionTally(plant fleet.PlantID, v plan.Version, watches ...*Watch) health.Tally {
	sum := health.Tally{Key: health.Key{Scope: fleet.Scope(plant), Version: v}}
	for _, w := range watches {
		w.release()
		for _, number := range slices.Sorted(maps.Keys(w.Waves)) {
			sum.Add(&w.Waves[number].Plant.Out, 1)
		}
		if w.Waves[0] != nil {
			sum.Labelled, sum.Unclear = w.Doubts.Labelled, w.Doubts.Unclear
		}
	}
	return sum
}

// labelledLines returns the lines with a batch of labels on the rejects of compared versions, in the last day of production.
// Labels in a window that counts for nothing are left out.
func (w *Watch) labelledLines() (lines []fleet.LineID) {
	day := w.Windows[max(0, len(w.Windows)-dayOfWindows):]
	for i, line := range w.Lines {
		var labels int64
		for j := len(day) - 1; j >= 0 && labels < health.Batch; j-- {
			if i < len(day[j].Lines) && day[j].Lines[i].compared() {
				labels += day[j].Lines[i].Compared
			}
		}
		if labels >= health.Batch {
			lines = append(lines, line)
		}
	}
	slices.Sort(lines)
	return lines
}

// unclearLines returns the lines on which only the allowance for wrong labels keeps a loss from being proven, there or in
// the plant, and those on which a batch of lost defects waits for the views of a node.
func (w *Watch) unclearLines(p *progress) (lines []fleet.LineID) {
	for i := range p.Lines {
		line := &p.Lines[i]
		if !w.Terms.line(i).Left && (line.Own.Detector.unclear(lineLevel) || p.Plant.Detector.unclear(plantLevel) || line.Unviewed >= health.Batch) {
			lines = append(lines, w.Lines[i])
		}
	}
	slices.Sort(lines)
	return lines
}
