package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/internal/api"
	"kestrel/internal/node/runtime"
	"kestrel/internal/plan"
	"kestrel/oip"
)

func TestNoDecoderVouchesForABrokenTransfer(t *testing.T) {
	for decoder, passes := range map[string]passRule{"strict": unrefused, "libjpeg-turbo": unmarked, "go": unmarked} {
		if judged := judgedStaleTails(t, passes, decoder); judged > 0 {
			t.Errorf("%s: %d were judged that end in an earlier frame", decoder, judged)
		}
		model, disc := plateMirror(t, decoder), discJPEG(t, true)
		if judged := judgedHoles(t, passes, model, disc) + judgedHoles(t, passes, model, discJPEG(t, false)); judged > 0 {
			t.Errorf("%s: %d were judged that have lost a packet", decoder, judged)
		}
		zeros := make([]byte, 640*480)
		for _, buffer := range [][]byte{zeros, slices.Concat(zeros, []byte{0xff, 0xd9})} {
			if judged := judgedCuts(t, passes, model, disc, buffer); judged > 0 {
				t.Errorf("%s: %d were judged that end in zeros", decoder, judged)
			}
		}
	}
}

func TestAProgressiveJPEGThatEndsBetweenTwoScansIsRefused(t *testing.T) {
	whole := plateJPEG(t, 1, 120, "IMWRITE_JPEG_PROGRESSIVE, 1")
	scans := bytes.Split(whole, []byte{0xff, 0xda})
	if len(scans) < 4 {
		t.Fatalf("the file has only %d scans", len(scans)-1)
	}
	for _, decoder := range []string{"strict", "libjpeg-turbo", "go"} {
		model := plateMirror(t, decoder)
		if !unmarked(t, model, whole) {
			t.Errorf("%s: the whole file is not judged", decoder)
		}
		for kept := 2; kept < len(scans); kept++ {
			if unrefused(t, model, append(bytes.Join(scans[:kept], []byte{0xff, 0xda}), 0xff, 0xd9)) {
				t.Errorf("%s: judged with %d scans", decoder, kept-1)
			}
		}
	}
}

func TestAnArithmeticJPEGThatIsCutShortIsInDoubt(t *testing.T) {
	// The frame's marker says how it is coded. This one has lost all that follows the header of its scan.
	const scanHeader = 10
	file := bytes.Replace(plateJPEG(t, 1, 8, ""), []byte{0xff, 0xc0}, []byte{0xff, 0xc9}, 1)
	file = append(file[:bytes.Index(file, []byte{0xff, 0xda})+scanHeader], 0xff, 0xd9)
	if _, err := seenBy(t, plateMirror(t, "strict"), oip.Bytes(file)); !errors.Is(err, runtime.ErrDoubtfulFrame) || !strings.Contains(err.Error(), "arithmetic") {
		t.Errorf("strict: %v", err)
	}
	if unmarked(t, plateMirror(t, "libjpeg-turbo"), file) {
		t.Error("an earlier decoder does not mark it")
	}
}

