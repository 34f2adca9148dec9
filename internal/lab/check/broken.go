package check

import (
	"slices"
	"strings"

	"kestrel/internal/health"
	"kestrel/internal/lab/traffic"
)

// AdmitsFailure reports whether the node refused the part because the name's load had failed.
func AdmitsFailure(a traffic.Attempt) bool {
	return strings.Contains(a.Error, health.LoadFailed.Words())
}

// checkBroken wants no verdict under a name that cannot load. A node must have failed on it, and changed product afterwards.
func (r *Record) checkBroken(f *Finding) {
	if len(r.broken) == 0 {
		return
	}
	for _, a := range r.broken {
		if a.Error == "" {
			f.breach("%s judged a part of %s with %s at %s, although no version of that name loads", a.Node, a.Model, a.Version, stamped(a.Sent))
		}
	}
	changeovers := 0
	if i := slices.IndexFunc(r.broken, AdmitsFailure); i >= 0 {
		failure := r.broken[i]
		for _, x := range r.runs[failure.Node.Line()] {
			if x.At > failure.Received && r.tracks[nodeTrack{failure.Node, x.Model}].judgedWithin(x.At, x.until) {
				changeovers++
			}
		}
	}
	f.count(changeovers, "changeovers beside a name that fails to load")
}
