package health

import (
	"reflect"
	"testing"
)

// An agent sends a tally again only if it is not equal to the last, so a field that Equal overlooks reaches HQ late.
func TestTalliesThatDifferInAnyFieldAreNotEqual(t *testing.T) {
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
		if changed.Equal(&Tally{}) || new(Tally).Equal(&changed) {
			t.Errorf("a change of %s alone leaves them equal", field.Name)
		}
	}
}
