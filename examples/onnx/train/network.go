package main

import (
	"fmt"
	"image"
	"math"
	"math/rand/v2"

	"kestrel/examples/onnx/graph"
	"kestrel/examples/onnx/plate"
	"kestrel/internal/node/runtime/onnxfile"
)

const (
	kernel = 5
	// A pixel becomes (level/255 - mean)/std, here and on a node.
	mean, std = 0.5, 0.125
)

// network is a convolution, the greatest response of each of its filters anywhere in the picture, and a weighted sum.
type network struct {
	filters [][kernel * kernel]float32
	weights []float32
	bias    float32
}

func newNetwork(r *rand.Rand, filters int) *network {
	n := &network{filters: make([][kernel * kernel]float32, filters), weights: make([]float32, filters)}
	for f := range n.filters {
		for i := range n.filters[f] {
			n.filters[f][i] = float32(0.1 * r.NormFloat64())
		}
		n.weights[f] = 0.3
	}
	return n
}

// pass is what the network made of one picture.
type pass struct {
	pixels []float32
	// peaks holds each filter's greatest response, and corners where it was.
	peaks   []float32
	corners []int
	// defective is the probability of a defect.
	defective float32
}

func offset(tap int) int { return tap/kernel*plate.Size + tap%kernel }

func (n *network) forward(img *image.Gray) pass {
	p := pass{pixels: make([]float32, len(img.Pix))}
	for i, level := range img.Pix {
		p.pixels[i] = (float32(level)/255 - mean) / std
	}
	logit := n.bias
	for f, filter := range n.filters {
		peak, at := float32(math.Inf(-1)), 0
		for y := range plate.Size - kernel + 1 {
			for x := range plate.Size - kernel + 1 {
				corner, response := y*plate.Size+x, float32(0)
				for tap, weight := range &filter {
					response += weight * p.pixels[corner+offset(tap)]
				}
				if response > peak {
					peak, at = response, corner
				}
			}
		}
		p.peaks, p.corners = append(p.peaks, peak), append(p.corners, at)
		logit += n.weights[f] * peak
	}
	p.defective = float32(1 / (1 + math.Exp(-float64(logit))))
	return p
}

// learn takes one step of gradient descent on the cross-entropy.
func (n *network) learn(img *image.Gray, truth, rate float32) {
	p := n.forward(img)
	step := rate * (p.defective - truth)
	for f := range n.filters {
		for tap := range n.filters[f] {
			n.filters[f][tap] -= step * n.weights[f] * p.pixels[p.corners[f]+offset(tap)]
		}
		n.weights[f] -= step * p.peaks[f]
	}
	// The peaks are large even on a good plate, so the bias has far to go.
	n.bias -= 10 * step
}

const spec = `{
  "runtime": "onnx",
  "file": "model.onnx",
  "input": {
    "name": "image",
    "datatype": "FP32",
    "shape": [1, 1, %[1]d, %[1]d],
    "image": {"layout": "NCHW", "colors": "gray", "divide_by": 255, "mean": [%v], "std": [%v]}
  },
  "output": {"name": "defective", "reject_above": 0.5},
  "options": {"threads": 1}
}
`

func (n *network) save(dir string, external bool) error {
	var filters []float32
	for _, filter := range n.filters {
		filters = append(filters, filter[:]...)
	}
	g, count := graph.Graph{External: external}, int64(len(n.filters))
	g.Input("image", "FP32", onnxfile.Dynamic, 1, plate.Size, plate.Size)
	g.Weights("filters", filters, count, 1, kernel, kernel)
	g.Weights("weights", n.weights, count, 1)
	g.Weights("bias", []float32{n.bias}, 1)
	g.Op("responses", "Conv", []string{"image", "filters"})
	g.Op("peaks", "GlobalMaxPool", []string{"responses"})
	g.Op("flat", "Flatten", []string{"peaks"}, graph.Int("axis", 1))
	g.Op("logit", "Gemm", []string{"flat", "weights", "bias"})
	g.Op("defective", "Sigmoid", []string{"logit"})
	g.Output("defective", "FP32", onnxfile.Dynamic, 1)
	return g.Save(dir, fmt.Sprintf(spec, plate.Size, mean, std))
}
