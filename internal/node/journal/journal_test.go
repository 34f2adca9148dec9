package journal

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/health"
	"kestrel/internal/pki"
	"kestrel/internal/pki/pkitest"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/rpc"
)

// The tests of the journal together with real agents are in internal/site/ledger.

func TestRecordNeedsNoDiskAndBoundedMemory(t *testing.T) {
	j, err := Open(Options{Dir: t.TempDir(), Identity: t.TempDir(), Node: "p01/l01/n1"})
	if err != nil {
		t.Fatal(err)
	}
	for n := range 200_000 { // without Run nothing is written, as on a frozen disk
		j.Record(part.Record{ID: strconv.Itoa(n), Version: "v1"})
	}
	if c := j.cut(true); c.first != 0 {
		t.Errorf("%d blocks that no disk has are gone, with %d bytes in memory", c.first, j.tailSize)
	}
	for n := range 2_000_000 {
		j.Record(part.Record{ID: strconv.Itoa(n), Version: "v1"})
	}
	if c := j.cut(true); j.tailSize > unsavedLimit || c.first == 0 {
		t.Errorf("%d bytes in memory, from block %d", j.tailSize, c.first)
	}
	j.written.Store(j.next)
	j.Record(part.Record{ID: "last", Version: "v1"})
	if j.cut(true); j.tailSize > tailLimit {
		t.Errorf("%d bytes in memory once the disk has them", j.tailSize)
	}
}

func TestAStopWaitsUntilSomeDiskHasTheLastBlock(t *testing.T) {
	for name, c := range map[string]struct {
		agentTakes bool
		disk, want time.Duration
	}{
		"a slow disk":              {false, 20 * time.Second, 20 * time.Second},
		"a slow disk and an agent": {true, 20 * time.Second, stopTimeout},
		"a frozen disk":            {false, time.Hour, stopPatience},
	} {
		synctest.Test(t, func(t *testing.T) {
			saved, began := make(chan bool, 2), time.Now()
			saved <- c.agentTakes
			time.AfterFunc(c.disk, func() { saved <- true })
			if awaitSaved(saved); time.Since(began) != c.want {
				t.Errorf("%s: the stop took %v", name, time.Since(began))
			}
		})
	}
}

func TestIdleNodeShipsBeaconsOnlyWithACandidate(t *testing.T) {
	var beacon atomic.Uint64
	agent := httptest.NewTLSServer(rpc.Handle(func(_ context.Context, _ pki.Name, s part.Shipment) (part.Receipt, error) {
		beacon.Store(uint64(s.Beacon))
		return part.Receipt{Run: 1}, nil
	}))
	defer agent.Close()
	j, err := Open(Options{Dir: t.TempDir(), Identity: t.TempDir(), Node: "p01/l01/n1", Agents: []string{agent.Listener.Addr().String()}, Client: agent.Client()})
	if err != nil {
		t.Fatal(err)
	}
	if j.SetBeacon(0, 1); len(j.news) > 0 {
		t.Error("a beacon woke a node at rest")
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- j.Run(ctx) }()
	line := plan.Line{Candidate: &plan.Candidate{}}
	line.ID = "p01/l01"
	j.SetPlan(&plan.Plan{Epoch: 1, Lines: []plan.Line{line}})
	for b, deadline := uint64(2), time.Now().Add(time.Minute); b < 5 && !t.Failed(); b++ {
		for j.SetBeacon(0, health.Beacon(b)); beacon.Load() != b && !t.Failed(); time.Sleep(10 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Errorf("beacon %d never came", b)
			}
		}
	}
	cancel()
	if err := <-done; err != nil {
		t.Error(err)
	}

	refusal := httptest.NewRecorder()
	if j.Handler().ServeHTTP(refusal, httptest.NewRequest(http.MethodPost, part.PathKeep, nil)); refusal.Code != http.StatusForbidden {
		t.Errorf("a stranger got %d", refusal.Code)
	}
}

