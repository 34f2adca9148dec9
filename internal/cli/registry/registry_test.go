package registry

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	ocispec "github.com/opencontainers/image-spec/specs-go/v1"
	"oras.land/oras-go/v2/content"
	"oras.land/oras-go/v2/content/file"

	"kestrel/internal/modelstore"
)

// store is a registry with one repository. It stops sending a blob that is shorter than its descriptor says.
type store map[string]blob

type blob struct {
	ocispec.Descriptor
	data []byte
}

func (s store) put(mediaType string, data []byte, annotations map[string]string) ocispec.Descriptor {
	d := content.NewDescriptorFromBytes(mediaType, data)
	d.Annotations = annotations
	s[d.Digest.String()] = blob{d, data}
	return d
}

func (s store) file(name, text string) ocispec.Descriptor {
	return s.put(ocispec.MediaTypeImageLayer, []byte(text), map[string]string{ocispec.AnnotationTitle: name})
}

// folder packs one file, which claims to have the given size.
func (s store) folder(name string, size int64) ocispec.Descriptor {
	var packed bytes.Buffer
	zipper := gzip.NewWriter(&packed)
	archive := tar.NewWriter(zipper)
	_ = archive.WriteHeader(&tar.Header{Name: name + "/", Typeflag: tar.TypeDir, Mode: 0o755})
	_ = archive.WriteHeader(&tar.Header{Name: name + "/weights", Size: size, Mode: 0o644})
	_, _ = archive.Write(make([]byte, min(size, 1<<20)))
	_, _ = archive.Close(), zipper.Close()
	return s.put(ocispec.MediaTypeImageLayerGzip, packed.Bytes(), map[string]string{ocispec.AnnotationTitle: name, file.AnnotationUnpack: "true"})
}

func (s store) manifest(subject *ocispec.Descriptor, layers ...ocispec.Descriptor) ocispec.Descriptor {
	text, _ := json.Marshal(ocispec.Manifest{
		MediaType: ocispec.MediaTypeImageManifest, Config: s.put(ocispec.MediaTypeEmptyJSON, []byte("{}"), nil), Layers: layers, Subject: subject,
	})
	return s.put(ocispec.MediaTypeImageManifest, text, nil)
}

func (s store) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	b := s[path.Base(r.URL.Path)]
	w.Header().Set("Content-Type", b.MediaType)
	w.Header().Set("Content-Length", strconv.FormatInt(b.Size, 10))
	if _, _ = w.Write(b.data); int64(len(b.data)) < b.Size {
		w.(http.Flusher).Flush()
		<-r.Context().Done()
	}
}

// pull returns the files that were written.
func (s store) pull(t *testing.T, manifest ocispec.Descriptor, maxStall time.Duration) (files []string, _ error) {
	return pullFrom(t, s, manifest, maxStall)
}

func pullFrom(t *testing.T, registry http.Handler, manifest ocispec.Descriptor, maxStall time.Duration) (files []string, _ error) {
	server := httptest.NewServer(registry)
	defer server.Close()
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	artifact, err := Parse(server.Listener.Addr().String() + "/cracks@" + manifest.Digest.String())
	if err != nil {
		t.Fatal(err)
	}
	artifact.maxStall = maxStall
	dir := t.TempDir()
	_, err = artifact.Pull(t.Context(), dir)
	return files, errors.Join(err, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files = append(files, name)
		}
		return err
	}))
}

// A server without TLS may answer a handshake with anything, or never.
func TestAPlainRegistryOnLoopbackIsSentNoHandshake(t *testing.T) {
	s := store{}
	manifest := s.manifest(nil, s.file("model.json", "{ }"))
	var connections, asked atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		asked.CompareAndSwap(0, connections.Load())
		s.ServeHTTP(w, r)
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	artifact, err := Parse(server.Listener.Addr().String() + "/cracks@" + manifest.Digest.String())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := artifact.Pull(t.Context(), t.TempDir()); err != nil || asked.Load() != 1 {
		t.Errorf("the first request came on connection %d: %v", asked.Load(), err)
	}
}

