package snapshots

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrel/internal/plan"
	"kestrel/internal/rpc"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func noise(size int) []byte {
	text := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(text))
	return text
}

func TestOnlyItsOwnClusterReadsASnapshot(t *testing.T) {
	text := noise(3 << 20)
	packed := must(NewPacker([32]byte{1}).Pack(text))
	if got := must(NewPacker([32]byte{1}).Unpack(packed)); !bytes.Equal(got, text) || bytes.Contains(packed, text[100:120]) {
		t.Error("the snapshot does not come back, or is not sealed")
	}
	if _, err := NewPacker([32]byte{2}).Unpack(packed); !errors.Is(err, ErrNotOurs) {
		t.Errorf("another key gives %v", err)
	}
	for _, length := range []int{1, 20, len(packed) - 1} {
		if _, err := NewPacker([32]byte{1}).Unpack(packed[:length]); !errors.Is(err, ErrNotOurs) {
			t.Errorf("its first %d bytes give %v", length, err)
		}
	}
}

func TestOnlyWhatHasChangedInASnapshotTravels(t *testing.T) {
	text, packer := noise(24<<20), NewPacker([32]byte{})
	from, to := must(Open(t.TempDir(), time.Hour)), must(Open(t.TempDir(), time.Hour))
	must(to.Put(t.Context(), must(packer.Pack(text))))
	later := slices.Insert(text, len(text)/3, []byte("one more version")...)
	model, sent := must(from.Put(t.Context(), must(packer.Pack(later)))), 0
	must(0, from.models.Push(model, func(p rpc.Parcel) (rpc.Lack, error) {
		for _, data := range p.Chunks {
			sent += len(data)
		}
		lack, _, err := to.Accept(t.Context(), model, p)
		return lack, err
	}))
	if got := must(packer.Unpack(must(to.Read(model)))); !bytes.Equal(got, later) || sent > 2*mostStretch {
		t.Errorf("%d bytes were sent, and the snapshot has %d of %d", sent, len(got), len(later))
	}
}

func TestAStoreKeepsItsNewestSnapshotAndThoseInUse(t *testing.T) {
	s := must(Open(t.TempDir(), time.Hour))
	var models []plan.Model
	for _, text := range []string{"unused", "in use", "newest"} {
		models = append(models, must(s.Put(t.Context(), []byte(text))))
	}
	must(0, s.sweep())
	s.Has(models[1].Digest)
	must(0, s.sweep())
	for i, want := range []bool{false, true, true} {
		if s.Has(models[i].Digest) != want {
			t.Errorf("snapshot %d is kept: %t", i, !want)
		}
	}
}
