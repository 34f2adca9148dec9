package runtime

import (
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"
)

// Nodes store their scores on these inputs. With other inputs, an upgrade would mark every verdict in the fleet.
func TestTheInputsOfTheWarmUpNeverChange(t *testing.T) {
	sum := sha256.New()
	for _, datatype := range []string{"FP32", "FP16", "UINT8", "INT8", "INT64"} {
		for _, image := range []string{"", `, "image": {"layout": "NCHW", "colors": "RGB", "divide_by": 255, "mean": [0.4, 0.5, 0.6], "std": [0.2, 0.2, 0.2]}`} {
			if image != "" && datatype != "FP32" {
				continue
			}
			s, err := readSpec(filepath.Join(folder(t, fmt.Sprintf(`{"runtime": "fake", "file": "model.json", "output": {"name": "y", "reject_above": 0.5},
				"input": {"name": "x", "datatype": %q, "shape": [1, 3, 8, 8]%s}}`, datatype, image)), SpecFile))
			if err != nil {
				t.Fatal(err)
			}
			for _, level := range warmUps {
				sum.Write(s.(*childSpec).on(node).sample(level)[0])
			}
		}
	}
	if got := fmt.Sprintf("%.8x", sum.Sum(nil)); got != "97714307f0f86d51" {
		t.Errorf("their hash is %s", got)
	}
}
