package runtime

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"kestrel/internal/fleet"
	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/internal/node/runtime/picture"
	"kestrel/oip"
	"kestrel/runner"
)

// exchange turns frames into a runner's requests, and its replies into results, for one model on one node.
type exchange struct {
	*childSpec
	order runner.Load
	// thresholds are those of the node's line.
	thresholds thresholds
	// described is what stations are told of the returned outputs.
	described []oip.Tensor
	// sampleShape is that of the scores in the warm-up's last reply.
	sampleShape []int64
	// gaveLogits says that some value of the scores' output has been no chance.
	gaveLogits atomic.Bool
}

func (s *childSpec) on(node fleet.NodeID) *exchange {
	e := &exchange{childSpec: s, thresholds: s.output.thresholdsOn(node, s.overrides)}
	// The first protocol is used wherever it will do, so that runners which know no other keep working. It gives no shape,
	// and only that shows whether classes or an index are read in the right places.
	if s.fitsFirstProtocol() && s.output.width() == 1 && s.output.index == nil {
		e.useFirstProtocol()
		return e
	}
	e.order = e.orderIn(runner.TensorProtocol)
	e.order.Outputs = s.outputNames()
	for _, in := range s.inputs {
		e.order.Inputs = append(e.order.Inputs, in.Input)
	}
	return e
}

// fitsFirstProtocol is false with a provider, which a kestrel-onnx that knows only that protocol would ignore.
func (s *childSpec) fitsFirstProtocol() bool {
	return s.provider == "" && len(s.inputs) == 1 && len(s.returned) == 0 && s.output.classOutput == "" && s.output.layout == ""
}

func (e *exchange) useFirstProtocol() {
	e.order = e.orderIn(runner.Protocol)
	e.order.Input, e.order.Output = e.inputs[0].Input, e.output.name
}

func (s *childSpec) orderIn(protocol int) runner.Load {
	return runner.Load{Protocol: protocol, File: s.file, Options: s.options, Numbered: true, Random: s.random}
}

