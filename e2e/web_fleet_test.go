package e2e

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/api/hqclient"
	"kestrel/internal/config"
	"kestrel/internal/fleet"
	"kestrel/internal/gate"
	"kestrel/internal/health"
	"kestrel/internal/hq"
	"kestrel/internal/lab"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plan/fence"
	"kestrel/internal/platform/clock"
	"kestrel/internal/rpc"
	"kestrel/internal/ui"
)

// paperFleet is three real HQ replicas in this process, and plants that exist only as the reports that they send.
// Each has 125 nodes, on lines of 1 to 8.
type paperFleet struct {
	t        testing.TB
	dir      string
	operator config.Operator
	*hqclient.Client

	mu sync.Mutex
	// quirks has the plants and nodes that do not simply obey their plan.
	quirks map[fleet.Scope]quirk
}

// quirk changes a node's report. A nil one silences the plant or node.
type quirk func(*health.Node)

func newPaperFleet(t testing.TB, plants int, maxAge time.Duration) *paperFleet {
	f := &paperFleet{t: t, dir: t.TempDir(), quirks: map[fleet.Scope]quirk{}}
	slog.SetLogLoggerLevel(slog.LevelError)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	f.startHQ(&running)
	f.publish("v41")
	f.done(f.ApplyFleet(t.Context(), api.FleetRequest{File: api.File{Name: "fleet.yaml", Text: paperRoster(plants, maxAge)}, Initial: "v41"}))
	authority, err := pki.LoadAuthority(filepath.Join(f.dir, "hq1"))
	f.done(nil, err)
	for i := range plants {
		name := pki.AgentName(fleet.PlantID(fmt.Sprintf("p%02d", i+1)), 1)
		dir := filepath.Join(f.dir, name.ID)
		f.done(nil, authority.Issue(dir, name))
		identity, err := pki.Load(dir)
		f.done(nil, err)
		running.Go(func() { f.report(t.Context(), identity) })
	}
	return f
}

func (f *paperFleet) done(_ any, err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *paperFleet) startHQ(running *sync.WaitGroup) {
	var addrs []string
	var held []net.Listener
	for range 3 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		f.done(nil, err)
		addrs, held = append(addrs, listener.Addr().String()), append(held, listener)
	}
	token, err := hq.Init(f.dir, addrs)
	f.done(nil, err)
	for i, addr := range addrs {
		cfg := config.Machine{
			Name: pki.ReplicaName(i + 1).ID, Listen: addr, Replicas: addrs,
			Identity: filepath.Join(f.dir, fmt.Sprint("hq", i+1)), Data: filepath.Join(f.dir, fmt.Sprint("data", i+1)),
		}
		f.done(nil, hq.MarkNew(cfg.Data))
		f.done(nil, held[i].Close())
		running.Go(func() {
			if err := hq.Run(f.t.Context(), cfg, runtime.Needs); err != nil {
				f.t.Error(err)
			}
		})
	}
	f.operator = config.Operator{Replicas: addrs, CA: filepath.Join(f.dir, pki.CAFile), Token: token}
	f.Client, err = hqclient.NewClient(f.operator)
	f.done(nil, err)
	f.t.Cleanup(f.Close)
	f.done(nil, lab.Await(f.t.Context(), patience, func(ctx context.Context) error {
		_, err := f.Models(ctx)
		return err
	}))
}

func paperRoster(plants int, maxAge time.Duration) string {
	var text strings.Builder
	fmt.Fprintf(&text, "settings: {health_max_age: %s}\nplants:\n", maxAge)
	random := rand.New(rand.NewPCG(1, 2))
	for p := range plants {
		fmt.Fprintf(&text, "  - id: p%02d\n    classes: [crack, porosity, burr]\n    lines:\n", p+1)
		for line, left := 1, 125; left > 0; line++ {
			nodes := min(left, 1+random.IntN(8))
			fmt.Fprintf(&text, "      - {id: l%02d, nodes: %d}\n", line, nodes)
			left -= nodes
		}
	}
	return text.String()
}

func (f *paperFleet) publish(version plan.Version) {
	dir := filepath.Join(f.dir, string(version))
	f.done(nil, runtime.WriteSim(dir, seeded(goodModel, version), smallModel))
	upload, err := modelstore.Scan(dir)
	f.done(nil, err)
	f.done(f.PublishAs(f.t.Context(), version, upload, api.PublishRequest{}, nil))
}

