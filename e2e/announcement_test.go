package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kestrel/internal/api"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/internal/site/mqtt"
	"kestrel/internal/site/mqtt/mqtttest"
)

// mes announces two products in turn, of which a node has slots for one.
type mes struct {
	*rig
	broker  *mqtttest.Broker
	answers func() []mqtt.Readiness
	rounds  int
}

func simulatedFolders(t *testing.T) func(int) string {
	return func(i int) string {
		dir := filepath.Join(t.TempDir(), "model")
		must(t, runtime.WriteSim(dir, seeded(goodModel, plan.Version(fmt.Sprint("m", i))), smallModel))
		return dir
	}
}

func (r *rig) withMES() *mes {
	r.listNames(2, simulatedFolders(r.t), "top", "bore", "shaft", "hub")
	b := r.withBroker(false)
	return &mes{rig: r, broker: b, answers: mqtttest.Subscribe[mqtt.Readiness](b, lineTopics+"preparation")}
}

func (m *mes) send(id string) {
	products := []string{`"top", "bore"`, `"shaft", "hub"`}
	if (m.rounds%2 == 0) != (id == "right") {
		slices.Reverse(products)
	}
	m.broker.Publish(lineTopics+"prepare", fmt.Sprintf(`{"id": "%s %d", "models": [%s]}`, id, m.rounds, products[0]))
}

// correct sends a wrong announcement and its correction.
func (m *mes) correct() {
	m.rounds++
	m.send("wrong")
	m.send("right")
}

// repeat sends one of those until it is answered, and wants that answer from every node.
func (m *mes) repeat(id string, want api.PrepareState) {
	m.t.Helper()
	before := len(m.answers())
	var answer mqtt.Readiness
	awaitMessage(m.rig, func() []mqtt.Readiness {
		m.send(id)
		return m.answers()[before:]
	}, func(a mqtt.Readiness) bool {
		answer = a
		undecided := func(n api.PreparedNode) bool { return n.State == api.PrepareSilent || n.State == api.PrepareLoading }
		return a.ID == fmt.Sprint(id, " ", m.rounds) && a.State != api.PrepareLoading && !slices.ContainsFunc(a.Nodes, undecided)
	})
	if answer.State != want || slices.ContainsFunc(answer.Nodes, func(n api.PreparedNode) bool { return n.State != want }) {
		m.t.Fatalf("the answer is %+v", answer)
	}
}

func (m *mes) awaitAnswer(id string, state api.PrepareState) {
	m.t.Helper()
	awaitMessage(m.rig, m.answers, func(a mqtt.Readiness) bool { return a.ID == fmt.Sprint(id, " ", m.rounds) && a.State == state })
}

// correctOnceAnswered is correct for nodes of release 5, which rank two calls that are under way at once by their arrival.
func (m *mes) correctOnceAnswered() {
	m.rounds++
	m.repeat("wrong", api.PrepareReady)
	m.send("right")
}

// correctionsStand corrects announcements in the given way, and then at once while the nodes are frozen.
func (m *mes) correctionsStand(correct func()) {
	for range 2 {
		correct()
		m.repeat("right", api.PrepareReady)
	}
	for range 2 {
		m.freeze("p01/l01")
		m.correct()
		m.awaitAnswer("right", api.PrepareLoading)
		m.thaw("p01/l01")
		m.repeat("right", api.PrepareReady)
	}
	time.Sleep(10 * time.Second) // a repeat is late
	m.repeat("wrong", api.PrepareRefused)
	m.repeat("right", api.PrepareReady)
}

func TestACorrectionStandsThroughFreezesRestartsAndLateRepeats(t *testing.T) {
	m := up(t, setup{fleet: onePlant, model: simulatedFolders(t)(9)}).withMES()
	m.correctionsStand(m.correct)

	m.kill("p01/site/1", "p01/site/2")
	m.boot("p01/site/1", "p01/site/2")
	m.repeat("wrong", api.PrepareRefused)
	m.kill("p01/l01/n1")
	m.boot("p01/l01/n1")
	m.awaitWhole()
	m.repeat("wrong", api.PrepareRefused)
	awaitMessage(m.rig, mqtttest.Subscribe[mqtt.Status](m.broker, lineTopics+"status"), func(s mqtt.Status) bool {
		return s.OK && len(s.Models) == 2 && len(s.Models["top"].Versions) == 1
	})
}

func TestACorrectionStandsOnNodesOfTheLastRelease(t *testing.T) {
	m := upOnLastRelease(t, setup{fleet: onePlant, model: simulatedFolders(t)(9)})
	m.upgrade("hq/1", "hq/2", "hq/3", "p01/site/1", "p01/site/2")
	s := m.withMES()
	s.correctionsStand(s.correctOnceAnswered)
}
