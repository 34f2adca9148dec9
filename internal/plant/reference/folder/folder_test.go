package folder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"mime/multipart"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"kestrel/internal/plant/reference"
)

const png = "\x89PNG\r\n\x1a\n...IEND"

func write(t *testing.T, files map[string]string) string {
	dir := t.TempDir()
	for name, content := range files {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o644)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// describe says what an agent would make of the folder.
func describe(t *testing.T, dir string, o Options) string {
	found, err := Read(dir, o)
	if err != nil {
		return "error: " + err.Error()
	}
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for _, p := range found.Parts {
		err = errors.Join(err, p.Write(form))
	}
	if err = errors.Join(err, form.Close()); err != nil {
		t.Fatal(err)
	}
	var lines []string
	for upload, err := range reference.ReadUploads(multipart.NewReader(&body, form.Boundary())) {
		if err != nil {
			t.Fatal(err)
		}
		frame, err := reference.DecodeFrame(upload.Frame.Encode())
		if err != nil {
			t.Fatal(err)
		}
		line := upload.ID
		for _, in := range frame {
			line += fmt.Sprintf(" %s:%s%v", in.Name, in.Datatype, in.Shape)
		}
		if upload.Flaw != nil {
			line = fmt.Sprintf("refused %s: %v", upload.ID, upload.Flaw)
		}
		lines = append(lines, line)
	}
	for _, r := range found.Refused {
		lines = append(lines, fmt.Sprintf("refused %s: %s", r.ID, r.Why))
	}
	for _, name := range found.Skipped {
		lines = append(lines, "skipped "+name)
	}
	return strings.Join(lines, "\n")
}

func TestFolders(t *testing.T) {
	type files = map[string]string
	raw := reference.Raw{Datatype: "UINT16", Shape: []int64{2, 1}}
	two := []string{"top", "left_top"}
	const one, both = " image:BYTES[1]", " left_top:BYTES[1] top:BYTES[1]"
	for name, c := range map[string]struct {
		files files
		Options
		want []string
	}{
		"litter": {
			files: files{"a.png": png, "Thumbs.db": "x", "DESKTOP.INI": "x", ".git/HEAD": "x", "._a.png": "x", "@eaDir/a.png/thumb.png": png, "a.png:Zone.Identifier": "x"},
			want:  []string{"a.png" + one},
		},
		"odd names": {
			files: files{"a \"b\"\\c;d=%20.PNG": png, "two\nlines.png": png, "größe/無.png": png, "no ending": png},
			want:  []string{"a \"b\"\\c;d=%20.PNG" + one, "größe/無.png" + one, "no ending" + one, "two", "lines.png" + one},
		},
		"a name in a legacy code page": {files: files{"gr\xf6\xdfe.png": png}, want: []string{"refused gr\xf6\xdfe.png: the name is not UTF-8"}},
		"others among pictures": {
			files: files{"a.png": png, "b.jpg": "<html>", "c.webp": "RIFF", "d.jpg": "\xff\xd8\xff\xe0\xff\xd9\xff\xda..", "labels.csv": "BMW,ok", "tool.exe": "MZ"},
			want:  []string{"a.png" + one, "refused d.jpg: the picture is cut short", "refused b.jpg: it is not a PNG", "refused c.webp: it is not", "skipped labels.csv", "skipped tool.exe"},
		},
		"a lab's images":      {files: files{"d1.png": "D", "d2": "D", "README.md": "x"}, want: []string{"d1.png" + one, "d2" + one, "skipped README.md"}},
		"only documents":      {files: files{"masters.zip": "PK"}, want: []string{"error: DIR has no PNG, JPEG, BMP or TIFF, only files such as \"masters.zip\""}},
		"nothing":             {files: files{".DS_Store": "x"}, want: []string{"error: DIR has no files"}},
		"a whole data set":    {files: files{"test/crack/0.png": png, "test/good/0.png": png}, Options: Options{Defective: true}, want: []string{`error: "test/good/0.png" is in the folder "good"`}},
		"raw without a shape": {files: files{"a.raw": "1234"}, want: []string{"refused a.raw: a raw frame needs --datatype and --shape"}},
		"raw": {
			files: files{"a.raw": "1234", "b.raw": "II*\x00", "c.raw": "123"}, Options: Options{Raw: raw},
			want: []string{"a.raw image:UINT16[2 1]", "b.raw image:UINT16[2 1]", "refused c.raw: it has 3 bytes, but a raw frame of UINT16 2x1 has 4"},
		},
		"several inputs": {
			files: files{
				"A_top.png": png, "A_left_top.png": png, "B/top.png": png, "B/left_top.png": png, "top/C.png": png, "left_top/C.png": png,
				"D.top.png": png, "E.png": png,
			},
			Options: Options{Inputs: two},
			want:    []string{"A" + both, "B" + both, "C" + both, "refused E.png: neither its name nor a folder", "refused D: it has no file for the input left_top"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := write(t, c.files)
			got := strings.Split(strings.ReplaceAll(describe(t, dir, c.Options), dir, "DIR"), "\n")
			if !slices.EqualFunc(got, c.want, strings.HasPrefix) {
				t.Errorf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(c.want, "\n"))
			}
		})
	}
}

