package runtime

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	goruntime "runtime"
	"runtime/debug"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"kestrel/internal/fleet"
	"kestrel/oip"
)

const node = "p01/l01/n1"

func folder(t *testing.T, spec string) string {
	t.Helper()
	dir := t.TempDir()
	if err := os.WriteFile(filepath.Join(dir, SpecFile), []byte(spec), 0o600); err != nil {
		t.Fatal(err)
	}
	return dir
}

func load(t *testing.T, dir string, id fleet.NodeID) Model {
	t.Helper()
	m, err := Load(t.Context(), dir, id)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.Close() })
	return m
}

func encoded(s string) oip.Tensor { return oip.Tensor{Datatype: "BYTES", Data: []byte(s)} }

func TestVerdictsFollowTheHash(t *testing.T) {
	// From: printf 'any text|A-1041' | sha256sum
	const u = 0xc760bbfe2c050d3c / float64(1<<64)
	for _, c := range []struct {
		recall, falseRejects float64
		image                string
		want                 bool
	}{{u + 1e-9, 0, "Dent", true}, {u - 1e-9, 1, "Dent", false}, {0, u + 1e-9, "good", true}, {1, u - 1e-9, "good", false}} {
		dir := folder(t, fmt.Sprintf(`{"runtime": "sim", "seed": "any text", "recall": %v, "false_reject_rate": %v}`, c.recall, c.falseRejects))
		if got, err := load(t, dir, node).Judge(t.Context(), "A-1041", NewFrame(encoded(c.image))); err != nil || got.Reject != c.want {
			t.Errorf("%+v: got %v, %v", c, got, err)
		}
	}
}

func TestTheNarrowestOverrideWins(t *testing.T) {
	dir := folder(t, `{"runtime": "sim", "recall": 1, "overrides": [
		{"scope": "p01/l02", "recall": 1}, {"scope": "p01", "recall": 0}, {"scope": "*", "false_reject_rate": 0}]}`)
	sim, err := ReadSim(dir)
	if err != nil {
		t.Fatal(err)
	}
	for id, want := range map[fleet.NodeID]bool{"p01/l01/n1": false, "p01/l02/n1": true, "p011/l01/n1": true} {
		got, err := load(t, dir, id).Judge(t.Context(), "A", NewFrame(encoded("D")))
		if err != nil || got.Reject != want || sim.Rejects(id, "A", true) != want {
			t.Errorf("%s: got %v, %v; want %v", id, got, err, want)
		}
	}
}

func TestOnlyALabsNodeTakesAModelThatKillsOrCrashesIt(t *testing.T) {
	for _, field := range []string{"load_kills", "judge_crashes", "odd_frames"} {
		_, err := Load(t.Context(), folder(t, `{"runtime": "sim", "overrides": [{"scope": "*", "`+field+`": true}]}`), node)
		wantError(t, err, "only a lab's nodes")
	}
}

func TestFaults(t *testing.T) {
	t.Setenv(LabVariable, "1")
	dir := folder(t, `{"runtime": "sim", "overrides": [{"scope": "p02", "load_fails": true}, {"scope": "p03", "judge_crashes": true}]}`)
	if _, err := Load(t.Context(), dir, "p02/l01/n1"); err == nil {
		t.Error("load_fails loaded")
	}
	if _, err := load(t, dir, "p03/l01/n1").Judge(t.Context(), "A", NewFrame(encoded("D"))); !errors.Is(err, ErrCrashed) {
		t.Errorf("judge_crashes: %v", err)
	}
	m := load(t, dir, node)
	if _, err := m.Judge(t.Context(), "A", NewFrame(encoded(""))); !errors.Is(err, ErrBadInput) {
		t.Errorf("an empty image: %v", err)
	}
	if err := errors.Join(m.Close(), m.Close()); err != nil {
		t.Error(err)
	}
	if _, err := m.Judge(t.Context(), "A", NewFrame(encoded("D"))); !errors.Is(err, ErrCrashed) {
		t.Errorf("after Close: %v", err)
	}
}

