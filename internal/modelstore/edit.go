package modelstore

import (
	"context"
	"errors"
	"fmt"

	"kestrel/internal/plan"
)

// ReadFile returns one small file of a stored model, verified.
func (s *Store) ReadFile(digest plan.Digest, path string) (contents []byte, _ error) {
	stored, err := s.Scanned(digest)
	e := s.lookup(digest)
	if err != nil || e == nil {
		return nil, fmt.Errorf("%w: it is not all here", ErrDamaged)
	}
	buf, first := make([]byte, stored.m.longest), 0
	for _, f := range stored.m.files {
		if f.Path != path {
			first += len(f.Chunks)
			continue
		}
		for i := range f.Chunks {
			data, err := e.read(stored.m, first+i, buf)
			if err != nil {
				return nil, err
			}
			contents = append(contents, data...)
		}
		return contents, nil
	}
	return nil, badModel("it has no file %q", path)
}

// Derive stores a copy of a stored model with other contents in one file, as Receive would.
func (s *Store) Derive(ctx context.Context, digest plan.Digest, path string, contents []byte) (plan.Model, error) {
	return s.derive(ctx, digest, func(stored *Upload) (*Upload, error) { return stored.With(path, contents) })
}

func (s *Store) derive(ctx context.Context, digest plan.Digest, edit func(*Upload) (*Upload, error)) (plan.Model, error) {
	stored, err := s.Scanned(digest)
	if err != nil {
		return plan.Model{}, err
	}
	edited, err := edit(stored)
	if err != nil {
		return plan.Model{}, err
	}
	upload := edited.Open()
	defer upload.Close()
	model, err := s.Receive(ctx, upload)
	if errors.Is(err, ErrBadModel) {
		// The fault is this store's, and not the caller's. Reading the model has it repaired.
		_ = s.Verify(ctx, stored.Model)
		return model, fmt.Errorf("%w: it cannot be copied", ErrDamaged)
	}
	return model, err
}