func TestLinksPipesAndSingleFiles(t *testing.T) {
	dir := write(t, map[string]string{"real/a.png": png})
	at := func(name string) string { return filepath.Join(dir, name) }
	err := errors.Join(os.Symlink("real", at("link")), os.Symlink("a.png", at("real/b.png")), os.Symlink("..", at("real/loop")),
		os.Symlink("gone", at("real/c.png")), syscall.Mkfifo(at("real/pipe"), 0o644))
	if err != nil {
		t.Fatal(err)
	}
	want := []string{"a.png ", "b.png ", "refused c.png: stat", "refused loop: it is a link to a folder", "refused pipe: it is not a plain file"}
	if got := strings.Split(describe(t, at("link"), Options{}), "\n"); !slices.EqualFunc(got, want, strings.HasPrefix) {
		t.Errorf("got %q", got)
	}
	if got := describe(t, at("real/b.png"), Options{}); got != "b.png image:BYTES[1]" {
		t.Errorf("got %q", got)
	}
}

func TestAFolderThatIsItselfNamedForTheOtherTruthIsRefused(t *testing.T) {
	for name, refused := range map[string]bool{"good": true, "defective": false, "0": false, "Passed": false} {
		root := filepath.Join(t.TempDir(), "OK", name)
		if err := errors.Join(os.MkdirAll(root, 0o750), os.WriteFile(filepath.Join(root, "a.img"), []byte("D"), 0o600)); err != nil {
			t.Fatal(err)
		}
		if _, err := Read(root+"/", Options{Defective: true}); (err != nil) != refused {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestAPartsIDMayBeginWithTheNameOfAnInput(t *testing.T) {
	for _, want := range []string{"top", "side"} {
		if id, input := splitInput("side-17_"+want+".png", []string{"top", "side"}); id != "side-17" || input != want {
			t.Errorf("the file of %s is read as %q, of the part %q", want, input, id)
		}
	}
}

func TestASubfolderIsTakenOnlyIfItIsAClassOrIsNamed(t *testing.T) {
	classes := []string{"Crack", "pit/pore"}
	defects, good := Truth{Defective: true, Classes: classes}, Truth{Classes: classes}
	named := func(truth Truth, class string, names ...string) Truth {
		truth.Class, truth.Subfolders = class, names
		return truth
	}
	for _, c := range []struct {
		file  string
		truth Truth
		want  string
	}{
		{"a.png", named(defects, "Crack"), "Crack"}, {"crack/a.png", defects, "Crack"}, {"pit_pore/a.png", defects, "pit/pore"},
		{"May/crack/a.png", named(defects, "", "May"), "Crack"}, {"May/3/a.png", named(good, "", AnySubfolder), ""},
		{"Normal/a.png", defects, "refused"}, {"0_ok/a.png", defects, "refused"}, {"crack/Gutteile/a.png", defects, "refused"},
		{"Anomaly/a.png", good, "refused"}, {"crack/a.png", named(good, "", AnySubfolder), "refused"},
		{"pit_pore/a.png", named(defects, "Crack"), "refused"}, {"May/a.png", named(defects, "", "June"), "refused"},
	} {
		found, err := Read(write(t, map[string]string{c.file: png}), Options{Defective: c.truth.Defective})
		if err != nil {
			t.Fatal(err)
		}
		if byClass, err := found.ByClass(c.truth); (err != nil) != (c.want == "refused") || err == nil && len(byClass[c.want]) != 1 {
			t.Errorf("%s: got %v, %v", c.file, byClass, err)
		}

		sent := reference.Upload{ID: "chosen/" + c.file, Frame: reference.Frame{{Datatype: "BYTES", Data: []byte(png)}}}
		got := "left out"
		for upload, err := range new(Folder).Sift(func(yield func(reference.Upload, error) bool) { yield(sent, nil) }, c.truth) {
			if got = cmp.Or(upload.Class, c.truth.Class); err != nil {
				got = "refused"
			}
		}
		if got != c.want {
			t.Errorf("%s, from a browser: got %q", c.file, got)
		}
	}
}
