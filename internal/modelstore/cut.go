package modelstore

import (
	"crypto/sha256"
	"errors"
	"io"

	"github.com/restic/chunker"

	"kestrel/internal/plan"
)

// cuts bounds the length of a chunk. Between the bounds the content decides where it ends, so a stretch that two models
// share is cut alike in both, wherever it lies. These numbers decide a model's index, on which a publisher and every store
// that holds the same bytes must agree, so changing one is a change of format.
type cuts struct{ least, most uint }

const (
	// cutBits puts a cut 64 KiB after the least length, on average.
	cutBits = 16
	// cutPolynomial is irreducible, as a Rabin fingerprint needs.
	cutPolynomial chunker.Pol = 0x3DA3358B4DC173
)

// defaultCuts gives chunks of about 128 KiB. Each costs 90 bytes of manifest, and each change spoils about two.
func defaultCuts() cuts { return cuts{least: 64 << 10, most: 512 << 10} }

// cut reads f.Size bytes, hands them to each as chunks, and returns f with its hashes.
func (c cuts) cut(r io.Reader, f file, each func(chunk, []byte) error) (file, error) {
	chunks := chunker.NewWithBoundaries(io.LimitReader(r, f.Size), cutPolynomial, c.least, c.most)
	chunks.SetAverageBits(cutBits)
	whole, buf := sha256.New(), make([]byte, min(int64(c.most), f.Size))
	f.Chunks = nil
	for offset := int64(0); offset < f.Size; {
		next, err := chunks.Next(buf)
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			return f, err
		}
		whole.Write(next.Data)
		p := piece{len(next.Data), sha256.Sum256(next.Data)}
		f.Chunks = append(f.Chunks, p)
		if err := each(chunk{p, f.Path, offset}, next.Data); err != nil {
			return f, err
		}
		offset += int64(p.Len)
	}
	f.Hash = plan.Digest(whole.Sum(nil))
	return f, nil
}
