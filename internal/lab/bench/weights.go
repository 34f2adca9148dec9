package bench

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

const (
	weightsFile = "weights.bin"
	// sharedRuns is the number of stretches that a retrained model keeps from the previous one.
	sharedRuns = 3
	// shiftBy is a prime, so that a shifted run lines up with no block size.
	shiftBy = 4099
)

// shareRuns overwrites the given part of the weights in dir with long runs of those in previous, which have the same size.
// Each run follows a stretch of new bytes.
func shareRuns(dir, previous string, size int64, part float64, shift bool) (err error) {
	from, err := os.Open(filepath.Join(previous, weightsFile))
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.OpenFile(filepath.Join(dir, weightsFile), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, to.Close()) }()
	section := size / sharedRuns
	length := int64(float64(section) * part)
	for n := int64(1); n <= sharedRuns; n++ {
		at := n*section - length
		source := at
		if shift {
			source -= min(n*shiftBy, section-length)
		}
		if _, err := io.Copy(io.NewOffsetWriter(to, at), io.NewSectionReader(from, source, length)); err != nil {
			return err
		}
	}
	return nil
}
