package hq

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"kestrel/internal/hq/replica"
	"kestrel/internal/platform/durable"
)

// A change in the number of replicas makes a new set of them, which shares no majority with the old one. An old replica
// therefore stops once it learns that a later set, of another size or at other addresses, is at work:
// from one of its replicas, or from a plant.

const (
	// generationFile, in a replica's identity folder, holds its generation. The set that founded the cluster needs none.
	generationFile   = "generation.json"
	generationFormat = 1
)

var errSuperseded = errors.New("a later set of replicas from 'kestrel hq init --from' is at work, and this one would be part of a second HQ: " +
	"if no other set runs any more, see 'From three replicas to five' in docs/recover.md")

type generation struct {
	// Number orders the runs of Reissue. The replicas of one set may come from several.
	Number     uint64 `json:"number"`
	Superseded bool   `json:"superseded,omitempty"`
}

func loadGeneration(folder string) (g generation, _ error) {
	if err := durable.Load(filepath.Join(folder, generationFile), generationFormat, &g); !errors.Is(err, fs.ErrNotExist) {
		return g, err
	}
	return g, nil
}

// ownGeneration returns the number of a folder with which a replica may start.
func ownGeneration(folder string) (uint64, error) {
	g, err := loadGeneration(folder)
	if g.Superseded {
		err = errSuperseded
	}
	return g.Number, err
}

func (g generation) save(folder string) error {
	if g == (generation{}) {
		return nil
	}
	return durable.Save(filepath.Join(folder, generationFile), generationFormat, g)
}

// next goes by the clock, to pass the sets that this folder has not heard of.
func (g generation) next(now time.Time) generation {
	return generation{Number: max(g.Number+1, uint64(max(0, now.UnixMilli())))}
}

// hearGeneration takes word of a set that is at work.
func (s *server) hearGeneration(set replica.Set) error {
	if !set.Rivals(s.replicas) || set.Generation <= max(s.generation, s.log.Set().Generation) {
		return nil
	}
	nudge(s.superseded)
	return errSuperseded
}

// awaitSuccessor ends the replica once it is superseded.
func (s *server) awaitSuccessor(ctx context.Context) error {
	select {
	case <-ctx.Done():
		return nil
	case <-s.superseded:
		return errSuperseded
	}
}

const generationPurpose = "generation"

// sealGeneration returns what a plant keeps of this set. It cannot make one up, and so shut HQ down.
func (s *sealer) sealGeneration(set replica.Set) []byte {
	if set.Generation == 0 {
		return nil
	}
	text, _ := json.Marshal(set) // it holds only plain values
	return s.aead.Seal(nil, nil, text, []byte(generationPurpose))
}

// openGeneration returns zero for anything that no replica has sealed.
func (s *sealer) openGeneration(sealed []byte) (set replica.Set) {
	text, err := s.aead.Open(nil, nil, sealed, []byte(generationPurpose))
	if err != nil || json.Unmarshal(text, &set) != nil {
		return replica.Set{}
	}
	return set
}
