package check

import (
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"time"
	"unique"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/lab/tap"
	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// report is a node's report as it passed the tap.
type report struct {
	arrived         time.Duration
	beacon, counted health.Beacon
	serving, second unique.Handle[plan.Version]
}

func (r *Record) addMessage(m tap.Message) {
	var err error
	switch {
	case m.Path != rpc.PathExchange:
	case m.ToHQ:
		var exchange rpc.Exchange
		err = json.Unmarshal(m.Body, &exchange)
		for _, n := range r.transcript.Read(&exchange.Report) {
			r.addReport(m.Time, n)
		}
	case strings.HasPrefix(m.Head, "200"):
		var answer health.Confirmation
		err = json.Unmarshal(m.Body, &answer)
		if first, known := r.beacons[answer.Beacon]; answer.Beacon != 0 && (!known || m.Time < first) {
			r.beacons[answer.Beacon] = m.Time
		}
	}
	if err != nil {
		r.unreadable.breach("cannot read what %s sent at %s: %v", m.From, stamped(m.Time), err)
	}
}

func (r *Record) addReport(arrived time.Duration, n health.Node) {
	for id, node := range r.tracks {
		if id.node != n.ID {
			continue
		}
		track := n.Track(id.model)
		node.reports = append(node.reports, report{arrived, n.Beacon, n.Counted, unique.Make(track.Serving), unique.Make(track.Second)})
		for _, v := range n.Withdrawn {
			if _, said := node.renounced[v]; !said && r.releases[v].Name == id.model && track.Serving != v {
				node.renounced[v] = renunciation{n.Beacon, arrived, track.Parked()}
			}
		}
	}
}

// checkWaves holds the fourth promise: when a wave passed, HQ had a fresh report and fresh counts from every required node.
// A report is no older than the beacon that it names, and the tap has seen when that left HQ.
func (r *Record) checkWaves(t *timeline) Finding {
	f := Finding{Promise: "no wave passes without fresh health"}
	f.include(r.unreadable)
	required, waited := 0, 0
	for _, p := range t.passes {
		if p.number == 0 {
			f.breach("entry %d passed a wave of %s, which had no rollout", p.entry.Seq, p.entry.Version)
		}
		since, until := t.earliest[p.entry.Seq]-r.setup.MaxAge, t.latest[p.entry.Seq]
		for _, node := range r.tracks {
			if !r.requires(t, p.wave, node) {
				continue
			}
			required++
			silenced := func(x Fault) bool {
				return (x.Down || x.CutOff) && x.hits(fleet.Scope(node.ID)) && x.InForce < since && until < x.Ending
			}
			if slices.ContainsFunc(r.faults, silenced) || !r.reported(t, node, p, since, until) {
				f.breach("wave %d of %s passed by %s (entry %d) with no fresh report from %s", p.number, p.version, stamped(until), p.entry.Seq, node)
			}
		}
	}
	for _, w := range t.waves {
		if r.lostNodeDuring(t, w) {
			waited++
		}
	}
	f.count(len(t.passes), "passed waves")
	f.count(required, "reports of required nodes")
	f.note("%d waves in which a required node went silent", waited)
	return f
}

func (r *Record) requires(t *timeline, w wave, node *seen) bool {
	line := node.ID.Line()
	_, running := r.runThrough(node.model.On(line), r.lastUndisturbed(line, t.earliest[w.planned]), t.latest[w.planned])
	return node.model == r.releases[w.version].Name && slices.ContainsFunc(r.wavesSoFar(w), func(w Wave) bool {
		return w.On.Covers(string(line)) && !w.FallbackKeepers.Covers(string(line)) && (!w.Shadow || !node.OneSlot) && (running || w.Awaits == line)
	})
}

// lastUndisturbed returns the start of the last health_max_age before a time in which no fault kept HQ from hearing the line.
func (r *Record) lastUndisturbed(line fleet.LineID, before time.Duration) time.Duration {
	for _, x := range r.faults {
		if !x.Overloads && (x.hits("hq") || x.hits(fleet.Scope(line.Plant()))) && x.Began < before && x.Ended > before-r.setup.MaxAge {
			return r.lastUndisturbed(line, x.Began)
		}
	}
	return before - r.setup.MaxAge
}

func (r *Record) reported(t *timeline, node *seen, p pass, since, until time.Duration) bool {
	fresh := func(b health.Beacon) bool {
		left, known := r.beacons[b]
		return known && left >= since
	}
	// A hold puts a line in shadow, which a node with one slot cannot run. It must still be heard from.
	spared := node.OneSlot && r.heldAt(p, node.ID.Line())
	shows := func(x report) bool { return x.serving.Value() == p.version || x.second.Value() == p.version }
	// So must one whose cameras have changed to another product, and it must have shown the candidate before.
	if _, running := r.runThrough(node.model.On(node.ID.Line()), since-changeoverLimit, until); !running {
		spared = spared || slices.ContainsFunc(node.reports, func(x report) bool { return shows(x) && x.arrived >= t.earliest[p.planned] && x.arrived <= until })
	}
	spared = spared || r.keepsBaseline(node, p)
	return slices.ContainsFunc(node.reports, func(x report) bool {
		return x.arrived >= since && x.arrived <= until && fresh(x.beacon) && fresh(x.counted) && (spared || shows(x))
	})
}

// keepsBaseline reports whether the node's line is still in a shadow wave that only the first half of its two-slot nodes run,
// and the node is of the rest. Before a model's first rollout, no line has a baseline to keep.
func (r *Record) keepsBaseline(node *seen, p pass) bool {
	line := node.ID.Line()
	serves := func(w Wave) bool { return !w.Shadow && w.On.Covers(string(line)) }
	earlier := func(e *api.Entry) bool {
		return e.Seq < p.planned && (e.Action == api.ActionPass || e.Action == api.ActionRollback) && r.releases[e.Version].Name == node.model
	}
	if slices.ContainsFunc(r.wavesSoFar(p.wave), serves) || !slices.ContainsFunc(r.history, earlier) {
		return false
	}
	able, ahead := 0, 0
	for _, mate := range r.tracks {
		if mate.ID.Line() == line && mate.model == node.model && !mate.OneSlot {
			able++
			if mate.ID < node.ID {
				ahead++
			}
		}
	}
	return ahead >= max(1, able/2)
}

// heldAt reports whether a hold of the rollout stood on the line when the wave passed.
func (r *Record) heldAt(p pass, line fleet.LineID) bool {
	var since plan.Epoch
	var standing []plan.Hold
	alarms := map[plan.Hold]bool{}
	for _, e := range r.history {
		if e.Seq >= p.entry.Seq {
			break
		}
		if e.Action == api.ActionStart && e.Version == p.version {
			since = e.Epoch
		}
		for _, h := range e.Held {
			alarms[h] = e.Action == api.ActionHold
		}
		standing = slices.DeleteFunc(append(standing, e.Held...), func(h plan.Hold) bool { return slices.Contains(e.Lifted, h) })
	}
	return slices.ContainsFunc(standing, func(h plan.Hold) bool {
		// An alarm outlasts its rollout, and holds the files under any name.
		own := h.Version == p.version && h.Since == since
		return (own || alarms[h] && r.sameFiles(h.Version, p.version)) && h.Scope.Covers(string(line))
	})
}

func (r *Record) sameFiles(a, b plan.Version) bool {
	return r.releases[a].Name == r.releases[b].Name && reflect.DeepEqual(r.releases[a].Model, r.releases[b].Model)
}

// lostNodeDuring reports whether a fault silenced one of the wave's required nodes for so long that the wave had to wait.
func (r *Record) lostNodeDuring(t *timeline, w wave) bool {
	at := func(epoch plan.Epoch) time.Duration {
		if i := slices.IndexFunc(r.history, func(e *api.Entry) bool { return e.Epoch == epoch }); i >= 0 {
			return t.latest[r.history[i].Seq]
		}
		return forever
	}
	from, to := at(w.from), at(w.to)
	return slices.ContainsFunc(r.faults, func(x Fault) bool {
		return (x.Down || x.CutOff) && max(from, x.InForce+r.setup.MaxAge) < min(to, x.Ending) &&
			slices.ContainsFunc(x.Targets, func(name string) bool {
				node := r.tracks[nodeTrack{fleet.NodeID(name), r.releases[w.version].Name}]
				return node != nil && r.requires(t, w, node)
			})
	})
}
