package check

import (
	"fmt"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/lab/traffic"
	"kestrel/internal/plant/part"
)

// Acknowledged returns the labels that a plant's agents have acknowledged so far.
func (r *Record) Acknowledged(plant fleet.PlantID) []traffic.Label {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clip(r.labels[plant])
}

// Stores returns an error unless each of the wanted labels is among those stored, as it was sent.
func Stores(stored []part.Label, wanted []traffic.Label) error {
	have := make(map[traffic.Label]bool, len(stored))
	for _, label := range stored {
		have[traffic.Label{Part: label.Part, Line: label.Line, Defective: label.Defective}] = true
	}
	missing := slices.DeleteFunc(slices.Clone(wanted), func(l traffic.Label) bool { return have[l] })
	if len(missing) > 0 {
		return fmt.Errorf("lacks %d of %d acknowledged labels, the first for part %s", len(missing), len(wanted), missing[0].Part)
	}
	return nil
}

// Stored takes the labels on an agent's disk at the end, when it has had time to copy them all.
func (r *Record) Stored(agent string, plant fleet.PlantID, stored []part.Label) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.labelsFound += len(r.labels[plant])
	if err := Stores(stored, r.labels[plant]); err != nil {
		r.lostLabels.breach("%s %v", agent, err)
	}
}

func (r *Record) checkLabels() Finding {
	f := Finding{Promise: "no acknowledged label is lost"}
	f.include(r.lostLabels)
	f.count(r.labelsFound, "copies looked up on the agents' disks")
	return f
}
