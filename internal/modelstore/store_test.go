package modelstore

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"kestrel/internal/pki"
	"kestrel/internal/platform/durable"
)

func TestVerifyFindsDamageAndFetchMendsOnlyThat(t *testing.T) {
	beside := func(m *machine, name string) string { return filepath.Join(filepath.Dir(m.weights()), name) }
	for name, c := range map[string]struct {
		damage func(*machine) error
		chunks int
	}{
		"flipped bits": {func(m *machine) error { m.flipBit(1); m.flipBit(3); return nil }, 2},
		"cut short":    {func(m *machine) error { return os.Truncate(m.weights(), 3*chunkSize+1) }, 1},
		"grown":        {func(m *machine) error { return os.Truncate(m.weights(), 9*chunkSize) }, 0},
		"stray file":   {func(m *machine) error { return os.MkdirAll(beside(m, "x/y"), 0o700) }, 0},
		"empty file":   {func(m *machine) error { return os.Remove(beside(m, "a b/empty")) }, 0},
		"manifest":     {func(m *machine) error { return os.Truncate(beside(m, "../manifest.json"), 20) }, 0},
		"seal":         {func(m *machine) error { return os.Truncate(beside(m, "../complete"), 20) }, 0},
		"all gone":     {func(m *machine) error { return os.RemoveAll(beside(m, "")) }, 4},
		"symlink": {func(m *machine) error {
			outside := filepath.Join(m.dir, "..", "outside")
			return errors.Join(os.Rename(m.weights(), outside), os.Symlink(outside, m.weights()))
		}, 4},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, 4)
			hq, m := r.holder(pki.HQ), r.holder(pki.Site)
			must(t, m.Verify(t.Context(), r.model))
			must(t, c.damage(m))
			m.open(m.dir)
			if err := m.Verify(t.Context(), r.model); !errors.Is(err, ErrDamaged) || m.Has(r.model.Digest) {
				t.Fatalf("Verify gave %v; Has is %v", err, m.Has(r.model.Digest))
			}
			m.fetch(hq).succeeds()
			hq.sentAbout(c.chunks)
			m.open(m.dir)
			must(t, m.Verify(t.Context(), r.model))
		})
	}
}

func (m *machine) isEmpty() {
	m.r.t.Helper()
	if names, err := os.ReadDir(m.dir); err != nil || len(names) > 0 || m.Has(m.r.model.Digest) {
		m.r.t.Errorf("the store has %v, %v", names, err)
	}
}

func TestKeep(t *testing.T) {
	t.Parallel()
	r := newRig(t, 4)
	hq, m := r.holder(pki.HQ), r.machine(pki.Site)
	release := hq.stallAfter(1)
	f := m.fetch(hq)
	m.awaitChunks(1)
	must(t, m.Keep())
	f.fails(ErrRemoved)
	m.isEmpty()

	release()
	m.fetch(hq).succeeds()
	must(t, m.Keep(r.model.Digest))
	m.hasModel()
	must(t, os.Mkdir(filepath.Join(m.dir, scratchPrefix+"1"), 0o700)) // an upload that a crash cut short
	m.open(m.dir)
	must(t, m.Keep())
	m.isEmpty()
}

func TestANewerFormatIsRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	m := r.holder(pki.HQ)
	must(t, durable.Save(m.folder(r.model.Digest).sealPath(), sealFormat+1, r.model))
	if _, err := Open(m.dir); !errors.Is(err, durable.ErrNewerFormat) {
		t.Errorf("Open gave %v", err)
	}
}

func TestABadUploadChangesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	good, err := io.ReadAll(r.upload.Open())
	if err != nil || int64(len(good)) != r.upload.Len() {
		t.Fatalf("%d bytes, %v; Len is %d", len(good), err, r.upload.Len())
	}
	flipped := bytes.Clone(good)
	flipped[len(good)-5] ^= 1
	head := uploadHeader + len(r.upload.m.raw)
	weights := r.upload.m.files[3]
	m := r.machine(pki.HQ)
	for name, body := range map[string][]byte{
		"empty": nil, "in the header": good[:2], "in the manifest": good[:50], "after the manifest": good[:head],
		"last byte": good[:len(good)-1], "too long": append(bytes.Clone(good), 0), "flipped bit": flipped,
		"not an upload":   []byte("PK\x03\x04 a zip file"),
		"whole-file hash": bytes.Replace(good, []byte(weights.Hash.String()), []byte(weights.Chunks[0].Hash.String()), 1),
		"leaving path":    bytes.Replace(good, []byte("a b/empty"), []byte("../../out"), 1),
	} {
		if _, err := m.Receive(t.Context(), bytes.NewReader(body)); !errors.Is(err, ErrBadModel) {
			t.Errorf("%s: %v", name, err)
		}
		m.isEmpty()
	}
	m.disk.free = func(string) (int64, error) { return 0, nil }
	if _, err := m.Receive(t.Context(), bytes.NewReader(good)); !errors.Is(err, ErrDiskFull) {
		t.Errorf("a full disk: %v", err)
	}
	m.isEmpty()
}

func TestAnUploadEndsADownloadAndMendsACopy(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3)
	hq, m := r.holder(pki.HQ), r.machine(pki.HQ)
	hq.stallAfter(1)
	f := m.fetch(hq)
	m.awaitChunks(1)
	m.publish()
	f.succeeds()
	m.publish()
	m.flipBit(1)
	m.publish()
	m.hasModel()
}

func TestBadRequests(t *testing.T) {
	t.Parallel()
	r := newRig(t, 2)
	m, digest := r.holder(pki.HQ), r.model.Digest.String()
	for _, path := range []string{
		"xyz/manifest", digest + "/chunks", digest + "/chunks?from=4&to=5&skip=0",
		digest + "/chunks?from=1&to=1&skip=0", digest + "/chunks?from=0&to=5&skip=0", digest + "/chunks?from=0&to=1&skip=1",
	} {
		resp, err := m.client.Get("https://" + m.addr + PathPrefix + path)
		must(t, err)
		if resp.Body.Close(); resp.StatusCode != http.StatusBadRequest {
			t.Errorf("%s: %s", path, resp.Status)
		}
	}
}

func TestVerifyFindsAManifestThatRotsWhileTheStoreRuns(t *testing.T) {
	t.Parallel()
	r := newRig(t, 1)
	m := r.holder(pki.HQ)
	must(t, m.Verify(t.Context(), r.model))
	must(t, os.Truncate(m.folder(r.model.Digest).manifest(), 20))
	if err := m.Verify(t.Context(), r.model); !errors.Is(err, ErrDamaged) {
		t.Fatalf("Verify gave %v", err)
	}
	m.fetch().succeeds() // from memory
	m.open(m.dir)
	must(t, m.Verify(t.Context(), r.model))
}

func TestAnUploadStopsAtTheReserveWhenSomethingElseTakesTheRoom(t *testing.T) {
	upload, err := Scan(writeFiles(t, map[string][]byte{"weights.bin": make([]byte, 4<<20)}))
	must(t, err)
	s, err := Open(t.TempDir())
	must(t, err)
	free, write := int64(reserve+5<<20), s.disk.writeAt
	s.disk.free = func(string) (int64, error) { return free, nil }
	s.disk.writeAt = func(f *os.File, data []byte, offset int64) (int, error) {
		free -= 2 * int64(len(data)) // as does a second transfer
		return write(f, data, offset)
	}
	content := upload.Open()
	defer content.Close()
	if _, err := s.Receive(t.Context(), content); !errors.Is(err, ErrDiskFull) || free < reserve-1<<20 {
		t.Errorf("got %v, with %d bytes free", err, free)
	}
}
