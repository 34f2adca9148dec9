package references

import (
	"fmt"
	"os"
	"testing"
	"time"

	"kestrel/internal/plant/part"
	"kestrel/internal/plant/reference"
	"kestrel/oip"
)

// collected gives the line a live defect that v1 caught in that minute, and returns what its label said.
func (a *agent) collected(id, bytes string, minute int) part.Finding {
	frame := reference.Frame{oip.Bytes([]byte(bytes))}
	e := entry{Epoch: 1}.describing(id, frame, frame.Encode())
	e.Origin, e.Defective, e.CaughtBy, e.Time = reference.Collected, true, "v1", time.Unix(int64(60*minute), 0)
	must(a.t, a.writeImage(e.Image, frame.Encode()))
	a.edit("l01", []entry{e})
	return part.Finding{ID: id, Judged: e.Time, Defective: true, Labels: 1}
}

func runLow(agents ...*agent) {
	for _, room := range []int64{0, 1 << 40} {
		for _, a := range agents {
			a.room.Store(room)
		}
		settle(agents...)
	}
}

func TestAFullDiskDeletesNoImportedImage(t *testing.T) {
	a, b := twoAgents(t)
	a.add("x", "y")
	a.collected("shares the image of x", "D x", 1)
	a.collected("live", "D live", 2)
	settle(a, b)
	runLow(a, b)
	a.hasSet("shares the image of x", "x", "y")
}

func TestImagesThatAreGoneTakeNoPlaceInASet(t *testing.T) {
	a, b := twoAgents(t)
	var gone []entry
	for i := range reference.SetDefective {
		e := entry{Reference: reference.Reference{Key: reference.Key(fmt.Sprint(i)), ID: fmt.Sprint(i), Defective: true, Origin: reference.Collected}}
		e.CaughtBy, e.Time = "v0", time.Unix(int64(-60*i), 0)
		gone = append(gone, e)
	}
	a.edit("l01", gone)
	a.collected("new", "D new", 1)
	settle(b, a)
	a.hasSet("new")
}

func TestAnAgentThatStartsAloneDeletesTheImagesOfReferencesThatGo(t *testing.T) {
	a, b := twoAgents(t)
	a.add("kept", "removed")
	a.collected("before the start", "D before", 1)
	settle(a, b)
	b.down.Store(true)
	a.crash()
	a.collected("since the start", "D since", 2)
	a.remove("removed")
	p := testPlan()
	p.Site.References.ImportedOnly = true
	a.SetPlan(p)
	settle(a)
	a.is(Unheard)
	if files, _ := os.ReadDir(a.imagesDir()); len(files) != 1 {
		t.Errorf("one reference is left, and %d images", len(files))
	}
}
