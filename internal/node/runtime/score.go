package runtime

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"kestrel/oip"
	"kestrel/runner"
)

// errNoScore leaves the part to a line mate or unjudged, and counts against a candidate.
var errNoScore = errors.New("the model's output holds NaN or infinity")

// notFound is the score of a class of which a detector has found nothing.
var notFound = float32(math.Inf(-1))

// judge gives the verdict for an output whose shape fits. classes is the output that classOutput names, if any.
//
// The result has the class with the highest score among those that reject the part, or failing that, among all.
func (o *output) judge(scores, classes oip.Tensor, t thresholds) (Result, error) {
	best, err := o.scores(scores, classes)
	if err != nil {
		return Result{}, err
	}
	// A model that looks for what must be there, such as a bolt, rejects a part on which it finds nothing.
	result, found := Result{Reject: o.below, Below: o.below}, false
	for class, score := range best {
		if score == notFound || t[class] == never {
			continue
		}
		reject := score >= t[class]
		if o.below {
			reject = score <= t[class]
		}
		outranks := score > result.Score
		if reject != result.Reject && !o.below {
			outranks = reject
		}
		if found && !outranks {
			continue
		}
		result, found = Result{Reject: reject, Score: score, Below: o.below}, true
		if o.classes != nil {
			result.Class = o.classes[class]
		}
	}
	return result, nil
}

// scores returns the highest score of each class, after the activation.
func (o *output) scores(scores, classes oip.Tensor) ([]float32, error) {
	values, err := runner.Values(scores)
	if err != nil {
		return nil, err
	}
	// A finite FP64 can be too large for a float32.
	if slices.ContainsFunc(values, func(v float32) bool { return v > math.MaxFloat32 || v < -math.MaxFloat32 }) {
		return nil, errNoScore
	}
	if o.activation == "softmax" {
		width := len(values)
		if o.reduce {
			width = o.width()
		}
		for row := range slices.Chunk(values, width) {
			softmax(row)
		}
	}
	best := slices.Repeat([]float32{notFound}, max(1, len(o.classes)))
	switch {
	case o.index != nil:
		best[0] = values[*o.index]
	case o.classOutput != "":
		err = o.bestOfLists(best, values, classes)
	case o.layout == layoutBoxes:
		err = o.bestOfBoxes(best, values)
	case o.layout == layoutYOLOv5 && endsInClassNumbers(values, o.width()):
		err = fmt.Errorf(`the model's boxes end in a class's number, and not in a score; write "layout": %q`, layoutBoxes)
	default:
		o.bestOfGrid(best, values, scores.Shape)
	}
	for class, score := range best {
		if o.activation == "sigmoid" && score != notFound {
			best[class] = float32(1 / (1 + math.Exp(-float64(score))))
		}
	}
	return best, err
}

// endsInClassNumbers reports whether rows of six values have a likely box of the class 0, which as a chance would erase it.
// A YOLOv5 of one class gives every such box a chance near 1.
func endsInClassNumbers(values []float32, width int) bool {
	const likely = 0.1
	for row := range slices.Chunk(values, width) {
		if len(row) == coordinates+2 && row[coordinates] >= likely && row[coordinates+1] == 0 {
			return true
		}
	}
	return false
}

// bestOfGrid reads an output that has a score for every class at every box.
func (o *output) bestOfGrid(best, values []float32, shape []int64) {
	switch {
	case len(values) == 0:
	case o.width() == 1:
		best[0] = slices.Max(values)
	case o.layout == layoutYOLOv8:
		boxes := int(shape[len(shape)-1])
		for row := range len(values) / boxes {
			if class := row%o.width() - coordinates; class >= 0 {
				best[class] = max(best[class], slices.Max(values[row*boxes:][:boxes]))
			}
		}
	default:
		for row := range slices.Chunk(values, o.width()) {
			object := float32(1)
			if o.layout == layoutYOLOv5 {
				object, row = row[coordinates], row[coordinates+1:]
			}
			for class, score := range row {
				best[class] = max(best[class], object*score)
			}
		}
	}
}

func (o *output) bestOfBoxes(best, values []float32) error {
	for box := range slices.Chunk(values, o.width()) {
		// Exports with a fixed number of boxes fill the rest with zeros.
		if score := box[coordinates]; score > 0 {
			if err := o.note(best, score, box[coordinates+1]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (o *output) bestOfLists(best, scores []float32, classes oip.Tensor) error {
	numbers, err := runner.Values(classes)
	if err != nil {
		return err
	}
	if len(numbers) != len(scores) {
		return fmt.Errorf("the model gave %d scores in %q, and %d classes in %q", len(scores), o.name, len(numbers), o.classOutput)
	}
	for i, score := range scores {
		// Exports with a fixed number of boxes give the rest the class -1.
		if numbers[i] == -1 {
			continue
		}
		if err := o.note(best, score, numbers[i]); err != nil {
			return err
		}
	}
	return nil
}

func (o *output) note(best []float32, score, number float32) error {
	class := int(number)
	if float32(class) != number || class < 0 || class >= len(best) {
		return fmt.Errorf(`the model found the class %v, but "classes" names only 0 to %d`, number, len(best)-1)
	}
	best[class] = max(best[class], score)
	return nil
}

// softmax works in place.
func softmax(row []float32) {
	highest, sum := float64(slices.Max(row)), 0.0
	for _, v := range row {
		sum += math.Exp(float64(v) - highest)
	}
	for i, v := range row {
		row[i] = float32(math.Exp(float64(v)-highest) / sum)
	}
}
