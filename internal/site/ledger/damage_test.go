package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/plant/part"
	"kestrel/internal/site/backup"
)

// This adds to the other random faults: flipped bits, restores, a second model name, and wrong clocks on nodes and an agent at once.
func TestEveryAnswerIsWholeOrSaysSoUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstFaultSeed; seed < *firstFaultSeed+*faultSeeds/2; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			o := &ordeal{plant: newPlant(t, 2, 4), rand: rand.New(rand.NewPCG(uint64(seed), 1)), version: "v2"}
			o.wrongClocks = o.nodes
			for round := range 3 {
				for range 10 {
					o.produce()
					o.step()
				}
				o.heal()
				o.crashOnAWithdrawnVersion()
				o.crashUnderTwoWrongClocks()
				o.heal()
				o.sendLabels()
				o.heal()
				o.checkDamage((seed+round)%2 == 0)
			}
			o.heal()
			o.checkTraces()
			o.checkLabels()
		})
	}
}

func (o *ordeal) crashOnAWithdrawnVersion() {
	for _, n := range o.running(o.nodes) {
		n.stuck = &plan.Release{Version: o.version, Since: o.plan.Epoch}
	}
	withdrawn := o.version
	o.ship()
	for range 4 {
		o.produce()
	}
	for _, n := range o.nodes {
		o.kill(n)
	}
	o.checkTrace(part.Query{Version: withdrawn}, o.agents...)
	o.heal()
}

// Only both agents together can answer for a range of time then.
func (o *ordeal) crashUnderTwoWrongClocks() {
	a := o.pick(o.agents)
	for _, m := range append(o.running(o.nodes), a) {
		m.ahead.Store(int64(day))
	}
	q := part.Query{Version: o.version, From: time.Now().Add(-time.Second), To: time.Now().Add(time.Hour)}
	for range 4 {
		o.produce()
	}
	for _, n := range o.nodes {
		o.kill(n)
	}
	o.checkTrace(q, o.agents...)
	a.ahead.Store(0)
}

// checkDamage flips bits in one agent's records and labels. It then reads them, or restores a backup of them.
func (o *ordeal) checkDamage(restores bool) {
	a := o.pick(o.agents)
	records, _ := o.follow(a, "")
	labels := storedLabels(a)
	o.flip(a, recordsName)
	o.flip(a, labelsName)
	if restores {
		o.restoreAfterLosingBoth(a)
		o.heal()
	}
	for _, label := range labels {
		if found := must(a.ledger.LabelsOf(o.Context(), label.Part)); len(found.Labels) == 0 && (restores || !found.Partial) {
			o.Fatalf("%s has no label for %s, and gives %+v", a.name, label.Part, found)
		}
	}
	fed, feed := o.follow(a, "")
	for record := range records {
		if fed[record] == "" && (restores || !feed.Partial) {
			o.Fatalf("the feed of %s lacks %s; partial: %t", a.name, record, feed.Partial)
		}
	}
	o.await("the repair", func() bool { return !a.ledger.MayLack(o.Context()) })
}

func (o *ordeal) flip(a *machine, log string) { o.flipIn(a, filepath.Join(log, "0*")) }

// restoreAfterLosingBoth takes the first backup that passes for whole, and starts only its agent on that.
func (p *plant) restoreAfterLosingBoth(a *machine) {
	var file bytes.Buffer
	p.await("a backup", func() bool {
		file.Reset()
		w := must(backup.NewWriter(&file, backup.Header{Plant: "p01", Time: shift}))
		return errors.Join(a.ledger.Backup(p.Context(), w, ".", false), w.Close()) == nil
	})
	for _, m := range p.agents {
		p.wipe(m)
	}
	saved := p.TempDir()
	p.check(errors.Join(must(backup.NewReader(&file)).Extract(saved), Restore(saved, a.dir)))
	p.start(a)
}