func TestTheStrictDecoderTakesPaddingAndDoubtsOtherSpareBytes(t *testing.T) {
	const restarts, progressive = "IMWRITE_JPEG_RST_INTERVAL, 64", "IMWRITE_JPEG_PROGRESSIVE, 1"
	plate, padded := plateJPEG(t, 1, 120, ""), plateJPEG(t, 1, 120, restarts)
	for marker := byte(0xd0); marker < 0xd8; marker++ {
		padded = bytes.ReplaceAll(padded, []byte{0xff, marker}, []byte{0x55, 0x12, 0xff, marker})
	}
	model := plateMirror(t, "strict")
	want, err := seenBy(t, plateMirror(t, "libjpeg-turbo"), oip.Bytes(plate))
	must(t, err)
	for name, file := range map[string][]byte{
		"plain":                     plate,
		"progressive":               plateJPEG(t, 1, 120, progressive),
		"bytes after its end":       slices.Concat(plate, junk(1, 1000)),
		"bytes between its headers": slices.Concat(plate[:20], junk(1, 30), plate[20:]),
		"zeros":                     beforeTheEnd(plate, make([]byte, 1000)),
		"filler":                    beforeTheEnd(plate, bytes.Repeat([]byte{0x55}, 1000)),
		"fill bytes":                beforeTheEnd(plate, bytes.Repeat([]byte{0xff}, 1000)),
		"a word of junk":            beforeTheEnd(plate, junk(1, 8)),
		"a word of junk and zeros":  beforeTheEnd(plate, append(junk(1, 8), make([]byte, 100)...)),
		"bytes before each restart": padded,
		"a restart before its end":  beforeTheEnd(padded, []byte{0xff, 0xd6}),
		"no end marker":             plate[:len(plate)-2],
		"zeros for the end marker":  slices.Concat(plate[:len(plate)-2], make([]byte, 100)),
	} {
		if got, err := seenBy(t, model, oip.Bytes(file)); err != nil || !bytes.Equal(got.Data, want.Data) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for name, file := range map[string][]byte{
		"junk":                    beforeTheEnd(plate, junk(1, 16)),
		"progressive, with junk":  beforeTheEnd(plateJPEG(t, 1, 120, progressive), junk(1, 32)),
		"more rows":               with120Rows(plateJPEG(t, 1, 128, "")),
		"more rows with restarts": with120Rows(plateJPEG(t, 1, 128, restarts)),
	} {
		if _, err := seenBy(t, model, oip.Bytes(file)); !errors.Is(err, runtime.ErrDoubtfulFrame) || !strings.Contains(err.Error(), "spare_bytes") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// pictureProbe writes a probe that takes pictures. fields go at the start of its model.json, as publishing puts them.
func pictureProbe(t *testing.T, weights, fields string) string {
	t.Helper()
	needsJPEG(t)
	dir := t.TempDir()
	spec := `{` + fields + `"runtime": "e2e-probe", "file": "weights", "output": {"name": "y", "reject_above": 0.5},
		"input": {"name": "x", "datatype": "UINT8", "shape": [1, 2, 2, 1], "image": {"layout": "NHWC", "colors": "gray", "resize": true}}}`
	must(t, errors.Join(installProbe(),
		os.WriteFile(filepath.Join(dir, runtime.SpecFile), []byte(spec), 0o644), os.WriteFile(filepath.Join(dir, "weights"), []byte(weights), 0o644)))
	return dir
}

const asInRelease2 = `"decoder": "libjpeg-turbo", `

// blackJPEGs returns a frame that a probe passes, and the same with junk before its end marker.
func blackJPEGs(t *testing.T) (plain, withJunk oip.Tensor) {
	t.Helper()
	var file bytes.Buffer
	must(t, jpeg.Encode(&file, image.NewGray(image.Rect(0, 0, 64, 48)), nil))
	return oip.Bytes(file.Bytes()), oip.Bytes(beforeTheEnd(file.Bytes(), junk(1, 100)))
}

func (l *probeLine) send(frame oip.Tensor) (oip.Verdict, error) {
	part, _ := l.next(plainFrame)
	return l.client.Judge(l.t.Context(), part, frame)
}

func TestAStrictCandidateIsCancelledWhereACameraWritesJunkAndCostsNoPart(t *testing.T) {
	for name, nodes := range map[string]string{"two slots": "2", "one slot": "[{id: n1, slots: 1}, {id: n2, slots: 1}]"} {
		t.Run(name, func(t *testing.T) {
			_, withJunk := blackJPEGs(t)
			l := up(t, setup{fleet: "plants:\n  - {id: p01, lines: [{id: l01, nodes: " + nodes + "}]}\n", model: pictureProbe(t, "1", asInRelease2)}).probeLine()
			l.run("model", "publish", pictureProbe(t, "2", ""), "--version", "v2")
			l.start("v2", atOnce+oneSlotGate)
			l.awaitStatus(func(s api.FleetView) error {
				for range 5 {
					if v, err := l.send(withJunk); err != nil || v.Version != "v1" {
						t.Fatalf("a part got %+v, %v", v, err)
					}
				}
				if got := rolloutOf(s, "v2"); got.State != api.Cancelled {
					return fmt.Errorf("v2 is %s: %s", got.State, got.Reason)
				}
				return nil
			})
			if l.loggedAnywhere("data left over after its last row") == 0 {
				t.Error("no node has logged the cause")
			}
		})
	}
}

func TestAnOlderVersionThatStandsInOnADoubtfulFrameMarksItsVerdict(t *testing.T) {
	plain, withJunk := blackJPEGs(t)
	l := up(t, setup{fleet: onnxOneNode, model: pictureProbe(t, "1", asInRelease2)}).probeLine()
	if v, err := l.send(withJunk); err != nil || !v.Reinspect {
		t.Fatalf("before the rollout the frame got %+v, %v", v, err)
	}
	l.run("model", "publish", pictureProbe(t, "2", ""), "--version", "v2")
	l.start("v2", atOnce+neverPassingGate)
	l.await(func() error {
		if v, err := l.send(plain); err != nil || v.Version != "v2" || v.Reinspect {
			return fmt.Errorf("a plain frame got %+v, %w", v, err)
		}
		return nil
	})
	// A loose cable gives a run of them, which is no fault of the version.
	for i := range 40 {
		if v, err := l.send(withJunk); err != nil || v.Version != "v1" || !v.Reinspect {
			t.Fatalf("frame %d got %+v, %v", i, v, err)
		}
	}
	if v, err := l.send(plain); err != nil || v.Version != "v2" {
		t.Errorf("the next whole frame got %+v, %v", v, err)
	}
}

func TestALineThatStatesItsCamerasJunkIsJudgedUnmarked(t *testing.T) {
	_, withJunk := blackJPEGs(t)
	l := up(t, setup{fleet: onnxOneNode, model: pictureProbe(t, "1", "")}).probeLine()
	if v, err := l.send(withJunk); !errors.Is(err, oip.ErrBadInput) {
		t.Fatalf("before the fleet file says so, the frame got %+v, %v", v, err)
	}
	fleet := strings.Replace(onnxOneNode, "nodes:", "cameras: {spare_bytes: true}, nodes:", 1)
	l.run("fleet", "apply", filepath.Join(folderOf(t, map[string]string{"fleet.yaml": fleet}), "fleet.yaml"))
	l.await(func() error {
		if v, err := l.send(withJunk); err != nil || v.Reinspect {
			return fmt.Errorf("the frame got %+v, %w", v, err)
		}
		return nil
	})
}

func TestAFolderThatRelease2HasPublishedIsStillKnown(t *testing.T) {
	r := up(t, setup{fleet: onnxOneNode, model: pictureProbe(t, "1", asInRelease2)})
	publish := func(exit int, weights, fields string, v plan.Version, want string) {
		t.Helper()
		got := r.exits(exit, "model", "publish", pictureProbe(t, weights, fields), "--version", string(v))
		if said := strings.Join(strings.Fields(got.stdout+got.stderr), " "); !strings.Contains(said, want) {
			t.Errorf("publishing %s said %q, want %q", v, said, want)
		}
	}
	publish(0, "2", asInRelease2, "v2", "v2")
	publish(0, "2", "", "v2", "already published")
	publish(0, "2", "", "v3", "v3")
	if said := r.run("rollback", "v2").stdout; !strings.Contains(strings.Join(strings.Fields(said), " "), "v3 is from the same folder") {
		t.Errorf("the rollback said %s", said)
	}
	publish(0, "2", "", "v3", "already published")
	publish(1, "2", "", "v4", "the files of v2, which was rolled back")
	r.run("model", "publish", "--from", "v2", "--version", "v5", "--reason", "a false alarm")
	publish(0, "2", "", "v4", "v4 has the same files as v3")
}

// Release 2's command sends the same files as a folder that states its decoder.
func TestARollbackNamesAVersionThatRelease2PublishedLaterFromTheSameFolder(t *testing.T) {
	r := up(t, setup{fleet: onnxOneNode, model: pictureProbe(t, "1", asInRelease2)})
	r.run("model", "publish", pictureProbe(t, "2", ""), "--version", "v2")
	r.run("model", "publish", pictureProbe(t, "2", asInRelease2), "--version", "v3")
	said := strings.Join(strings.Fields(r.run("rollback", "v2").stdout), " ")
	if !strings.Contains(said, "v3 is from the same folder") || strings.Contains(said, "v1 is from") {
		t.Errorf("the rollback said %q", said)
	}
}

func TestTheStrictDecoderTakesPaddingAfterALastRestartMarker(t *testing.T) {
	model, plate := plateMirror(t, "strict"), plateJPEG(t, 1, 120, "IMWRITE_JPEG_RST_INTERVAL, 64")
	closed := beforeTheEnd(plate, []byte{0xff, 0xd6})
	want, err := seenBy(t, plateMirror(t, "libjpeg-turbo"), oip.Bytes(closed))
	must(t, err)
	_, err = seenBy(t, plateMirror(t, "libjpeg-turbo"), oip.Bytes(beforeTheEnd(closed, make([]byte, 100))))
	must(t, err)
	for name, padding := range map[string][]byte{
		"none": nil, "zeros": make([]byte, 100), "filler": bytes.Repeat([]byte{0x55}, 1000), "a word of junk and zeros": append(junk(1, 8), make([]byte, 100)...),
	} {
		if got, err := seenBy(t, model, oip.Bytes(beforeTheEnd(closed, padding))); err != nil || !bytes.Equal(got.Data, want.Data) {
			t.Errorf("%s: %v", name, err)
		}
	}
	for name, spare := range map[string][]byte{"junk": junk(1, 16), "junk and zeros": append(junk(1, 16), make([]byte, 100)...)} {
		if _, err := seenBy(t, model, oip.Bytes(beforeTheEnd(closed, spare))); !errors.Is(err, runtime.ErrDoubtfulFrame) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
