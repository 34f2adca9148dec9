//go:build cgo

package main

// The binding's Run cannot return an output without dimensions, which a squeezed list of one detection is: it fails, and
// leaks the outputs after that one. So this file runs the session through the binding's own C functions, which pass
// straight on to ONNX Runtime's. When the binding is upgraded, compare them with its onnxruntime_wrapper.h.

/*
#include <stddef.h>
#include <stdint.h>

void *RunOrtSessionWithOptions(void *session, void **inputs, void *input_names, int input_count,
	void **outputs, void *output_names, int output_count, void *run_options);
void *GetTensorTypeAndShape(const void *value, void **info);
void *GetTensorElementType(const void *info, int *type);
void *GetDimensionsCount(const void *info, size_t *count);
void *GetDimensions(const void *info, int64_t *dimensions, size_t count);
void *GetTensorMutableData(void *value, void **data);
const char *GetErrorMessage(void *status);
void ReleaseTensorTypeAndShapeInfo(void *info);
void ReleaseOrtValue(void *value);
void ReleaseOrtStatus(void *status);
*/
import "C"

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"unsafe"

	ort "github.com/yalue/onnxruntime_go"

	"kestrel/internal/node/runtime/onnxfile"
	"kestrel/oip"
	"kestrel/runner"
)

// field reaches what the binding does not export.
func field(pointer any, names ...string) reflect.Value {
	v := reflect.ValueOf(pointer)
	for _, name := range names {
		v = v.Elem().FieldByName(name)
	}
	return v
}

// runSession returns copies of the session's outputs, which must have the given datatypes.
func runSession(session *ort.DynamicAdvancedSession, inputs []ort.Value, datatypes []string) ([]oip.Tensor, error) {
	in, out := make([]unsafe.Pointer, len(inputs)), make([]unsafe.Pointer, len(datatypes))
	for i, input := range inputs {
		in[i] = field(input.GetInternals(), "ortValue").UnsafePointer()
	}
	defer func() {
		for _, value := range out {
			C.ReleaseOrtValue(value) // takes nil too
		}
	}()
	err := asError(C.RunOrtSessionWithOptions(field(session, "s", "ortSession").UnsafePointer(),
		&in[0], field(session, "s", "inputNames").UnsafePointer(), C.int(len(in)),
		&out[0], field(session, "s", "outputNames").UnsafePointer(), C.int(len(out)), nil))
	if err != nil {
		return nil, fmt.Errorf("run the model: %w", err)
	}
	outputs := make([]oip.Tensor, len(out))
	for i, value := range out {
		if outputs[i], err = copyTensor(value, datatypes[i]); err != nil {
			return nil, err
		}
	}
	return outputs, nil
}

func copyTensor(value unsafe.Pointer, datatype string) (oip.Tensor, error) {
	var info, data unsafe.Pointer
	if err := asError(C.GetTensorTypeAndShape(value, &info)); err != nil {
		return oip.Tensor{}, err
	}
	defer C.ReleaseTensorTypeAndShapeInfo(info)
	var element C.int
	var rank C.size_t
	if err := errors.Join(asError(C.GetTensorElementType(info, &element)), asError(C.GetDimensionsCount(info, &rank))); err != nil {
		return oip.Tensor{}, err
	}
	if int(element) != onnxfile.ElementType(datatype) {
		return oip.Tensor{}, errors.New("an output does not have the datatype that the file gives it")
	}
	shape := make([]int64, rank)
	err := errors.Join(asError(C.GetDimensions(info, (*C.int64_t)(unsafe.SliceData(shape)), rank)), asError(C.GetTensorMutableData(value, &data)))
	if err != nil {
		return oip.Tensor{}, err
	}
	size := runner.Input{Datatype: datatype, Shape: shape}.Size()
	return oip.Tensor{Datatype: datatype, Shape: shape, Data: bytes.Clone(unsafe.Slice((*byte)(data), int(size)))}, nil
}

// asError takes over a status of ONNX Runtime, which is nil after a success.
func asError(status unsafe.Pointer) error {
	if status == nil {
		return nil
	}
	defer C.ReleaseOrtStatus(status)
	return errors.New(C.GoString(C.GetErrorMessage(status)))
}
