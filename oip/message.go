package oip

import (
	"encoding/json"
	"fmt"
)

const (
	// headerJSONLength gives the length of a body's JSON part, when binary tensors follow it.
	headerJSONLength = "Inference-Header-Content-Length"
	inputName        = "image"
	outputReject     = "reject"
	outputReinspect  = "reinspect"
	outputScore      = "score"
	outputClass      = "class"
	typeBytes        = "BYTES"
	typeBool         = "BOOL"
	// lengthPrefix is the size of the number before each binary BYTES element.
	lengthPrefix = 4
)

type inferRequest struct {
	ID         string            `json:"id"`
	Parameters requestParameters `json:"parameters"`
	// One place more is enough to see that there are too many, and the decoder skips the rest without storing them.
	Inputs  [MaxImages + 1]listedInput `json:"inputs"`
	Outputs shortList[requestedOutput] `json:"outputs"`
}

type requestParameters struct {
	BinaryOutput bool `json:"binary_data_output,omitempty"`
	// Line is the line that the part is on. A node of another refuses it.
	Line string `json:"line,omitempty"`
}

// listedInput tells a place in the list that holds null from one past the list's end.
type listedInput struct {
	wireTensor
	present bool
}

func (in *listedInput) UnmarshalJSON(text []byte) error {
	in.present = true
	return json.Unmarshal(text, &in.wireTensor)
}

// wireTensor is an input or an output as the JSON has it.
type wireTensor struct {
	Name       string           `json:"name"`
	Datatype   string           `json:"datatype"`
	Shape      shortList[int64] `json:"shape"`
	Parameters tensorParameters `json:"parameters,omitzero"`
	Data       json.RawMessage  `json:"data,omitempty"`
}

type tensorParameters struct {
	BinarySize *int `json:"binary_data_size"`
}

type requestedOutput struct {
	Name       string `json:"name"`
	Parameters struct {
		Binary *bool `json:"binary_data"`
	} `json:"parameters"`
}

// shortList is a list that cannot be used to make the decoder spend much memory.
type shortList[T any] []T

const maxListText = 4 << 10

func (l *shortList[T]) UnmarshalJSON(text []byte) error {
	if len(text) > maxListText {
		return fmt.Errorf("a shape or a list of outputs may take at most %d bytes", maxListText)
	}
	return json.Unmarshal(text, (*[]T)(l))
}

type inferResponse struct {
	ID         string `json:"id"`
	Model      string `json:"model_name"`
	Version    string `json:"model_version"`
	Parameters struct {
		Epoch     uint64 `json:"epoch"`
		Node      string `json:"node"`
		Reinspect bool   `json:"reinspect"`
		Via       string `json:"via,omitempty"`
	} `json:"parameters"`
	Outputs []wireTensor `json:"outputs"`
}

// serverMetadata is the answer to GET /v2.
type serverMetadata struct {
	Name       string   `json:"name"`
	Version    string   `json:"version"`
	Extensions []string `json:"extensions"`
	Node       string   `json:"node,omitempty"`
}

type errorResponse struct {
	Error string `json:"error"`
	Cause string `json:"cause,omitempty"`
}

func badInput(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrBadInput, fmt.Sprintf(format, args...))
}
