package check

import "slices"

// checkStandIns wants a mark on each pass of a frame that the node's version could not read. It is the node's version if
// that judged the parts before, meanwhile and afterwards.
func (r *Record) checkStandIns(f *Finding) {
	passes := 0
	for _, a := range r.standIns {
		node := r.tracks[nodeTrack{a.Node, a.Model}]
		from, to := len(node.between(0, a.Sent))-1, len(node.between(0, a.Received))
		other := func(v judged) bool { return v.version.Value() != a.Unreadable }
		if a.Reject || from < 0 || to >= len(node.verdicts) || slices.ContainsFunc(node.verdicts[from:to+1], other) {
			continue
		}
		if passes++; !a.Reinspect {
			f.breach("%s passed a frame that %s could not read at %s, without a mark", node, a.Unreadable, stamped(a.Sent))
		}
	}
	if len(r.standIns) > 0 {
		f.count(passes, "passes by stand-ins")
	}
}
