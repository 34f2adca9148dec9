package fleet

import (
	"slices"
	"strings"
	"testing"
)

func TestPlantsHaveTheFleetsClassesAndTheirOwn(t *testing.T) {
	const plants = "plants:\n- {id: p01, lines: [{id: l01, nodes: 2}]}\n- {id: p02, classes: [Grat außen, CRACK], lines: [{id: l01, nodes: 2}]}\n"
	f, err := Parse("fleet.yaml", []byte("classes: [crack, 17]\n"+plants))
	if err != nil {
		t.Fatal(err)
	}
	if got := f.Plants[1].Classes; !slices.Equal(got, []string{"crack", "17", "Grat außen"}) {
		t.Errorf("p02 has the classes %q", got)
	}
	if name, _ := f.Plants[1].Class(" grat AUßEN "); name != "Grat außen" {
		t.Errorf("a label's spelling gave %q", name)
	}
	if _, ok := f.Plants[0].Class("Grat außen"); ok {
		t.Error("p01 has a class of p02")
	}
	fewer, _ := Parse("fleet.yaml", []byte(plants))
	if diff := strings.Join(f.Diff(fewer), "\n"); !strings.Contains(diff, "p01 classes") {
		t.Errorf("the difference is %q", diff)
	}
	if _, err := Parse("fleet.yaml", []byte("classes: [\"a\\nb\"]\n"+plants)); err == nil {
		t.Error("a name of two lines was taken")
	}
}
