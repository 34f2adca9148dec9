package plan

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"

	"kestrel/internal/fleet"
)

// fill gives every exported field under v a value that is not zero.
func fill(v reflect.Value) {
	switch {
	case v.CanInt():
		v.SetInt(1)
	case v.CanUint():
		v.SetUint(1)
	case v.CanFloat():
		v.SetFloat(1)
	case v.Kind() == reflect.Bool:
		v.SetBool(true)
	case v.Kind() == reflect.String:
		v.SetString("x")
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem())
	case v.Kind() == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		fill(v.Index(0))
	case v.Kind() == reflect.Array:
		fill(v.Index(0))
	case v.Kind() == reflect.Map:
		key, value := reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		fill(key)
		fill(value)
		v.Set(reflect.MakeMap(v.Type()))
		v.SetMapIndex(key, value)
	case v.Kind() == reflect.Struct:
		for i := range v.NumField() {
			if v.Field(i).CanSet() {
				fill(v.Field(i))
			}
		}
	}
}

func TestEveryFieldOfAPlanHasAPlaceInItsParts(t *testing.T) {
	var p Plan
	fill(reflect.ValueOf(&p).Elem())
	p.Lacks, p.First, p.Lines[0].Models = nil, []Epoch{2, 3}, []fleet.ModelName{"", "x"}
	want, got := reflect.ValueOf(p), reflect.ValueOf(*p.Split().Join())
	for i := range want.NumField() {
		if !reflect.DeepEqual(want.Field(i).Interface(), got.Field(i).Interface()) {
			t.Errorf("Split and Join turn %s from %v into %v: give it a place in Parts", want.Type().Field(i).Name, want.Field(i), got.Field(i))
		}
	}
}

func TestEveryFieldOfAHeaderIsReadBack(t *testing.T) {
	var parts Parts
	fill(reflect.ValueOf(&parts.Header).Elem())
	parts.Header.Format = FormatInSections
	signed := parts.Pack()
	if p, err := signed.Unpack(); err != nil || !reflect.DeepEqual(p.Split().Header, parts.Header) {
		t.Errorf("the header %+v is read as %+v, with the error %v", parts.Header, p, err)
	}
}

// threeNames has a line with a and b, one with b and c, and one with the default name.
func threeNames() *Plan {
	p := &Plan{Format: FormatInSections, Plant: "p", Epoch: 9, Models: map[Version]Model{}, Generations: map[Version]int{}, Withdrawn: []Version{"c0"}, First: []Epoch{1}}
	for i, name := range []fleet.ModelName{"a", "b", "c", ""} {
		v := Version(name.String() + "1")
		p.list(&Listing{Version: v, Model: Model{Name: name, Size: 1}, Generation: 1, First: Epoch(2 + i), FirstGood: Epoch(3 + i)})
		p.Rollouts = append(p.Rollouts, Rollout{Release: Release{Version: v, Since: Epoch(8 - i)}, Late: name == "c"})
	}
	slices.SortFunc(p.Rollouts, Rollout.Compare)
	for _, roster := range []fleet.Line{{ID: "p/l1", Models: []fleet.ModelName{"b", "a"}}, {ID: "p/l2", Models: []fleet.ModelName{"b", "c"}}, {ID: "p/l3"}} {
		line := Line{Line: roster}
		for _, name := range roster.Names() {
			line.SetTrack(Track{Model: name, Good: []Release{{Version: Version(name.String() + "1"), Since: Epoch(1 + len(p.Lines))}}})
		}
		p.Lines = append(p.Lines, line)
	}
	return p
}

func sent(t *testing.T, s *Signed) *Signed {
	t.Helper()
	var received Signed
	if text, err := json.Marshal(s); err != nil || json.Unmarshal(text, &received) != nil {
		t.Fatalf("the plan does not travel: %v", err)
	}
	return &received
}

func TestAPlanIsTheSameInSections(t *testing.T) {
	want := threeNames()
	got, err := sent(t, new(want.Split().Pack())).Unpack()
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v and the error %v, want %+v", got, err, want)
	}
}

func TestALinesPartHasItsNamesAndEveryWithdrawal(t *testing.T) {
	whole := threeNames()
	p, err := sent(t, new(whole.Split().Pack()).ForLine("p/l1")).Unpack()
	if err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(p.Line("p/l1"), whole.Line("p/l1")) || !slices.Equal(p.Versions(), []Version{"c0", "a1", "b1"}) || !slices.Equal(p.First, []Epoch{1, 2, 3}) {
		t.Errorf("the part of p/l1 is %+v", p)
	}
	if !slices.Equal(p.Lacks, []fleet.ModelName{"", "c"}) || !p.Suits("p/l1") || p.Suits("p/l2") || p.Suits("p/l3") {
		t.Errorf("it lacks %q, and must suit only p/l1", p.Lacks)
	}
}

func TestASectionOfAnotherPlanCountsAsMissing(t *testing.T) {
	other := threeNames()
	other.Withdrawn, other.Lines[2].Good[0].Version = []Version{"b0"}, "forged"
	signed, foreign := threeNames().Split().Pack(), other.Split().Pack()
	signed.Sections[commonSections] = foreign.Sections[commonSections]
	if p, err := sent(t, &signed).Unpack(); err != nil || p.Suits("p/l3") || len(p.Line("p/l3").Good) > 0 {
		t.Errorf("with another section of the default name, the plan is %+v, and the error %v", p, err)
	}
	if _, err := sent(t, &Signed{Body: signed.Body, Sections: foreign.Sections}).Unpack(); !errors.Is(err, ErrLacksSection) {
		t.Errorf("with other withdrawals, the error is %v", err)
	}
}

func TestANodeRunsTheFirstVariantThatItsTagsFit(t *testing.T) {
	nodes := []fleet.Node{{ID: "p/l1/n1"}, {ID: "p/l1/n2", Tags: fleet.Tags{"hw": "orin"}}, {ID: "p/l1/n3", Tags: fleet.Tags{"hw": "pi"}}}
	kinds := Variants{{Name: "orin", Tags: fleet.TagFilter{"hw": {"orin"}, "lens": {"wide"}}}, {Name: "x86", Tags: fleet.TagFilter{"hw": {"x86", "orin"}}}}
	p := &Plan{
		Lines:    []Line{{Line: fleet.Line{ID: "p/l1", Tags: fleet.Tags{"hw": "x86", "lens": "wide"}, Nodes: nodes}}},
		Models:   map[Version]Model{"plain": {Size: 7}, "kinds": {}, "any": {}},
		Variants: map[Version]Variants{"kinds": kinds, "any": append(slices.Clip(kinds), Variant{Name: "cpu"})},
	}
	for _, c := range []struct {
		version Version
		node    fleet.NodeID
		want    VariantName
		fits    bool
	}{
		{"kinds", "p/l1/n1", "x86", true}, {"kinds", "p/l1/n2", "orin", true}, {"kinds", "p/l1/n3", "", false},
		{"any", "p/l1/n3", "cpu", true}, {"plain", "p/l1/n2", "", true}, {"unknown", "p/l1/n1", "", false},
	} {
		if got, fits := p.VariantOf(c.version, c.node); got.Name != c.want || fits != c.fits {
			t.Errorf("%s runs %s as %q (%v), want %q (%v)", c.node, c.version, got.Name, fits, c.want, c.fits)
		}
	}
	if plain, _ := p.VariantOf("plain", "p/l1/n1"); plain.Model.Size != 7 {
		t.Errorf("a version without variants has the files %+v", plain.Model)
	}
}
