package runtime

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"kestrel/internal/api"
	"kestrel/internal/fleet"
	"kestrel/internal/modelstore"
	"kestrel/internal/node/runtime/picture"
)

type object = map[string]any

// decodeSpec reads a model.json that has been checked. Its numbers keep their digits.
func decodeSpec(text []byte) (top object, overrides []object, err error) {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err = decoder.Decode(&top)
	items, isList := top["overrides"].([]any)
	if !isList {
		items = []any{top["overrides"]}
	}
	for _, item := range items {
		if override, ok := item.(object); ok {
			overrides = append(overrides, override)
		}
	}
	delete(top, "overrides")
	return top, overrides, err
}

func scopeOf(override object) fleet.Scope { return fleet.Scope(fmt.Sprint(override["scope"])) }

func tuningOf(files *modelstore.Upload, s *childSpec) (t api.Tuning, _ error) {
	top, _, err := decodeSpec(s.text)
	if err != nil {
		return t, err
	}
	if output, ok := top["output"].(object); ok {
		output[s.output.thresholdField()] = nil
	}
	bare, _ := json.Marshal(top) // it was JSON
	base, err := files.With(SpecFile, bare)
	if err != nil {
		return t, err
	}
	changes := map[fleet.Scope]thresholds{fleet.Everything: nil}
	for _, override := range s.overrides {
		changes[override.scope] = override.changes
	}
	t = api.Tuning{Base: base.Model.Digest, Overrides: map[fleet.Scope]string{}}
	for scope, own := range changes {
		inForce := s.output.thresholds.with(changes[fleet.Scope(fleet.LineID(scope).Plant())]).with(own)
		t.Overrides[scope] = fmt.Sprintf("%.8x", sha256.Sum256(fmt.Append(nil, inForce)))
	}
	return t, nil
}

var errByClass = errors.New("one number would replace its thresholds by class: change those in the model.json from 'kestrel model get', and publish that")

// differsByClass reports whether the classes that one number for a plant or line would set inherit several thresholds.
func (s *childSpec) differsByClass(scope fleet.Scope) bool {
	inherited := s.output.thresholds
	for _, override := range s.overrides {
		if override.scope == fleet.Scope(fleet.LineID(scope).Plant()) {
			inherited = inherited.with(override.changes)
		}
	}
	var replaced thresholds
	for class, threshold := range inherited {
		if s.output.thresholds[class] != never {
			replaced = append(replaced, threshold)
		}
	}
	return len(slices.Compact(replaced)) > 1
}

// Tune returns a model.json with another threshold: for the scopes, or without any the model's own.
// field is reject_above or reject_below. It records a decoder as Gather does.
func Tune(spec []byte, scopes []fleet.Scope, field string, threshold float64) ([]byte, error) {
	s, err := parseSpec(SpecFile, spec)
	if err != nil {
		return nil, err
	}
	child, ok := s.(*childSpec)
	if !ok {
		return nil, errors.New("a simulated model has no threshold")
	}
	if own := child.output.thresholdField(); own != field {
		return nil, fmt.Errorf("its model.json has %s, and not %s", own, field)
	}
	top, overrides, err := decodeSpec(child.text)
	if err != nil {
		return nil, err
	}
	var places []object
	if output, ok := top["output"].(object); ok && len(scopes) == 0 {
		places = append(places, output)
	}
	for _, scope := range scopes {
		i := slices.IndexFunc(overrides, func(o object) bool { return scopeOf(o) == scope })
		if i < 0 && child.differsByClass(scope) {
			return nil, errByClass
		}
		if i < 0 {
			i, overrides = len(overrides), append(overrides, object{"scope": scope})
		}
		places = append(places, overrides[i])
	}
	for _, place := range places {
		if _, byClass := place[field].(object); byClass {
			return nil, errByClass
		}
		place[field] = threshold
	}
	if len(overrides) > 0 {
		top["overrides"] = overrides
	}
	text, err := json.MarshalIndent(top, "", "  ")
	if err != nil {
		return nil, err
	}
	if child.lacksDecoder() {
		text = withDecoder(text, picture.Strict)
	}
	_, err = parseSpec(SpecFile, text)
	return text, err
}
