package modelstore

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

// Plants dial out, so HQ cannot fetch from them. A store can push instead: the receiver names the chunks that it wants next,
// and keeps each as it would one that it had fetched. So a push resumes, and several senders of one model share the work.

// parcelBytes is the size at which a parcel takes no further chunk.
const parcelBytes = 512 << 10

// Put stores contents as a model of one file.
func (s *Store) Put(ctx context.Context, path string, contents []byte) (plan.Model, error) {
	f, err := s.cuts.cut(bytes.NewReader(contents), file{Path: path, Size: int64(len(contents))}, func(chunk, []byte) error { return nil })
	if err != nil {
		return plan.Model{}, err
	}
	m, err := newManifest([]file{f})
	if err != nil {
		return plan.Model{}, err
	}
	upload := (&Upload{Model: m.model, m: m, replaced: map[string][]byte{path: contents}}).Open()
	defer upload.Close()
	return s.Receive(ctx, upload)
}

// Push hands parcels of a stored model to deliver, which takes them to another store's Accept, until that wants no more.
// It returns ErrDamaged if this store has no sound copy of what is wanted.
func (s *Store) Push(model plan.Model, deliver func(rpc.Parcel) (rpc.Lack, error)) error {
	for parcel := (rpc.Parcel{}); ; {
		lack, err := deliver(parcel)
		if err != nil || lack.Empty() {
			return err
		}
		if parcel, err = s.parcel(model, lack); err != nil {
			return err
		}
	}
}

func (s *Store) parcel(model plan.Model, lack rpc.Lack) (rpc.Parcel, error) {
	var m *manifest
	e := s.lookup(model.Digest)
	if e != nil {
		m = e.manifest()
	}
	if m == nil {
		return rpc.Parcel{}, fmt.Errorf("%w: it is not all here", ErrDamaged)
	}
	parcel := rpc.Parcel{Chunks: map[int][]byte{}}
	if lack.Manifest {
		parcel.Manifest = m.raw
	}
	for _, i := range lack.Chunks {
		if i < 0 || i >= len(m.chunks) {
			return rpc.Parcel{}, fmt.Errorf("the receiver asks for chunk %d of %d", i, len(m.chunks))
		}
		data, err := e.read(m, i, make([]byte, m.chunks[i].Len))
		if err != nil {
			return rpc.Parcel{}, err
		}
		parcel.Chunks[i] = data
	}
	return parcel, nil
}

// Accept stores a parcel of the model, and returns what it wants next, and how many bytes it holds. It wants nothing once Has
// is true. A parcel that is not of this model gives ErrBadModel.
func (s *Store) Accept(ctx context.Context, model plan.Model, parcel rpc.Parcel) (_ rpc.Lack, have int64, _ error) {
	s.moving.Lock()
	e := s.entry(model.Digest)
	s.moving.Unlock()
	select {
	case e.work <- struct{}{}:
		defer func() { <-e.work }()
	case <-e.alive.Done():
		return rpc.Lack{}, 0, ErrRemoved
	case <-ctx.Done():
		return rpc.Lack{}, 0, ctx.Err()
	}
	if e.complete.Load() {
		return rpc.Lack{}, model.Size, nil
	}
	defer e.update(func() { e.feed = feed{} })
	d := &download{s: s, e: e, model: model.Bytes(), records: records{}, options: FetchOptions{Sources: func() []Source { return nil }}}
	lack, err := d.accept(ctx, parcel)
	return lack, d.onDisk(), diskError(err)
}

func (d *download) accept(ctx context.Context, parcel rpc.Parcel) (rpc.Lack, error) {
	if _, err := d.e.readManifest(d.model); err != nil {
		if parcel.Manifest == nil {
			return rpc.Lack{Manifest: true}, nil
		}
		m, err := parseManifestOf(d.model, parcel.Manifest)
		if err != nil {
			return rpc.Lack{}, badModel("%v", err)
		}
		if err := d.e.dir.writeManifest(m); err != nil {
			return rpc.Lack{}, err
		}
	}
	if err := d.getManifest(ctx); err != nil {
		return rpc.Lack{}, err
	}
	if err := d.audit(ctx); err != nil {
		return rpc.Lack{}, err
	}
	if err := d.s.disk.checkRoom(d.s.dir, d.model.Size-d.onDisk()); err != nil {
		return rpc.Lack{}, err
	}
	d.w = newWriter(d.e.dir, d.s.disk)
	// Senders of similar models bring chunks for each other, so it looks for those each time.
	err := cmp.Or(d.keepParcel(parcel), d.copyLoans(ctx, d.borrow()))
	if syncErr := d.w.close(); syncErr != nil {
		return rpc.Lack{}, d.distrust(syncErr)
	}
	if lacking := d.e.lacking(); err != nil || len(lacking) > 0 {
		return d.nextParcel(lacking), err
	}
	if err := d.e.dir.seal(d.m); err != nil {
		return rpc.Lack{}, d.distrust(err)
	}
	if !d.finish() {
		return rpc.Lack{}, ErrDamaged
	}
	return rpc.Lack{}, nil
}

func (d *download) keepParcel(parcel rpc.Parcel) error {
	for i, data := range parcel.Chunks {
		if i < 0 || i >= len(d.m.chunks) || !d.m.chunks[i].matches(data) {
			return badModel("chunk %d: %v", i, errWrongBytes)
		}
		if err := d.w.write(d.m.chunks[i], data); err != nil {
			return err
		}
		d.e.update(func() { d.e.mark(i, true) })
	}
	return nil
}

// nextParcel begins at a random place, so that senders who are at work together bring different chunks.
func (d *download) nextParcel(lacking []int) (lack rpc.Lack) {
	start, size := rand.N(len(lacking)+1), 0
	for _, i := range slices.Concat(lacking[start:], lacking[:start]) {
		if size >= parcelBytes {
			break
		}
		lack.Chunks, size = append(lack.Chunks, i), size+d.m.chunks[i].Len
	}
	return lack
}
