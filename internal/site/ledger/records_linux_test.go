package ledger

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/site/ledger/archive"
	"kestrel/internal/site/ledger/coverage"
	"kestrel/internal/site/ledger/index"
)

var (
	benchRecords = flag.Int("records", 5_000_000, "how many records BenchmarkRecords stores")
	benchUUIDs   = flag.Bool("uuids", false, "give every line of BenchmarkRecords random UUIDs")
	benchKept    = flag.String("kept", "", "a `folder` in which BenchmarkRecords keeps its records for the next run, on the disk of TMPDIR")
)

// factory makes the records of the largest plant: 2,000 parts a second on 25 lines of 8 nodes. Line n makes 1/n as many as
// the first. Ids are random UUIDs, serial numbers and GS1 codes with a random serial, line by line in turn. Each day has its own
// version, which the one before checks for four hours. Scores are random, and one part in 50 is rejected.
type factory struct {
	random *rand.Rand
	round  int
	made   [factoryLines]int
}

const (
	factoryLines = 25
	factoryNodes = 8
	// factoryRound is how often a node makes a block.
	factoryRound = 3 * time.Second
	// These are in parts a second.
	factoryRate   = 2000
	firstLineRate = 524.1
)

func newFactory() *factory { return &factory{random: rand.New(rand.NewPCG(1, 2))} }

func (f *factory) elapsed() time.Duration { return time.Duration(f.round) * factoryRound }

func (f *factory) parts() (n int) {
	for _, made := range f.made {
		n += made
	}
	return n
}

func (f *factory) id(line int) string {
	switch {
	case line%3 == 0 || *benchUUIDs:
		h := hex.EncodeToString(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, 16), f.random.Uint64()), f.random.Uint64()))
		return h[:8] + "-" + h[8:12] + "-4" + h[13:16] + "-" + h[16:20] + "-" + h[20:]
	case line%3 == 1:
		return "AX" + strconv.Itoa(line) + "-2026-" + strconv.Itoa(1e9+f.made[line])
	}
	return "010401234500001" + strconv.Itoa(line%10) + "10L" + strconv.Itoa(f.made[line]/5000) + "\x1d21" + strconv.FormatUint(f.random.Uint64()>>12, 36)
}

// blocks returns the next block of each node.
func (f *factory) blocks() (blocks [][]byte) {
	began, days := shift.Add(f.elapsed()), int(f.elapsed()/day)
	record := part.Record{Epoch: plan.Epoch(10 + days), Version: plan.Version(fmt.Sprint("day", days)), Scored: true}
	if f.elapsed()%day < 4*time.Hour {
		record.Other, record.Candidate, record.Rollout, record.Wave = plan.Version(fmt.Sprint("day", days-1)), part.VerdictSide, record.Epoch, 1
	}
	var records []part.Record
	for k := range factoryLines * factoryNodes {
		line := k / factoryNodes
		n := int(firstLineRate*factoryRound.Seconds()/factoryNodes/float64(line+1) + f.random.Float64())
		records = records[:0]
		for i := range n {
			record.ID, record.Score = f.id(line), f.random.Float32()
			record.Time = began.Add(time.Duration((float64(i) + f.random.Float64()) / float64(n) * float64(factoryRound)))
			record.Reject, record.OtherReject = record.Score > 0.98, record.Other != "" && record.Score > 0.979
			records = append(records, record)
			f.made[line]++
		}
		node := fleet.NodeID(fmt.Sprintf("p01/l%02d/m%d", line+1, k%factoryNodes))
		h := part.Header{Node: node, Boot: uint64(k+1) * 0x9e3779b97f4a7c15, Seq: uint64(f.round), Sealed: began.Add(factoryRound), Uptime: f.elapsed() + factoryRound}
		blocks = append(blocks, part.EncodeBlock(h, records))
	}
	f.round++
	return blocks
}

// generate has the agent seal and merge records as it does in production, on a running time that follows theirs.
func (p *plant) generate(a *machine) {
	for f := newFactory(); f.parts() < *benchRecords; {
		p.inTurn(a, func(l *Ledger) {
			for range 100 {
				for _, block := range f.blocks() {
					p.check(l.records.Append(block))
				}
				l.state.Age += factoryRound
			}
		})
		for len(slices.DeleteFunc(a.ledger.records.Files(), archive.File.Sealed)) > 50 {
			time.Sleep(10 * time.Millisecond)
		}
	}
	p.check(a.ledger.sealAll(p.Context()))
}

