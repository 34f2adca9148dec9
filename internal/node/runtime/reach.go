package runtime

import (
	"fmt"
	"math"
	"slices"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/oip"
	"kestrel/runner"
)

// A threshold that no score reaches gives every part the same verdict. The rule is the same for every runtime. What an
// output's values can be is known from an ONNX file, from a runner's word, or from the values that it has given.

// scoreRange returns the lowest and the highest score of an output with such values. The shape may be unknown.
func (o *output) scoreRange(values onnxfile.Interval, shape []int64) (low, high float32) {
	chance := func(logit float32, others int) float32 {
		return float32(1 / (1 + float64(others)*math.Exp(-float64(logit))))
	}
	switch o.activation {
	case "sigmoid":
		return chance(values.Low, 1), chance(values.High, 1)
	case "softmax":
		width, spread := o.width(), values.High-values.Low
		if !o.reduce && len(shape) > 0 {
			width = int(slices.Max(shape))
		}
		if width < 2 {
			return 0, chance(spread, 1)
		}
		return chance(-spread, width-1), chance(spread, width-1)
	}
	return values.Low, values.High
}

// checkReach refuses a threshold outside the scores of an output with such values.
func (o *output) checkReach(values onnxfile.Interval, shape []int64, t thresholds) error {
	low, high := o.scoreRange(values, shape)
	// A second sigmoid gives one half only for a chance of exactly zero, which takes rounding.
	const sigmoidOfOne = 0.7311
	if o.below && low == 0.5 && high <= sigmoidOfOne {
		low = math.Nextafter32(low, 1)
	}
	i := slices.IndexFunc(t, func(threshold float32) bool { return threshold != never && (threshold < low || threshold > high) })
	// A YOLOv5's scores are products of its values.
	if i < 0 || o.layout == layoutYOLOv5 {
		return nil
	}
	advice := ""
	if o.activation != "none" {
		advice = `; if the model has an activation of its own, leave out "activation"`
	}
	return fmt.Errorf("every score of the output %q lies between %.3g and %.3g, so a threshold of %v would give every part the same verdict%s",
		o.name, low, high, t[i], advice)
}

// statedRange reads what a runner has said of the output's values.
func statedRange(loaded runner.Loaded) onnxfile.Interval {
	values := onnxfile.Unbounded
	if loaded.Lowest != nil {
		values.Low = float32(*loaded.Lowest)
	}
	if loaded.Highest != nil {
		values.High = float32(*loaded.Highest)
	}
	return values
}

// checkLogits doubts an output that is said to hold logits, as long as all its values have been chances, and chances cannot
// reach the threshold. A sound model ends that with its warm-up, or with the first part of which it is sure.
func (e *exchange) checkLogits(scores oip.Tensor) error {
	// A detector's lists may hold only padding until it finds something.
	if e.output.activation == "none" || e.output.classOutput != "" || len(scores.Data) == 0 || e.gaveLogits.Load() {
		return nil
	}
	// A softmax in 16 bits may round a little past 1.
	const slack = 1e-3
	values, _ := runner.Values(scores) // a reply that does not decode gives no verdict
	if slices.ContainsFunc(values, func(v float32) bool { return v < 0 || v > 1+slack }) {
		e.gaveLogits.Store(true)
		return nil
	}
	if err := e.output.checkReach(onnxfile.Chances, scores.Shape, e.thresholds); err != nil {
		return fmt.Errorf("the model has given only values from 0 to 1, and no logits: so far %w", err)
	}
	return nil
}
