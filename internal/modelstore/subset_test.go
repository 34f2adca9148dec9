package modelstore

import (
	"bytes"
	"crypto/sha256"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"kestrel/internal/pki"
)

func TestARunnerHasOneDigestInAnyModelAndIsNotItsWeights(t *testing.T) {
	dir := writeFiles(t, map[string][]byte{
		"model.json": []byte("{}"), "weights": []byte("small"), "ort2": []byte("x"),
		"ort/linux-amd64/kestrel-onnx": []byte("a program"), "ort/linux-amd64/library": bytes.Repeat([]byte("large"), 100),
	})
	whole, err := Scan(dir)
	must(t, err)
	alone, err := Scan(filepath.Join(dir, "ort"))
	must(t, err)
	if digest, err := whole.FolderDigest("ort"); digest != alone.Model.Digest {
		t.Errorf("the runner is %s alone, and %s in the model: %v", alone.Model.Digest, digest, err)
	}
	if whole.Weights() != sha256.Sum256([]byte("small")) {
		t.Error("the weights are another file")
	}
}

func TestAModelIsRepairedWhileItsRunnerRuns(t *testing.T) {
	path, err := exec.LookPath("sleep")
	must(t, err)
	program, err := os.ReadFile(path)
	must(t, err)
	r := newRig(t, 1)
	r.setWeights(program)
	source, node := r.holder(pki.Site), r.holder(pki.Node)
	must(t, os.Chmod(node.weights(), 0o700))
	running := &exec.Cmd{Path: node.weights(), Args: []string{"sleep", "600"}}
	eventually(t, "the program starts", func() bool { // another test's fork may hold the file open for a moment
		running = &exec.Cmd{Path: running.Path, Args: running.Args}
		return running.Start() == nil
	})
	defer func() { _, _ = running.Process.Kill(), running.Wait() }()
	must(t, os.WriteFile(filepath.Join(node.Dir(r.model.Digest), "stray"), nil, 0o600))
	if node.Verify(t.Context(), r.model) == nil {
		t.Fatal("the damage is not found")
	}
	node.fetch(source).succeeds()
	node.hasModel()
}
