package references

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kestrel/internal/fleet"
	"kestrel/internal/plan"
	"kestrel/internal/plant/reference"
	"kestrel/internal/site/backup"
)

// backUp returns the folder of an extracted backup.
func (a *agent) backUp() (string, error) {
	var file bytes.Buffer
	w, err := backup.NewWriter(&file, backup.Header{Plant: "p01", Time: time.Now()})
	if err := errors.Join(err, a.Backup(a.t.Context(), w, ".", false), w.Close()); err != nil {
		return "", err
	}
	r, err := backup.NewReader(&file)
	must(a.t, err)
	dir := a.t.TempDir()
	return dir, r.Extract(dir)
}

func (a *agent) wipe() {
	a.Dir = a.t.TempDir()
	a.crash()
}

func (a *agent) restore(saved string) {
	must(a.t, Restore(saved, a.Dir))
	a.crash()
}

// flip changes one bit of the first file in a folder.
func (a *agent) flip(folder string) {
	files, _ := filepath.Glob(filepath.Join(a.Dir, folder, "*"))
	data, err := os.ReadFile(files[0])
	must(a.t, err)
	data[len(data)/4] ^= 1
	must(a.t, os.WriteFile(files[0], data, 0o600))
}

func TestABackupHasWhatItsAgentsDiskHasLost(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x", "y")
	a.room.Store(1 << 30)
	b.add("z")
	a.flip("catalog")
	a.flip("images")
	saved, err := a.backUp()
	must(t, err)
	b.down.Store(true)
	if _, err := a.backUp(); err == nil {
		t.Error("a backup passes for whole without the images of an agent that does not answer")
	}
	b.down.Store(false)
	a.wipe()
	b.wipe()
	a.restore(saved)
	settle(a, b)
	a.hasSet("x", "y", "z")
}

func TestARestoreRepairsReferences(t *testing.T) {
	for _, folder := range []string{"catalog", "images"} {
		t.Run(folder, func(t *testing.T) {
			a, b := twoAgents(t)
			a.add("x", "y")
			saved, err := a.backUp()
			must(t, err)
			b.wipe()
			a.flip(folder)
			a.restore(saved)
			settle(a, b)
			b.hasSet("x", "y")
		})
	}
}

func TestARemovalEndsOnlyTheImportsThatItKnew(t *testing.T) {
	for name, meet := range map[string]func(a, b *agent, saved string){
		"in a backup": func(a, b *agent, saved string) {
			b.wipe()
			a.add("x")
			a.restore(saved)
		},
		"at the other agent": func(a, b *agent, _ string) {
			b.down.Store(true)
			a.add("x")
			b.down.Store(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			a, b := twoAgents(t)
			a.add("x", "y")
			a.remove("x", "y")
			saved, err := a.backUp()
			must(t, err)
			a.wipe()
			meet(a, b, saved)
			settle(a, b)
			a.hasSet("x")
			b.hasSet("x")

			saved, err = a.backUp()
			must(t, err)
			b.remove("x")
			a.restore(saved)
			settle(a, b)
			a.hasSet()
		})
	}
}

func TestAListIsPartialWhileTheOtherAgentIsSilentAndNotRevoked(t *testing.T) {
	a, b := twoAgents(t)
	b.down.Store(true)
	if listing, err := a.List(t.Context(), Query{}); err != nil || !listing.Partial {
		t.Errorf("got %+v, %v", listing, err)
	}
	a.crash()
	p := testPlan()
	p.Agents, p.Revoked = []string{"p01/site/1"}, make([]plan.KeyID, 1)
	a.SetPlan(p)
	must(t, a.add("x").Err())
	a.hasSet("x")
	a.is(Whole)
}

func TestImagesStayWhileDamageHidesTheirReferences(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	a.add("y")
	a.flip("catalog")
	a.crash()
	b.wipe()
	settle(a, b)
	if files, _ := os.ReadDir(a.imagesDir()); len(files) != 2 {
		t.Errorf("%d of 2 images are left", len(files))
	}
}

func TestABackupIsNotWholeWhileAnImportedImageIsLost(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	a.flip("images")
	b.flip("images")
	for range 2 {
		if _, err := a.backUp(); err == nil {
			t.Error("a backup passes for whole without the image")
		}
	}
	w, err := backup.NewWriter(&bytes.Buffer{}, backup.Header{Plant: "p01", Time: time.Now()})
	must(t, err)
	must(t, a.Backup(t.Context(), w, ".", true))
	a.remove("x")
	_, err = a.backUp()
	must(t, err)
}

func TestALostImageOfARetiredLineCanBeRemovedOrAddedAgain(t *testing.T) {
	for _, mend := range []func(*agent){func(a *agent) { a.remove("x") }, func(a *agent) { a.add("x") }} {
		a, b := twoAgents(t)
		a.add("x")
		retired := testPlan()
		retired.Lines[0].ID = "p01/l02"
		for _, each := range []*agent{a, b} {
			each.SetPlan(retired)
			each.flip("images")
		}
		if _, err := a.backUp(); err == nil {
			t.Error("a backup passes for whole without an image that the line would have on its return")
		}
		mend(a)
		_, err := a.backUp()
		must(t, err)
	}
}

func TestAListIsPartialWhileDamageHidesReferencesThatNoAgentHas(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	a.add("y")
	a.flip("catalog")
	b.wipe()
	for _, partial := range []bool{true, false} {
		for range 2 {
			a.crash()
			a.scrubCatalog()
			settle(a, b)
			if listing, err := a.List(t.Context(), Query{}); err != nil || listing.Partial != partial || a.MayLack(t.Context()) != partial {
				t.Errorf("got %+v, %v", listing, err)
			}
		}
		if added := a.add("z"); (added.Lost == 1) != partial || (added.Err() != nil) != partial {
			t.Errorf("the next import gives %+v", added)
		}
	}
}

func TestNeitherAgentIsWholeAfterDamageToTheOnlyCopyOfTheLastImport(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	a.flip("catalog")
	a.crash()
	b.wipe()
	settle(a, b)
	if !a.MayLack(t.Context()) {
		t.Error("the damage passes for a write that a crash cut short")
	}
	if !b.MayLack(t.Context()) {
		t.Error("the new agent vouches for what it has copied")
	}
	if added := b.add("z"); added.Lost != 1 || a.MayLack(t.Context()) || b.MayLack(t.Context()) {
		t.Errorf("an import at the new agent gives %+v", added)
	}
}

func TestTheLossOfTheCatalogsEndIsNotTakenForATornWrite(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x")
	before := a.log.End()
	a.add("y")
	must(t, os.Truncate(a.log.Path(before), before.Offset))
	b.wipe()
	for range 2 {
		a.crash()
		settle(a, b)
		a.NoteMissed(fleet.TrackID{Line: lineID}, reference.Missed{Version: "v1", Keys: []reference.Key{a.hasSet("x").References[0].Key}})
		settle(a, b) // a later save must not forget the loss
		if images := len(a.catalog.stored); !a.MayLack(t.Context()) || images != 2 {
			t.Fatalf("the library passes for whole, or has only %d images", images)
		}
	}
	if added := a.add("z"); added.Lost != 1 {
		t.Errorf("the next import gives %+v", added)
	}
	a.crash()
	settle(a, b)
	if a.MayLack(t.Context()) {
		t.Error("the library is still partial after a person was told")
	}
}
