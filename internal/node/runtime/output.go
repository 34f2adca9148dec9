package runtime

import (
	"errors"
	"fmt"
	"math"
	"slices"
)

// output says how a model's output becomes a verdict.
type output struct {
	name string
	// index picks the score. It is nil if the output has one value.
	index      *int
	activation string
	// One of above and below is set. A score at the threshold rejects.
	above, below *float32
}

// errNoScore leaves the part to a line mate or unjudged, and counts against a candidate.
var errNoScore = errors.New("the model's output holds NaN or infinity")

func (o *output) parse(v value) error {
	err := v.object(fields{
		"name":         name(&o.name),
		"index":        into(&o.index, "a whole number from 0", func(i *int) bool { return *i >= 0 }),
		"activation":   oneOf(&o.activation, "none", "sigmoid", "softmax"),
		"reject_above": into(&o.above, "a number", nil),
		"reject_below": into(&o.below, "a number", nil),
	}, "name")
	if err != nil {
		return err
	}
	if (o.above == nil) == (o.below == nil) {
		return v.errorf("output needs either reject_above, if a high score means a defect, or reject_below")
	}
	threshold := o.above
	if threshold == nil {
		threshold = o.below
	}
	if (o.activation == "sigmoid" || o.activation == "softmax") && (*threshold <= 0 || *threshold >= 1) {
		return v.errorf("a score after %s lies between 0 and 1, so a threshold of %v would give every part the same verdict", o.activation, *threshold)
	}
	return nil
}

// fits reports why an output of so many values gives no score.
func (o *output) fits(count int) error {
	switch {
	case o.index == nil && count != 1:
		return fmt.Errorf(`the output %q has %d values; say with "index" which one is the score, counting from 0`, o.name, count)
	case o.index != nil && *o.index >= count:
		return fmt.Errorf("the output %q has %d values, so there is no index %d; it counts from 0", o.name, count, *o.index)
	case o.activation == "softmax" && count == 1:
		return fmt.Errorf(`the output %q has one value, whose softmax is always 1; use "sigmoid"`, o.name)
	}
	return nil
}

func (o *output) rejects(values []float32) (bool, error) {
	if err := o.fits(len(values)); err != nil {
		return false, err
	}
	if slices.ContainsFunc(values, func(v float32) bool { return math.IsNaN(float64(v)) || math.IsInf(float64(v), 0) }) {
		return false, errNoScore
	}
	if o.above != nil {
		return o.score(values) >= *o.above, nil
	}
	return o.score(values) <= *o.below, nil
}

func (o *output) score(values []float32) float32 {
	score := values[0]
	if o.index != nil {
		score = values[*o.index]
	}
	switch o.activation {
	case "sigmoid":
		return float32(1 / (1 + math.Exp(-float64(score))))
	case "softmax":
		sum := 0.0
		for _, v := range values {
			sum += math.Exp(float64(v) - float64(score))
		}
		return float32(1 / sum)
	}
	return score
}
