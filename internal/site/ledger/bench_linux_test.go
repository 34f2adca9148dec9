package ledger

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/internal/fleet"
	"kestrel/internal/pki"
	"kestrel/internal/plant/part"
)

func uuid(n int) string {
	h := sha256.Sum256([]byte(id(n)))
	return fmt.Sprintf("%x-%x-%x-%x-%x", h[:4], h[4:6], h[6:8], h[8:10], h[10:16])
}

// cost is what the process has used.
type cost struct{ cpu, read, written float64 }

func (p *plant) cost() cost {
	var u unix.Rusage
	p.check(unix.Getrusage(unix.RUSAGE_SELF, &u))
	return cost{float64(u.Utime.Nano() + u.Stime.Nano()), 512 * float64(u.Inblock), 512 * float64(u.Oublock)}
}

// BenchmarkCount measures an agent's work on a plant of 25 lines of 8 nodes, from the shipment to the saved index. Each
// round is a minute of production, in shipments of one second. Two more follow a start with nothing of the index in memory.
func BenchmarkCount(b *testing.B) {
	const lines, nodes, perBlock, seconds = 25, 8, 8, 60
	const perMinute = lines * nodes * perBlock * seconds
	for name, id := range map[string]func(int) string{"serial": func(n int) string { return fmt.Sprint("station-7-", n) }, "random": uuid} {
		b.Run(name, func(b *testing.B) {
			p := newPlant(b, 1, 1)
			a := p.agents[0]
			p.settle(a)
			var making time.Duration
			second, records := 0, make([]part.Record, perBlock)
			minute := func() {
				l := a.ledger
				run := must(l.receive(b.Context(), p.nodes[0].name, part.Shipment{})).Run
				for range seconds {
					for k := range lines * nodes {
						began, node := time.Now(), fleet.NodeID(fmt.Sprintf("p01/m%d/n%d", k/nodes, k%nodes))
						for i := range records {
							n := (second*perBlock+i)*nodes + k%nodes
							records[i] = verdict(n)
							records[i].ID, records[i].Reject, records[i].OtherReject = id(n), n%50 == 0, n%50 == 0
						}
						block := part.EncodeBlock(part.Header{Node: node, Boot: 1, Seq: uint64(second), Sealed: time.Now()}, records)
						making += time.Since(began)
						must(l.receive(b.Context(), pki.NodeName(node), part.Shipment{Run: run, Boot: 1, Blocks: [][]byte{block}, Complete: true}))
					}
					second++
				}
				p.check(l.withTurn(b.Context(), l.save))
			}
			before := p.cost()
			for b.Loop() {
				minute()
			}
			after, all := p.cost(), float64(b.N*perMinute)
			b.ReportMetric((after.cpu-before.cpu-float64(making))/all, "cpu-ns/record")
			b.ReportMetric((after.written-before.written)/all, "written-B/record")
			b.ReportMetric(float64(a.ledger.records.Size())/all, "log-B/record")

			a.stop()
			var size int64
			for _, path := range must(filepath.Glob(filepath.Join(a.dir, "index/*"))) {
				file := must(os.Open(path))
				size += must(file.Stat()).Size()
				p.check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
				p.check(file.Close())
			}
			b.ReportMetric(float64(size)/all, "index-B/record")
			p.start(a)
			p.settle(a)
			for _, which := range []string{"cold", "next"} {
				before, began := p.cost(), time.Now()
				minute()
				after := p.cost()
				b.ReportMetric(time.Since(began).Seconds(), which+"-s/minute")
				b.ReportMetric((after.read-before.read)/perMinute, which+"-read-B/record")
				b.ReportMetric((after.written-before.written)/perMinute, which+"-written-B/record")
			}
		})
	}
}

// BenchmarkLabels measures an agent's work on labels whose records have come, from the request to the saved index.
func BenchmarkLabels(b *testing.B) {
	const batch = 5000
	p := newPlant(b, 1, 1)
	a := p.agents[0]
	var cpu float64
	n := 0
	for ; b.Loop(); n += batch {
		p.judge(n, n+batch, at(time.Now()))
		p.trace(a, part.Query{Version: "v1"}) // flushes
		p.inTurn(a, func(l *Ledger) { p.check(l.save()) })
		before := p.cost()
		p.label(a, truth(n, n+batch))
		p.inTurn(a, func(l *Ledger) { p.check(l.save()) })
		cpu += p.cost().cpu - before.cpu
	}
	var index int64
	for _, path := range must(filepath.Glob(filepath.Join(a.dir, "index/*"))) {
		index += must(os.Stat(path)).Size()
	}
	b.ReportMetric(cpu/float64(n), "cpu-ns/label")
	b.ReportMetric(float64(a.ledger.labels.Size())/float64(n), "log-B/label")
	b.ReportMetric(float64(index)/float64(n), "index-B/labelled-part")
}
