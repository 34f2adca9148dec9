package ledger

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"

	"golang.org/x/sys/unix"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
)

// limitFiles makes writes fail beyond a size of file, as near to a full disk as an ordinary user gets. It binds the whole
// process, so its test must not be parallel.
func limitFiles(p *plant, size uint64) (lift func()) {
	var old unix.Rlimit
	p.check(unix.Getrlimit(unix.RLIMIT_FSIZE, &old))
	p.check(unix.Setrlimit(unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: old.Max}))
	lift = func() { p.check(unix.Setrlimit(unix.RLIMIT_FSIZE, &old)) }
	p.Cleanup(lift)
	return lift
}

// The limit is too small for the agent's files, and large enough for each node's.
func TestFullDiskLosesNothingAndClaimsNothing(t *testing.T) {
	const parts = 40_000
	p := newPlant(t, 1, 8)
	a := p.agents[0]
	p.judge(0, 1000)
	p.label(a, truth(0, 1000))
	p.expect(1000, 1000, 100, a)

	lift := limitFiles(p, 100<<10)
	p.judge(1000, parts)
	for _, restart := range []bool{false, true} {
		if restart {
			a.stop()
			p.start(a)
		}
		p.beacon++
		for _, n := range p.nodes {
			n.journal.SetBeacon(0, p.beacon)
		}
		ids, gaps := p.trace(a, v2)
		if len(ids) < 900 || len(ids) == parts*9/10 || !slices.ContainsFunc(gaps, func(g part.Gap) bool { return g.Cause == part.Unreachable }) {
			t.Fatalf("the trace has %d parts and the gaps %v", len(ids), gaps)
		}
		if !slices.ContainsFunc(p.nodes, func(n *machine) bool { return a.ledger.Counted(fleet.NodeID(n.name.ID)) != p.beacon }) {
			t.Fatal("the agent claims fresh counts")
		}
		resp := p.post(a, part.PathLabels, plan.Labels, must(json.Marshal(part.Batch{Labels: truth(0, 5000)})))
		if resp.Body.Close(); resp.StatusCode != http.StatusServiceUnavailable {
			t.Fatalf("labels that do not fit: got %s", resp.Status)
		}
	}

	lift()
	p.label(a, truth(0, 5000))
	p.expect(parts, 5000, 500, a)
	p.expectTrace(a, v2, parts*9/10)
}

func TestWholePlantRefillsAWipedAgent(t *testing.T) {
	t.Parallel()
	const nodes, parts = 200, 300_000
	p := newPlant(t, 1, nodes)
	a := p.agents[0]
	a.stop()
	p.judge(0, parts)
	p.wipe(a)
	p.start(a)
	p.label(a, slices.Concat(truth(0, 5), truth(nodes, nodes+5))) // on the first line, while the others queue
	p.expect(parts, 10, 2, a)
	p.await("a whole trace", func() bool {
		ids, gaps := p.trace(a, v2)
		return len(ids) == parts*9/10 && len(gaps) == 0
	})
}

// It counts the whole process's writes, so it must not be parallel.
func TestRandomIDsCostNoPageEach(t *testing.T) {
	const saves, perSave = 100, 1000
	p := newPlant(t, 1, 1)
	a := p.agents[0]
	before := p.written()
	for from := 0; from < saves*perSave; from += perSave {
		p.judge(from, from+perSave, func(n int, r *part.Record) { r.ID = uuid(n) })
		a.ledger.flush(t.Context(), part.Flush{}, func(fleet.NodeID) bool { return true })
		p.check(a.ledger.withTurn(t.Context(), a.ledger.save))
	}
	p.expect(saves*perSave, 0, 0, a)
	if each := (p.written() - before) / (saves * perSave); each > 500 {
		t.Errorf("the node and the agent wrote %d bytes a part", each)
	}
}

// written returns the bytes that the process has written to files and sockets.
func (p *plant) written() (bytes int) {
	must(fmt.Sscanf(string(must(os.ReadFile("/proc/self/io"))), "rchar: %d\nwchar: %d", new(int), &bytes))
	return bytes
}