// linkRecords reports whether there were any.
func (p *plant) linkRecords(from, to string) bool {
	paths := must(filepath.Glob(filepath.Join(from, "*.v1")))
	for _, path := range paths {
		p.check(errors.Join(os.MkdirAll(to, 0o700), os.Link(path, filepath.Join(to, filepath.Base(path)))))
	}
	return len(paths) > 0
}

// fill gives an agent records as if it had counted them long ago, and its index had forgotten them. It returns their span.
func (p *plant) fill(a *machine) (span time.Duration) {
	p.setPlan(func(next *plan.Plan) {
		next.Site.Retention = 90 * day
		for line := 2; line <= factoryLines; line++ {
			next.Lines = append(next.Lines, plan.Line{Line: fleet.Line{ID: fleet.LineID(fmt.Sprintf("p01/l%02d", line))}})
		}
	})
	p.wipe(a)
	own := filepath.Join(a.dir, recordsName)
	kept := *benchKept != "" && p.linkRecords(*benchKept, own)
	p.start(a)
	if !kept {
		p.generate(a)
	}
	a.ledger.sealing.Lock()
	p.Cleanup(a.ledger.sealing.Unlock)
	if !kept && *benchKept != "" {
		p.linkRecords(own, *benchKept)
	}
	p.inTurn(a, func(l *Ledger) {
		l.state.Records = seglog.Position{}
		p.check(l.takeStock(p.Context()))
		for node, boots := range l.state.Stored {
			for _, boot := range boots {
				last := boot.Runs[0].Last
				l.history.Starts[boot.ID] = last.Sealed.Add(-last.Uptime)
				if node != p.nodes[0].node() {
					span = last.Uptime
				}
			}
		}
		l.history.noteVersion("day0", lifetime{})
		l.state.Counted.Merge(l.state.Stored)
		l.state.Forgotten = l.state.Age + day
	})
	return span
}

// samples returns parts from random times, each once.
func (p *plant) samples(a *machine, span time.Duration, n int) (labels []part.Label) {
	q := archive.Query{Clocks: func(fleet.NodeID, uint64, coverage.Point) part.ClockError { return part.ClockError{} }}
	for range n {
		at := shift.Add(rand.N(span))
		q.Any = append(q.Any, archive.Want{From: at, To: at})
	}
	p.check(archive.Search(p.Context(), a.ledger.records.Snapshot(), q, func(entries []seglog.Entry) (one []part.Label) {
		if h, records, _ := new(part.Decoder).Decode(entries[rand.N(len(entries))].Data); len(records) > 0 {
			one = append(one, part.Label{Part: records[0].ID, Line: shortName(h.Node.Line()), Judged: records[0].Time})
		}
		return one
	}, func(one []part.Label) error { labels = append(labels, one...); return nil }))
	rand.Shuffle(len(labels), func(i, j int) { labels[i], labels[j] = labels[j], labels[i] })
	return labels
}

