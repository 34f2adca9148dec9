package rollout

import (
	"kestrel/internal/fleet"
	"kestrel/internal/platform/prose"
)

// unchanged reports whether the default waves leave the line out, because the version differs from the line's own only in
// other lines' thresholds. As a canary it would pass any change. A version that changes no line's threshold leaves none out.
func (l layout) unchanged(line fleet.LineID) bool { return l.spares(line) && l.changesALine() }

// changes reports whether the version may change verdicts on a line that the rollout could take.
func (l layout) changes(line fleet.LineID) bool { return !l.except.CoversLine(line) && !l.spares(line) }

func (l layout) spares(line fleet.LineID) bool {
	target := l.Target(l.trackOn(line))
	return l.rollout.DefaultWaves && target.Taken() && !l.HeldOn(line, target) &&
		l.Models[l.rollout.Version].Needs.Tuning.Spares(l.Models[target.Version].Needs.Tuning, line)
}

func (d *draft) sayUnchanged(r *Rollout) {
	if on := d.Fleet.Cover(d.layout(r).unchanged); len(on) > 0 {
		d.detail("the rollout leaves out %s, where %s would change no verdict", prose.Some(on), r.Version)
	}
}
