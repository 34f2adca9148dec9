package modelstore

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func storeWith(t *testing.T, size int) (*Store, plan.Model, []byte) {
	contents := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	s, err := Open(t.TempDir())
	must(t, err)
	model, err := s.Put(t.Context(), "file", contents)
	must(t, err)
	return s, model, contents
}

func TestAPushResumesAfterTheReceiverRestarts(t *testing.T) {
	sender, model, contents := storeWith(t, 6<<20)
	dir, sent, cut := t.TempDir(), 0, errors.New("the link is cut")
	var receiver *Store
	for err := cut; err != nil; {
		receiver, err = Open(dir)
		must(t, err)
		calls := 0
		err = sender.Push(model, func(p rpc.Parcel) (rpc.Lack, error) {
			if calls++; calls > 3 {
				return rpc.Lack{}, cut
			}
			size := 0
			for _, data := range p.Chunks {
				size += len(data)
			}
			if sent += size; size > parcelBytes+int(defaultCuts().most) {
				t.Errorf("a parcel has %d bytes", size)
			}
			lack, _, err := receiver.Accept(t.Context(), model, p)
			must(t, err)
			return lack, nil
		})
	}
	got, err := receiver.ReadFile(model.Digest, "file")
	if !receiver.Has(model.Digest) || !bytes.Equal(got, contents) || sent != len(contents) {
		t.Errorf("%d bytes were sent for %d, and the receiver reads %d: %v", sent, len(contents), len(got), err)
	}
}

func TestAStoreAcceptsNoWrongParcel(t *testing.T) {
	sender, model, _ := storeWith(t, 1<<20)
	for name, spoil := range map[string]func(*rpc.Parcel){
		"another manifest": func(p *rpc.Parcel) { p.Manifest = append(bytes.Clone(p.Manifest), ' ') },
		"a chunk too many": func(p *rpc.Parcel) { p.Chunks = map[int][]byte{1 << 20: {1}} },
		"a changed byte": func(p *rpc.Parcel) {
			for _, data := range p.Chunks {
				data[0]++
			}
		},
	} {
		receiver, err := Open(t.TempDir())
		must(t, err)
		err = sender.Push(model, func(p rpc.Parcel) (rpc.Lack, error) {
			spoil(&p)
			lack, _, err := receiver.Accept(t.Context(), model, p)
			return lack, err
		})
		if !errors.Is(err, ErrBadModel) || receiver.Has(model.Digest) {
			t.Errorf("%s gives %v", name, err)
		}
	}
}

func TestSendersOfSimilarModelsShareTheWork(t *testing.T) {
	sender, first, contents := storeWith(t, 8<<20)
	second, err := sender.Put(t.Context(), "file", append(contents, "and more"...))
	must(t, err)
	receiver, err := Open(t.TempDir())
	must(t, err)
	next, sent := map[plan.Model]rpc.Parcel{first: {}, second: {}}, 0
	for !receiver.Has(first.Digest) || !receiver.Has(second.Digest) {
		for model, parcel := range next {
			for _, data := range parcel.Chunks {
				sent += len(data)
			}
			lack, _, err := receiver.Accept(t.Context(), model, parcel)
			must(t, err)
			next[model], err = sender.parcel(model, lack)
			must(t, err)
		}
	}
	if sent >= 2*len(contents) {
		t.Errorf("%d bytes were sent for two models of %d", sent, len(contents))
	}
}
