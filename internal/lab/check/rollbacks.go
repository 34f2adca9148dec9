package check

import (
	"slices"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
)

// checkRollbacks holds the third promise: connected nodes reach a rollback in time, and a plant that is cut off goes on
// inspecting, on last-known-good. checkLines sees to it that none of its parts goes unjudged.
func (r *Record) checkRollbacks(t *timeline) Finding {
	f := Finding{Promise: "rollbacks arrive, and cut-off plants go on"}
	var times []time.Duration
	for _, node := range r.tracks {
		plant := fleet.Scope(node.ID.Plant())
		last := map[plan.Version]time.Duration{}
		for _, v := range node.verdicts {
			last[v.version.Value()] = v.sent
		}
		reach := func(v plan.Version, asked, acknowledged time.Duration, hinders func(Fault) bool) {
			if acknowledged == forever || last[v] < asked-time.Second {
				return // nobody saw it committed, or the node had left it before
			}
			took := r.undisturbed(acknowledged, last[v], hinders)
			if len(node.between(last[v]+1, forever)) > 0 {
				times = append(times, took)
			}
			if took > r.setup.RollbackLimit {
				f.breach("%s still served %s at %s, connected for %v since its rollback", node, v, stamped(last[v]), took.Round(time.Second))
			}
		}
		for v, e := range t.withdrawn {
			// A stop order takes a version out of service as soon as it is asked for, which can be an election before its commit.
			asked := t.latest[e.Seq]
			if i := slices.IndexFunc(r.calls, func(c Call) bool { return c.ID == e.Reason }); i >= 0 {
				asked = min(asked, r.calls[i].Sent)
			}
			reach(v, asked, t.latest[e.Seq], func(x Fault) bool { return x.hits(plant) || x.hits("hq") })
		}
		for _, c := range r.calls {
			if c.Action == LocalRollback && c.Outcome == Changed && fleet.Scope(c.Plant) == plant {
				for _, v := range c.named() {
					reach(v, c.Sent, c.Received, func(x Fault) bool { return x.hits(plant) && !x.CutOff })
				}
			}
		}
	}
	f.count(len(times), "nodes rolled back")
	f.note("the slowest in %v of connected time", slices.Max(append(times, 0)).Round(time.Millisecond))
	f.count(r.checkCutOff(&f, t), "verdicts in cut-off plants")
	r.checkColdStarts(&f, t)
	r.checkOrders(&f)
	return f
}

// undisturbed returns how much of the time between from and to was free of the faults that hinder.
func (r *Record) undisturbed(from, to time.Duration, hinders func(Fault) bool) (free time.Duration) {
	for from < to {
		next, hindered := to, false
		for _, x := range r.faults {
			switch {
			case x.Ended <= from || x.Began >= next || x.Overloads || !hinders(x):
			case x.Began <= from:
				next, hindered = min(next, x.Ended), true
			default:
				next = x.Began
			}
		}
		if !hindered {
			free += next - from
		}
		from = next
	}
	return free
}

// checkCutOff finds a candidate's verdict that is given without a warning after the plant's word from HQ has expired.
func (r *Record) checkCutOff(f *Finding, t *timeline) (verdicts int) {
	for _, x := range r.faults {
		for _, node := range r.tracks {
			if !x.CutOff || !x.hits(fleet.Scope(node.ID)) {
				continue
			}
			during := node.between(x.InForce, x.Ending)
			verdicts += len(during)
			i := slices.IndexFunc(during, func(v judged) bool {
				return v.sent > x.InForce+r.setup.MaxAge && v.received < x.Ending && !v.reinspect && !t.isGood(v.version.Value(), v.epoch)
			})
			if i >= 0 {
				v := during[i]
				f.breach("%s served the candidate %s at %s, %v into a fault (%s) that cut it off", node, v.version.Value(), stamped(v.sent), (v.sent - x.InForce).Round(time.Millisecond), x.Kind)
			}
		}
	}
	return verdicts
}
