package runtime

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/platform/yamlfile"
)

// output says how a model's output becomes a verdict.
type output struct {
	name string
	// index picks the score. It is nil if the output has one value, or with reduce.
	index *int
	// reduce takes the highest of any number of scores.
	reduce     bool
	activation string
	// layout is empty if the output holds nothing but scores. With classes, those are rows with one score for each,
	// unless classOutput names the output that has the class of each score.
	layout      string
	classes     []string
	classOutput string
	// below is set if a low score means a defect.
	below      bool
	thresholds thresholds
}

// The layouts of detectors' outputs, for N boxes and C classes.
const (
	// layoutYOLOv8 is [1, 4+C, N]: four rows of coordinates, and a row of scores for each class.
	layoutYOLOv8 = "yolov8"
	// layoutYOLOv5 is [1, N, 5+C]: coordinates, the chance of any object, and that of each class if there is one.
	layoutYOLOv5 = "yolov5"
	// layoutBoxes is [1, N, 6]: coordinates, score and class, as exports give them that have suppressed overlaps.
	layoutBoxes = "box-score-class"

	coordinates = 4
	maxClasses  = 2000
)

func readOutput(v yamlfile.Value) output {
	f := v.Fields("name", "index", "reduce", "activation", "layout", "classes", "class_output", "reject_above", "reject_below")
	o := output{name: tensorName(f["name"]), below: f["reject_below"].Present()}
	if f["index"].Present() {
		o.index = new(f["index"].Int(0, 0, 1<<30))
	}
	o.reduce = f["reduce"].OneOf("", "max") != ""
	o.activation = f["activation"].OneOf("none", "none", "sigmoid", "softmax")
	o.layout = f["layout"].OneOf("", layoutYOLOv8, layoutYOLOv5, layoutBoxes)
	o.classes = readClassNames(f["classes"])
	if f["class_output"].Present() {
		o.classOutput = tensorName(f["class_output"])
	}
	detector := o.layout != "" || o.classOutput != ""
	switch {
	case f["reject_above"].Present() == o.below:
		v.Failf("output needs either reject_above, if a high score means a defect, or reject_below")
	case o.reduce && o.index != nil:
		v.Failf("give either index, which reads one value, or reduce, which reads them all")
	case !o.reduce && (detector || o.classes != nil):
		v.Failf(`layout, classes and class_output need "reduce": "max"`)
	case o.layout != "" && o.classOutput != "":
		v.Failf("give either layout or class_output")
	case detector && o.classes == nil:
		v.Failf(`layout and class_output need "classes": the name of each class, in the model's order`)
	case o.layout != "" && o.activation != "none":
		f["activation"].Failf("the scores of the layout %s have had their activation; leave it out", o.layout)
	case o.reduce && o.activation == "softmax" && (detector || len(o.classes) < 2):
		f["activation"].Failf(`softmax with reduce needs a score for each of two "classes" or more`)
	}
	o.thresholds = o.readThresholds(f[o.thresholdField()], nil)
	return o
}

func readClassNames(v yamlfile.Value) (names []string) {
	items := v.List()
	if v.Present() && (len(items) == 0 || len(items) > maxClasses) {
		v.Failf("classes must list 1 to %d names", maxClasses)
		return nil
	}
	for _, item := range items {
		name := item.Text("")
		if name == "" || name == otherClasses || len(name) > fleet.MaxClassName || strings.ContainsFunc(name, unicode.IsControl) {
			item.Failf("a class needs a name of 1 to %d bytes, on one line", fleet.MaxClassName)
		}
		if slices.Contains(names, name) {
			item.Failf("the class %q is listed twice", name)
		}
		names = append(names, name)
	}
	return names
}

// fits reports why an output of this shape gives no score. Dimensions may be onnxfile.Dynamic.
func (o *output) fits(shape []int64) error {
	if o.reduce {
		return o.fitsRows(shape)
	}
	// A dynamic first dimension is the batch, which is one part. Any other leaves the count to the warm-up.
	count := 1
	for i, dim := range shape {
		if dim == onnxfile.Dynamic && (i > 0 || len(shape) == 1) {
			return nil
		}
		if dim != onnxfile.Dynamic {
			count *= int(dim)
		}
	}
	switch {
	case o.index == nil && count != 1:
		return fmt.Errorf(`the output %q has %d values; for a detector or a heat map, add "reduce": "max", and "layout" if it holds boxes too; `+
			`for a classifier, say with "index" which one is the score, counting from 0`, o.name, count)
	case o.index != nil && *o.index >= count:
		return fmt.Errorf("the output %q has %d values, so there is no index %d; it counts from 0", o.name, count, *o.index)
	case o.activation == "softmax" && count == 1:
		return fmt.Errorf(`the output %q has one value, whose softmax is always 1; use "sigmoid"`, o.name)
	}
	return nil
}

// misreads reports why an output whose shape fits may be read in the wrong places, so that defects pass. Publishing refuses
// that. A version that a line has already must go on loading, and so gets an objection.
func (o *output) misreads(shape []int64) error {
	long := slices.DeleteFunc(slices.Clone(shape), func(dim int64) bool { return dim <= 1 })
	switch {
	case o.index != nil && (len(long) > 1 || len(long) == 1 && long[0] > maxClasses):
		return fmt.Errorf(`the output %q has the shape %v, as of a map, tiles or views, and "index" reads only one of its values; `+
			`export it with its classes last, and write "reduce": "max" and "classes"`, o.name, shape)
	case o.width() > 1 && len(shape) == 1 && shape[0] > int64(o.width()):
		return fmt.Errorf(`nothing shows that the output has its classes last: %q is a list of %d values, and "classes" names %d; `+
			`name them all, or export it as [1, any, %[3]d]`, o.name, shape[0], o.width())
	}
	return nil
}

// width returns the number of values that belong to one box or row.
func (o *output) width() int {
	switch {
	case o.layout == layoutYOLOv8:
		return coordinates + len(o.classes)
	case o.layout == layoutYOLOv5:
		return coordinates + 1 + len(o.classes)
	case o.layout == layoutBoxes:
		return coordinates + 2
	case o.classOutput != "":
		return 1
	}
	return max(1, len(o.classes))
}

func (o *output) fitsRows(shape []int64) error {
	width, axis := int64(o.width()), len(shape)-1
	if o.layout == layoutYOLOv8 {
		axis--
	}
	switch {
	case width == 1:
		return nil
	case axis >= 0 && (shape[axis] == width || shape[axis] == onnxfile.Dynamic):
		return nil
	// This can be read, though perhaps wrongly: see misreads.
	case o.layout == "" && len(shape) == 1 && shape[0]%width == 0:
		return nil
	}
	want := fmt.Sprintf("[1, any, %d]", width)
	if o.layout == layoutYOLOv8 {
		want = fmt.Sprintf("[1, %d, any]", width)
	}
	return fmt.Errorf("the output %q has the shape %v, but its %d classes and its layout need %s", o.name, shape, len(o.classes), want)
}
