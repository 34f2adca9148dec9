package runtime

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"kestrel/internal/modelstore"
)

// ReadSim reads the model.json of the simulated model in dir.
func ReadSim(dir string) (Sim, error) {
	parsed, err := readSpec(filepath.Join(dir, SpecFile))
	s, ok := parsed.(Sim)
	if err == nil && !ok {
		err = fmt.Errorf("%s is not a simulated model", dir)
	}
	return s, err
}

// WriteSim writes a simulated model into dir: its model.json, and a weights.bin of size random bytes that follow from its seed.
// Each variant gets its own. It replaces an earlier simulated model there, but nothing else.
func WriteSim(dir string, s Sim, size int64) error {
	if size < 0 {
		return fmt.Errorf("a model cannot have %d bytes", size)
	}
	text, err := json.MarshalIndent(struct {
		Runtime string `json:"runtime"`
		Sim
	}{"sim", s}, "", "  ")
	if err != nil {
		return err
	}
	if _, err := parseSpec(SpecFile, text); err != nil {
		return err
	}
	specPath, weightsPath := filepath.Join(dir, SpecFile), filepath.Join(dir, simWeights)
	if _, err := ReadSim(dir); err != nil {
		for _, path := range []string{specPath, weightsPath} {
			if _, err := os.Lstat(path); err == nil {
				return fmt.Errorf("%s exists and is not part of a simulated model; choose another folder", path)
			}
		}
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(specPath, append(text, '\n'), 0o644); err != nil {
		return err
	}
	// The files are whole, so publishing need not wait to see whether they still grow.
	settled := time.Now().Add(-settleTime)
	err = os.Chtimes(specPath, settled, settled)
	if len(s.Variants) == 0 {
		return errors.Join(err, writeWeights(weightsPath, s.Seed, size, settled))
	}
	for _, v := range s.Variants {
		err = errors.Join(err, writeWeights(filepath.Join(dir, modelstore.VariantFolder(v.Name), simWeights), s.Seed+"/"+string(v.Name), size, settled))
	}
	return err
}

func writeWeights(path, seed string, size int64, modified time.Time) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	weights, err := os.Create(path)
	if err != nil {
		return err
	}
	_, err = io.CopyN(weights, rand.NewChaCha8(sha256.Sum256([]byte(seed))), size)
	return errors.Join(err, weights.Close(), os.Chtimes(path, modified, modified))
}
