package modelstore

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io/fs"
	"path"
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"kestrel/internal/plan"
)

// The limits of a model.
const (
	MaxSize  = 16 << 30
	MaxFiles = 4096
	maxPath  = 512
	maxName  = 255
)

const (
	manifestFormat = 1
	// maxManifest has room for a model at all of the limits at once.
	maxManifest = 32 << 20
	// maxCommas bounds the elements of a manifest before it is parsed. A model at the limits has about half as many.
	maxCommas = 1 << 20
	// maxChunk is the longest chunk that a manifest may have, however it was cut.
	maxChunk = 4 << 20
)

// listing is a manifest as it is stored and sent.
type listing struct {
	Format int    `json:"format"`
	Files  []file `json:"files"`
}

type file struct {
	// Path is relative to the model's folder, with slashes. Files are sorted by it.
	Path   string      `json:"path"`
	Size   int64       `json:"size"`
	Hash   plan.Digest `json:"sha256"`
	Chunks []piece     `json:"chunks"`
}

type piece struct {
	Len  int         `json:"len"`
	Hash plan.Digest `json:"sha256"`
}

// chunk is a piece with its place in the model.
type chunk struct {
	piece
	path   string
	offset int64
}

// manifest is a checked listing. It never changes.
type manifest struct {
	// raw is the listing's exact bytes, which model.Index is the hash of.
	raw   []byte
	model plan.Model
	files []file
	// chunks numbers the pieces of all files, in order.
	chunks  []chunk
	longest int
}

func badModel(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrBadModel, fmt.Sprintf(format, args...))
}

func newManifest(files []file) (*manifest, error) {
	raw, err := json.Marshal(listing{manifestFormat, files})
	if err != nil {
		return nil, err
	}
	return parseManifest(raw)
}

// parseManifestOf parses raw if it is the manifest of the model.
func parseManifestOf(model plan.Model, raw []byte) (*manifest, error) {
	if sha256.Sum256(raw) != model.Index {
		return nil, fmt.Errorf("its manifest: %w", errWrongBytes)
	}
	m, err := parseManifest(raw)
	if err == nil && m.model != model.Bytes() {
		return nil, badModel("its manifest describes other files than its digest does")
	}
	return m, err
}

func parseManifest(raw []byte) (*manifest, error) {
	if bytes.Count(raw, []byte(",")) > maxCommas {
		return nil, badModel("its manifest lists more than %d files of %d GiB in all can have", MaxFiles, MaxSize>>30)
	}
	var l listing
	err := json.Unmarshal(raw, &l)
	switch {
	case l.Format > manifestFormat:
		return nil, badModel("its manifest has format %d, and this release reads up to %d: upgrade kestrel", l.Format, manifestFormat)
	case err != nil:
		return nil, badModel("its manifest: %v", err)
	case l.Format != manifestFormat:
		return nil, badModel("its manifest has no format number")
	}
	size, err := checkFiles(l.Files)
	if err != nil {
		return nil, err
	}
	m := &manifest{raw: raw, files: l.Files}
	digest := sha256.New()
	for _, f := range l.Files {
		// No path holds a line break, so two lists cannot give the same text.
		fmt.Fprintf(digest, "%s %d %s\n", f.Hash, f.Size, f.Path)
		if err := m.addChunks(f); err != nil {
			return nil, err
		}
	}
	m.model = plan.Model{Digest: plan.Digest(digest.Sum(nil)), Index: sha256.Sum256(raw), Size: size}
	return m, nil
}

func (m *manifest) addChunks(f file) error {
	var offset int64
	for _, p := range f.Chunks {
		if p.Len < 1 || p.Len > maxChunk {
			return badModel("%q has a chunk of %d bytes", f.Path, p.Len)
		}
		m.chunks = append(m.chunks, chunk{p, f.Path, offset})
		m.longest = max(m.longest, p.Len)
		offset += int64(p.Len)
	}
	if offset != f.Size {
		return badModel("%q has %d bytes, but its chunks have %d", f.Path, f.Size, offset)
	}
	return nil
}

// checkFiles checks names and sizes, and returns the total size.
func checkFiles(files []file) (int64, error) {
	if len(files) > MaxFiles {
		return 0, badModel("it has more than the limit of %d files", MaxFiles)
	}
	var total int64
	taken := map[string]string{}
	for i, f := range files {
		if err := checkPath(f.Path); err != nil {
			return 0, err
		}
		if i > 0 && f.Path <= files[i-1].Path {
			return 0, badModel("%q is listed twice or out of order", f.Path)
		}
		if err := claim(taken, f.Path); err != nil {
			return 0, err
		}
		if f.Size < 0 {
			return 0, badModel("%q has a negative size", f.Path)
		}
		if f.Size > MaxSize-total {
			return 0, badModel("it is larger than the limit of %d GiB", MaxSize>>30)
		}
		total += f.Size
	}
	if total == 0 {
		return 0, badModel("it is empty")
	}
	return total, nil
}

func checkPath(p string) error {
	odd := func(r rune) bool { return r == '\\' || r == unicode.ReplacementChar || !unicode.IsGraphic(r) }
	switch {
	case len(p) > maxPath:
		return badModel("the path %.60q... is longer than the limit of %d bytes", p, maxPath)
	case strings.ContainsFunc(p, odd):
		return badModel("%q has a backslash, an invisible character or invalid UTF-8 in its name; rename it", p)
	case !fs.ValidPath(p) || p == ".":
		return badModel("%q is not a plain path inside the model's folder", p)
	}
	for name := range strings.SplitSeq(p, "/") {
		if len(name) > maxName {
			return badModel("the name %.60q... is longer than the limit of %d bytes", name, maxName)
		}
	}
	return nil
}

// claim records a file's name and those of its folders, unless some file system would take one for a name already there.
func claim(taken map[string]string, p string) error {
	for suffix := ""; p != "."; p, suffix = path.Dir(p), "/" {
		key := strings.ToLower(strings.ToUpper(norm.NFC.String(p)))
		other, ok := taken[key]
		if ok && other == p+suffix {
			return nil
		}
		if ok {
			return badModel("%q and %q are the same name on some file systems; rename one", other, p+suffix)
		}
		taken[key] = p + suffix
	}
	return nil
}

func (c chunk) matches(data []byte) bool { return sha256.Sum256(data) == c.Hash }