func (p *plant) dropPageCache(a *machine) {
	for _, path := range must(filepath.Glob(filepath.Join(a.dir, "records/*.sealed.*"))) {
		file := must(os.Open(path))
		p.check(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		p.check(file.Close())
	}
}

// timed logs how long work takes, from the disk and then again from the page cache.
func (p *plant) timed(what string, a *machine, rounds int, work func(round int)) {
	var times [2][]time.Duration
	before := p.cost()
	for round := range 2 * rounds {
		if round%2 == 0 {
			p.dropPageCache(a)
		}
		began := time.Now()
		work(round)
		times[round%2] = append(times[round%2], time.Since(began).Round(time.Millisecond))
	}
	spread := func(t []time.Duration) string {
		slices.Sort(t)
		return fmt.Sprintf("%v (%v to %v)", t[len(t)/2], t[0], t[len(t)-1])
	}
	cpu := time.Duration(p.cost().cpu-before.cpu) / time.Duration(2*rounds)
	fmt.Printf("%s: cold %s, warm %s, CPU %v\n", what, spread(times[0]), spread(times[1]), cpu.Round(time.Millisecond))
}

type lineCounter int

func (n *lineCounter) Write(text []byte) (int, error) {
	*n += lineCounter(bytes.Count(text, []byte("\n")))
	return len(text), nil
}

// rows runs a query over TLS to the last row of CSV, as the command does.
func (p *plant) rows(q part.Query, agents ...*machine) int {
	trace, lines := must(p.openTrace(q, agents...)), lineCounter(-1)
	defer trace.Close()
	p.check(part.NewTraceCSV(&lines).WriteTrace(p.Context(), trace))
	return int(lines) + len(trace.Others)
}

// BenchmarkRecords measures the largest plant's records: their size, and the time to find, trace and label them.
func BenchmarkRecords(b *testing.B) {
	p := newPlant(b, 1, 1)
	a := p.agents[0]
	span := p.fill(a)
	partsIn := func(d time.Duration) float64 { return factoryRate * min(d, span).Seconds() }
	fmt.Printf("%.0f records in %d files, %.1f bytes each\n", partsIn(span), len(a.ledger.records.Files()), float64(a.ledger.records.Size())/partsIn(span))
	samples := p.samples(a, span, 12_000)
	p.timed("find", a, 21, func(round int) {
		if p.rows(part.QueryOfPart(samples[round/2].Part), a) != 1 {
			b.Fatal("the part was not found once")
		}
	})
	for _, trace := range []struct {
		part.Query
		records, share float64
	}{
		{part.Query{Version: "day0", From: shift.Add(10 * time.Minute), To: shift.Add(20 * time.Minute)}, partsIn(10 * time.Minute), 0.98},
		{part.Query{Version: "day0", To: shift.Add(4*time.Hour - time.Millisecond), Suspect: true}, partsIn(4 * time.Hour), 0.001},
		{part.Query{Version: "day0"}, partsIn(day), 0.98},
	} {
		p.timed(fmt.Sprintf("trace of %.1f%% of %.0f records", 100*trace.share, trace.records), a, 3, func(int) {
			if got := float64(p.rows(trace.Query, a)) / trace.records / trace.share; got < 0.95 || got > 1.05 {
				b.Fatalf("the trace has %.2f times the rows expected", got)
			}
		})
	}
	batch := min(1000, len(samples)/12)
	for _, dated := range []bool{true, false} {
		p.timed(fmt.Sprintf("%d labels of forgotten parts, dated: %t", batch, dated), a, 3, func(int) {
			labels := samples[:batch]
			samples = samples[batch:]
			if !dated {
				labels = judgedAt(labels, time.Time{})
			}
			if saved := p.label(a, labels); saved.Saved != batch || saved.Unmatched > 0 {
				b.Fatalf("got %+v", saved)
			}
		})
	}
}

func (p *plant) labelEvery(nth int, a *machine) {
	var labels []part.Label
	var decoder part.Decoder
	for entry, err := range a.ledger.records.Read(seglog.Position{}) {
		p.check(err)
		h, records, _ := decoder.Decode(entry.Data)
		for _, r := range records {
			if rand.N(nth) == 0 {
				labels = append(labels, part.Label{Part: strings.Clone(r.ID), Line: shortName(h.Node.Line()), Judged: r.Time})
			}
		}
	}
	for batch := range slices.Chunk(labels, 1000) {
		p.label(a, batch)
	}
}

// BenchmarkNewAgent measures how long an agent takes to count those records, and one on an empty disk to copy them with their counts.
func BenchmarkNewAgent(b *testing.B) {
	p := newPlant(b, 2, 1)
	old, fresh := p.agents[0], p.agents[1]
	p.wipe(fresh)
	parts, began := int(factoryRate*p.fill(old).Seconds()), time.Now()
	p.inTurn(old, func(l *Ledger) { _ = l.stopIfDamaged(index.ErrDamaged) })
	for old.ledger.freshness.isBehind() {
		time.Sleep(10 * time.Millisecond)
	}
	fmt.Printf("rebuilt an index in %v, at %.0f records a second\n", time.Since(began), float64(parts)/time.Since(began).Seconds())
	p.labelEvery(100, old)
	began = time.Now()
	p.start(fresh)
	for fresh.ledger.freshness.isCopying() {
		time.Sleep(10 * time.Millisecond)
	}
	fmt.Printf("copied %d records of %d MB, and their labels, in %v\n", parts, old.ledger.records.Size()/1e6, time.Since(began))
	for fresh.ledger.freshness.isBehind() {
		time.Sleep(10 * time.Millisecond)
	}
	fmt.Printf("had their counts after %v, at %.0f a second\n", time.Since(began), float64(parts)/time.Since(began).Seconds())
	if q := (part.Query{Version: "day0", Suspect: true}); p.rows(q, old) != p.rows(q, fresh) {
		b.Error("the agents' traces differ")
	}
}
