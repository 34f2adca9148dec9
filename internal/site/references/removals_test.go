package references

import (
	"math"
	"os"
	"slices"
	"testing"
	"time"

	"kestrel/internal/plant/part/seglog"
	"kestrel/internal/plant/reference"
)

func TestARemovalThatRelease4HasStoredEndsTheImportsBeforeIt(t *testing.T) {
	a, _ := twoAgents(t)
	a.add("x")
	imported, _ := a.catalog.search(0, math.MaxInt)
	a.remove("x")
	removed, _ := a.catalog.search(0, math.MaxInt)
	upgraded := newCatalog()
	for _, ch := range removed {
		if e := ch.Entry; e != nil {
			ch.Entry = &entry{Reference: e.Reference, Edits: e.Edits, Removed: e.Removed}
		}
		upgraded.merge(ch)
	}
	upgraded.dateEarlierEdits()
	for _, ch := range imported {
		upgraded.merge(ch)
	}
	if kept := upgraded.line("l01").kept(); len(kept) > 0 {
		t.Errorf("an agent that has missed the removal brings back %+v", kept)
	}
}

func TestAnOutdatedStateIsNotPassedOn(t *testing.T) {
	a, _ := twoAgents(t)
	a.add("x")
	a.remove("x")
	changes, _ := a.catalog.since(0, math.MaxInt)
	for _, ch := range changes {
		if ch.Entry != nil && !ch.Entry.Removed {
			t.Errorf("the other agent is sent %+v", ch.Entry)
		}
	}
}

func TestARemovalEndsAnEarlierImportThatItsAgentHadLost(t *testing.T) {
	for name, meet := range map[string]func(a, b *agent, saved string){
		"in a backup":                    func(a, b *agent, saved string) { b.wipe(); a.restore(saved) },
		"in a backup at the other agent": func(_, b *agent, saved string) { b.wipe(); b.restore(saved) },
		"in an older backup, which is restored first": func(a, b *agent, saved string) {
			newer, err := a.backUp()
			must(a.t, err)
			a.wipe()
			b.wipe()
			a.restore(saved)
			a.restore(newer)
		},
		"at the other agent": func(_, _ *agent, _ string) {},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoAgents(t)
			a.add("x", "y", "z")
			a.remove("y")
			a.add("y") // it now has more edits than the later removal
			saved, err := a.backUp()
			must(t, err)
			b.down.Store(true)
			a.wipe()
			a.add("x", "y")
			a.remove("x", "y")
			meet(a, b, saved)
			b.down.Store(false)
			settle(a, b)
			a.hasSet("z")
			b.hasSet("z")
		})
	}
}

func TestAFastClocksRemovalEndsNoImportThatIsKnownToBeLater(t *testing.T) {
	for name, lost := range map[string]bool{"its agent knew the removal": false, "the removal comes from a backup": true} {
		t.Run(name, func(t *testing.T) {
			a, b := twoAgents(t)
			a.add("x")
			key := a.hasSet("x").References[0].Key
			gone := entry{Reference: reference.Reference{Key: key, Origin: reference.Imported}, Edits: 2}
			gone.Edited = time.Now().Add(time.Hour).UnixNano()
			a.edit("l01", []entry{gone.tombstone()})
			a.remove("x")
			settle(a, b)
			saved, err := a.backUp()
			must(t, err)
			a.crash()
			if lost {
				a.wipe()
				b.wipe()
			}
			a.add("x")
			a.restore(saved)
			settle(a, b)
			b.hasSet("x")
		})
	}
}

func TestTheLaterEditStandsWhateverTheAgentsClocksSay(t *testing.T) {
	importing, removing := func(a *agent) { a.add("x") }, func(a *agent) { a.add("x"); a.remove("x") }
	for name, tc := range map[string]struct {
		first, later func(*agent)
		want         []string
	}{"an import": {removing, importing, []string{"x"}}, "a removal": {importing, removing, nil}} {
		t.Run(name, func(t *testing.T) {
			a, b := twoAgents(t)
			a.Now = func() time.Time { return time.Now().Add(time.Hour) }
			a.down.Store(true)
			b.down.Store(true)
			tc.first(a)
			tc.later(b)
			a.down.Store(false)
			b.down.Store(false)
			settle(a, b)
			a.hasSet(tc.want...)
			b.hasSet(tc.want...)
		})
	}
}