func TestARegistryOnLoopbackMayHaveTLS(t *testing.T) {
	s := store{}
	manifest := s.manifest(nil, s.file("model.json", "{ }"))
	server := httptest.NewTLSServer(s)
	defer server.Close()
	t.Setenv("DOCKER_CONFIG", t.TempDir())
	artifact, err := Parse(server.Listener.Addr().String() + "/cracks@" + manifest.Digest.String())
	if err != nil {
		t.Fatal(err)
	}
	if _, err := artifact.Pull(t.Context(), t.TempDir()); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("with an unknown certificate: %v", err)
	}
	usual := http.DefaultTransport
	defer func() { http.DefaultTransport = usual }()
	http.DefaultTransport = server.Client().Transport
	if _, err := artifact.Pull(t.Context(), t.TempDir()); err != nil {
		t.Error(err)
	}
}

func TestOnlyTheArtifactsOwnFilesAreFetched(t *testing.T) {
	s := store{}
	trainingSet := s.manifest(nil, s.file("training/A-1.png", "a part"))
	files, err := s.pull(t, s.manifest(&trainingSet, s.file("model.json", "{ }"), s.file("copy.json", "{ }"), s.folder("export", 10)), time.Minute)
	if err != nil || !slices.Equal(files, []string{"copy.json", "export/weights", "model.json"}) {
		t.Errorf("got %q, %v", files, err)
	}
}

func TestWhatCannotBeAModelIsRefusedBeforeItIsWritten(t *testing.T) {
	s := store{}
	for want, layer := range map[string]ocispec.Descriptor{"larger than the limit": s.folder("model", 17<<30), "inside the model's folder": s.file("../x", "y")} {
		if files, err := s.pull(t, s.manifest(nil, layer), time.Minute); !errors.Is(err, modelstore.ErrBadModel) || !strings.Contains(err.Error(), want) || files != nil {
			t.Errorf("got %q, %v; want %q", files, err, want)
		}
	}
}

func TestABlobThatStallsOrIsDamagedFailsTheFetch(t *testing.T) {
	for _, c := range []struct {
		sent, want string
		maxStall   time.Duration
	}{{"ab", "no byte has come", 100 * time.Millisecond}, {"abcX", "mismatched digest", time.Minute}} {
		s := store{}
		weights := s.file("weights", "abcd")
		s[weights.Digest.String()] = blob{weights, []byte(c.sent)}
		if _, err := s.pull(t, s.manifest(nil, weights), c.maxStall); err == nil || errors.Is(err, modelstore.ErrBadModel) || !strings.Contains(err.Error(), c.want) {
			t.Errorf("got %v, want %q", err, c.want)
		}
	}
}

// breaking ends its connection after so many bytes.
type breaking struct {
	http.ResponseWriter
	left int
}

func (b *breaking) Write(p []byte) (int, error) {
	n, err := b.ResponseWriter.Write(p[:min(len(p), b.left)])
	if b.left -= n; n < len(p) {
		b.ResponseWriter.(http.Flusher).Flush()
		panic(http.ErrAbortHandler)
	}
	return n, err
}

func TestAFetchGoesOnWhereItsConnectionBroke(t *testing.T) {
	for name, c := range map[string]struct {
		ranges  bool
		breaks  int64
		arrives bool
	}{"every connection": {true, 1000, true}, "once, with no ranges": {false, 1, true}, "always, with no ranges": {false, 1000, false}} {
		s := store{}
		weights := s.file("weights", strings.Repeat("0123456789", 7_000))
		var calls atomic.Int64
		registry := func(w http.ResponseWriter, r *http.Request) {
			isWeights := path.Base(r.URL.Path) == weights.Digest.String()
			if isWeights && calls.Add(1) <= c.breaks {
				w = &breaking{w, 9_999}
			}
			if isWeights && c.ranges {
				http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(s[weights.Digest.String()].data))
			} else {
				s.ServeHTTP(w, r)
			}
		}
		if _, err := pullFrom(t, http.HandlerFunc(registry), s.manifest(nil, weights), time.Minute); (err == nil) != c.arrives {
			t.Errorf("%s: got %v after %d calls", name, err, calls.Load())
		}
	}
}
