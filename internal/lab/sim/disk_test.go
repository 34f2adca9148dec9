package sim

import (
	"maps"
	"slices"
	"time"

	"kestrel/internal/plan"
)

// disk is a machine's data folder, with the states that it has been in.
type disk[M any] struct {
	memory M
	past   []M
	models map[plan.Digest]bool
	// rewinds counts the times that it was replaced, the last of them at rewound.
	rewinds int
	rewound time.Duration
}

func (d *disk[M]) write(memory M) {
	d.past = append(d.past, d.memory)
	d.memory = memory
}

func (d *disk[M]) has(digest plan.Digest) bool { return d.models[digest] }

// rewind puts an old or an empty disk in the machine.
func (d *disk[M]) rewind(w *world) {
	if len(d.past) == 0 || w.chance(0.3) {
		d.empty(w)
		return
	}
	d.rewinds++
	d.rewound = w.now
	d.memory = pick(w, d.past[max(0, len(d.past)-6):])
}

func (d *disk[M]) empty(w *world) {
	d.rewinds++
	d.rewound = w.now
	var nothing M
	d.memory = nothing
	clear(d.models)
}

func (d *disk[M]) keep(models []plan.Model) {
	if len(models) > 0 {
		maps.DeleteFunc(d.models, func(digest plan.Digest, _ bool) bool {
			return !slices.ContainsFunc(models, func(m plan.Model) bool { return m.Digest == digest })
		})
	}
}

// syncTime is how long a write takes. It stays below the time after which the rules give a disk up for dead.
func (w *world) syncTime() time.Duration {
	if w.stormy && w.chance(0.2) {
		return w.between(0, 900*time.Millisecond)
	}
	return w.between(time.Millisecond, 10*time.Millisecond)
}

// download stands in for a transfer: it ends at the first of its steps at which some source has the model.
type download struct {
	item plan.Item
	runs int
}

func (d *download) want(p *process, item plan.Item, step func() (done bool)) {
	if item == d.item {
		return
	}
	d.item = item
	d.runs++
	run := d.runs
	var next func()
	next = func() {
		p.after(p.w.between(200*time.Millisecond, 2*time.Second), func() {
			if d.runs == run && item.Version != "" && !step() {
				next()
			}
		})
	}
	next()
}

func (p *process) canFetchFrom(source *process) bool {
	return source.up && source.pausedUntil <= p.w.now && p.reaches(source) && source.reaches(p)
}
