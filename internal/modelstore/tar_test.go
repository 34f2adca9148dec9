package modelstore

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"

	"kestrel/internal/pki"
)

func archiveOf(t *testing.T, headers ...tar.Header) []byte {
	var out bytes.Buffer
	w := tar.NewWriter(&out)
	for _, h := range headers {
		if err := w.WriteHeader(&h); err != nil {
			t.Fatal(err)
		}
		if h.Size > 1000 {
			return out.Bytes()
		}
		_, _ = w.Write(make([]byte, h.Size))
	}
	_ = w.Close()
	return out.Bytes()
}

func TestAnArchiveThatIsNoModelIsRefusedAndLeavesNothing(t *testing.T) {
	for words, archive := range map[string][]byte{
		"uncompressed tar": bytes.Repeat([]byte("PK"), 600),
		"is empty":         archiveOf(t),
		"not a plain file": archiveOf(t, tar.Header{Name: "link", Typeflag: tar.TypeSymlink, Linkname: "weights"}),
		"../outside":       archiveOf(t, tar.Header{Name: "../outside", Size: 1}),
		"/rooted":          archiveOf(t, tar.Header{Name: "/rooted", Size: 1}),
		`"again"`:          archiveOf(t, tar.Header{Name: "again", Size: 1}, tar.Header{Name: "./again", Size: 1}),
		`"both`:            archiveOf(t, tar.Header{Name: "both", Size: 1}, tar.Header{Name: "both/file", Size: 1}),
		"larger than":      archiveOf(t, tar.Header{Name: "huge", Size: MaxSize + 1}),
		"ends within":      archiveOf(t, tar.Header{Name: "short", Size: 2000}),
	} {
		dir := filepath.Join(t.TempDir(), "store")
		store, err := Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		before, _ := os.ReadDir(dir)
		_, err = store.ReceiveTar(t.Context(), bytes.NewReader(archive))
		if !errors.Is(err, ErrBadModel) || !strings.Contains(err.Error(), words) || strings.Contains(err.Error(), dir) {
			t.Errorf("want a refusal with %q, got %v", words, err)
		}
		if after, _ := os.ReadDir(dir); len(after) != len(before) {
			t.Errorf("%s: the store is left with %v", words, after)
		}
	}
}

func TestAnArchiveOfADamagedModelBreaksOffAndStartsTheRepair(t *testing.T) {
	m := newRig(t, 4).holder(pki.HQ)
	must(t, m.WriteTar(io.Discard, m.r.model.Digest, func() bool { return false }))
	m.flipBit(2)
	if err := m.WriteTar(io.Discard, m.r.model.Digest, func() bool { return false }); !errors.Is(err, ErrDamaged) || m.Has(m.r.model.Digest) {
		t.Errorf("got %v, and the store still has the model: %v", err, m.Has(m.r.model.Digest))
	}
}

func TestAnArchiveThatEndsBetweenTwoFilesIsRefused(t *testing.T) {
	var whole bytes.Buffer
	archive := tar.NewWriter(&whole)
	for _, name := range []string{"model.json", "weights.bin"} {
		if err := archive.WriteHeader(&tar.Header{Name: name, Size: 2}); err != nil {
			t.Fatal(err)
		}
		_, _ = archive.Write([]byte("{}")) // Close would fail
	}
	if err := archive.Close(); err != nil {
		t.Fatal(err)
	}
	const endMark = 1024
	for size := range whole.Len() - endMark + 1 {
		if size%128 > 2 {
			continue
		}
		if err := Unpack(bytes.NewReader(whole.Bytes()[:size]), t.TempDir()); !errors.Is(err, ErrBadModel) {
			t.Errorf("the first %d bytes gave %v", size, err)
		}
	}
	if err := Unpack(iotest.DataErrReader(&whole), t.TempDir()); err != nil {
		t.Errorf("the whole archive gave %v", err)
	}
}
