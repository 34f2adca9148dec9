package modelstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

func wantRefusal(t *testing.T, err error, text string) {
	t.Helper()
	if !errors.Is(err, ErrBadModel) || !strings.Contains(err.Error(), text) {
		t.Errorf("got %v, want a refusal that says %q", err, text)
	}
}

func TestScanRefuses(t *testing.T) {
	x := []byte("x")
	for want, add := range map[string]func(dir string) error{
		"symbolic link":    func(dir string) error { return os.Symlink("..", dir+"/up") },
		"not a plain file": func(dir string) error { return syscall.Mkfifo(dir+"/pipe", 0o600) },
		"invisible":        func(dir string) error { return os.WriteFile(dir+"/a\x1b[2J", x, 0o600) },
		"is empty":         func(dir string) error { return os.Truncate(dir+"/weights", 0) },
		"limit of 16 GiB":  func(dir string) error { return os.Truncate(dir+"/weights", MaxSize+1) },
	} {
		dir := writeFiles(t, map[string][]byte{"weights": x})
		must(t, add(dir))
		_, err := Scan(dir)
		wantRefusal(t, err, want)
	}
	_, err := Scan(filepath.Join(writeFiles(t, map[string][]byte{"weights": x}), "weights"))
	wantRefusal(t, err, "not a folder")
	if _, err := Scan(filepath.Join(t.TempDir(), "absent")); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a missing folder: %v", err)
	}
}

func TestNamesThatAreRefused(t *testing.T) {
	var many []string
	for i := range MaxFiles + 1 {
		many = append(many, fmt.Sprintf("%05d", i))
	}
	for want, lists := range map[string][][]string{
		"not a plain path": {{"../a"}, {"/a"}, {"a/../b"}, {"a//b"}, {"."}, {""}, {"a/"}},
		"rename it":        {{`a\b`}, {"a\n"}, {"\xff"}, {"a\u202eb"}},
		"same name":        {{"A", "a"}, {"A/x", "a/y"}, {"a", "a/b"}, {"e\u0301", "\u00e9"}},
		"twice":            {{"a", "a"}, {"b", "a"}},
		"limit":            {many, {strings.Repeat("a", 256)}, {strings.Repeat("a/", 300) + "a"}},
	} {
		for _, names := range lists {
			var files []file
			for _, name := range names {
				files = append(files, file{Path: name, Size: 1})
			}
			_, err := checkFiles(files)
			wantRefusal(t, err, want)
		}
	}
}

func TestTheDigestCoversFilesAndTheIndexChunks(t *testing.T) {
	scan := func(path string) *Upload {
		u, err := Scan(path)
		must(t, err)
		return u
	}
	dir := writeFiles(t, map[string][]byte{"a": []byte("xy")})
	link := filepath.Join(t.TempDir(), "latest")
	must(t, os.Symlink(dir, link))
	u := scan(dir)
	// From: printf '%s 2 a\n' $(printf xy | sha256sum | cut -c1-64) | sha256sum
	if got := u.Model.Digest.String(); got != "adfaed390e05753944ef116a55b05f839bb1d319cb18602fed38c58062d4f84b" {
		t.Errorf("digest %s", got)
	}
	if scan(link).Model != u.Model {
		t.Error("the same folder is another model when named through a link")
	}
	files := slices.Clone(u.m.files)
	files[0].Chunks = []piece{{Len: 1}, {Len: 1}}
	if recut, err := newManifest(files); err != nil || recut.model.Digest != u.Model.Digest || recut.model.Index == u.Model.Index {
		t.Errorf("cut another way: %v, %v", recut, err)
	}
	must(t, os.Truncate(dir+"/a", 1))
	_, err := io.ReadAll(u.Open())
	wantRefusal(t, err, "changed")
}

func TestAModelAtEveryLimitFitsItsManifest(t *testing.T) {
	var files []file
	for i := range MaxFiles {
		name := fmt.Sprintf("%04d/%s/%s", i, strings.Repeat("&", maxName), strings.Repeat("&", maxPath-maxName-6))
		files = append(files, file{Path: name, Size: 1, Chunks: []piece{{Len: 1}}})
	}
	files[0].Size, files[0].Chunks = MaxSize-chunkSize, slices.Repeat([]piece{{Len: chunkSize}}, MaxSize/chunkSize-1)
	m, err := newManifest(files)
	must(t, err)
	if len(m.raw) > maxManifest {
		t.Errorf("the manifest has %d bytes", len(m.raw))
	}
}

func FuzzParseManifest(f *testing.F) {
	m, err := newManifest([]file{{Path: "a/b", Size: 3, Chunks: []piece{{Len: 1}, {Len: 2}}}, {Path: "c"}})
	must(f, err)
	f.Add(m.raw)
	f.Add(bytes.Replace(m.raw, []byte(`"format":1`), []byte(`"format":2`), 1))
	f.Add([]byte(`{"format":1,"files":[{"path":"a","size":1,"chunks":[{"len":1}]},{"path":"b","size":-1}]}`))
	f.Fuzz(func(t *testing.T, raw []byte) {
		m, err := parseManifest(raw)
		if err != nil {
			wantRefusal(t, err, "")
			return
		}
		var size int64
		layout := m.layout()
		for _, c := range m.chunks {
			if size += int64(c.Len); !filepath.IsLocal(c.path) || c.Len < 1 || c.Len > m.longest || c.offset+int64(c.Len) > layout[c.path] {
				t.Fatalf("accepted the chunk %+v", c)
			}
		}
		again, err := newManifest(m.files)
		if err != nil || size != m.model.Size || size > MaxSize || again.model.Digest != m.model.Digest {
			t.Fatalf("accepted %+v, whose chunks have %d bytes: %v", m.model, size, err)
		}
	})
}

func TestAManifestOfMillionsOfEmptyFilesIsRefusedUnread(t *testing.T) {
	raw := []byte(`{"format":1,"files":[` + strings.Repeat("{},", 2<<20) + "{}]}")
	var err error
	if allocations := testing.AllocsPerRun(1, func() { _, err = parseManifest(raw) }); !errors.Is(err, ErrBadModel) || allocations > 20 {
		t.Errorf("got %v after %.0f allocations", err, allocations)
	}
}
