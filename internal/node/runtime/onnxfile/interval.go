package onnxfile

import "math"

// Interval holds every value of a tensor, whatever the model's input. It may be wider than the values are, but never narrower.
// Its ends are rounded as a model rounds, so that a threshold at the very end counts as within it.
type Interval struct {
	Low, High float32
	// Activation is Softmax, LogSoftmax or Sigmoid, if that operator gave all the values.
	Activation string
}

var (
	infinity = float32(math.Inf(1))
	// Unbounded is the interval of values of which nothing is known.
	Unbounded = Interval{Low: -infinity, High: infinity}
	// Chances is the interval from 0 to 1.
	Chances = Interval{High: 1}
)

// spanning returns the narrowest interval that has the values.
func spanning(first float32, others ...float32) Interval {
	i := Interval{Low: first, High: first}
	for _, v := range others {
		i.Low, i.High = min(i.Low, v), max(i.High, v)
	}
	if math.IsNaN(float64(i.Low)) {
		return Unbounded
	}
	return i
}

func (i Interval) union(other Interval) Interval {
	both := spanning(i.Low, i.High, other.Low, other.High)
	if i.Activation == other.Activation {
		both.Activation = i.Activation
	}
	return both
}

// through applies a function that only rises or only falls.
func (i Interval) through(f func(float64) float64) Interval {
	return spanning(float32(f(float64(i.Low))), float32(f(float64(i.High))))
}

func (i Interval) add(other Interval) Interval { return spanning(i.Low+other.Low, i.High+other.High) }

func (i Interval) sub(other Interval) Interval { return spanning(i.Low-other.High, i.High-other.Low) }

func (i Interval) mul(other Interval) Interval {
	// An infinite end stands for finite values, so zero times it is zero.
	times := func(a, b float32) float32 {
		if a == 0 || b == 0 {
			return 0
		}
		return a * b
	}
	return spanning(times(i.Low, other.Low), times(i.Low, other.High), times(i.High, other.Low), times(i.High, other.High))
}

func (i Interval) div(other Interval) Interval {
	if other.Low <= 0 && other.High >= 0 {
		return Unbounded
	}
	return spanning(i.Low/other.Low, i.Low/other.High, i.High/other.Low, i.High/other.High)
}

func (i Interval) min(other Interval) Interval {
	return spanning(min(i.Low, other.Low), min(i.High, other.High))
}

func (i Interval) max(other Interval) Interval {
	return spanning(max(i.Low, other.Low), max(i.High, other.High))
}

func (i Interval) abs() Interval { return spanning(max(i.Low, -i.High, 0), max(-i.Low, i.High)) }
