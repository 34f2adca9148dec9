package fleet

import (
	"slices"
	"testing"
)

func TestAClassMayNameItsModels(t *testing.T) {
	file, err := Parse("fleet.yaml", []byte(`
classes: [dent, {name: crack, models: [top]}]
plants:
  - {id: p01, lines: [{id: l01, nodes: 2}], classes: [{name: Crack, models: [inspect, top]}]}
  - {id: p02, lines: [{id: l01, nodes: 2}]}
`))
	if err != nil {
		t.Fatal(err)
	}
	for i, want := range []string{`"crack": [top inspect]`, `"crack": [top]`} {
		if p := file.Plants[i]; p.describeClassModels() != want || !slices.Equal(p.Classes, []string{"dent", "crack"}) {
			t.Errorf("%s has %v and %v", p.ID, p.Classes, p.ClassModels)
		}
	}
}
