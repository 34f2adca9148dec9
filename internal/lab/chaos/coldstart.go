package chaos

import (
	"errors"
	"slices"
	"strings"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/lab"
	"kestrel/internal/lab/check"
	"kestrel/internal/platform/clock"
)

// coldStartTime is how long a cut-off plant is left with only some of its machines. It outlasts the promise.
const coldStartTime = check.ColdStartLimit + loadMS*time.Millisecond + 500*time.Millisecond

// coldStart is a power cut from which a plant comes back without its link, without one agent or both, and perhaps
// without a node.
var coldStart = kind{
	name: "cold start", aims: []aim{aPlant}, Effect: check.Effect{Down: true}, begin: all((*lab.Lab).Kill), end: blow.startSome,
}

func (b blow) startSome() error {
	isAgent := func(name string) bool { return strings.Contains(name, "/site/") }
	nodes := slices.DeleteFunc(slices.Clone(b.names), isAgent)
	off := pick(b.random, [][]string{{b.target + "/site/1"}, {b.target + "/site/2"}, {b.target + "/site/1", b.target + "/site/2"}})
	if len(nodes) > 0 && b.dice%2 == 0 {
		off = append(off, pick(b.random, nodes))
	}
	back := slices.DeleteFunc(slices.Clone(b.names), func(name string) bool { return slices.Contains(off, name) })
	if err := b.Cut(b.ctx, b.target, lab.Both, b.style()); err != nil {
		return err
	}
	err := b.Start(b.ctx, back...)
	if err == nil {
		start := check.ColdStart{Plant: fleet.PlantID(b.target), Back: back, Whole: time.Duration(b.desk.whole.Load()), At: clock.Now(), Load: loadMS * time.Millisecond}
		if clock.Sleep(b.ctx, coldStartTime) {
			b.desk.record.add(check.Event{ColdStart: &start})
		}
		err = b.Start(b.ctx, b.names...)
	}
	return errors.Join(err, b.heal())
}