func TestLoadKillsItsProcess(t *testing.T) {
	if dir := os.Getenv("KILLER_MODEL"); dir != "" {
		load(t, dir, node)
		return
	}
	child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), LabVariable+"=1", "KILLER_MODEL="+folder(t, `{"runtime": "sim", "overrides": [{"scope": "*", "load_kills": true}]}`))
	err := child.Run()
	if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.Sys().(syscall.WaitStatus).Signal() != syscall.SIGKILL {
		t.Errorf("the process ended with %v", err)
	}
}

func TestDelaysAreKeptAndCanBeCutShort(t *testing.T) {
	start := time.Now()
	m := load(t, folder(t, `{"runtime": "sim", "load_ms": 50, "judge_ms": 30}`), node)
	if _, err := m.Judge(t.Context(), "A", NewFrame(encoded("D"))); err != nil || time.Since(start) < 80*time.Millisecond {
		t.Errorf("took %v: %v", time.Since(start), err)
	}
	slow := load(t, folder(t, `{"runtime": "sim", "judge_ms": 86400000}`), node)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := Load(ctx, folder(t, `{"runtime": "sim", "load_ms": 86400000}`), node); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a hung load: %v", err)
	}
	if _, err := slow.Judge(ctx, "A", NewFrame(encoded("D"))); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("a hung verdict: %v", err)
	}
}

func TestBytesAreResidentOutsideTheHeapUntilClose(t *testing.T) {
	const size = 64 << 20
	usage := func() (resident, heap int) {
		statm, err := os.ReadFile("/proc/self/statm")
		if err != nil {
			t.Skip("needs /proc")
		}
		var mapped int
		if _, err := fmt.Sscan(string(statm), &mapped, &resident); err != nil {
			t.Fatal(err)
		}
		var stats goruntime.MemStats
		goruntime.ReadMemStats(&stats)
		return resident * os.Getpagesize(), int(stats.HeapAlloc)
	}
	dir := t.TempDir()
	if err := WriteSim(dir, DefaultSim(), size); err != nil {
		t.Fatal(err)
	}
	debug.FreeOSMemory() // or what earlier tests have left may be given back during the load
	before, heapBefore := usage()
	m := load(t, dir, node)
	loaded, heapLoaded := usage()
	m.Close()
	closed, _ := usage()
	if loaded-before < size*3/4 || loaded-closed < size*3/4 || heapLoaded-heapBefore > size/8 {
		t.Errorf("resident: %d, %d loaded, %d closed; heap: %d, %d loaded", before, loaded, closed, heapBefore, heapLoaded)
	}
}

