package oip

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
)

// MaxAnswer is the most bytes in an answer to a request for JSON that names no outputs. Larger outputs are then left out,
// so that no new model can stop a station that has room only for a verdict.
const MaxAnswer = 64 << 10

// maxUnasked bounds the JSON of the outputs in such an answer. The rest is for the part's id and the like.
const maxUnasked = MaxAnswer - 8<<10

// maxUnaskedBinary bounds the outputs in binary that a request has not named. The Go client takes no answer over MaxBody.
const maxUnaskedBinary = MaxBody - MaxAnswer

// verdictOutputs returns the outputs that every model has. reject comes first, for stations that take the first.
func (v Verdict) verdictOutputs() []Tensor {
	one := []int64{1}
	flag := func(name string, set bool) Tensor {
		t := Tensor{Name: name, Datatype: typeBool, Shape: one, Data: []byte{0}}
		if set {
			t.Data[0] = 1
		}
		return t
	}
	if !v.Scored {
		return []Tensor{flag(outputReject, v.Reject)}
	}
	return []Tensor{
		flag(outputReject, v.Reject),
		flag(outputReinspect, v.Reinspect),
		{Name: outputScore, Datatype: "FP32", Shape: one, Data: binary.LittleEndian.AppendUint32(nil, math.Float32bits(v.Score))},
		{Name: outputClass, Datatype: typeBytes, Shape: one, Data: []byte(v.Class)},
	}
}

// outputs returns all that the version in service gives.
func (d Description) outputs() []Tensor {
	return append(Verdict{Scored: true}.verdictOutputs(), d.Outputs...)
}

// selection is the outputs that a request asks for, and their form.
type selection struct {
	named  []requestedOutput
	binary bool
}

// pick skips a name that the version lacks, since a rollback to a version without it must not stop the line.
func (s selection) pick(all []Tensor) (picked []Tensor, binary []bool) {
	if len(s.named) == 0 {
		return all, slices.Repeat([]bool{s.binary}, len(all))
	}
	for _, wanted := range s.named {
		is := func(t Tensor) bool { return t.Name == wanted.Name }
		if i := slices.IndexFunc(all, is); i >= 0 && !slices.ContainsFunc(picked, is) {
			asBinary := s.binary
			if wanted.Parameters.Binary != nil {
				asBinary = *wanted.Parameters.Binary
			}
			picked, binary = append(picked, all[i]), append(binary, asBinary)
		}
	}
	return picked, binary
}

// check refuses a request that would get nothing.
func (s selection) check(offered []Tensor) error {
	if picked, _ := s.pick(offered); len(picked) > 0 {
		return nil
	}
	var names []string
	for _, t := range offered {
		names = append(names, t.Name)
	}
	return badInput("there is no output %.40q: there are %q", s.named[0].Name, names)
}

func writeVerdict(w http.ResponseWriter, req inference, v Verdict) error {
	wanted := req.outputs
	resp := inferResponse{ID: req.part, Model: req.model, Version: v.Version, Outputs: []wireTensor{}}
	resp.Parameters.Epoch, resp.Parameters.Node, resp.Parameters.Reinspect = v.Epoch, v.Node, v.Reinspect
	resp.Parameters.Via = v.Via
	var tail []byte
	anyBinary, room := false, math.MaxInt32
	if len(wanted.named) == 0 && !wanted.binary {
		room = maxUnasked
	}
	outputs, asBinary := wanted.pick(append(v.verdictOutputs(), v.Outputs()...))
	for i, t := range outputs {
		out := wireTensor{Name: t.Name, Datatype: t.Datatype, Shape: append([]int64{}, t.Shape...)}
		switch {
		case asBinary[i] && len(wanted.named) == 0 && len(tail)+t.binarySize() > maxUnaskedBinary:
			continue
		case asBinary[i] || !hasJSONForm(t.Datatype) && len(wanted.named) > 0:
			start := len(tail)
			tail, anyBinary = t.appendBinary(tail), true
			out.Parameters.BinarySize = new(len(tail) - start)
		case !hasJSONForm(t.Datatype) || len(t.Data)/4 > room:
			continue
		default:
			out.Data = encodeElements(t)
			size := len(out.Data) + 6*len(out.Name) + 200
			if size > room {
				continue
			}
			room -= size
		}
		resp.Outputs = append(resp.Outputs, out)
	}
	text, err := json.Marshal(&resp)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	if anyBinary {
		w.Header().Set("Content-Type", "application/octet-stream")
		w.Header().Set(headerJSONLength, strconv.Itoa(len(text)))
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(text)+len(tail)))
	_, _ = w.Write(text) // a station that has gone away has asked a line mate
	_, _ = w.Write(tail)
	return nil
}

// readVerdict is strict, because the zero Verdict would pass the part.
func readVerdict(part string, answer []byte, jsonLength string) (Verdict, error) {
	v, err := decodeVerdict(answer, jsonLength)
	if err != nil || v.Part != part || v.Version == "" {
		return Verdict{}, fmt.Errorf("the answer is not a verdict on part %q: %.200q", part, answer)
	}
	return v, nil
}

func decodeVerdict(answer []byte, jsonLength string) (Verdict, error) {
	text, tail, err := split(answer, jsonLength)
	if err != nil {
		return Verdict{}, err
	}
	var resp inferResponse
	if err := json.Unmarshal(text, &resp); err != nil {
		return Verdict{}, err
	}
	outputs, err := decodeTensors(resp.Outputs, tail)
	if err != nil {
		return Verdict{}, err
	}
	if len(outputs) == 0 || outputs[0].Name != outputReject || outputs[0].Datatype != typeBool || len(outputs[0].Data) != 1 {
		return Verdict{}, errors.New("the first output is not the verdict")
	}
	v := Verdict{
		Part: resp.ID, Version: resp.Version, Epoch: resp.Parameters.Epoch, Node: resp.Parameters.Node, Via: resp.Parameters.Via,
		Reject: outputs[0].Data[0] != 0, Reinspect: resp.Parameters.Reinspect,
	}
	var further []Tensor
	for _, t := range outputs[1:] {
		switch {
		case t.Name == outputScore && len(t.Data) == 4:
			v.Score, v.Scored = math.Float32frombits(binary.LittleEndian.Uint32(t.Data)), true
		case t.Name == outputClass:
			v.Class = string(t.Data)
		case t.Name != outputReinspect:
			further = append(further, t)
		}
	}
	return v.WithOutputs(further...), nil
}
