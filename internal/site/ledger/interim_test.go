package ledger

import (
	"crypto/sha256"
	"testing"
	"time"

	"kestrel/internal/plant/part"
	"kestrel/internal/platform/clock"
)

func TestAPlantThatCountsAgainStillStopsABadVersion(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ loses, dated, mayLackViews, stops bool }{
		"a loss, with bare ids":                    {loses: true, stops: true},
		"a loss, with times":                       {loses: true, dated: true, stops: true},
		"an equal version":                         {},
		"parts that an earlier view may have seen": {loses: true, mayLackViews: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, a, _ := plantWithAPast(t, false)
			a.stop()
			p.check(removeIndex(a.dir))
			l, _ := p.byHand(a)
			l.catchUp(t.Context())
			if !c.mayLackViews {
				l.interim.since = 0
			}
			labels := p.shipDefects(l, c.loses, c.dated)
			advance := func() { p.check(l.interim.advance(l.Ledger, p.plan, l.limits())) }
			if !c.mayLackViews {
				advance = func() { p.check(l.maintain(t.Context())) }
			}
			advance()
			if queue := must(l.Queue(t.Context(), part.QueueQuery{Limit: 10})); c.stops && len(queue.Parts) == 0 || len(l.alarms.raised) > 0 {
				t.Fatalf("before any label the queue has %d parts, and the decisions are %v", len(queue.Parts), l.alarms.raised)
			}
			labels, _, err := l.place(labels, nil, clock.Now(), true)
			p.check(err)
			p.check(l.admitLabels(labels))
			advance()
			if stopped := len(l.alarms.raised) > 0; stopped != c.stops || l.Tallies() != nil {
				t.Errorf("the decisions are %v, and HQ gets %d tallies", l.alarms.raised, len(l.Tallies()))
			}
			p.finish(a, l)
			p.expect(15_300, 150+int64(len(labels))/10*10, 15+int64(len(labels))/10*10, a)
		})
	}
}

// shipDefects gives the ledger 15,000 new parts in shadow, and returns the defects' labels. A loss misses half of those.
func (p *plant) shipDefects(l *puller, loses, dated bool) (labels []part.Entry) {
	n, now := p.nodes[0], time.Now().Truncate(time.Millisecond)
	s := part.Shipment{Run: l.run, Boot: 7, Sent: now, Uptime: time.Hour}
	for seq := range 30 {
		var records []part.Record
		for i := range 500 {
			r := verdict(1000 + 500*seq + i)
			draw := sha256.Sum256([]byte(r.ID))
			r.Time = now.Add(time.Duration(500*seq+i-20_000) * time.Millisecond)
			r.OtherReject = draw[0] < 8
			r.Reject = r.OtherReject && (!loses || draw[1] < 128)
			if r.OtherReject {
				labels = append(labels, part.Entry{Label: part.Label{Part: r.ID, Line: "l01", Defective: true, Received: now.UnixMilli()}})
			}
			if r.OtherReject && dated {
				labels[len(labels)-1].Judged = r.Time
			}
			inShadow(0, &r)
			records = append(records, r)
		}
		s.Blocks = append(s.Blocks, part.EncodeBlock(part.Header{Node: n.node(), Boot: s.Boot, Seq: uint64(seq), Sealed: now, Uptime: s.Uptime}, records))
	}
	s.Sent, s.Uptime = time.Now(), s.Uptime+time.Since(now)
	must(l.receive(p.Context(), n.name, s))
	return labels
}
