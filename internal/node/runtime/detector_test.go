package runtime

import (
	"encoding/binary"
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/fleet"
	"kestrel/oip"
)

const (
	oneNumber  = `"datatype": "FP32", "shape": [1]`
	twoClasses = `"reduce": "max", "classes": ["scratch", "pit"], "reject_above": {"scratch": 0.8, "pit": 0.3}`
)

func shaped(t oip.Tensor, shape ...int64) oip.Tensor {
	t.Shape = shape
	return t
}

func labels(numbers ...int64) oip.Tensor {
	data, _ := binary.Append(nil, binary.LittleEndian, numbers)
	return oip.Tensor{Datatype: "INT64", Shape: []int64{int64(len(numbers))}, Data: data}
}

func TestDetectorsReadEveryBox(t *testing.T) {
	const (
		v8, v5 = twoClasses + `, "layout": "yolov8"`, twoClasses + `, "layout": "yolov5"`
		boxes  = twoClasses + `, "layout": "box-score-class"`
		lists  = twoClasses + `, "class_output": "labels"`
		logits = `"reduce": "max", "activation": "softmax", "classes": ["ok", "scratch", "pit"], "reject_above": {"ok": "never", "*": 0.5}`
	)
	for _, c := range []struct {
		output          string
		scores, classes oip.Tensor
		want            string
	}{
		{output: `"reduce": "max", "reject_above": 0.5`, scores: floats(0.1, 0.9, 0.2), want: "true 0.9 "},
		{output: `"reduce": "max", "reject_above": -1`, scores: floats(), want: "false 0 "},
		{output: `"reduce": "max", "reject_below": 0.5`, scores: floats(), want: "true 0 "},
		{output: `"reduce": "max", "reject_below": 0.5`, scores: floats(0.1, 0.6), want: "false 0.6 "},
		{output: `"reduce": "max", "activation": "sigmoid", "reject_above": 0.5`, scores: floats(-3, 0), want: "true 0.5 "},
		{output: v8, scores: shaped(floats(9, 9, 9, 9, 9, 9, 9, 9, 0.1, 0.7, 0.2, 0.1), 1, 6, 2), want: "false 0.7 scratch"},
		// The class that rejects is named, though another has the higher score.
		{output: v8, scores: shaped(floats(9, 9, 9, 9, 9, 9, 9, 9, 0.1, 0.7, 0.2, 0.4), 1, 6, 2), want: "true 0.4 pit"},
		{output: v8, scores: shaped(floats(), 1, 6, 0), want: "false 0 "},
		{output: v5, scores: shaped(floats(9, 9, 9, 9, 0.25, 1, 1, 9, 9, 9, 9, 1, 0.9, 0), 1, 2, 7), want: "true 0.9 scratch"},
		{output: v5, scores: shaped(floats(9, 9, 9, 9, 0.25, 0.5, 1), 1, 1, 7), want: "false 0.25 pit"},
		{output: boxes, scores: shaped(floats(9, 9, 9, 9, 0.5, 0, 9, 9, 9, 9, 0.3, 1, 0, 0, 0, 0, 0, 0), 1, 3, 6), want: "true 0.3 pit"},
		{output: boxes, scores: shaped(floats(0, 0, 0, 0, 0, 0), 1, 1, 6), want: "false 0 "},
		{output: boxes, scores: shaped(floats(9, 9, 9, 9, 0.5, 2), 1, 1, 6), want: `the model found the class 2, but "classes" names only 0 to 1`},
		{output: lists, scores: floats(0.4, 0.9, 1), classes: labels(1, 0, -1), want: "true 0.9 scratch"},
		{output: lists, scores: floats(), classes: labels(), want: "false 0 "},
		{output: lists, scores: floats(0.9, 0.9), classes: labels(0), want: "the model gave 2 scores"},
		{output: logits, scores: floats(0, -200, 0), want: "true 0.5 pit"},
		{output: logits, scores: floats(200, 0, -1), want: "false 0 scratch"},
	} {
		o := childOf(t, oneNumber, c.output).output
		if err := o.fits(c.scores.Shape); err != nil {
			t.Fatal(err)
		}
		result, err := o.judge(c.scores, c.classes, o.thresholds)
		got := fmt.Sprint(result.Reject, " ", result.Score, " ", result.Class)
		if err != nil {
			got = err.Error()
		}
		if got != c.want && (err == nil || !strings.HasPrefix(got, c.want)) {
			t.Errorf("%s of %v: got %q, want %q", c.output, c.scores.Shape, got, c.want)
		}
	}
}

func TestAnOutputOfAnotherLayoutIsRefused(t *testing.T) {
	for layout, shape := range map[string][]int64{"yolov8": {1, 8400, 6}, "yolov5": {1, 6, 8400}, "box-score-class": {}} {
		o := childOf(t, oneNumber, twoClasses+`, "layout": "`+layout+`"`).output
		wantError(t, o.fits(shape), "its 2 classes and its layout need [1, ")
	}
}

