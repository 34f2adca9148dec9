package check

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
)

// ColdStartLimit is the promised time, apart from the load, in which a cut-off plant judges again after a power cut.
const ColdStartLimit = 15 * time.Second

// checkColdStarts makes sure that each line with a node back judges again in time, and on a good version.
func (r *Record) checkColdStarts(f *Finding, t *timeline) {
	times := []time.Duration{0}
	for _, c := range r.coldStarts {
		deadline := c.At + ColdStartLimit + c.Load
		if r.faultsDuring(c, deadline) > 1 {
			continue
		}
		for _, line := range r.setup.Lines {
			if !slices.ContainsFunc(c.Back, fleet.Scope(line.ID).Covers) {
				continue
			}
			for _, model := range line.Names() {
				if _, running := r.runThrough(model.On(line.ID), c.At, deadline); !running {
					continue
				}
				switch first, track := r.firstVerdict(line, model, c.At, deadline), named(line.ID, model); {
				case first == nil:
					f.breach("%s judged nothing within %v of its cold start at %s", track, deadline-c.At, stamped(c.At))
				case !t.isGood(first.version.Value(), first.epoch):
					f.breach("%s began its cold start at %s on %s, which was not good", track, stamped(c.At), first.version.Value())
				default:
					times = append(times, first.sent-c.At)
				}
			}
		}
	}
	f.count(len(times)-1, "tracks started cold")
	f.note("the slowest in %v", slices.Max(times).Round(time.Millisecond))
}

// firstVerdict returns a track's first between the times, or nil.
func (r *Record) firstVerdict(line fleet.Line, model fleet.ModelName, from, to time.Duration) (first *judged) {
	for _, node := range line.Nodes {
		if in := r.tracks[nodeTrack{node.ID, model}].between(from, to); len(in) > 0 && (first == nil || in[0].sent < first.sent) {
			first = &in[0]
		}
	}
	return first
}

// faultsDuring counts the faults within the plant that bear on the cold start, with its own.
func (r *Record) faultsDuring(c ColdStart, deadline time.Duration) (n int) {
	for _, x := range r.faults {
		lasts := x.Ended > c.At || x.Lossy && x.Ended > c.Whole
		if x.hits(fleet.Scope(c.Plant)) && !x.CutOff && !x.Overloads && x.Began < deadline && lasts {
			n++
		}
	}
	return n
}
