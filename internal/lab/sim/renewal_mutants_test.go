//go:build mutants

package sim

var renewalMutants = []mutant{
	{"a renewal is as old as its beacon", "hq/tracker/nodes.go", "t.beacons.date(r.Beacon), t.beacons.date(r.Counted)", "now, now"},
	{"a renewal dates only the nodes that it names", "hq/tracker/nodes.go", "for _, mark := range r.Marks {", "for mark := range marked {"},
	{"a report that has changed goes whole", "health/group.go", "[...]uint64{g.Digest, m.Boot, m.Seq, uint64(m.LoadMillis)}", "[...]uint64{m.Boot}"},
}
