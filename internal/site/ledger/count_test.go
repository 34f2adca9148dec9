package ledger

import (
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/rpc"
)

func TestEachPartAndLabelCountsOnce(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 3)
	p.label(p.agents[0], truth(0, 100)) // before their records
	p.judge(0, 1000)
	for n := range 300 {
		p.nodes[0].journal.Record(verdict(n))
	}
	p.label(p.agents[1], truth(50, 200))
	p.label(p.agents[0], append(truth(0, 200), truth(0, 200)...))
	p.expect(1000, 200, 20, p.agents...)

	contrary := truth(0, 30)
	for i := range contrary {
		contrary[i].Defective, contrary[i].Line = true, "p01/l01"
	}
	if saved := p.label(p.agents[1], contrary); saved.Contradicted != 27 {
		t.Errorf("got %+v, want 27 contradicted", saved)
	}
	p.expect(1000, 200, 20, p.agents...)
}

func TestOnlyTheRunningRolloutsPartsCount(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 2)
	p.judge(0, 100)
	p.judge(200, 300, func(_ int, r *part.Record) { r.Rollout-- })
	p.judge(300, 400, func(_ int, r *part.Record) { r.Rollout, r.Wave = 0, 0 })
	p.label(p.agents[0], truth(0, 400))
	p.expect(100, 100, 10, p.agents...)

	p.setPlan(func(next *plan.Plan) { // cancelled, and started again
		again := plan.Release{Version: "v2", Since: next.Epoch}
		next.Lines[0].Candidate = &plan.Candidate{Release: again, Wave: 1}
		next.Rollouts = []plan.Rollout{{Release: again, Criteria: plan.DefaultCriteria()}}
	})
	p.judge(400, 500)
	p.expect(0, 0, 0, p.agents...)
	p.judge(0, 50, func(_ int, r *part.Record) { r.Epoch, r.Rollout = p.plan.Epoch, p.plan.Epoch })
	p.expect(50, 50, 5, p.agents...)
}

func TestWrongClocksMakeFewTallies(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.judge(0, 5000, func(n int, r *part.Record) { r.Time = time.Unix(int64(n/10-250)*1_234_567, 0) })
	p.expect(5000, 0, 0, p.agents...)
	if got := len(p.agents[0].ledger.Tallies()); got != 2 {
		t.Errorf("%d tallies for one line and its plant", got)
	}
}

func TestClocksDoNotMatterToAnIDUsedOnce(t *testing.T) {
	t.Parallel()
	const year = 365 * 24 * time.Hour
	for _, off := range []time.Duration{-20 * year, -10 * time.Minute, 3 * time.Hour, 20 * year} {
		t.Run(off.String(), func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 2)
			send := func(to int, clockOff time.Duration, opposite bool, contradicted int) {
				t.Helper()
				labels := truth(0, to)
				for i := range labels {
					labels[i].Defective, labels[i].Received = labels[i].Defective != opposite, time.Now().Add(clockOff).UnixMilli()
				}
				for _, a := range p.agents {
					var saved part.Saved
					p.await("labels to be saved", func() bool {
						var err error
						saved, err = a.ledger.takeLabels(t.Context(), p.plan, legacy(labels))
						return err == nil
					})
					if saved.Contradicted != contradicted {
						t.Errorf("got %+v, want %d contradicted", saved, contradicted)
					}
				}
			}
			send(50, off, false, 0) // before their records
			send(50, 0, true, 50)
			p.judge(0, 100, func(_ int, r *part.Record) { r.Time = time.Now() })
			p.expect(100, 50, 5, p.agents...)
			copies := truth(50, 70) // undated, and after their records
			for i := range copies {
				copies[i].Received = time.Now().Add(off).UnixMilli()
			}
			must(p.agents[0].ledger.serveCopy(t.Context(), p.agents[1].name, part.Entries{Labels: legacy(copies)}))
			p.await("the copies to count", func() bool { return total(p.agents[0]).Labelled == 70 })
			send(100, off, false, 0)
			for _, clockOff := range []time.Duration{0, off, -off} {
				send(100, clockOff, true, 100)
				send(100, clockOff, false, 0)
			}
			p.expect(100, 100, 10, p.agents...)
			a := p.agents[1]
			p.wipe(a)
			p.start(a)
			p.await("the labels", func() bool { return total(a).Labelled == 100 })
			send(100, -off, true, 100)
			p.expect(100, 100, 10, p.agents...)
		})
	}
}

func catalogueOf(a *machine) string { return filepath.Join(a.dir, "index/0000000000.v6") }

