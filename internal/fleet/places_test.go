package fleet

import (
	"fmt"
	"slices"
	"testing"
)

func TestAPlantIsFoundWhereverAnotherRosterHadIt(t *testing.T) {
	var all Fleet
	for i := range 100 {
		id := PlantID(fmt.Sprint("p", i))
		all.Plants = append(all.Plants, Plant{ID: id, Lines: []Line{{ID: LineID(id + "/l1")}}})
	}
	later := Fleet{Plants: all.Plants[50:]}
	for _, f := range []*Fleet{&all, &later, &all, &all} {
		for i, p := range all.Plants {
			listed, found := f == &all || i >= 50, f.Plant(p.ID)
			lines := slices.Collect(f.Lines(Scope(p.Lines[0].ID)))
			if listed && (found == nil || found.ID != p.ID || len(lines) != 1 || lines[0].ID != p.Lines[0].ID) || !listed && (found != nil || lines != nil) {
				t.Fatalf("of %d plants, %s gives %+v and %+v", len(f.Plants), p.ID, found, lines)
			}
		}
	}
}

// BenchmarkLineOfALargeRoster finds one line among 1,000 plants.
func BenchmarkLineOfALargeRoster(b *testing.B) {
	var f Fleet
	for i := range 1000 {
		id := PlantID(fmt.Sprint("p", i))
		f.Plants = append(f.Plants, Plant{ID: id, Lines: []Line{{ID: LineID(id + "/l1")}}})
	}
	for b.Loop() {
		for range f.Lines("p500/l1") {
		}
	}
}
