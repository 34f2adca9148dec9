package health

import (
	"reflect"
	"testing"
)

// An agent sends a tally again only if it is not equal to the last, so a field that Equal overlooks reaches HQ late.
func TestTalliesThatDifferInAnyFieldButTheirEpochAreNotEqual(t *testing.T) {
	var change func(reflect.Value)
	change = func(v reflect.Value) {
		switch v.Kind() {
		case reflect.Struct:
			change(v.Field(0))
		case reflect.Slice:
			v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		case reflect.Pointer:
			v.Set(reflect.New(v.Type().Elem()))
		case reflect.Bool:
			v.SetBool(true)
		case reflect.String:
			v.SetString("x")
		default:
			v.Set(reflect.ValueOf(1).Convert(v.Type()))
		}
	}
	for field := range reflect.TypeFor[Tally]().Fields() {
		var changed Tally
		change(reflect.ValueOf(&changed).Elem().FieldByIndex(field.Index))
		if want := field.Name == "AsOf"; changed.Equal(&Tally{}) != want || new(Tally).Equal(&changed) != want {
			t.Errorf("a change of %s alone must leave them equal: %v", field.Name, want)
		}
	}
	one, same, other := Tally{Trial: &Tally{Labels: 10}}, Tally{Trial: &Tally{Labels: 10}}, Tally{Trial: &Tally{Labels: 20}}
	if !one.Equal(&same) || one.Equal(&other) {
		t.Error("trials must be compared by what they say")
	}
}