func TestARepeatedImportOutlivesAnEarlierRemovalThatItsAgentHadMissed(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	a.down.Store(true)
	b.down.Store(true)
	b.remove("x")
	a.add("x")
	a.down.Store(false)
	b.down.Store(false)
	settle(a, b)
	b.hasSet("x")
}

func TestARestoreUndoesNoLaterEditOfAStateWithMoreEdits(t *testing.T) {
	for _, removes := range []bool{false, true} {
		a, b := twoAgents(t)
		classify := func(class string) {
			_, err := a.Add(t.Context(), Import{Line: "l01", Defective: true, Class: class}, uploads("x"))
			must(t, err)
		}
		a.add("x")
		old, err := a.backUp()
		must(t, err)
		classify("crack")
		classify("dent")
		saved, err := a.backUp()
		must(t, err)
		a.wipe()
		b.wipe()
		a.restore(old)
		if removes {
			a.remove("x")
		} else {
			classify("pore")
		}
		a.restore(saved)
		settle(a, b)
		if removes {
			b.hasSet()
		} else if class := b.hasSet("x").References[0].Class; class != "pore" {
			t.Errorf("the class is %s again", class)
		}
	}
}

func TestARepeatedImportErasesNoClassThatItsAgentHadLost(t *testing.T) {
	a, b := twoAgents(t)
	_, err := a.Add(t.Context(), Import{Line: "l01", Defective: true, Class: "crack"}, uploads("x"))
	must(t, err)
	saved, err := a.backUp()
	must(t, err)
	a.wipe()
	b.wipe()
	a.add("x")
	a.restore(saved)
	settle(a, b)
	for _, agent := range []*agent{a, b} {
		if class := agent.hasSet("x").References[0].Class; class != "crack" {
			t.Errorf("agent %d has the class %q", agent.Number, class)
		}
	}

	a.remove("x")
	a.add("x")
	a.restore(saved)
	settle(a, b)
	if class := a.hasSet("x").References[0].Class; class != "" {
		t.Errorf("the class %q has outlived a removal", class)
	}
}

// asRelease4 takes out of a backup's catalog what that release did not store.
func asRelease4(t *testing.T, dir string, keep func(change) bool) {
	saved, err := Open(Options{Dir: dir})
	must(t, err)
	changes, _ := saved.catalog.search(0, math.MaxInt)
	for _, ch := range changes {
		if e := ch.Entry; e != nil {
			e.Imports, e.Edited, e.Renewed = nil, 0, 0
		}
	}
	pages, err := encodePages(slices.DeleteFunc(changes, func(ch change) bool { return !keep(ch) }))
	must(t, err)
	_, content := seglog.Encode(pages)
	must(t, os.WriteFile(saved.log.Path(saved.log.End()), content, 0o600))
}

func TestABackupOfRelease4UndoesNoLaterEdit(t *testing.T) {
	a, b := twoAgents(t)
	classify := func(class string) {
		_, err := a.Add(t.Context(), Import{Line: "l01", Defective: true, Class: class}, uploads("x", "y"))
		must(t, err)
	}
	for _, class := range []string{"", "crack", "dent"} {
		classify(class)
	}
	saved, err := a.backUp()
	must(t, err)
	asRelease4(t, saved, func(change) bool { return true })
	a.wipe()
	b.wipe()
	classify("pore")
	a.remove("y")
	a.restore(saved)
	settle(a, b)
	if class := b.hasSet("x").References[0].Class; class != "pore" {
		t.Errorf("the class is %s again", class)
	}
}

func TestARemovalOfRelease4StandsOnceTheAuditHasForgottenIt(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	older, err := a.backUp()
	must(t, err)
	a.remove("x")
	a.add("y")
	newer, err := a.backUp()
	must(t, err)
	a.wipe()
	b.wipe()
	for _, saved := range []string{newer, older} {
		asRelease4(t, saved, func(ch change) bool { return ch.Edit == nil || ch.Edit.Removed == 0 })
		a.restore(saved)
	}
	settle(a, b)
	b.hasSet("y")
}