func specWith(output, more string) (spec, error) {
	return parseSpec(SpecFile, fmt.Appendf(nil, `{"runtime": "fake", "file": "f", "input": {"name": "x", %s}, "output": {"name": "y", %s}%s}`, oneNumber, output, more))
}

func TestTheNarrowestThresholdWins(t *testing.T) {
	s, err := specWith(`"reduce": "max", "classes": ["ok", "scratch", "pit"], "reject_above": {"ok": "never", "*": 0.5}`, `, "overrides": [
		{"scope": "p01/l02", "reject_above": {"pit": 0.1}}, {"scope": "p01", "reject_above": 0.7}, {"scope": "p02/l01", "reject_above": {"pit": "never"}}]`)
	if err != nil {
		t.Fatal(err)
	}
	for id, want := range map[fleet.NodeID]string{
		"p01/l01/n1": "[+Inf 0.7 0.7]", "p01/l02/n2": "[+Inf 0.7 0.1]", "p02/l01/n1": "[+Inf 0.5 +Inf]", "p011/l02/n1": "[+Inf 0.5 0.5]",
	} {
		if got := fmt.Sprint(s.(*childSpec).on(id).thresholds); got != want {
			t.Errorf("%s has the thresholds %s, want %s", id, got, want)
		}
	}
}

func TestSlipsInOutputsAreRefused(t *testing.T) {
	const one = `"reject_above": 0.5`
	for _, c := range [][3]string{
		{one + `, "reduce": "max", "index": 0`, "", "either index"},
		{one + `, "reduce": "mean"`, "", `reduce must be one of "max"`},
		{one + `, "layout": "yolov8", "classes": ["a"]`, "", `need "reduce"`},
		{one + `, "reduce": "max", "layout": "yolov8"`, "", `need "classes"`},
		{one + `, "reduce": "max", "activation": "softmax"`, "", "softmax with reduce needs"},
		{one + `, "reduce": "max", "classes": ["a", "a"]`, "", "listed twice"},
		{`"reduce": "max", "layout": "yolov8", "classes": ["a"], "reject_above": 50`, "", "lies between 0 and 1"},
		{`"reduce": "max", "classes": ["a", "b"], "reject_above": {"a": 0.5}`, "", `the class "b" has no threshold`},
		{`"reduce": "max", "classes": ["a", "b"], "reject_above": {"A": 0.5}`, "", `there is no class "A"`},
		{`"reduce": "max", "classes": ["a", "b"], "reject_above": {"*": "never"}`, "", "no class could ever reject"},
		{`"reject_above": {"a": 0.5}`, "", "must be a single value"},
		{`"reject_above": 1e39`, "", "must be a number"},
		{one, `, "return": ["score"]`, "of the node's own"},
		{one, `, "overrides": [{"scope": "p01/l01/n1", "reject_above": 1}]`, `scope must be "PLANT" or "PLANT/LINE"`},
		{one, `, "overrides": [{"scope": "p01", "reject_below": 1}]`, `unknown field "reject_below"`},
		{one, `, "overrides": [{"scope": "p01", "reject_above": 1}, {"scope": "p01", "reject_above": 2}]`, "two overrides"},
		{twoClasses, `, "overrides": [{"scope": "p01", "reject_above": {}}]`, "at least one class"},
		{twoClasses, `, "overrides": [{"scope": "p01", "reject_above": {"*": "never"}}]`, "no class could ever reject"},
		{one, `, "tags": {"product": []}`, "1 to 32 values"},
		{one, `, "inputs": []`, `either "input" or "inputs"`},
		{one, `, "options": 3`, "options must be an object"},
	} {
		_, err := specWith(c[0], c[1])
		wantError(t, err, c[2])
	}
}

func TestSlipsInImagesAreRefused(t *testing.T) {
	for fields, want := range map[string]string{
		`"resize": "linear"`:                                   `resize must be one of "bilinear", "pillow-bilinear"`,
		`"letterbox": true`:                                    `letterbox needs "resize"`,
		`"resize": true, "pad": 0`:                             `pad needs "letterbox"`,
		`"resize": true, "resize_to": 2`:                       "resize_to must be a whole number from 3",
		`"resize": true, "resize_to": 9, "letterbox": true`:    "either letterbox or resize_to",
		`"crop": {"x": 0, "y": 0, "width": 9, "height": 9}`:    "the crop has 9x9 pixels, and the model takes 3x2",
		`"crop": {"x": 0, "width": 3, "height": 2}`:            "y is missing",
		`"resize": "bilinear"}}, "decoder": "go", "tags": {`:   `the decoder "go" has no named filters`,
		`"resize": true}}, "decoder": "opencv", "options": { `: "decoder must be one of",
	} {
		if !strings.Contains(fields, "decoder") {
			fields += `}}, "tags": {`
		}
		_, err := parseSpec(SpecFile, fmt.Appendf(nil, `{"runtime": "fake", "file": "f", "output": {"name": "y", "reject_above": 0}, "input": {"name": "x", %s, %s}}`, grayInput, fields))
		wantError(t, err, want)
	}
}
