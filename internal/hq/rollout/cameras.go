package rollout

import "kestrel/internal/fleet"

// needViewsLevel keeps a line's views from a replica that would drop them.
func (d *draft) needViewsLevel(next *fleet.File) {
	for line := range next.Lines(fleet.Everything) {
		if line.Cameras.HasViews() {
			d.needLevel(1, "the setting views of a line's cameras")
			return
		}
	}
}