func (f *paperFleet) start(version plan.Version, text string) {
	f.publish(version)
	f.done(f.Start(f.t.Context(), api.File{Name: "rollout.yaml", Text: fmt.Sprintf("version: %s\n%s", version, text)}, api.Options{}))
}

func (f *paperFleet) link() string {
	link, err := ui.SignInLink(f.t.Context(), f.operator)
	f.done(nil, err)
	return link
}

func (f *paperFleet) bend(scope fleet.Scope, q quirk) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.quirks[scope] = q
}

// quirk returns what is special about a plant or node, and whether it is silent.
func (f *paperFleet) quirk(id string) (_ quirk, silent bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	q, bent := f.quirks[fleet.Scope(id)]
	return q, bent && q == nil
}

// report plays a plant's agent. Like a real one, it sends a node's report when it changes, and now and then.
func (f *paperFleet) report(ctx context.Context, identity *pki.Identity) {
	client, plant := rpc.NewClient(identity.ClientTLS(pki.HQ), nil), identity.Name.Plant()
	defer client.CloseIdleConnections()
	var memory fence.Memory
	var last health.Confirmation
	var refreshed time.Duration
	totals := paperTotals{rand.New(rand.NewPCG(uint64(plant[1]), uint64(plant[2]))), map[plan.Version]*health.Tally{}, map[plan.Version][]health.Served{}}
	sent, replica := map[fleet.NodeID]health.Node{}, 0
	for seq := uint64(1); clock.Sleep(ctx, 250*time.Millisecond); seq++ {
		if _, silent := f.quirk(string(plant)); silent {
			continue
		}
		addr := f.operator.Replicas[replica]
		if last.Epoch > memory.Epoch() {
			if answer, err := rpc.Call[rpc.PlanAnswer](ctx, client, addr, rpc.PathPlan, rpc.PlanRequest{After: memory.Epoch()}); err == nil && answer.Plan != nil {
				memory.Plan, _ = identity.OpenPlan(answer.Plan, plant)
			}
		}
		report := health.Report{Agent: health.Agent{Beacon: last.Beacon, Epoch: memory.Epoch(), ClockUnix: time.Now().Unix()}}
		if memory.Plan != nil {
			if clock.Now()-refreshed > min(10*time.Second, memory.Plan.Settings.HealthMaxAge/4) {
				refreshed, sent = clock.Now(), map[fleet.NodeID]health.Node{}
			}
			f.describe(&report, &memory, seq, sent)
			if seq%8 == 0 {
				report.Tallies, report.References = append(report.Tallies, totals.grow(memory.Plan)...), paperReferences(memory.Plan)
			}
		}
		answer, err := rpc.Call[health.Confirmation](ctx, client, addr, rpc.PathExchange, rpc.Exchange{Report: report})
		if err != nil {
			replica = (replica + 1) % len(f.operator.Replicas)
		}
		if answer.Tenure != last.Tenure {
			clear(sent)
		}
		last = answer
	}
}

func (f *paperFleet) describe(report *health.Report, memory *fence.Memory, seq uint64, sent map[fleet.NodeID]health.Node) {
	report.Agent.OnDisk = slices.Sorted(maps.Keys(memory.Plan.Models))
	for _, h := range memory.Plan.Holds {
		if !h.Alarm() { // every line has labels enough
			report.Agent.Lifts = append(report.Agent.Lifts, h.Hold)
		}
	}
	var candidate *plan.Candidate
	counts := map[fleet.LineID]health.Counts{}
	for i, line := range memory.Plan.Lines {
		usual := health.Node{OnDisk: report.Agent.OnDisk, Default: health.Track{Epoch: memory.Epoch(), State: health.Current, Serving: line.Good[0].Version}}
		usual.Withdrawn = memory.Plan.Withdrawn
		if c := line.Candidate; c != nil {
			if usual.Second = c.Version; !c.Shadow {
				usual.Serving, usual.Second = usual.Second, usual.Serving
			}
			if seq%8 == 0 {
				candidate, counts[line.ID] = c, paperCounts(int64(i%3))
			}
		}
		for _, n := range line.Nodes {
			node := usual
			q, silent := f.quirk(string(n.ID))
			if q != nil {
				q(&node)
			}
			if silent || reflect.DeepEqual(sent[n.ID], node) {
				continue
			}
			sent[n.ID] = node
			node.ID, node.Boot, node.Seq, node.Beacon, node.Counted = n.ID, 1, seq, report.Agent.Beacon, report.Agent.Beacon
			report.Nodes = append(report.Nodes, node)
		}
	}
	if candidate != nil {
		report.Tallies = gate.Summarize(candidate.Since, candidate.Wave, counts)
	}
}

