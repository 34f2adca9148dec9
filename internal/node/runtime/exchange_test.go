package runtime

import (
	"bytes"
	"encoding/json"
	"errors"
	"image"
	"image/color"
	"testing"

	"kestrel/internal/health"
	"kestrel/oip"
)

func named(name string, t oip.Tensor) oip.Tensor {
	t.Name = name
	return t
}

// Runners were written against this message.
func TestAModelWithOneScoreGetsTheFirstProtocol(t *testing.T) {
	got, err := json.Marshal(childOf(t, oneNumber, `"reject_above": 0.5, "reduce": "max"`).on(node).order)
	const want = `{"protocol":1,"file":"f","input":{"name":"x","datatype":"FP32","shape":[1]},"output":"y","options":{},"numbered":true}`
	if err != nil || string(got) != want {
		t.Errorf("got %s, %v", got, err)
	}
}

func TestARunnerOfTheFirstProtocolRefusesAModelThatNeedsMore(t *testing.T) {
	_, err := Load(t.Context(), folder(t, `{"runtime": "fake", "file": "pid", "return": ["boxes"],
		"input": {"name": "x", "datatype": "FP32", "shape": [1]}, "output": {"name": "y", "reject_above": 0.5}}`), node)
	wantError(t, err, "the model needs protocol 2, and this runner speaks up to 1")
}

func TestSeveralInputsAreMatchedByName(t *testing.T) {
	s, err := parseSpec(SpecFile, []byte(`{"runtime": "fake", "file": "f", "output": {"name": "y", "reject_above": 0.5}, "inputs": [
		{"name": "top", "datatype": "UINT8", "shape": [1, 1, 1, 1], "image": {"layout": "NCHW", "colors": "gray", "resize": true}},
		{"name": "torque", "datatype": "FP32", "shape": [1]}]}`))
	if err != nil {
		t.Fatal(err)
	}
	e, top, torque := s.(*childSpec).on(node), named("top", asPNG(plain(4, 4, color.Gray{Y: 7}))), named("torque", floats(3))
	got, err := e.request(t.Context(), NewFrame(torque, top))
	if err != nil || !bytes.Equal(got[0], []byte{7}) || !bytes.Equal(got[1], torque.Data) {
		t.Errorf("got %v, %v", got, err)
	}
	for want, frame := range map[string]*Frame{
		`it takes the inputs ["top" "torque"], not ["top"]`:        NewFrame(top),
		`it takes the inputs ["top" "torque"], not ["top" "side"]`: NewFrame(top, named("side", torque)),
		"torque: the model cannot judge this input: it takes FP32": NewFrame(top, named("torque", top)),
	} {
		_, err := e.request(t.Context(), frame)
		if wantError(t, err, want); !errors.Is(err, ErrBadInput) {
			t.Errorf("%v does not blame the frame", err)
		}
	}
}

func TestARawFrameOfTheModelsOwnSizeCountsAmongTheLinesSizes(t *testing.T) {
	for recipe, want := range map[string]int{
		`"resize": true`: 1, `"crop": {"x": 1, "y": 1, "width": 3, "height": 2}`: 0, `"resize": true, "frame": {"width": 6, "height": 4}`: 0,
	} {
		e := childOf(t, oneNumber, `"reject_above": 0`).on(node)
		e.inputs = []input{strictInputOf(t, `"datatype": "UINT8", "shape": [1, 1, 2, 3], "image": {"layout": "NCHW", "colors": "gray", `+recipe+"}")}
		views := e.views(NewFrame(oip.Tensor{Datatype: "UINT8", Shape: []int64{2, 3}, Data: make([]byte, 6)}))
		if len(views) != want || want > 0 && views[0].Frame.String() != "(3,2)" {
			t.Errorf("with %s, the views are %+v", recipe, views)
		}
	}
}

func TestFramesThatARecipeCannotUseAreRefusedWithTheirCause(t *testing.T) {
	raw := func(datatype string, shape ...int64) oip.Tensor {
		size := oip.ElementSize(datatype)
		for _, dim := range shape {
			size *= int(dim)
		}
		return oip.Tensor{Datatype: datatype, Shape: shape, Data: bytes.Repeat([]byte{0x10}, size)}
	}
	in := inputOf(t, grayInput+`, "resize": true, "bits": 12, "crop": {"x": 2, "y": 2, "width": 6, "height": 4}}`)
	for want, sent := range map[string]oip.Tensor{
		`has 7x9 pixels, and the model's "crop" ends at 8x6`:     asPNG(image.NewGray(image.Rect(0, 0, 7, 9))),
		`the level 4112, which does not fit in the model's 12`:   raw("UINT16", 8, 8),
		`does not give their order as "raw"`:                     raw("UINT8", 8, 8, 3),
		"or a raw frame as UINT8 or UINT16 [height width] or [h": raw("UINT8", 8, 8, 4),
		"and 65535 on a side":                                    raw("UINT8", 2, 70_000),
		"neither a PNG nor a JPEG, BMP or TIFF":                  encoded("GIF89a"),
		"damaged":                                                encoded("II*\x00\xff\xff\xff\x7f"),
	} {
		_, err := in.from(sent)
		if wantError(t, err, want); !errors.Is(err, ErrBadInput) {
			t.Errorf("%v does not blame the frame", err)
		}
	}
}

// The helper is not beside this test's binary.
func TestOnlyAJPEGNeedsTheHelper(t *testing.T) {
	t.Setenv("PATH", "")
	reported := func() health.JPEG {
		var report health.Node
		NewSurvey().Describe(&report)
		return report.JPEG
	}
	if reported() == "ready" {
		t.Skip("this machine has kestrel-jpeg installed")
	}
	in := inputOf(t, grayInput+`, "resize": "bilinear"}`)
	if _, err := in.from(asPNG(plain(9, 9, color.White))); err != nil {
		t.Error(err)
	}
	_, err := in.from(asJPEG(plain(9, 9, color.White)))
	if wantError(t, err, "needs the program kestrel-jpeg"); errors.Is(err, ErrBadInput) || errors.Is(err, ErrCrashed) || reported() != "needed" {
		t.Errorf("%v blames the frame or the model, or the node reports %q", err, reported())
	}
}
