package picture

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"kestrel/runner"
)

// TestMain lets the test binary play a helper whose reply has as many numbers as FAKE_HELPER says.
func TestMain(m *testing.M) {
	numbers, err := strconv.Atoi(os.Getenv("FAKE_HELPER"))
	if err != nil {
		os.Exit(m.Run())
	}
	load := func(runner.Load) (runner.Infer, error) {
		return func([]byte) ([]float32, error) { return []float32{1, 1, 1, 0}[:numbers], nil }, nil
	}
	if runner.Serve(load) != nil {
		os.Exit(1)
	}
}

func TestAHelperOfRelease2EndsOnceItsProgramIsReplaced(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	bin := t.TempDir()
	t.Setenv("PATH", bin)
	install := func(numbers int) {
		next := filepath.Join(bin, "next")
		if err := os.WriteFile(next, fmt.Appendf(nil, "#!/bin/sh\nFAKE_HELPER=%d exec %q\n", numbers, self), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := os.Rename(next, filepath.Join(bin, "kestrel-"+HelperName)); err != nil {
			t.Fatal(err)
		}
	}
	var h helper
	isOld := func() bool {
		got, err := h.decode([]byte("frame"))
		if err != nil {
			t.Fatal(err)
		}
		_, old := got.(doubted)
		return old
	}
	install(3)
	if !isOld() {
		t.Fatal("the old helper's picture is not doubted")
	}
	defer func() { _ = h.process.Close() }()
	if first := h.process; !isOld() || h.process != first {
		t.Error("the old helper is restarted although its program is the same")
	}
	if install(4); isOld() {
		t.Error("the old helper still decodes")
	}
}
