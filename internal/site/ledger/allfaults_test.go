package ledger

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	nodehold "kestrel/internal/node/images"
	"kestrel/internal/pki"
	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/plant/reference"
	"kestrel/internal/site/references"
	"kestrel/oip"
)

// fact is something that an answer must have, or else say that it is partial.
type fact struct{ kind, id string }

const (
	judged   = "record"
	labelled = "label"
	imported = "import"
	removed  = "removal"
)

// fullOrdeal is an ordeal whose agents have references too, and whose faults overlap in any way.
type fullOrdeal struct {
	*ordeal
	libraries map[*machine]*references.Library
	// sound has, for each agent, the facts of which its disk is known to have an undamaged copy.
	sound   map[*machine]map[fact]bool
	flipped map[*machine]bool
	backups []wholeBackup
	// cursor and fed are those of a reader that follows the feed from either agent.
	cursor string
	fed    map[fact]bool
	stalls sync.WaitGroup
	// whole counts, for each check, the facts that it has found in answers that claimed to be whole.
	whole map[string]int
}

func TestAnswersAndBackupsUnderAllFaultsAtOnce(t *testing.T) {
	t.Parallel()
	for seed := *firstFaultSeed; seed < *firstFaultSeed+max(1, *faultSeeds/4); seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := newFullOrdeal(t, seed)
			defer o.stalls.Wait()
			for range 50 {
				o.produce()
				if o.rand.IntN(2) == 0 {
					o.step()
				}
				o.furtherStep()
			}
			o.repair()
			o.checkAnswers()
			o.checkFirstTraceAfterDamage(o.agents[seed%2])
			for i, b := range o.backups {
				t.Logf("checking backup %d", i)
				o.checkBackup(b)
			}
			t.Logf("%d backups were restored, and whole answers had these facts: %v", len(o.backups), o.whole)
		})
	}
}

func newFullOrdeal(t *testing.T, seed int) *fullOrdeal {
	o := &fullOrdeal{
		ordeal:    &ordeal{plant: newPlant(t, 2, 4), rand: rand.New(rand.NewPCG(uint64(seed), 2)), version: "v2"},
		libraries: map[*machine]*references.Library{}, flipped: map[*machine]bool{}, fed: map[fact]bool{}, whole: map[string]int{},
	}
	o.sound = map[*machine]map[fact]bool{o.agents[0]: {}, o.agents[1]: {}}
	o.wrongClocks = []*machine{o.agents[seed%2], o.nodes[0], o.nodes[1]}
	o.undated = func(s *shot) bool { return s.node == o.nodes[0].node() || s.node == o.nodes[1].node() }
	o.lost, o.beside = func(m *machine) { clear(o.sound[m]) }, o.startReferences
	for _, m := range slices.Concat(o.nodes, o.agents) {
		m.stop()
		o.start(m)
	}
	return o
}

func (o *fullOrdeal) startReferences(m *machine, client *http.Client, mux *http.ServeMux) (run func(context.Context)) {
	if m.name.Role == pki.Node {
		nodehold.MountMarks(mux, filepath.Join(m.dir, "marks"))
		return func(context.Context) {}
	}
	lib := must(references.Open(references.Options{
		Dir: referencesOf(m.dir), Agents: m.ledger.Agents, Number: m.name.Number(), Client: client, NodeAddrs: o.nodeAddrs,
		Room: func(*plan.Plan) int64 { return m.free.Load() },
	}))
	lib.SetPlan(o.plan)
	lib.Mount(mux)
	o.libraries[m] = lib
	return lib.Run
}

func referencesOf(dir string) string { return filepath.Join(dir, "references") }

func (o *fullOrdeal) furtherStep() {
	a, n := o.pick(o.agents), o.pick(o.nodes)
	steps := []struct {
		name string
		do   func()
	}{
		{"flip bits", func() { o.flipBits(a); o.checkAnswers() }},
		{"slow the disks", func() { o.slowDisks(a, n) }},
		{"keep a model name on its version", func() { o.stick(n) }},
		{"set two clocks", func() { o.setClock(); o.setClock() }},
		{"restore", func() { o.restoreSome(a) }},
		{"label", func() { o.labelAt(a) }},
		{"import or remove", func() { o.editReferences(a) }},
		{"import or remove", func() { o.editReferences(a) }},
		{"take turns", func() { o.takeTurns(a) }},
		{"check", o.checkAnswers},
		{"repair", func() { o.repair(); o.checkAnswers() }},
	}
	step := steps[o.rand.IntN(len(steps))]
	o.Logf("%s: %s, %s, %s", time.Now().Format("05.000"), step.name, a.name.ID, n.name.ID)
	step.do()
}

func (o *fullOrdeal) other(a *machine) *machine { return o.agents[2-a.name.Number()] }

// takeTurns has one agent take changes while the other is off, and then asks only the other.
func (o *fullOrdeal) takeTurns(a *machine) {
	o.kill(o.other(a))
	o.revive(a)
	o.labelAt(a)
	o.editReferences(a)
	o.kill(a)
	o.lose(o.pick(o.nodes))
	o.revive(append(slices.Clone(o.nodes), o.other(a))...)
	o.checkAnswers()
	o.revive(a)
}