func TestCanariesShipEverySecondAndAWholePlantLessOften(t *testing.T) {
	for _, c := range []struct {
		nodes        int
		maxAge, want time.Duration
	}{
		{8, 5 * time.Minute, time.Second},
		{80, 5 * time.Minute, 2 * time.Second},
		{200, 5 * time.Minute, restPace},
		{200, 4 * time.Second, time.Second},
	} {
		p := &plan.Plan{Lines: []plan.Line{{Candidate: &plan.Candidate{}}, {}}}
		p.Settings.HealthMaxAge = c.maxAge
		p.Lines[0].Nodes, p.Lines[1].Nodes = make([]fleet.Node, c.nodes), make([]fleet.Node, 100)
		if got := paceUnder(p, true); got != c.want {
			t.Errorf("%d nodes with a candidate and a health_max_age of %v ship every %v", c.nodes, c.maxAge, got)
		}
	}
}

func TestAFullNodeRefusesLabelsUntilEveryAgentHasItsOldest(t *testing.T) {
	var down atomic.Bool
	down.Store(true)
	agent := func(number int, down *atomic.Bool) string {
		return pkitest.Serve(t, pki.AgentName("p01", number), rpc.Handle(func(_ context.Context, _ pki.Name, s part.Shipment) (part.Receipt, error) {
			if down.Load() {
				return part.Receipt{}, errors.New("down")
			}
			return part.Receipt{Run: 1, LabelsTo: s.LabelsTo}, nil
		}))
	}
	j, err := Open(Options{
		Dir: t.TempDir(), Identity: t.TempDir(), Node: "p01/l01/n1", Client: pkitest.Client(t),
		Agents: []string{agent(1, new(atomic.Bool)), agent(2, &down)},
	})
	if err != nil {
		t.Fatal(err)
	}
	from, _ := pki.ParseName("p01/site/1")
	// Each start of a node begins a file, so these fill the log as its bytes would.
	hold := func() error {
		_, err := j.keep(t.Context(), from, part.Entries{Labels: []part.Entry{{Label: part.Label{Part: "A"}}}})
		for _, s := range j.shippers {
			_ = s.ship(t.Context(), j.cut(false)) // the second fails while it is down
		}
		return errors.Join(err, j.labels.Close())
	}
	saved := 0
	for saved < 2*maxSegments && hold() == nil {
		saved++
	}
	if kept, _, _ := part.LoadLabels(j.labels, seglog.Position{}); len(kept) != saved || saved < maxSegments {
		t.Fatalf("the node acknowledged %d labels, and has %d", saved, len(kept))
	}
	down.Store(false)
	_ = hold() // it is refused, and the second agent catches up
	if err := hold(); err != nil {
		t.Errorf("once both agents have the labels: %v", err)
	}
}

// The other agent gives its labels' second copy to a node whenever this one is slow.
func TestAStreamOfHeldLabelsKeepsNoRecordsFromASlowAgent(t *testing.T) {
	const stream = 10
	var j *Journal
	hold := func() error {
		_, err := j.keep(t.Context(), pki.AgentName("p01", 1), part.Entries{Labels: []part.Entry{{Label: part.Label{Part: "A"}}}})
		return err
	}
	shipments := make(chan part.Shipment, 2*stream)
	agent := httptest.NewUnstartedServer(rpc.Handle(func(_ context.Context, _ pki.Name, s part.Shipment) (_ part.Receipt, err error) {
		if shipments <- s; len(shipments) < stream {
			err = hold()
		}
		return part.Receipt{Run: 1, LabelsTo: s.LabelsTo}, err
	}))
	client := &http.Client{}
	j, err := Open(Options{Dir: t.TempDir(), Identity: t.TempDir(), Node: "p01/l01/n1", Agents: []string{agent.Listener.Addr().String()}, Client: client})
	if err != nil {
		t.Fatal(err)
	}
	agent.StartTLS()
	defer agent.Close()
	client.Transport = agent.Client().Transport
	j.Record(part.Record{ID: "A", Version: "v1"})
	if err := j.shippers[0].ship(t.Context(), j.cut(true)); err != nil || len(shipments) != 3 {
		t.Fatalf("the record took %d shipments: %v", len(shipments), err)
	}
	<-shipments // it asks where the agent stands
	if s := <-shipments; len(s.Labels) != 1 || len(s.Blocks) > 0 {
		t.Errorf("the earlier label did not go ahead alone: %+v", s)
	}
	if s := <-shipments; len(s.Labels) != 1 || len(s.Blocks) == 0 || !s.Complete {
		t.Errorf("the record did not go with the later label: %+v", s)
	}
}