func TestBadSpecsNameTheirLine(t *testing.T) {
	for spec, want := range map[string]string{
		"":                                  ":1: unexpected end",
		"[]":                                ":1: the file must hold fields",
		"{}":                                `:1: "runtime" is missing`,
		"{\n\"runtime\": \"../sh\"}":        `:2: runtime must be "onnx", "sim" or`,
		"{\"runtime\": \"sim\",\n\n}":       ":3: invalid character '}'",
		"{\"runtime\": \"sim\"}\n{}":        ":2: invalid character '{'",
		"{\"runtime\": \"sim\",\nRECAL: 1}": ":2: invalid character 'R'",
	} {
		wantError(t, Check(folder(t, spec)), SpecFile+want)
	}
	for field, want := range map[string]string{
		`"recal": 1`:                           `:3: unknown field "recal"; the fields here are runtime, seed,`,
		`"recall": 98`:                         ":3: recall must be a number from 0 to 1",
		`"recall": "0,9"`:                      ":3: recall must be a number",
		`"recall": null`:                       ":3: recall has no value",
		`"load_ms": 5.9`:                       ":3: load_ms must be a whole number",
		`"seed": [7]`:                          ":3: seed must be a single value",
		"\"recall\": 1,\n\"recall\": 0":        `:4: "recall" is stated twice`,
		`"overrides": {}`:                      ":3: overrides must be a list",
		`"overrides": [1]`:                     ":3: an item of overrides must hold fields",
		"\"overrides\": [\n{\"recall\": 1}]":   ":4: scope is missing",
		"\"overrides\": [{\n\"scope\":\"/\"}]": ":4: scope must be",
	} {
		wantError(t, Check(folder(t, "\n{\"runtime\": \"sim\",\n"+field+"}")), SpecFile+want)
	}
	wantError(t, Check(folder(t, strings.Repeat(" ", maxSpecSize+1))), "limit")
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestSpecsAsEditorsSaveThem(t *testing.T) {
	const spec = "{\r\n\t\"runtime\": \"sim\",\r\n\t\"seed\": \"é\"\r\n}\r\n"
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(spec)
	for _, text := range []string{spec, "\ufeff" + spec, utf16} {
		if s, err := ReadSim(folder(t, text)); err != nil || s.Seed != "é" {
			t.Errorf("%q: %+v, %v", text, s, err)
		}
	}
}

func TestWriteSim(t *testing.T) {
	dir, sim := t.TempDir(), DefaultSim()
	sim.Overrides = []Override{{Scope: "p03", Recall: new(0.0)}}
	for _, size := range []int64{2000, 1000} {
		if err := WriteSim(dir, sim, size); err != nil {
			t.Fatal(err)
		}
		if info, err := os.Stat(filepath.Join(dir, "weights.bin")); err != nil || info.Size() != size {
			t.Fatalf("weights: %v, %v", info, err)
		}
	}
	if got, err := ReadSim(dir); err != nil || got.Recall != sim.Recall || *got.Overrides[0].Recall != 0 {
		t.Errorf("read back %+v, %v", got, err)
	}
	wantError(t, WriteSim(t.TempDir(), Sim{Recall: 2}, 1), "recall must be")
	wantError(t, WriteSim(folder(t, "someone's own"), sim, 1), "choose another folder")
}

func FuzzParseSpec(f *testing.F) {
	f.Add([]byte(exampleSpec))
	f.Add([]byte(`{"runtime": "sim", "load_ms": 1, "overrides": [{"scope": "p01", "recall": 0.5, "load_fails": true}]}`))
	f.Fuzz(func(t *testing.T, raw []byte) {
		parsed, err := parseSpec(SpecFile, raw)
		if err != nil {
			wantError(t, err, SpecFile+":")
		} else if s, ok := parsed.(Sim); ok {
			if b := s.on(node); b.Recall < 0 || b.Recall > 1 || b.LoadMS < 0 {
				t.Errorf("accepted %+v", b)
			}
		}
	})
}

// BenchmarkJudgeDuringLoad reports how late a verdict due every millisecond can be while 800 MB is loaded and closed.
func BenchmarkJudgeDuringLoad(b *testing.B) {
	small, large := b.TempDir(), b.TempDir()
	if err := errors.Join(WriteSim(small, DefaultSim(), 1), WriteSim(large, DefaultSim(), 800e6)); err != nil {
		b.Fatal(err)
	}
	serving, err := Load(b.Context(), small, node)
	if err != nil {
		b.Fatal(err)
	}
	var worst time.Duration
	for b.Loop() {
		done := make(chan error, 1)
		go func() {
			m, err := Load(b.Context(), large, node)
			if err == nil {
				err = m.Close()
			}
			done <- err
		}()
		for len(done) == 0 {
			due := time.Now().Add(time.Millisecond)
			time.Sleep(time.Millisecond)
			_, _ = serving.Judge(b.Context(), "A", NewFrame(oip.Tensor{Data: make([]byte, 150e3)}))
			worst = max(worst, time.Since(due))
		}
		if err := <-done; err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(worst.Seconds()*1000, "worst-ms")
}