// outputNames lists each output that the node needs once, starting with the score's.
func (s *childSpec) outputNames() []string {
	names := []string{s.output.name}
	for _, name := range append([]string{s.output.classOutput}, s.returned...) {
		if name != "" && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// sentFor returns what the station sent for an input, or nil.
func (e *exchange) sentFor(in input, frame *Frame) *picture.Frame {
	switch {
	case len(frame.inputs) != len(e.inputs):
		return nil
	case len(e.inputs) == 1:
		// There is nothing to mix up, so a station may call it anything.
		return frame.inputs[0]
	}
	return frame.named(in.Name)
}

// isHuge reports whether the frame has a picture of which the node decodes only a few at a time.
func (e *exchange) isHuge(frame *Frame) bool {
	return slices.ContainsFunc(e.inputs, func(in input) bool {
		sent := e.sentFor(in, frame)
		return in.recipe != nil && sent != nil && in.recipe.IsHuge(sent.Tensor)
	})
}

// request returns the bytes of each input. They may be those of the frame.
func (e *exchange) request(ctx context.Context, frame *Frame) ([][]byte, error) {
	if slices.ContainsFunc(e.inputs, func(in input) bool { return e.sentFor(in, frame) == nil }) {
		return nil, e.wrongInputs(frame)
	}
	request, errs := make([][]byte, len(e.inputs)), make([]error, len(e.inputs))
	prepare := func(i int) { request[i], errs[i] = e.inputs[i].prepare(ctx, e.sentFor(e.inputs[i], frame)) }
	var others sync.WaitGroup
	for i := 1; i < len(e.inputs); i++ {
		others.Go(func() { prepare(i) })
	}
	prepare(0)
	others.Wait()
	for i, err := range errs {
		if err != nil && len(e.inputs) > 1 {
			return nil, fmt.Errorf("%s: %w", e.inputs[i].Name, err)
		}
	}
	return request, errs[0]
}

func (e *exchange) views(frame *Frame) (views []View) {
	for _, in := range e.inputs {
		sent := e.sentFor(in, frame)
		size, isFrame := sent.Size(), in.isPicture(sent.Tensor)
		if !isFrame && in.recipe != nil {
			size, isFrame = in.recipe.FittingFrame(sent.Tensor)
		}
		if !isFrame {
			continue
		}
		view := View{Crop: in.recipe.Crop, Tags: e.tags, Frame: size, Stated: len(in.recipe.Frames) > 0}
		if len(e.inputs) > 1 {
			view.Input = in.Name
		}
		views = append(views, view)
	}
	return views
}

func (e *exchange) wrongInputs(frame *Frame) error {
	var takes, sent []string
	for _, in := range e.stationInputs() {
		takes = append(takes, in.Name)
	}
	for _, in := range frame.inputs {
		sent = append(sent, in.Name)
	}
	return fmt.Errorf("%w: it takes the inputs %q, not %.80q", ErrBadInput, takes, sent)
}

// sample returns a request for the warm-up.
func (e *exchange) sample(level texture) (request [][]byte) {
	for _, in := range e.inputs {
		request = append(request, in.sample(level))
	}
	return request
}

// warmedUp checks the form of a warm-up's reply. Its scores mean nothing, since the input was noise.
func (e *exchange) warmedUp(reply []byte) error {
	outputs, err := e.outputs(reply)
	if err != nil {
		return err
	}
	_ = e.checkLogits(outputs[e.output.name]) // noise can end that doubt, but is too little to object on
	e.sampleShape, e.described = outputs[e.output.name].Shape, nil
	for _, name := range e.returned {
		// One reply cannot show which dimensions are fixed.
		t := outputs[name]
		e.described = append(e.described, oip.Tensor{Name: name, Datatype: t.Datatype, Shape: slices.Repeat([]int64{onnxfile.Dynamic}, len(t.Shape))})
	}
	return nil
}

// topScore returns a reply's highest score for a class that can reject a part, or 0 if it has none. Unlike a Result's, it
// does not jump to another class at a threshold.
func (e *exchange) topScore(reply []byte) float32 {
	outputs, err := e.outputs(reply)
	if err != nil {
		return 0
	}
	best, err := e.output.scores(outputs[e.output.name], outputs[e.output.classOutput])
	for class := range best {
		if e.thresholds[class] == never {
			best[class] = notFound
		}
	}
	if err == nil && slices.Max(best) > notFound {
		return slices.Max(best)
	}
	return 0
}

func (e *exchange) result(reply []byte) (Result, error) {
	outputs, err := e.outputs(reply)
	if err != nil {
		return Result{}, err
	}
	scores, classes := outputs[e.output.name], outputs[e.output.classOutput]
	if !finite(scores.Datatype, scores.Data) || !finite(classes.Datatype, classes.Data) {
		return Result{}, errNoScore
	}
	result, err := e.output.judge(scores, classes, e.thresholds)
	result.OutputDoubt = cmp.Or(e.output.misreads(scores.Shape), e.checkLogits(scores))
	for _, name := range e.returned {
		result.Outputs = append(result.Outputs, outputs[name])
	}
	return result, err
}

// outputs returns a reply's tensors by name, if the score's has a shape that fits.
func (e *exchange) outputs(reply []byte) (map[string]oip.Tensor, error) {
	tensors := []oip.Tensor{{Name: e.output.name, Datatype: "FP32", Shape: []int64{int64(len(reply) / 4)}, Data: reply}}
	if e.order.Protocol == runner.TensorProtocol {
		var err error
		if tensors, err = runner.Tensors(reply, e.order.Outputs); err != nil {
			return nil, err
		}
	} else if len(reply)%4 != 0 {
		return nil, fmt.Errorf("a reply of %d bytes breaks the protocol", len(reply))
	}
	outputs := map[string]oip.Tensor{}
	for _, t := range tensors {
		outputs[t.Name] = t
	}
	return outputs, e.output.fits(tensors[0].Shape)
}