// paperTotals is a plant's totals of each version, and what the withdrawn ones served.
type paperTotals struct {
	random   *rand.Rand
	versions map[plan.Version]*health.Tally
	served   map[plan.Version][]health.Served
}

// grow adds a few seconds of production to the newest version, and returns all tallies.
func (t *paperTotals) grow(p *plan.Plan) (tallies []health.Tally) {
	served, waves := map[plan.Version][]health.Served{}, map[plan.Version]int{}
	for i, line := range p.Lines {
		if len(line.Good) == 0 {
			continue
		}
		release := line.Good[0]
		if c := line.Candidate; c != nil && !c.Shadow {
			release, waves[c.Version] = c.Release, c.Wave
		}
		n := int64(i + 1)
		served[release.Version] = append(served[release.Version], health.Served{Line: line.ID, Epoch: release.Since, Minutes: 1, Passed: 21_730 * n, Suspect: 60 * n, Whole: line.ID != "p05/l02"})
	}
	for v, lines := range served {
		if t.served[v] = lines; v == "v41" {
			continue // the first version is compared with none
		}
		if old := t.versions[v]; old == nil || old.Wave != waves[v] || old.Wave == 0 && old.Stretch.To() <= time.Now().Unix()/60 {
			span := health.Stretch{From: time.Now().Unix() / 300 * 5, Minutes: 5}
			t.versions[v] = &health.Tally{Key: health.Key{Scope: fleet.Scope(p.Plant), Version: v, Rollout: lines[0].Epoch, Stretch: span}, Span: span, Epoch: p.Epoch}
			if waves[v] > 0 {
				t.versions[v].Wave, t.versions[v].Stretch = waves[v], health.Stretch{}
			}
		}
		lost, gained := t.random.Int64N(3)/2, t.random.Int64N(2)
		cell := func(defective, good int64) health.Cell {
			return health.Cell{Judged: defective + good, Labelled: defective + good, Defective: defective}
		}
		t.versions[v].Add(&health.Tally{
			Labels: 100,
			Counts: health.Counts{Both: cell(24, 25+t.random.Int64N(10)), OnlyIncumbent: cell(lost, 25), OnlyCandidate: cell(gained, 20), Neither: health.Cell{Judged: 19_900}},
			Classes: []health.ClassCounts{
				{Class: "burr", Both: health.Cell{Defective: 14}, OnlyCandidate: health.Cell{Defective: gained}},
				{Class: "crack", Both: health.Cell{Defective: 10}, OnlyIncumbent: health.Cell{Defective: lost}},
			},
		})
		tallies = append(tallies, *t.versions[v])
	}
	for _, v := range p.Withdrawn {
		tallies = append(tallies, health.Tally{Key: health.Key{Scope: fleet.Scope(p.Plant), Version: v, Withdrawn: true}, Served: t.served[v]})
	}
	return tallies
}

// paperReferences has every third line with a candidate pass on its references.
func paperReferences(p *plan.Plan) (all []health.References) {
	for i, line := range p.Lines {
		if c := line.Candidate; c != nil && i%3 == 0 {
			group := health.ReferenceGroup{Defective: health.Opinions{Both: 1450, OnlyBaseline: int64(8 + i%11), OnlyCandidate: 19, Neither: 12}, Good: health.Opinions{Neither: 490, OnlyBaseline: 6, OnlyCandidate: 4}}
			all = append(all, health.References{Line: line.ID, Size: 2000, Defects: 1500, Rollout: c.Since, Outcome: health.ReferencesPassed, Counts: health.ReferenceCounts{Imported: group}})
		}
	}
	return all
}

// paperCounts is the counts of a candidate that is a little better than its baseline.
func paperCounts(spread int64) health.Counts {
	return health.Counts{
		Both:          health.Cell{Judged: 330, Labelled: 330, Defective: 150 + 9*spread},
		OnlyIncumbent: health.Cell{Judged: 40, Labelled: 40, Defective: 1 + spread},
		OnlyCandidate: health.Cell{Judged: 25, Labelled: 25, Defective: 5},
		Neither:       health.Cell{Judged: 20_000, Labelled: 20_000, Defective: 1},
	}
}
