package e2e

import (
	"bufio"
	"context"
	"image/png"
	"math/rand/v2"
	"os/exec"
	"strings"
	"testing"

	"kestrel/examples/onnx/plate"
)

// tritonWays is five kinds of HTTP call, each with a PNG, a binary tensor and a JSON tensor, and two of gRPC, which has no JSON.
const tritonWays = 5*3 + 2*2

// needsTriton returns the Python that has tritonclient.
func needsTriton(t *testing.T) string {
	needsONNX(t)
	python, err := exec.LookPath(onnxInstalled("bin/python3"))
	if err != nil {
		python = "python3"
	}
	needs(t, "Python with tritonclient, geventhttpclient, aiohttp and grpcio",
		onnxExplain(exec.Command(python, "-c", "import tritonclient.http.aio, tritonclient.grpc").CombinedOutput()), onnxHowTo)

	return python
}

// plate writes the picture of a plate, and returns its path.
func (r *rig) plate(name string, defect plate.Defect) string {
	var file strings.Builder
	must(r.t, png.Encode(&file, plate.Draw(rand.New(rand.NewPCG(1, 1)), defect)))
	return r.file(name, file.String())
}

// python runs a station's script against the first node until the test ends, and returns what it prints.
func (r *rig) python(python, script string, args ...string) *bufio.Scanner {
	t := r.t
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	t.Cleanup(cancel)
	client := exec.CommandContext(ctx, python, append([]string{script, strings.TrimPrefix(r.process("p01/l01/n1").URL, "http://")}, args...)...)
	client.Stderr = t.Output()
	stdin, err := client.StdinPipe()
	must(t, err)
	stdout, err := client.StdoutPipe()
	must(t, err)
	must(t, client.Start())
	t.Cleanup(func() {
		stdin.Close()
		if err := client.Wait(); err != nil {
			t.Errorf("the station: %v", err)
		}
	})
	return bufio.NewScanner(stdout)
}

func TestStockTritonClientThroughASwapAndARollback(t *testing.T) {
	python := needsTriton(t)
	r := up(t, setup{fleet: onnxOneNode, model: onnxExample + "v1"})
	changes := r.python(python, "triton_station.py", r.plate("good.png", plate.None), r.plate("scratched.png", plate.Scratch))
	allMoveTo := func(version string) {
		t.Helper()
		for range tritonWays {
			if !changes.Scan() || !strings.HasSuffix(changes.Text(), " "+version) {
				t.Fatalf("want a move to %s, got %q", version, changes.Text())
			}
		}
	}

	allMoveTo("v1")
	r.onnxPublish("v2")
	r.start("v2", atOnce+neverPassingGate)
	allMoveTo("v2")
	r.run("rollback", "v2", "--wait")
	allMoveTo("v1")
}
