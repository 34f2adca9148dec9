package modelstore

import (
	"context"
	"encoding/binary"
	"io"
	"os"

	"kestrel/internal/plan"
	"kestrel/internal/platform/durable"
)

// Receive stores the model that an Upload sends, and returns once it is verified and synced.
// An upload that is cut short or wrong gives ErrBadModel, and changes nothing.
func (s *Store) Receive(ctx context.Context, r io.Reader) (plan.Model, error) {
	r = uploadReader{ctx, r}
	claimed, err := readUploadManifest(r)
	if err != nil {
		return plan.Model{}, err
	}
	if err := s.disk.checkRoom(s.dir, claimed.model.Size); err != nil {
		return plan.Model{}, err
	}
	dir, err := s.scratch()
	if err != nil {
		return plan.Model{}, diskError(err)
	}
	defer os.RemoveAll(dir)
	m, err := s.stage(r, folder(dir), claimed)
	if err == nil {
		err = s.install(ctx, folder(dir), m.model)
	}
	if err != nil {
		return plan.Model{}, diskError(err)
	}
	return m.model, nil
}

func readUploadManifest(r io.Reader) (*manifest, error) {
	var length uint32
	if err := binary.Read(r, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length > maxManifest {
		return nil, badModel("the upload does not start with a manifest of at most %d MiB", maxManifest>>20)
	}
	raw, err := io.ReadAll(io.LimitReader(r, int64(length)))
	if err != nil {
		return nil, err
	}
	return parseManifest(raw)
}

// stage writes the upload's files into dir. It cuts them into chunks itself: everyone else trusts
// the chunks' hashes alone, so they must come from the very bytes whose whole-file hashes were checked.
func (s *Store) stage(r io.Reader, dir folder, claimed *manifest) (*manifest, error) {
	if err := dir.prepare(claimed); err != nil {
		return nil, err
	}
	w := newWriter(dir, s.disk)
	defer func() { _ = w.close() }()
	m, err := s.cuts.readFiles(r, claimed, w.write)
	if err != nil {
		return nil, err
	}
	if err := w.close(); err != nil {
		return nil, err
	}
	if err := dir.writeManifest(m); err != nil {
		return nil, err
	}
	return m, dir.seal(m)
}

// CheckUpload reads what an Upload sends, and checks it as Receive does, but stores nothing.
func CheckUpload(ctx context.Context, r io.Reader) (plan.Model, error) {
	r = uploadReader{ctx, r}
	claimed, err := readUploadManifest(r)
	if err != nil {
		return plan.Model{}, err
	}
	m, err := defaultCuts().readFiles(r, claimed, func(chunk, []byte) error { return nil })
	if err != nil {
		return plan.Model{}, err
	}
	return m.model, nil
}

// readFiles checks the files that follow an upload's manifest, and hands each chunk to keep.
func (c cuts) readFiles(r io.Reader, claimed *manifest, keep func(chunk, []byte) error) (*manifest, error) {
	var files []file
	for _, want := range claimed.files {
		got, err := c.cut(r, want, keep)
		if err != nil {
			return nil, err
		}
		if got.Hash != want.Hash {
			return nil, badModel("%q does not have the hash that the manifest gives; did it change during the upload?", want.Path)
		}
		files = append(files, got)
	}
	if n, _ := io.ReadFull(r, make([]byte, 1)); n > 0 {
		return nil, badModel("the upload is longer than its manifest says")
	}
	return newManifest(files)
}

// install moves a staged model into place, unless a sound copy is there.
func (s *Store) install(ctx context.Context, staged folder, model plan.Model) error {
	if s.Verify(ctx, model) == nil {
		return nil
	}
	s.moving.Lock()
	defer s.moving.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	if s.Has(model.Digest) {
		return nil // another upload or a download has just finished
	}
	if err := s.remove(model.Digest); err != nil {
		return err
	}
	if err := os.Rename(string(staged), string(s.folder(model.Digest))); err != nil {
		return err
	}
	if err := durable.Sync(s.dir); err != nil {
		return err
	}
	s.entry(model.Digest).adopt(model)
	return nil
}

// uploadReader is read only for bytes that must be there, so it turns the end of its input into a refusal.
type uploadReader struct {
	ctx context.Context
	r   io.Reader
}

func (u uploadReader) Read(p []byte) (int, error) {
	if err := u.ctx.Err(); err != nil {
		return 0, err
	}
	n, err := u.r.Read(p)
	if n > 0 || err == nil {
		return n, nil // an error comes again with the next read
	}
	return 0, badModel("the upload was cut short (%v)", err)
}
