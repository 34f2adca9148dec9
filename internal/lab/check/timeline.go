package check

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

const forever = time.Duration(math.MaxInt64 / 2)

// timeline is what HQ's history means for each version.
type timeline struct {
	waves     []wave
	passes    []pass
	promoted  map[plan.Version]plan.Epoch
	withdrawn map[plan.Version]*api.Entry
	// refused has, by a call's id, the last entry that lifted its suspensions.
	refused map[string]*api.Entry
	// earliest and latest bound when each entry was committed, by what the operators saw. Leaders' clocks may be wrong.
	earliest, latest map[uint64]time.Duration
}

// wave is a rollout's stay in one wave, from an epoch up to another.
type wave struct {
	version  plan.Version
	number   int
	from, to plan.Epoch
	// planned is the entry that chose the rollout's required lines.
	planned uint64
	// leftOut counts the file's first waves that HQ has dropped, since their lines made another product. number includes them.
	leftOut int
}

type pass struct {
	wave
	entry *api.Entry
}

func (r *Record) timeline() *timeline {
	t := &timeline{promoted: map[plan.Version]plan.Epoch{r.setup.First: 1}, withdrawn: map[plan.Version]*api.Entry{}, refused: map[string]*api.Entry{}}
	for _, v := range r.setup.Firsts {
		t.promoted[v] = 1
	}
	running := map[plan.Version]wave{}
	end := func(v plan.Version, at plan.Epoch) {
		if w, ok := running[v]; ok {
			w.to = at
			t.waves = append(t.waves, w)
			delete(running, v)
		}
	}
	for _, e := range r.history {
		switch w := running[e.Version]; e.Action {
		case api.ActionStart:
			running[e.Version] = wave{version: e.Version, number: 1, from: e.Epoch, planned: e.Seq}
		case api.ActionPlanWaves:
			running[e.Version] = wave{version: e.Version, from: e.Epoch, planned: e.Seq}
		case api.ActionPass:
			if strings.HasPrefix(e.Summary, fmt.Sprintf("wave %d of %s began", w.number-w.leftOut, e.Version)) {
				continue // it has waited for an approval, and nothing has passed
			}
			// A rollout that has waited for its product begins its first wave with such an entry.
			if w.number > 0 || w.planned == 0 {
				t.passes = append(t.passes, pass{w, e})
			} else {
				w.leftOut = max(0, slices.IndexFunc(r.releases[e.Version].Waves, func(first Wave) bool { return strings.HasSuffix(e.Summary, ", on "+string(first.On)) }))
				w.number = w.leftOut
			}
			if end(e.Version, e.Epoch); w.number < len(r.releases[e.Version].Waves) {
				running[e.Version] = wave{version: e.Version, number: w.number + 1, from: e.Epoch, planned: w.planned, leftOut: w.leftOut}
			} else if t.promoted[e.Version] == 0 {
				t.promoted[e.Version] = e.Epoch
			}
		case api.ActionRefuse, api.ActionLift:
			t.refused[e.Reason] = e
		case api.ActionCancel:
			end(e.Version, e.Epoch)
		case api.ActionRollback:
			for _, v := range append([]plan.Version{e.Version}, e.Versions...) {
				t.withdrawn[v] = e
			}
			for v := range running {
				if e.IsAbout(v) || strings.Contains(strings.Join(e.Details, "\n"), "cancelled the rollout of "+string(v)+",") {
					end(v, e.Epoch)
				}
			}
		default:
		}
	}
	for _, v := range slices.Collect(maps.Keys(running)) {
		end(v, math.MaxUint64)
	}
	t.date(r)
	return t
}

func (t *timeline) date(r *Record) {
	t.earliest, t.latest = map[uint64]time.Duration{}, map[uint64]time.Duration{}
	made := r.entriesByReason()
	for _, c := range r.calls {
		seq := c.Seq
		if e := made[c.ID]; e != nil && c.Outcome == Changed {
			seq = e.Seq
		}
		if old, known := t.latest[seq]; seq > 0 && (!known || c.Received < old) {
			t.latest[seq] = c.Received
		}
		t.earliest[seq+1] = max(t.earliest[seq+1], c.Sent)
	}
	delete(t.earliest, 1)
	for _, e := range r.history {
		t.earliest[e.Seq] = max(t.earliest[e.Seq], t.earliest[e.Seq-1])
	}
	next := forever
	for _, e := range slices.Backward(r.history) {
		if at, known := t.latest[e.Seq]; known {
			next = min(next, at)
		}
		t.latest[e.Seq] = next
	}
}

func (r *Record) entriesByReason() map[string]*api.Entry {
	made := map[string]*api.Entry{}
	for _, e := range r.history {
		if !isRefusal(e) {
			made[e.Reason] = e
		}
	}
	return made
}

// isRefusal reports whether the entry only lifts suspensions. It has the reason of a call that changed nothing.
func isRefusal(e *api.Entry) bool { return e.Action == api.ActionRefuse || e.Action == api.ActionLift }

// isCandidate reports whether a rollout had the version give the line's verdicts at the epoch.
func (r *Record) isCandidate(t *timeline, v plan.Version, line fleet.LineID, at plan.Epoch) bool {
	return slices.ContainsFunc(t.waves, func(w wave) bool {
		return w.version == v && w.from <= at && at < w.to &&
			slices.ContainsFunc(r.wavesSoFar(w), func(w Wave) bool { return !w.Shadow && w.On.Covers(string(line)) })
	})
}

func (r *Record) wavesSoFar(w wave) []Wave {
	all := r.releases[w.version].Waves
	return all[:min(w.number, len(all))]
}

func (t *timeline) isWithdrawn(v plan.Version, at plan.Epoch) bool {
	return t.withdrawn[v] != nil && t.withdrawn[v].Epoch <= at
}

func (t *timeline) isGood(v plan.Version, at plan.Epoch) bool {
	return t.promoted[v] != 0 && t.promoted[v] <= at && !t.isWithdrawn(v, at)
}
