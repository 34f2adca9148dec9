package runtime

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/onnxfile"
)

// Only publishing makes the checks in this file. Such models load and pass defects without an error, but one that a line
// serves already must keep loading, and keep its verdicts.

// checkThresholds refuses thresholds that do not do what they seem to.
func (s *childSpec) checkThresholds() error {
	o := &s.output
	if o.below && len(o.classes) > 1 {
		return s.fields["output"].Position().Errorf("reject_below reads only the highest score of all classes, so a part that lacks one of them would pass; " +
			"export the lowest of the classes' best scores as an output, and name no classes")
	}
	byScope := map[fleet.Scope]thresholds{}
	for _, override := range s.overrides {
		byScope[override.scope] = override.changes
	}
	for _, line := range s.overrides {
		if line.scope.Kind() != "line" {
			continue
		}
		plant := fleet.Scope(fleet.LineID(line.scope).Plant())
		inPlant := o.thresholds.with(byScope[plant])
		if slices.Min(inPlant.with(line.changes)) == never {
			return line.at.Errorf("with the override of %s, no class could ever reject a part on %s", plant, line.scope)
		}
		for class, threshold := range inPlant {
			if line.unnamed[class] && threshold != never && isNaN(line.changes[class]) {
				return line.at.Errorf(`%s turns the class %q on, and one threshold for all on %s leaves it out; give it its own here, as {%[2]q: 0.5, "*": 0.5}`,
					plant, o.classes[class], line.scope)
			}
		}
	}
	return nil
}

// revival is a line's one threshold for all classes that turns on a class which its plant has set to never.
type revival struct {
	line fleet.LineID
	error
}

// revivals are refused only in a new model. One that is published keeps its verdicts, and must stay open to tuning.
func (s *childSpec) revivals() (all []revival) {
	inPlant := map[fleet.Scope]thresholds{}
	for _, override := range s.overrides {
		inPlant[override.scope] = override.changes
	}
	for _, line := range s.overrides {
		plant := fleet.Scope(fleet.LineID(line.scope).Plant())
		for class, threshold := range inPlant[plant] {
			if threshold == never && line.scope != plant && line.unnamed[class] && !isNaN(line.changes[class]) {
				name := s.output.classes[class]
				all = append(all, revival{fleet.LineID(line.scope), line.at.Errorf(`%s turns the class %q off, and one threshold for all on %s would turn it on; `+
					`name it here, as {%[2]q: "never", "*": 0.5}`, plant, name, line.scope)})
				break
			}
		}
	}
	return all
}

// checkNoPlanes refuses an output that has its classes in another dimension than the last. Neighbouring pixels would be
// taken for the classes.
func (o *output) checkNoPlanes(t onnxfile.Tensor) error {
	last := len(t.Shape) - 1
	if o.layout != "" || o.width() == 1 || last < 2 || t.Shape[last] != onnxfile.Dynamic || !slices.Contains(t.Shape[1:last], int64(o.width())) {
		return nil
	}
	return fmt.Errorf("the output %s has a plane for each class, and its classes must come last; export it as [1, any, %d]", t, o.width())
}

// unfilledTail is how much of a file's end must be empty for that to count as a copy that has stalled.
const unfilledTail = 1 << 20

// checkFilled refuses weights that end in zeros. A copy from another machine may set a file's size first, and then stall.
func checkFilled(path string, size int64) error {
	if size < unfilledTail {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return fmt.Errorf("which cannot be read: %w", err)
	}
	defer file.Close()
	end := make([]byte, unfilledTail)
	if _, err := file.ReadAt(end, size-unfilledTail); err != nil {
		return fmt.Errorf("which cannot be read: %w", err)
	}
	if bytes.Count(end, []byte{0}) == unfilledTail {
		return errors.New("which ends in a MiB of zeros, as a copy does that has not ended; if those are its weights, export them within the model's file")
	}
	return nil
}