func (o *fullOrdeal) flipBits(a *machine) {
	folders := []string{recordsName, labelsName, "references/catalog", "references/images"}
	o.flipIn(a, filepath.Join(folders[o.rand.IntN(len(folders))], "[0-9a-f]*"))
	o.flipped[a] = true
	clear(o.sound[a])
}

// slowDisks has an agent's writes and a node's copies of labels take longer than copyHedge during the next steps.
func (o *fullOrdeal) slowDisks(a, n *machine) {
	const write = copyHedge + 50*time.Millisecond
	turn := a.ledger.turn
	n.slowBy.Add(int64(write))
	o.stalls.Go(func() {
		defer n.slowBy.Add(-int64(write))
		for range 2 {
			turn <- struct{}{}
			time.Sleep(write)
			<-turn
		}
	})
}

func (o *fullOrdeal) stick(n *machine) {
	if up(n) && n.stuck == nil {
		n.stuck = &plan.Release{Version: o.version, Since: o.plan.Epoch}
	}
}

func (o *fullOrdeal) labelAt(a *machine) {
	if !up(a) || len(o.shots) == 0 {
		return
	}
	var labels []part.Label
	for range 5 {
		s := o.shots[o.rand.IntN(len(o.shots))]
		labels = append(labels, labelOf(s, s.reject))
	}
	if _, status := o.tryLabels(a, labels); status == http.StatusOK {
		for _, label := range labels {
			o.sound[a][fact{labelled, label.Part}] = true
		}
	}
}

// masters is few, so that each is imported and removed again and again.
const masters = 5

func master(n int) string { return fmt.Sprint("master-", n) }

func (o *fullOrdeal) editReferences(a *machine) {
	id, remove := master(o.rand.IntN(masters)), o.rand.IntN(3) == 0
	if !up(a) {
		return
	} else if remove {
		o.removeReferences(a, id)
		return
	}
	upload := func(yield func(reference.Upload, error) bool) {
		yield(reference.Upload{ID: id, Frame: reference.Frame{oip.Bytes([]byte("D " + id))}}, nil)
	}
	added := must(o.libraries[a].Add(o.Context(), references.Import{Line: "l01", Defective: true}, upload))
	o.noteEdit(a, fact{imported, id}, added.Copies)
}

func (o *fullOrdeal) removeReferences(a *machine, ids ...string) {
	if done := must(o.libraries[a].Remove(o.Context(), "", reference.Removal{Line: "l01", IDs: ids})); done.Removed == len(ids) {
		for _, id := range ids {
			o.noteEdit(a, fact{removed, id}, done.Copies)
		}
	}
}

func (o *fullOrdeal) noteEdit(a *machine, f fact, copies reference.Copies) {
	o.Logf("%v, %+v", f, copies)
	for m, facts := range o.sound {
		delete(facts, fact{imported, f.id})
		delete(facts, fact{removed, f.id})
		if m == a || copies.Uncopied == "" {
			facts[f] = true
		}
	}
}

// repair heals the plant, has all damage met, and waits until both agents have what either has.
func (o *fullOrdeal) repair() {
	for a := range o.flipped {
		a.stop() // a start reads the catalog
	}
	o.heal()
	for a := range o.flipped {
		o.check(errors.Join(readSlowly(o.Context(), a.ledger.labels, func(seglog.Entry) {}), a.ledger.scrubRecords(o.Context())))
		o.await("the repair", func() bool { return !a.ledger.MayLack(o.Context()) })
	}
	clear(o.flipped)
	o.heal()
	for _, a := range o.agents {
		_, lost, _ := o.listReferences(a)
		for _, id := range lost {
			if o.exists(fact{imported, id}) {
				o.Fatalf("%s has lost the image of %s", a.name, id)
			}
		}
		o.removeReferences(a, lost...) // which also saves the catalog
	}
	for _, a := range o.agents {
		o.await("the images", o.libraries[a].Copied)
	}
	facts := o.facts()
	for _, id := range o.exported() {
		facts = append(facts, fact{judged, id})
	}
	for _, f := range facts {
		o.sound[o.agents[0]][f], o.sound[o.agents[1]][f] = true, true
	}
}

func (o *fullOrdeal) exported() []string {
	ids, _ := o.trace(o.agents[0], part.Query{Every: true})
	o.awaitPull(o.agents[1], o.agents[0])
	return ids
}

// flipIn changes one bit in each of an agent's files that match.
func (p *plant) flipIn(a *machine, pattern string) {
	a.ledger.sealing.Lock()
	defer a.ledger.sealing.Unlock()
	for _, path := range must(filepath.Glob(filepath.Join(a.dir, pattern))) {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if errors.Is(err, fs.ErrNotExist) { // a removed reference's image has just gone
			continue
		}
		if size := must(must(file, err).Stat()).Size(); size > 0 {
			at, data := rand.Int64N(size), []byte{0} // the number of files differs between runs, and must not shift the later steps
			must(file.ReadAt(data, at))
			must(file.WriteAt([]byte{data[0] ^ 1}, at))
			p.Logf("flipped a bit at %d of %d in %s", at, size, path)
		}
		p.check(file.Close())
	}
}
