package fleet

import (
	"maps"
	"strings"
	"testing"
)

const taggedFleet = `plants:
- id: p01
  tags: {product: knuckle, camera: 5.0}
  lines: [{id: l01, nodes: 1}, {id: l02, nodes: 1, tags: {product: shaft}}]
- {id: p02, lines: [{id: l01, nodes: 1, tags: {product: knuckle}}, {id: l02, nodes: 1}]}
`

func TestLinesHaveTheirPlantsTagsAndTheirOwn(t *testing.T) {
	f, err := Parse("fleet.yaml", []byte(taggedFleet))
	if err != nil {
		t.Fatal(err)
	}
	for scope, want := range map[Scope]Scopes{
		"product=knuckle": NewScopes("p01/l01", "p02/l01"), "camera=5.0": NewScopes("p01/l01", "p01/l02"), "product=hub": {}, "p02": NewScopes("p02"),
	} {
		if got := f.Select(scope); !maps.Equal(got, want) || f.Has(scope) != (len(want) > 0) {
			t.Errorf("%s selects %v", scope, got)
		}
	}
	filter := TagFilter{"product": {"shaft", "hub"}, "camera": {"5.0"}}
	for line := range f.Lines(Everything) {
		if filter.Fits(line.Tags) != (line.ID == "p01/l02") {
			t.Errorf("%s is wrong about %s", filter, line.ID)
		}
	}
	next, _ := Parse("fleet.yaml", []byte(strings.Replace(taggedFleet, "shaft", "hub", 1)))
	if diff := strings.Join(f.Diff(next), "\n"); diff != "change p01/l02 tags: camera=5.0 product=shaft -> camera=5.0 product=hub" {
		t.Errorf("the difference is %q", diff)
	}
}

func TestSlipsInTagsAreRefused(t *testing.T) {
	for tags, want := range map[string]string{
		"[knuckle]": "tags must hold fields", "{product: [a, b]}": "must be a single value", "{product: a b}": "not a valid name", "{a=b: c}": "not a valid name",
	} {
		_, err := Parse("fleet.yaml", []byte(strings.Replace(taggedFleet, "{product: shaft}", tags, 1)))
		if err == nil || !strings.Contains(err.Error(), "fleet.yaml:4: ") || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", tags, err)
		}
	}
	for _, scope := range []string{"product=", "=knuckle", "a=b=c", "p01/product=knuckle", "a=b,c=d"} {
		if _, err := ParseSelector(scope); err == nil {
			t.Errorf("%s was taken", scope)
		}
	}
}