func TestCountsSurvive(t *testing.T) {
	t.Parallel()
	damage := func(p *plant, m *machine, pattern string, change func([]byte) []byte) {
		m.stop()
		for _, path := range must(filepath.Glob(filepath.Join(m.dir, pattern))) {
			p.check(os.WriteFile(path, change(must(os.ReadFile(path))), 0o600))
		}
	}
	halve := func(data []byte) []byte { return data[:len(data)/2] }
	scramble := func(data []byte) []byte {
		for i := 2 * os.Getpagesize(); i < len(data); i++ {
			data[i] = byte(i * 7)
		}
		return data
	}
	for name, fault := range map[string]func(*plant, *machine){
		"restart": func(_ *plant, m *machine) { m.stop() },
		"crash":   (*plant).crash,
		"wipe":    (*plant).wipe,
		"older index": func(p *plant, m *machine) {
			m.stop()
			p.check(os.Rename(catalogueOf(m), filepath.Join(m.dir, "index/0000000001.v1")))
		},
		"scrambled index":   func(p *plant, m *machine) { damage(p, m, "index/*", scramble) },
		"truncated index":   func(p *plant, m *machine) { damage(p, m, "index/*", func(data []byte) []byte { return data[:100] }) },
		"truncated table":   func(p *plant, m *machine) { damage(p, m, "index/0000000001*", halve) },
		"truncated records": func(p *plant, m *machine) { damage(p, m, "records/*", halve) },
		"truncated labels":  func(p *plant, m *machine) { damage(p, m, "labels/*", halve) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, 2, 2)
			p.judge(0, 3000)
			p.settle(p.agents...)
			p.judge(3000, 3005)
			p.label(p.agents[0], truth(0, 1005))
			p.settle(p.agents...)
			for _, a := range p.agents {
				fault(p, a)
				p.start(a)
				p.await("the labels", func() bool { return total(a).Labelled == 1000 })
			}
			p.judge(3000, 3010)
			p.label(p.agents[1], truth(1000, 1010))
			p.expect(3010, 1010, 101, p.agents...)
			if ids, gaps := p.trace(p.agents[0], part.Query{Version: "v2"}); len(ids) != 2709+4 || len(gaps) > 0 {
				t.Errorf("the trace has %d parts and the gaps %v", len(ids), gaps)
			}
		})
	}
}

func TestAcknowledgedLabelsOutliveTheirAgent(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		agents int
		fault  func(*plant)
	}{
		"alone":        {1, func(*plant) {}},
		"other dead":   {2, func(p *plant) { p.agents[1].stop() }},
		"other frozen": {2, func(p *plant) { p.agents[1].frozen.Store(true) }},
		"split":        {2, func(p *plant) { p.agents[0].deaf.Store(true); p.agents[1].deaf.Store(true) }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlant(t, test.agents, 2)
			p.judge(0, 500)
			p.settle(p.agents...)
			test.fault(p)
			p.label(p.agents[0], truth(0, 200))
			for _, n := range p.nodes {
				n.stop()
			}
			p.wipe(p.agents[0])
			p.start(p.agents[0], p.nodes[0], p.nodes[1])
			p.expect(500, 200, 20, p.agents[0])
			if name == "split" {
				p.expect(500, 200, 20, p.agents[1])
			}
		})
	}
}

func TestLabelsOnOneDiskAreNotAcknowledged(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 2, 1)
	p.settle(p.agents...)
	p.agents[1].stop()
	p.nodes[0].stop()
	resp := p.post(p.agents[0], part.PathLabels, plan.Labels, []byte(`{"labels":[{"part":"A","line":"l01","defective":true}]}`))
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("got %s", resp.Status)
	}
}

func TestBadLabelsChangeNothing(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.judge(0, 10)
	p.label(p.agents[0], truth(0, 9))
	const tenth = `{"labels":[{"part":"A-0000009","line":"l01","defective":false},`
	for body, want := range map[string]string{
		tenth + `{"part":"B","line":"l07","defective":true}]}`:                                         `label 2: plant p01 has no line "l07"`,
		tenth + `{"part":"B","line":"p02/l01","defective":true}]}`:                                     "has no line",
		tenth + `{"part":"B","line":"l01"}]}`:                                                          `"defective" is missing`,
		tenth + `{"part":"B","line":"l01","defective":"no"}]}`:                                         "defective cannot be a JSON string",
		tenth + `{"line":"l01","defective":true}]}`:                                                    "part id is missing",
		tenth + `{"part":"` + strings.Repeat("x", part.MaxID+1) + `","line":"l01","defective":true}]}`: "the limit is 1024",
		tenth + strings.Repeat("{},", part.MaxBatch) + "{}]}":                                          "the limit is 100000",
		tenth:          "must be JSON",
		`{"label":[]}`: `"labels" is missing`,
	} {
		resp := p.post(p.agents[0], part.PathLabels, plan.Labels, []byte(body))
		if err := rpc.ReadError(resp); resp.StatusCode/100 != 4 || !strings.Contains(err.Error(), want) {
			t.Errorf("%.100s: got %s, %v; want %s", body, resp.Status, err, want)
		}
		resp.Body.Close()
	}
	for path, role := range map[string]plan.Role{part.PathLabels: plan.Viewer, part.PathTrace: plan.Labels, part.PathShip: plan.PlantOperator, pathPull: plan.PlantOperator, pathCopy: plan.Labels} {
		resp := p.post(p.agents[0], path, role, []byte("{}"))
		if resp.Body.Close(); resp.StatusCode != http.StatusForbidden {
			t.Errorf("%s as %s: got %s", path, role, resp.Status)
		}
	}
	p.expect(10, 0, 0, p.agents...)
}

// The line makes three parts in ten minutes.
func TestSlowLinesGiveEvidence(t *testing.T) {
	t.Parallel()
	p := newPlant(t, 1, 1)
	p.judge(0, 100, func(n int, r *part.Record) { r.Time = shift.Add(time.Duration(n) * 200 * time.Second) })
	p.label(p.agents[0], truth(0, 59))
	p.expect(100, 50, 5, p.agents...)
}

func FuzzParseLabels(f *testing.F) {
	f.Add([]byte(`{"labels":[{"part":"A","line":"p01/l01","defective":true}]}`))
	p := &plan.Plan{Plant: "p01", Lines: make([]plan.Line, 1)}
	p.Lines[0].ID = "p01/l01"
	f.Fuzz(func(t *testing.T, body []byte) {
		batch, _ := parseBatch(body, p)
		for _, l := range batch.Labels {
			if l.Check() != nil || l.Line != "l01" {
				t.Fatalf("accepted %+v", l)
			}
		}
	})
}
